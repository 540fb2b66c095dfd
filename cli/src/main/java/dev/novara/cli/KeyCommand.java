package dev.novara.cli;

import dev.novara.protocol.ClusterConfig;
import dev.novara.protocol.ControlKind;
import dev.novara.protocol.ControlStep;
import dev.novara.protocol.Limits;
import dev.novara.protocol.NovaraException;
import dev.novara.protocol.Ranges;
import dev.novara.protocol.lane.LaneGrant;
import dev.novara.protocol.net.KeyDirectory;
import dev.novara.protocol.net.Principal;
import java.util.List;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(name = "key", description = "Revokes or replaces the key of a firm or of a lane.")
final class KeyCommand {
  /** The options of each subcommand. */
  static final class KeyOptions {
    @Mixin private ControlOptions control = new ControlOptions();

    @Option(names = "--firm", paramLabel = "N", description = "The firm whose key it is.")
    private @Nullable Integer firm;

    @Option(names = "--lane", paramLabel = "INDEX", description = "The lane whose key it is.")
    private @Nullable Integer lane;

    Principal getHolder() {
      if (firm != null && lane == null) {
        Ranges.checkRange("--firm", firm, 0, Limits.MAX_FIRMS - 1);
        return Principal.ofFirm(firm);
      }
      if (lane != null && firm == null) {
        Ranges.checkRange("--lane", lane, 0, control.readConfig().venue().laneCount() - 1);
        return Principal.ofLane(lane);
      }
      throw new NovaraException("exactly one of --firm and --lane is required");
    }
  }

  @Command(name = "revoke", description = "Ends the key's feeds and queries, on every replica.")
  void revokeKey(@Mixin KeyOptions options) {
    submitRevocation(options.control, options.getHolder());
  }

  @Command(name = "replace", description = "Revokes the key, and writes its replacement.")
  void replaceKey(@Mixin KeyOptions options) {
    replaceKey(options.control, options.getHolder());
  }

  static void replaceKey(ControlOptions control, Principal holder) {
    ClusterConfig config = control.readConfig();
    KeyDirectory keys = KeyDirectory.open(config.keyDirectory());
    keys.issueKeys(List.of(holder), submitRevocation(control, holder));
    LaneGrant grant =
        holder.role() == Principal.Role.LANE
            ? LaneGrant.read(config.keyDirectory(), holder.index())
            : null;
    if (grant != null) {
      LaneCommand.openGrants(config).addGrant(grant);
    }
    System.out.println("The new key is " + keys.getKeyPath(holder) + ".");
  }

  /** Returns the key step of the holder's next key. */
  private static long submitRevocation(ControlOptions control, Principal holder) {
    KeyDirectory keys = KeyDirectory.open(control.readConfig().keyDirectory());
    // After a restore, step numbers can be below those of keys that were issued before it.
    long minKeyStep = keys.findLastKeyStep(holder) + 1;
    long step =
        control.submitControl(
            holder.role() == Principal.Role.FIRM
                ? new ControlStep(ControlKind.REVOKE_FIRM_KEY, holder.index(), 0, minKeyStep)
                : new ControlStep(ControlKind.REVOKE_LANE_KEY, 0, holder.index(), minKeyStep));
    System.out.printf("The key of %s is revoked from step %d.%n", holder.getName(), step);
    long keyStep = Math.max(step, minKeyStep);
    keys.recordRevocation(holder, keyStep);
    return keyStep;
  }
}

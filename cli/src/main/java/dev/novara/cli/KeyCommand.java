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
import java.nio.file.Path;
import java.time.Duration;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(name = "key", description = "Revokes, replaces or confirms the keys of firms and lanes.")
final class KeyCommand {
  private static final Duration QUERY_TIMEOUT = Duration.ofSeconds(5);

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

  @Command(
      name = "confirm",
      description = {
        "Declares the revocations in this key directory complete, and lists them.",
        "After a restore or --accept-data-loss, a replica refuses the keys of all firms and lanes until it has the public.keys that this command writes."
      })
  void confirmRevocations(
      @Mixin ControlOptions control,
      @Parameters(
              paramLabel = "FILE",
              arity = "0..*",
              description = "Another copy of public.keys, whose revocations are added.")
          @Nullable List<Path> copies) {
    ClusterConfig config = control.readConfig();
    FeedAccess access = FeedAccess.load(config, Principal.OPERATOR, QUERY_TIMEOUT);
    long incarnation = IncarnationQuery.findIncarnation(access, control.getTimeout());
    access.keys().confirmRevocations(incarnation, copies == null ? List.of() : copies);
    Map<Principal, Long> keySteps =
        KeyDirectory.open(config.keyDirectory()).getRevocations().keySteps();
    keySteps.keySet().stream()
        .sorted(Comparator.comparing(Principal::role).thenComparingInt(Principal::index))
        .forEach(
            holder ->
                System.out.printf(
                    "The keys of %s below key step %d are revoked.%n",
                    holder.getName(), keySteps.get(holder)));
    System.out.printf(
        "Confirmed %d revocations. Repeat any that is missing, and copy %s to each other replica host.%n",
        keySteps.size(), config.keyDirectory().resolve(KeyDirectory.PUBLIC_FILE_NAME));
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

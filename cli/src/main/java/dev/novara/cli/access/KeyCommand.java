package dev.novara.cli.access;

import dev.novara.cli.FeedAccess;
import dev.novara.cli.control.ControlOptions;
import dev.novara.cluster.command.ConfigOption;
import dev.novara.protocol.ClusterConfig;
import dev.novara.protocol.ControlKind;
import dev.novara.protocol.ControlStep;
import dev.novara.protocol.EpochHistory;
import dev.novara.protocol.Limits;
import dev.novara.protocol.NovaraException;
import dev.novara.protocol.Ranges;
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

@Command(
    name = "key",
    description =
        "Revokes, replaces or confirms the keys of firms and lanes, and adds those of gateways.")
public final class KeyCommand {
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
    var issuer = new KeyIssuer(options.control, options.getHolder());
    if (!issuer.tryRevokeLostFirmKey()) {
      issuer.revokeKey();
    }
  }

  @Command(name = "replace", description = "Revokes the key, and writes its replacement.")
  void replaceKey(@Mixin KeyOptions options) {
    new KeyIssuer(options.control, options.getHolder()).replaceKey();
  }

  @Command(
      name = "add-gateways",
      description = "Creates the key of each gateway of the cluster file that has none.")
  void addGatewayKeys(@Mixin ConfigOption configOption) {
    ClusterConfig config = configOption.readConfig();
    KeyDirectory keys = KeyDirectory.open(config.keyDirectory());
    keys.checkOwnership();
    for (Principal gateway : keys.addGatewayKeys(config.gateways().size())) {
      System.out.printf("Created %s.%n", keys.getKeyPath(gateway));
    }
    System.out.printf(
        "Copy %s to every host, and each gateway's key to its host. Then restart the replicas and sequencers, one at a time.%n",
        config.keyDirectory().resolve(KeyDirectory.PUBLIC_FILE_NAME));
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
    access.keys().checkOwnership();
    // A confirmation names the epoch of the incarnation's first step, so that step must be final.
    control.submitControl(ControlStep.create(ControlKind.NO_OP, 0));
    EpochHistory history = IncarnationQuery.findHistory(access, control.getTimeout());
    access.keys().confirmRevocations(history, copies == null ? List.of() : copies);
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
}

package dev.novara.gateway;

import static dev.novara.cli.CommandResult.runNovara;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.novara.cluster.command.ControlSender;
import dev.novara.cluster.command.GrantSteps;
import dev.novara.cluster.config.ClusterFile;
import dev.novara.cluster.launch.ClusterFormatter;
import dev.novara.cluster.launch.CpuLayout;
import dev.novara.cluster.launch.LocalCluster;
import dev.novara.cluster.launch.LocalClusterOptions;
import dev.novara.platform.grant.LaneGrant;
import dev.novara.platform.grant.LaneGrants;
import dev.novara.protocol.ClusterConfig;
import dev.novara.protocol.VenueSettings;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class LaneOwnershipTest {
  @Test
  void laneCannotBelongToAGatewayAndAUser(@TempDir Path directory) throws IOException {
    Path file = directory.resolve("cluster.toml");
    runNovara("init", "--sleep", "--lanes=2", "--firms=2", "--gateway-lanes=1", "--config", file)
        .assertSuccess();
    ClusterConfig config = ClusterFile.read(file);
    ClusterFormatter.createKeys(config);

    runNovara("lane", "grant", "--lane=1", "--user=nobody", "--firms=1", "--config", file)
        .assertUserError("lane 1 belongs to a gateway");

    var grants = new LaneGrants(config.keyDirectory(), List.of());
    var grant = new LaneGrant(1, "acme", 54_321, List.of(1));
    grants.addGrant(grant);
    runNovara("gateway", "--index=0", "--config", file)
        .assertUserError("lane 1 is granted to acme");

    grants.removeGrant(grant);
    // A gateway that passes the check fails here, and so does not serve in the test's process.
    Files.createDirectories(config.gateways().getFirst().directory());
    Files.createFile(config.gateways().getFirst().directory().resolve("passwords"));
    runNovara("gateway", "--index=0", "--config", file)
        .assertUserError("acme may still have a valid key of lane 1");
  }

  @Test
  void gatewayRefusesALaneThatOnlyTheLogRecordsAsGranted() {
    var options =
        new LocalClusterOptions(new VenueSettings(2, 2, 1_000), CpuLayout.createSleeping())
            .setGatewayLanes(List.of(0));
    try (var cluster = LocalCluster.start(options)) {
      ClusterConfig config = cluster.getConfig();
      try (var sender = new ControlSender(config, 60)) {
        sender.sendControl(
            GrantSteps.createGrantStep(config, new LaneGrant(1, "acme", 54_321, List.of(1))));
      }

      assertThat(LaneOwnershipCheck.tryCheckLog(config, 0, List.of(0), Duration.ofMinutes(1)))
          .isTrue();
      assertThatThrownBy(
              () -> LaneOwnershipCheck.tryCheckLog(config, 0, List.of(0, 1), Duration.ofMinutes(1)))
          .hasMessageContaining("lane 1 is granted to a user on the host of sequencer0");
    }
  }
}

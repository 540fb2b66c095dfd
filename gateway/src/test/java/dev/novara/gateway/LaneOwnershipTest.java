package dev.novara.gateway;

import static dev.novara.cli.CommandResult.runNovara;

import dev.novara.cluster.config.ClusterFile;
import dev.novara.cluster.launch.ClusterFormatter;
import dev.novara.platform.grant.LaneGrant;
import dev.novara.platform.grant.LaneGrants;
import dev.novara.protocol.ClusterConfig;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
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
    Files.createFile(config.gateways().getFirst().directory().resolve("store"));
    runNovara("gateway", "--index=0", "--config", file)
        .assertUserError("acme may still have a valid key of lane 1");
  }
}

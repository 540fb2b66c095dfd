package dev.novara.gateway;

import static dev.novara.cli.CommandResult.runNovara;

import dev.novara.cluster.config.ClusterFile;
import dev.novara.cluster.launch.ClusterFormatter;
import dev.novara.protocol.ClusterConfig;
import dev.novara.protocol.lane.LaneGrant;
import dev.novara.protocol.lane.LaneGrants;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class LaneOwnershipTest {
  @Test
  void laneCannotBelongToAGatewayAndAUser(@TempDir Path directory) {
    Path file = directory.resolve("cluster.toml");
    runNovara("init", "--sleep", "--lanes=2", "--firms=2", "--gateway-lanes=1", "--config", file)
        .assertSuccess();
    ClusterConfig config = ClusterFile.read(file);
    ClusterFormatter.createKeys(config);

    runNovara("lane", "grant", "--lane=1", "--user=nobody", "--firms=1", "--config", file)
        .assertUserError("lane 1 belongs to a gateway");

    new LaneGrants(config.keyDirectory(), List.of())
        .addGrant(new LaneGrant(1, "acme", 54_321, List.of(1)));
    runNovara("gateway", "--index=0", "--config", file)
        .assertUserError("lane 1 is granted to acme");
  }
}

package dev.novara.cli.servers;

import static dev.novara.cli.CommandResult.runNovara;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import dev.novara.cli.client.ClusterLoad;
import dev.novara.cluster.launch.LocalCluster;
import java.nio.file.Path;
import java.time.Duration;
import org.junit.jupiter.api.Test;

class HandoverCommandTest {
  @Test
  void leadMovesToTheNamedSequencerWithoutARevocation() {
    var options = ClusterLoad.createClusterOptions();
    try (var cluster = LocalCluster.start(options);
        var load = new ClusterLoad(cluster)) {
      Path file = cluster.getConfigFile();
      runNovara("handover", "--to", "replica0", "-c", file)
          .assertUserError("must name a sequencer");
      runNovara("handover", "--to", "sequencer2", "-c", file).assertUserError("has no sequencer2");

      for (int index : new int[] {1, 1, 0}) {
        assertThat(
                runNovara("handover", "--to", "sequencer" + index, "--timeout=120", "-c", file)
                    .assertSuccess())
            .startsWith("sequencer" + index + " leads");
        // A sequencer publishes its counters only once in each heartbeat interval.
        await()
            .atMost(Duration.ofMinutes(1))
            .untilAsserted(() -> assertThat(cluster.findActiveSequencer()).hasValue(index));
      }
      load.assertNothingIsRevoked();
    }
  }
}

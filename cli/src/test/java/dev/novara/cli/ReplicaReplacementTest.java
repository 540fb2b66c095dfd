package dev.novara.cli;

import static dev.novara.cli.CommandResult.runNovara;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import dev.novara.client.feed.FeedQueries;
import dev.novara.cluster.launch.LocalCluster;
import dev.novara.protocol.Limits;
import dev.novara.protocol.net.Principal;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import org.agrona.IoUtil;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The stored log has 16 steps, and the upgrade adds step 17 for the price band. */
class ReplicaReplacementTest {
  @Test
  void replacementGetsEveryStepSinceTheLastPrune(@TempDir Path directory) throws IOException {
    Path file = StoredCluster.VERSION_3.unpackFiles(directory);
    Path replica = directory.resolve("data/replica2");
    try (var cluster = LocalCluster.start(file, directory)) {
      for (String command : new String[] {"halt", "snapshot", "prune", "resume", "snapshot"}) {
        runNovara(command, "-c", file).assertSuccess();
      }
      cluster.stopInOrder();
    }
    String expected = runNovara("export", replica, "--from", 19).assertSuccess();
    assertThat(expected).hasLineCount(2);
    IoUtil.delete(replica.toFile(), false);

    // After a restart, no process has the pruned blocks in memory.
    try (var cluster = LocalCluster.start(file, directory)) {
      cluster.stopInOrder();
    }

    assertThat(runNovara("export", replica, "--from", 19).assertSuccess()).isEqualTo(expected);
  }

  @Test
  void archiveOfAReplicaWithAnOldSnapshotReachesThoseOfItsPeers(@TempDir Path directory)
      throws IOException {
    Path file = StoredCluster.VERSION_3.unpackFiles(directory);
    Path replica = directory.resolve("data/replica0");
    try (var cluster = LocalCluster.start(file, directory)) {
      for (String command : new String[] {"halt", "snapshot", "resume"}) {
        runNovara(command, "-c", file).assertSuccess();
      }
      // The replicas take their periodic snapshots in turns.
      try (FeedQueries queries =
          FeedAccess.load(cluster.getConfig(), Principal.OPERATOR, Duration.ofMinutes(1))
              .openQueries()) {
        long step = queries.getFinalStep();
        for (int index = 1; index < Limits.REPLICA_COUNT; index++) {
          queries.requestSnapshot(index, step);
        }
        await()
            .atMost(Duration.ofMinutes(2))
            .pollInSameThread()
            .until(
                () ->
                    queries.getStatuses().stream()
                        .skip(1)
                        .allMatch(
                            result ->
                                result.status() != null && result.status().snapshotStep() >= step));
      }
      runNovara("prune", "-c", file).assertSuccess();
      cluster.stopInOrder();
    }

    assertThat(runNovara("export", replica.resolve("archive"), "--from", 18).assertSuccess())
        .hasLineCount(3)
        .isEqualTo(runNovara("export", replica, "--from", 18).assertSuccess());
  }
}

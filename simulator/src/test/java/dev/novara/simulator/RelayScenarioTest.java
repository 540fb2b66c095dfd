package dev.novara.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Only three replicas run, and those that lag reach the sequencer but no other replica. */
class RelayScenarioTest {
  @ParameterizedTest
  @ValueSource(ints = {1, 2})
  void laggingReplicasWithoutPeerLinksCompleteTheQuorum(int laggingCount) {
    try (var scenario = new Scenario(1, Scenario.ONE_HOST)) {
      List<ReplicaService> lagging = scenario.cluster.replicas.subList(5 - laggingCount, 5);
      isolateReplicas(scenario, lagging);

      reconnectSequencersAndLoseTwoReplicas(scenario, lagging);

      scenario.waitForFinalResults();
      assertThat(lagging).allMatch(replica -> replica.getLog().getFirstBlockIndex() == 1);
      checkPromisesAfterHealing(scenario);
    }
  }

  @Test
  void laggingReplicaWithoutPeerLinksGetsASnapshotAndBackfillsLater() {
    try (var scenario = new Scenario(1, Scenario.ONE_HOST, 50)) {
      ReplicaService lagging = scenario.getReplica(4);
      isolateReplicas(scenario, List.of(lagging));
      long laggingIndex = lagging.getLog().getFlushedBlockIndex();
      for (ReplicaService peer : scenario.getReplicas(0, 1, 2, 3)) {
        scenario.cluster.waitUntil(
            "the log is pruned",
            () ->
                peer.tryPruneLog(Long.MAX_VALUE)
                    && peer.getLog().getFirstBlockIndex() > laggingIndex + 1);
      }

      reconnectSequencersAndLoseTwoReplicas(scenario, List.of(lagging));

      scenario.waitForFinalResults();
      assertThat(lagging.isBackfilling()).isTrue();
      checkPromisesAfterHealing(scenario);
    }
  }

  private static void isolateReplicas(Scenario scenario, List<ReplicaService> replicas) {
    replicas.forEach(replica -> scenario.cluster.setPartitioned(List.of(replica.getHost()), true));
    scenario.runMillis(300);
  }

  private static void reconnectSequencersAndLoseTwoReplicas(
      Scenario scenario, List<ReplicaService> lagging) {
    Cluster cluster = scenario.cluster;
    Host sequencerHost = scenario.getActive().getHost();
    cluster.setPartitioned(scenario.getReplicaHosts(0, 1), true);
    for (ReplicaService replica : lagging) {
      cluster.network.resetConnections(replica.getHost());
      cluster.network.setBlocked(sequencerHost, replica.getHost(), false);
      cluster.network.setBlocked(replica.getHost(), sequencerHost, false);
    }
  }

  private static void checkPromisesAfterHealing(Scenario scenario) {
    scenario.cluster.network.healLinks();
    scenario.checkPromises();
  }
}

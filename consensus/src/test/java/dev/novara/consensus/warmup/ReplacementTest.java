package dev.novara.consensus.warmup;

import static org.assertj.core.api.Assertions.assertThat;

import dev.novara.consensus.proposer.Proposer;
import dev.novara.protocol.net.MemberState;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

/**
 * The operator replaces replica 2. The sequencers still accept the old one's key, and get no member
 * list.
 */
class ReplacementTest {
  private static final MemberState REPLACED =
      new MemberState(9, List.of(0L, 0L, 9L, 0L, 0L), Map.of());

  private final ScriptedCluster cluster = ScriptedCluster.createServing();

  @Test
  void oldReplicasVoteFinalizesNothingBesideAnInformedOne() {
    cluster.partition(0, 3, 4);
    cluster.addSteps(0, 1);
    cluster.runUntil(() -> cluster.getFinalStep(0) == 1);

    // The old replica has voted before the other two get the step.
    cluster.holdRequests(0, 0, 1);
    cluster.addSteps(0, 5);
    informReplicas(0);
    cluster.healLinks();
    cluster.partition(0, 3, 4);
    cluster.runTimeouts(30);

    assertThat(cluster.getFlushedPosition(0).lastStep()).isEqualTo(6);
    assertThat(cluster.getFinalStep(0)).isOne();
  }

  @Test
  void oldReplicaElectsNobodyAfterItsSuccessorHasFinalizedSteps() {
    MemoryCluster.Replica oldReplica = cluster.replicas.remove(2);
    cluster.partition(0, 2);
    informReplicas(0, 3, 4);
    cluster.killSequencer(0);
    cluster.healLinks();
    cluster.hostRecords.remove(2);
    cluster.startReplica(2, new MemoryStorage(MemoryCluster.TAIL_BYTES, true));
    informReplicas(2);
    cluster.startSequencer(0);
    cluster.runUntil(() -> cluster.isSynced(2));
    cluster.partition(0, 0, 1);
    cluster.addSteps(0, 5);
    cluster.runUntil(() -> cluster.getFinalStep(0) == 5);

    cluster.killSequencer(0);
    cluster.killReplica(2);
    cluster.replicas.put(2, oldReplica);
    oldReplica.network().listen(cluster.settings.replicaAddresses().get(2));
    cluster.healLinks();
    cluster.partition(1, 3, 4);
    Proposer stale = cluster.startSequencer(1);
    cluster.runTimeouts(50);
    assertThat(cluster.isSynced(2)).isTrue();
    assertThat(stale.isServing()).isFalse();

    cluster.healLinks();
    cluster.runUntil(stale::isServing);
    assertThat(cluster.getFinalStep(1)).isEqualTo(5);
  }

  @Test
  void replicaThatLostTheListWithItsDiskVotesOnlyOnceItHasItAgain() {
    informReplicas(0, 1, 3, 4);
    cluster.wipeReplica(0);
    cluster.runTimeouts(30);
    assertThat(cluster.isSynced(0)).isFalse();

    informReplicas(0);
    cluster.runUntil(() -> cluster.isSynced(0));
  }

  private void informReplicas(int... indexes) {
    for (int index : indexes) {
      cluster.replicas.get(index).network().setMemberState(REPLACED);
    }
  }
}

package dev.novara.consensus.warmup;

import static org.assertj.core.api.Assertions.assertThat;

import dev.novara.consensus.proposer.Proposer;
import java.util.List;
import org.junit.jupiter.api.Test;

class FinalityTest {
  private final ScriptedCluster cluster = ScriptedCluster.createServing();

  @Test
  void finalizesAStepOnlyWhenThreeReplicasHaveFlushedIt() {
    cluster.stalledDisks.addAll(List.of(0, 1, 2));
    cluster.addSteps(0, 5);
    cluster.runTimeouts(5);
    assertThat(cluster.getFinalStep(0)).isZero();

    cluster.stalledDisks.remove(1);
    cluster.runTimeouts(1);

    assertThat(cluster.getFinalStep(0)).isEqualTo(5);
    assertThat(cluster.getProposer(0).getEpoch()).isEqualTo(1);
  }

  @Test
  void twoStalledReplicasPinNoMemoryAndCatchUpFromTheirPeers() {
    cluster.stalledDisks.addAll(List.of(3, 4));
    cluster.addSteps(0, 2000);
    assertThat(cluster.getFinalStep(0)).isGreaterThan(1990);

    cluster.stalledDisks.clear();
    cluster.addSteps(0, 2000);
    cluster.killReplica(0);
    cluster.killReplica(1);
    cluster.addSteps(0, 10);
    cluster.runTimeouts(1);

    assertThat(cluster.getFinalStep(0)).isEqualTo(4010);
    assertThat(cluster.messages).anyMatch(message -> message.startsWith("catching up"));
  }

  @Test
  void aReplicaLagsWhileItsDiskHoldsItBehindTheFinalPosition() {
    cluster.stalledDisks.add(4);
    cluster.addSteps(0, 5);
    cluster.runTimeouts(5);
    assertThat(cluster.getVoter(4).isLagging()).isFalse();

    cluster.runTimeouts(10);
    assertThat(cluster.getVoter(4).isLagging()).isTrue();
    assertThat(cluster.getVoter(3).isLagging()).isFalse();

    cluster.stalledDisks.clear();
    cluster.runTimeouts(1);
    assertThat(cluster.getVoter(4).isLagging()).isFalse();
  }

  @Test
  void aPartitionedQuorumStopsAdmissionAndRevokesNothing() {
    Proposer proposer = cluster.getProposer(0);
    cluster.partition(0, 0, 1, 2);
    cluster.addSteps(0, 5);
    cluster.runTimeouts(15);
    assertThat(proposer.isServing()).isFalse();
    assertThat(cluster.messages)
        .anyMatch(
            message ->
                message.startsWith("waiting because")
                    && message.contains(
                        "(replica0: no response; replica1: no response; replica2: no response)"))
        .noneMatch(message -> message.contains("--accept-data-loss"));

    cluster.healLinks();
    cluster.runTimeouts(5);

    assertThat(proposer.isServing()).isTrue();
    assertThat(cluster.getFinalStep(0)).isEqualTo(5);
  }

  @Test
  void theVoteOfARestartedReplicaCountsOnlyAfterThreeSyncedPeersFinalizeALaterBlock() {
    cluster.killReplica(4);
    cluster.stalledDisks.add(3);
    cluster.restartReplica(0);
    cluster.addSteps(0, 5);
    cluster.runTimeouts(5);
    assertThat(cluster.getFlushedPosition(0).lastStep()).isEqualTo(5);
    assertThat(cluster.isSynced(0)).isFalse();
    assertThat(cluster.getFinalStep(0)).isZero();

    cluster.stalledDisks.clear();
    cluster.runTimeouts(2);

    assertThat(cluster.isSynced(0)).isTrue();
    assertThat(cluster.getFinalStep(0)).isEqualTo(5);
  }

  @Test
  void aRestartDiscardsTheEarlierVotesOfAReplica() {
    cluster.stalledDisks.addAll(List.of(2, 3, 4));
    cluster.addSteps(0, 5);
    cluster.runTimeouts(1);
    cluster.wipeReplica(0);
    cluster.runTimeouts(1);

    cluster.stalledDisks.remove(2);
    cluster.runTimeouts(2);

    assertThat(cluster.getFinalStep(0)).isZero();
  }

  @Test
  void theLastSequencerAnnouncesItsFinalPositionBeforeItResigns() {
    Proposer proposer = cluster.getProposer(0);
    cluster.addSteps(0, 5);

    proposer.retire();
    cluster.runUntil(() -> proposer.getRole() == Proposer.Role.STANDBY);
    cluster.runTimeouts(1);

    for (int index = 0; index < 5; index++) {
      assertThat(cluster.replicas.get(index).storage().getFinalBlockIndex())
          .isEqualTo(proposer.getLog().getTail().getLastBlockIndex());
    }
  }

  @Test
  void anIdleSequencerAppendsABlockForAWipedReplica() {
    cluster.addSteps(0, 5);
    cluster.wipeReplica(2);

    cluster.runUntil(() -> cluster.isSynced(2));

    assertThat(cluster.replicas.get(2).storage().isMarkedEmpty()).isFalse();
    assertThat(cluster.getFlushedPosition(2)).isEqualTo(cluster.getFlushedPosition(0));
    assertThat(cluster.getProposer(0).getEpoch()).isEqualTo(1);
  }
}

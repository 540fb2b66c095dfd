package dev.novara.consensus.warmup;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatNoException;

import dev.novara.consensus.proposer.Proposer;
import dev.novara.consensus.proposer.Proposer.Role;
import dev.novara.protocol.EpochHistory;
import dev.novara.protocol.Limits;
import dev.novara.protocol.block.BlockEncoder;
import dev.novara.protocol.block.BlockHeader;
import dev.novara.protocol.net.Network;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.IntStream;
import org.agrona.concurrent.UnsafeBuffer;
import org.junit.jupiter.api.Test;

class ElectionTest {
  private ScriptedCluster cluster = ScriptedCluster.createServing();

  @Test
  void sequencerZeroWinsTheFirstElectionAndNoneFollows() {
    cluster = ScriptedCluster.createFormatted();
    Proposer second = cluster.startSequencer(1);
    Proposer first = cluster.startSequencer(0);

    cluster.runTimeouts(100);

    assertThat(first.isServing()).isTrue();
    assertThat(first.getElectionCount() + second.getElectionCount()).isEqualTo(1);
  }

  @Test
  void aSequencerThatWarmsUpStartsAnElectionOnlyAsTheLastResort() {
    cluster = ScriptedCluster.createFormatted();
    Proposer cold = cluster.startSequencer(0);
    cold.setWarmingUp(true);
    cluster.runUntil(cluster.startSequencer(1)::isServing);
    assertThat(cold.getElectionCount()).isZero();

    cluster.killSequencer(1);
    cluster.runTimeouts(3);

    assertThat(cold.isServing()).isTrue();
  }

  @Test
  void theLeadMovesToAHigherPriorityOnceItHasWarmedUp() {
    Proposer preferred = cluster.startSequencer(1);
    preferred.getOwnReport().setPriority(3);
    preferred.setWarmingUp(true);
    cluster.runTimeouts(30);
    assertThat(preferred.getElectionCount()).isZero();

    preferred.setWarmingUp(false);
    cluster.runTimeouts(100);

    assertThat(preferred.isServing()).isTrue();
    assertThat(preferred.getEpoch()).isEqualTo(2);
  }

  @Test
  void aHandoverRevokesNothingAndRebuildsNothing() {
    Proposer standby = cluster.startSequencer(1);
    cluster.runTimeouts(1);
    cluster.addSteps(0, 20);

    cluster.getProposer(0).requestHandover();
    cluster.runUntil(standby::isServing);
    cluster.addSteps(1, 3);
    cluster.runTimeouts(1);

    assertThat(getFirstSteps(standby)).containsExactly(1L, 21L);
    assertThat(cluster.getProposer(0).getLog().getTail().getLastStep()).isEqualTo(23);
    assertThat(cluster.messages).noneMatch(message -> message.startsWith("rebuilding"));
  }

  @Test
  void aDeposedSequencerFinalizesNothingAndItsTailIsTruncated() {
    Proposer successor = cluster.startSequencer(1);
    cluster.addSteps(0, 5);
    cluster.runTimeouts(1);
    cluster.partition(0, 0, 1, 2);
    cluster.partition(1, 3, 4);
    cluster.addSteps(0, 30);
    cluster.runUntil(successor::isServing);
    cluster.addSteps(1, 2);
    assertThat(cluster.getFlushedPosition(4).lastStep()).isEqualTo(35);

    cluster.healLinks();
    cluster.runTimeouts(5);

    assertThat(getFirstSteps(cluster.getProposer(0))).containsExactly(1L, 6L);
    assertThat(cluster.getFinalStep(0)).isEqualTo(7);
    assertThat(cluster.getProposer(0).getLog().getTail().getLastStep()).isEqualTo(7);
    assertThat(cluster.getFlushedPosition(4)).isEqualTo(cluster.getFlushedPosition(0));
    assertThat(cluster.messages).anyMatch(message -> message.startsWith("rebuilding"));
  }

  @Test
  void aShortLogOfALaterEpochIsAdoptedOverALongOne() {
    Proposer successor = cluster.startSequencer(1);
    cluster.partition(0, 0, 1, 2);
    cluster.partition(1, 3, 4);
    cluster.addSteps(0, 30);
    cluster.runUntil(successor::isServing);
    cluster.addSteps(1, 2);
    cluster.runUntil(() -> cluster.getFinalStep(1) == 2);
    List.of(0, 1).forEach(cluster::killSequencer);
    List.of(0, 1).forEach(cluster::killReplica);
    cluster.healLinks();

    cluster.runUntil(cluster.startSequencer(0)::isServing);

    assertThat(getFirstSteps(cluster.getProposer(0))).containsExactly(1L, 1L, 3L);
  }

  @Test
  void aSequencerWhoseRoundsAreStuckIsReplaced() {
    cluster = ScriptedCluster.createFormatted();
    var isAdvancing = new AtomicBoolean(true);
    cluster.startSequencer(
        0,
        new MemoryPipeline() {
          @Override
          public boolean isAdvancing(long nowNanos) {
            return isAdvancing.get();
          }
        });
    Proposer standby = cluster.startSequencer(1);
    cluster.runUntil(cluster.getProposer(0)::isServing);

    isAdvancing.set(false);
    cluster.runTimeouts(3);

    assertThat(standby.isServing()).isTrue();
  }

  @Test
  void aSupersededSequencerDoesNotPreemptTheCandidate() {
    Proposer candidate = cluster.startSequencer(1);
    cluster.runTimeouts(1);
    cluster.holdRequests(1, 1, 2, 3, 4);
    candidate.onSequencerFailed(1);
    cluster.runUntil(() -> cluster.getProposer(0).getRole() == Role.STANDBY);
    cluster.runCycle();
    cluster.runCycle();

    cluster.healLinks();
    cluster.runTimeouts(2);

    assertThat(candidate.isServing()).isTrue();
    assertThat(candidate.getEpoch()).isEqualTo(2);
  }

  @Test
  void aStandbyWhoseCandidacyWasRefusedStillWatchesTheActiveEpoch() {
    Proposer standby = cluster.startSequencer(1);
    cluster.holdRequests(0, 0, 1, 2, 3, 4);
    cluster.runUntil(() -> standby.getRole() == Role.CANDIDATE);
    cluster.healLinks();
    cluster.runTimeouts(2);

    assertThat(cluster.getProposer(0).isServing()).isTrue();
    assertThat(standby.getEpoch()).isEqualTo(2);
    assertThat(standby.getHighestEpoch()).isEqualTo(1);
  }

  @Test
  void aSequencerThatCannotHearTheReplicasIsReplaced() {
    Proposer standby = cluster.startSequencer(1);
    cluster.holdResponses(0, 0, 1, 2, 3, 4);

    cluster.runTimeouts(5);

    assertThat(standby.isServing()).isTrue();
  }

  @Test
  void aWipedReplicaDoesNotCompleteAnElection() {
    cluster.partition(0, 3, 4);
    cluster.addSteps(0, 5);
    cluster.runUntil(() -> cluster.getFinalStep(0) == 5);
    cluster.wipeReplica(2);
    cluster.killSequencer(0);
    cluster.partition(1, 0, 1);
    Proposer successor = cluster.startSequencer(1);
    cluster.runTimeouts(30);
    assertThat(successor.getElectionCount()).isZero();
    assertThat(cluster.messages)
        .anyMatch(message -> message.contains("2 synced, 0 restarted, 1 empty and 2 absent"));

    cluster.healLinks();
    cluster.runUntil(successor::isServing);

    assertThat(cluster.getFinalStep(1)).isEqualTo(5);
  }

  @Test
  void aFullOutageSurvivesOneRollback() {
    MemoryStorage oldDisk =
        cluster.replicas.get(0).storage().copyDurableState(MemoryCluster.TAIL_BYTES);
    cluster.stalledDisks.addAll(List.of(3, 4));
    cluster.addSteps(0, 500);
    cluster.runUntil(() -> cluster.getFinalStep(0) == 500);
    cluster.killSequencer(0);
    List<MemoryStorage> disks = IntStream.range(0, 5).mapToObj(cluster::killReplica).toList();
    cluster.stalledDisks.clear();
    cluster.startReplica(0, oldDisk);
    List.of(3, 4).forEach(index -> cluster.startReplica(index, disks.get(index)));
    Proposer proposer = cluster.startSequencer(0);
    cluster.runTimeouts(30);
    assertThat(proposer.getRole()).isEqualTo(Role.STANDBY);

    cluster.startReplica(1, disks.get(1));
    cluster.startReplica(2, disks.get(2));
    cluster.runUntil(proposer::isServing);

    assertThat(cluster.getFinalStep(0)).isEqualTo(500);
  }

  @Test
  void anActiveSequencerElectsItselfAgainWithItsWholeTail() {
    cluster.stalledDisks.addAll(List.of(0, 1, 2, 3, 4));
    cluster.addSteps(0, 5);
    IntStream.range(0, 5).forEach(cluster::restartReplica);
    cluster.stalledDisks.clear();

    cluster.runUntil(() -> cluster.getProposer(0).getLog().getFinalHistory().getLastEpoch() > 1);

    assertThat(getFirstSteps(cluster.getProposer(0))).containsExactly(1L, 6L);
  }

  @Test
  void aGrantIsVoidIfItsReplicaRestartsBeforeTheConfirmation() {
    cluster.killSequencer(0);
    List.of(3, 4).forEach(cluster::killReplica);
    cluster.stalledDisks.add(2);
    Proposer candidate = cluster.startSequencer(1);
    cluster.runUntil(() -> candidate.getRole() == Role.CANDIDATE);
    cluster.runTimeouts(1);

    cluster.partition(1, 0);
    cluster.wipeReplica(0);
    cluster.stalledDisks.clear();
    cluster.runTimeouts(30);

    assertThat(cluster.messages).noneMatch(message -> message.startsWith("RECOVERING in epoch 2"));
  }

  @Test
  void electionsWorkWithAHistoryThatExceedsAFrame() {
    int epochCount = 70_000;
    var storage = new MemoryStorage(MemoryCluster.TAIL_BYTES, false);
    var encoder = new BlockEncoder(1);
    var buffer = new UnsafeBuffer(new byte[BlockHeader.getMaxBlockBytes(0)]);
    for (int epoch = 1; epoch <= epochCount; epoch++) {
      encoder.encodeEpochStart(epoch, cluster.settings.venue(), buffer, 0);
      storage.append(new BlockHeader().wrap(buffer, 0));
    }
    storage.flush();
    assertThat(storage.getTail().getHistory().getEncodedLength())
        .isGreaterThan(Network.MAX_FRAME_BYTES);
    cluster.killSequencer(0);
    for (int index = 0; index < Limits.REPLICA_COUNT; index++) {
      cluster.cutPower(index);
      cluster.startReplica(index, storage.copyDurableState(MemoryCluster.TAIL_BYTES));
    }

    Proposer first = cluster.startSequencer(0);
    Proposer second = cluster.startSequencer(1);
    cluster.runTimeouts(400);
    cluster.addSteps(0, 5);
    cluster.runUntil(() -> cluster.getFinalStep(1) == 5);
    assertThat(first.isServing()).isTrue();
    cluster.killSequencer(0);
    cluster.runTimeouts(400);
    cluster.addSteps(1, 2);
    cluster.runUntil(() -> cluster.getFinalStep(1) == 7);

    assertThat(getFirstSteps(second)).hasSize(epochCount + 2).endsWith(1L, 1L, 6L);
  }

  @Test
  void theWarmUpCompletesAllItsElections() {
    assertThatNoException().isThrownBy(ElectionWarmUp::run);
  }

  private static List<Long> getFirstSteps(Proposer proposer) {
    return proposer.getLog().getFinalHistory().entries().stream()
        .map(EpochHistory.Entry::firstStep)
        .toList();
  }
}

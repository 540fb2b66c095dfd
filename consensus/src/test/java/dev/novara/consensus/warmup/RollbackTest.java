package dev.novara.consensus.warmup;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.novara.consensus.codec.ReplicaState;
import dev.novara.consensus.proposer.Proposer;
import dev.novara.protocol.ExpectedToFail;
import dev.novara.protocol.net.Network.Connection;
import java.util.List;
import java.util.OptionalLong;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Five steps are final on replicas 0 to 2, and the sequencer is down. */
class RollbackTest {
  private final ScriptedCluster cluster = ScriptedCluster.createServing();
  private final List<MemoryStorage> oldDisks =
      IntStream.range(0, 5).mapToObj(cluster::copyDisk).toList();

  @BeforeEach
  void finalizeSteps() {
    cluster.partition(0, 3, 4);
    cluster.addSteps(0, 5);
    cluster.runUntil(() -> cluster.getFinalStep(0) == 5);
    cluster.killSequencer(0);
    List.of(3, 4).forEach(cluster::restartReplica);
    cluster.healLinks();
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void twoRolledBackDisksWaitForTheLastCopy(boolean isPowerLoss) {
    MemoryStorage lastCopy = cluster.killReplica(2);
    if (isPowerLoss) {
      cluster.hostRecords.clear();
    }
    List.of(0, 1).forEach(this::rollBack);
    List.of(3, 4).forEach(cluster::restartReplica);
    Proposer proposer = cluster.startSequencer(0);
    cluster.runTimeouts(50);
    assertThat(proposer.getElectionCount()).isZero();
    assertThat(cluster.messages).anyMatch(message -> message.contains("(replica2: "));

    cluster.startReplica(2, lastCopy);
    cluster.runUntil(proposer::isServing);

    assertThat(cluster.getFinalStep(0)).isEqualTo(5);
  }

  @Test
  void fourRestartedProcessesElectWithoutTheFifth() {
    cluster.killReplica(2);
    for (int count = 0; count < 2; count++) {
      List.of(0, 1, 3, 4).forEach(cluster::restartReplica);
    }

    cluster.runUntil(cluster.startSequencer(0)::isServing);

    assertThat(cluster.getFinalStep(0)).isEqualTo(5);
  }

  @Test
  void aProcessRestartDoesNotVerifyADiskThatWasRolledBackDuringAPowerLoss() {
    cluster.killReplica(2);
    List.of(0, 1).forEach(cluster.hostRecords::remove);
    List.of(0, 1).forEach(this::rollBack);
    List.of(0, 1).forEach(cluster::restartReplica);

    assertNoElection();
  }

  @Test
  void oneStaleHostRecordLosesNoStep() {
    List.of(1, 2).forEach(cluster::killReplica);
    cluster.cutPower(0);
    cluster.hostRecords.put(0, cluster.hostRecords.get(3));
    cluster.startReplica(0, oldDisks.getFirst());
    assertThat(cluster.getVoter(0).isVerified()).isTrue();

    assertNoElection();
  }

  @Test
  @ExpectedToFail(
      value = "disk and memory equal those of two replicas that were only stopped",
      failure = "elections")
  void twoHostsThatAreRolledBackWithTheirMemoryLoseNoStep() {
    cluster.killReplica(2);
    for (int index = 0; index < 2; index++) {
      cluster.cutPower(index);
      cluster.hostRecords.put(index, cluster.hostRecords.get(3 + index));
      cluster.startReplica(index, oldDisks.get(index));
    }

    assertNoElection();
  }

  @Test
  @ExpectedToFail(value = "nothing shows a rollback during a reboot", failure = "elections")
  void theLossOfAllThreeCopiesIsDetected() {
    cluster.hostRecords.clear();
    List.of(0, 1).forEach(this::rollBack);
    cluster.wipeReplica(2);

    assertNoElection();
  }

  @Test
  void afterAPowerLossAnEmptyReplicaStandsInForADeadOne() {
    List<MemoryStorage> disks = IntStream.range(0, 5).mapToObj(cluster::cutPower).toList();
    IntStream.range(1, 5).forEach(index -> cluster.startReplica(index, disks.get(index)));
    Proposer proposer = assertNoElection();

    cluster.startReplica(0, new MemoryStorage(MemoryCluster.TAIL_BYTES, true));
    cluster.runUntil(proposer::isServing);

    assertThat(cluster.getFinalStep(0)).isEqualTo(5);
  }

  @Test
  void twoEmptyReplicasAndARestartedProcessElect() {
    List.of(0, 1).forEach(cluster::wipeReplica);
    cluster.restartReplica(2);

    cluster.runUntil(cluster.startSequencer(0)::isServing);

    assertThat(cluster.getFinalStep(0)).isEqualTo(5);
  }

  @Test
  void twoEmptyReplicasAndARebootedHostDoNotElect() {
    List.of(0, 1).forEach(cluster::wipeReplica);
    cluster.hostRecords.remove(2);
    rollBack(2);

    assertNoElection();
  }

  @Test
  void twoDamagedReplicasElectAfterAPowerLossIfAnotherLogIsAsHigh() {
    restartAllWithDamage(0, 1);

    cluster.runUntil(cluster.startSequencer(0)::isServing);

    assertThat(cluster.getFinalStep(0)).isEqualTo(5);
  }

  @Test
  void threeDamagedReplicasElectAfterAPowerLossIfAnotherLogIsAsHigh() {
    restartAllWithDamage(0, 1, 3);

    cluster.runUntil(cluster.startSequencer(0)::isServing);

    assertThat(cluster.getFinalStep(0)).isEqualTo(5);
  }

  @Test
  void threeDamagedReplicasWithTheOnlyCopiesDoNotElect() {
    restartAllWithDamage(0, 1, 2);

    assertNoElection();
  }

  @Test
  void theOverrideAppliesToASafeQuorumThatCannotReadABlock() {
    restartAllWithDamage(0, 1);
    MemoryStorage source = cluster.cutPower(2);
    long lostIndex = source.getFlushedPosition().blockIndex();
    var unreadable =
        new MemoryStorage(MemoryCluster.TAIL_BYTES, false) {
          @Override
          public void onFetchRequest(
              Connection connection,
              long requestId,
              long firstBlockIndex,
              boolean isFinalOnly,
              boolean isSnapshotPreferred) {
            super.onFetchRequest(connection, requestId, lostIndex + 1, false, false);
          }
        };
    for (long index = 1; index <= lostIndex; index++) {
      unreadable.append(source.getTail().getBlocks().getBlock(index));
    }
    unreadable.beginPromise(source.getStoredPromise(), 0);
    unreadable.flush();
    unreadable.advanceFinalBlockIndex(lostIndex);
    cluster.startReplica(2, unreadable);

    cluster.startForcedSequencer(0, OptionalLong.empty());

    assertThatThrownBy(() -> cluster.runTimeouts(200)).hasMessageContaining("--keep-through-step");
  }

  @Test
  void aDamagedAndAWipedReplicaElectAfterAPowerLoss() {
    restartAllWithDamage(0);
    cluster.wipeReplica(1);

    cluster.runUntil(cluster.startSequencer(0)::isServing);

    assertThat(cluster.getFinalStep(0)).isEqualTo(5);
  }

  @Test
  void twoDamagedReplicasDoNotElectIfTheThirdCopyIsRolledBack() {
    restartAllWithDamage(0, 1);
    cluster.cutPower(2);
    cluster.startReplica(2, oldDisks.get(2));

    assertNoElection();
  }

  @Test
  void theFormerEndOfADiskThatIsBehindItsHostRecordIsErased() {
    oldDisks.getFirst().discardDamagedBlocks(0);
    rollBack(0);
    cluster.runTimeouts(1);
    cluster.startReplica(0, cluster.cutPower(0));
    cluster.wipeReplica(1);
    cluster.hostRecords.remove(2);
    rollBack(2);

    assertNoElection();
  }

  @Test
  void aDiskThatReturnsAfterAStartWithoutItStillCounts() {
    List<MemoryStorage> disks = IntStream.range(0, 3).mapToObj(cluster::copyDisk).toList();
    List.of(0, 1, 2).forEach(cluster::wipeReplica);
    Proposer proposer = assertNoElection();

    for (int index = 0; index < disks.size(); index++) {
      cluster.killReplica(index);
      cluster.startReplica(index, disks.get(index));
    }
    cluster.runUntil(proposer::isServing);

    assertThat(cluster.getFinalStep(0)).isEqualTo(5);
  }

  @Test
  void aDetectedRollbackIsStoredBeforeAnySequencerConnects() {
    rollBack(0);
    cluster.runTimeouts(1);

    cluster.startReplica(0, cluster.cutPower(0));

    assertThat(cluster.getVoter(0).getState()).isEqualTo(ReplicaState.EMPTY);
  }

  private void restartAllWithDamage(int... damagedIndexes) {
    List<MemoryStorage> disks = IntStream.range(0, 5).mapToObj(cluster::cutPower).toList();
    IntStream.of(damagedIndexes).forEach(index -> disks.get(index).discardDamagedBlocks(1));
    IntStream.range(0, 5).forEach(index -> cluster.startReplica(index, disks.get(index)));
  }

  private void rollBack(int index) {
    cluster.killReplica(index);
    cluster.startReplica(index, oldDisks.get(index));
  }

  private Proposer assertNoElection() {
    Proposer proposer = cluster.startSequencer(0);
    cluster.runTimeouts(50);
    assertThat(proposer.getElectionCount()).as("elections").isZero();
    return proposer;
  }
}

package dev.novara.consensus.warmup;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.novara.consensus.log.BlockBuffer;
import dev.novara.consensus.proposer.Proposer;
import dev.novara.protocol.Incarnations;
import dev.novara.protocol.RestoreIds;
import dev.novara.protocol.net.Network.Connection;
import java.util.List;
import java.util.OptionalLong;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Five steps are final on all replicas. */
class ForcedElectionTest {
  private final ScriptedCluster cluster = ScriptedCluster.createServing();

  @BeforeEach
  void finalizeSteps() {
    cluster.addSteps(0, 5);
    cluster.runTimeouts(1);
  }

  @Test
  void waitsForEveryReplica() {
    cluster.killSequencer(0);
    List.of(0, 1, 2, 3).forEach(cluster::wipeReplica);
    MemoryStorage survivor = cluster.cutPower(4);
    Proposer forced = cluster.startForcedSequencer(0, OptionalLong.empty());
    cluster.runTimeouts(50);
    assertThat(forced.getElectionCount()).isZero();

    cluster.startReplica(4, survivor);
    cluster.runUntil(forced::isServing);

    assertThat(cluster.getFinalStep(0)).isEqualTo(5);
  }

  @Test
  void waitsForEmptyReplicasThatCatchUpSlowly() {
    cluster.killSequencer(0);
    List.of(0, 1, 2).forEach(cluster::wipeReplica);
    Proposer forced = cluster.startForcedSequencer(0, OptionalLong.empty());
    cluster.runUntil(() -> forced.getRole() == Proposer.Role.ACTIVE);

    cluster.stalledDisks.addAll(List.of(0, 1, 2));
    cluster.runTimeouts(100);
    cluster.stalledDisks.clear();
    cluster.runUntil(forced::isServing);

    assertThat(forced.getElectionCount()).isOne();
    assertThat(cluster.getFinalStep(0)).isEqualTo(5);
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void givesUpNoFinalBlockOnItsOwn(boolean isResponding) {
    leaveOneUnreadableLog(isResponding);
    cluster.startForcedSequencer(0, OptionalLong.empty());

    if (isResponding) {
      assertThatThrownBy(() -> cluster.runTimeouts(200))
          .hasMessageContaining("--keep-through-step 0");
    } else {
      cluster.runTimeouts(1000);
      assertThat(cluster.getProposer(0).getElectionCount()).isZero();
    }
  }

  @Test
  void refusesToGiveUpTheFirstBlock() {
    leaveOneUnreadableLog(true);
    cluster.startForcedSequencer(0, OptionalLong.of(0));

    assertThatThrownBy(() -> cluster.runTimeouts(200)).hasMessageContaining("restore a backup");
  }

  @ParameterizedTest
  @ValueSource(ints = {2, 3})
  void keepsTheSurvivorIfEmptyReplicasHavePromisedALaterGeneration(int generation) {
    cluster.killSequencer(0);
    for (int index = 0; index < 5; index++) {
      MemoryStorage survivor = cluster.cutPower(index);
      MemoryStorage storage =
          index == 4 ? survivor : new MemoryStorage(MemoryCluster.TAIL_BYTES, true);
      storage.beginPromise(
          Incarnations.getInitialPromise(index == 4 ? 1 : generation) + 1, RestoreIds.NONE);
      storage.flush();
      cluster.startReplica(index, storage);
    }

    Proposer forced = cluster.startForcedSequencer(0, OptionalLong.empty());
    cluster.runTimeouts(50);
    if (generation == 3) {
      assertThat(forced.getElectionCount()).isZero();
      assertThat(cluster.messages)
          .anyMatch(message -> message.contains("steps 1 to 5 of replica4"));
      List.of(0, 1, 2, 3).forEach(cluster::wipeReplica);
    }
    cluster.runUntil(forced::isServing);

    assertThat(cluster.getFinalStep(0)).isEqualTo(5);
  }

  @Test
  void refusesFiveEmptyReplicas() {
    cluster.killSequencer(0);
    IntStream.range(0, 5).forEach(cluster::wipeReplica);
    cluster.startForcedSequencer(0, OptionalLong.empty());

    assertThatThrownBy(() -> cluster.runTimeouts(50))
        .hasMessageStartingWith("no replica has a log");
  }

  @Test
  void reportsItsLastStepOnlyWhenARestartNeedsNoOverride() {
    cluster.killSequencer(0);
    List.of(0, 1, 2).forEach(cluster::wipeReplica);
    cluster.startForcedSequencer(0, OptionalLong.empty());
    cluster.runUntil(
        () ->
            cluster.messages.stream()
                .anyMatch(message -> message.endsWith("any final step after step 5 is lost")));

    cluster.killSequencer(0);
    cluster.runUntil(cluster.startSequencer(0)::isServing);

    assertThat(cluster.getFinalStep(0)).isEqualTo(5);
  }

  @Test
  void reportsItsLastStepAfterAKillBeforeItsReport() {
    cluster.killSequencer(0);
    List.of(0, 1, 2).forEach(cluster::wipeReplica);
    cluster.startForcedSequencer(0, OptionalLong.empty());
    cluster.runUntil(() -> IntStream.range(0, 5).allMatch(cluster::isSynced));
    cluster.killSequencer(0);
    cluster.messages.clear();

    cluster.runUntil(cluster.startForcedSequencer(0, OptionalLong.empty())::isServing);
    cluster.runTimeouts(1);

    assertThat(cluster.messages)
        .filteredOn(message -> message.contains("the election is complete, so restart"))
        .singleElement()
        .asString()
        .contains("after step 5 ");
  }

  @Test
  void reportsThatTheOverrideWasNotNeeded() {
    cluster.killSequencer(0);

    cluster.runUntil(cluster.startForcedSequencer(0, OptionalLong.empty())::isServing);
    cluster.runTimeouts(1);

    assertThat(cluster.messages)
        .filteredOn(message -> message.contains("the election is complete, so restart"))
        .singleElement()
        .asString()
        .endsWith("was not forced");
  }

  @Test
  void isRepeatedIfItsEpochDoesNotBecomeFinal() {
    cluster.killSequencer(0);
    List.of(0, 1, 2).forEach(cluster::wipeReplica);
    Proposer forced = cluster.startForcedSequencer(0, OptionalLong.empty());
    cluster.runUntil(
        () ->
            forced.getRole() == Proposer.Role.RECOVERING
                || forced.getRole() == Proposer.Role.ACTIVE);
    List.of(0, 1, 2).forEach(cluster::restartReplica);

    cluster.runUntil(forced::isServing);

    assertThat(cluster.getFinalStep(0)).isEqualTo(5);
  }

  @Test
  void refusesUndecidedStepsBeforeAnyPromise() {
    leaveThreeUndecidedSteps();
    cluster.startForcedSequencer(0, OptionalLong.empty());

    assertThatThrownBy(() -> cluster.runTimeouts(50))
        .hasMessageContainingAll("steps 6 to 8", "--keep-through-step");
    assertThat(cluster.getVoter(0).getPromisedEpoch()).isEqualTo(1);
  }

  @ParameterizedTest
  @ValueSource(longs = {4, 9})
  void refusesAKeptStepOutsideTheUndecidedOnes(long keptStep) {
    leaveThreeUndecidedSteps();
    cluster.startForcedSequencer(0, OptionalLong.of(keptStep));

    assertThatThrownBy(() -> cluster.runTimeouts(50))
        .hasMessageContaining("final through step 5 and end at step 8");
  }

  @ParameterizedTest
  @ValueSource(longs = {5, 6, 7, 8})
  void keepsTheUndecidedStepsThatTheOperatorSelects(long keptStep) {
    leaveThreeUndecidedSteps();

    cluster.runUntil(cluster.startForcedSequencer(0, OptionalLong.of(keptStep))::isServing);
    cluster.runTimeouts(10);

    assertThat(cluster.getFinalStep(0)).isEqualTo(keptStep);
    for (int index = 0; index < 5; index++) {
      assertThat(cluster.isSynced(index)).isTrue();
      assertThat(cluster.getFlushedPosition(index).lastStep()).isEqualTo(keptStep);
    }
  }

  @Test
  void aDiskThatReturnsLaterKeepsAndNamesItsSteps() {
    cluster.partition(0, 3, 4);
    cluster.addSteps(0, 3);
    cluster.runTimeouts(1);
    cluster.killSequencer(0);
    MemoryStorage lostDisk = cluster.copyDisk(0);
    List.of(0, 1, 2).forEach(cluster::wipeReplica);
    List.of(3, 4).forEach(cluster::restartReplica);
    cluster.healLinks();
    Proposer forced = cluster.startForcedSequencer(0, OptionalLong.empty());
    cluster.runUntil(forced::isServing);

    cluster.killReplica(0);
    cluster.startReplica(0, lostDisk);
    cluster.runTimeouts(30);

    assertThat(cluster.getFlushedPosition(0).lastStep()).isEqualTo(8);
    assertThat(cluster.messages)
        .anyMatch(
            message ->
                message.startsWith("not voting in epoch 10000001")
                    && message.contains("only copy of the steps 6 to 8"));
    assertThat(forced.isServing()).isTrue();
  }

  private void leaveOneUnreadableLog(boolean isResponding) {
    cluster.killSequencer(0);
    List.of(0, 1, 2, 3).forEach(cluster::wipeReplica);
    var survivor =
        new MemoryStorage(MemoryCluster.TAIL_BYTES, false) {
          @Override
          public void onFetchRequest(
              Connection connection,
              long requestId,
              long firstBlockIndex,
              boolean isFinalOnly,
              boolean isSnapshotPreferred) {
            if (isResponding) {
              onSnapshotRequest(connection, requestId);
            }
          }

          @Override
          public long getDamagedBlockIndex() {
            return 1;
          }

          @Override
          public void permitRepair(long lostBlockIndex, long sendNanos) {
            throw new AssertionError("the survivor was asked to discard its log");
          }
        };
    BlockBuffer blocks = cluster.cutPower(4).getTail().getBlocks();
    LongStream.rangeClosed(1, 6).forEach(index -> survivor.append(blocks.getBlock(index)));
    survivor.beginPromise(1, RestoreIds.NONE);
    survivor.flush();
    survivor.advanceFinalBlockIndex(6);
    cluster.startReplica(4, survivor);
  }

  private void leaveThreeUndecidedSteps() {
    cluster.partition(0, 1, 2, 3, 4);
    cluster.addSteps(0, 3);
    cluster.runCycle();
    cluster.runCycle();
    cluster.killSequencer(0);
    List.of(1, 2, 3, 4).forEach(cluster::wipeReplica);
    cluster.startReplica(0, cluster.cutPower(0));
    cluster.healLinks();
  }
}

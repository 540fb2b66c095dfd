package dev.novara.consensus.warmup;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.novara.consensus.election.KeptStepSelector;
import dev.novara.consensus.proposer.Proposer;
import dev.novara.consensus.session.ControlClient;
import dev.novara.protocol.ControlKind;
import dev.novara.protocol.ControlStep;
import dev.novara.protocol.EpochHistory;
import dev.novara.protocol.ExpectedToFail;
import dev.novara.protocol.Incarnations;
import dev.novara.protocol.Limits;
import dev.novara.protocol.RestoreIds;
import dev.novara.protocol.net.Principal;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Restores, forced elections and formatted replicas. The backup holds two steps. */
class IncarnationTest {
  private final ScriptedCluster cluster = ScriptedCluster.createServing();
  private final SplittableRandom random = new SplittableRandom(1);
  private MemoryStorage backup;

  @BeforeEach
  void createBackup() {
    addFinalSteps(2);
    backup = copyDisk(0);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void oldDiskWithHigherEpochsErasesNoFinalStep(boolean isOfEarlierRestore) {
    MemoryStorage oldDisk = createOldDisk(isOfEarlierRestore);
    restoreBackup();
    startServing();
    addFinalSteps(1);
    cluster.killSequencer(0);
    List.of(1, 2, 3, 4).forEach(cluster::restartReplica);
    replaceDisk(0, oldDisk);

    assertOldDiskIsRefused(3);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void oldDiskTakesNoPartInTheFirstElectionAfterARestore(boolean isOfEarlierRestore) {
    MemoryStorage oldDisk = createOldDisk(isOfEarlierRestore);
    restoreBackup();
    replaceDisk(0, oldDisk);

    assertOldDiskIsRefused(2);
  }

  @Test
  void fourOldDisksWithCurrentHostRecordsElectNobodyBesideARestoredOne() {
    cluster.killSequencer(0);
    List<MemoryStorage> oldDisks = IntStream.range(0, 4).mapToObj(this::copyDisk).toList();
    var oldRecords = Map.copyOf(cluster.hostRecords);
    for (int index = 0; index < Limits.REPLICA_COUNT; index++) {
      cluster.cutPower(index);
      cluster.startReplica(index, createRestoredDisk(index));
    }
    startServing();
    addFinalSteps(1);
    cluster.killSequencer(0);
    for (int index = 0; index < 4; index++) {
      cluster.hostRecords.put(index, oldRecords.get(index));
      replaceDisk(index, oldDisks.get(index));
    }

    Proposer proposer = cluster.startSequencer(0);
    cluster.runTimeouts(50);

    assertThat(proposer.getElectionCount()).isZero();
    assertThat(cluster.messages)
        .anyMatch(message -> message.contains("replica4: it has the steps of a later restore"));
  }

  @Test
  @ExpectedToFail(
      value = "the disks equal those of a cluster that lost power and was never restored",
      failure = "elections")
  void fiveOldDisksElectNobodyAfterAReboot() {
    List<MemoryStorage> oldDisks = IntStream.range(0, 5).mapToObj(this::copyDisk).toList();
    restoreBackup();
    startServing();
    addFinalSteps(1);
    cluster.killSequencer(0);
    cluster.hostRecords.clear();
    IntStream.range(0, 5).forEach(index -> replaceDisk(index, oldDisks.get(index)));

    Proposer proposer = cluster.startSequencer(0);
    cluster.runTimeouts(50);

    assertThat(proposer.getElectionCount()).as("elections").isZero();
  }

  @Test
  void theOnlyCopyOfTheFirstStepsAfterARestoreIsAdopted() {
    List<MemoryStorage> grantedDisks = finalizeFirstStepAfterARestoreOnThreeReplicas();
    cluster.wipeReplica(1);
    cluster.hostRecords.remove(2);
    replaceDisk(2, grantedDisks.get(2));
    cluster.healLinks();

    startServing();

    assertThat(cluster.getFinalStep(0)).isEqualTo(3);
  }

  @Test
  @ExpectedToFail(
      value = "after two known losses, a rebooted replica could be a third",
      failure = "proposer serves")
  void theOnlyCopyIsAdoptedBesideAWipedAndAnUnusedDirectory() {
    finalizeFirstStepAfterARestoreOnThreeReplicas();
    cluster.wipeReplica(1);
    cluster.hostRecords.remove(2);
    replaceDisk(2, createRestoredDisk(2));
    cluster.healLinks();

    Proposer proposer = cluster.startSequencer(0);
    cluster.runTimeouts(50);

    assertThat(proposer.isServing()).as("proposer serves").isTrue();
  }

  /** As in any cluster, two known losses and a reboot need the override. */
  @Test
  void forcedElectionKeepsTheOnlyCopyBesideAWipedAndAnUnusedDirectory() {
    finalizeFirstStepAfterARestoreOnThreeReplicas();
    cluster.wipeReplica(1);
    cluster.hostRecords.remove(2);
    replaceDisk(2, createRestoredDisk(2));
    cluster.healLinks();

    cluster.runUntil(cluster.startForcedSequencer(0, OptionalLong.empty())::isServing);

    assertThat(cluster.getFinalStep(0)).isEqualTo(3);
  }

  @Test
  void disputedStepsAreLoggedAlthoughTheWaitWasJustExplainedOtherwise() {
    finalizeFirstStepAfterARestoreOnThreeReplicas();
    cluster.wipeReplica(1);
    cluster.hostRecords.remove(2);
    replaceDisk(2, createRestoredDisk(2));
    clearRestoreIds();
    cluster.healLinks();
    MemoryStorage lastCopy = cluster.killReplica(0);
    cluster.startSequencer(0);
    cluster.runTimeouts(20);
    assertThat(cluster.messages).anyMatch(message -> message.startsWith("waiting because"));

    cluster.startReplica(0, lastCopy);
    cluster.runTimeouts(50);

    assertThat(cluster.messages)
        .filteredOn(message -> message.contains("replica0: it has disputed steps"))
        .hasSize(1);
  }

  @Test
  void fourFormattedDirectoriesWaitForTheFifthReplica() {
    cluster.killSequencer(0);
    MemoryStorage survivor = cluster.cutPower(4);
    for (int index = 0; index < 4; index++) {
      replaceDisk(index, new MemoryStorage(MemoryCluster.TAIL_BYTES, false));
    }
    Proposer proposer = cluster.startSequencer(0);

    cluster.runTimeouts(50);
    cluster.startReplica(4, survivor);
    cluster.runTimeouts(50);

    assertThat(proposer.getElectionCount()).isZero();
  }

  @Test
  void runningReplicaOfAnEarlierRestoreIsNotSyncedAndMisleadsNoOperator() {
    createOldDisk(true);
    cluster.killSequencer(0);
    MemoryCluster.Replica paused = cluster.replicas.remove(0);
    IntStream.range(1, 5).forEach(index -> replaceDisk(index, createRestoredDisk(index)));
    cluster.replicas.put(0, paused);
    startServing();
    var network = new MemoryNetwork(Principal.OPERATOR, cluster.listeners, (_, _) -> true);
    var client = new ControlClient(cluster.settings, network, () -> 0);
    var requestedEpochs = new ArrayList<Integer>();
    cluster
        .sequencers
        .get(0)
        .endpoint()
        .setControlHandler((_, epoch, _) -> requestedEpochs.add(epoch));

    client.doWork();
    cluster.runTimeouts(1);
    network.poll(client, 0);
    client.submit(1, new ControlStep(ControlKind.HALT, 0, 0, 0));
    client.doWork();
    cluster.runTimeouts(1);

    assertThat(cluster.isSynced(0)).isFalse();
    assertThat(requestedEpochs).containsOnly(cluster.getProposer(0).getEpoch());
  }

  @Test
  void twoRollbacksToTheRestoredDiskDoNotDropTheLastCopy() {
    finalizeFirstStepAfterARestoreOnThreeReplicas();
    List.of(1, 2).forEach(index -> replaceDisk(index, createRestoredDisk(index)));
    cluster.healLinks();

    Proposer second = cluster.startSequencer(0);
    cluster.runTimeouts(50);
    assertThat(second.getElectionCount()).isZero();

    cluster.killSequencer(0);
    cluster.runUntil(cluster.startForcedSequencer(0, OptionalLong.empty())::isServing);
    assertThat(cluster.getFinalStep(0)).isEqualTo(3);
  }

  @Test
  void twoRollbacksWithoutRestoreIdsDoNotDropTheLastCopy() {
    finalizeFirstStepAfterARestoreOnThreeReplicas();
    List.of(1, 2).forEach(index -> replaceDisk(index, createRestoredDisk(index)));
    clearRestoreIds();
    cluster.healLinks();

    Proposer second = cluster.startSequencer(0);
    cluster.runTimeouts(50);
    assertThat(second.getElectionCount()).isZero();
    assertThat(cluster.messages)
        .anyMatch(message -> message.contains("replica0: it has disputed steps"));

    cluster.killSequencer(0);
    List.of(1, 2, 3, 4).forEach(cluster::wipeReplica);
    cluster.runUntil(cluster.startForcedSequencer(0, OptionalLong.empty())::isServing);
    assertThat(cluster.getFinalStep(0)).isEqualTo(3);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void twoDisksOfAnEarlierRestoreAreNotAdoptedAfterAnInterruptedFirstElection(boolean hasIds) {
    MemoryStorage firstOldDisk = createOldDisk(true);
    MemoryStorage secondOldDisk = copyDisk(1);
    restoreBackupAndInterruptFirstElection();
    replaceDisk(0, firstOldDisk);
    replaceDisk(1, secondOldDisk);

    if (hasIds) {
      Proposer proposer = cluster.startSequencer(0);
      cluster.runTimeouts(50);
      assertThat(proposer.getElectionCount()).as("elections").isZero();
      assertThat(cluster.messages)
          .anyMatch(message -> message.contains("replica1: it is of another incarnation"));
    } else {
      clearRestoreIds();
      assertStepsOfTwoReplicasAreDisputed();
    }

    cluster.killSequencer(0);
    List.of(0, 1).forEach(cluster::wipeReplica);
    cluster.runUntil(cluster.startForcedSequencer(0, OptionalLong.empty())::isServing);
    assertThat(cluster.getFinalStep(0)).isEqualTo(2);
  }

  @Test
  void twoCopiesOfTheFirstStepsAfterARestoreAreAdoptedBesideAnUnusedDirectory() {
    finalizeFirstStepAfterARestoreOnThreeReplicas();
    replaceDisk(2, createRestoredDisk(2));
    cluster.healLinks();

    startServing();

    assertThat(cluster.getFinalStep(0)).isEqualTo(3);
  }

  @Test
  void twoCopiesWithoutRestoreIdsAreKeptByTheLoggedRemedy() {
    finalizeFirstStepAfterARestoreOnThreeReplicas();
    replaceDisk(2, createRestoredDisk(2));
    clearRestoreIds();
    cluster.healLinks();

    assertStepsOfTwoReplicasAreDisputed();

    cluster.killSequencer(0);
    List.of(2, 3, 4).forEach(cluster::wipeReplica);
    cluster.runUntil(cluster.startForcedSequencer(0, OptionalLong.of(3))::isServing);
    assertThat(cluster.getFinalStep(0)).isEqualTo(3);
  }

  @Test
  void twoCopiesOfTheFirstStepsAfterARestoreAreAdoptedBesideAWipedReplica() {
    finalizeFirstStepAfterARestoreOnThreeReplicas();
    cluster.wipeReplica(2);
    cluster.healLinks();

    startServing();

    assertThat(cluster.getFinalStep(0)).isEqualTo(3);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void epochStartOfAnEarlierRestoreOrForcedElectionIsNotAdopted(boolean isForced) {
    if (isForced) {
      cluster.killSequencer(0);
      List.of(2, 3, 4).forEach(cluster::wipeReplica);
      cluster.runUntil(cluster.startForcedSequencer(0, OptionalLong.empty())::isServing);
      cluster.runTimeouts(1);
    } else {
      restoreBackup();
      startServing();
    }
    long firstIncarnation = getIncarnation();
    MemoryStorage diskWithoutSteps = copyDisk(0);
    addFinalSteps(5);
    MemoryStorage diskWithSteps = copyDisk(1);
    restoreBackupAndInterruptFirstElection();
    replaceDisk(0, diskWithoutSteps);
    startServing();
    assertThat(getIncarnation()).isNotEqualTo(firstIncarnation);

    cluster.killSequencer(0);
    replaceDisk(1, diskWithSteps);
    startServing();

    assertThat(cluster.getFinalStep(0)).isEqualTo(2);
  }

  @Test
  void grantedDiskOfAnEarlierRestoreIsEmptyUntilItHasTheNewRestoreId() {
    restoreBackupAndInterruptFirstElection();
    MemoryStorage oldDisk = copyDisk(0);
    startServing();
    restoreBackup();
    startServing();
    replaceDisk(0, oldDisk);

    cluster.runUntil(oldDisk::isMarkedEmpty);
    cluster.runUntil(() -> cluster.isSynced(0));

    assertThat(oldDisk.getStoredRestoreId()).isEqualTo(copyDisk(1).getStoredRestoreId());
  }

  @Test
  void diskOfAnEarlierRestoreIsRefusedAfterItsEpochStartWasAdopted() {
    restoreBackup();
    startServing();
    MemoryStorage diskWithoutSteps = copyDisk(0);
    for (int count = 0; count < 3; count++) {
      cluster.killSequencer(0);
      startServing();
    }
    addFinalSteps(5);
    MemoryStorage diskWithSteps = copyDisk(1);
    restoreBackupAndInterruptFirstElection();
    replaceDisk(0, diskWithoutSteps);
    Proposer interrupted = cluster.startSequencer(0);
    cluster.runUntil(() -> interrupted.getRole() == Proposer.Role.ACTIVE);
    cluster.killSequencer(0);
    replaceDisk(1, diskWithSteps);

    cluster.startSequencer(0);
    cluster.runTimeouts(50);

    assertThat(cluster.getFinalStep(0)).as("final step").isEqualTo(2);
  }

  @Test
  void oldDiskWithoutLostStepsIsRebuilt() {
    restoreBackup();
    startServing();
    addFinalSteps(1);
    replaceDisk(0, backup);

    cluster.runUntil(() -> cluster.isSynced(0));
    assertThat(cluster.getFlushedPosition(0).lastStep()).isEqualTo(3);
  }

  @Test
  void diskWithoutALogButWithASnapshotOfLostStepsIsRefused() {
    replaceDisk(
        0,
        new MemoryStorage(MemoryCluster.TAIL_BYTES, true) {
          @Override
          public boolean hasSnapshotOutside(EpochHistory history) {
            return true;
          }
        });

    cluster.runTimeouts(30);
    assertThat(cluster.isSynced(0)).isFalse();
    assertThat(cluster.messages).anyMatch(message -> message.contains("another incarnation"));
  }

  @Test
  void eachRestoreAndForcedElectionHasItsOwnIncarnation() {
    long original = getIncarnation();
    restoreBackup();
    startServing();
    long firstRestore = getIncarnation();
    restoreBackup();
    startServing();
    long secondRestore = getIncarnation();
    cluster.killSequencer(0);
    List.of(0, 1, 2).forEach(cluster::wipeReplica);
    Proposer forced = cluster.startForcedSequencer(0, OptionalLong.empty());
    cluster.runUntil(forced::isServing);

    assertThat(List.of(original, firstRestore, secondRestore, getIncarnation()))
        .doesNotHaveDuplicates()
        .startsWith(0L);
    assertThat(cluster.getFinalStep(0)).isEqualTo(2);
  }

  @Test
  void sequencerThatOutlivesARestoreChangesNothingAndExits() {
    createOldDisk(true);
    cluster.partition(0, 0, 1, 2, 3, 4);
    for (int index = 0; index < Limits.REPLICA_COUNT; index++) {
      replaceDisk(index, createRestoredDisk(index));
    }
    Proposer restored = cluster.startSequencer(1);
    cluster.runUntil(restored::isServing);
    cluster.addSteps(1, 1);
    cluster.runTimeouts(1);
    cluster.killSequencer(1);
    cluster.healLinks();

    assertThatThrownBy(() -> cluster.runTimeouts(30)).hasMessageContaining("another incarnation");
    for (int index = 0; index < Limits.REPLICA_COUNT; index++) {
      assertThat(cluster.getFlushedPosition(index).lastStep()).isEqualTo(3);
    }
  }

  @Test
  void formattedReplicasOfAStoppedClusterFormNoQuorum() {
    cluster.stalledDisks.addAll(List.of(3, 4));
    addFinalSteps(3);
    cluster.killSequencer(0);
    List.of(3, 4).forEach(cluster::restartReplica);
    cluster.stalledDisks.clear();
    MemoryStorage lastCopy = cluster.killReplica(2);
    replaceDisk(0, new MemoryStorage(MemoryCluster.TAIL_BYTES, false));
    replaceDisk(1, new MemoryStorage(MemoryCluster.TAIL_BYTES, false));

    Proposer proposer = cluster.startSequencer(0);
    cluster.runTimeouts(30);
    assertThat(proposer.getElectionCount()).isZero();

    cluster.startReplica(2, lastCopy);
    proposer.acceptDataLoss(KeptStepSelector.createForOption(OptionalLong.empty()));
    cluster.runUntil(proposer::isServing);
    assertThat(cluster.getFinalStep(0)).isEqualTo(5);
  }

  @Test
  void formattedReplicaIsMarkedEmptyBeforeItsFirstPromise() {
    cluster.killSequencer(0);
    var formatted = new MemoryStorage(MemoryCluster.TAIL_BYTES, false);
    replaceDisk(0, formatted);
    cluster.startSequencer(0);

    cluster.runUntil(() -> formatted.getStoredPromise() > 0);
    assertThat(formatted.isMarkedEmpty()).isTrue();
    cluster.runUntil(() -> cluster.isSynced(0));
  }

  private void assertStepsOfTwoReplicasAreDisputed() {
    Proposer proposer = cluster.startSequencer(0);
    cluster.runTimeouts(50);
    assertThat(proposer.getElectionCount()).as("elections").isZero();
    assertThat(cluster.messages)
        .anyMatch(
            message ->
                message.contains("replica0: it has disputed steps")
                    && message.contains("replica1: it has disputed steps"));
  }

  /** A sequencer of release 0.6.0 leaves each replica's id as it was. */
  @Test
  void anotherRestoreIdEmptiesNoReplicaThatHasTheFirstEpoch() {
    restoreBackup();
    cluster.hostRecords.clear();
    startServing();
    addFinalSteps(1);
    cluster.killSequencer(0);
    for (int index = 1; index < Limits.REPLICA_COUNT; index++) {
      MemoryStorage storage = cluster.killReplica(index);
      storage.beginPromise(
          storage.getStoredPromise(), RestoreIds.createEntry(index, random.nextLong()));
      storage.flush();
      cluster.startReplica(index, storage);
    }
    cluster.messages.clear();

    startServing();

    assertThat(cluster.messages).noneMatch(message -> message.startsWith("empty until"));
    assertThat(cluster.getFinalStep(0)).isEqualTo(3);
  }

  @Test
  void staleStatusOfARebuiltDiskEndsNoStandby() {
    List<MemoryStorage> oldDisks = IntStream.range(0, 5).mapToObj(this::copyDisk).toList();
    restoreBackup();
    cluster.hostRecords.clear();
    startServing();
    addFinalSteps(1);
    Proposer standby = cluster.startSequencer(1);
    cluster.runTimeouts(5);
    cluster.holdRequests(0, 1);
    replaceDisk(1, oldDisks.get(1));
    cluster.runTimeouts(5);
    cluster.healLinks();
    cluster.holdResponses(1, 1);
    cluster.runUntil(() -> cluster.isSynced(1));

    List.of(3, 4).forEach(index -> replaceDisk(index, oldDisks.get(index)));
    cluster.holdRequests(0, 3, 4);
    cluster.runTimeouts(5);
    cluster.healLinks();
    cluster.runTimeouts(30);

    cluster.killSequencer(0);
    cluster.runUntil(standby::isServing);
  }

  @Test
  void standbyExitsWhileThreeReplicasKeepReportingAnOlderIncarnation() {
    List<MemoryStorage> oldDisks = IntStream.range(0, 5).mapToObj(this::copyDisk).toList();
    restoreBackup();
    startServing();
    addFinalSteps(1);
    cluster.startSequencer(1);
    cluster.runTimeouts(5);
    cluster.killSequencer(0);
    cluster.hostRecords.clear();
    IntStream.range(0, 5).forEach(index -> replaceDisk(index, oldDisks.get(index)));

    assertThatThrownBy(() -> cluster.runTimeouts(30)).hasMessageContaining("another incarnation");
  }

  private void assertOldDiskIsRefused(long finalStep) {
    startServing();
    cluster.runTimeouts(30);
    assertThat(cluster.getFinalStep(0)).isEqualTo(finalStep);
    assertThat(cluster.getFlushedPosition(1).lastStep()).isEqualTo(finalStep);
    assertThat(cluster.getFlushedPosition(0).lastStep()).isEqualTo(7);
    assertThat(cluster.isSynced(0)).isFalse();
    assertThat(cluster.messages).anyMatch(message -> message.contains("only the steps up to 2"));
  }

  /** Returns a disk with seven steps, and with more epochs than a restored cluster gets. */
  private MemoryStorage createOldDisk(boolean isOfEarlierRestore) {
    if (isOfEarlierRestore) {
      restoreBackup();
      startServing();
    }
    for (int count = 0; count < 3; count++) {
      cluster.killSequencer(0);
      startServing();
    }
    addFinalSteps(5);
    return copyDisk(0);
  }

  /** Returns the disks from between the grants and the first epoch. */
  private List<MemoryStorage> finalizeFirstStepAfterARestoreOnThreeReplicas() {
    restoreBackup();
    cluster.hostRecords.clear();
    Proposer first = cluster.startSequencer(0);
    cluster.runUntil(() -> first.getRole().compareTo(Proposer.Role.CANDIDATE) > 0);
    List<MemoryStorage> grantedDisks = IntStream.range(0, 5).mapToObj(this::copyDisk).toList();
    cluster.partition(0, 3, 4);
    cluster.runUntil(first::isServing);
    addFinalSteps(1);
    cluster.killSequencer(0);
    List.of(0, 3, 4).forEach(index -> cluster.startReplica(index, cluster.cutPower(index)));
    return grantedDisks;
  }

  /** Leaves the disks as release 0.6.0 writes them. */
  private void clearRestoreIds() {
    for (int index = 0; index < Limits.REPLICA_COUNT; index++) {
      MemoryStorage storage = cluster.killReplica(index);
      storage.beginPromise(storage.getStoredPromise(), RestoreIds.NONE);
      storage.flush();
      cluster.startReplica(index, storage);
    }
  }

  private void restoreBackup() {
    cluster.killSequencer(0);
    for (int index = 0; index < Limits.REPLICA_COUNT; index++) {
      replaceDisk(index, createRestoredDisk(index));
    }
  }

  private void restoreBackupAndInterruptFirstElection() {
    restoreBackup();
    cluster.hostRecords.clear();
    cluster.startSequencer(0);
    cluster.runUntil(
        () ->
            cluster.replicas.values().stream()
                .noneMatch(
                    replica ->
                        Incarnations.isInitialPromise(replica.storage().getStoredPromise())));
    cluster.killSequencer(0);
  }

  private MemoryStorage createRestoredDisk(int index) {
    MemoryStorage storage = backup.copyDurableState(MemoryCluster.TAIL_BYTES);
    storage.beginPromise(
        Incarnations.getInitialPromise(1), RestoreIds.createEntry(index, random.nextLong()));
    storage.flush();
    return storage;
  }

  private MemoryStorage copyDisk(int index) {
    return cluster.replicas.get(index).storage().copyDurableState(MemoryCluster.TAIL_BYTES);
  }

  private void replaceDisk(int index, MemoryStorage storage) {
    cluster.killReplica(index);
    cluster.startReplica(index, storage);
  }

  private void startServing() {
    cluster.runUntil(cluster.startSequencer(0)::isServing);
    cluster.runTimeouts(1);
  }

  private void addFinalSteps(int stepCount) {
    cluster.addSteps(0, stepCount);
    cluster.runTimeouts(1);
  }

  private long getIncarnation() {
    Proposer proposer = cluster.getProposer(0);
    return proposer.getLog().getFinalHistory().getIncarnation(proposer.getEpoch());
  }
}

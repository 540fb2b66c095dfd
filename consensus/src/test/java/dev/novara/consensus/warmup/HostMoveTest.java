package dev.novara.consensus.warmup;

import static org.assertj.core.api.Assertions.assertThat;

import dev.novara.consensus.proposer.Proposer;
import dev.novara.consensus.voter.HostRecord;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Replicas run on other hosts, while their directories and host records stay on the old ones. */
class HostMoveTest {
  private record Host(MemoryStorage disk, HostRecord record) {}

  private final ScriptedCluster cluster = ScriptedCluster.createServing();

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void twoStaleHostRecordsLoseNoStep(boolean areWitnessesRestarted) {
    List<Host> oldHosts = List.of(moveAndRejoin(0), moveAndRejoin(1));
    finalizeStepsOnFirstThreeReplicas();
    if (areWitnessesRestarted) {
      List.of(3, 4).forEach(cluster::restartReplica);
    }

    assertReturnWaitsForLastCopy(oldHosts);
  }

  @Test
  void replicasThatBecameSyncedThroughAnElectionAreDetected() {
    cluster.killSequencer(0);
    List<Host> oldHosts = List.of(moveToNewHost(0), moveToNewHost(1));
    List.of(2, 3, 4).forEach(cluster::restartReplica);
    Proposer proposer = cluster.startSequencer(0);
    cluster.runUntil(() -> proposer.getRole().compareTo(Proposer.Role.CANDIDATE) > 0);
    finalizeStepsOnFirstThreeReplicas();

    assertReturnWaitsForLastCopy(oldHosts);
  }

  @Test
  void aReturnToTheFirstHostMakesTheRecordOfTheSecondStale() {
    List<Host> firstHosts = List.of(moveAndRejoin(0), moveAndRejoin(1));
    List<Host> secondHosts =
        IntStream.range(0, 2)
            .mapToObj(
                index -> {
                  Host left = switchHost(index, firstHosts.get(index));
                  cluster.runUntil(() -> cluster.isSynced(index));
                  return left;
                })
            .toList();
    finalizeStepsOnFirstThreeReplicas();

    assertReturnWaitsForLastCopy(secondHosts);
  }

  @Test
  void twoLaggingReplicasElectWithoutTheFifthAfterEarlierMoves() {
    IntStream.range(0, 5).forEach(this::moveAndRejoin);
    List<MemoryStorage> disks = List.of(cluster.killReplica(0), cluster.killReplica(1));
    cluster.killSequencer(0);
    cluster.runUntil(cluster.startSequencer(0)::isServing);
    cluster.addSteps(0, 5);
    cluster.runUntil(() -> cluster.getFinalStep(0) == 5);

    cluster.killReplica(2);
    List.of(0, 1).forEach(index -> cluster.startReplica(index, disks.get(index)));
    cluster.addSteps(0, 1);

    cluster.runUntil(() -> cluster.getFinalStep(0) == 6);
    assertThat(cluster.isSynced(0) || cluster.isSynced(1)).isTrue();
  }

  @Test
  void aRebootedReplicaThatCannotRejoinOutdatesNoRecord() {
    List<MemoryStorage> disks = List.of(cluster.killReplica(0), cluster.killReplica(1));
    moveToNewHost(2);
    cluster.runTimeouts(5);

    cluster.killReplica(2);
    List.of(0, 1).forEach(index -> cluster.startReplica(index, disks.get(index)));

    cluster.runUntil(() -> cluster.isSynced(0) && cluster.isSynced(1));
    assertThat(cluster.getProposer(0).getEpoch()).isGreaterThan(1);
  }

  private void finalizeStepsOnFirstThreeReplicas() {
    cluster.partition(0, 3, 4);
    cluster.runUntil(cluster.getProposer(0)::isServing);
    cluster.addSteps(0, 5);
    cluster.runUntil(() -> cluster.getFinalStep(0) == 5);
    cluster.killSequencer(0);
    // The links of this sequencer stay cut, so that its queued blocks never arrive.
  }

  private void assertReturnWaitsForLastCopy(List<Host> oldHosts) {
    MemoryStorage lastCopy = cluster.killReplica(2);
    List.of(0, 1).forEach(index -> switchHost(index, oldHosts.get(index)));
    assertThat(cluster.getVoter(0).isVerified() && cluster.getVoter(1).isVerified()).isTrue();
    Proposer proposer = cluster.startSequencer(1);
    cluster.runTimeouts(50);
    assertThat(proposer.getElectionCount()).isZero();
    assertThat(cluster.messages).anyMatch(message -> message.contains("replica0: its host record"));

    cluster.startReplica(2, lastCopy);
    cluster.runUntil(proposer::isServing);

    assertThat(cluster.getFinalStep(1)).isEqualTo(5);
  }

  private Host moveAndRejoin(int index) {
    Host left = moveToNewHost(index);
    cluster.runUntil(() -> cluster.isSynced(index));
    cluster.runTimeouts(1);
    return left;
  }

  private Host moveToNewHost(int index) {
    return switchHost(index, new Host(cluster.copyDisk(index), HostRecord.createInMemory()));
  }

  /** Returns what stays on the host that the replica leaves. */
  private Host switchHost(int index, Host next) {
    var left = new Host(cluster.killReplica(index), cluster.hostRecords.put(index, next.record));
    cluster.startReplica(index, next.disk);
    return left;
  }
}

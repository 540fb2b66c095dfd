package dev.novara.simulator;

import static dev.novara.simulator.Profile.MILLISECOND;
import static org.assertj.core.api.Assertions.assertThat;

import dev.novara.consensus.proposer.Proposer;
import dev.novara.protocol.feed.ReplicaState;
import dev.novara.replica.storage.DirectoryInspection;
import dev.novara.replica.storage.disk.Disk;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.BiConsumer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ReplicaScenarioTest {
  @Test
  void anyTwoPausedDeadOrSlowReplicasDelayNoFinality() {
    List<BiConsumer<ReplicaService, Boolean>> faults =
        List.of(
            Service::setPaused,
            (replica, isFaulty) -> replica.setExtraFlushNanos(isFaulty ? 10 * MILLISECOND : 0),
            (replica, isFaulty) ->
                (isFaulty ? (Runnable) replica::disable : (Runnable) replica::enable).run());
    try (var scenario = new Scenario(1, Scenario.ONE_HOST)) {
      int epoch = scenario.getActive().getEpoch();
      for (BiConsumer<ReplicaService, Boolean> fault : faults) {
        for (int first = 0; first < 5; first++) {
          for (int second = first; second < 5; second++) {
            List<ReplicaService> faulty = scenario.getReplicas(first, second);
            faulty.forEach(replica -> fault.accept(replica, true));
            scenario.runMillis(8);
            faulty.forEach(replica -> fault.accept(replica, false));
            scenario.waitUntilAllSynced();
          }
        }
      }

      assertThat(scenario.streamHistories().map(ClientHistory::getDelayedCount)).containsOnly(0);
      scenario.checkPromises();
      assertThat(scenario.getActive().getEpoch()).isEqualTo(epoch);
    }
  }

  @Test
  void threePausedReplicasCapTheTailAndTurnRequestsIntoPromptBusy() {
    try (var scenario = new Scenario(1, Scenario.ONE_HOST)) {
      SequencerService active = scenario.getActive();
      scenario.getReplicas(0, 1, 2).forEach(replica -> replica.setPaused(true));
      scenario.runMillis(10);
      long lastStep = active.getLastStep();
      int busyCount = scenario.getHistory(0).getBusyCount();
      scenario.runMillis(20);

      assertThat(active.getLastStep()).isEqualTo(lastStep);
      assertThat(scenario.getHistory(0).getBusyCount()).isGreaterThan(busyCount);
      assertThat(scenario.streamHistories().mapToInt(ClientHistory::getDelayedCount).sum())
          .isPositive();
      assertThat(scenario.streamHistories().map(ClientHistory::getMaxResponseNanos))
          .allMatch(nanos -> nanos <= Scenario.MAX_OBSERVED_RESPONSE_NANOS);
      scenario.getReplica(0).setPaused(false);
      scenario.waitForFinalResults();
      scenario.getReplicas(1, 2).forEach(replica -> replica.setPaused(false));
      scenario.checkPromises();
    }
  }

  @Test
  void replicaOutsideTheRetainedTailCatchesUpUnderLoadAndVotesAgain() {
    try (var scenario = new Scenario(1, Scenario.ONE_HOST)) {
      ReplicaService lagging = scenario.getReplica(0);
      lagging.setPaused(true);
      Proposer proposer = scenario.getActive().getProposer();
      scenario.cluster.waitUntil(
          "the sequencer has evicted the replica's next blocks",
          () ->
              proposer.getLog().getTail().getBlocks().getFirstIndex()
                  > lagging.getLog().getFlushedBlockIndex() + 50);

      lagging.setPaused(false);
      scenario.runMillis(40);
      scenario.getReplicas(1, 2).forEach(Service::disable);
      scenario.waitForFinalResults();

      assertThat(scenario.getCount(Coverage.Event.PEER_CATCH_UPS)).isPositive();
      assertThat(scenario.streamHistories().map(ClientHistory::getDelayedCount)).containsOnly(0);
      scenario.getReplicas(1, 2).forEach(Service::enable);
      scenario.checkPromises();
    }
  }

  @Test
  void wipedReplicaFormsNoQuorumAndIsRebuiltFromASnapshot() {
    try (var scenario = new Scenario(1, Scenario.ONE_HOST, 50)) {
      finalizeOnFirstThreeReplicas(scenario);
      scenario
          .getReplicas(0, 1)
          .forEach(replica -> pruneBeyond(scenario, replica, scenario.getReplica(3)));

      scenario.getReplica(2).wipeDisk();
      failOverAmongLastThreeReplicas(scenario);

      assertThat(scenario.getReplica(2).hasState(ReplicaState.EMPTY)).isTrue();
      scenario.reconnect(scenario.getReplicaHosts(0, 1));
      scenario.waitUntilAllSynced();
      assertThat(scenario.getCount(Coverage.Event.SNAPSHOT_INSTALLS)).isPositive();
      scenario.checkPromises();
    }
  }

  /** The standby has selected the incarnation, and the replica has a promise, as a voter would. */
  @Test
  void wipedReplicaThatRestartsWhileCatchingUpFormsNoQuorum() {
    try (var scenario = new Scenario(1, Scenario.TWO_HOSTS)) {
      Cluster cluster = scenario.cluster;
      SequencerService active = scenario.getActive();
      ReplicaService wiped = scenario.getReplica(2);
      cluster.setPartitioned(List.of(scenario.getStandby().getHost()), true);
      finalizeOnFirstThreeReplicas(scenario);
      cluster.setPartitioned(List.of(active.getHost(), wiped.getHost()), true);
      wiped.wipeDisk();
      scenario.runMillis(15);
      assertThat(wiped.getPromisedEpoch()).isEqualTo(active.getEpoch());

      active.disable();
      wiped.kill();
      cluster.hosts.forEach(cluster.network::resetConnections);
      cluster.network.healLinks();
      cluster.setPartitioned(scenario.getReplicaHosts(0, 1), true);
      scenario.runMillis(80);

      assertThat(cluster.sequencers).noneMatch(SequencerService::holdsEpoch);
      active.enable();
      scenario.reconnect(scenario.getReplicaHosts(0, 1));
      scenario.checkPromises();
    }
  }

  @Test
  void laggingReplicaKeepsItsHistoryWhileAnyPeerHasItsNextBlocks() {
    try (var scenario = new Scenario(1, Scenario.ONE_HOST, 50)) {
      ReplicaService lagging = scenario.getReplica(4);
      finalizeOnFirstThreeReplicas(scenario);
      // Replica 4 catches up from replica 0 first.
      pruneBeyond(scenario, scenario.getReplica(0), lagging);

      scenario.reconnect(scenario.getReplicaHosts(3, 4));

      scenario.checkPromises();
      assertThat(lagging.getLog().getFirstBlockIndex()).isOne();
    }
  }

  @Test
  void restartedReplicasThatNeedASnapshotResumeWhileAPeerIsSilent() {
    try (var scenario = new Scenario(1, Scenario.ONE_HOST, 50)) {
      finalizeOnFirstThreeReplicas(scenario);
      scenario
          .getReplicas(0, 1, 2)
          .forEach(replica -> pruneBeyond(scenario, replica, scenario.getReplica(3)));
      scenario.cluster.sequencers.forEach(Service::kill);
      scenario.cluster.replicas.forEach(Service::kill);
      scenario.reconnect(scenario.getReplicaHosts(3, 4));
      scenario.cluster.setPartitioned(scenario.getReplicaHosts(2), true);

      scenario.waitForFinalResults();

      scenario.reconnect(scenario.getReplicaHosts(2));
      scenario.checkPromises();
    }
  }

  @Test
  void snapshotInstallSurvivesAKillAPowerLossOrAFullDisk() {
    try (var scenario = new Scenario(1, Scenario.ONE_HOST, 50)) {
      Cluster cluster = scenario.cluster;
      ReplicaService replica = scenario.getReplica(2);
      for (int trial = 0; trial < 12; trial++) {
        // A replacement copies all blocks since the last prune, and the log grows meanwhile.
        long startIndex = cluster.finalLog.getLastBlockIndex();
        scenario.runMillis(80);
        for (ReplicaService peer : scenario.getReplicas(0, 1, 3, 4)) {
          cluster.waitUntil(
              "the log is pruned",
              () -> peer.tryPruneLog((startIndex + cluster.finalLog.getLastBlockIndex()) / 2));
        }
        long installCount = scenario.getCount(Coverage.Event.SNAPSHOT_INSTALLS);
        replica.wipeDisk();
        assertThat(
                cluster
                    .environment
                    .scheduler()
                    .runUntil(
                        () -> scenario.getCount(Coverage.Event.SNAPSHOT_INSTALLS) > installCount,
                        200 * MILLISECOND))
            .isTrue();
        cluster.runFor(cluster.environment.drawNanos(MILLISECOND));
        switch (trial % 3) {
          case 0 -> replica.kill();
          case 1 -> cluster.cutPower(replica.getHost());
          default -> replica.fillDisk(0);
        }
        scenario.runMillis(2);
        cluster.restorePower(replica.getHost());
        replica.repairDisk();
        scenario.waitUntilAllSynced();
      }

      scenario.checkPromises();
    }
  }

  @Test
  void rolledBackReplicaFormsNoQuorumWithTwoLaggingOnes() {
    try (var scenario = new Scenario(1, Scenario.ONE_HOST)) {
      var image = scenario.getReplica(2).getDisk().copyImage();
      finalizeOnFirstThreeReplicas(scenario);

      scenario.getReplica(2).restoreImage(image);
      scenario.getReplica(2).losePower();
      failOverAmongLastThreeReplicas(scenario);

      scenario.reconnect(scenario.getReplicaHosts(0, 1));
      scenario.checkPromises();
    }
  }

  @Test
  void twoRolledBackReplicasFormNoQuorumWithTwoLaggingOnes() {
    try (var scenario = new Scenario(1, Scenario.ONE_HOST)) {
      var images =
          scenario.getReplicas(1, 2).stream()
              .map(replica -> replica.getDisk().copyImage())
              .toList();
      finalizeOnFirstThreeReplicas(scenario);

      for (int index = 1; index <= 2; index++) {
        scenario.getReplica(index).restoreImage(images.get(index - 1));
        scenario.getReplica(index).losePower();
      }
      scenario.cluster.sequencers.forEach(Service::kill);
      scenario.reconnect(scenario.getReplicaHosts(3, 4));
      scenario.cluster.setPartitioned(scenario.getReplicaHosts(0), true);
      scenario.runMillis(60);

      assertThat(scenario.cluster.sequencers).noneMatch(SequencerService::holdsEpoch);
      scenario.reconnect(scenario.getReplicaHosts(0));
      scenario.checkPromises();
    }
  }

  @Test
  void emptyDirectoriesNeverFormANewCluster() {
    try (var scenario = new Scenario(1, Scenario.ONE_HOST)) {
      scenario.cluster.sequencers.forEach(Service::kill);
      scenario.cluster.replicas.forEach(ReplicaService::wipeDisk);
      scenario.runMillis(60);

      assertThat(scenario.cluster.sequencers).noneMatch(SequencerService::holdsEpoch);
      assertThat(scenario.cluster.replicas)
          .allMatch(replica -> replica.hasState(ReplicaState.EMPTY));
    }
  }

  /** The disks fill at different operations: appends, flushes, segment rolls and snapshots. */
  @ParameterizedTest
  @ValueSource(ints = {0, 1, 14, 31, 64})
  void threeFullDisksStopFinalityUntilSpaceIsFreed(int operationCount) {
    try (var scenario = new Scenario(1, Scenario.ONE_HOST, 20)) {
      List<ReplicaService> full = scenario.getReplicas(0, 1, 2);
      full.forEach(replica -> replica.fillDisk(operationCount + replica.getHost().getIndex()));
      scenario.runMillis(40);
      long finalStep = scenario.cluster.finalLog.getLastStep();
      int busyCount = scenario.getHistory(0).getBusyCount();
      scenario.getReplica(0).kill();
      scenario.runMillis(15);

      assertThat(scenario.cluster.finalLog.getLastStep()).isEqualTo(finalStep);
      assertThat(scenario.getHistory(0).getBusyCount()).isGreaterThan(busyCount);
      full.forEach(ReplicaService::repairDisk);
      scenario.checkPromises();
    }
  }

  @Test
  void flippedBitNeverPassesForAnUnwrittenTail() {
    var random = new SplittableRandom(1);
    int detectedCount = 0;
    try (var scenario = new Scenario(1, Scenario.ONE_HOST)) {
      ReplicaService replica = scenario.getReplica(0);
      for (int trial = 0; trial < 17; trial++) {
        scenario.waitForFinalResults();
        scenario.setOffering(false);
        scenario.runMillis(12);
        long votedIndex = replica.getLog().getFlushedBlockIndex();
        int promisedEpoch = replica.getPromisedEpoch();
        scenario.cluster.setPartitioned(List.of(replica.getHost()), true);
        replica.kill();
        if (trial < 16) {
          flipBit(
              replica,
              trial % 4 == 0 ? "metadata" : ".segment",
              trial % 2 == 0 ? Disk.PAGE_BYTES : 256,
              random);
        } else {
          flipBitInBlock(replica, votedIndex);
        }
        scenario.cluster.waitUntil("the replica has restarted", replica::isReady);

        boolean isEmpty = replica.hasState(ReplicaState.EMPTY);
        if (trial < 16 && (isEmpty || replica.hasKnownDamage())) {
          detectedCount++;
        }
        if (!isEmpty) {
          assertThat(replica.getLog().getFlushedBlockIndex()).isEqualTo(votedIndex);
          assertThat(replica.getPromisedEpoch()).isEqualTo(promisedEpoch);
        }
        scenario.reconnect(List.of(replica.getHost()));
        scenario.cluster.waitUntil("the damage is repaired", () -> !replica.hasKnownDamage());
        scenario.runMillis(2);
        scenario.waitUntilAllSynced();
      }

      assertThat(detectedCount).isPositive();
      scenario.checkPromises();
    }
  }

  @Test
  void damageToDifferentFinalBlocksOfAllReplicasIsRepairedAfterAPowerLoss() {
    try (var scenario = new Scenario(1, Scenario.ONE_HOST)) {
      scenario.runMillis(80);
      scenario.cluster.hosts.forEach(scenario.cluster::cutPower);
      for (ReplicaService replica : scenario.cluster.replicas) {
        flipBitInBlock(replica, 3 + 4 * replica.getHost().getIndex());
        // A start then verifies the whole log, and no snapshot can bridge a damaged block.
        listFiles(replica, ".snapshot").forEach(replica.getDisk()::delete);
      }
      scenario.cluster.hosts.forEach(scenario.cluster::restorePower);

      scenario.checkPromises();
      assertThat(scenario.getCount(Coverage.Event.OPERATOR_OVERRIDES)).isZero();
    }
  }

  @Test
  void twoReplicasWithDamageInBlocksThatAreNotFinalElectAfterAPowerLoss() {
    try (var scenario = new Scenario(1, Scenario.ONE_HOST)) {
      Cluster cluster = scenario.cluster;
      // The votes are lost, so all five replicas flush blocks that do not become final.
      for (ReplicaService replica : cluster.replicas) {
        cluster.network.setBlocked(replica.getHost(), scenario.getActive().getHost(), true);
      }
      scenario.runMillis(30);
      long blockIndex = scenario.getReplica(0).getLog().getFlushedBlockIndex();
      assertThat(scenario.getReplica(0).getLog().getFinalBlockIndex()).isLessThan(blockIndex);
      cluster.hosts.forEach(cluster::cutPower);
      scenario.getReplicas(0, 1).forEach(replica -> flipBitInBlock(replica, blockIndex));
      cluster.hosts.forEach(cluster.network::resetConnections);
      cluster.network.healLinks();
      cluster.hosts.forEach(cluster::restorePower);

      cluster.waitUntil(
          "both replicas are empty",
          () ->
              scenario.getReplicas(0, 1).stream()
                  .allMatch(each -> each.hasState(ReplicaState.EMPTY)));
      scenario.waitUntilAllSynced();

      scenario.checkPromises();
      assertThat(scenario.getCount(Coverage.Event.OPERATOR_OVERRIDES)).isZero();
    }
  }

  @Test
  void repairCutsNoLogBeforeTheOnlyIntactCopyOfABlock() {
    try (var scenario = new Scenario(1, Scenario.ONE_HOST)) {
      scenario.runMillis(80);
      scenario.cluster.hosts.forEach(scenario.cluster::cutPower);
      for (ReplicaService replica : scenario.cluster.replicas) {
        flipBitInBlock(replica, replica.getHost().getIndex() == 0 ? 5 : 15);
        listFiles(replica, ".snapshot").forEach(replica.getDisk()::delete);
      }
      scenario.cluster.hosts.forEach(scenario.cluster::restorePower);

      scenario.checkPromises();
      assertThat(scenario.cluster.replicas)
          .allMatch(replica -> replica.getLog().getFirstBlockIndex() == 1);
    }
  }

  /** Replica 2 has the only intact block 15, and the latest damage, so it is repaired first. */
  @Test
  void repairBesideTwoBackfillsLosesNoBlock() {
    try (Scenario scenario = BackfillScenarioTest.createLongLog(1)) {
      List<ReplicaService> wiped = scenario.getReplicas(0, 1);
      wiped.forEach(replica -> replica.setBackfillPaused(true));
      wiped.forEach(replica -> BackfillScenarioTest.wipeUntilSynced(scenario, replica));
      scenario.cluster.hosts.forEach(scenario.cluster::cutPower);
      flipBitInBlock(scenario.getReplica(2), 5);
      flipBitInBlock(scenario.getReplica(2), 25);
      scenario.getReplicas(3, 4).forEach(replica -> flipBitInBlock(replica, 15));
      for (ReplicaService replica : scenario.getReplicas(2, 3, 4)) {
        listFiles(replica, ".snapshot").forEach(replica.getDisk()::delete);
      }
      scenario.cluster.hosts.forEach(scenario.cluster::restorePower);
      scenario.cluster.waitUntil(
          "the repair has begun", () -> scenario.getReplica(2).hasState(ReplicaState.EMPTY));
      scenario.runMillis(300);
      wiped.forEach(replica -> replica.setBackfillPaused(false));

      scenario.checkPromises();

      for (ReplicaService replica : scenario.cluster.replicas) {
        assertThat(DirectoryInspection.inspect(replica.getDisk()).notes())
            .as(replica.getName())
            .noneMatch(note -> note.contains("are not in the archive"));
      }
    }
  }

  @Test
  void replicasThatLostTheirOldestSegmentFetchItAgain() {
    try (var scenario = new Scenario(1, Scenario.ONE_HOST, 50)) {
      scenario.runMillis(120);
      List<ReplicaService> damaged = scenario.getReplicas(0, 1, 2);
      scenario.cluster.hosts.forEach(scenario.cluster::cutPower);
      damaged.forEach(
          replica -> replica.getDisk().delete(listFiles(replica, ".segment").getFirst()));
      scenario.cluster.hosts.forEach(scenario.cluster::restorePower);

      scenario.waitForFinalResults();
      scenario.cluster.waitUntil(
          "each log starts at block 1",
          () -> damaged.stream().allMatch(replica -> replica.getLog().getFirstBlockIndex() == 1));

      scenario.checkPromises();
      assertThat(scenario.getCount(Coverage.Event.OPERATOR_OVERRIDES)).isZero();
    }
  }

  @Test
  void forcedElectionKeepsTheStepsAfterABlockThatBothRemainingDisksHaveLost() {
    try (var scenario = new Scenario(1, Scenario.ONE_HOST, 50)) {
      scenario.runMillis(120);
      scenario.checkPromises();
      long lastStep = scenario.cluster.finalLog.getLastStep();
      scenario.cluster.replicas.forEach(replica -> scenario.cluster.cutPower(replica.getHost()));
      scenario.getReplicas(0, 1, 2).forEach(ReplicaService::wipeDisk);
      scenario.getReplicas(3, 4).forEach(replica -> flipBitInBlock(replica, 3));
      scenario.cluster.sequencers.forEach(Service::kill);
      scenario.cluster.sequencers.getFirst().restartWithOverride();
      scenario.cluster.hosts.forEach(scenario.cluster::restorePower);

      scenario.cluster.waitUntil(
          "a sequencer serves", () -> scenario.cluster.findActiveSequencer().isPresent());

      assertThat(scenario.getActive().getLastStep()).isEqualTo(lastStep);
      scenario.waitUntilAllSynced();
    }
  }

  @Test
  void forcedElectionEndsTheLogBeforeABlockOfWhichNoCopyAndNoSnapshotIsLeft() {
    try (var scenario = new Scenario(1, Scenario.ONE_HOST)) {
      scenario.runMillis(30);
      scenario.checkPromises();
      long lostIndex = scenario.cluster.finalLog.getLastBlockIndex() - 5;
      scenario.cluster.hosts.forEach(scenario.cluster::cutPower);
      scenario.getReplicas(0, 1, 2, 3).forEach(ReplicaService::wipeDisk);
      ReplicaService survivor = scenario.getReplica(4);
      listFiles(survivor, ".snapshot").forEach(survivor.getDisk()::delete);
      flipBitInBlock(survivor, lostIndex);
      scenario.cluster.sequencers.getFirst().restartWithOverride();
      scenario.cluster.hosts.forEach(scenario.cluster::restorePower);

      scenario.cluster.waitUntil("the log is cut", () -> survivor.hasState(ReplicaState.EMPTY));

      assertThat(survivor.getLog().getFlushedBlockIndex()).isEqualTo(lostIndex - 1);
    }
  }

  @Test
  void damageThatAPeerUncoversIsRepairedWithoutARestart() {
    try (var scenario = new Scenario(1, Scenario.ONE_HOST)) {
      ReplicaService damaged = scenario.getReplica(0);
      scenario.runMillis(80);
      SimulatedProcess process = damaged.getProcess();
      damaged.flipBit(
          listFiles(damaged, ".segment").get(1),
          8 * (Disk.PAGE_BYTES + Disk.WRITE_GAP_BYTES + 100));

      // Replica 4 catches up from replica 0 first.
      scenario.getReplica(4).wipeDisk();

      scenario.checkPromises();
      assertThat(scenario.getCount(Coverage.Event.DAMAGED_LOGS)).isOne();
      assertThat(damaged.getProcess()).isSameAs(process);
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3})
  void powerLossEverywhereTearsWritesAndDestroysADiskButNoFinalStep(int seed) {
    try (var scenario = new Scenario(seed, Scenario.TWO_HOSTS)) {
      scenario.getReplica(0).runUntilSuspended();
      scenario.cluster.hosts.forEach(scenario.cluster::cutPower);
      scenario.getReplica(1).wipeDisk();
      scenario.cluster.hosts.forEach(scenario.cluster::restorePower);

      scenario.checkPromises();
      assertThat(scenario.getCount(Coverage.Event.OPERATOR_OVERRIDES)).isZero();
    }
  }

  @Test
  void restartsBetweenAndInsideSnapshotsAlwaysRestoreTheReplayedState() {
    var random = new SplittableRandom(1);
    try (var scenario = new Scenario(1, Scenario.ONE_HOST, 30)) {
      ReplicaService replica = scenario.getReplica(0);
      for (int trial = 0; trial < 6; trial++) {
        scenario.setOffering(true);
        scenario.runMillis(15);
        if (trial % 3 == 0) {
          assertThat(
                  scenario
                      .cluster
                      .environment
                      .scheduler()
                      .runUntil(() -> !listFiles(replica, ".partial").isEmpty(), 100 * MILLISECOND))
              .isTrue();
        }
        replica.kill();
        if (trial % 3 == 1) {
          replica.flipBit(
              listFiles(replica, ".snapshot").getLast(), random.nextInt(8 * Disk.PAGE_BYTES));
        }
        scenario.checkPromises();
      }
    }
  }

  private static void finalizeOnFirstThreeReplicas(Scenario scenario) {
    scenario.cluster.setPartitioned(scenario.getReplicaHosts(3, 4), true);
    scenario.runMillis(80);
    scenario.waitForFinalResults();
  }

  private static void pruneBeyond(
      Scenario scenario, ReplicaService pruned, ReplicaService lagging) {
    scenario.cluster.waitUntil(
        "the log is pruned beyond that of " + lagging.getName(),
        () ->
            pruned.tryPruneLog(Integer.MAX_VALUE)
                && pruned.getLog().getFirstBlockIndex()
                    > lagging.getLog().getFlushedBlockIndex() + 10);
  }

  private static void failOverAmongLastThreeReplicas(Scenario scenario) {
    scenario.cluster.sequencers.forEach(Service::kill);
    scenario.reconnect(scenario.getReplicaHosts(3, 4));
    scenario.cluster.setPartitioned(scenario.getReplicaHosts(0, 1), true);
    scenario.runMillis(60);
    assertThat(scenario.cluster.sequencers).noneMatch(SequencerService::holdsEpoch);
  }

  /** Flips a bit in the first {@code rangeBytes} of a page, where the headers and blocks are. */
  private static void flipBit(
      ReplicaService replica, String suffix, int rangeBytes, SplittableRandom random) {
    List<String> names = listFiles(replica, suffix);
    var page = ByteBuffer.allocate(Disk.PAGE_BYTES);
    while (true) {
      String name = names.get(random.nextInt(names.size()));
      long position;
      try (Disk.File file = replica.getDisk().open(name, Disk.Mode.READ)) {
        long pageCount = file.getSize() / Disk.PAGE_BYTES;
        if (pageCount == 0) {
          continue;
        }
        position = random.nextLong(pageCount) * Disk.PAGE_BYTES;
        file.read(page.clear(), position);
      }
      // Most pages are gaps or the reserve, and hold only zeros.
      if (page.getLong(0) != 0) {
        replica.flipBit(name, 8 * position + random.nextInt(8 * rangeBytes));
        return;
      }
    }
  }

  /** Flips a bit in the header of a block. */
  private static void flipBitInBlock(ReplicaService replica, long blockIndex) {
    for (String name : listFiles(replica, ".segment")) {
      try (Disk.File file = replica.getDisk().open(name, Disk.Mode.READ)) {
        var content = ByteBuffer.allocate((int) file.getSize()).order(ByteOrder.LITTLE_ENDIAN);
        file.read(content, 0);
        for (int page = 0; page < content.capacity(); page += Disk.PAGE_BYTES) {
          int end = page + 68 + (content.get(page + 6) == 'G' ? content.getInt(page + 56) : 0);
          for (int block = page + 68; block < end; block += content.getInt(block + 4)) {
            if (content.getLong(block + 16) == blockIndex) {
              replica.flipBit(name, 8L * (block + 40));
              return;
            }
          }
        }
      }
    }
    throw new AssertionError(replica.getName() + " has no block " + blockIndex);
  }

  private static List<String> listFiles(ReplicaService replica, String suffix) {
    return replica.getDisk().listFiles().stream().filter(name -> name.endsWith(suffix)).toList();
  }
}

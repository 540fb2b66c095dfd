package dev.novara.simulator;

import static dev.novara.simulator.BackfillScenarioTest.catchUpFromBackfillingPeer;
import static dev.novara.simulator.BackfillScenarioTest.createLongLog;
import static dev.novara.simulator.BackfillScenarioTest.wipeUntilSynced;
import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.novara.protocol.block.BlockHeader;
import dev.novara.replica.storage.DirectoryInspection;
import dev.novara.replica.storage.ReplicaDirectory;
import dev.novara.replica.storage.StoredFile;
import dev.novara.replica.storage.disk.Disk;
import dev.novara.replica.storage.disk.FileNames;
import dev.novara.replica.storage.disk.PageBuffer;
import dev.novara.replica.storage.log.LogDamageException;
import dev.novara.replica.storage.snapshot.SnapshotStore;
import dev.novara.simulator.disk.SimulatedDisk;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A replica copies the pruned blocks from its peers, and takes no lost block for a pruned one. */
class ArchiveBackfillScenarioTest {
  @Test
  void replacingEveryDiskAfterAPruneLosesNoBlock() {
    try (Scenario scenario = createPrunedLog(1)) {
      scenario.cluster.replicas.forEach(replica -> replaceDisk(scenario, replica));

      scenario.checkPromises();
      scenario.cluster.replicas.forEach(replica -> assertHasBlocksFrom(1, scenario, replica));
    }
  }

  /** As up to release 0.4.0, the simulator's prune writes no snapshot at the log's new start. */
  @Test
  void blocksBeforeTheOldestSnapshotOfALogSurviveTheReplacementOfEveryDisk() {
    try (Scenario scenario = createLongLog(1)) {
      pruneLogs(scenario, scenario.cluster.finalLog.getLastBlockIndex() / 3);
      List<ReplicaService> replicas = scenario.cluster.replicas;
      replicas.forEach(ArchiveBackfillScenarioTest::deleteArchivedFiles);
      long firstIndex =
          replicas.stream()
              .skip(1)
              .mapToLong(replica -> replica.getLog().getFirstBlockIndex())
              .min()
              .orElseThrow();

      replicas.forEach(replica -> replaceDisk(scenario, replica));

      for (ReplicaService replica : replicas) {
        assertThat(replica.getLog().getFirstBlockIndex()).isGreaterThan(firstIndex);
        assertHasBlocksFrom(firstIndex, scenario, replica);
      }
    }
  }

  @Test
  void copyWaitsForTheOnlyPeerThatHasTheOldestBlocks() {
    try (Scenario scenario = createPrunedLog(1)) {
      scenario.getReplicas(1, 2, 3).forEach(ArchiveBackfillScenarioTest::deleteArchivedFiles);
      ReplicaService replica = scenario.getReplica(0);
      scenario.cluster.network.setBlocked(
          replica.getHost(), scenario.getReplica(4).getHost(), true);

      wipeUntilSynced(scenario, replica);
      scenario.runMillis(500);
      assertThat(replica.isFetchingOldBlocks()).isTrue();

      scenario.cluster.network.healLinks();
      waitForCopy(scenario, replica);
      assertHasBlocksFrom(1, scenario, replica);
    }
  }

  @Test
  void filesThatTheOperatorHasDeletedAreNotCopiedAgain() {
    try (Scenario scenario = createPrunedLog(1)) {
      ReplicaService replica = scenario.getReplica(0);
      replaceDisk(scenario, replica);
      deleteArchivedFiles(replica);

      replica.kill();
      scenario.checkPromises();

      assertThat(StoredFile.listArchivedFiles(replica.getDisk())).isEmpty();
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1, 2, 3, 4, 5})
  void copySurvivesAKillAPowerLossOrAFullDisk(int trial) {
    try (Scenario scenario = createPrunedLog(trial + 1)) {
      Cluster cluster = scenario.cluster;
      ReplicaService replica = scenario.getReplica(0);
      replica.wipeDisk();
      cluster.waitUntil(
          "a file is copied", () -> replica.getDisk().listFiles().contains("fetched.partial"));
      cluster.runFor(cluster.environment.drawNanos(10 * Profile.MILLISECOND));

      switch (trial % 3) {
        case 0 -> replica.kill();
        case 1 -> cluster.cutPower(replica.getHost());
        default -> replica.fillDisk(0);
      }
      scenario.runMillis(2);
      cluster.restorePower(replica.getHost());
      replica.repairDisk();

      scenario.waitUntilAllSynced();
      waitForCopy(scenario, replica);
      assertHasBlocksFrom(1, scenario, replica);
    }
  }

  @Test
  void laggingPeerIsNoCopyOfTheBlocksThatItLacks() {
    try (Scenario scenario = createLongLog(1)) {
      ReplicaService lagging = scenario.getReplica(4);
      scenario.cluster.network.setBlocked(scenario.getActive().getHost(), lagging.getHost(), true);
      scenario.runMillis(200);
      scenario.cluster.replicas.forEach(replica -> replica.setBackfillPaused(true));

      wipeUntilSynced(scenario, scenario.getReplica(0));
      wipeUntilSynced(scenario, scenario.getReplica(1));

      long blockIndex = lagging.getLog().getFlushedBlockIndex() + 1;
      assertThat(scenario.getReplicas(0, 1, 2, 3))
          .filteredOn(replica -> replica.getLog().getFirstBlockIndex() <= blockIndex)
          .hasSizeGreaterThanOrEqualTo(3);
    }
  }

  @Test
  void lostBlocksStayMissingUntilTheOperatorGivesThemUp() {
    try (Scenario scenario = createLongLog(1)) {
      List<ReplicaService> replicas = scenario.cluster.replicas;
      loseOldBlocks(scenario);

      scenario.runMillis(1000);
      assertThat(replicas).allMatch(ReplicaService::isBackfilling);
      long firstIndex =
          replicas.stream()
              .mapToLong(replica -> replica.getLog().getFirstBlockIndex())
              .min()
              .orElseThrow();
      replicas.forEach(replica -> assertHasBlocksFrom(firstIndex, scenario, replica));

      ReplicaDirectory directory = scenario.getReplica(0).getDirectory();
      long lastStep = directory.findBackfillHead().base().lastStep();
      assertThatThrownBy(() -> directory.acceptLostSteps(lastStep - 1))
          .hasMessageContaining("lacks the steps up to " + lastStep);
      directory.acceptLostSteps(lastStep);
      replicas.forEach(replica -> waitForCopy(scenario, replica));
    }
  }

  @Test
  void filesInOneArchiveRepairEveryReplica() {
    try (Scenario scenario = createLongLog(1)) {
      ReplicaService source = scenario.getReplica(3);
      var savedFiles = new SimulatedDisk(0);
      loseOldBlocks(
          scenario,
          () -> {
            scenario.runMillis(100);
            savedFiles.restoreImage(source.getDisk().copyImage());
          });

      // The first call creates the archive.
      source.getDisk().addToArchive("metadata", "metadata");
      source.getDisk().openArchive().restoreImage(savedFiles.copyImage());

      for (ReplicaService replica : scenario.cluster.replicas) {
        waitForCopy(scenario, replica);
        assertHasBlocksFrom(1, scenario, replica);
      }
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void twoReplicasWithDamagedSnapshotsOfAPrunedLogVoteAfterAPowerLoss(boolean isNewestIntact) {
    try (Scenario scenario = createPrunedLog(1)) {
      Cluster cluster = scenario.cluster;
      cluster.hosts.forEach(cluster::cutPower);
      for (ReplicaService replica : scenario.getReplicas(0, 1)) {
        SimulatedDisk disk = replica.getDisk();
        List<Long> indexes = FileNames.listNumbers(disk, FileNames.SNAPSHOT_SUFFIX);
        assertThat(indexes).hasSizeGreaterThan(1);
        indexes.stream()
            .limit(indexes.size() - (isNewestIntact ? 1 : 0))
            .forEach(index -> disk.flipBit(SnapshotStore.formatName(index), 300));
      }
      cluster.hosts.forEach(cluster::restorePower);

      scenario.checkPromises();

      assertThat(scenario.getCount(Coverage.Event.OPERATOR_OVERRIDES)).isZero();
      for (ReplicaService replica : scenario.getReplicas(0, 1)) {
        waitForCopy(scenario, replica);
        assertHasBlocksFrom(1, scenario, replica);
      }
    }
  }

  @Test
  void damageToTheSameBlockOnEveryReplicaIsNoPrune() {
    try (Scenario scenario = createLongLog(1)) {
      List<ReplicaService> replicas = scenario.cluster.replicas;
      BlockHeader block = scenario.cluster.finalLog.getBlocks().get(5);
      replicas.forEach(replica -> damageBlock(replica, block));
      try (var reader = replicas.getFirst().getLog().newReader()) {
        assertThatThrownBy(
                () -> {
                  reader.seekBlock(block.getBlockIndex());
                  reader.readFlushedBlock();
                })
            .isInstanceOf(LogDamageException.class);
      }

      scenario.runMillis(1000);

      assertThat(replicas).allMatch(ReplicaService::isBackfilling);
    }
  }

  private static void damageBlock(ReplicaService replica, BlockHeader block) {
    var header = new byte[128];
    block.getBuffer().getBytes(block.getOffset(), header);
    SimulatedDisk disk = replica.getDisk();
    String name =
        replica.getLog().getSegments().stream()
            .filter(segment -> segment.base().blockIndex() < block.getBlockIndex())
            .toList()
            .getLast()
            .getFileName();
    try (Disk.File file = disk.open(name, Disk.Mode.READ);
        var buffer = new PageBuffer(disk, (int) file.getSize())) {
      var content = new byte[buffer.read(file, 0, (int) file.getSize())];
      buffer.getBytes().getBytes(0, content);
      int offset = new String(content, ISO_8859_1).indexOf(new String(header, ISO_8859_1));
      assertThat(offset).isPositive();
      disk.flipBit(name, 8L * (offset + header.length));
    }
  }

  private static void loseOldBlocks(Scenario scenario) {
    loseOldBlocks(scenario, () -> {});
  }

  /** Replicas 0 to 2 start at a snapshot, and the other two then lose the only whole logs. */
  private static void loseOldBlocks(Scenario scenario, Runnable beforeLoss) {
    scenario.getReplica(1).setBackfillPaused(true);
    wipeUntilSynced(scenario, scenario.getReplica(1));
    catchUpFromBackfillingPeer(scenario, true);
    beforeLoss.run();
    scenario.getReplicas(3, 4).forEach(ReplicaService::wipeDisk);
    scenario.waitUntilAllSynced();
    scenario.cluster.replicas.forEach(replica -> replica.setBackfillPaused(false));
  }

  private static Scenario createPrunedLog(long seed) {
    Scenario scenario = createLongLog(seed);
    pruneLogs(scenario, Integer.MAX_VALUE);
    return scenario;
  }

  private static void pruneLogs(Scenario scenario, long blockIndex) {
    for (ReplicaService replica : scenario.cluster.replicas) {
      scenario.cluster.waitUntil("the log is pruned", () -> replica.tryPruneLog(blockIndex));
    }
    // The sequencer would otherwise send the pruned blocks from its memory.
    scenario.runMillis(200);
  }

  private static void replaceDisk(Scenario scenario, ReplicaService replica) {
    wipeUntilSynced(scenario, replica);
    waitForCopy(scenario, replica);
  }

  private static void waitForCopy(Scenario scenario, ReplicaService replica) {
    assertThat(
            scenario
                .cluster
                .environment
                .scheduler()
                .runUntil(() -> !replica.isFetchingOldBlocks(), 10_000 * Profile.MILLISECOND))
        .isTrue();
  }

  private static void deleteArchivedFiles(ReplicaService replica) {
    SimulatedDisk archive = replica.getDisk().openArchive();
    archive.listFiles().forEach(archive::delete);
  }

  private static void assertHasBlocksFrom(
      long firstIndex, Scenario scenario, ReplicaService replica) {
    try (var reader = replica.getDirectory().getArchive().newReader()) {
      for (long index = firstIndex; index < replica.getLog().getFirstBlockIndex(); index++) {
        scenario.cluster.finalLog.recordBlock(reader.readBlock(index), replica.getName());
      }
    }
    if (!replica.isBackfilling()) {
      assertThat(DirectoryInspection.inspect(replica.getDisk()).defects()).isEmpty();
    }
  }
}

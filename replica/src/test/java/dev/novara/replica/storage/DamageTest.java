package dev.novara.replica.storage;

import static dev.novara.replica.storage.disk.Disk.PAGE_BYTES;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import dev.novara.protocol.ExpectedToFail;
import dev.novara.protocol.block.BlockHeader;
import dev.novara.protocol.block.LogPosition;
import dev.novara.replica.storage.RecoveryReport.Outcome;
import dev.novara.replica.storage.disk.Disk;
import dev.novara.replica.storage.disk.DiskFailureException;
import dev.novara.replica.storage.disk.DiskFullException;
import dev.novara.replica.storage.disk.ForwardingDisk;
import dev.novara.replica.storage.log.BlockLog;
import dev.novara.replica.storage.log.LogDamageException;
import dev.novara.replica.storage.log.LogPrefix;
import dev.novara.replica.storage.log.LogPrepender;
import dev.novara.replica.storage.log.LogReader;
import dev.novara.replica.storage.log.Segment;
import dev.novara.simulator.disk.SimulatedDisk;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class DamageTest {
  private static final StorageSettings LARGE_SEGMENTS =
      new StorageSettings(1 << 20, 8 << 10, 16 << 10, 0);

  private final SimulatedDisk disk = BlockChain.createFormattedDisk(7);
  private final BlockChain chain = new BlockChain(7);

  @Test
  void flippedBitIsHarmlessOrDetected() throws Exception {
    ReplicaDirectory directory = BlockChain.openDirectory(disk);
    chain.appendGroups(directory, 5);
    directory.getLog().truncate(4);
    chain.truncate(4);
    chain.appendGroups(directory, 5);
    directory.getMetadata().storePromise(8, 1);
    directory.getMetadata().storePromise(9, 1);
    directory.getLog().sealTail();
    SimulatedDisk.Image image = disk.copyImage();
    var outcomes = new HashSet<Outcome>();
    var random = new SplittableRandom(1);

    for (String name : disk.listFiles()) {
      disk.restoreImage(image);
      long sizeBytes = getSize(name);
      // Every byte of the headers at the start of each page, and a sample of the rest.
      for (long position = 0;
          position < sizeBytes;
          position +=
              position % PAGE_BYTES < 80 ? 1 : Math.min(97, PAGE_BYTES - position % PAGE_BYTES)) {
        disk.restoreImage(image);
        disk.flipBit(name, position * 8 + random.nextInt(8));
        ReplicaDirectory recovered = BlockChain.openDirectory(disk);
        List<LogPosition> positions = BlockChain.readPositions(recovered.getLog().newReader());
        outcomes.add(recovered.getRecoveryReport().outcome());
        assertThat(recovered.getMetadata().getPromisedEpoch()).isEqualTo(9);
        assertThat(recovered.getMetadata().isEmpty())
            .as("byte %d of %s", position, name)
            .isEqualTo(!positions.equals(chain.getPositions()));
      }
    }
    assertThat(outcomes)
        .containsExactlyInAnyOrder(Outcome.INTACT, Outcome.TORN_TAIL, Outcome.DAMAGED);
  }

  @Test
  void damageInLastGroupIsReportedAsTornTail() {
    BlockLog log = BlockChain.openDirectory(disk).getLog();
    BlockChain.appendBlock(log, chain.addBlock());
    log.flush();
    BlockChain.appendBlock(log, chain.addBlock());
    log.flush();
    disk.crashProcess();
    disk.flipBit(listSegments().getFirst(), (2L * PAGE_BYTES + 100) * 8);

    ReplicaDirectory recovered = BlockChain.openDirectory(disk);

    assertThat(recovered.getRecoveryReport().outcome()).isEqualTo(Outcome.TORN_TAIL);
    assertThat(recovered.getMetadata().isEmpty()).isFalse();
    assertThat(recovered.getLog().getFlushedBlockIndex()).isEqualTo(1);
  }

  /** The last two files are the active segment, whose loss is a rollback, and the spare. */
  @Test
  void missingClosedSegmentSetsEmptyFlagWithoutARecordedEnd() throws Exception {
    chain.appendGroups(BlockChain.openDirectory(disk), 12);
    SimulatedDisk.Image image = disk.copyImage();
    List<String> names = listSegments();
    assertThat(names).hasSizeGreaterThan(3);
    for (String name : names.subList(0, names.size() - 2)) {
      disk.restoreImage(image);
      disk.delete(name);
      assertThat(BlockChain.openDirectory(disk).getMetadata().isEmpty()).as(name).isTrue();
    }
  }

  @Test
  void missingSegmentSetsEmptyFlag() throws Exception {
    ReplicaDirectory directory = BlockChain.openDirectory(disk);
    chain.appendGroups(directory, 12);
    directory.recordLogEnd();
    SimulatedDisk.Image image = disk.copyImage();
    List<String> names = listSegments();
    // The last file is the spare.
    assertThat(names).hasSizeGreaterThan(3);
    for (String name : names.subList(0, names.size() - 1)) {
      disk.restoreImage(image);
      disk.delete(name);
      assertThat(BlockChain.openDirectory(disk).getMetadata().isEmpty()).as(name).isTrue();
    }
    disk.restoreImage(image);
    names.forEach(disk::delete);
    assertThat(BlockChain.openDirectory(disk).getRecoveryReport().outcome())
        .isEqualTo(Outcome.DAMAGED);
  }

  @Test
  void emptyFlagSurvivesCrashAtEveryOperationOfRecovery() throws Exception {
    chain.appendGroups(BlockChain.openDirectory(disk), 12);
    disk.flipBit(listSegments().getFirst(), (PAGE_BYTES + 100) * 8L);
    SimulatedDisk.Image damaged = disk.copyImage();
    disk.wipe();
    for (SimulatedDisk.Image image : List.of(damaged, disk.copyImage())) {
      for (int operation = 0; operation < 25; operation++) {
        disk.restoreImage(image);
        disk.crashAfter(operation);
        assertThatThrownBy(() -> new BlockChain(1).appendGroups(BlockChain.openDirectory(disk), 30))
            .isInstanceOf(SimulatedDisk.CrashError.class);
        disk.losePower();
        assertThat(BlockChain.openDirectory(disk).getMetadata().isEmpty()).isTrue();
      }
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {10, 100, PAGE_BYTES + 10})
  void damageBeforeSnapshotIsFoundOnReadAndRepaired(int position) throws Exception {
    ReplicaDirectory directory = BlockChain.openDirectory(disk);
    chain.appendGroups(directory, 20);
    BlockChain.writeSnapshot(directory.getSnapshots(), chain.getPrefix(chain.getBlockCount()));
    disk.crashProcess();
    ReplicaDirectory recovered = BlockChain.openDirectory(disk);
    BlockLog log = recovered.getLog();
    disk.flipBit(listSegments().get(1), position * 8L);
    assertThat(recovered.discardDamagedBlocks()).isFalse();

    assertThatThrownBy(() -> BlockChain.readPositions(log.newReader()))
        .isInstanceOf(LogDamageException.class);
    assertThat(recovered.discardDamagedBlocks()).isFalse();
    recovered.permitRepair();
    disk.setFull(true);
    assertThatThrownBy(recovered::discardDamagedBlocks).isInstanceOf(DiskFullException.class);
    disk.setFull(false);
    assertThat(recovered.discardDamagedBlocks()).isTrue();
    assertThat(recovered.getMetadata().isEmpty()).isTrue();
    assertThat(log.getFinalBlockIndex()).isEqualTo(log.getFlushedBlockIndex()).isLessThan(12);

    for (long index = log.getFlushedBlockIndex() + 1; index <= chain.getBlockCount(); index++) {
      BlockChain.appendBlock(log, chain.getBlock(index));
    }
    log.flush();
    recovered.getMetadata().storeEmptyFlag(false);
    disk.losePower();
    assertThat(BlockChain.readPositions(ReplicaDirectory.readLog(disk)))
        .isEqualTo(chain.getPositions());
    assertThat(BlockChain.openDirectory(disk).getMetadata().isEmpty()).isFalse();
  }

  @Test
  void requestedVerificationFindsDamageInAnyFinalBlockAndNoOther() throws Exception {
    ReplicaDirectory directory = BlockChain.openDirectory(disk);
    chain.appendGroups(directory, 20);
    BlockLog log = directory.getLog();
    log.advanceFinalBlockIndex(Long.MAX_VALUE);
    assertThat(directory.verifyNextSegment()).isFalse();
    verifySegments(directory);
    assertThat(directory.getDamagedBlockIndex()).isZero();

    for (Segment segment : log.getSegments()) {
      disk.flipBit(segment.getFileName(), 100 * 8);
      verifySegments(directory);

      assertThat(directory.getDamagedBlockIndex()).isEqualTo(segment.base().blockIndex() + 1);
    }
    assertThat(directory.discardDamagedBlocks()).isFalse();
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1, 3})
  void segmentThatARequestedVerificationMissesIsRepaired(int segmentIndex) throws Exception {
    ReplicaDirectory directory = BlockChain.openDirectory(disk);
    chain.appendGroups(directory, 20);
    BlockLog log = directory.getLog();
    log.advanceFinalBlockIndex(Long.MAX_VALUE);
    Segment missing = log.getSegments().get(segmentIndex);
    disk.delete(missing.getFileName());

    verifySegments(directory);
    directory.permitRepair();

    assertThat(directory.discardDamagedBlocks()).isTrue();
    assertThat(log.getFlushedPosition()).isEqualTo(missing.base());
    for (long index = log.getFlushedBlockIndex() + 1; index <= chain.getBlockCount(); index++) {
      BlockChain.appendBlock(log, chain.getBlock(index));
    }
    log.flush();
    log.getMaintenance().completeCleanup();
    assertThat(BlockChain.readPositions(ReplicaDirectory.readLog(disk)))
        .isEqualTo(chain.getPositions());
  }

  @Test
  void readOfADeletedSegmentReportsDamage() throws Exception {
    ReplicaDirectory directory = BlockChain.openDirectory(disk);
    chain.appendGroups(directory, 20);
    directory.close();
    BlockLog log = BlockChain.openDirectory(disk).getLog();
    Segment missing = log.getSegments().get(1);
    long blockIndex = missing.base().blockIndex() + 1;
    disk.delete(missing.getFileName());

    try (var reader = log.newReader()) {
      assertThatThrownBy(() -> reader.seekStep(missing.base().lastStep() + 1))
          .isInstanceOf(LogDamageException.class);
      reader.seekBlock(blockIndex);
      assertThatThrownBy(reader::readFlushedBlock).isInstanceOf(LogDamageException.class);
    }

    assertThat(log.getDamagedBlockIndex()).isEqualTo(blockIndex);
  }

  @Test
  @ExpectedToFail(
      value = "the compactor takes a missing file for a failure of the disk",
      failure = "the error of the compaction")
  void compactionOfASegmentThatWasDeletedWhileActiveStopsNoReplica() throws Exception {
    ReplicaDirectory directory = BlockChain.openDirectory(disk);
    chain.appendGroups(directory, 1);
    BlockLog log = directory.getLog();
    disk.delete(log.getSegments().getLast().getFileName());
    chain.appendGroups(directory, 20);
    log.advanceFinalBlockIndex(Long.MAX_VALUE);

    Throwable error = catchThrowable(() -> log.getMaintenance().completeCompaction());

    assertThat(error).as("the error of the compaction").isNull();
  }

  @Test
  void requestedVerificationSkipsTheSegmentsOfALaterPrune() throws Exception {
    ReplicaDirectory directory = BlockChain.openDirectory(disk);
    chain.appendGroups(directory, 20);
    directory.getLog().advanceFinalBlockIndex(Long.MAX_VALUE);
    BlockChain.writeSnapshot(directory.getSnapshots(), chain.getPrefix(chain.getBlockCount()));
    directory.requestVerification();
    assertThat(directory.verifyNextSegment()).isTrue();

    assertThat(directory.archiveSegments(Long.MAX_VALUE)).isGreaterThan(1);
    verifySegments(directory);

    assertThat(directory.getDamagedBlockIndex()).isZero();
  }

  private static void verifySegments(ReplicaDirectory directory) {
    directory.requestVerification();
    while (directory.verifyNextSegment()) {
      // Each call reads one segment.
    }
  }

  @Test
  void recoveryDoesNotReadSegmentsThatSnapshotCovers() throws Exception {
    ReplicaDirectory directory = BlockChain.openDirectory(disk);
    chain.appendGroups(directory, 20);
    BlockChain.writeSnapshot(directory.getSnapshots(), chain.getPrefix(chain.getBlockCount() - 1));
    disk.flipBit(listSegments().getFirst(), (PAGE_BYTES + 100) * 8L);
    SimulatedDisk.Image image = disk.copyImage();
    disk.crashProcess();

    ReplicaDirectory recovered = BlockChain.openDirectory(disk);
    assertThat(recovered.getRecoveryReport().outcome()).isEqualTo(Outcome.INTACT);
    assertThat(recovered.getLog().getFinalBlockIndex()).isEqualTo(chain.getBlockCount() - 1);

    disk.restoreImage(image);
    var thorough = new StorageSettings(16 << 10, 8 << 10, 16 << 10, 1 << 20);
    assertThat(
            ReplicaDirectory.open(disk, BlockChain.IDENTITY, thorough, () -> 0)
                .getRecoveryReport()
                .outcome())
        .isEqualTo(Outcome.FINAL_BLOCKS_DAMAGED);
  }

  @Test
  void damageToFinalBlocksKeepsTheLogsEndUntilTheRepair() throws Exception {
    ReplicaDirectory directory = BlockChain.openDirectory(disk);
    chain.appendGroups(directory, 10);
    directory.getLog().advanceFinalBlockIndex(chain.getBlockCount() - 4);
    directory.getLog().sealTail();
    directory.getLog().sealTail();
    SimulatedDisk.Image image = disk.copyImage();
    int deferredCount = 0;

    for (int run = 0; run < 500; run++) {
      disk.restoreImage(image);
      disk.flipRandomBit();
      ReplicaDirectory recovered = BlockChain.openDirectory(disk);
      if (recovered.getMetadata().isEmpty()) {
        continue;
      }
      // The first start has closed the last segment, whose end is not final.
      disk.crashProcess();
      recovered = BlockChain.openDirectory(disk);
      assertThat(recovered.getMetadata().isEmpty()).isFalse();
      BlockLog log = recovered.getLog();
      assertThat(new LogPrefix(log.getFlushedPosition(), log.getEpochHistory()))
          .isEqualTo(chain.getPrefix(chain.getBlockCount()));
      assertThat(recovered.discardDamagedBlocks()).isFalse();
      long damagedIndex = recovered.getDamagedBlockIndex();
      assertThat(damagedIndex).isLessThanOrEqualTo(chain.getBlockCount() - 4);
      recovered.permitRepair();
      assertThat(recovered.discardDamagedBlocks()).isEqualTo(damagedIndex > 0);
      assertThat(recovered.getMetadata().isEmpty()).isEqualTo(damagedIndex > 0);
      assertThat(BlockChain.readPositions(log.newReader()))
          .isEqualTo(
              chain
                  .getPositions()
                  .subList(0, damagedIndex > 0 ? (int) damagedIndex - 1 : chain.getBlockCount()));
      deferredCount += damagedIndex > 0 ? 1 : 0;
    }
    assertThat(deferredCount).isGreaterThan(20);
  }

  @Test
  void damageToAFinalEpochStartKeepsTheLogsEnd() throws Exception {
    ReplicaDirectory directory = BlockChain.openDirectory(disk);
    for (int count = 0; count < 2; count++) {
      BlockChain.appendBlock(directory.getLog(), chain.addBlock());
      directory.getLog().flush();
    }
    directory.getLog().advanceFinalBlockIndex(2);
    directory.getLog().sealTail();
    disk.crashProcess();
    disk.flipBit(listSegments().getFirst(), (PAGE_BYTES + 100) * 8L);

    assertThat(BlockChain.openDirectory(disk).getLog().getFlushedBlockIndex()).isEqualTo(2);
  }

  @Test
  void abandonsOnlyAnUnreadableBlockAfterTheSnapshot() throws Exception {
    ReplicaDirectory directory = BlockChain.openDirectory(disk);
    chain.appendGroups(directory, 30);
    directory.getLog().advanceFinalBlockIndex(Long.MAX_VALUE);
    directory.getLog().sealTail();
    List<Segment> segments = directory.getLog().getSegments();
    BlockChain.writeSnapshot(
        directory.getSnapshots(), chain.getPrefix(segments.get(2).base().blockIndex()));
    disk.crashProcess();
    ReplicaDirectory recovered = BlockChain.openDirectory(disk);
    List.of(1, 4).forEach(index -> disk.flipBit(segments.get(index).getFileName(), 100 * 8));
    assertThatThrownBy(() -> BlockChain.readPositions(recovered.getLog().newReader()))
        .isInstanceOf(LogDamageException.class);

    for (int index = 0; index <= 4; index++) {
      recovered.abandonBlock(segments.get(index).base().blockIndex() + 1);
      assertThat(recovered.discardDamagedBlocks()).isEqualTo(index == 4);
    }

    assertThat(recovered.getLog().getFlushedPosition()).isEqualTo(segments.get(4).base());
  }

  @Test
  void abandoningABlockErasesNoReadableBlockBeforeIt() {
    BlockLog log = abandonThirdBlockAfterDamageToTheFirst().getLog();

    assertThat(log.getFlushedBlockIndex()).isGreaterThanOrEqualTo(2);
    try (LogReader reader = log.newReader()) {
      reader.seekBlock(2);
      assertThat(reader.readFlushedBlock().getPosition()).isEqualTo(chain.getPositions().get(1));
    }
  }

  @Test
  void abandonsABlockThatFollowsAnotherDefectOfItsSegment() {
    BlockLog log = abandonThirdBlockAfterDamageToTheFirst().getLog();

    assertThat(log.getFlushedBlockIndex()).as("last block").isEqualTo(2);
  }

  @Test
  void defectBeforeAnAbandonedBlockWaitsForItsRepair() {
    ReplicaDirectory directory = abandonThirdBlockAfterDamageToTheFirst();

    for (int startCount = 0; startCount < 3; startCount++) {
      assertLogEndsAfterSecondBlock(directory);
      disk.losePower();
      directory = BlockChain.openDirectory(disk, LARGE_SEGMENTS);
    }
  }

  @Test
  void abandoningABlockContinuesAfterAFullDiskAtAnyOperation() {
    openWithDamagedBlocks(1, 3);
    SimulatedDisk.Image image = disk.copyImage();
    boolean hasFailed = true;
    for (int operationCount = 0; hasFailed; operationCount++) {
      disk.restoreImage(image);
      ReplicaDirectory directory = BlockChain.openDirectory(disk, LARGE_SEGMENTS);
      directory.abandonBlock(3);
      disk.fillAfter(operationCount);
      try {
        hasFailed = !directory.discardDamagedBlocks();
        assertThat(hasFailed).isFalse();
      } catch (DiskFullException _) {
        disk.setFull(false);
        assertThat(directory.discardDamagedBlocks()).isTrue();
      }

      assertLogEndsAfterSecondBlock(directory);
    }
  }

  @Test
  void abandoningABlockAlsoDiscardsTheUnreadableOnesBeforeIt() {
    ReplicaDirectory directory = openWithDamagedBlocks(1, 3, 4);

    directory.abandonBlock(4);

    assertThat(directory.discardDamagedBlocks()).isTrue();
    assertLogEndsAfterSecondBlock(directory);
  }

  @Test
  void abandoningABlockBeforeAPrunedLogDiscardsItOnlyWithoutAnIntactSnapshot() throws Exception {
    ReplicaDirectory directory = BlockChain.openDirectory(disk);
    chain.appendGroups(directory, 20);
    BlockChain.writeSnapshot(directory.getSnapshots(), chain.getPrefix(chain.getBlockCount()));
    assertThat(directory.archiveSegments(Long.MAX_VALUE)).isPositive();
    directory.abandonBlock(2);
    assertThat(directory.discardDamagedBlocks()).isFalse();
    disk.flipBit("%019d.snapshot".formatted(chain.getBlockCount()), 300);

    directory.abandonBlock(2);

    assertThat(directory.discardDamagedBlocks()).isTrue();
    assertThat(directory.getLog().getFlushedPosition()).isEqualTo(LogPosition.START);
  }

  private void assertLogEndsAfterSecondBlock(ReplicaDirectory directory) {
    assertThat(directory.discardDamagedBlocks()).isFalse();
    assertThat(directory.getMetadata().isEmpty()).isTrue();
    assertThat(directory.getLog().getFlushedPosition()).isEqualTo(chain.getPositions().get(1));
    assertThat(directory.getDamagedBlockIndex()).isEqualTo(1);
  }

  private ReplicaDirectory abandonThirdBlockAfterDamageToTheFirst() {
    ReplicaDirectory directory = openWithDamagedBlocks(1, 3);
    directory.abandonBlock(3);
    directory.discardDamagedBlocks();
    return directory;
  }

  /** The first segment has four final blocks, each on the page of its index. */
  private ReplicaDirectory openWithDamagedBlocks(int... blockIndexes) {
    BlockLog log = BlockChain.openDirectory(disk, LARGE_SEGMENTS).getLog();
    for (int count = 0; count < 4; count++) {
      BlockChain.appendBlock(log, chain.addBlock());
      log.flush();
    }
    log.advanceFinalBlockIndex(Long.MAX_VALUE);
    log.sealTail();
    disk.crashProcess();
    ReplicaDirectory directory = BlockChain.openDirectory(disk, LARGE_SEGMENTS);
    for (int page : blockIndexes) {
      disk.flipBit(listSegments().getFirst(), (page * PAGE_BYTES + 100) * 8L);
    }
    assertThatThrownBy(() -> BlockChain.readPositions(directory.getLog().newReader()))
        .isInstanceOf(LogDamageException.class);
    return directory;
  }

  @Test
  void anIntactBlockAfterADamagedOneOfItsGroupIsReadable() {
    BlockLog log = BlockChain.openDirectory(disk).getLog();
    BlockChain.appendBlock(log, chain.addBlock());
    BlockChain.appendBlock(log, chain.addBlock());
    log.sealTail();
    disk.flipBit(listSegments().getFirst(), (PAGE_BYTES + 100) * 8L);

    try (LogReader reader = ReplicaDirectory.readLog(disk)) {
      reader.seekBlock(2);
      assertThat(reader.readFlushedBlock().getPosition()).isEqualTo(chain.getPositions().get(1));
    }
  }

  @Test
  void aSecondStartKeepsALogWithDamagedFinalBlocksAndAnUnfinalizedEnd() {
    BlockLog log = BlockChain.openDirectory(disk, StorageSettings.SMALL).getLog();
    for (int count = 0; count < 4; count++) {
      BlockChain.appendBlock(log, chain.addBlock());
      log.flush();
      log.advanceFinalBlockIndex(3);
    }
    disk.flipBit(listSegments().getFirst(), (2 * PAGE_BYTES + 100) * 8L);

    for (int startCount = 0; startCount < 2; startCount++) {
      disk.crashProcess();
      ReplicaDirectory recovered = BlockChain.openDirectory(disk);

      assertThat(recovered.getDamagedBlockIndex()).isEqualTo(2);
      assertThat(recovered.getLog().getFlushedBlockIndex()).isEqualTo(4);
    }
  }

  @Test
  void logThatDamageHasCutBeforeItsSnapshotContinuesAfterIt() throws Exception {
    ReplicaDirectory directory = BlockChain.openDirectory(disk);
    chain.appendGroups(directory, 20);
    directory.recordLogEnd();
    BlockChain.writeSnapshot(directory.getSnapshots(), chain.getPrefix(chain.getBlockCount()));
    listSegments().stream().skip(2).forEach(disk::delete);
    disk.crashProcess();

    ReplicaDirectory recovered = BlockChain.openDirectory(disk);

    assertThat(recovered.getMetadata().isEmpty()).isTrue();
    assertThat(recovered.getLog().getFlushedBlockIndex()).isEqualTo(chain.getBlockCount());
    assertThat(recovered.getDamagedBlockIndex()).isEqualTo(chain.getBlockCount());
  }

  @Test
  void archivedLogWithoutSnapshotIsDamaged() throws Exception {
    ReplicaDirectory directory = BlockChain.openDirectory(disk);
    chain.appendGroups(directory, 20);
    assertThat(directory.archiveSegments(Long.MAX_VALUE)).isZero();
    BlockChain.writeSnapshot(directory.getSnapshots(), chain.getPrefix(chain.getBlockCount()));
    assertThat(directory.archiveSegments(Long.MAX_VALUE))
        .isPositive()
        .isEqualTo(StoredFile.listArchivedFiles(disk).size());
    disk.crashProcess();
    disk.flipBit("%019d.snapshot".formatted(chain.getBlockCount()), 300);

    ReplicaDirectory recovered = BlockChain.openDirectory(disk);

    assertLogIsKeptUntilItsRepair(recovered);
  }

  private void assertLogIsKeptUntilItsRepair(ReplicaDirectory directory) {
    assertThat(directory.getDamagedBlockIndex()).isPositive();
    assertThat(directory.discardDamagedBlocks()).isFalse();
    assertThat(directory.getLog().getFlushedBlockIndex()).isEqualTo(chain.getBlockCount());

    directory.permitRepair();

    assertThat(directory.discardDamagedBlocks()).isTrue();
    assertThat(directory.getMetadata().isEmpty()).isTrue();
    assertThat(directory.getLog().getFlushedPosition()).isEqualTo(LogPosition.START);
  }

  @Test
  void backfillingDirectoryHasItsEndUntilItsLastSegmentIsLost() throws Exception {
    ReplicaDirectory directory = BlockChain.openDirectory(disk);
    chain.addBlock();
    LogPrefix prefix = chain.getPrefix(chain.getBlockCount());
    BlockChain.writeSnapshot(directory.getSnapshots(), prefix);
    directory.startLogAtSnapshot(prefix);
    chain.appendGroups(directory, 20);
    directory.recordLogEnd();
    assertThat(new StoredLog(disk).findLossDefect()).contains("missing");
    assertThat(new StoredLog(disk).hasLostEnd()).isFalse();

    disk.delete(directory.getLog().getSegments().getLast().getFileName());

    assertThat(new StoredLog(disk).hasLostEnd()).isTrue();
  }

  @Test
  void crashAtAnyOperationOfTheEndOfABackfillOfAPrunedLogIsNoDamage() {
    for (int count = 0; count < 20; count++) {
      chain.addBlock();
    }
    boolean hasCrashed = true;
    for (int operationCount = 0; hasCrashed; operationCount++) {
      SimulatedDisk crashing = BlockChain.createFormattedDisk(operationCount);
      ReplicaDirectory directory = BlockChain.openDirectory(crashing);
      BlockChain.writeSnapshot(directory.getSnapshots(), chain.getPrefix(20));
      directory.startLogAtSnapshot(chain.getPrefix(20));
      BlockChain.writeSnapshot(directory.getSnapshots(), chain.getPrefix(5));
      LogPrepender prepender =
          directory.beginBackfill(directory.findBackfillHead(), chain.getPrefix(5).position());
      for (int index = 6; index <= 20; index++) {
        assertThat(prepender.appendBlock(chain.getBlock(index))).isTrue();
      }
      crashing.crashAfter(operationCount);
      try {
        while (!directory.prepareBackfillLink(prepender)) {
          directory.discardDamagedBlocks();
        }
        hasCrashed = !directory.completeBackfill(prepender);
      } catch (SimulatedDisk.CrashError _) {
        // The next start finds a part of the change.
      }
      crashing.losePower();

      ReplicaDirectory recovered = BlockChain.openDirectory(crashing);

      assertThat(recovered.getDamagedBlockIndex()).as("operation %d", operationCount).isZero();
      assertThat(recovered.getBackfillBlockIndex()).isIn(5L, 20L);
    }
  }

  @Test
  void damagedSnapshotThatNoReplayNeedsIsDeleted() throws Exception {
    ReplicaDirectory directory = BlockChain.openDirectory(disk);
    chain.appendGroups(directory, 20);
    BlockChain.writeSnapshot(directory.getSnapshots(), chain.getPrefix(5));
    BlockChain.writeSnapshot(directory.getSnapshots(), chain.getPrefix(10));
    disk.crashProcess();
    disk.flipBit("%019d.snapshot".formatted(5), 300);
    ReplicaDirectory recovered = BlockChain.openDirectory(disk);

    assertThat(recovered.verifyNextSnapshot()).isTrue();

    assertThat(recovered.verifyNextSnapshot()).isFalse();
    assertThat(recovered.getSnapshots().listSnapshots()).containsExactly(10L);
    assertThat(recovered.getDamagedBlockIndex()).isZero();
  }

  @Test
  void unreadableSnapshotThatNoReplayNeedsIsDeleted() throws Exception {
    ReplicaDirectory directory = BlockChain.openDirectory(disk);
    chain.appendGroups(directory, 20);
    BlockChain.writeSnapshot(directory.getSnapshots(), chain.getPrefix(5));
    BlockChain.writeSnapshot(directory.getSnapshots(), chain.getPrefix(10));
    disk.crashProcess();
    ReplicaDirectory recovered =
        BlockChain.openDirectory(
            new ForwardingDisk(disk) {
              @Override
              public File open(String name, Mode mode) {
                if (name.equals("%019d.snapshot".formatted(5))) {
                  throw new DiskFailureException("cannot read " + name, new IOException());
                }
                return super.open(name, mode);
              }
            });

    assertThat(recovered.verifyNextSnapshot()).isTrue();

    assertThat(recovered.getSnapshots().listSnapshots()).containsExactly(10L);
  }

  @Test
  void archivedLogIsDiscardedIfItsSnapshotIsDamagedAfterTheStart() throws Exception {
    ReplicaDirectory directory = BlockChain.openDirectory(disk);
    chain.appendGroups(directory, 20);
    BlockChain.writeSnapshot(directory.getSnapshots(), chain.getPrefix(chain.getBlockCount()));
    assertThat(directory.archiveSegments(Long.MAX_VALUE)).isPositive();
    directory.checkSnapshotCoverage();
    assertThat(directory.discardDamagedBlocks()).isFalse();
    disk.flipBit("%019d.snapshot".formatted(chain.getBlockCount()), 300);

    directory.checkSnapshotCoverage();

    assertLogIsKeptUntilItsRepair(directory);
  }

  @Test
  void offlineReaderSkipsOnlyTheDamagedGroup() throws Exception {
    ReplicaDirectory directory = BlockChain.openDirectory(disk);
    chain.appendGroups(directory, 20);
    directory.getLog().sealTail();
    SimulatedDisk.Image image = disk.copyImage();
    int damagedRunCount = 0;
    for (int run = 0; run < 300; run++) {
      disk.restoreImage(image);
      disk.flipRandomBit();
      var positions = new ArrayList<LogPosition>();
      int errorCount = 0;
      try (LogReader reader = ReplicaDirectory.readLog(disk)) {
        for (boolean hasMore = true; hasMore; ) {
          try {
            BlockHeader block = reader.readFinalBlock();
            hasMore = block != null && positions.add(block.getPosition());
          } catch (LogDamageException exception) {
            assertThat(++errorCount).isLessThan(3);
            reader.skipDamage();
          }
        }
      }
      assertThat(chain.getPositions()).containsSubsequence(positions);
      assertThat(positions.size()).isGreaterThanOrEqualTo(chain.getBlockCount() - 12);
      damagedRunCount += Math.min(errorCount, 1);
    }
    assertThat(damagedRunCount).isGreaterThan(50);
  }

  private List<String> listSegments() {
    return disk.listFiles().stream().filter(name -> name.endsWith(".segment")).toList();
  }

  private long getSize(String name) {
    try (Disk.File file = disk.open(name, Disk.Mode.READ)) {
      return file.getSize();
    }
  }
}

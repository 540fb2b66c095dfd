package dev.novara.replica.storage.log;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;

import dev.novara.protocol.OrderType;
import dev.novara.protocol.StepBatch;
import dev.novara.protocol.block.BlockEncoder;
import dev.novara.protocol.block.BlockHeader;
import dev.novara.protocol.block.LogPosition;
import dev.novara.replica.storage.BlockChain;
import dev.novara.replica.storage.DirectoryInspection;
import dev.novara.replica.storage.RecoveryReport.Outcome;
import dev.novara.replica.storage.ReplicaDirectory;
import dev.novara.replica.storage.StorageSettings;
import dev.novara.replica.storage.StoredFile;
import dev.novara.replica.storage.disk.Disk;
import dev.novara.replica.storage.disk.DiskFullException;
import dev.novara.replica.storage.disk.FileNames;
import dev.novara.replica.storage.disk.ForwardingDisk;
import dev.novara.simulator.disk.SimulatedDisk;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import org.agrona.concurrent.Agent;
import org.agrona.concurrent.UnsafeBuffer;
import org.junit.jupiter.api.Test;

/** Logs with one step in each flush, as at 1,000 orders a second. */
class CompactionTest {
  private static final StorageSettings SETTINGS =
      new StorageSettings(1 << 20, 16 << 10, 512 << 10, 0);
  private static final int SEGMENT_STEPS = 256;

  private final List<LogPosition> positions = new ArrayList<>();
  private SimulatedDisk disk;
  private ReplicaDirectory directory;

  @Test
  void closedSegmentsTakeAtMost300BytesAStep() throws Exception {
    writeLog(4 * SEGMENT_STEPS);
    runMaintenance();
    assertThat(sumSegmentBytes()).as("before finality").isGreaterThan(4000L * positions.size());

    directory.getLog().advanceFinalBlockIndex(Long.MAX_VALUE);
    runMaintenance();
    assertThat(sumSegmentBytes()).isLessThanOrEqualTo(300L * (positions.size() - 1));
    assertRecoversAllBlocks();

    directory.getLog().advanceFinalBlockIndex(Long.MAX_VALUE);
    runMaintenance();
    assertThat(disk.listFiles()).noneMatch(name -> name.endsWith(FileNames.TEMPORARY_SUFFIX));
    assertThat(DirectoryInspection.inspect(disk).defects()).isEmpty();
  }

  @Test
  void aFullArchiveDoesNotStopCompaction() throws Exception {
    writeLog(2 * SEGMENT_STEPS);
    disk.crashProcess();
    directory =
        BlockChain.openDirectory(
            new ForwardingDisk(disk) {
              @Override
              public void addToArchive(String name, String archivedName) {
                throw new DiskFullException("archive");
              }
            },
            SETTINGS);
    BlockLog log = directory.getLog();
    log.getMaintenance().scheduleArchival(log.getSegments().getFirst().sequence());
    log.advanceFinalBlockIndex(Long.MAX_VALUE);

    runMaintenance();

    assertThat(sumSegmentBytes()).isLessThan(1000L * positions.size());
  }

  @Test
  void aHungCopyToTheArchivePostponesOnlyThatSegmentsCompaction() throws Exception {
    // Each count leaves the compactor in another state when the copy begins.
    for (int cycleCount = 0; cycleCount < 8; cycleCount++) {
      openWithHungArchive();
      BlockLog log = directory.getLog();
      for (int cycle = 0; cycle < cycleCount; cycle++) {
        directory.getMaintenanceAgent().doWork();
      }
      Segment segment =
          log.getSegments().stream()
              .filter(other -> other.base().lastStep() < 8 * SEGMENT_STEPS)
              .toList()
              .getLast();

      log.getMaintenance().addToArchive(segment.sequence());

      assertThat(StoredFile.listArchivedFiles(disk))
          .hasSize(1)
          .noneMatch(StoredFile::hasWrongDigest);
      runMaintenance();
      assertThat(sumSegmentBytes()).isLessThan(400L * positions.size());
      assertRecoversAllBlocks();
    }
  }

  @Test
  void aHungCleanupTaskDoesNotStopCompaction() throws Exception {
    openWithHungArchive();
    Agent cleanupAgent = directory.detachCleanupAgent();
    BlockLog log = directory.getLog();
    log.getMaintenance().scheduleArchival(log.getSegments().getFirst().sequence());
    directory.getMaintenanceAgent().doWork();
    assertThat(StoredFile.listArchivedFiles(disk)).isEmpty();

    cleanupAgent.doWork();

    assertThat(StoredFile.listArchivedFiles(disk)).hasSize(1);
  }

  @Test
  void openReadersContinueInTheCopy() throws Exception {
    writeLog(SEGMENT_STEPS - 10);
    List<LogReader> readers = new ArrayList<>();
    for (int blockIndex = 1; blockIndex < positions.size(); blockIndex += 20) {
      readers.add(directory.getLog().newReader());
      readers.getLast().seekBlock(blockIndex);
      assertThat(readers.getLast().readFlushedBlock()).isNotNull();
    }
    directory.getLog().advanceFinalBlockIndex(Long.MAX_VALUE);
    runMaintenance();
    for (int step = 1; step < positions.size(); step += 7) {
      readers.add(directory.getLog().newReader());
      assertThat(readers.getLast().seekStep(step)).isTrue();
    }
    for (LogReader reader : readers) {
      int readCount = (int) reader.getNextBlockIndex() - 1;
      assertThat(BlockChain.readPositions(reader))
          .isEqualTo(positions.subList(readCount, positions.size()));
    }
    assertThat(directory.discardDamagedBlocks()).isFalse();
  }

  @Test
  void losesNothingToAPowerLossOrAFullDiskAtAnyOperation() throws Exception {
    for (int operation = 0; operation < 40; operation++) {
      writeLog(SEGMENT_STEPS / 2);
      directory.getLog().advanceFinalBlockIndex(Long.MAX_VALUE);
      if (operation % 2 == 0) {
        disk.fillAfter(operation / 2);
        runMaintenance();
        disk.setFull(false);
        runMaintenance();
        assertThat(sumSegmentBytes()).isLessThan(400L * positions.size());
      } else {
        disk.crashAfter(operation / 2);
        try {
          runMaintenance();
        } catch (SimulatedDisk.CrashError crash) {
          // The power loss follows.
        }
      }
      assertRecoversAllBlocks();
    }
  }

  @Test
  void reportsDamageInsteadOfCopyingAroundIt() throws Exception {
    writeLog(2 * SEGMENT_STEPS);
    disk.flipBit(FileNames.formatSegmentName(1), 8 * (5 * Disk.PAGE_BYTES + 100));
    directory.getLog().advanceFinalBlockIndex(Long.MAX_VALUE);
    runMaintenance();
    directory.permitRepair();
    assertThat(directory.discardDamagedBlocks()).isTrue();
    assertThat(directory.getLog().getFlushedBlockIndex()).isEqualTo(4);
  }

  private void writeLog(int stepCount) throws Exception {
    positions.clear();
    disk = BlockChain.createFormattedDisk(stepCount);
    openDirectory();
    BlockLog log = directory.getLog();
    var random = new SplittableRandom(1);
    var encoder = new BlockEncoder(1);
    var buffer = new UnsafeBuffer(new byte[BlockHeader.getMaxBlockBytes(1)]);
    var steps = new StepBatch(1);
    int length = encoder.encodeEpochStart(1, BlockChain.VENUE, buffer, 0);
    for (int step = 0; step <= stepCount; step++) {
      log.append(buffer, 0, length);
      log.flush();
      positions.add(log.getFlushedPosition());
      directory.getMaintenanceAgent().doWork();
      steps.setCount(0);
      long id = (1L << 60) + step;
      steps.add(random.nextInt(10), OrderType.REPLACE, 0, id, 100_000, random.nextInt(500), id - 9);
      length = encoder.encodeSteps(steps, 0, 1, buffer, 0);
    }
    log.requestRoll();
    log.rollIfRequested();
  }

  /** A write to the archive returns only after another thread has compacted most of the log. */
  private void openWithHungArchive() throws Exception {
    writeLog(8 * SEGMENT_STEPS);
    disk.crashProcess();
    var hungDisk =
        new ForwardingDisk(disk) {
          @Override
          public void addToArchive(String name, String archivedName) {
            CompletableFuture.runAsync(
                    () -> assertThatCode(() -> runMaintenance()).doesNotThrowAnyException(),
                    task -> Thread.ofPlatform().start(task))
                .join();
            assertThat(sumSegmentBytes()).isLessThan(1000L * positions.size());
            super.addToArchive(name, archivedName);
          }
        };
    directory = BlockChain.openDirectory(hungDisk, SETTINGS);
    directory.getLog().advanceFinalBlockIndex(Long.MAX_VALUE);
  }

  private void openDirectory() {
    var nanos = new AtomicLong();
    directory =
        ReplicaDirectory.open(
            disk, BlockChain.IDENTITY, SETTINGS, () -> nanos.addAndGet(1_000_000_000));
  }

  private void runMaintenance() throws Exception {
    for (int cycle = 0; cycle < 100; cycle++) {
      directory.getMaintenanceAgent().doWork();
    }
  }

  private void assertRecoversAllBlocks() {
    disk.losePower();
    openDirectory();
    assertThat(directory.getRecoveryReport().outcome()).isEqualTo(Outcome.INTACT);
    assertThat(BlockChain.readPositions(directory.getLog().newReader())).isEqualTo(positions);
  }

  private long sumSegmentBytes() {
    long sum = 0;
    for (long sequence : FileNames.listNumbers(disk, FileNames.SEGMENT_SUFFIX)) {
      try (Disk.File file = disk.open(FileNames.formatSegmentName(sequence), Disk.Mode.READ)) {
        sum += file.getSize();
      }
    }
    return sum;
  }
}

package dev.novara.replica.storage.log;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.novara.consensus.log.LogEnd;
import dev.novara.replica.storage.BlockChain;
import dev.novara.replica.storage.DirectoryInspection;
import dev.novara.replica.storage.ReplicaDirectory;
import dev.novara.replica.storage.StorageSettings;
import dev.novara.replica.storage.StoredBytes;
import dev.novara.replica.storage.disk.Disk;
import dev.novara.simulator.disk.SimulatedDisk;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A cut for a damaged block keeps the readable final blocks, also behind an earlier defect. */
class DamageCutTest {
  private static final int FINAL_INDEX = 20;
  private static final int LAST_INDEX = 24;

  private record Location(String fileName, long position) {}

  private final SimulatedDisk disk = BlockChain.createFormattedDisk(7);
  private final BlockChain chain = new BlockChain(7);
  private final List<Location> blockLocations = new ArrayList<>();

  /** With a {@code rollInterval} below the block count, the defects are in several segments. */
  @ParameterizedTest
  @ValueSource(ints = {100, 7, 3})
  void startCutsAtTheFirstDefectThatIsNotFinal(int rollInterval) {
    writeLog(rollInterval);
    SimulatedDisk.Image image = disk.copyImage();

    for (int earlyIndex = 1; earlyIndex < FINAL_INDEX; earlyIndex++) {
      disk.restoreImage(image);
      damageBlocks(earlyIndex, 23);
      for (int startCount = 0; startCount < 3; startCount++) {
        ReplicaDirectory directory = openDirectory();

        assertCutAfter(directory, 22);
        assertThat(directory.getDamagedBlockIndex()).isEqualTo(earlyIndex);
        disk.losePower();
      }
    }
  }

  @Test
  void startKeepsTheBlocksBeforeADamagedFirstGroupOfTheLastSegment() {
    List<Segment> segments = writeLog(22).getSegments();
    damageBlocks(3);
    disk.flipBit(segments.getLast().getFileName(), 8 * 30);
    disk.crashProcess();

    BlockLog log = openDirectory().getLog();

    assertThat(log.getFlushedPosition()).isEqualTo(chain.getBlock(22).getPosition());
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void runningReplicaCutsAtTheDefectThatIsNotFinal(boolean isEarlyDefectKnown) {
    writeLog(100);
    disk.crashProcess();
    ReplicaDirectory directory = openDirectory();
    damageBlocks(3, 23);
    if (isEarlyDefectKnown) {
      failToRead(directory, 3);
    }
    failToRead(directory, 23);

    assertThat(directory.discardDamagedBlocks()).isTrue();

    assertCutAfter(directory, 22);
    disk.losePower();
    assertCutAfter(openDirectory(), 22);
  }

  @Test
  void truncationToADamagedFinalBlockCutsOnlyBeforeThatBlock() {
    writeLog(100);
    disk.crashProcess();
    ReplicaDirectory directory = openDirectory();
    damageBlocks(3, FINAL_INDEX);
    failToRead(directory, 3);
    assertThatThrownBy(() -> directory.getLog().truncate(FINAL_INDEX))
        .isInstanceOf(LogDamageException.class);

    directory.abandonLastDamagedBlock();

    assertThat(directory.discardDamagedBlocks()).isTrue();
    assertCutAfter(directory, FINAL_INDEX - 1);
  }

  @Test
  void compactionKeepsTheBlocksThatARepairHasCutOff() throws Exception {
    String name = writeLog(100).getSegments().getFirst().getFileName();
    damageBlocks(3);
    disk.crashProcess();
    ReplicaDirectory directory = openDirectory();
    byte[] expected = StoredBytes.readFiles(disk).get(name);
    directory.permitRepair();
    assertThat(directory.discardDamagedBlocks()).isTrue();

    for (int count = 0; count < 100; count++) {
      directory.getMaintenanceAgent().doWork();
    }

    assertThat(StoredBytes.readFiles(disk).get(name)).isEqualTo(expected);

    BlockLog log = directory.getLog();
    for (int index = 3; index <= LAST_INDEX; index++) {
      BlockChain.appendBlock(log, chain.getBlock(index));
    }
    log.flush();
    log.advanceFinalBlockIndex(LAST_INDEX);
    log.requestRoll();
    log.rollIfRequested();
    assertThat(DirectoryInspection.inspect(disk).defects()).isEmpty();
    BlockChain.writeSnapshot(directory.getSnapshots(), chain.getPrefix(LAST_INDEX));
    assertThat(directory.archiveSegments(LAST_INDEX)).isPositive();
    assertThat(directory.getArchive().pollDefect()).isNull();
    assertThat(DirectoryInspection.inspect(disk).defects()).isEmpty();
    Disk copy = StoredBytes.createDisk(StoredBytes.readFiles(disk.openArchive()));
    assertThat(DirectoryInspection.inspect(copy).defects()).isEmpty();
  }

  private void assertCutAfter(ReplicaDirectory directory, int blockIndex) {
    BlockLog log = directory.getLog();
    assertThat(directory.discardDamagedBlocks()).isFalse();
    assertThat(new LogPrefix(log.getFlushedPosition(), log.getEpochHistory()))
        .isEqualTo(chain.getPrefix(blockIndex));
    assertThat(directory.getMetadata().isEmpty()).isTrue();
    assertThat(directory.getMetadata().getFormerEnd())
        .isEqualTo(LogEnd.of(chain.getBlock(LAST_INDEX).getPosition()));
    try (LogReader reader = log.newReader()) {
      reader.seekBlock(blockIndex);
      assertThat(reader.readFlushedBlock()).isNotNull();
    }
  }

  private static void failToRead(ReplicaDirectory directory, long blockIndex) {
    try (LogReader reader = directory.getLog().newReader()) {
      reader.seekBlock(blockIndex);
      assertThatThrownBy(reader::readFlushedBlock).isInstanceOf(LogDamageException.class);
    }
  }

  /** Each block has a group of its own. */
  private BlockLog writeLog(int rollInterval) {
    BlockLog log = openDirectory().getLog();
    for (int index = 1; index <= LAST_INDEX; index++) {
      Segment segment = log.getSegments().getLast();
      blockLocations.add(
          new Location(segment.getFileName(), log.getWrittenBytes() - segment.cacheAddress()));
      BlockChain.appendBlock(log, chain.addBlock());
      log.flush();
      if (index % rollInterval == 0) {
        log.advanceFinalBlockIndex(Math.min(index - 1, FINAL_INDEX));
        log.sealTail();
        log.requestRoll();
        log.rollIfRequested();
      }
    }
    log.advanceFinalBlockIndex(FINAL_INDEX);
    log.sealTail();
    return log;
  }

  private void damageBlocks(int... blockIndexes) {
    for (int blockIndex : blockIndexes) {
      Location location = blockLocations.get(blockIndex - 1);
      disk.flipBit(location.fileName, 8 * (location.position + GroupHeader.BYTES + 40));
    }
  }

  private ReplicaDirectory openDirectory() {
    return BlockChain.openDirectory(disk, StorageSettings.DEFAULT);
  }
}

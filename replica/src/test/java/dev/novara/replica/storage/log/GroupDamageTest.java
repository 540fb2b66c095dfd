package dev.novara.replica.storage.log;

import static dev.novara.replica.storage.disk.Disk.PAGE_BYTES;
import static org.assertj.core.api.Assertions.assertThat;

import dev.novara.consensus.log.LogEnd;
import dev.novara.protocol.block.BlockHeader;
import dev.novara.replica.storage.BlockChain;
import dev.novara.replica.storage.ReplicaDirectory;
import dev.novara.replica.storage.ReplicaMetadata;
import dev.novara.replica.storage.StorageSettings;
import dev.novara.replica.storage.StoredBytes;
import dev.novara.replica.storage.disk.Disk;
import dev.novara.simulator.disk.SimulatedDisk;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.SortedMap;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Damage to a flush group costs only the blocks that it touches. */
class GroupDamageTest {
  private static final int BLOCK_COUNT = 30;
  private static final int SECTOR_BYTES = 512;

  private final SimulatedDisk disk = BlockChain.createFormattedDisk(7);
  private final BlockChain chain = new BlockChain(7);
  private final ReplicaDirectory directory =
      BlockChain.openDirectory(disk, StorageSettings.DEFAULT);
  private final BlockLog log = directory.getLog();
  private final String name = log.getSegments().getLast().getFileName();

  @ParameterizedTest
  @ValueSource(ints = {0, 0xA5})
  void eachBlockOutsideADamagedSectorIsReadable(int fillByte) {
    int groupPosition = getSegmentBytes();
    for (int count = 0; count < BLOCK_COUNT; count++) {
      BlockChain.appendBlock(log, chain.addBlock());
    }
    log.sealTail();
    int[] offsets = new int[BLOCK_COUNT + 1];
    offsets[0] = groupPosition + GroupHeader.BYTES;
    for (int index = 1; index <= BLOCK_COUNT; index++) {
      offsets[index] = offsets[index - 1] + chain.getBlock(index).getLength();
    }

    for (int start = groupPosition; start < offsets[BLOCK_COUNT]; start += SECTOR_BYTES) {
      int sectorStart = start;
      SimulatedDisk damaged = copyWithDamage(start, start + SECTOR_BYTES, fillByte);
      List<Long> expected =
          LongStream.rangeClosed(1, BLOCK_COUNT)
              .filter(
                  index ->
                      offsets[(int) index] <= sectorStart
                          || offsets[(int) index - 1] >= sectorStart + SECTOR_BYTES)
              .boxed()
              .toList();

      assertThat(readSkippingDamage(damaged)).as("sector at %d", start).containsAll(expected);
      for (long index : expected) {
        try (LogReader reader = ReplicaDirectory.readLog(damaged)) {
          reader.seekBlock(index);
          assertThat(reader.readFlushedBlock().getPosition())
              .isEqualTo(chain.getBlock(index).getPosition());
        }
      }
    }
  }

  /** The blocks include epoch starts, and the last one is followed only by an empty group. */
  @Test
  void theLossOfAnyFinalGroupKeepsTheLogsEndAndHistory() {
    var positions = new ArrayList<Integer>();
    for (int count = 0; count < BLOCK_COUNT; count++) {
      positions.add(getSegmentBytes());
      BlockChain.appendBlock(log, chain.addBlock());
      log.flush();
    }
    log.advanceFinalBlockIndex(BLOCK_COUNT);
    log.sealTail();
    assertThat(log.getEpochHistory().entries()).hasSizeGreaterThan(1);

    for (int position : positions) {
      SimulatedDisk damaged = copyWithDamage(position, position + PAGE_BYTES, 0xA5);
      for (int startCount = 0; startCount < 2; startCount++) {
        ReplicaDirectory recovered = BlockChain.openDirectory(damaged);
        BlockLog recoveredLog = recovered.getLog();

        assertThat(recovered.getMetadata().isEmpty()).as("group at %d", position).isFalse();
        assertThat(recovered.getDamagedBlockIndex()).isEqualTo(positions.indexOf(position) + 1);
        assertThat(new LogPrefix(recoveredLog.getFlushedPosition(), recoveredLog.getEpochHistory()))
            .isEqualTo(chain.getPrefix(BLOCK_COUNT));
        damaged.crashProcess();
      }
    }
  }

  @Test
  void damageToABlockThatIsNotFinalKeepsTheFormerEndUntilTheCatchUp() {
    int position = getSegmentBytes();
    BlockChain.appendBlock(log, chain.addBlock());
    log.sealTail();

    SimulatedDisk damaged = copyWithDamage(position, position + SECTOR_BYTES, 0xA5);

    for (int startCount = 0; startCount < 2; startCount++) {
      ReplicaMetadata metadata = BlockChain.openDirectory(damaged).getMetadata();
      metadata.storePromise(100 + startCount, 0);
      assertThat(metadata.isEmpty()).isTrue();
      assertThat(metadata.getFormerEnd()).isEqualTo(LogEnd.of(log.getFlushedPosition()));
      damaged.losePower();
    }
    BlockChain.openDirectory(damaged).getMetadata().storeEmptyFlag(false);
    damaged.losePower();
    assertThat(BlockChain.openDirectory(damaged).getMetadata().getFormerEnd())
        .isEqualTo(LogEnd.UNKNOWN);
  }

  @Test
  void theFormerEndOfACutSegmentIsUnknown() {
    BlockChain.appendBlock(log, chain.addBlock());
    log.flush();
    int position = getSegmentBytes();
    BlockChain.appendBlock(log, chain.addBlock());
    log.flush();
    directory.recordLogEnd();

    SimulatedDisk damaged = copyWithDamage(position, getSegmentBytes(), 0);
    ReplicaMetadata metadata = BlockChain.openDirectory(damaged).getMetadata();

    assertThat(metadata.isEmpty()).isTrue();
    assertThat(metadata.getFormerEnd()).isEqualTo(LogEnd.UNKNOWN);
  }

  @Test
  void theFormerEndAfterDamageInAnEmptyReplicaStaysUnknown() {
    directory.getMetadata().storeEmptyFlag(true);
    int position = getSegmentBytes();
    BlockChain.appendBlock(log, chain.addBlock());
    log.sealTail();

    SimulatedDisk damaged = copyWithDamage(position, position + SECTOR_BYTES, 0xA5);

    assertThat(BlockChain.openDirectory(damaged).getMetadata().getFormerEnd())
        .isEqualTo(LogEnd.UNKNOWN);
  }

  @Test
  void theFormerEndOfARunningReplicaIncludesTheBlocksThatAwaitedTheirFlush() {
    int position = getSegmentBytes();
    BlockChain.appendBlock(log, chain.addBlock());
    log.sealTail();
    log.getView().reportDamage(new LogView.Damage(log.getSegments().getLast(), 1), 1);
    disk.flipBit(name, 8L * (position + GroupHeader.BYTES + 40));
    BlockChain.appendBlock(log, chain.addBlock());

    assertThat(directory.discardDamagedBlocks()).isTrue();

    assertThat(log.getFlushedBlockIndex()).isZero();
    assertThat(directory.getMetadata().getFormerEnd())
        .isEqualTo(LogEnd.of(chain.getBlock(2).getPosition()));
  }

  @Test
  void damageToTheOnlySnapshotOfAPrunedLogKeepsTheVote() throws Exception {
    SimulatedDisk pruned = BlockChain.createFormattedDisk(8);
    ReplicaDirectory directory = BlockChain.openDirectory(pruned);
    chain.appendGroups(directory, 20);
    BlockChain.writeSnapshot(directory.getSnapshots(), chain.getPrefix(chain.getBlockCount()));
    directory.archiveSegments(Long.MAX_VALUE);
    pruned.crashProcess();

    pruned.flipBit("%019d.snapshot".formatted(chain.getBlockCount()), 300);

    assertThat(BlockChain.openDirectory(pruned).getMetadata().isEmpty())
        .as("replica is empty")
        .isFalse();
  }

  @Test
  void damageToAFinalBlockHidesNoDamageToALaterOneThatIsNotFinal() {
    int finalPosition = getSegmentBytes();
    BlockChain.appendBlock(log, chain.addBlock());
    log.flush();
    log.advanceFinalBlockIndex(1);
    BlockChain.appendBlock(log, chain.addBlock());
    log.flush();
    int laterPosition = getSegmentBytes();
    BlockChain.appendBlock(log, chain.addBlock());
    log.sealTail();
    SortedMap<String, byte[]> files = StoredBytes.readFiles(disk);
    for (int position : List.of(finalPosition, laterPosition)) {
      Arrays.fill(files.get(name), position, position + SECTOR_BYTES, (byte) 0xA5);
    }

    ReplicaDirectory directory = BlockChain.openDirectory(StoredBytes.createDisk(files));

    assertThat(directory.getLog().getFlushedBlockIndex()).isLessThan(3);
    assertThat(directory.getMetadata().isEmpty()).isTrue();
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 0xA5})
  void damageToAFinalBlockKeepsTheLaterBlocksOfItsGroupThatAreNotFinal(int fillByte) {
    int groupPosition = getSegmentBytes();
    int finalEnd = groupPosition + GroupHeader.BYTES;
    for (int index = 1; index <= BLOCK_COUNT; index++) {
      BlockChain.appendBlock(log, chain.addBlock());
      finalEnd += index < BLOCK_COUNT ? chain.getBlock(index).getLength() : 0;
    }
    log.flush();
    log.advanceFinalBlockIndex(BLOCK_COUNT - 1);
    log.sealTail();

    for (int start = groupPosition; start <= finalEnd; start += SECTOR_BYTES) {
      boolean isFinalOnly = start + SECTOR_BYTES <= finalEnd;
      SimulatedDisk damaged = copyWithDamage(start, start + SECTOR_BYTES, fillByte);
      for (int startCount = 0; startCount < 2; startCount++) {
        ReplicaDirectory recovered = BlockChain.openDirectory(damaged);
        BlockLog recoveredLog = recovered.getLog();

        assertThat(recovered.discardDamagedBlocks()).isFalse();
        assertThat(recovered.getMetadata().isEmpty())
            .as("empty after damage at %d", start)
            .isNotEqualTo(isFinalOnly);
        if (isFinalOnly) {
          assertThat(
                  new LogPrefix(recoveredLog.getFlushedPosition(), recoveredLog.getEpochHistory()))
              .isEqualTo(chain.getPrefix(BLOCK_COUNT));
        }
        damaged.crashProcess();
      }
    }
  }

  @Test
  void reportOfAReadThatPrecedesATruncationIsIgnored() {
    for (int count = 0; count < 2; count++) {
      BlockChain.appendBlock(log, chain.addBlock());
    }
    var damage = new LogView.Damage(log.getSegments().getLast(), 2);
    log.truncate(1);

    log.getView().reportDamage(damage, 2);

    assertThat(directory.getDamagedBlockIndex()).isZero();
  }

  private List<Long> readSkippingDamage(Disk damaged) {
    var indexes = new ArrayList<Long>();
    try (LogReader reader = ReplicaDirectory.readLog(damaged)) {
      while (true) {
        try {
          BlockHeader block = reader.readFlushedBlock();
          if (block == null) {
            return indexes;
          }
          assertThat(block.getPosition())
              .isEqualTo(chain.getBlock(block.getBlockIndex()).getPosition());
          indexes.add(block.getBlockIndex());
        } catch (LogDamageException _) {
          reader.skipDamage();
        }
      }
    }
  }

  private int getSegmentBytes() {
    return (int) log.getWrittenBytes();
  }

  private SimulatedDisk copyWithDamage(int start, int end, int fillByte) {
    SortedMap<String, byte[]> files = StoredBytes.readFiles(disk);
    Arrays.fill(files.get(name), start, end, (byte) fillByte);
    return StoredBytes.createDisk(files);
  }
}

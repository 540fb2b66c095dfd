package dev.novara.replica.storage.log;

import static dev.novara.replica.storage.disk.Disk.PAGE_BYTES;
import static org.assertj.core.api.Assertions.assertThat;

import dev.novara.protocol.OrderType;
import dev.novara.protocol.StepBatch;
import dev.novara.protocol.block.BlockEncoder;
import dev.novara.protocol.block.BlockHeader;
import dev.novara.protocol.block.LogPosition;
import dev.novara.replica.storage.BlockChain;
import dev.novara.replica.storage.DirectoryInspection;
import dev.novara.replica.storage.ReplicaDirectory;
import dev.novara.replica.storage.StorageSettings;
import dev.novara.replica.storage.StoredBytes;
import dev.novara.replica.storage.disk.DiskFullException;
import dev.novara.replica.storage.disk.FileNames;
import dev.novara.simulator.disk.SimulatedDisk;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.SortedMap;
import org.agrona.concurrent.UnsafeBuffer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ZeroedFilePoolTest {
  private static final StorageSettings SETTINGS =
      new StorageSettings(128 << 10, 32 << 10, 64 << 10, 0, 16 << 10);
  private static final int FILE_BYTES = SETTINGS.segmentBytes() + 3 * SETTINGS.maxGroupBytes();
  private static final int FILL_INTERVAL_COUNT = 50;
  private static final int BURST_STEPS = 10_000;

  /** A directory whose clock advances by one interval of the pool in each {@link #runIntervals}. */
  private static final class Replica {
    final SimulatedDisk disk;
    final ReplicaDirectory directory;
    final List<LogPosition> appendedPositions = new ArrayList<>();
    private final BlockEncoder encoder = new BlockEncoder(BlockHeader.MAX_STEPS);
    private final StepBatch steps = new StepBatch(BURST_STEPS);
    private final UnsafeBuffer buffer =
        new UnsafeBuffer(new byte[BlockHeader.getMaxBlockBytes(BlockHeader.MAX_STEPS)]);
    long freeBytes = Long.MAX_VALUE;
    private long nowNanos;

    Replica(long seed) {
      disk = BlockChain.createFormattedDisk(seed);
      directory = ReplicaDirectory.open(disk, BlockChain.IDENTITY, SETTINGS, () -> nowNanos);
      directory.enableZeroedFiles(() -> freeBytes, BURST_STEPS);
      for (int index = 0; index < BURST_STEPS; index++) {
        steps.add(1, OrderType.CANCEL, 0, index, index, 0, 0);
      }
      encoder.encodeEpochStart(1, 0, BlockChain.VENUE, buffer, 0);
      appendBlock();
      runIntervals(FILL_INTERVAL_COUNT, 0);
    }

    void runIntervals(int intervalCount, int stepCount) {
      for (int count = 0; count < intervalCount; count++) {
        for (int part = 0; part < 2 && stepCount > 0; part++) {
          encoder.encodeSteps(steps, 0, stepCount / 2, buffer, 0);
          appendBlock();
        }
        nowNanos += ZeroedFilePool.INTERVAL_NANOS;
        directory.getLog().getMaintenance().doWork();
      }
    }

    private void appendBlock() {
      BlockHeader block = new BlockHeader().wrap(buffer, 0);
      BlockChain.appendBlock(directory.getLog(), block);
      appendedPositions.add(block.getPosition());
      try {
        directory.getLog().flush();
      } catch (DiskFullException _) {
        disk.setFull(false);
        directory.getLog().flush();
      }
    }

    long countPoolFiles() {
      return disk.listFiles().stream()
          .filter(name -> name.startsWith("zeros") && name.endsWith(FileNames.TEMPORARY_SUFFIX))
          .count();
    }

    String getActiveName() {
      return directory.getLog().getSegments().getLast().getFileName();
    }

    int getActiveSize() {
      return StoredBytes.readFiles(disk).get(getActiveName()).length;
    }
  }

  @Test
  void aBurstIsFlushedIntoWrittenZerosAndALightLoadRefillsThePool() {
    var replica = new Replica(1);
    replica.runIntervals(20, BURST_STEPS / 2);
    assertThat(replica.countPoolFiles()).isEqualTo(ZeroedFilePool.FILE_COUNT);

    replica.runIntervals(3, BURST_STEPS);
    for (int count = 0; count < 6; count++) {
      assertThat(replica.getActiveSize()).isEqualTo(FILE_BYTES);
      replica.runIntervals(1, BURST_STEPS);
    }
    replica.runIntervals(40, BURST_STEPS);
    replica.runIntervals((int) (ZeroedFilePool.QUIET_NANOS / ZeroedFilePool.INTERVAL_NANOS) - 1, 0);
    assertThat(replica.countPoolFiles()).isZero();

    replica.runIntervals(8 * FILL_INTERVAL_COUNT, 2);
    assertThat(replica.countPoolFiles()).isEqualTo(ZeroedFilePool.FILE_COUNT);
    assertThat(BlockChain.readPositions(replica.directory.getLog().newReader()))
        .isEqualTo(replica.appendedPositions);
    assertThat(DirectoryInspection.inspect(replica.disk).defects()).isEmpty();
  }

  @Test
  void thePoolReleasesItsSpaceBeforeTheDiskIsFull() {
    var replica = new Replica(1);
    long poolBytes = (long) ZeroedFilePool.FILE_COUNT * FILE_BYTES;

    replica.freeBytes = ZeroedFilePool.FREE_SPACE_FACTOR * poolBytes / 2 - 1;
    replica.runIntervals(100, 0);
    assertThat(replica.countPoolFiles()).isZero();

    replica.freeBytes += poolBytes;
    replica.runIntervals(200, 0);
    assertThat(replica.countPoolFiles()).isZero();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aPowerLossAtAnyOperationOfABurstLosesNoFlushedBlock(boolean isDiskFullBefore) {
    for (int seed = 0; seed < 300; seed++) {
      var replica = new Replica(seed);
      replica.disk.crashAfter(isDiskFullBefore ? seed % 30 + seed / 5 : seed / 4);
      if (isDiskFullBefore) {
        replica.disk.fillAfter(seed % 30);
      }
      try {
        replica.runIntervals(Integer.MAX_VALUE, BURST_STEPS);
      } catch (SimulatedDisk.CrashError _) {
        replica.disk.losePower();
        replica.disk.setFull(false);
      }

      ReplicaDirectory recovered = BlockChain.openDirectory(replica.disk, SETTINGS);

      assertThat(recovered.getMetadata().isEmpty())
          .as("seed %d: %s", seed, recovered.getRecoveryReport())
          .isFalse();
      List<LogPosition> positions = BlockChain.readPositions(recovered.getLog().newReader());
      assertThat(positions)
          .hasSizeGreaterThanOrEqualTo((int) replica.directory.getLog().getFlushedBlockIndex())
          .isEqualTo(replica.appendedPositions.subList(0, positions.size()));
      assertThat(replica.countPoolFiles()).isZero();
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aStartDetectsACutOrALostWriteInAZeroedSegment(boolean isCut) {
    var replica = new Replica(1);
    replica.runIntervals(3, BURST_STEPS);
    assertThat(replica.getActiveSize()).isEqualTo(FILE_BYTES);
    GroupHeader lastGroup;
    try (var reader = new SegmentReader(replica.disk, null)) {
      lastGroup = reader.findLastGroup(replica.directory.getLog().getLastSequence());
    }
    assertThat(lastGroup).isNotNull().extracting(GroupHeader::position).isNotEqualTo(0L);

    for (int position = 0; position < lastGroup.position(); position += PAGE_BYTES) {
      SortedMap<String, byte[]> files = StoredBytes.readFiles(replica.disk);
      byte[] content = files.get(replica.getActiveName());
      if (isCut) {
        files.put(replica.getActiveName(), Arrays.copyOf(content, position + PAGE_BYTES));
      } else {
        Arrays.fill(content, position, (int) lastGroup.position(), (byte) 0);
      }
      if (Arrays.equals(
          files.get(replica.getActiveName()),
          StoredBytes.readFiles(replica.disk).get(replica.getActiveName()))) {
        // Only a gap was zeroed.
        continue;
      }

      ReplicaDirectory recovered =
          BlockChain.openDirectory(StoredBytes.createDisk(files), SETTINGS);

      assertThat(recovered.getMetadata().isEmpty()).as("position %d", position).isTrue();
    }
  }
}

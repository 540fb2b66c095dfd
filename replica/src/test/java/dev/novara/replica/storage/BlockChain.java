package dev.novara.replica.storage;

import static org.assertj.core.api.Assertions.assertThat;

import dev.novara.protocol.EpochHistory;
import dev.novara.protocol.Incarnations;
import dev.novara.protocol.OrderType;
import dev.novara.protocol.StepBatch;
import dev.novara.protocol.VenueSettings;
import dev.novara.protocol.block.BlockEncoder;
import dev.novara.protocol.block.BlockHeader;
import dev.novara.protocol.block.BlockValidator;
import dev.novara.protocol.block.LogPosition;
import dev.novara.replica.storage.disk.Disk;
import dev.novara.replica.storage.log.BlockLog;
import dev.novara.replica.storage.log.LogPrefix;
import dev.novara.replica.storage.log.LogReader;
import dev.novara.replica.storage.snapshot.SnapshotStore;
import dev.novara.replica.storage.snapshot.SnapshotWriter;
import dev.novara.simulator.disk.SimulatedDisk;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.atomic.AtomicLong;
import org.agrona.concurrent.UnsafeBuffer;

/** An in-memory chain of random blocks: what a log is expected to hold. */
public final class BlockChain {
  public static final VenueSettings VENUE = new VenueSettings(2, 10, 100);
  public static final ReplicaIdentity IDENTITY = new ReplicaIdentity(0x1122334455667788L, 3, VENUE);
  public static final StorageSettings SETTINGS =
      new StorageSettings(16 << 10, 8 << 10, 16 << 10, 0);
  private static final int MAX_STEPS = 200;

  private final SplittableRandom random;
  private final BlockEncoder encoder = new BlockEncoder(MAX_STEPS);
  private final StepBatch steps = new StepBatch(MAX_STEPS);
  private final List<BlockHeader> blocks = new ArrayList<>();
  private int lastEpoch;
  private int epochId;

  public BlockChain(long seed) {
    random = new SplittableRandom(seed);
  }

  public static ReplicaDirectory openDirectory(Disk disk) {
    return openDirectory(disk, SETTINGS);
  }

  public static ReplicaDirectory openDirectory(Disk disk, StorageSettings settings) {
    var nanos = new AtomicLong();
    return ReplicaDirectory.open(disk, IDENTITY, settings, () -> nanos.addAndGet(1_000_000_000));
  }

  public static SimulatedDisk createFormattedDisk(long seed) {
    var disk = new SimulatedDisk(seed);
    ReplicaDirectory.format(disk, IDENTITY);
    return disk;
  }

  public static List<LogPosition> readPositions(LogReader reader) {
    try (reader) {
      var positions = new ArrayList<LogPosition>();
      var validator = new BlockValidator();
      for (BlockHeader block = reader.readFlushedBlock();
          block != null;
          block = reader.readFlushedBlock()) {
        assertThat(validator.isHashValid(block)).isTrue();
        positions.add(block.getPosition());
      }
      return positions;
    }
  }

  public static void appendBlock(BlockLog log, BlockHeader block) {
    while (!log.append(block.getBuffer(), 0, block.getLength())) {
      log.flush();
    }
  }

  public static void writeSnapshot(SnapshotStore store, LogPrefix prefix) {
    try (SnapshotWriter writer = store.beginSnapshot(prefix)) {
      byte[] content = createContent(prefix);
      writer.write(content, 0, content.length);
      while (!writer.writeNextChunk()) {
        Thread.onSpinWait();
      }
    }
  }

  public static byte[] createContent(LogPrefix prefix) {
    var contentRandom = new SplittableRandom(prefix.position().hash().word0());
    byte[] content = new byte[contentRandom.nextInt(20_000)];
    contentRandom.nextBytes(content);
    return content;
  }

  /** Adds a block. After a truncation it is the start of a new epoch. */
  public BlockHeader addBlock() {
    var buffer = new UnsafeBuffer(new byte[BlockHeader.getMaxBlockBytes(MAX_STEPS)]);
    if (lastEpoch == 0 || encoder.getCursor().getEpoch() != lastEpoch || random.nextInt(12) == 0) {
      encoder.encodeEpochStart(++lastEpoch, epochId, VENUE, buffer, 0);
    } else {
      steps.setCount(0);
      for (int count = random.nextInt(random.nextBoolean() ? 3 : MAX_STEPS); count > 0; count--) {
        steps.add(
            random.nextInt(10),
            OrderType.REPLACE,
            0,
            random.nextLong(),
            random.nextInt(),
            random.nextInt(),
            random.nextLong());
      }
      encoder.encodeSteps(steps, 0, steps.getCount(), buffer, 0);
    }
    blocks.add(new BlockHeader().wrap(buffer, 0));
    return blocks.getLast();
  }

  /** Appends and flushes {@code groupCount} groups of one to three blocks. */
  public void appendGroups(ReplicaDirectory directory, int groupCount) throws Exception {
    for (int group = 0; group < groupCount; group++) {
      for (int count = random.nextInt(3); count >= 0; count--) {
        appendBlock(directory.getLog(), addBlock());
      }
      directory.getLog().flush();
      directory.getMaintenanceAgent().doWork();
    }
  }

  /** Makes the next block start an epoch of {@code generation}. */
  public void startGeneration(int generation) {
    lastEpoch = Math.max(lastEpoch, Incarnations.getInitialPromise(generation));
  }

  /** Sets the id of all later epochs. */
  public void setEpochId(int id) {
    epochId = id;
  }

  public void truncate(long lastBlockIndex) {
    blocks.subList((int) lastBlockIndex, blocks.size()).clear();
    encoder.getCursor().setPosition(getPrefix(lastBlockIndex).position());
    lastEpoch++;
  }

  public int getBlockCount() {
    return blocks.size();
  }

  public BlockHeader getBlock(long blockIndex) {
    return blocks.get((int) blockIndex - 1);
  }

  public List<LogPosition> getPositions() {
    return blocks.stream().map(BlockHeader::getPosition).toList();
  }

  public LogPrefix getPrefix(long blockIndex) {
    EpochHistory history = EpochHistory.EMPTY;
    for (BlockHeader block : blocks) {
      if (block.isEpochStart()) {
        history = history.withEntry(block.getEpochEntry());
      }
    }
    return new LogPrefix(
        blockIndex == 0 ? LogPosition.START : getBlock(blockIndex).getPosition(), history);
  }
}

package dev.novara.replica.storage;

import static org.assertj.core.api.Assertions.assertThat;

import dev.novara.protocol.block.BlockHeader;
import dev.novara.replica.storage.RecoveryReport.Outcome;
import dev.novara.replica.storage.disk.Disk;
import dev.novara.replica.storage.disk.DiskFullException;
import dev.novara.replica.storage.log.BlockLog;
import dev.novara.replica.storage.log.LogBounds;
import dev.novara.replica.storage.log.LogPrefix;
import dev.novara.replica.storage.snapshot.SnapshotWriter;
import dev.novara.simulator.disk.SimulatedDisk;
import java.util.SplittableRandom;
import java.util.concurrent.atomic.AtomicBoolean;

/**
 * Runs random storage operations and tracks what they acknowledged. After a crash, the directory
 * must hold everything acknowledged, and nothing but that and a part of the interrupted operation.
 */
final class StorageWorkload {
  private final SimulatedDisk simulatedDisk;
  private final Disk disk;
  private final SplittableRandom random;
  private final BlockChain chain;
  private final StorageSettings settings;
  private ReplicaDirectory directory;
  private long durableBlockIndex;
  private long archivableBlockIndex;
  private long snapshotBlockIndex;
  private long attemptedSnapshotIndex;
  private int promisedEpoch;
  private int attemptedEpoch;
  private int diskFullCount;

  StorageWorkload(SimulatedDisk simulatedDisk, Disk disk, long seed) {
    this(
        simulatedDisk,
        disk,
        seed,
        seed % 2 == 0
            ? BlockChain.SETTINGS
            : new StorageSettings(48 << 10, 8 << 10, 64 << 10, 0, 16 << 10));
  }

  StorageWorkload(SimulatedDisk simulatedDisk, Disk disk, long seed, StorageSettings settings) {
    this.simulatedDisk = simulatedDisk;
    this.disk = disk;
    random = new SplittableRandom(seed);
    chain = new BlockChain(seed);
    this.settings = settings;
  }

  int getDiskFullCount() {
    return diskFullCount;
  }

  /** Opens the directory and checks it against the acknowledged state. */
  void recover() {
    runUntilSpaceSuffices(() -> directory = BlockChain.openDirectory(disk, settings));
    BlockLog log = directory.getLog();
    assertThat(directory.getRecoveryReport().outcome())
        .as("%s", directory.getRecoveryReport())
        .isIn(Outcome.INTACT, Outcome.TORN_TAIL);
    assertThat(directory.getMetadata().isEmpty()).isFalse();
    assertThat(LogBounds.findDefect(disk)).isNull();
    assertThat(directory.getMetadata().getPromisedEpoch()).isBetween(promisedEpoch, attemptedEpoch);
    assertThat(log.getFlushedBlockIndex())
        .isBetween(durableBlockIndex, (long) chain.getBlockCount());
    promisedEpoch = directory.getMetadata().getPromisedEpoch();
    durableBlockIndex = log.getFlushedBlockIndex();
    checkContent();
    if (durableBlockIndex < attemptedSnapshotIndex) {
      installSnapshot(attemptedSnapshotIndex);
    }
    chain.truncate(durableBlockIndex);
  }

  void runOperations(int operationCount) throws Exception {
    for (int count = 0; count < operationCount; count++) {
      switch (random.nextInt(23)) {
        case 0, 1 -> truncateLog();
        case 2 -> storePromise();
        case 3, 4 -> writeSnapshot(random.nextLong(attemptedSnapshotIndex, durableBlockIndex + 1));
        case 5 -> archiveSegments();
        case 6 -> skipToSnapshot();
        case 7 -> runUntilSpaceSuffices(directory.getLog()::sealTail);
        case 8 -> {
          directory.getLog().requestRoll();
          runUntilSpaceSuffices(directory.getLog()::rollIfRequested);
        }
        case 9, 10, 11, 12 -> directory.getMaintenanceAgent().doWork();
        case 13, 14 -> runUntilSpaceSuffices(directory::recordLogEnd);
        default -> appendGroup();
      }
    }
    checkContent();
  }

  private void checkContent() {
    BlockLog log = directory.getLog();
    int baseIndex = (int) log.getFirstBlockIndex() - 1;
    assertThat(baseIndex).isLessThanOrEqualTo((int) archivableBlockIndex);
    assertThat(BlockChain.readPositions(log.newReader()))
        .isEqualTo(chain.getPositions().subList(baseIndex, (int) durableBlockIndex));
    assertThat(new LogPrefix(log.getFlushedPosition(), log.getEpochHistory()))
        .isEqualTo(chain.getPrefix(durableBlockIndex));
    byte[][] content = new byte[1][];
    LogPrefix prefix =
        directory
            .getSnapshots()
            .loadNewestAtOrBefore(Long.MAX_VALUE, stream -> content[0] = stream.readAllBytes());
    long foundIndex = prefix == null ? 0 : prefix.position().blockIndex();
    assertThat(foundIndex)
        .isBetween(Math.max(snapshotBlockIndex, baseIndex), attemptedSnapshotIndex);
    if (prefix != null) {
      assertThat(prefix).isEqualTo(chain.getPrefix(foundIndex));
      assertThat(content[0]).isEqualTo(BlockChain.createContent(prefix));
    }
  }

  private void appendGroup() {
    for (int count = random.nextInt(4); count >= 0; count--) {
      BlockHeader block = chain.addBlock();
      runUntilSpaceSuffices(() -> BlockChain.appendBlock(directory.getLog(), block));
    }
    runUntilSpaceSuffices(directory.getLog()::flush);
    durableBlockIndex = chain.getBlockCount();
  }

  private void truncateLog() {
    long blockIndex = random.nextLong(attemptedSnapshotIndex, durableBlockIndex + 1);
    durableBlockIndex = blockIndex;
    try {
      directory.getLog().truncate(blockIndex);
    } catch (DiskFullException exception) {
      freeSpace();
      // The next flush must complete the truncation even if the caller does not repeat it.
      assertThat(directory.getLog().getFlushedBlockIndex()).isEqualTo(blockIndex);
      directory.getLog().flush();
    }
    chain.truncate(blockIndex);
  }

  private void storePromise() {
    attemptedEpoch++;
    runUntilSpaceSuffices(
        () -> directory.getMetadata().storePromise(attemptedEpoch, -attemptedEpoch));
    promisedEpoch = attemptedEpoch;
  }

  private void writeSnapshot(long blockIndex) {
    if (blockIndex == 0) {
      return;
    }
    attemptedSnapshotIndex = blockIndex;
    directory.getLog().advanceFinalBlockIndex(blockIndex);
    LogPrefix prefix = chain.getPrefix(blockIndex);
    SnapshotWriter writer = directory.getSnapshots().beginSnapshot(prefix);
    byte[] content = BlockChain.createContent(prefix);
    writer.write(content, 0, content.length);
    var isDurable = new AtomicBoolean();
    while (!isDurable.get()) {
      runUntilSpaceSuffices(() -> isDurable.set(writer.writeNextChunk()));
    }
    writer.close();
    snapshotBlockIndex = blockIndex;
  }

  private void archiveSegments() {
    archivableBlockIndex = Math.max(archivableBlockIndex, attemptedSnapshotIndex);
    runUntilSpaceSuffices(() -> directory.archiveSegments(Long.MAX_VALUE));
  }

  private void skipToSnapshot() {
    chain.addBlock();
    chain.addBlock();
    installSnapshot(chain.getBlockCount());
  }

  private void installSnapshot(long blockIndex) {
    writeSnapshot(blockIndex);
    archivableBlockIndex = blockIndex;
    runUntilSpaceSuffices(() -> directory.restartLogAfter(chain.getPrefix(blockIndex)));
    durableBlockIndex = blockIndex;
  }

  /** Repeats a failed operation once on the full disk, and then with free space. */
  private void runUntilSpaceSuffices(Runnable operation) {
    for (int attempt = 0; attempt < 2; attempt++) {
      try {
        operation.run();
        return;
      } catch (DiskFullException exception) {
        assertThat(exception).hasMessageContaining("no space left");
      }
    }
    freeSpace();
    operation.run();
  }

  private void freeSpace() {
    diskFullCount++;
    simulatedDisk.setFull(false);
  }
}

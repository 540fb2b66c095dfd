package dev.novara.replica.storage.log;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.novara.protocol.MalformedDataException;
import dev.novara.protocol.block.BlockHeader;
import dev.novara.protocol.block.LogPosition;
import dev.novara.replica.storage.BlockChain;
import dev.novara.replica.storage.ReplicaDirectory;
import dev.novara.replica.storage.StorageSettings;
import dev.novara.replica.storage.disk.FileSystemDisk;
import dev.novara.simulator.disk.SimulatedDisk;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.locks.LockSupport;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class BlockLogTest {
  private final SimulatedDisk disk = BlockChain.createFormattedDisk(3);
  private final BlockChain chain = new BlockChain(3);

  @ParameterizedTest
  @ValueSource(ints = {16 << 10, 1 << 20})
  void seeksEveryBlockAndStep(int segmentBytes) throws Exception {
    var settings = new StorageSettings(segmentBytes, 8 << 10, 64 << 10, 0);
    ReplicaDirectory directory =
        ReplicaDirectory.open(disk, BlockChain.IDENTITY, settings, () -> 0);
    chain.appendGroups(directory, 40);
    directory.getLog().truncate(50);
    chain.truncate(50);
    chain.appendGroups(directory, 40);

    for (LogReader reader :
        List.of(directory.getLog().newReader(), ReplicaDirectory.readLog(disk))) {
      for (int index = chain.getBlockCount(); index >= 1; index--) {
        BlockHeader expected = chain.getBlock(index);
        assertThat(reader.seekBlock(index)).isTrue();
        assertThat(reader.readFlushedBlock().getPosition()).isEqualTo(expected.getPosition());
        for (long step :
            expected.getStepCount() == 0
                ? List.<Long>of()
                : List.of(expected.getFirstStep(), expected.getLastStep())) {
          assertThat(reader.seekStep(step)).isTrue();
          assertThat(reader.readFlushedBlock().getPosition()).isEqualTo(expected.getPosition());
        }
      }
      assertThat(reader.seekStep(chain.getPositions().getLast().lastStep() + 1)).isFalse();
      assertThat(reader.seekBlock(chain.getBlockCount() + 5)).isTrue();
      assertThat(reader.readFlushedBlock()).isNull();
    }
  }

  @Test
  void exposesOnlyFlushedAndFinalBlocks() {
    BlockLog log = BlockChain.openDirectory(disk).getLog();
    LogReader reader = log.newReader();
    BlockChain.appendBlock(log, chain.addBlock());
    log.advanceFinalBlockIndex(1);
    assertThat(reader.readFlushedBlock()).isNull();
    log.flush();
    assertThat(reader.readFinalBlock()).isNull();
    log.advanceFinalBlockIndex(1);
    assertThat(reader.readFinalBlock().getBlockIndex()).isEqualTo(1);
    assertThatThrownBy(() -> log.truncate(0)).hasMessageContaining("block 1 is final");
  }

  @Test
  void refusesBlockThatDoesNotFollow() {
    BlockLog log = BlockChain.openDirectory(disk).getLog();
    BlockChain.appendBlock(log, chain.addBlock());
    chain.addBlock();
    BlockHeader third = chain.addBlock();
    assertThatThrownBy(() -> BlockChain.appendBlock(log, third))
        .isInstanceOf(MalformedDataException.class);
    assertThatThrownBy(() -> BlockChain.appendBlock(log, chain.getBlock(1)))
        .isInstanceOf(MalformedDataException.class);
    log.flush();
    assertThat(log.getFlushedBlockIndex()).isEqualTo(1);
  }

  @Test
  void readerNoticesRestartAfterSnapshot() throws Exception {
    ReplicaDirectory directory = BlockChain.openDirectory(disk);
    chain.appendGroups(directory, 2);
    LogReader reader = directory.getLog().newReader();
    chain.addBlock();
    LogPrefix prefix = chain.getPrefix(chain.getBlockCount());
    BlockChain.writeSnapshot(directory.getSnapshots(), prefix);
    directory.restartLogAfter(prefix);
    chain.appendGroups(directory, 2);

    assertThat(reader.readFlushedBlock()).isNull();
    assertThat(reader.isBeforeFirstBlock()).isTrue();
    assertThat(directory.getLog().getFinalBlockIndex()).isEqualTo(prefix.position().blockIndex());
    assertThat(reader.seekBlock(prefix.position().blockIndex() + 1)).isTrue();
    assertThat(reader.readFlushedBlock().getPreviousHash()).isEqualTo(prefix.position().hash());
  }

  @Test
  void rollWithSpareCostsOnlyAnUpdateOfTheMetadata() throws Exception {
    ReplicaDirectory directory = BlockChain.openDirectory(disk);
    for (int count = 0; count < 50; count++) {
      directory.getMaintenanceAgent().doWork();
      BlockChain.appendBlock(directory.getLog(), chain.addBlock());
      long operationCount = disk.getOperationCount();
      long sequence = directory.getLog().getLastSequence();
      directory.getLog().flush();
      boolean hasRolled = directory.getLog().getLastSequence() != sequence;
      assertThat(disk.getOperationCount() - operationCount).isEqualTo(hasRolled ? 4 : 2);
    }
    assertThat(disk.listFiles()).hasSizeGreaterThan(10);
  }

  @Test
  void readersFollowConcurrentAppendsFlushesAndTruncations(@TempDir Path path) throws Exception {
    int blockCount = 600;
    try (ReplicaDirectory directory = BlockChain.openDirectory(new FileSystemDisk(path));
        ExecutorService executor = Executors.newCachedThreadPool()) {
      BlockLog log = directory.getLog();
      var isRunning = new AtomicBoolean(true);
      var results = new ArrayList<Future<List<LogPosition>>>();
      for (int pauseNanos : List.of(1_000, 300_000)) {
        results.add(executor.submit(() -> readFinalBlocks(log, blockCount, pauseNanos, isRunning)));
      }
      Future<?> flusher =
          executor.submit(
              () -> {
                while (isRunning.get()) {
                  log.flush();
                  directory.getMaintenanceAgent().doWork();
                  LockSupport.parkNanos(100_000);
                }
                return null;
              });
      try {
        for (int count = 1; chain.getBlockCount() < blockCount; count++) {
          BlockChain.appendBlock(log, chain.addBlock());
          log.advanceFinalBlockIndex(chain.getBlockCount() - 20);
          if (count % 70 == 0) {
            chain.truncate(chain.getBlockCount() - 20);
            log.truncate(chain.getBlockCount());
          }
        }
        log.flush();
        log.advanceFinalBlockIndex(blockCount);
        for (var result : results) {
          assertThat(result.get()).isEqualTo(chain.getPositions());
        }
      } finally {
        isRunning.set(false);
      }
      flusher.get();
    }
  }

  private static List<LogPosition> readFinalBlocks(
      BlockLog log, int blockCount, int pauseNanos, AtomicBoolean isRunning) {
    var positions = new ArrayList<LogPosition>();
    try (LogReader reader = log.newReader()) {
      while (positions.size() < blockCount && isRunning.get()) {
        BlockHeader block = reader.readFinalBlock();
        if (block != null) {
          positions.add(block.getPosition());
        }
        LockSupport.parkNanos(pauseNanos);
      }
    }
    return positions;
  }
}

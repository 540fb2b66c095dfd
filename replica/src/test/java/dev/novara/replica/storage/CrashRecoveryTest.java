package dev.novara.replica.storage;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.novara.replica.storage.disk.Disk;
import dev.novara.replica.storage.disk.DiskFailureException;
import dev.novara.replica.storage.disk.ForwardingDisk;
import dev.novara.simulator.disk.SimulatedDisk;
import java.util.SplittableRandom;
import java.util.function.UnaryOperator;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class CrashRecoveryTest {
  private static final int SEED_COUNT = Integer.getInteger("novara.storage.seeds", 6);
  private static final int OPERATION_COUNT = 40;

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void keepsAcknowledgedStateAfterCrashAtEveryOperation(boolean isPowerLoss) throws Exception {
    for (int seed = 0; seed < SEED_COUNT; seed++) {
      crashAtEveryOperation(seed, isPowerLoss, UnaryOperator.identity());
    }
  }

  @Test
  void keepsAcknowledgedStateAcrossRepeatedCrashesAndFullDisks() throws Exception {
    for (int seed = 0; seed < 20 * SEED_COUNT; seed++) {
      var random = new SplittableRandom(seed);
      SimulatedDisk disk = BlockChain.createFormattedDisk(seed);
      var workload = new StorageWorkload(disk, disk, seed);
      for (int crash = 0; crash < 30; crash++) {
        disk.crashAfter(random.nextInt(random.nextBoolean() ? 10 : 80));
        disk.fillAfter(random.nextInt(100));
        runUntilCrash(workload);
        endProcess(disk, random.nextBoolean());
      }
      workload.recover();
    }
  }

  @Test
  void keepsAcknowledgedStateAcrossCrashesWithALargeWriteUnit() throws Exception {
    var settings = new StorageSettings(128 << 10, 8 << 10, 128 << 10, 0, 32 << 10);
    for (int seed = 0; seed < 5 * SEED_COUNT; seed++) {
      var random = new SplittableRandom(seed);
      SimulatedDisk disk = BlockChain.createFormattedDisk(seed);
      var workload = new StorageWorkload(disk, disk, seed, settings);
      for (int crash = 0; crash < 30; crash++) {
        disk.crashAfter(random.nextInt(random.nextBoolean() ? 15 : 80));
        runUntilCrash(workload);
        endProcess(disk, random.nextBoolean());
      }
      workload.recover();
    }
  }

  @Test
  void resumesAfterFullDiskAtEveryOperation() throws Exception {
    int diskFullCount = 0;
    for (int seed = 0; seed < SEED_COUNT; seed++) {
      for (int operation = 0; operation < 120; operation++) {
        SimulatedDisk disk = BlockChain.createFormattedDisk(seed * 1000L + operation);
        var workload = new StorageWorkload(disk, disk, seed);
        disk.fillAfter(operation);
        assertThat(runUntilCrash(workload)).isFalse();
        disk.losePower();
        workload.recover();
        diskFullCount += workload.getDiskFullCount();
      }
    }
    assertThat(diskFullCount).isGreaterThan(60 * SEED_COUNT);
  }

  @Test
  void detectsMissingDirectorySync() {
    UnaryOperator<Disk> decorator =
        disk ->
            new ForwardingDisk(disk) {
              @Override
              public void syncDirectory() {}
            };
    assertThatThrownBy(() -> crashAtEveryOperation(0, true, decorator))
        .isInstanceOf(AssertionError.class);
  }

  @ParameterizedTest
  @ValueSource(strings = {".segment", "metadata", ".partial"})
  void detectsMissingFlush(String suffix) {
    UnaryOperator<Disk> decorator =
        disk ->
            new ForwardingDisk(disk) {
              @Override
              protected void flushFile(String name, File file) {
                if (!name.endsWith(suffix)) {
                  file.flush();
                }
              }
            };
    assertThatThrownBy(
            () -> {
              for (int seed = 0; seed < SEED_COUNT; seed++) {
                crashAtEveryOperation(seed, true, decorator);
              }
            })
        .isInstanceOf(AssertionError.class);
  }

  @Test
  void refusesAllWritesAfterFailedFlush() throws Exception {
    SimulatedDisk disk = BlockChain.createFormattedDisk(1);
    var chain = new BlockChain(1);
    ReplicaDirectory directory = BlockChain.openDirectory(disk);
    chain.appendGroups(directory, 3);
    long flushedIndex = chain.getBlockCount();
    BlockChain.appendBlock(directory.getLog(), chain.addBlock());

    disk.failNextFlush();
    assertThatThrownBy(directory.getLog()::flush).isInstanceOf(DiskFailureException.class);
    assertThatThrownBy(directory.getLog()::flush).isInstanceOf(DiskFailureException.class);
    assertThat(directory.getLog().getFlushedBlockIndex()).isEqualTo(flushedIndex);

    disk.failNextFlush();
    assertThatThrownBy(() -> directory.getMetadata().storePromise(1, 1))
        .isInstanceOf(DiskFailureException.class);
    assertThatThrownBy(() -> directory.getMetadata().storePromise(1, 1))
        .isInstanceOf(DiskFailureException.class);
    assertThat(directory.getMetadata().getPromisedEpoch()).isZero();
  }

  private static void crashAtEveryOperation(
      int seed, boolean isPowerLoss, UnaryOperator<Disk> decorator) throws Exception {
    boolean hasCrashed = true;
    for (int operation = 0; hasCrashed; operation++) {
      SimulatedDisk disk = BlockChain.createFormattedDisk(seed * 1000L + operation);
      var workload = new StorageWorkload(disk, decorator.apply(disk), seed);
      disk.crashAfter(operation);
      hasCrashed = runUntilCrash(workload);
      endProcess(disk, isPowerLoss);
      workload.recover();
      disk.losePower();
      workload.recover();
      workload.runOperations(5);
    }
  }

  private static boolean runUntilCrash(StorageWorkload workload) throws Exception {
    try {
      workload.recover();
      workload.runOperations(OPERATION_COUNT);
      return false;
    } catch (SimulatedDisk.CrashError error) {
      return true;
    }
  }

  private static void endProcess(SimulatedDisk disk, boolean isPowerLoss) {
    if (isPowerLoss) {
      disk.losePower();
    } else {
      disk.crashProcess();
    }
  }
}

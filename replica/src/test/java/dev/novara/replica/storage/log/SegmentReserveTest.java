package dev.novara.replica.storage.log;

import static dev.novara.replica.storage.disk.Disk.PAGE_BYTES;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.novara.protocol.ExpectedToFail;
import dev.novara.replica.storage.BlockChain;
import dev.novara.replica.storage.DirectoryInspection;
import dev.novara.replica.storage.StorageSettings;
import dev.novara.replica.storage.StoredBytes;
import dev.novara.replica.storage.archive.ReplicaBackup;
import dev.novara.replica.storage.disk.Disk;
import dev.novara.replica.storage.disk.DiskFullException;
import dev.novara.replica.storage.disk.ForwardingDisk;
import dev.novara.simulator.disk.SimulatedDisk;
import java.util.Arrays;
import java.util.List;
import java.util.OptionalLong;
import java.util.SortedMap;
import org.junit.jupiter.api.Test;

/** The replica crashes before its metadata names any of its blocks. */
class SegmentReserveTest {
  private static final StorageSettings SETTINGS =
      new StorageSettings(64 << 20, PAGE_BYTES, 64 << 10, 0, 16 << 10);
  private static final int GROUP_COUNT = 12;

  private final SimulatedDisk disk = BlockChain.createFormattedDisk(7);
  private final BlockChain chain = new BlockChain(7);

  @Test
  void inspectionRestoreAndStartDetectACutAtAnyPage() {
    BlockLog log = BlockChain.openDirectory(disk, SETTINGS).getLog();
    flushGroups(log, chain, GROUP_COUNT);
    String name = log.getSegments().getLast().getFileName();
    assertThat(DirectoryInspection.inspect(disk).defects()).isEmpty();

    for (int length = PAGE_BYTES; length <= log.getWrittenBytes(); length += PAGE_BYTES) {
      SimulatedDisk cut = copyWithCut(name, length);

      assertThat(DirectoryInspection.inspect(cut).defects())
          .as("length %d", length)
          .anyMatch(defect -> defect.contains(name));
      assertThatThrownBy(() -> restoreBackup(cut)).hasMessageContaining("is not intact");
      assertThat(BlockChain.openDirectory(cut, SETTINGS).getMetadata().isEmpty()).isTrue();
    }
  }

  @Test
  void inspectionRestoreAndStartDetectThatANewSegmentIsEmptied() {
    BlockLog log = BlockChain.openDirectory(disk, StorageSettings.SMALL).getLog();
    while (log.getSegments().size() == 1) {
      flushGroups(log, chain, 1);
    }
    String name = log.getSegments().getLast().getFileName();

    SimulatedDisk cut = copyWithCut(name, 0);

    assertThat(DirectoryInspection.inspect(cut).defects()).anyMatch(text -> text.contains(name));
    assertThatThrownBy(() -> restoreBackup(cut)).hasMessageContaining("is not intact");
    assertThat(BlockChain.openDirectory(cut, SETTINGS).getMetadata().isEmpty()).isTrue();
  }

  @Test
  void noPowerLossOrFullDiskIsReportedAsACut() {
    for (int seed = 0; seed < 2000; seed++) {
      SimulatedDisk failing = BlockChain.createFormattedDisk(seed);
      var blocks = new BlockChain(seed);
      failing.crashAfter(seed % 50);
      try {
        BlockLog log = BlockChain.openDirectory(failing, SETTINGS).getLog();
        failing.fillAfter(seed / 50);
        while (true) {
          try {
            log.flush();
            flushGroups(log, blocks, 1);
          } catch (DiskFullException _) {
            failing.setFull(false);
          }
        }
      } catch (SimulatedDisk.CrashError _) {
        failing.losePower();
        failing.setFull(false);
      }

      assertThat(LogBounds.findDefect(failing)).as("seed %d", seed).isNull();
      assertThat(BlockChain.openDirectory(failing, SETTINGS).getMetadata().isEmpty()).isFalse();
    }
  }

  @Test
  void backupIsIntactIfTheReplicaFillsTheReserveDuringTheCopy() {
    BlockLog log = BlockChain.openDirectory(disk, StorageSettings.DEFAULT).getLog();
    flushGroups(log, chain, GROUP_COUNT);
    Disk backup =
        new ForwardingDisk(new SimulatedDisk(1)) {
          @Override
          protected void beforeWrite(String name) {
            flushGroups(log, chain, 80);
          }
        };

    ReplicaBackup.createBackup(
        disk, backup, new ReplicaBackup.Finality(GROUP_COUNT, 0, OptionalLong.of(Long.MAX_VALUE)));

    assertThat(restoreBackup(backup).finalBlockIndex()).isEqualTo(GROUP_COUNT);
  }

  @Test
  @ExpectedToFail(
      value = "the files equal those of a crash before the lost flush",
      failure = "defects.* not to be empty")
  void inspectionFindsZeroedLastGroups() {
    BlockLog log = BlockChain.openDirectory(disk, SETTINGS).getLog();
    int position = (int) log.getWrittenBytes();
    flushGroups(log, chain, 1);
    SortedMap<String, byte[]> files = StoredBytes.readFiles(disk);
    byte[] content = files.get(log.getSegments().getLast().getFileName());
    Arrays.fill(content, position, content.length, (byte) 0);

    assertThat(DirectoryInspection.inspect(StoredBytes.createDisk(files)).defects())
        .as("defects")
        .isNotEmpty();
  }

  @Test
  @ExpectedToFail(
      value = "release 0.4.0 wrote no reserve, so the files equal those of an earlier crash",
      failure = "defects.* not to be empty")
  void inspectionFindsACutOfASegmentWithoutAReserve() {
    BlockLog log = BlockChain.openDirectory(disk).getLog();
    int position = (int) log.getWrittenBytes();
    flushGroups(log, chain, 1);

    SimulatedDisk cut = copyWithCut(log.getSegments().getLast().getFileName(), position);

    assertThat(DirectoryInspection.inspect(cut).defects()).as("defects").isNotEmpty();
  }

  private SimulatedDisk copyWithCut(String name, int length) {
    SortedMap<String, byte[]> files = StoredBytes.readFiles(disk);
    files.put(name, Arrays.copyOf(files.get(name), length));
    return StoredBytes.createDisk(files);
  }

  private static void flushGroups(BlockLog log, BlockChain blocks, int groupCount) {
    for (int count = 0; count < groupCount; count++) {
      BlockChain.appendBlock(log, blocks.addBlock());
      log.flush();
    }
  }

  private static ReplicaBackup.Contents restoreBackup(Disk backup) {
    return ReplicaBackup.restoreBackup(
        backup,
        List.of(new ReplicaBackup.Target(new SimulatedDisk(2), BlockChain.IDENTITY)),
        OptionalLong.empty(),
        SETTINGS,
        () -> 0);
  }
}

package dev.novara.replica.storage.log;

import static dev.novara.replica.storage.disk.Disk.PAGE_BYTES;
import static org.assertj.core.api.Assertions.assertThat;

import dev.novara.replica.storage.BlockChain;
import dev.novara.replica.storage.RecoveryReport;
import dev.novara.replica.storage.ReplicaDirectory;
import dev.novara.replica.storage.ReplicaMetadata;
import dev.novara.replica.storage.StorageSettings;
import dev.novara.replica.storage.StoredBytes;
import dev.novara.replica.storage.disk.FileNames;
import dev.novara.simulator.disk.SimulatedDisk;
import java.util.Arrays;
import java.util.SortedMap;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** An interrupted write invalidates each write unit that it touches. A file starts at any page. */
class WriteUnitTest {
  private static final int UNIT_BYTES = 16 << 10;

  private final SimulatedDisk disk = BlockChain.createFormattedDisk(7);

  @ParameterizedTest
  @ValueSource(ints = {0, 1, 2, 3})
  void anInterruptedFlushLosesNoFlushedBlock(int firstPageInUnit) throws Exception {
    assertNoLoss(UNIT_BYTES, firstPageInUnit);
  }

  @ParameterizedTest
  @CsvSource({"64, 0", "64, 1", "64, 15", "192, 47", "1024, 255"})
  void anInterruptedFlushOfALargerUnitLosesNoFlushedBlock(int unitKib, int firstPageInUnit)
      throws Exception {
    assertNoLoss(unitKib << 10, firstPageInUnit);
  }

  @Test
  void aChangedUnitKeepsTheBlocksAndThePromise() throws Exception {
    var chain = new BlockChain(7);
    int epoch = 0;
    for (int unitKib : new int[] {16, 64, 1024, 32, 16, 16}) {
      try (ReplicaDirectory directory = openDirectory(unitKib << 10)) {
        assertThat(directory.getRecoveryReport()).isEqualTo(RecoveryReport.INTACT);
        assertThat(BlockChain.readPositions(directory.getLog().newReader()))
            .isEqualTo(chain.getPositions());
        assertThat(directory.getMetadata().getPromisedEpoch()).isEqualTo(epoch);
        chain.appendGroups(directory, 3);
        directory.getMetadata().storePromise(++epoch, 0);
      }
    }
  }

  @ParameterizedTest
  @CsvSource({"16, 1", "16, 2", "16, 3", "64, 1", "64, 8", "64, 15", "1024, 100"})
  void anInterruptedWriteOfAnAdjacentFileKeepsTheLastPromise(int unitKib, int firstPageInUnit) {
    ReplicaDirectory directory = openDirectory(unitKib << 10);
    for (int epoch = 1; epoch <= 2; epoch++) {
      directory.getMetadata().storePromise(epoch, 0);
      for (boolean isBefore : new boolean[] {true, false}) {
        SortedMap<String, byte[]> files = StoredBytes.readFiles(disk);
        byte[] content = files.get(FileNames.METADATA);
        int position = isBefore ? -PAGE_BYTES : content.length;
        invalidateUnits(content, position, position + PAGE_BYTES, unitKib << 10, firstPageInUnit);

        ReplicaMetadata metadata =
            BlockChain.openDirectory(StoredBytes.createDisk(files)).getMetadata();

        assertThat(metadata.getPromisedEpoch()).isEqualTo(epoch);
      }
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 3})
  void damageToASegmentByAnAdjacentFileIsDetected(int groupCount) throws Exception {
    ReplicaDirectory directory = openDirectory(64 << 10);
    new BlockChain(7).appendGroups(directory, groupCount);
    SortedMap<String, byte[]> files = StoredBytes.readFiles(disk);
    byte[] content = files.get(directory.getLog().getSegments().getLast().getFileName());
    invalidateUnits(content, -PAGE_BYTES, 0, 64 << 10, 1);

    ReplicaDirectory recovered = BlockChain.openDirectory(StoredBytes.createDisk(files));

    assertThat(recovered.getMetadata().isEmpty()).isTrue();
  }

  private ReplicaDirectory openDirectory(int unitBytes) {
    return ReplicaDirectory.open(
        disk, BlockChain.IDENTITY, StorageSettings.DEFAULT.raiseWriteUnit(unitBytes), () -> 0);
  }

  private void assertNoLoss(int unitBytes, int firstPageInUnit) throws Exception {
    ReplicaDirectory directory = openDirectory(unitBytes);
    var chain = new BlockChain(7);
    String name = directory.getLog().getSegments().getLast().getFileName();
    for (int count = 0; count < 8; count++) {
      chain.appendGroups(directory, 1);
      SortedMap<String, byte[]> files = StoredBytes.readFiles(disk);
      int position = (int) directory.getLog().getWrittenBytes();
      invalidateUnits(files.get(name), position, position + PAGE_BYTES, unitBytes, firstPageInUnit);

      ReplicaDirectory recovered = BlockChain.openDirectory(StoredBytes.createDisk(files));

      assertThat(BlockChain.readPositions(recovered.getLog().newReader()))
          .isEqualTo(chain.getPositions());
      assertThat(recovered.getMetadata().isEmpty()).isFalse();
    }
  }

  @ParameterizedTest
  @CsvSource({"16, 0", "16, 1", "16, 2", "16, 3", "64, 0", "64, 14", "64, 15", "1024, 255"})
  void anInterruptedPromiseKeepsThePreviousOne(int unitKib, int firstPageInUnit) {
    ReplicaDirectory directory = openDirectory(unitKib << 10);
    for (int epoch = 1; epoch <= 2; epoch++) {
      byte[] previous = StoredBytes.readFiles(disk).get(FileNames.METADATA);
      directory.getMetadata().storePromise(epoch, 0);
      SortedMap<String, byte[]> files = StoredBytes.readFiles(disk);
      byte[] content = files.get(FileNames.METADATA);
      int position = Arrays.mismatch(previous, content) / PAGE_BYTES * PAGE_BYTES;
      invalidateUnits(content, position, position + 2 * PAGE_BYTES, unitKib << 10, firstPageInUnit);

      ReplicaMetadata metadata =
          BlockChain.openDirectory(StoredBytes.createDisk(files)).getMetadata();

      assertThat(metadata.isEmpty()).isFalse();
      assertThat(metadata.getPromisedEpoch()).isEqualTo(epoch - 1);
    }
  }

  private static void invalidateUnits(
      byte[] content, int start, int end, int unitBytes, int firstPageInUnit) {
    int shift = firstPageInUnit * PAGE_BYTES;
    int unitStart = (start + shift) / unitBytes * unitBytes - shift;
    int unitEnd = Math.ceilDiv(end + shift, unitBytes) * unitBytes - shift;
    Arrays.fill(content, Math.max(0, unitStart), Math.min(content.length, unitEnd), (byte) 0xA5);
  }
}

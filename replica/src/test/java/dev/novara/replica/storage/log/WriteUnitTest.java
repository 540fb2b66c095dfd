package dev.novara.replica.storage.log;

import static dev.novara.replica.storage.disk.Disk.PAGE_BYTES;
import static org.assertj.core.api.Assertions.assertThat;

import dev.novara.replica.storage.BlockChain;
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
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** An interrupted write invalidates each 16 KiB unit that it touches. A file starts at any page. */
class WriteUnitTest {
  private static final int UNIT_BYTES = 16 << 10;

  private final SimulatedDisk disk = BlockChain.createFormattedDisk(7);
  private final ReplicaDirectory directory =
      ReplicaDirectory.open(disk, BlockChain.IDENTITY, StorageSettings.DEFAULT, () -> 0);

  @ParameterizedTest
  @ValueSource(ints = {0, 1, 2, 3})
  void anInterruptedFlushLosesNoFlushedBlock(int firstPageInUnit) throws Exception {
    assertNoLoss(UNIT_BYTES, firstPageInUnit);
  }

  @Test
  @ExpectedToFail(
      value = "a gap covers only the units up to its own size",
      withExceptions = AssertionError.class)
  void anInterruptedFlushOfALargerUnitLosesNoFlushedBlock() throws Exception {
    assertNoLoss(4 * UNIT_BYTES, 0);
  }

  private void assertNoLoss(int unitBytes, int firstPageInUnit) throws Exception {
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
  @ValueSource(ints = {0, 1, 2, 3})
  void anInterruptedPromiseKeepsThePreviousOne(int firstPageInUnit) {
    for (int epoch = 1; epoch <= 2; epoch++) {
      byte[] previous = StoredBytes.readFiles(disk).get(FileNames.METADATA);
      directory.getMetadata().storePromise(epoch, 0);
      SortedMap<String, byte[]> files = StoredBytes.readFiles(disk);
      byte[] content = files.get(FileNames.METADATA);
      int position = Arrays.mismatch(previous, content) / PAGE_BYTES * PAGE_BYTES;
      invalidateUnits(content, position, position + 2 * PAGE_BYTES, UNIT_BYTES, firstPageInUnit);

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

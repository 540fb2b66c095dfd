package dev.novara.replica.storage;

import static org.assertj.core.api.Assertions.assertThat;

import dev.novara.replica.storage.disk.Disk;
import dev.novara.replica.storage.disk.FileSystemDisk;
import dev.novara.replica.storage.disk.ForwardingDisk;
import java.io.InputStream;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Collections;
import java.util.IdentityHashMap;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A running replica's direct memory must not depend on garbage collections. */
class TransferBufferTest {
  private final Set<ByteBuffer> distinctBuffers =
      Collections.newSetFromMap(new IdentityHashMap<>());

  @TempDir private Path path;

  @Test
  void repeatedOperationsAllocateNoFurtherBuffers() throws Exception {
    Disk disk =
        new ForwardingDisk(new FileSystemDisk(path)) {
          @Override
          public ByteBuffer allocateBuffer(int capacityBytes) {
            ByteBuffer buffer = super.allocateBuffer(capacityBytes);
            distinctBuffers.add(buffer);
            return buffer;
          }
        };
    ReplicaDirectory.format(disk, BlockChain.IDENTITY);
    try (ReplicaDirectory directory = BlockChain.openDirectory(disk)) {
      var chain = new BlockChain(5);
      chain.appendGroups(directory, 10);
      Files.write(path.resolve("0000000000000000999.snapshot"), new byte[Disk.PAGE_BYTES]);
      runOperations(directory, chain);
      runOperations(directory, chain);
      int expectedCount = distinctBuffers.size();
      for (int run = 0; run < 5; run++) {
        runOperations(directory, chain);
      }
      assertThat(distinctBuffers).hasSize(expectedCount);
    }
  }

  @Test
  void reusedBufferIsZeroedAndCleared() {
    var disk = new FileSystemDisk(path);
    ByteBuffer buffer = disk.allocateBuffer(Disk.PAGE_BYTES);
    disk.releaseBuffer(buffer.put(Disk.PAGE_BYTES - 1, (byte) 1).limit(16).putLong(-1));
    assertThat(disk.allocateBuffer(Disk.PAGE_BYTES))
        .isSameAs(buffer)
        .isEqualTo(ByteBuffer.allocate(Disk.PAGE_BYTES));
  }

  /** Takes a snapshot, prunes, and reads as a replay or a peer's catch-up does. */
  private static void runOperations(ReplicaDirectory directory, BlockChain chain) {
    BlockChain.writeSnapshot(directory.getSnapshots(), chain.getPrefix(3));
    directory.archiveSegments(1);
    assertThat(
            directory
                .getSnapshots()
                .loadNewestAtOrBefore(Long.MAX_VALUE, InputStream::readAllBytes))
        .isEqualTo(chain.getPrefix(3));
    assertThat(directory.getSnapshots().loadNewestAtOrBefore(-1, _ -> {})).isNull();
    assertThat(BlockChain.readPositions(directory.getLog().newReader()))
        .isEqualTo(chain.getPositions());
  }
}

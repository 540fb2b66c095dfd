package dev.novara.platform.file;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class BlockDevicesTest {
  /** The result of makedev(259, 300). */
  private static final long DEVICE_NUMBER = 0x11032C;

  @TempDir private Path directory;

  @Test
  void aPartitionHasTheLargerLimitOfItsDisk() throws IOException {
    Path partition = Files.createDirectory(createDisk("nvme0n1", 4_096, 65_536).resolve("p1"));
    Files.writeString(partition.resolve("partition"), "1\n");

    assertThat(readUnitBytes(partition)).isEqualTo(65_536);
  }

  @Test
  void aStackedDeviceHasTheLargestUnitOfItsDisksAndNotItsChunkSize() throws IOException {
    Path array = createDisk("md0", 4_096, 524_288);
    Files.createSymbolicLink(array.resolve("slaves/sda"), createDisk("sda", 512, 512));
    Files.createSymbolicLink(array.resolve("slaves/sdb"), createDisk("sdb", 32_768, 4_096));

    assertThat(readUnitBytes(array)).isEqualTo(32_768);
  }

  @Test
  void aFileSystemWithoutABlockDeviceHasNoUnit() throws IOException {
    assertThat(BlockDevices.readWriteUnitBytes(directory, DEVICE_NUMBER)).isZero();
  }

  @Test
  void anAbsentDirectoryHasTheUnitOfItsParent() {
    assertThat(BlockDevices.readWriteUnitBytes(directory.resolve("absent/replica")))
        .isEqualTo(BlockDevices.readWriteUnitBytes(directory));
  }

  private long readUnitBytes(Path device) throws IOException {
    Files.createSymbolicLink(directory.resolve("259:300"), device);
    return BlockDevices.readWriteUnitBytes(directory, DEVICE_NUMBER);
  }

  private Path createDisk(String name, int physicalBytes, int minimumBytes) throws IOException {
    Path disk = directory.resolve(name);
    Files.createDirectories(disk.resolve("slaves"));
    Path queue = Files.createDirectory(disk.resolve("queue"));
    Files.writeString(queue.resolve("physical_block_size"), physicalBytes + "\n");
    Files.writeString(queue.resolve("minimum_io_size"), minimumBytes + "\n");
    return disk;
  }
}

package dev.novara.replica.storage;

import static dev.novara.replica.storage.disk.Disk.PAGE_BYTES;
import static java.nio.ByteOrder.LITTLE_ENDIAN;

import dev.novara.replica.storage.disk.Disk;
import dev.novara.simulator.disk.SimulatedDisk;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.stream.Stream;
import java.util.zip.CRC32C;
import org.agrona.concurrent.UnsafeBuffer;

/** Access to stored files by their documented layout, independent of the production parsers. */
public final class StoredBytes {
  private static final int GROUP_HEADER_BYTES = 68;
  private static final int SNAPSHOT_HEADER_BYTES = 32;

  private StoredBytes() {}

  /** Returns the files of the version 1 fixture, by name. */
  static SortedMap<String, byte[]> readFixture() {
    Path directory =
        Path.of(
            System.getProperty("novara.home", "."),
            "replica/src/test/resources/fixtures/replica-v1");
    var files = new TreeMap<String, byte[]>();
    try (Stream<Path> paths = Files.list(directory)) {
      for (Path path : paths.toList()) {
        files.put(path.getFileName().toString(), Files.readAllBytes(path));
      }
    } catch (IOException exception) {
      throw new UncheckedIOException(exception);
    }
    return files;
  }

  public static SortedMap<String, byte[]> readFiles(Disk disk) {
    var files = new TreeMap<String, byte[]>();
    for (String name : disk.listFiles()) {
      try (Disk.File file = disk.open(name, Disk.Mode.READ)) {
        var buffer = ByteBuffer.allocate((int) file.getSize());
        file.read(buffer, 0);
        files.put(name, buffer.array());
      }
    }
    return files;
  }

  public static SimulatedDisk createDisk(Map<String, byte[]> files) {
    var disk = new SimulatedDisk(1);
    files.forEach(
        (name, content) -> {
          try (Disk.File file = disk.open(name, Disk.Mode.CREATE)) {
            file.write(ByteBuffer.wrap(content), 0);
            file.flush();
          }
        });
    disk.syncDirectory();
    return disk;
  }

  /** Makes every checksum match, so that the parsers behind the checksums see the changed bytes. */
  static void updateChecksums(byte[] content) {
    var buffer = new UnsafeBuffer(content);
    for (int page = 0; page < content.length; page += PAGE_BYTES) {
      if (content[page + 6] == 'G') {
        int lengthMask = content[page + 7] == 4 ? 0xFFFFFF : -1;
        int blocksEnd = page + GROUP_HEADER_BYTES + (getInt(buffer, page + 56) & lengthMask);
        int block = page + GROUP_HEADER_BYTES;
        while (block < Math.min(blocksEnd, content.length - 8)
            && updateChecksum(buffer, block, block + 4, getInt(buffer, block + 4) - 4)) {
          block += getInt(buffer, block + 4);
        }
        updateChecksum(buffer, page + 64, blocksEnd, getInt(buffer, page + 60));
      } else if (content[page + 6] == 'S') {
        updateChecksum(
            buffer,
            page + 28,
            page + SNAPSHOT_HEADER_BYTES,
            getInt(buffer, page + 16) + getInt(buffer, page + 24));
      }
      if (content[page + 6] != 0) {
        updateChecksum(buffer, page, page + 4, buffer.getShort(page + 4, LITTLE_ENDIAN) - 4);
      }
    }
  }

  /** Returns false if the range is outside the buffer. */
  static boolean updateChecksum(UnsafeBuffer buffer, int checksumOffset, int offset, int length) {
    if (offset < 0 || length < 0 || length > buffer.capacity() - offset) {
      return false;
    }
    var crc = new CRC32C();
    crc.update(buffer.byteArray(), offset, length);
    buffer.putInt(checksumOffset, (int) crc.getValue(), LITTLE_ENDIAN);
    return true;
  }

  private static int getInt(UnsafeBuffer buffer, int offset) {
    return buffer.getInt(offset, LITTLE_ENDIAN);
  }
}

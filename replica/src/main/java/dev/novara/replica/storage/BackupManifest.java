package dev.novara.replica.storage;

import static java.nio.ByteOrder.LITTLE_ENDIAN;

import dev.novara.protocol.NovaraException;
import org.agrona.MutableDirectBuffer;
import org.jspecify.annotations.Nullable;

/**
 * Where a backup's log ends. Each segment names its predecessor, but nothing else names the last.
 *
 * <pre>
 *  0       record frame
 *  8  i64  sequence of the last segment
 * 16  i64  its size in bytes
 * 24  i64  last block index
 * </pre>
 */
record BackupManifest(long lastSequence, long lastSegmentBytes, long lastBlockIndex) {
  private static final int BYTES = 32;

  /** Returns null for a replica's own directory, or a backup of release 0.2.0. */
  static @Nullable BackupManifest read(Disk disk) {
    if (!disk.listFiles().contains(FileNames.MANIFEST)) {
      return null;
    }
    try (Disk.File file = disk.open(FileNames.MANIFEST, Disk.Mode.READ);
        var buffer = new PageBuffer(disk, Disk.PAGE_BYTES)) {
      buffer.read(file, 0, Disk.PAGE_BYTES);
      MutableDirectBuffer bytes = buffer.getBytes();
      if (!RecordFrame.isIntact(bytes, 0, RecordFrame.Type.MANIFEST, BYTES)) {
        throw new NovaraException("the manifest of " + disk.getLocation() + " is damaged");
      }
      return new BackupManifest(
          bytes.getLong(8, LITTLE_ENDIAN),
          bytes.getLong(16, LITTLE_ENDIAN),
          bytes.getLong(24, LITTLE_ENDIAN));
    }
  }

  void write(Disk disk) {
    disk.delete(FileNames.MANIFEST);
    try (Disk.File file = disk.open(FileNames.MANIFEST, Disk.Mode.CREATE);
        var buffer = new PageBuffer(disk, Disk.PAGE_BYTES)) {
      MutableDirectBuffer bytes = buffer.getBytes();
      bytes.setMemory(0, Disk.PAGE_BYTES, (byte) 0);
      bytes.putLong(8, lastSequence, LITTLE_ENDIAN);
      bytes.putLong(16, lastSegmentBytes, LITTLE_ENDIAN);
      bytes.putLong(24, lastBlockIndex, LITTLE_ENDIAN);
      RecordFrame.seal(bytes, RecordFrame.Type.MANIFEST, BYTES);
      buffer.write(file, 0, Disk.PAGE_BYTES);
      file.flush();
    }
    disk.syncDirectory();
  }
}

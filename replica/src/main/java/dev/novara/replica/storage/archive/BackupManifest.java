package dev.novara.replica.storage.archive;

import static java.nio.ByteOrder.LITTLE_ENDIAN;

import dev.novara.replica.storage.ReplicaMetadata;
import dev.novara.replica.storage.disk.Disk;
import dev.novara.replica.storage.disk.FileNames;
import dev.novara.replica.storage.disk.PageBuffer;
import dev.novara.replica.storage.disk.RecordFrame;
import dev.novara.replica.storage.log.LogDamageException;
import java.util.OptionalLong;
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
 * 32  i64  from version 3: the block through which a restore keeps the log
 * </pre>
 */
public record BackupManifest(
    long lastSequence, long lastSegmentBytes, long lastBlockIndex, OptionalLong finalBlockIndex) {
  /** A replica raises the revision of its metadata, so only a copy has this one with a log. */
  static final long COPY_REVISION = 1;

  private static final int BYTES = 40;
  private static final int VERSION_2_BYTES = 32;

  /** Returns null for a replica's own directory, or a backup of release 0.2.0. */
  public static @Nullable BackupManifest read(Disk disk) {
    ReplicaMetadata.StoredCopies stored = ReplicaMetadata.readCopies(disk);
    // A replica that was started on a backup has left the manifest behind.
    if (!disk.listFiles().contains(FileNames.MANIFEST)
        || (stored != null && stored.newest().revision() != COPY_REVISION)) {
      return null;
    }
    try (Disk.File file = disk.open(FileNames.MANIFEST, Disk.Mode.READ);
        var buffer = new PageBuffer(disk, Disk.PAGE_BYTES)) {
      buffer.getBytes().setMemory(0, Disk.PAGE_BYTES, (byte) 0);
      buffer.read(file, 0, Disk.PAGE_BYTES);
      MutableDirectBuffer bytes = buffer.getBytes();
      boolean hasFinalBlock = RecordFrame.getVersion(bytes, 0) > 2;
      if (!RecordFrame.isIntact(
          bytes, 0, RecordFrame.Type.MANIFEST, hasFinalBlock ? BYTES : VERSION_2_BYTES)) {
        throw new LogDamageException("the manifest of " + disk.getLocation() + " is damaged");
      }
      return new BackupManifest(
          bytes.getLong(8, LITTLE_ENDIAN),
          bytes.getLong(16, LITTLE_ENDIAN),
          bytes.getLong(24, LITTLE_ENDIAN),
          hasFinalBlock ? OptionalLong.of(bytes.getLong(32, LITTLE_ENDIAN)) : OptionalLong.empty());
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
      bytes.putLong(32, finalBlockIndex.orElseThrow(), LITTLE_ENDIAN);
      RecordFrame.seal(bytes, RecordFrame.Type.MANIFEST, BYTES);
      buffer.write(file, 0, Disk.PAGE_BYTES);
      file.flush();
    }
    disk.syncDirectory();
  }
}

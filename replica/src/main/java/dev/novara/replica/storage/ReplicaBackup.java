package dev.novara.replica.storage;

import dev.novara.protocol.NovaraException;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Copies a replica's log and snapshots, without its archive, and verifies the copy. */
public final class ReplicaBackup {
  private static final int CHUNK_BYTES = 1 << 20;

  private ReplicaBackup() {}

  /** Copies a directory whose replica may be running, and returns the last step of the copy. */
  public static long createBackup(Disk replica, Disk backup) {
    return copyDirectory(replica, backup, readMetadata(replica).identity());
  }

  /** Makes a backup of any replica of the cluster the directory of {@code identity}. */
  public static long restoreBackup(Disk backup, Disk replica, ReplicaIdentity identity) {
    ReplicaIdentity stored = readMetadata(backup).identity();
    if (stored.clusterId() != identity.clusterId() || !stored.venue().equals(identity.venue())) {
      throw new NovaraException(
          "%s belongs to %s, but the keys and the configuration have %s"
              .formatted(backup.getLocation(), stored, identity));
    }
    return copyDirectory(backup, replica, identity);
  }

  private static long copyDirectory(Disk source, Disk target, ReplicaIdentity identity) {
    try (var _ = target.acquireLock()) {
      if (ReplicaDirectory.hasReplicaState(target)) {
        throw new NovaraException(target.getLocation() + " already holds a replica's files");
      }
      try {
        copyFiles(source, target, identity);
        DirectoryInspection inspection = DirectoryInspection.inspect(target);
        if (!inspection.defects().isEmpty()) {
          throw new NovaraException(
              "the copy of %s is not intact: %s"
                  .formatted(source.getLocation(), inspection.defects().getFirst()));
        }
        return inspection.log().lastStep();
      } catch (NovaraException exception) {
        FileNames.listStateFiles(target).reversed().forEach(target::delete);
        throw exception;
      }
    }
  }

  /**
   * The order keeps the copy of a running replica consistent: the log reaches each snapshot, a
   * segment is complete if its successor is not empty, and the promise covers the log's epochs.
   */
  private static void copyFiles(Disk source, Disk target, ReplicaIdentity identity) {
    for (String suffix : List.of(FileNames.SNAPSHOT_SUFFIX, FileNames.SEGMENT_SUFFIX)) {
      for (long number : FileNames.listNumbers(source, suffix).reversed()) {
        copyFileIfPresent(source, target, FileNames.formatName(number, suffix));
      }
    }
    MetadataRecord stored = readMetadata(source);
    target.syncDirectory();
    ReplicaMetadata.createFile(
        target,
        new MetadataRecord(
            1,
            identity,
            stored.promisedEpoch(),
            stored.promisedCandidateId(),
            false,
            stored.hasLog()));
  }

  private static void copyFileIfPresent(Disk source, Disk target, String name) {
    Disk.File input = openIfPresent(source, name);
    if (input == null) {
      return;
    }
    try (input;
        Disk.File output = target.open(name, Disk.Mode.CREATE);
        var buffer = new PageBuffer(source, CHUNK_BYTES)) {
      long sizeBytes = input.getSize() / Disk.PAGE_BYTES * Disk.PAGE_BYTES;
      for (long position = 0; position < sizeBytes; position += CHUNK_BYTES) {
        int length = (int) Math.min(CHUNK_BYTES, sizeBytes - position);
        buffer.write(output, position, buffer.read(input, position, length));
      }
      output.flush();
    }
  }

  /** A running replica deletes redundant snapshots. The inspection finds any file that matters. */
  private static Disk.@Nullable File openIfPresent(Disk source, String name) {
    try {
      return source.open(name, Disk.Mode.READ);
    } catch (DiskFailureException exception) {
      if (source.listFiles().contains(name)) {
        throw exception;
      }
      return null;
    }
  }

  private static MetadataRecord readMetadata(Disk disk) {
    ReplicaMetadata.StoredCopies stored = ReplicaMetadata.readCopies(disk);
    if (stored == null) {
      throw new NovaraException(disk.getLocation() + " has no valid metadata");
    }
    if (stored.newest().isEmpty()) {
      throw new NovaraException(
          disk.getLocation() + " belongs to a replica that has not caught up");
    }
    return stored.newest();
  }
}

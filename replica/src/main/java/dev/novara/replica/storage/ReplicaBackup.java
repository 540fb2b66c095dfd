package dev.novara.replica.storage;

import dev.novara.protocol.Incarnations;
import dev.novara.protocol.NovaraException;
import java.util.List;
import java.util.function.Supplier;
import org.agrona.concurrent.NanoClock;
import org.jspecify.annotations.Nullable;

/** Copies a replica's log and snapshots, without its archive, and verifies the copy. */
public final class ReplicaBackup {
  /**
   * What a backup holds. A restore ends at the final block.
   *
   * @param recordsFinality false for format version 1, whose blocks are all taken as final
   */
  public record Contents(
      long finalBlockIndex, long finalStep, long lastStep, boolean recordsFinality) {}

  private static final int CHUNK_BYTES = 1 << 20;

  /** A replica raises the revision of its metadata, so only a copy has this one with a log. */
  private static final long FIRST_REVISION = 1;

  private ReplicaBackup() {}

  /** Copies a directory whose replica may be running. */
  public static Contents createBackup(Disk replica, Disk backup) {
    ReplicaIdentity identity = readMetadata(replica).identity();
    return writeDirectory(
        backup,
        () -> {
          copyFiles(replica, backup);
          // It is read after the log, so that the promise covers the log's epochs.
          MetadataRecord stored = readMetadata(replica);
          createMetadata(backup, identity, stored.promisedEpoch(), stored.hasLog());
          BackupManifest manifest =
              BackupVerifier.verifyFiles(backup, false, "the copy of " + replica.getLocation());
          SegmentChain.read(backup)
              .unusedSequences()
              .forEach(sequence -> backup.delete(FileNames.formatSegmentName(sequence)));
          manifest.write(backup);
          return readContents(backup);
        });
  }

  /**
   * Makes the final steps of a backup of any replica the directory of {@code identity}, in the next
   * generation of epochs. Returns the contents of the backup.
   */
  public static Contents restoreBackup(
      Disk backup,
      Disk replica,
      ReplicaIdentity identity,
      StorageSettings settings,
      NanoClock clock) {
    MetadataRecord stored = readMetadata(backup);
    if (stored.identity().clusterId() != identity.clusterId()
        || !stored.identity().venue().equals(identity.venue())) {
      throw new NovaraException(
          "%s belongs to %s, but the keys and the configuration have %s"
              .formatted(backup.getLocation(), stored.identity(), identity));
    }
    int promise =
        Incarnations.getInitialPromise(Incarnations.getGeneration(stored.promisedEpoch()) + 1);
    BackupVerifier.verifyFiles(backup, stored.revision() == FIRST_REVISION, backup.getLocation());
    return writeDirectory(
        replica,
        () -> {
          copyFiles(backup, replica);
          Contents contents = readContents(backup);
          truncateLog(replica, contents.finalBlockIndex, settings, clock);
          createMetadata(replica, identity, promise, true);
          String location = "the copy of " + backup.getLocation();
          long lastBlockIndex =
              BackupVerifier.verifyFiles(replica, true, location).lastBlockIndex();
          if (lastBlockIndex != contents.finalBlockIndex) {
            throw new NovaraException(
                "%s ends at block %d, expected %d"
                    .formatted(location, lastBlockIndex, contents.finalBlockIndex));
          }
          return contents;
        });
  }

  private static Contents writeDirectory(Disk target, Supplier<Contents> writer) {
    try (var _ = target.acquireLock()) {
      if (ReplicaDirectory.hasReplicaState(target)) {
        throw new NovaraException(target.getLocation() + " already holds a replica's files");
      }
      target.delete(FileNames.MANIFEST);
      try {
        return writer.get();
      } catch (NovaraException exception) {
        FileNames.listStateFiles(target).reversed().forEach(target::delete);
        throw exception;
      }
    }
  }

  private static Contents readContents(Disk disk) {
    var log = new StoredLog(disk);
    LogPrefix snapshot = log.openSnapshots().findNewestPrefix();
    LogPrefix end = findIntactLog(disk).end();
    long lastBlockIndex = end.position().blockIndex();
    boolean recordsFinality = log.recordsFinality() || lastBlockIndex == 0;
    long finalBlockIndex =
        recordsFinality
            ? Math.max(
                Math.min(log.findFinalBlockIndex(), lastBlockIndex),
                end.history()
                    .findLastCommonBlock(
                        lastBlockIndex, snapshot.history(), snapshot.position().blockIndex()))
            : lastBlockIndex;
    finalBlockIndex = Math.max(finalBlockIndex, log.getBase().blockIndex());
    return new Contents(
        finalBlockIndex,
        log.findLastStepOfBlock(finalBlockIndex),
        end.position().lastStep(),
        recordsFinality);
  }

  /** Reads only the last segment: the caller has verified the others. */
  private static LogRecovery findIntactLog(Disk disk) {
    return LogRecovery.findIntactPrefix(disk, Long.MAX_VALUE, 0);
  }

  /** Ends the log with {@code finalBlockIndex}, and records that block as final. */
  private static void truncateLog(
      Disk disk, long finalBlockIndex, StorageSettings settings, NanoClock clock) {
    var log = new BlockLog(disk, findIntactLog(disk), settings, clock);
    try {
      boolean hasOmittedBlocks = log.getFlushedBlockIndex() > finalBlockIndex;
      log.truncate(finalBlockIndex);
      log.advanceFinalBlockIndex(finalBlockIndex);
      log.sealTail();
      log.getMaintenance().completeCleanup();
      if (hasOmittedBlocks) {
        // Otherwise they would return with any damage to the start of the new segment.
        log.getMaintenance().eraseTruncatedBlocks();
      }
    } finally {
      log.closeFiles();
    }
  }

  /**
   * The order keeps the copy of a running replica consistent: the log reaches each snapshot, and a
   * segment is complete if its successor is not empty.
   */
  private static void copyFiles(Disk source, Disk target) {
    for (String suffix : List.of(FileNames.SNAPSHOT_SUFFIX, FileNames.SEGMENT_SUFFIX)) {
      for (long number : FileNames.listNumbers(source, suffix).reversed()) {
        copyFileIfPresent(source, target, FileNames.formatName(number, suffix));
      }
    }
    target.syncDirectory();
  }

  private static void createMetadata(
      Disk disk, ReplicaIdentity identity, int promisedEpoch, boolean hasLog) {
    ReplicaMetadata.createFile(
        disk, new MetadataRecord(FIRST_REVISION, identity, promisedEpoch, 0, false, hasLog));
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

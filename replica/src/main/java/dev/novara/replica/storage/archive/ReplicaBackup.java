package dev.novara.replica.storage.archive;

import dev.novara.protocol.Incarnations;
import dev.novara.protocol.Limits;
import dev.novara.protocol.NovaraException;
import dev.novara.protocol.RestoreIds;
import dev.novara.protocol.block.BlockHeader;
import dev.novara.protocol.block.LogPosition;
import dev.novara.replica.storage.DirectoryInspection;
import dev.novara.replica.storage.DirectoryInspector;
import dev.novara.replica.storage.MetadataRecord;
import dev.novara.replica.storage.RecoveryReport;
import dev.novara.replica.storage.ReplicaIdentity;
import dev.novara.replica.storage.ReplicaMetadata;
import dev.novara.replica.storage.StorageSettings;
import dev.novara.replica.storage.StoredLog;
import dev.novara.replica.storage.disk.Disk;
import dev.novara.replica.storage.disk.DiskFailureException;
import dev.novara.replica.storage.disk.FileNames;
import dev.novara.replica.storage.disk.PageBuffer;
import dev.novara.replica.storage.log.BlockLog;
import dev.novara.replica.storage.log.GroupHeader;
import dev.novara.replica.storage.log.LogBounds;
import dev.novara.replica.storage.log.LogContinuation;
import dev.novara.replica.storage.log.LogPrefix;
import dev.novara.replica.storage.log.LogReader;
import dev.novara.replica.storage.log.LogRecovery;
import dev.novara.replica.storage.log.Segment;
import dev.novara.replica.storage.log.SegmentChain;
import dev.novara.replica.storage.log.SegmentReader;
import dev.novara.replica.storage.snapshot.SnapshotStore;
import java.security.SecureRandom;
import java.util.ArrayDeque;
import java.util.List;
import java.util.OptionalLong;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.agrona.CloseHelper;
import org.agrona.concurrent.NanoClock;
import org.jspecify.annotations.Nullable;

/** Copies a replica's log and snapshots, without its archive, and verifies the copy. */
public final class ReplicaBackup {
  /** What a backup holds. A restore ends at the final block. */
  public record Contents(long finalBlockIndex, long finalStep, long lastStep) {}

  /** The replica that wrote a directory, and the epoch that it has promised. */
  public record Origin(ReplicaIdentity identity, int promisedEpoch) {}

  /**
   * A directory to restore.
   *
   * @param randomValue the source of the directory's entry in the {@link RestoreIds restore id}
   */
  public record Target(Disk disk, ReplicaIdentity identity, long randomValue) {
    public Target(Disk disk, ReplicaIdentity identity) {
      this(disk, identity, new SecureRandom().nextLong());
    }
  }

  /**
   * What the replicas, or the directories of stopped ones, showed when a backup began.
   *
   * @param finalBlockIndex a block that the copied replica reported as final, or 0
   * @param minFinalStep the copy must be final through this step
   * @param maxFinalStep the copy must not be final beyond this step; empty if no quorum showed its
   *     log
   */
  public record Finality(long finalBlockIndex, long minFinalStep, OptionalLong maxFinalStep) {
    /** No replica answered. */
    public static final Finality UNKNOWN = new Finality(0, 0, OptionalLong.empty());
  }

  private static final int CHUNK_BYTES = 1 << 20;

  private ReplicaBackup() {}

  /** Refuses a directory without valid metadata, or of a replica that has lost state. */
  public static Origin readOrigin(Disk disk) {
    MetadataRecord stored = readMetadata(disk);
    return new Origin(stored.identity(), stored.promisedEpoch());
  }

  /** Returns whether {@code disk} holds what a killed restore can leave. No replica has used it. */
  public static boolean hasRestoreResidue(Disk disk) {
    return isInterrupted(disk) || isUnusedCopy(disk);
  }

  /** Returns whether a backup or restore into {@code disk} was killed, and may be repeated. */
  public static boolean isInterrupted(Disk disk) {
    return disk.listFiles().contains(FileNames.INCOMPLETE);
  }

  /** Copies a directory whose replica may be running. Refuses if a final step may be lacking. */
  public static Contents createBackup(Disk replica, Disk backup, Finality finality) {
    return FileNames.retryAfterRemoval(replica, () -> copyReplica(replica, backup, finality));
  }

  private static Contents copyReplica(Disk replica, Disk backup, Finality finality) {
    checkIsComplete(replica);
    ReplicaIdentity identity = readMetadata(replica).identity();
    return writeDirectories(
        List.of(backup),
        () -> {
          List<Segment> segments = SegmentChain.read(replica).segments();
          String defect = BackupVerifier.findDefect(replica, segments, Long.MAX_VALUE);
          if (defect != null) {
            throw new DamagedFilesException(replica.getLocation() + " is not intact: " + defect);
          }
          copyFiles(replica, backup);
          // It is read after the log, so that the promise covers the log's epochs.
          MetadataRecord stored = readMetadata(replica);
          createMetadata(
              backup, identity, stored.promisedEpoch(), stored.restoreId(), stored.hasLog());
          DirectoryInspection.Log verified =
              BackupVerifier.verifyFiles(backup, "the copy of " + replica.getLocation()).log();
          SegmentChain.read(backup)
              .unusedSequences()
              .forEach(sequence -> backup.delete(FileNames.formatSegmentName(sequence)));
          Contents contents = readContents(backup, verified, finality.finalBlockIndex);
          checkFinality(contents, finality, replica.getLocation());
          long lastSequence = LogBounds.measure(backup).lastSequence();
          new BackupManifest(
                  lastSequence,
                  lastSequence == 0 ? 0 : BackupVerifier.getSize(backup, lastSequence),
                  verified.lastBlockIndex(),
                  OptionalLong.of(contents.finalBlockIndex))
              .write(backup);
          return contents;
        });
  }

  /**
   * Makes the final steps of a backup of any replica the directories of {@code targets}, in the
   * next generation of epochs. It creates all or none, and returns what it kept.
   *
   * @param keptStep the operator's choice of the last step; needed if that is undecided
   */
  public static Contents restoreBackup(
      Disk backup,
      List<Target> targets,
      OptionalLong keptStep,
      StorageSettings settings,
      NanoClock clock) {
    checkIsComplete(backup);
    MetadataRecord stored = readNewestMetadata(backup);
    for (Target target : targets) {
      if (stored.identity().clusterId() != target.identity.clusterId()
          || !stored.identity().venue().equals(target.identity.venue())) {
        throw new NovaraException(
            "%s belongs to %s, but the keys and the configuration have %s"
                .formatted(backup.getLocation(), stored.identity(), target.identity));
      }
    }
    int promise = Incarnations.getInitialPromise(getNextGeneration(stored));
    DirectoryInspection verified = BackupVerifier.verifyFiles(backup, backup.getLocation());
    LogPrefix snapshot = findSnapshotAfterLog(backup, verified);
    LogContinuation continuation = findContinuation(backup, verified);
    LogPosition recoveredEnd = continuation.readBlocks(_ -> {});
    Contents contents =
        chooseContents(backup, verified.log(), recoveredEnd, keptStep, stored.isEmpty());
    LogPosition end =
        contents.finalBlockIndex == recoveredEnd.blockIndex()
            ? recoveredEnd
            : new StoredLog(backup).findPosition(contents.finalBlockIndex);
    List<Target> remaining =
        targets.stream().filter(target -> !isRestored(target, promise, end)).toList();
    return writeDirectories(
        remaining.stream().map(Target::disk).toList(),
        () -> {
          for (Target target : remaining) {
            LogRecovery copiedLog = copyLog(backup, target.disk, snapshot);
            completeLog(
                target.disk, copiedLog, continuation, contents.finalBlockIndex, settings, clock);
            long restoreId =
                RestoreIds.createEntry(target.identity.replicaIndex(), target.randomValue);
            createMetadata(target.disk, target.identity, promise, restoreId, true);
            String location = "the copy of " + backup.getLocation();
            DirectoryInspection.Log log = BackupVerifier.verifyFiles(target.disk, location).log();
            if (log.lastBlockIndex() != contents.finalBlockIndex
                || log.lastStep() != contents.finalStep) {
              throw new NovaraException(
                  "%s ends at block %d and step %d, expected block %d and step %d"
                      .formatted(
                          location,
                          log.lastBlockIndex(),
                          log.lastStep(),
                          contents.finalBlockIndex,
                          contents.finalStep));
            }
          }
          return contents;
        });
  }

  /** Returns the generation of epochs that a restore of {@code backup} starts. */
  public static int readRestoredGeneration(Disk backup) {
    return getNextGeneration(readNewestMetadata(backup));
  }

  private static int getNextGeneration(MetadataRecord stored) {
    return Incarnations.getGeneration(stored.promisedEpoch()) + 1;
  }

  /** A repair truncates the log before a damaged block, and keeps the later snapshots. */
  private static @Nullable LogPrefix findSnapshotAfterLog(Disk disk, DirectoryInspection verified) {
    long blockIndex =
        verified.snapshots().isEmpty() ? 0 : verified.snapshots().getLast().blockIndex();
    if (blockIndex <= verified.log().lastBlockIndex()) {
      return null;
    }
    LogPrefix snapshot = new StoredLog(disk).openSnapshots().findNewestPrefix();
    checkReadsAgree(disk, "newest snapshot", blockIndex, snapshot.position().blockIndex());
    return snapshot;
  }

  /** Returns what a restore adds to the log of a directory with the empty flag. */
  public static LogContinuation findContinuation(Disk disk, DirectoryInspection verified) {
    DirectoryInspection.Metadata metadata = verified.metadata();
    if (metadata == null || !metadata.isEmpty()) {
      return LogContinuation.NONE;
    }
    LogPrefix snapshot = findSnapshotAfterLog(disk, verified);
    return LogContinuation.findAfter(
        disk, snapshot == null ? findIntactLog(disk).end() : snapshot, metadata.promisedEpoch());
  }

  /** With a {@code snapshotAfterLog}, no segment is copied, and the log continues after it. */
  private static LogRecovery copyLog(
      Disk source, Disk target, @Nullable LogPrefix snapshotAfterLog) {
    if (snapshotAfterLog == null) {
      copyFiles(source, target);
      return findIntactLog(target);
    }
    copySnapshots(source, target);
    target.syncDirectory();
    return new LogRecovery(SegmentChain.read(target), 0, snapshotAfterLog, RecoveryReport.INTACT);
  }

  /** A restore that was killed while it deleted its markers has completed some directories. */
  private static boolean isRestored(Target target, int promise, LogPosition end) {
    Disk disk = target.disk;
    try (var _ = disk.acquireLock()) {
      return isUnusedCopy(disk)
          && !isInterrupted(disk)
          && readOrigin(disk).equals(new Origin(target.identity, promise))
          && new StoredLog(disk).findEnd().equals(end)
          && DirectoryInspector.inspectLog(disk).defects().isEmpty();
    }
  }

  private static boolean isUnusedCopy(Disk disk) {
    ReplicaMetadata.StoredCopies stored = ReplicaMetadata.readCopies(disk);
    return stored != null
        && stored.newest().revision() == BackupManifest.COPY_REVISION
        && stored.newest().hasLog();
  }

  private static void checkIsComplete(Disk disk) {
    if (isInterrupted(disk)) {
      throw new NovaraException(
          disk.getLocation() + " is not intact: " + DirectoryInspector.INTERRUPTION_DEFECT);
    }
  }

  private static void checkFinality(Contents contents, Finality finality, String location) {
    String advice = "start the cluster and repeat the backup, or copy the directory as it is";
    if (finality.maxFinalStep.isEmpty()) {
      throw new NovaraException(
          "%s is final through step %d, but may lack later steps: fewer than %d replicas are synced, and too few others answer or have an intact directory on this host; %s"
              .formatted(location, contents.finalStep, Limits.QUORUM_SIZE, advice));
    }
    if (contents.finalStep < finality.minFinalStep) {
      throw new NovaraException(
          "%s has not caught up: it is final through step %d, but the other replicas have step %d%s"
              .formatted(
                  location,
                  contents.finalStep,
                  finality.minFinalStep,
                  contents.lastStep < finality.minFinalStep
                      ? "; back up another replica"
                      : "; " + describeUndecidedSteps(contents, "it") + "; " + advice));
    }
    if (contents.finalStep > finality.maxFinalStep.getAsLong()) {
      throw new NovaraException(
          "%s is final through step %d, but the other replicas only through step %d"
              .formatted(location, contents.finalStep, finality.maxFinalStep.getAsLong()));
    }
  }

  /** One disk cannot show whether its last blocks reached a quorum, or were revoked. */
  private static Contents chooseContents(
      Disk backup,
      DirectoryInspection.Log verified,
      LogPosition recoveredEnd,
      OptionalLong keptStep,
      boolean hasEmptyFlag) {
    BackupManifest manifest = BackupManifest.read(backup);
    OptionalLong decidedIndex =
        manifest == null ? OptionalLong.empty() : manifest.finalBlockIndex();
    Contents contents =
        recoveredEnd.blockIndex() > verified.lastBlockIndex()
            ? new Contents(
                recoveredEnd.blockIndex(), recoveredEnd.lastStep(), recoveredEnd.lastStep())
            : readContents(backup, verified, decidedIndex.orElse(0));
    if (hasEmptyFlag && contents.lastStep == 0) {
      throw new NovaraException(describeEmptyFlag(backup));
    }
    // A start also stores the flag in a directory from before a restore, which can be the last
    // copy.
    if (hasEmptyFlag && keptStep.isEmpty()) {
      throw new NovaraException(
          "%s, so it may lack later final steps; if no other copy has more, choose with --keep-through-step, from %d to %d"
              .formatted(describeEmptyFlag(backup), contents.finalStep, contents.lastStep));
    }
    if (keptStep.isEmpty() && decidedIndex.isEmpty() && contents.lastStep > contents.finalStep) {
      throw new NovaraException(
          "%s; 'novara export %s --from %d' prints them; choose with --keep-through-step, from %d to %d"
              .formatted(
                  describeUndecidedSteps(contents, backup.getLocation()),
                  backup.getLocation(),
                  contents.finalStep + 1,
                  contents.finalStep,
                  contents.lastStep));
    }
    long step = keptStep.orElse(contents.finalStep);
    if (step < contents.finalStep || step > contents.lastStep) {
      throw new NovaraException(
          "--keep-through-step must be from %d, the last step known to be final, to %d, the last stored step, but is %d"
              .formatted(contents.finalStep, contents.lastStep, step));
    }
    if (step == contents.finalStep) {
      return contents;
    }
    try (LogReader reader = new StoredLog(backup).newReader()) {
      BlockHeader block = reader.seekStep(step) ? reader.readFlushedBlock() : null;
      if (block == null) {
        throw new NovaraException(backup.getLocation() + " has no readable step " + step);
      }
      if (block.getLastStep() != step) {
        throw new NovaraException(
            "steps %d to %d are one block, which is final as a whole or not at all: --keep-through-step must be %d or %d"
                .formatted(
                    block.getFirstStep(),
                    block.getLastStep(),
                    block.getFirstStep() - 1,
                    block.getLastStep()));
      }
      return new Contents(block.getBlockIndex(), step, contents.lastStep);
    }
  }

  private static String describeUndecidedSteps(Contents contents, String location) {
    return "%s does not show whether steps %d to %d became final or were revoked"
        .formatted(location, contents.finalStep + 1, contents.lastStep);
  }

  /** A marker file stays in each target until all are complete, so that a kill leaves no doubt. */
  private static Contents writeDirectories(List<Disk> targets, Supplier<Contents> writer) {
    var locks = new ArrayDeque<Disk.Lock>();
    try {
      for (Disk target : targets) {
        locks.push(target.acquireLock());
        List<String> names = listCopiedFiles(target);
        if (!names.isEmpty() && !isInterrupted(target)) {
          throw new NovaraException(
              "%s already holds a replica's files, or others with their names, such as '%s'"
                  .formatted(target.getLocation(), names.getFirst()));
        }
      }
      Contents contents;
      try {
        targets.forEach(ReplicaBackup::prepareTarget);
        contents = writer.get();
      } catch (NovaraException exception) {
        try {
          targets.forEach(ReplicaBackup::deleteCopiedFiles);
          deleteMarkers(targets);
        } catch (NovaraException cleanupFailure) {
          exception.addSuppressed(cleanupFailure);
        }
        throw exception;
      }
      deleteMarkers(targets);
      return contents;
    } finally {
      CloseHelper.closeAll(locks);
    }
  }

  private static void prepareTarget(Disk target) {
    deleteCopiedFiles(target);
    if (!isInterrupted(target)) {
      target.open(FileNames.INCOMPLETE, Disk.Mode.CREATE).close();
    }
    target.syncDirectory();
  }

  private static void deleteMarkers(List<Disk> targets) {
    // Otherwise a power loss could keep a marker's deletion, and undo an earlier one.
    targets.forEach(Disk::syncDirectory);
    targets.forEach(target -> target.delete(FileNames.INCOMPLETE));
    targets.forEach(Disk::syncDirectory);
  }

  private static void deleteCopiedFiles(Disk target) {
    listCopiedFiles(target).forEach(target::delete);
  }

  /** Returns the files whose names a backup or restore uses, in the order of their deletion. */
  private static List<String> listCopiedFiles(Disk target) {
    return Stream.concat(
            FileNames.listStateFiles(target).reversed().stream(),
            target.listFiles().stream()
                .filter(
                    name ->
                        name.equals(FileNames.MANIFEST)
                            || name.equals(FileNames.METADATA + FileNames.TEMPORARY_SUFFIX)
                            || name.endsWith(
                                FileNames.SEGMENT_SUFFIX + FileNames.TEMPORARY_SUFFIX)))
        .toList();
  }

  /** {@code confirmedIndex} is a block that is known to be final from another source. */
  private static Contents readContents(
      Disk disk, DirectoryInspection.Log verified, long confirmedIndex) {
    var log = new StoredLog(disk);
    LogPosition end = findIntactLog(disk).end().position();
    checkReadsAgree(disk, "log", verified.lastBlockIndex(), end.blockIndex());
    long finalBlockIndex =
        Math.clamp(
            Math.max(log.findKnownFinalBlockIndex(), confirmedIndex),
            log.getBase().blockIndex(),
            end.blockIndex());
    return new Contents(finalBlockIndex, log.findLastStepOfBlock(finalBlockIndex), end.lastStep());
  }

  private static void checkReadsAgree(
      Disk disk, String subject, long firstIndex, long secondIndex) {
    if (firstIndex != secondIndex) {
      throw new NovaraException(
          "two reads of %s differ: its %s ended at block %d, and then at block %d; check its disk"
              .formatted(disk.getLocation(), subject, firstIndex, secondIndex));
    }
  }

  /** Reads only the last segment: the caller has verified the others. */
  private static LogRecovery findIntactLog(Disk disk) {
    return LogRecovery.findIntactPrefix(disk, Long.MAX_VALUE, 0);
  }

  /** Ends the log with {@code finalBlockIndex}, and records that block as final. */
  private static void completeLog(
      Disk disk,
      LogRecovery copiedLog,
      LogContinuation continuation,
      long finalBlockIndex,
      StorageSettings settings,
      NanoClock clock) {
    var log = new BlockLog(disk, copiedLog, settings, clock);
    try {
      continuation.readBlocks(block -> appendBlock(log, block));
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

  private static void appendBlock(BlockLog log, BlockHeader block) {
    while (!log.append(block.getBuffer(), block.getOffset(), block.getLength())) {
      log.flush();
    }
  }

  /**
   * The order keeps the copy of a running replica consistent: the log reaches each snapshot, and a
   * segment is complete if its successor is not empty.
   */
  private static void copyFiles(Disk source, Disk target) {
    copySnapshots(source, target);
    LogBounds bounds = readNewestMetadata(source).bounds();
    for (long sequence : FileNames.listNumbers(source, FileNames.SEGMENT_SUFFIX).reversed()) {
      // A running replica fills the reserve, so a copy of it could have zeros between two groups.
      boolean mayBeActive = bounds.hasReserve() && sequence >= bounds.lastSequence();
      long maxBytes = mayBeActive ? findEndOfGroups(source, sequence) : Long.MAX_VALUE;
      copyFileIfPresent(source, target, FileNames.formatSegmentName(sequence), maxBytes);
    }
    target.syncDirectory();
  }

  private static void copySnapshots(Disk source, Disk target) {
    for (long blockIndex : FileNames.listNumbers(source, FileNames.SNAPSHOT_SUFFIX).reversed()) {
      copyFileIfPresent(source, target, SnapshotStore.formatName(blockIndex), Long.MAX_VALUE);
    }
  }

  private static long findEndOfGroups(Disk disk, long sequence) {
    try (var reader = new SegmentReader(disk, null)) {
      GroupHeader group = reader.findLastGroup(sequence);
      return group == null ? 0 : group.getNextGroupPosition();
    }
  }

  private static void createMetadata(
      Disk disk, ReplicaIdentity identity, int promisedEpoch, long restoreId, boolean hasLog) {
    ReplicaMetadata.createFile(
        disk,
        new MetadataRecord(
                BackupManifest.COPY_REVISION, identity, promisedEpoch, restoreId, false, hasLog)
            .withBounds(LogBounds.measure(disk)));
  }

  private static void copyFileIfPresent(Disk source, Disk target, String name, long maxBytes) {
    Disk.File input = openIfPresent(source, name);
    if (input == null) {
      return;
    }
    try (input;
        Disk.File output = target.open(name, Disk.Mode.CREATE);
        var buffer = new PageBuffer(source, CHUNK_BYTES)) {
      long sizeBytes = Math.min(maxBytes, input.getSize()) / Disk.PAGE_BYTES * Disk.PAGE_BYTES;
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
    MetadataRecord stored = readNewestMetadata(disk);
    if (stored.isEmpty()) {
      throw new NovaraException(describeEmptyFlag(disk));
    }
    return stored;
  }

  private static MetadataRecord readNewestMetadata(Disk disk) {
    ReplicaMetadata.StoredCopies stored = ReplicaMetadata.readCopies(disk);
    if (stored == null) {
      throw new NovaraException(disk.getLocation() + " has no valid metadata");
    }
    return stored.newest();
  }

  private static String describeEmptyFlag(Disk disk) {
    return disk.getLocation() + " belongs to a replica that has not caught up";
  }
}

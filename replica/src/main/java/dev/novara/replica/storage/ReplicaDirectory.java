package dev.novara.replica.storage;

import dev.novara.consensus.log.LogEnd;
import dev.novara.protocol.NovaraException;
import dev.novara.protocol.block.LogPosition;
import dev.novara.replica.storage.RecoveryReport.Outcome;
import dev.novara.replica.storage.archive.ArchiveFailureException;
import dev.novara.replica.storage.archive.LogArchive;
import dev.novara.replica.storage.archive.UnfetchedBlocks;
import dev.novara.replica.storage.disk.Disk;
import dev.novara.replica.storage.disk.DiskFullException;
import dev.novara.replica.storage.disk.FileNames;
import dev.novara.replica.storage.log.BlockLog;
import dev.novara.replica.storage.log.LogBounds;
import dev.novara.replica.storage.log.LogDamageException;
import dev.novara.replica.storage.log.LogPrefix;
import dev.novara.replica.storage.log.LogPrepender;
import dev.novara.replica.storage.log.LogReader;
import dev.novara.replica.storage.log.LogRecovery;
import dev.novara.replica.storage.log.LogVerifier;
import dev.novara.replica.storage.log.Segment;
import dev.novara.replica.storage.log.SegmentChain;
import dev.novara.replica.storage.snapshot.SnapshotStore;
import dev.novara.replica.storage.snapshot.SnapshotVerifier;
import java.util.ArrayDeque;
import java.util.List;
import java.util.function.LongSupplier;
import java.util.function.UnaryOperator;
import org.agrona.CloseHelper;
import org.agrona.concurrent.Agent;
import org.agrona.concurrent.NanoClock;
import org.jspecify.annotations.Nullable;

/** A locked and recovered replica directory. */
public final class ReplicaDirectory implements AutoCloseable {
  private final Disk disk;
  private final StorageSettings settings;
  private final Disk.Lock lock;
  private final RecoveryReport recoveryReport;
  private final LogPrefix recoveredSnapshot;
  private final ReplicaMetadata metadata;
  private final BlockLog log;
  private final SnapshotStore snapshots;
  private final LogArchive archive;
  private final UnfetchedBlocks unfetchedBlocks;
  private final SnapshotVerifier snapshotVerifier;
  private final LogVerifier logVerifier;
  private volatile boolean isRepairPermitted;
  private volatile boolean isStartMissing;

  /** The log's first segment once a backfill is complete. The flushing thread records it. */
  private volatile @Nullable Segment backfilledSegment;

  /** The last block before a backfill that waits for the flushing thread to record it, or 0. */
  private volatile long unrecordedPrunedIndex;

  private volatile long abandonedBlockIndex;

  // The flushing thread keeps these across a full disk.
  private boolean isLastDamageAbandoned;
  private boolean isCutUnreported;

  private ReplicaDirectory(
      Disk disk,
      StorageSettings settings,
      Disk.Lock lock,
      RecoveryReport recoveryReport,
      LogPrefix recoveredSnapshot,
      ReplicaMetadata metadata,
      BlockLog log,
      SnapshotStore snapshots) {
    this.disk = disk;
    this.settings = settings;
    this.lock = lock;
    this.recoveryReport = recoveryReport;
    this.recoveredSnapshot = recoveredSnapshot;
    this.metadata = metadata;
    this.log = log;
    this.snapshots = snapshots;
    isStartMissing = log.getFirstBlockIndex() > metadata.getBounds().firstBlockIndex();
    snapshotVerifier =
        new SnapshotVerifier(
            disk, snapshots, log::getFirstBlockIndex, recoveredSnapshot.position().blockIndex());
    logVerifier = new LogVerifier(disk, log);
    archive = new LogArchive(disk, log, snapshots);
    unfetchedBlocks = new UnfetchedBlocks(disk);
  }

  /** Creates a member of a new cluster. Refuses a directory that holds replica state. */
  public static void format(Disk disk, ReplicaIdentity identity) {
    try (var _ = disk.acquireLock()) {
      List<String> names = FileNames.listStateFiles(disk);
      if (!names.isEmpty()) {
        throw new NovaraException(
            "cannot format " + disk.getLocation() + ": it already holds " + names.getLast());
      }
      ReplicaMetadata.createFile(disk, identity, false);
    }
  }

  /** Returns whether {@link #format} wrote the directory, and no replica has started on it. */
  public static boolean isNewlyFormatted(Disk disk, ReplicaIdentity identity) {
    ReplicaMetadata.StoredCopies stored = ReplicaMetadata.readCopies(disk);
    return stored != null
        && stored.newest().equals(new MetadataRecord(1, identity, 0, 0, false, false))
        && FileNames.listStateFiles(disk).size() == 1;
  }

  /**
   * Locks and recovers the directory. An absent, wiped or damaged one opens with the durable empty
   * flag set, and its log is the intact prefix. Another identity or an unknown format version is
   * refused before any write. The blocks that the log records as final, or shares with the newest
   * snapshot, are final.
   */
  public static ReplicaDirectory open(
      Disk disk, ReplicaIdentity identity, StorageSettings settings, NanoClock clock) {
    var resources = new ArrayDeque<AutoCloseable>();
    Disk.Lock lock = disk.acquireLock();
    resources.push(lock);
    try {
      ReplicaMetadata.StoredCopies stored = ReplicaMetadata.readCopies(disk);
      RecoveryReport report = RecoveryReport.INTACT;
      if (stored == null) {
        report = new RecoveryReport(Outcome.ABSENT, disk.getLocation() + " has no valid metadata");
        stored = resetToEmpty(disk, identity);
      } else if (!stored.newest().identity().equals(identity)) {
        throw new NovaraException(
            disk.getLocation()
                + " belongs to "
                + stored.newest().identity()
                + ", but the configuration has "
                + identity);
      }
      var snapshots = new SnapshotStore(disk, identity.clusterId(), settings);
      LogPrefix snapshot = snapshots.findNewestPrefix();
      long snapshotBlockIndex = snapshot.position().blockIndex();
      SegmentChain chain = SegmentChain.read(disk);
      // A log whose snapshot is lost is still needed by the elections, until its repair.
      long coveredIndex =
          Math.max(
              snapshotBlockIndex, stored.newest().bounds().findPrunedBlockIndex(chain.segments()));
      LogRecovery recovery =
          LogRecovery.findIntactPrefix(disk, chain, coveredIndex, settings.minVerifiedBytes());
      if (recovery.report().outcome() == Outcome.DAMAGED) {
        recovery = recovery.skipFinalDamage(disk, coveredIndex);
      }
      report = report.combine(recovery.report().outcome(), recovery.report().description());
      List<Segment> segments = recovery.chain().segments();
      String endDefect =
          LogBounds.findEndDefect(
              disk, stored.newest(), segments, recovery.end().position().blockIndex());
      if (endDefect != null) {
        report = report.combine(Outcome.DAMAGED, endDefect);
      }
      String startDefect = stored.newest().bounds().findStartDefect(segments);
      if (startDefect != null) {
        report = report.combine(Outcome.FINAL_BLOCKS_DAMAGED, startDefect);
      }
      long recordedFinalIndex =
          SegmentChain.findFinalBlockIndex(disk, segments.subList(0, recovery.intactCount()));

      snapshots.deleteInvalidFiles(snapshotBlockIndex);
      var metadata = new ReplicaMetadata(disk, stored, settings.getWriteGapBytes());
      resources.push(metadata::closeFile);
      metadata.flushFile();
      if (report.outcome() == Outcome.DAMAGED) {
        metadata.storeDamage(LogRecovery.findEndBehindDamage(disk, chain, stored.newest()));
      } else if (!stored.isRedundant()) {
        metadata.rewriteCopies();
      }
      var log = new BlockLog(disk, recovery, settings, clock);
      resources.push(log::closeFiles);
      log.flush();
      boolean isStartDropped =
          segments.size() < chain.segments().size()
              || (recovery.report().outcome() == Outcome.FINAL_BLOCKS_DAMAGED
                  && recovery.chain().report().outcome() == Outcome.DAMAGED);
      if (report.outcome() == Outcome.DAMAGED && log.getFlushedBlockIndex() < snapshotBlockIndex) {
        isStartDropped = true;
        // The snapshot may be the last copy of its steps, and elections compare only logs.
        log.restartAfter(snapshot);
      }
      log.loadFinalBlockIndex(Math.max(recordedFinalIndex, recovery.finalBlockIndex()));
      if (recovery.finalBlockIndex() > recordedFinalIndex) {
        // The cut has removed the record by which the next start skips the same damage.
        log.sealTail();
      }
      log.loadFinalBlockIndex(
          log.getEpochHistory()
              .findLastCommonBlock(
                  log.getFlushedBlockIndex(), snapshot.history(), snapshotBlockIndex));
      snapshots.setStepEstimator(index -> log.findSegmentBase(index).lastStep());
      snapshots.setBlockIndexSuppliers(log::getFirstBlockIndex, log::getFlushedBlockIndex);
      LogBounds actual = log.getBounds();
      // Metadata before version 3 has no start, and must not take a damaged one for a pruned one.
      long firstIndex = Math.max(1, actual.firstBlockIndex() - (isStartDropped ? 1 : 0));
      metadata.updateBounds(
          old -> actual.withFirstBlockIndex(Math.min(old.firstBlockIndex(), firstIndex)));
      log.setSegmentRecorder(
          sequence -> metadata.updateBounds(old -> old.withLastSequence(sequence)));
      resources.clear();
      return new ReplicaDirectory(disk, settings, lock, report, snapshot, metadata, log, snapshots);
    } finally {
      CloseHelper.quietCloseAll(resources);
    }
  }

  /**
   * Returns a reader that treats every stored block as final. It takes no lock and writes nothing.
   * It ends at a torn tail, and throws {@link LogDamageException} at any earlier defect.
   */
  public static LogReader readLog(Disk disk) {
    return new StoredLog(disk).newReader();
  }

  /** Returns whether the directory has metadata, a segment or a snapshot, valid or not. */
  public static boolean hasReplicaState(Disk disk) {
    return !FileNames.listStateFiles(disk).isEmpty();
  }

  /**
   * Reports damage if the log was pruned and no intact snapshot reaches its first block. No book
   * can be built from it, so its repair discards it all. Any thread may call it.
   */
  public void checkSnapshotCoverage() {
    snapshotVerifier.checkCoverage();
  }

  /** As {@link SnapshotVerifier#verifyNextSnapshot}. */
  public boolean verifyNextSnapshot() {
    return snapshotVerifier.verifyNextSnapshot();
  }

  /** As {@link LogVerifier#verifyNextSegment}. */
  public boolean verifyNextSegment() {
    return logVerifier.verifyNextSegment();
  }

  /** Makes the two methods above read all snapshots and segments. Any thread may call it. */
  public void requestVerification() {
    snapshots.requestVerification();
    logVerifier.requestVerification();
  }

  /** As {@link SnapshotVerifier#pollDamagedIndex}. */
  public long pollDamagedSnapshotIndex() {
    return snapshotVerifier.pollDamagedIndex();
  }

  public RecoveryReport getRecoveryReport() {
    return recoveryReport;
  }

  /** Returns the newest snapshot at the start. It is ahead of a log that damage has cut. */
  public LogPrefix getRecoveredSnapshot() {
    return recoveredSnapshot;
  }

  public ReplicaMetadata getMetadata() {
    return metadata;
  }

  public BlockLog getLog() {
    return log;
  }

  public SnapshotStore getSnapshots() {
    return snapshots;
  }

  public LogArchive getArchive() {
    return archive;
  }

  /**
   * Returns the agent that prepares and removes segment files. It blocks on the disk, and needs no
   * core.
   */
  public Agent getMaintenanceAgent() {
    return log.getMaintenance();
  }

  /**
   * Makes the maintenance agent write files of zeros under a light load, into which a burst is
   * flushed faster. Call it before that agent runs.
   *
   * @param freeBytesSupplier returns the usable space of the directory's file system
   * @param burstStepCount the count of steps in 10 ms from which a load is a burst
   */
  public void enableZeroedFiles(LongSupplier freeBytesSupplier, long burstStepCount) {
    log.getMaintenance().enableZeroedFiles(settings, freeBytesSupplier, burstStepCount);
  }

  /**
   * Returns an agent that takes over the archival and deletion of segments from the maintenance
   * agent, so that a hung archive does not block that one. Call it once, before either runs.
   */
  public Agent detachCleanupAgent() {
    return log.getMaintenance().detachCleanupAgent();
  }

  /** Returns the highest block that is known to be unreadable or missing, or 0. */
  public long getDamagedBlockIndex() {
    return Math.max(log.getDamagedBlockIndex(), getLostStartIndex());
  }

  /** Returns the block before the log if it or the snapshot that replaces it is lost, or 0. */
  private long getLostStartIndex() {
    return Math.max(getMissingBlockIndex(false), snapshotVerifier.getUncoveredBlockIndex());
  }

  /** Returns the last of the blocks that {@link #startLogAtSnapshot} has skipped, or 0. */
  public long getSkippedBlockIndex() {
    return getMissingBlockIndex(true);
  }

  public UnfetchedBlocks getUnfetchedBlocks() {
    return unfetchedBlocks;
  }

  /** Returns the last block that the replica has yet to fetch into its log or archive, or 0. */
  public long getBackfillBlockIndex() {
    // Read first, because skipped blocks become unfetched ones before they cease to be skipped.
    long skippedIndex = getSkippedBlockIndex();
    UnfetchedBlocks.Range range = unfetchedBlocks.findRangeBefore(log.getFirstBlockIndex());
    return range == null ? skippedIndex : Math.max(skippedIndex, range.lastIndex());
  }

  /** Returns whether every block that was not pruned is stored, as far as is known. */
  public boolean isLogComplete() {
    return getSkippedBlockIndex() == 0 && getDamagedBlockIndex() == 0;
  }

  /** Returns the block before the log if it is missing because it was skipped, or else lost. */
  private long getMissingBlockIndex(boolean isSkipped) {
    Segment first = log.getSegments().getFirst();
    boolean isBackfillable = first.hasReservedPredecessor() || first.equals(backfilledSegment);
    return isStartMissing && isBackfillable == isSkipped ? first.base().blockIndex() : 0;
  }

  /** Returns the log's first segment if a backfill must add the blocks before it. */
  public @Nullable Segment findBackfillHead() {
    Segment first = log.getSegments().getFirst();
    return isStartMissing && first.hasReservedPredecessor() && !first.equals(backfilledSegment)
        ? first
        : null;
  }

  /** Returns the last block that a backfill has added to the log, or 0. */
  public long findBackfilledBlockIndex() {
    return log.getSegments().stream()
        .skip(1)
        .filter(Segment::hasReservedPredecessor)
        .mapToLong(segment -> segment.base().blockIndex())
        .max()
        .orElse(0);
  }

  /** Starts to write the blocks from after {@code start} to {@code head}. */
  public LogPrepender beginBackfill(Segment head, LogPosition start) {
    return new LogPrepender(disk, log, settings, head, start);
  }

  /**
   * Returns whether {@link #completeBackfill} may follow. The flushing thread first records the
   * earlier blocks as pruned, because a start would otherwise take them for lost ones.
   */
  public boolean prepareBackfillLink(LogPrepender prepender) {
    if (!prepender.canLink()) {
      return false;
    }
    long baseIndex = prepender.getFirstSegment().base().blockIndex();
    boolean isRecorded = baseIndex < metadata.getBounds().firstBlockIndex();
    unrecordedPrunedIndex = isRecorded ? 0 : baseIndex;
    return isRecorded;
  }

  /**
   * Adds the blocks to the log. A snapshot must be stored at their start, unless that is block 1.
   */
  public boolean completeBackfill(LogPrepender prepender) {
    backfilledSegment = prepender.getFirstSegment();
    return prepender.linkSegments();
  }

  /** Lets the log start with {@code head}, as if the blocks before it had been pruned. */
  public void endBackfill(Segment head) {
    backfilledSegment = head;
  }

  /**
   * Gives up the skipped steps, if there are any.
   *
   * @throws NovaraException unless they end with {@code lastStep}
   */
  public void acceptLostSteps(long lastStep) {
    Segment head = findBackfillHead();
    if (head != null) {
      if (head.base().lastStep() != lastStep) {
        throw new NovaraException(
            "--accept-lost-steps is %d, but %s lacks the steps up to %d"
                .formatted(lastStep, disk.getLocation(), head.base().lastStep()));
      }
      endBackfill(head);
    }
  }

  /**
   * Lets {@link #discardDamagedBlocks} cut the log before a block that no snapshot covers, if it is
   * unreadable or pruned.
   */
  public void abandonBlock(long blockIndex) {
    abandonedBlockIndex = blockIndex;
  }

  /**
   * Lets {@link #discardDamagedBlocks} cut the log before its highest damaged block, even if that
   * is final. For the flushing thread.
   */
  public void abandonLastDamagedBlock() {
    isLastDamageAbandoned = true;
  }

  /** Lets {@link #discardDamagedBlocks} act on the known damage to final blocks. */
  public void permitRepair() {
    isRepairPermitted = getDamagedBlockIndex() > 0;
  }

  /**
   * If damage is known, sets the empty flag, truncates the log before the damage and returns true.
   * Damage to final blocks alone waits for {@link #permitRepair}. The flushing thread calls it in
   * each duty cycle. It may be repeated after a {@link DiskFullException}.
   */
  public boolean discardDamagedBlocks() {
    long prunedIndex = unrecordedPrunedIndex;
    if (prunedIndex > 0) {
      // The backfill repeats its request, also after a full disk.
      unrecordedPrunedIndex = 0;
      skipPrunedBlocks(prunedIndex);
    }
    if (isStartMissing && log.getSegments().getFirst().equals(backfilledSegment)) {
      // A peer has pruned any blocks before it.
      skipPrunedBlocks(log.getFirstBlockIndex() - 1);
      isStartMissing = false;
    }
    if (abandonedBlockIndex > 0) {
      discardAbandonedBlock(abandonedBlockIndex);
      abandonedBlockIndex = 0;
    }
    if (isRepairPermitted && getLostStartIndex() > 0) {
      metadata.storeEmptyFlag(true);
      restartLogAfter(LogPrefix.EMPTY);
      snapshotVerifier.onLogDiscarded();
      isRepairPermitted = false;
      return true;
    }
    long damagedIndex = log.getDamagedBlockIndex();
    if (!isCutUnreported
        && damagedIndex > (isLastDamageAbandoned ? 0 : log.getStoredFinalBlockIndex())) {
      isCutUnreported = log.discardUnreadableBlock(damagedIndex, this::storeFormerEnd);
    }
    isLastDamageAbandoned = false;
    if (isCutUnreported) {
      // Unlike in a permitted repair, no other replica is known to have the snapshot's steps.
      LogPrefix snapshot = snapshots.findNewestPrefix();
      if (log.getFlushedBlockIndex() < snapshot.position().blockIndex()) {
        log.restartAfter(snapshot);
      }
      isStartMissing = log.getFirstBlockIndex() > metadata.getBounds().firstBlockIndex();
    }
    boolean isDiscarded =
        isCutUnreported || (isRepairPermitted && log.discardDamagedBlocks(this::storeFormerEnd));
    isCutUnreported = false;
    isRepairPermitted = false;
    return isDiscarded;
  }

  private void discardAbandonedBlock(long blockIndex) {
    if (blockIndex <= snapshots.findNewestPrefix().position().blockIndex()) {
      return;
    }
    if (blockIndex < log.getFirstBlockIndex()) {
      // The whole log follows that block, and no snapshot leads to it.
      snapshotVerifier.checkCoverage();
      isRepairPermitted = true;
    } else {
      isCutUnreported |= log.discardUnreadableBlock(blockIndex, this::storeFormerEnd);
    }
  }

  private void storeFormerEnd() {
    metadata.storeDamage(LogEnd.of(log.getFlushedPosition()));
  }

  /**
   * Archives the segments that end at or before both {@code blockIndex} and the newest intact
   * snapshot, with the snapshots from which they can be replayed, and returns their count. Any
   * thread may call it.
   */
  public int archiveSegments(long blockIndex) {
    return archiveSegments(blockIndex, UnaryOperator.identity());
  }

  /**
   * {@code boundarySelector} gets the end of the last such segment, and may choose an earlier one.
   */
  public int archiveSegments(long blockIndex, UnaryOperator<LogPosition> boundarySelector) {
    checkUndamaged();
    long snapshotBlockIndex = snapshots.findNewestPrefix().position().blockIndex();
    disk.syncDirectory();
    log.getMaintenance().completeCompaction();
    long limit = Math.min(Math.min(blockIndex, snapshotBlockIndex), log.getFlushedBlockIndex());
    LogPosition boundary = boundarySelector.apply(log.findSegmentBase(limit));
    return archive.moveFiles(boundary.blockIndex(), this::raiseFirstBlockIndex);
  }

  private void checkUndamaged() {
    if (getSkippedBlockIndex() > 0) {
      throw new ArchiveFailureException(
          "cannot prune %s until it has fetched the blocks up to %d from its peers"
              .formatted(disk.getLocation(), getSkippedBlockIndex()));
    }
    if (getDamagedBlockIndex() > 0) {
      // The damaged blocks would never be fetched again.
      throw new ArchiveFailureException(
          "cannot prune "
              + disk.getLocation()
              + " until its damaged block "
              + getDamagedBlockIndex()
              + " is repaired");
    }
  }

  /** Durably replaces the whole log by one that continues after a stored snapshot's prefix. */
  public void restartLogAfter(LogPrefix prefix) {
    skipPrunedBlocks(prefix.position().blockIndex());
    log.restartAfter(prefix);
    metadata.updateBounds(_ -> log.getBounds());
    isStartMissing = false;
  }

  /**
   * As {@link #restartLogAfter}, but the bounds keep the log's start. The earlier blocks therefore
   * count as missing, also after a restart, until a backfill has added them.
   */
  public void startLogAtSnapshot(LogPrefix prefix) {
    isStartMissing = true;
    log.restartAfter(prefix, true);
    recordLogEnd();
  }

  /** Returns whether the metadata does not name the last segment yet. */
  public boolean hasUnrecordedSegment() {
    return log.getLastSequence() != metadata.getBounds().lastSequence();
  }

  /**
   * Stores where the flushed log ends, so that a start and the offline commands detect the loss of
   * that end. For the flushing thread.
   */
  public void recordLogEnd() {
    metadata.updateBounds(old -> log.getBounds().withFirstBlockIndex(old.firstBlockIndex()));
  }

  private void skipPrunedBlocks(long lastBlockIndex) {
    unfetchedBlocks.addBlocks(metadata.getBounds().firstBlockIndex(), lastBlockIndex);
    raiseFirstBlockIndex(lastBlockIndex + 1);
  }

  private void raiseFirstBlockIndex(long blockIndex) {
    metadata.updateBounds(
        old -> old.withFirstBlockIndex(Math.max(old.firstBlockIndex(), blockIndex)));
  }

  /** Writes nothing. No other thread may still use the directory. */
  @Override
  public void close() {
    CloseHelper.closeAll(log::closeFiles, metadata::closeFile, lock);
  }

  // Without metadata, nothing shows that the other files belong to this cluster.
  private static ReplicaMetadata.StoredCopies resetToEmpty(Disk disk, ReplicaIdentity identity) {
    FileNames.listStateFiles(disk).forEach(disk::archive);
    disk.syncDirectory();
    return ReplicaMetadata.createFile(disk, identity, true);
  }
}

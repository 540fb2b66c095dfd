package dev.novara.replica.storage;

import dev.novara.protocol.NovaraException;
import dev.novara.replica.storage.RecoveryReport.Outcome;
import java.util.ArrayDeque;
import java.util.List;
import org.agrona.CloseHelper;
import org.agrona.concurrent.Agent;
import org.agrona.concurrent.NanoClock;

/** A locked and recovered replica directory. */
public final class ReplicaDirectory implements AutoCloseable {
  private final Disk disk;
  private final Disk.Lock lock;
  private final RecoveryReport recoveryReport;
  private final LogPrefix recoveredSnapshot;
  private final ReplicaMetadata metadata;
  private final BlockLog log;
  private final SnapshotStore snapshots;
  private final LogArchive archive;
  private volatile boolean isSnapshotLost;

  private ReplicaDirectory(
      Disk disk,
      Disk.Lock lock,
      RecoveryReport recoveryReport,
      LogPrefix recoveredSnapshot,
      ReplicaMetadata metadata,
      BlockLog log,
      SnapshotStore snapshots) {
    this.disk = disk;
    this.lock = lock;
    this.recoveryReport = recoveryReport;
    this.recoveredSnapshot = recoveredSnapshot;
    this.metadata = metadata;
    this.log = log;
    this.snapshots = snapshots;
    archive = new LogArchive(disk, log, snapshots);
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

  /**
   * Locks and recovers the directory. An absent, wiped or damaged one opens with the durable empty
   * flag set, and its log is the intact prefix. Another identity or an unknown format version is
   * refused before any write. The blocks that the log shares with the newest snapshot are final.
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
      LogRecovery recovery =
          LogRecovery.findIntactPrefix(disk, snapshotBlockIndex, settings.minVerifiedBytes());
      report = report.combine(recovery.report().outcome(), recovery.report().description());
      if (stored.newest().hasLog() && recovery.chain().segments().isEmpty()) {
        report = report.combine(Outcome.DAMAGED, disk.getLocation() + " has no valid log segment");
      }

      snapshots.deleteInvalidFiles(snapshotBlockIndex);
      var metadata = new ReplicaMetadata(disk, stored);
      resources.push(metadata::closeFile);
      metadata.flushFile();
      if (report.outcome() == Outcome.DAMAGED || !stored.isRedundant()) {
        metadata.storeEmptyFlag(metadata.isEmpty() || report.outcome() == Outcome.DAMAGED);
      }
      var log = new BlockLog(disk, recovery, settings, clock);
      resources.push(log::closeFiles);
      log.flush();
      log.advanceFinalBlockIndex(
          log.getEpochHistory()
              .findLastCommonBlock(
                  log.getFlushedBlockIndex(), snapshot.history(), snapshotBlockIndex));
      snapshots.setFirstBlockIndexSupplier(log::getFirstBlockIndex);
      if (!stored.newest().hasLog()) {
        metadata.storeLogFlag();
      }
      resources.clear();
      return new ReplicaDirectory(disk, lock, report, snapshot, metadata, log, snapshots);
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
   * can be built from it, so {@link #discardDamagedBlocks} then discards it all. Any thread may
   * call it.
   */
  public void checkSnapshotCoverage() {
    long firstBlockIndex = log.getFirstBlockIndex();
    if (snapshots.findNewestPrefix().position().blockIndex() + 1 < firstBlockIndex) {
      isSnapshotLost = true;
    }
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
   * If a reader found damage, sets the empty flag, truncates the log before the damage and returns
   * true. The flushing thread calls it in each duty cycle. It may be repeated after a {@link
   * DiskFullException}.
   */
  public boolean discardDamagedBlocks() {
    if (isSnapshotLost) {
      metadata.storeEmptyFlag(true);
      log.restartAfter(LogPrefix.EMPTY);
      isSnapshotLost = false;
      return true;
    }
    return log.hasDamageReport() && log.discardDamagedBlocks(() -> metadata.storeEmptyFlag(true));
  }

  /**
   * Archives the segments that end at or before both {@code blockIndex} and the newest intact
   * snapshot, with the snapshots from which they can be replayed, and returns their count. Any
   * thread may call it.
   */
  public int archiveSegments(long blockIndex) {
    long snapshotBlockIndex = snapshots.findNewestPrefix().position().blockIndex();
    disk.syncDirectory();
    log.getMaintenance().completeCompaction();
    long limit = Math.min(Math.min(blockIndex, snapshotBlockIndex), log.getFlushedBlockIndex());
    return archive.moveFiles(log.findSegmentBoundary(limit));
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

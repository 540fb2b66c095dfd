package dev.novara.replica.storage.archive;

import dev.novara.protocol.MalformedDataException;
import dev.novara.protocol.block.BlockHeader;
import dev.novara.protocol.block.LogPosition;
import dev.novara.replica.storage.RecoveryReport.Outcome;
import dev.novara.replica.storage.StoredFile;
import dev.novara.replica.storage.disk.Disk;
import dev.novara.replica.storage.disk.DiskFailureException;
import dev.novara.replica.storage.disk.FileSystemDisk;
import dev.novara.replica.storage.log.BlockLog;
import dev.novara.replica.storage.log.LogPrefix;
import dev.novara.replica.storage.log.Segment;
import dev.novara.replica.storage.log.SegmentReader;
import dev.novara.replica.storage.log.SegmentScan;
import dev.novara.replica.storage.snapshot.SnapshotCandidates;
import dev.novara.replica.storage.snapshot.SnapshotFile;
import dev.novara.replica.storage.snapshot.SnapshotStore;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/**
 * The pruned part of a running replica's log. The operator may move or delete its files, and it can
 * hold files of a history that a restore replaced. So what is read is checked against the log's
 * epoch history, and a defect never counts as damage of the replica. Any thread may call it.
 */
public final class LogArchive {
  /** Bounds the duration of one {@link #moveFiles}, which reads each file. */
  private static final long MAX_MOVE_BYTES = 512 << 20;

  /** The directory syncs of a small file take as long as reading this much. */
  private static final long MIN_FILE_COST_BYTES = 4 << 20;

  private final Disk disk;
  private final BlockLog log;
  private final SnapshotStore snapshots;
  private final Queue<String> defects = new ConcurrentLinkedQueue<>();

  /** The last segment that {@link #copySegments} added since {@link #moveFiles} began a prune. */
  private volatile long lastCopiedSequence;

  public LogArchive(Disk disk, BlockLog log, SnapshotStore snapshots) {
    this.disk = disk;
    this.log = log;
    this.snapshots = snapshots;
  }

  /** As {@link SnapshotStore#loadNewestAtOrBefore}, among the archived snapshots too. */
  public @Nullable LogPrefix loadNewestAtOrBefore(long step, SnapshotStore.ContentReader reader) {
    return SnapshotCandidates.sortNewestFirst(listAllFiles(), snapshots.getClusterId())
        .withDamageListener(snapshots::reportDamage)
        .loadFirst(
            prefix ->
                prefix.position().lastStep() <= step
                    && ArchiveReader.isPrefixOf(
                        prefix,
                        log.getEpochHistory(),
                        Math.max(log.getFinalBlockIndex(), log.getFirstBlockIndex() - 1)),
            reader);
  }

  public Reader newReader() {
    return new Reader();
  }

  public ArchiveImporter newImporter() {
    return new ArchiveImporter(disk, log, snapshots.getClusterId(), this);
  }

  /** Returns the stored and archived snapshots that end with one of these blocks, oldest first. */
  public List<StoredFile> listSnapshots(long firstBlockIndex, long lastBlockIndex) {
    return listAllFiles().stream()
        .filter(StoredFile::isSnapshot)
        .filter(file -> file.number() >= firstBlockIndex && file.number() <= lastBlockIndex)
        .sorted(Comparator.comparingLong(StoredFile::number))
        .toList();
  }

  /** In this order, a file that a prune moves meanwhile is listed at least once. */
  private List<StoredFile> listAllFiles() {
    var files = new ArrayList<>(StoredFile.listFiles(disk));
    files.addAll(StoredFile.listArchivedFiles(disk));
    return files;
  }

  /**
   * Adds the segment with the lowest of these blocks that the log has, unless the archive has that
   * block. A peer needs it if this log starts before its oldest snapshot. It returns false while
   * that segment is not closed and final, and requests the roll that this needs.
   */
  public boolean tryAddSegment(Reader reader, long firstBlockIndex, long lastBlockIndex) {
    long finalIndex = log.getFinalBlockIndex();
    List<Segment> segments = listFinalSegments(finalIndex);
    long blockIndex = Math.max(firstBlockIndex, segments.getFirst().base().blockIndex() + 1);
    if (blockIndex > Math.min(lastBlockIndex, finalIndex)
        || reader.findSpan(blockIndex, blockIndex) != null) {
      return true;
    }
    if (segments.getLast().base().blockIndex() < blockIndex) {
      log.requestRoll();
      return false;
    }
    log.getMaintenance().completeCompaction();
    List<Segment> predecessors =
        segments.stream().filter(segment -> segment.base().blockIndex() < blockIndex).toList();
    log.getMaintenance().addToArchive(predecessors.getLast().sequence());
    return true;
  }

  /** Removes and returns the description of a damaged file that was pruned, or returns null. */
  public @Nullable String pollDefect() {
    return defects.poll();
  }

  /**
   * Archives the files up to the segment boundary {@code blockIndex}, or the oldest of them if they
   * are many, and returns the segment count. A file leaves the directory only when the archive
   * durably holds it. A damaged one is archived too: a snapshot covers it, so it needs no repair.
   *
   * @param startRecorder durably stores the log's new first block, before any file leaves
   * @throws ArchiveFailureException if the archive cannot take a file; the log is then unchanged
   */
  public int moveFiles(long blockIndex, LongConsumer startRecorder) {
    // The operator may have removed the files of the previous prune.
    lastCopiedSequence = 0;
    log.getMaintenance().completeCleanup();
    var intactNames = new ArrayList<String>();
    var damagedNames = new ArrayList<String>();
    List<Segment> segments = log.getSegments();
    long boundary = addSegments(segments, blockIndex, intactNames, damagedNames);
    List<StoredFile> oldSnapshots =
        snapshots.listCandidates().files().stream()
            .filter(file -> file.number() < boundary)
            .toList();
    oldSnapshots.forEach(file -> addSnapshot(file, intactNames, damagedNames));
    long lastStep =
        segments.stream()
            .map(Segment::base)
            .filter(base -> base.blockIndex() <= boundary)
            .mapToLong(LogPosition::lastStep)
            .max()
            .orElse(0);
    // The operator replaces a damaged file by those of another replica.
    addRange(segments.getFirst().base().lastStep() + 1, lastStep, intactNames);
    damagedNames.forEach(name -> defects.add(describeDefect(name)));
    if (boundary >= log.getFirstBlockIndex()) {
      startRecorder.accept(boundary + 1);
    }
    int segmentCount = log.archiveSegments(boundary);
    oldSnapshots.forEach(file -> disk.delete(file.name()));
    return segmentCount;
  }

  /**
   * Returns whether closed, final segments hold each final block that starts by the step after
   * {@code step}. It requests the roll that this needs, and does not wait.
   */
  public boolean tryCloseSegments(long step) {
    if (log.getSegments().getLast().base().lastStep() <= step) {
      log.requestRoll();
    }
    long finalIndex = log.getFinalBlockIndex();
    LogPosition end = listFinalSegments(finalIndex).getLast().base();
    return end.lastStep() > step || end.blockIndex() >= finalIndex;
  }

  /**
   * Adds the closed, final segments that start by the step after {@code step}, or the oldest of
   * them if they are many, and returns their count. They also stay in the log. A replacement starts
   * at a peer's snapshot, so only an archive can give it the blocks before that.
   */
  public int copySegments(long step) {
    List<Segment> segments =
        listFinalSegments(log.getFinalBlockIndex()).stream()
            .filter(segment -> segment.sequence() > lastCopiedSequence)
            .toList();
    int count = 0;
    while (count < segments.size() - 1 && segments.get(count).base().lastStep() <= step) {
      count++;
    }
    if (count == 0) {
      return 0;
    }
    log.getMaintenance().completeCompaction();
    var intactNames = new ArrayList<String>();
    var damagedNames = new ArrayList<String>();
    addSegments(segments, segments.get(count).base().blockIndex(), intactNames, damagedNames);
    count = intactNames.size() + damagedNames.size();
    addRange(
        segments.getFirst().base().lastStep() + 1,
        segments.get(count).base().lastStep(),
        intactNames);
    damagedNames.forEach(name -> defects.add(describeDefect(name)));
    lastCopiedSequence = segments.get(count - 1).sequence();
    return count;
  }

  /** Returns the closed segments that end by {@code finalIndex}, and the one after them. */
  private List<Segment> listFinalSegments(long finalIndex) {
    List<Segment> segments = log.getSegments();
    long maxBaseIndex = Math.max(finalIndex, segments.getFirst().base().blockIndex());
    return segments.stream()
        .filter(segment -> segment.base().blockIndex() <= maxBaseIndex)
        .toList();
  }

  /** Returns the last block of the segments that were added. */
  private long addSegments(
      List<Segment> segments,
      long blockIndex,
      List<String> intactNames,
      List<String> damagedNames) {
    long boundary = Math.min(blockIndex, segments.getFirst().base().blockIndex());
    long addedBytes = 0;
    for (int index = 0; index < segments.size() - 1; index++) {
      LogPosition end = segments.get(index + 1).base();
      if (end.blockIndex() > blockIndex
          || (addedBytes >= MAX_MOVE_BYTES && end.blockIndex() > boundary)) {
        break;
      }
      Segment segment = segments.get(index);
      try (Disk.File file = disk.open(segment.getFileName(), Disk.Mode.READ)) {
        addedBytes += Math.max(MIN_FILE_COST_BYTES, file.getSize());
        boolean isIntact = isSegmentIntact(segment, end);
        String name = log.getMaintenance().addToArchive(segment.sequence());
        (isIntact ? intactNames : damagedNames).add(name);
      } catch (DiskFailureException exception) {
        throw new ArchiveFailureException(String.valueOf(exception.getMessage()), exception);
      }
      boundary = end.blockIndex();
    }
    return boundary;
  }

  void addRange(long firstStep, long lastStep, List<String> names) {
    try {
      Disk archive = disk.openArchive();
      // The operator may have moved the whole archive meanwhile.
      if (archive != null && !names.isEmpty() && firstStep <= lastStep) {
        // A snapshot from before a peer's snapshot precedes the segments, and the range must sort
        // first.
        long minStep =
            names.stream().mapToLong(StoredFile::parseFirstStep).reduce(firstStep, Math::min);
        ArchivedRange.createFile(
            archive, minStep, lastStep, names, log.getSegments().getLast().salt());
      }
    } catch (DiskFailureException exception) {
      throw new ArchiveFailureException(String.valueOf(exception.getMessage()), exception);
    }
  }

  private boolean isSegmentIntact(Segment segment, LogPosition end) {
    try (var reader = new SegmentReader(disk, null)) {
      SegmentReader.Head head = reader.readHead(segment.sequence());
      return head != null
          && SegmentScan.scanClosedSegment(reader, head, end).report().outcome() == Outcome.INTACT;
    }
  }

  private void addSnapshot(StoredFile file, List<String> intactNames, List<String> damagedNames) {
    try {
      String name = StoredFile.computeArchivedName(disk, file.name());
      disk.addToArchive(file.name(), name);
      try (SnapshotFile snapshot = file.openSnapshot(snapshots.getClusterId())) {
        snapshot.verifyChecksum();
        intactNames.add(name);
      } catch (MalformedDataException _) {
        damagedNames.add(name);
      }
    } catch (DiskFailureException | ArchiveFailureException exception) {
      // The applier deletes a snapshot that a newer one has made redundant.
      if (file.exists()) {
        throw new ArchiveFailureException(String.valueOf(exception.getMessage()), exception);
      }
    }
  }

  private String describeDefect(String archivedName) {
    return "%s/%s/%s is damaged; keep the archive of another replica"
        .formatted(disk.getLocation(), FileSystemDisk.ARCHIVE_NAME, archivedName);
  }

  /** Reads the blocks before the log's first. A block is valid until the next call. */
  public final class Reader implements AutoCloseable {
    private final ArchiveReader reader =
        new ArchiveReader(() -> StoredFile.listArchivedFiles(disk), log::getEpochHistory);

    /**
     * Returns a block before the log's first.
     *
     * @throws MalformedDataException if the archive has no intact copy
     */
    public BlockHeader readBlock(long blockIndex) {
      BlockHeader block = reader.readBlock(blockIndex);
      if (block == null) {
        throw new MalformedDataException(
            "the archive of %s has no intact block %d".formatted(disk.getLocation(), blockIndex));
      }
      return block;
    }

    /** Returns the pruned block that holds {@code step}, or null if there is no intact copy. */
    public @Nullable BlockHeader readBlockOfStep(long step) {
      BlockHeader block = reader.readBlockOfStep(step);
      return block != null && block.getBlockIndex() < log.getFirstBlockIndex() ? block : null;
    }

    /** As {@link ArchiveReader#findSpan}, among the blocks that the log knows as final. */
    public ArchiveReader.@Nullable Span findSpan(long firstBlockIndex, long lastBlockIndex) {
      long finalIndex = Math.max(log.getFinalBlockIndex(), log.getFirstBlockIndex() - 1);
      return reader.findSpan(firstBlockIndex, Math.min(lastBlockIndex, finalIndex));
    }

    /** Closes the files. A later read opens them again. */
    @Override
    public void close() {
      reader.close();
    }
  }
}

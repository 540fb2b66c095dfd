package dev.novara.replica.storage;

import dev.novara.protocol.EpochHistory;
import dev.novara.protocol.Incarnations;
import dev.novara.protocol.MalformedDataException;
import dev.novara.protocol.NovaraException;
import dev.novara.protocol.VenueSettings;
import dev.novara.protocol.block.BlockDecoder;
import dev.novara.protocol.block.BlockHeader;
import dev.novara.protocol.block.LogPosition;
import dev.novara.replica.storage.RecoveryReport.Outcome;
import dev.novara.replica.storage.archive.ArchiveFallbackDisk;
import dev.novara.replica.storage.archive.ArchiveReader;
import dev.novara.replica.storage.archive.ArchivedRange;
import dev.novara.replica.storage.archive.BackupManifest;
import dev.novara.replica.storage.archive.BackupVerifier;
import dev.novara.replica.storage.archive.ReplicaBackup;
import dev.novara.replica.storage.disk.Disk;
import dev.novara.replica.storage.disk.FileNames;
import dev.novara.replica.storage.disk.PageBuffer;
import dev.novara.replica.storage.disk.RecordFrame;
import dev.novara.replica.storage.log.GroupHeader;
import dev.novara.replica.storage.log.LogContinuation;
import dev.novara.replica.storage.log.LogDamageException;
import dev.novara.replica.storage.log.LogPrefix;
import dev.novara.replica.storage.log.LogReader;
import dev.novara.replica.storage.log.LogRecovery;
import dev.novara.replica.storage.log.LogState;
import dev.novara.replica.storage.log.LogView;
import dev.novara.replica.storage.log.Segment;
import dev.novara.replica.storage.log.SegmentChain;
import dev.novara.replica.storage.log.SegmentReader;
import dev.novara.replica.storage.snapshot.SnapshotCandidates;
import dev.novara.replica.storage.snapshot.SnapshotStore;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.OptionalLong;
import java.util.function.LongConsumer;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** A read-only view of a directory's log that tolerates damage. It takes no lock. */
public final class StoredLog {
  /** Receives the readable blocks and the defects between them, in order. */
  public interface Visitor {
    /** Returns false to stop. Throwing {@link MalformedDataException} reports a defect. */
    boolean onBlock(BlockHeader block);

    void onDefect(String description);
  }

  /** That of a segment without a final block. */
  private static final Long UNKNOWN_INCARNATION = 0L;

  /** The directory that was opened. */
  private final Disk source;

  /** The same files, or only the newest segment if the directory is a copy of an archive. */
  private final Disk disk;

  private final SegmentChain chain;
  private final Supplier<List<StoredFile>> archivedFiles;

  /** Is empty unless the directory is a copy of an archive. */
  private final List<ArchivedRange> ranges;

  /** The snapshots that {@code chain} must reach. Only {@link #openWithArchive} lists them. */
  private final List<LogPrefix> earlierSnapshots;

  /** Opens the log without its archive. */
  public StoredLog(Disk disk) {
    this(disk, disk, SegmentChain.read(disk), List::of, List.of(), List.of());
  }

  private StoredLog(
      Disk source,
      Disk disk,
      SegmentChain chain,
      Supplier<List<StoredFile>> archivedFiles,
      List<ArchivedRange> ranges,
      List<LogPrefix> earlierSnapshots) {
    this.source = source;
    this.disk = disk;
    this.archivedFiles = archivedFiles;
    this.ranges = ranges;
    this.earlierSnapshots = earlierSnapshots;
    this.chain = chain;
  }

  /**
   * Opens the log with its archive. A directory without metadata, such as a copy of an archive, is
   * read as a set of archived files. Its history is that of the latest final step among them, and
   * it is refused if the files show that history as replaced, or hold another one that is not.
   */
  public static StoredLog openWithArchive(Disk disk) {
    if (ReplicaMetadata.readCopies(disk) != null) {
      ArchiveFallbackDisk fallback =
          FileNames.retryAfterRemoval(disk, () -> new ArchiveFallbackDisk(disk));
      return new StoredLog(
          disk,
          fallback,
          fallback.getChain(),
          () -> StoredFile.listArchivedFiles(disk),
          List.of(),
          fallback.getSnapshotPrefixes());
    }
    // A prune adds its range after its segments.
    List<ArchivedRange> ranges = ArchivedRange.listRanges(disk);
    var files = new ArrayList<>(StoredFile.listFiles(disk));
    files.addAll(StoredFile.listArchivedFiles(disk));
    Disk newest = findNewestSegment(files, disk);
    return new StoredLog(disk, newest, SegmentChain.read(newest), () -> files, ranges, List.of());
  }

  /**
   * Visits the archived blocks after {@code blockIndex}, and returns false if {@code visitor}
   * stopped. {@code gapListener} gets the last step of each range that no file holds.
   */
  public boolean visitArchivedBlocks(long blockIndex, Visitor visitor, LongConsumer gapListener) {
    try (ArchiveReader archive = openArchiveReader(readBaseHistory())) {
      for (long index = blockIndex + 1; index <= getBase().blockIndex(); ) {
        BlockHeader block = archive.readBlock(index);
        if (block == null) {
          ArchiveReader.Gap gap = archive.findGap(index, chain.segments().getFirst());
          if (gap.damagedFile() == null) {
            gapListener.accept(gap.lastStep());
          } else {
            visitor.onDefect(
                "block %d in %s is damaged or missing"
                    .formatted(index, gap.damagedFile().getLocation()));
          }
          index = gap.nextBlockIndex();
        } else if (passBlock(block, visitor)) {
          index++;
        } else {
          return false;
        }
      }
    }
    return true;
  }

  /** Visits the blocks after {@code blockIndex}, or all blocks if the next one was archived. */
  public void visitBlocks(long blockIndex, Visitor visitor) {
    if (chain.report().outcome() == Outcome.DAMAGED) {
      visitor.onDefect(chain.report().description());
    }
    try (LogReader reader = newReader()) {
      reader.seekBlock(Math.max(blockIndex, getBase().blockIndex()) + 1);
      for (boolean hasMore = true; hasMore; ) {
        try {
          BlockHeader block = reader.readFlushedBlock();
          hasMore = block != null && passBlock(block, visitor);
        } catch (LogDamageException exception) {
          visitor.onDefect(String.valueOf(exception.getMessage()));
          reader.skipDamage();
        }
      }
    }
  }

  /** Returns the end of the blocks before the first stored one. */
  public LogPosition getBase() {
    return chain.segments().isEmpty() ? LogPosition.START : chain.segments().getFirst().base();
  }

  /** Returns the last step of the last readable block. */
  public long findLastStep() {
    return findEnd().lastStep();
  }

  /** Returns false if the last steps are in a file of version 1, which does not store finality. */
  public boolean recordsFinality() {
    long lastStep = findLastStep();
    for (Segment segment : chain.segments().reversed()) {
      if (segment.base().lastStep() < lastStep) {
        return !isVersion1(segment) || findFinalStep() >= lastStep;
      }
    }
    return true;
  }

  /**
   * Describes evidence that the files have lost the start or the end of the log, or returns null.
   */
  public @Nullable String findLossDefect() {
    if (ReplicaBackup.isInterrupted(source)) {
      return DirectoryInspector.INTERRUPTION_DEFECT;
    }
    if (ReplicaMetadata.readCopies(disk) == null) {
      for (StoredFile file : archivedFiles.get()) {
        if (file.isSegment() && file.mayStartAfter(getBase().lastStep()) && file.hasWrongDigest()) {
          return file.describeWrongDigest();
        }
      }
    }
    LogPosition end = findEnd();
    List<String> rangeDefects = listRangeDefects(end.lastStep() + 1);
    String defect =
        rangeDefects.isEmpty()
            ? BackupVerifier.findDefect(disk, chain.segments(), end.blockIndex())
            : rangeDefects.getFirst();
    defect = defect == null ? findSnapshotGapDefect(end.lastStep()) : defect;
    return defect == null ? findDiscardedBlocksDefect() : defect;
  }

  /** Returns whether the files show a loss other than that of the log's start, as in a backfill. */
  public boolean hasLostEnd() {
    String defect = findLossDefect();
    ReplicaMetadata.StoredCopies stored = ReplicaMetadata.readCopies(disk);
    return defect != null
        && (stored == null
            || !defect.equals(stored.newest().bounds().findStartDefect(chain.segments())));
  }

  private @Nullable String findDiscardedBlocksDefect() {
    ReplicaMetadata.StoredCopies stored = ReplicaMetadata.readCopies(disk);
    if (stored == null || !stored.newest().isEmpty()) {
      return null;
    }
    LogPrefix end = findIntactEnd();
    long finalIndex =
        LogContinuation.findAfter(disk, end, stored.newest().promisedEpoch()).finalBlockIndex();
    return finalIndex > end.position().blockIndex()
        ? "a repair has cut the log after step %d, before the final block %d"
            .formatted(end.position().lastStep(), finalIndex)
        : null;
  }

  /** A repair truncates the log before a damaged block, and keeps the later snapshots. */
  private @Nullable String findSnapshotGapDefect(long lastStep) {
    List<LogPrefix> unreached =
        earlierSnapshots.stream()
            .filter(prefix -> prefix.position().lastStep() > lastStep)
            .toList();
    LogPrefix snapshot;
    if (ReplicaMetadata.readCopies(source) == null) {
      snapshot = findLaterArchivedSnapshot(lastStep);
    } else {
      snapshot =
          unreached.isEmpty()
              ? null
              : openSnapshots().listCandidates().findFirstPrefix(unreached::contains);
    }
    return snapshot == null
        ? null
        : "the log lacks the final steps %d to %d, which its newest snapshot covers"
            .formatted(lastStep + 1, snapshot.position().lastStep());
  }

  /** Returns a snapshot after {@code lastStep} whose history has all final blocks of this one. */
  private @Nullable LogPrefix findLaterArchivedSnapshot(long lastStep) {
    EpochHistory history = findIntactEnd().history();
    long finalIndex = findFinalEnd().blockIndex();
    return SnapshotCandidates.sortNewestFirst(archivedFiles.get(), null)
        .findFirstPrefix(
            prefix ->
                prefix.position().lastStep() > lastStep
                    && history.findLastCommonBlock(
                            finalIndex, prefix.history(), prefix.position().blockIndex())
                        == finalIndex);
  }

  /** Describes what a copy of an archive lacks of the prunes that reached {@code minStep}. */
  List<String> listRangeDefects(long minStep) {
    return ranges.isEmpty()
        ? List.of()
        : ArchivedRange.listDefects(
            ranges.stream().filter(range -> range.lastStep() >= minStep).toList(),
            archivedFiles.get());
  }

  /** Returns the last step that the log, a snapshot or a backup's manifest shows as final. */
  public long findFinalStep() {
    return findLastStepOfBlock(findKnownFinalBlockIndex());
  }

  public long findKnownFinalBlockIndex() {
    BackupManifest manifest = BackupManifest.read(disk);
    long lastIndex = findEnd().blockIndex();
    long blockIndex =
        Math.max(
            findFinalBlockIndex(), manifest == null ? 0 : manifest.finalBlockIndex().orElse(0));
    LogPrefix snapshot =
        blockIndex >= lastIndex
            ? null
            : listAllSnapshots()
                .findFirstPrefix(newer -> newer.position().blockIndex() > blockIndex);
    if (snapshot == null) {
      return Math.min(blockIndex, lastIndex);
    }
    // A peer's snapshot is stored before it replaces the log, whose tail it need not include.
    LogPrefix end = findIntactEnd();
    return Math.max(
        blockIndex,
        end.history()
            .findLastCommonBlock(
                end.position().blockIndex(), snapshot.history(), snapshot.position().blockIndex()));
  }

  /** A running replica may have replaced the tail of {@code chain} since it was listed. */
  private LogPrefix findIntactEnd() {
    return LogRecovery.findIntactPrefix(disk, chain, Long.MAX_VALUE, 0).end();
  }

  public long findLastStepOfBlock(long blockIndex) {
    return findPosition(blockIndex).lastStep();
  }

  /** Returns the settings in the metadata or in the first block of an epoch, or null. */
  public @Nullable VenueSettings findVenueSettings() {
    ReplicaMetadata.StoredCopies stored = ReplicaMetadata.readCopies(disk);
    if (stored != null) {
      return stored.newest().identity().venue();
    }
    EpochHistory history = readBaseHistory();
    try (LogReader reader = newReader();
        ArchiveReader archive = openArchiveReader(history)) {
      for (EpochHistory.Entry epoch : history.entries()) {
        BlockHeader block = archive.readBlock(epoch.firstBlockIndex());
        if (block != null) {
          return BlockDecoder.decodeVenueSettings(block);
        }
      }
      for (BlockHeader block = reader.readFlushedBlock();
          block != null;
          block = reader.readFlushedBlock()) {
        if (block.isEpochStart()) {
          return BlockDecoder.decodeVenueSettings(block);
        }
      }
    }
    return null;
  }

  /** Returns the snapshots, for reading only. */
  public SnapshotStore openSnapshots() {
    return new SnapshotStore(disk, readClusterId(), StorageSettings.DEFAULT);
  }

  /**
   * As {@link SnapshotStore#loadNewestAtOrBefore}, among the archived snapshots of this history.
   */
  public @Nullable LogPrefix loadNewestAtOrBefore(long step, SnapshotStore.ContentReader reader) {
    LogPrefix prefix = openSnapshots().loadNewestAtOrBefore(step, reader);
    if (prefix != null && prefix.position().blockIndex() >= getBase().blockIndex()) {
      return prefix;
    }
    EpochHistory history = readBaseHistory();
    return listAllSnapshots()
        .loadFirst(
            older ->
                older.position().lastStep() <= step
                    && ArchiveReader.isPrefixOf(older, history, getBase().blockIndex()),
            reader);
  }

  /** Returns the last steps of the snapshots of this history, in ascending order. */
  public List<Long> listSnapshotSteps() {
    EpochHistory history = readBaseHistory();
    long baseIndex = getBase().blockIndex();
    return listAllSnapshots()
        .listSteps(
            (file, prefix) ->
                file.digest() == null || ArchiveReader.isPrefixOf(prefix, history, baseIndex));
  }

  /** Returns the first step whose result a snapshot and the stored blocks give, if there is one. */
  public OptionalLong findFirstReplayableStep() {
    try (ArchiveReader archive = openArchiveReader(readBaseHistory())) {
      return getBase().blockIndex() == 0 || archive.hasFirstSegment()
          ? OptionalLong.of(1)
          : findFirstReplayableStep(0);
    }
  }

  /** As {@link #findFirstReplayableStep()}, from a snapshot at or after {@code minStep}. */
  public OptionalLong findFirstReplayableStep(long minStep) {
    long baseIndex = getBase().blockIndex();
    EpochHistory history = readBaseHistory();
    LogPrefix prefix;
    try (ArchiveReader archive = openArchiveReader(history)) {
      prefix =
          listAllSnapshots()
              .reverseOrder()
              .findFirstPrefix(
                  older ->
                      older.position().lastStep() >= minStep
                          && ArchiveReader.isPrefixOf(older, history, baseIndex)
                          && (older.position().blockIndex() == baseIndex
                              || archive.readBlock(older.position().blockIndex() + 1) != null));
    }
    if (prefix == null) {
      prefix =
          openSnapshots()
              .listCandidates()
              .reverseOrder()
              .findFirstPrefix(newer -> newer.position().blockIndex() >= baseIndex);
    }
    return prefix == null
        ? OptionalLong.empty()
        : OptionalLong.of(prefix.position().lastStep() + 1);
  }

  List<StoredFile> listArchivedFiles() {
    return archivedFiles.get();
  }

  public long findFinalBlockIndex() {
    return SegmentChain.findFinalBlockIndex(disk, chain.segments());
  }

  /** Returns a directory with the segment that holds the latest final step, or {@code fallback}. */
  private static Disk findNewestSegment(List<StoredFile> files, Disk fallback) {
    record Ends(StoredFile file, LogPosition finalEnd, LogPosition end, long incarnation) {}
    // A replaced history with later steps has continued, as beside a rehearsed restore.
    Comparator<LogPosition> order =
        Comparator.comparingLong(LogPosition::lastTimeMicros)
            .thenComparingInt(LogPosition::epoch)
            .thenComparingLong(LogPosition::blockIndex);
    var segments = new ArrayList<Ends>();
    var replacedIncarnations = new HashSet<Long>();
    for (StoredFile file : files.stream().filter(StoredFile::isSegment).toList()) {
      var log = new StoredLog(file.openAsDirectory());
      if (!log.chain.segments().isEmpty()) {
        LogPosition finalEnd = log.findFinalEnd();
        List<Long> incarnations = log.listIncarnations(finalEnd);
        replacedIncarnations.addAll(incarnations.subList(0, incarnations.size() - 1));
        segments.add(new Ends(file, finalEnd, log.findEnd(), incarnations.getLast()));
      }
    }
    if (segments.isEmpty()) {
      return fallback;
    }
    segments.sort(
        Comparator.comparing(Ends::finalEnd, order).thenComparing(Ends::end, order).reversed());
    var lastFilesByIncarnation = new LinkedHashMap<Long, String>();
    segments.forEach(
        ends -> lastFilesByIncarnation.putIfAbsent(ends.incarnation, ends.file.getLocation()));
    lastFilesByIncarnation.keySet().removeAll(replacedIncarnations);
    lastFilesByIncarnation.remove(UNKNOWN_INCARNATION);
    if (lastFilesByIncarnation.size() > 1) {
      throw new NovaraException(
          "the files hold %d histories of which none continues another, as of two clusters or after two restores of one backup; they end in %s; move the files of the abandoned ones away"
              .formatted(
                  lastFilesByIncarnation.size(),
                  String.join(" and ", lastFilesByIncarnation.values())));
    }
    Ends newest = segments.getFirst();
    if (replacedIncarnations.contains(newest.incarnation)) {
      throw new NovaraException(
          "the files hold two histories: %s has the latest step time, but others show that a restore or forced election replaced its history; move the files of the abandoned one away"
              .formatted(newest.file.getLocation()));
    }
    return newest.file.openAsDirectory();
  }

  /**
   * Returns the ids of the incarnations through {@code end}, oldest first. It is never empty. Every
   * cluster's first incarnation has the id 0, so the list has that of its first epoch instead.
   */
  private List<Long> listIncarnations(LogPosition end) {
    int generation = Incarnations.getGeneration(end.epoch());
    EpochHistory history =
        getBase().blockIndex() > 0 && generation <= Incarnations.getGeneration(getBase().epoch())
            ? readBaseHistory()
            : findIntactEnd().history();
    List<EpochHistory.Entry> entries = history.getPrefix(end.blockIndex()).entries();
    if (entries.isEmpty()) {
      return List.of(UNKNOWN_INCARNATION);
    }
    return Stream.concat(
            Stream.of(~Integer.toUnsignedLong(entries.getFirst().id())),
            entries.stream()
                .map(entry -> history.getIncarnation(entry.epoch()))
                .filter(id -> id != 0))
        .distinct()
        .toList();
  }

  /** Returns the start of the log if no group shows that the base is final. */
  private LogPosition findFinalEnd() {
    long blockIndex = findFinalBlockIndex();
    try {
      return blockIndex < getBase().blockIndex() ? LogPosition.START : findPosition(blockIndex);
    } catch (LogDamageException _) {
      return getBase();
    }
  }

  public LogPosition findPosition(long blockIndex) {
    if (blockIndex <= getBase().blockIndex()) {
      return getBase();
    }
    try (LogReader reader = newReader()) {
      reader.seekBlock(blockIndex);
      BlockHeader block = reader.readFlushedBlock();
      return block == null ? findEnd() : block.getPosition();
    }
  }

  /** Returns the end of the last readable block. */
  public LogPosition findEnd() {
    if (chain.segments().isEmpty()) {
      return LogPosition.START;
    }
    Segment segment = chain.segments().getLast();
    try (var reader = new SegmentReader(disk, null)) {
      reader.openSegment(segment);
      GroupHeader last = reader.seekGroup(_ -> true);
      LogPosition end = segment.base();
      if (last != null) {
        // The last group may have no blocks.
        reader.openSegment(segment);
        reader.seekGroup(group -> group.firstBlockIndex() < last.firstBlockIndex());
        end = readToEnd(reader, end);
        reader.moveToGroup(last.position(), last.firstBlockIndex());
        end =
            new LogPosition(
                last.firstBlockIndex() - 1,
                last.firstStep() - 1,
                end.epoch(),
                end.hash(),
                end.lastTimeMicros());
      }
      return readToEnd(reader, end);
    }
  }

  private static LogPosition readToEnd(SegmentReader reader, LogPosition start) {
    LogPosition end = start;
    for (BlockHeader block = reader.readBlock(); block != null; block = reader.readBlock()) {
      end = block.getPosition();
    }
    return end;
  }

  private static boolean passBlock(BlockHeader block, Visitor visitor) {
    try {
      return visitor.onBlock(block);
    } catch (MalformedDataException exception) {
      visitor.onDefect("block " + block.getBlockIndex() + " is invalid: " + exception.getMessage());
      return true;
    }
  }

  private EpochHistory readBaseHistory() {
    if (getBase().blockIndex() == 0) {
      return EpochHistory.EMPTY;
    }
    try (var reader = new SegmentReader(disk, null)) {
      SegmentReader.Head head = reader.readHead(chain.segments().getFirst().sequence());
      if (head == null) {
        throw new LogDamageException(
            chain.segments().getFirst().getFileName() + " changed while it was read");
      }
      return head.prefix().history();
    }
  }

  private ArchiveReader openArchiveReader(EpochHistory history) {
    return new ArchiveReader(archivedFiles, () -> history);
  }

  private SnapshotCandidates listAllSnapshots() {
    var files = new ArrayList<>(StoredFile.listFiles(disk));
    files.addAll(archivedFiles.get());
    return SnapshotCandidates.sortNewestFirst(files, readClusterId());
  }

  private @Nullable Long readClusterId() {
    ReplicaMetadata.StoredCopies stored = ReplicaMetadata.readCopies(disk);
    return stored == null ? null : stored.newest().identity().clusterId();
  }

  private boolean isVersion1(Segment segment) {
    try (Disk.File file = disk.open(segment.getFileName(), Disk.Mode.READ);
        var buffer = new PageBuffer(disk, Disk.PAGE_BYTES)) {
      buffer.read(file, 0, Disk.PAGE_BYTES);
      return RecordFrame.getVersion(buffer.getBytes(), 0) == RecordFrame.OLDEST_VERSION;
    }
  }

  SegmentChain getChain() {
    return chain;
  }

  public LogReader newReader() {
    var view = new LogView(new LogState(chain.segments(), LogState.UNKNOWN_END, Long.MAX_VALUE));
    view.getFinalBlockIndex().set(Long.MAX_VALUE);
    return new LogReader(disk, view, null);
  }
}

package dev.novara.replica.storage.archive;

import dev.novara.protocol.EpochHistory;
import dev.novara.protocol.UnsupportedVersionException;
import dev.novara.protocol.block.BlockHeader;
import dev.novara.protocol.block.LogPosition;
import dev.novara.replica.storage.StoredFile;
import dev.novara.replica.storage.disk.DiskFailureException;
import dev.novara.replica.storage.log.LogDamageException;
import dev.novara.replica.storage.log.LogPrefix;
import dev.novara.replica.storage.log.LogReader;
import dev.novara.replica.storage.log.LogState;
import dev.novara.replica.storage.log.LogView;
import dev.novara.replica.storage.log.Segment;
import dev.novara.replica.storage.log.SegmentReader;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.agrona.CloseHelper;
import org.jspecify.annotations.Nullable;

/**
 * Reads the blocks of one history from archived segments. These may have gaps, overlap, be damaged,
 * and come from any replica or from a history that a restore replaced. An epoch's entry and a block
 * index identify a block, so any intact copy serves. One thread uses an instance.
 */
public final class ArchiveReader implements AutoCloseable {
  /**
   * Blocks that no file supplies.
   *
   * @param nextBlockIndex the next block that may be readable
   * @param lastStep the last step before the next segment
   * @param damagedFile the file that should hold the first block, or null if there is none
   */
  public record Gap(long nextBlockIndex, long lastStep, @Nullable StoredFile damagedFile) {}

  /**
   * Consecutive blocks that one file supplies.
   *
   * @param isIntact whether the file is undamaged, as far as these blocks and its digest show
   */
  public record Span(
      StoredFile file,
      long firstBlockIndex,
      long lastBlockIndex,
      long lastStep,
      boolean isIntact) {}

  /** {@code baseEpoch} is the entry of the base's epoch, or null if the base is the log's start. */
  private record Candidate(
      StoredFile file, Segment segment, EpochHistory.@Nullable Entry baseEpoch) {
    long getBaseIndex() {
      return segment.base().blockIndex();
    }
  }

  private final Supplier<List<StoredFile>> fileLister;
  private final Supplier<EpochHistory> historySupplier;
  private final Map<String, Candidate> candidatesByLocation = new HashMap<>();
  private List<Candidate> listedCandidates = List.of();
  private @Nullable LogReader reader;

  /** The last I/O error since the last listing, of a file that still exists. */
  private @Nullable DiskFailureException readFailure;

  /** The history must cover, and be final for, each block that is requested. */
  public ArchiveReader(
      Supplier<List<StoredFile>> fileLister, Supplier<EpochHistory> historySupplier) {
    this.fileLister = fileLister;
    this.historySupplier = historySupplier;
  }

  /** Returns whether {@code prefix} is of {@code history}, and ends by {@code maxBlockIndex}. */
  public static boolean isPrefixOf(LogPrefix prefix, EpochHistory history, long maxBlockIndex) {
    long blockIndex = prefix.position().blockIndex();
    return history.findLastCommonBlock(maxBlockIndex, prefix.history(), blockIndex) == blockIndex;
  }

  /**
   * Returns null if no file has an intact copy. The block is valid until the next call.
   *
   * @throws DiskFailureException in place of null, if a file could not be read
   */
  public @Nullable BlockHeader readBlock(long blockIndex) {
    BlockHeader block = null;
    if (reader != null && reader.getNextBlockIndex() == blockIndex) {
      try {
        block = readOwnBlock(reader);
      } catch (LogDamageException | DiskFailureException _) {
        // Another file may hold the block.
      }
    }
    return block != null
        ? block
        : searchFiles(
            base -> base.blockIndex() < blockIndex, candidate -> openBlock(candidate, blockIndex));
  }

  /** As {@link #readBlock}, for the block that holds {@code step}. */
  @Nullable BlockHeader readBlockOfStep(long step) {
    return searchFiles(
        base -> base.lastStep() < step,
        candidate -> {
          LogReader source = openReader(candidate);
          return source.seekStep(step) ? openBlock(candidate, source.getNextBlockIndex()) : null;
        });
  }

  /**
   * Returns the span that starts with the lowest of these blocks that a file supplies, or null. It
   * prefers an intact file, and reads it to its end.
   *
   * @throws DiskFailureException if a file that may have the first block could not be read
   */
  public @Nullable Span findSpan(long firstBlockIndex, long lastBlockIndex) {
    if (firstBlockIndex > lastBlockIndex) {
      return null;
    }
    Candidate nearest = findNearestCandidate(base -> base.blockIndex() < firstBlockIndex);
    Span span = nearest == null ? null : readSpan(nearest, firstBlockIndex);
    if (span != null && span.isIntact) {
      return span;
    }
    List<Candidate> candidates = listCandidates();
    span = null;
    for (Candidate candidate : candidates) {
      Span other =
          candidate.getBaseIndex() < firstBlockIndex ? readSpan(candidate, firstBlockIndex) : null;
      if (other != null && other.isIntact) {
        return other;
      }
      span = span == null ? other : span;
    }
    if (span != null) {
      return span;
    }
    throwIfReadFailed();
    return candidates.reversed().stream()
        .filter(candidate -> candidate.getBaseIndex() >= firstBlockIndex)
        .filter(candidate -> candidate.getBaseIndex() < lastBlockIndex)
        .map(candidate -> readSpan(candidate, candidate.getBaseIndex() + 1))
        .filter(Objects::nonNull)
        .findFirst()
        .orElse(null);
  }

  private @Nullable Span readSpan(Candidate candidate, long firstBlockIndex) {
    long lastBlockIndex = 0;
    long lastStep = 0;
    boolean isIntact = false;
    try {
      for (BlockHeader block = openBlock(candidate, firstBlockIndex);
          block != null;
          block = readOwnBlock(Objects.requireNonNull(reader))) {
        lastBlockIndex = block.getBlockIndex();
        lastStep = block.getLastStep();
      }
      isIntact = lastBlockIndex > 0 && !candidate.file.hasWrongDigest();
    } catch (LogDamageException _) {
      // The blocks before the damage serve.
    } catch (DiskFailureException exception) {
      recordReadFailure(candidate.file, exception);
      return null;
    }
    return lastBlockIndex == 0
        ? null
        : new Span(candidate.file, firstBlockIndex, lastBlockIndex, lastStep, isIntact);
  }

  /** Returns whether a segment starts with block 1. */
  public boolean hasFirstSegment() {
    if (listCandidates().stream().anyMatch(candidate -> candidate.getBaseIndex() == 0)) {
      return true;
    }
    throwIfReadFailed();
    return false;
  }

  /** Explains why {@code blockIndex}, which precedes {@code firstLogSegment}, is unreadable. */
  public Gap findGap(long blockIndex, Segment firstLogSegment) {
    List<Candidate> candidates = listCandidates();
    Segment successor = firstLogSegment;
    for (Candidate candidate : candidates) {
      if (candidate.getBaseIndex() >= blockIndex
          && candidate.getBaseIndex() <= successor.base().blockIndex()) {
        successor = candidate.segment;
      }
    }
    long successorIndex = successor.base().blockIndex() + 1;
    long lastStep = successor.base().lastStep();
    List<Candidate> predecessors =
        candidates.stream().filter(candidate -> candidate.getBaseIndex() < blockIndex).toList();
    try {
      for (Candidate candidate : predecessors) {
        try {
          openBlock(candidate, blockIndex);
        } catch (LogDamageException _) {
          LogReader source = Objects.requireNonNull(reader);
          source.skipDamage();
          long nextIndex = source.getNextBlockIndex();
          return new Gap(
              nextIndex > blockIndex ? Math.min(nextIndex, successorIndex) : successorIndex,
              lastStep,
              candidate.file);
        }
      }
    } finally {
      close();
    }
    // Only the successor's link shows that a file has lost its end or its first group.
    for (StoredFile file : fileLister.get()) {
      if (file.isSegment()
          && file.number() == successor.previousSequence()
          && (file.readSegmentHead() == null
              || (!predecessors.isEmpty()
                  && predecessors.getFirst().file.name().equals(file.name())
                  && !wasArchivedEmpty(predecessors.getFirst())))) {
        return new Gap(successorIndex, lastStep, file);
      }
    }
    return new Gap(successorIndex, lastStep, null);
  }

  /**
   * Such a file ends a log that a peer's snapshot replaced, and a peer's file can have its link.
   */
  private boolean wasArchivedEmpty(Candidate candidate) {
    try {
      return candidate.file.digest() != null
          && openReader(candidate).readFlushedBlock() == null
          && !candidate.file.hasWrongDigest();
    } finally {
      close();
    }
  }

  /** Closes the open file. A later read opens it again. */
  @Override
  public void close() {
    CloseHelper.close(reader);
    reader = null;
  }

  private @Nullable BlockHeader searchFiles(
      Predicate<LogPosition> isPossibleBase, Function<Candidate, @Nullable BlockHeader> search) {
    Candidate nearest = findNearestCandidate(isPossibleBase);
    BlockHeader block = nearest == null ? null : searchFile(nearest, search);
    if (block != null) {
      return block;
    }
    // A name without a digest may have other content by now.
    candidatesByLocation.values().removeIf(cached -> cached.file.digest() == null);
    for (Candidate candidate : listCandidates()) {
      block = isPossibleBase.test(candidate.segment.base()) ? searchFile(candidate, search) : null;
      if (block != null) {
        return block;
      }
    }
    close();
    throwIfReadFailed();
    return null;
  }

  /** The nearest known segment almost always holds the block, and needs no listing. */
  private @Nullable Candidate findNearestCandidate(Predicate<LogPosition> isPossibleBase) {
    return listedCandidates.stream()
        .filter(candidate -> isPossibleBase.test(candidate.segment.base()))
        .filter(this::isOfHistory)
        .findFirst()
        .orElse(null);
  }

  /** Returns null after a failure, because another file may hold the block. */
  private @Nullable BlockHeader searchFile(
      Candidate candidate, Function<Candidate, @Nullable BlockHeader> search) {
    try {
      return search.apply(candidate);
    } catch (LogDamageException _) {
      return null;
    } catch (DiskFailureException exception) {
      recordReadFailure(candidate.file, exception);
      return null;
    }
  }

  /** The operator may delete a file at any time, which is no failure. */
  private void recordReadFailure(StoredFile file, DiskFailureException failure) {
    if (file.exists()) {
      readFailure = failure;
    }
  }

  private void throwIfReadFailed() {
    if (readFailure != null) {
      throw readFailure;
    }
  }

  private boolean isOfHistory(Candidate candidate) {
    return Objects.equals(
        candidate.baseEpoch, findEpoch(historySupplier.get(), candidate.getBaseIndex()));
  }

  /** Returns the segments whose base is of the history, with the highest base first. */
  private List<Candidate> listCandidates() {
    readFailure = null;
    listedCandidates =
        fileLister.get().stream()
            .filter(StoredFile::isSegment)
            .map(
                file ->
                    candidatesByLocation.computeIfAbsent(file.getLocation(), _ -> readHead(file)))
            .filter(Objects::nonNull)
            .filter(this::isOfHistory)
            .sorted(Comparator.comparingLong(Candidate::getBaseIndex).reversed())
            .toList();
    return listedCandidates;
  }

  private @Nullable Candidate readHead(StoredFile file) {
    try {
      SegmentReader.Head head = file.readSegmentHead();
      return head == null
          ? null
          : new Candidate(
              file,
              head.segment(),
              findEpoch(head.prefix().history(), head.segment().base().blockIndex()));
    } catch (DiskFailureException exception) {
      recordReadFailure(file, exception);
      return null;
    } catch (UnsupportedVersionException exception) {
      System.getLogger(ArchiveReader.class.getName())
          .log(System.Logger.Level.WARNING, "ignoring an archived file: " + exception.getMessage());
      return null;
    }
  }

  /** Two restores of a backup use the same epoch numbers, so the epoch's start is read first. */
  private @Nullable BlockHeader openBlock(Candidate candidate, long blockIndex) {
    LogReader source = openReader(candidate);
    EpochHistory.Entry epoch = findEpoch(historySupplier.get(), blockIndex);
    if (epoch == null) {
      return null;
    }
    if (epoch.firstBlockIndex() > candidate.getBaseIndex()) {
      source.seekBlock(epoch.firstBlockIndex());
      BlockHeader start = readOwnBlock(source);
      if (start == null || !start.isEpochStart()) {
        return null;
      }
    }
    source.seekBlock(blockIndex);
    return readOwnBlock(source);
  }

  private LogReader openReader(Candidate candidate) {
    close();
    var state = new LogState(List.of(candidate.segment), LogState.UNKNOWN_END, Long.MAX_VALUE);
    reader = new LogReader(candidate.file.openAsDirectory(), new LogView(state), null);
    return reader;
  }

  private @Nullable BlockHeader readOwnBlock(LogReader source) {
    BlockHeader block = source.readFlushedBlock();
    if (block == null) {
      return null;
    }
    EpochHistory history = historySupplier.get();
    return history.getEpochOfBlock(block.getBlockIndex()) == block.getEpoch()
            && (!block.isEpochStart() || history.containsEntry(block.getEpochEntry()))
        ? block
        : null;
  }

  private static EpochHistory.@Nullable Entry findEpoch(EpochHistory history, long blockIndex) {
    List<EpochHistory.Entry> entries = history.getPrefix(blockIndex).entries();
    return entries.isEmpty() ? null : entries.getLast();
  }
}

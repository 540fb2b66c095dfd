package dev.novara.replica.storage.log;

import dev.novara.protocol.block.LogPosition;
import dev.novara.replica.storage.disk.Disk;
import dev.novara.replica.storage.disk.DiskFullException;
import java.util.List;
import java.util.Objects;
import java.util.function.LongConsumer;
import java.util.stream.Stream;
import org.agrona.concurrent.NanoClock;
import org.jspecify.annotations.Nullable;

/**
 * Writes flush groups and publishes them to readers. Flushed pages are never written again: a
 * truncation starts a new segment, whose first group supersedes the discarded blocks atomically.
 * Every method may be repeated after a {@link DiskFullException}.
 */
final class SegmentWriter {
  /**
   * A segment that ends the active one early. It follows {@code previousSequence}, or starts the
   * log if that is 0.
   */
  private record Restart(long previousSequence, boolean isArchiving) {}

  private final LogView view;
  private final GroupCache cache;
  private final SegmentMaintenance maintenance;
  private final NanoClock clock;
  private final int segmentBytes;
  private final @Nullable SegmentReserve reserve;
  private @Nullable LongConsumer recorder;
  private Disk.@Nullable File file;
  private @Nullable Segment segment;
  private @Nullable Restart restart;
  private long position;
  private long zeroedBytes;

  /** The size of a durable group whose {@link #writeGroup} must be repeated, or 0. */
  private int unpublishedBytes;

  private long recordedFinalBlockIndex;
  private boolean isRollDue;
  private boolean isReserveDue;

  SegmentWriter(
      LogView view,
      GroupCache cache,
      SegmentMaintenance maintenance,
      NanoClock clock,
      int segmentBytes,
      @Nullable SegmentReserve reserve) {
    this.view = view;
    this.cache = cache;
    this.maintenance = maintenance;
    this.clock = clock;
    this.segmentBytes = segmentBytes;
    this.reserve = reserve;
  }

  void setRecorder(LongConsumer newRecorder) {
    recorder = newRecorder;
  }

  /**
   * Makes the next group start a segment. The segments after its predecessor are archived or
   * deleted.
   */
  void scheduleRestart(long previousSequence, boolean isArchiving) {
    restart = new Restart(previousSequence, isArchiving);
  }

  /** Makes the next segment leave sequences for its predecessors; see {@link Segment}. */
  void reserveSequences() {
    isReserveDue = true;
  }

  /** Makes the next group start a segment, if the active one has a block after its base. */
  boolean scheduleRoll(long lastBlockIndex) {
    isRollDue |= segment != null && segment.base().blockIndex() < lastBlockIndex;
    return isRollDue;
  }

  /** Returns the final block index that this process has stored last. */
  long getRecordedFinalBlockIndex() {
    return recordedFinalBlockIndex;
  }

  /**
   * Returns whether {@code lastBlockIndex} is final, and no group records that yet. The active
   * segment then needs one, because a copy of the archive can end with it.
   */
  boolean isEndNewlyFinal(long lastBlockIndex) {
    return recordedFinalBlockIndex < lastBlockIndex
        && view.getFinalBlockIndex().get() >= lastBlockIndex;
  }

  /** Makes {@code group} durable. Its blocks lead from {@code start} to {@code end}. */
  void writeGroup(FlushGroup group, LogPrefix start, LogPosition end) {
    // A torn second write would damage a segment that the failed recorder may have named.
    if (unpublishedBytes == 0) {
      unpublishedBytes = flushGroup(group, start, end);
    }
    Segment active = Objects.requireNonNull(segment);
    if (recorder != null && start.position().equals(active.base()) && !group.isEmpty()) {
      // Until then, the file equals a spare if it is emptied, so its blocks must not get a vote.
      recorder.accept(active.sequence());
    }
    int length = unpublishedBytes;
    unpublishedBytes = 0;
    cache.add(group.getBytes(), length);
    boolean isFirstGroup = position == 0;
    position += length;
    long endPosition = position;
    LogState previous =
        view.updateState(
            state ->
                new LogState(
                    isFirstGroup ? linkSegment(state.segments(), active) : state.segments(),
                    end,
                    endPosition));
    if (restart != null) {
      for (Segment old : previous.segments()) {
        if (active.previousSequence() >= old.sequence()) {
          continue;
        }
        if (restart.isArchiving) {
          maintenance.scheduleArchival(old.sequence());
        } else {
          maintenance.scheduleDeletion(old.sequence());
        }
      }
      restart = null;
    }
  }

  void closeFile() {
    if (file != null) {
      file.close();
    }
  }

  /** Returns the group's padded size. */
  private int flushGroup(FlushGroup group, LogPrefix start, LogPosition end) {
    rollIfNeeded(start.position(), group.isEmpty() && isEndNewlyFinal(end.blockIndex()));
    Segment active = Objects.requireNonNull(segment);
    Disk.File activeFile = Objects.requireNonNull(file);
    if (reserve != null) {
      int prefixBytes = position == 0 ? start.getEncodedLength() : 0;
      reserve.extendFile(activeFile, position + group.computeLength(prefixBytes));
    }
    long finalBlockIndex = view.getFinalBlockIndex().get();
    int length =
        group.write(
            activeFile, active, position, start.position(), start.history(), finalBlockIndex);
    activeFile.flush();
    if (reserve != null) {
      reserve.onFlushed();
    }
    if (position > 0) {
      recordedFinalBlockIndex = finalBlockIndex;
    }
    return length;
  }

  private void rollIfNeeded(LogPosition base, boolean mayExceedSize) {
    boolean isForced = restart != null || isRollDue;
    // A burst does not wait for the end of a segment whose flushes allocate space.
    boolean isFasterFileReady = zeroedBytes == 0 && maintenance.hasZeroedSpare();
    boolean hasSpace = mayExceedSize || (position < segmentBytes && !isFasterFileReady);
    if (segment != null && (position == 0 || (!isForced && hasSpace))) {
      isRollDue = false;
      return;
    }
    long activeSequence = segment == null ? 0 : segment.sequence();
    SegmentMaintenance.Spare spare =
        isReserveDue
            ? maintenance.createSpareAfterReserve()
            : maintenance.takeSpare(activeSequence);
    isReserveDue = false;
    // Without a spare, growing the segment is cheaper than a directory sync.
    if (spare == null && (isForced || position >= 2L * segmentBytes)) {
      spare = maintenance.createSpare();
    }
    if (spare != null) {
      closeFile();
      file = spare.file();
      zeroedBytes = spare.zeroedBytes();
      if (reserve != null) {
        reserve.beginFile(zeroedBytes);
      }
      long salt = clock.nanoTime() ^ base.hash().word0();
      segment =
          new Segment(
              spare.sequence(),
              restart == null ? activeSequence : restart.previousSequence,
              salt,
              base,
              cache.getEndAddress());
      position = 0;
      isRollDue = false;
    }
  }

  private static List<Segment> linkSegment(List<Segment> segments, Segment added) {
    return Stream.concat(
            segments.stream().filter(old -> old.sequence() <= added.previousSequence()),
            Stream.of(added))
        .toList();
  }
}

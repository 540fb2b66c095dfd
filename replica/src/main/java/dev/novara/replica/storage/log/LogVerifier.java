package dev.novara.replica.storage.log;

import dev.novara.replica.storage.disk.Disk;
import dev.novara.replica.storage.disk.DiskFailureException;
import java.lang.System.Logger.Level;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.concurrent.atomic.AtomicBoolean;

/**
 * Reads the final blocks of a running log from the disk on request, and reports their damage as a
 * reader does. A start reads only the newest blocks, and a reader gets those from the cache.
 */
public final class LogVerifier {
  private final Disk disk;
  private final LogView view;
  private final AtomicBoolean isRequested = new AtomicBoolean();
  private final Queue<Segment> unverifiedSegments = new ArrayDeque<>();

  public LogVerifier(Disk disk, BlockLog log) {
    this.disk = disk;
    view = log.getView();
  }

  /** Any thread may call it. A pass that is in progress ends first. */
  public void requestVerification() {
    isRequested.set(true);
  }

  /** Reads one segment, and returns false if none was left. One thread at a time calls it. */
  public boolean verifyNextSegment() {
    if (unverifiedSegments.isEmpty() && isRequested.getAndSet(false)) {
      unverifiedSegments.addAll(view.getState().segments());
    }
    Segment segment = unverifiedSegments.poll();
    if (segment == null) {
      return false;
    }
    long finalIndex = view.getFinalBlockIndex().get();
    LogState state = view.getState();
    int segmentIndex = state.segments().indexOf(segment);
    if (segmentIndex >= 0) {
      long expectedIndex = Math.min(finalIndex, state.getLastBlockIndex(segmentIndex));
      long intactIndex = findLastIntactBlock(segment, expectedIndex);
      if (intactIndex < expectedIndex) {
        view.reportDamage(new LogView.Damage(segment, intactIndex + 1), intactIndex + 1);
      }
    }
    return true;
  }

  private long findLastIntactBlock(Segment segment, long maxBlockIndex) {
    try (var reader = new SegmentReader(disk, null)) {
      SegmentReader.Head head = reader.readHead(segment.sequence());
      return head == null
          ? segment.base().blockIndex()
          : SegmentScan.readIntactBlocks(reader, head, maxBlockIndex).position().blockIndex();
    } catch (DiskFailureException exception) {
      if (!disk.hasFile(segment.getFileName())) {
        // The view ignores the report if a prune or a truncation has removed the segment.
        return segment.base().blockIndex();
      }
      System.getLogger(LogVerifier.class.getName())
          .log(Level.WARNING, "cannot verify a segment: " + exception.getMessage());
      return maxBlockIndex;
    }
  }
}

package dev.novara.replica.storage.log;

import static dev.novara.replica.storage.disk.Disk.PAGE_BYTES;

import dev.novara.replica.storage.disk.Disk;
import dev.novara.replica.storage.disk.PageBuffer;

/**
 * Makes the active segment's file durably longer than each flush group, before that group is
 * written. No crash then leaves a file that ends in or with its last group, so such a file was cut.
 */
final class SegmentReserve {
  private final PageBuffer zeroPage;
  private final long minReserveBytes;
  private long flushedSize;
  private long writtenSize;

  SegmentReserve(Disk disk, int maxGroupBytes, int gapBytes) {
    zeroPage = new PageBuffer(disk, PAGE_BYTES);
    minReserveBytes = maxGroupBytes + gapBytes + (long) PAGE_BYTES;
  }

  /** Continues in a new file, whose durable size is {@code sizeBytes}. */
  void beginFile(long sizeBytes) {
    flushedSize = sizeBytes;
  }

  /** Prepares for a group that ends at {@code endPosition}. */
  void extendFile(Disk.File file, long endPosition) {
    writtenSize = flushedSize;
    if (flushedSize < endPosition + minReserveBytes) {
      writtenSize = endPosition + 2 * minReserveBytes;
      zeroPage.write(file, writtenSize - PAGE_BYTES, PAGE_BYTES);
    }
    // Otherwise the group's own flush stores the new size.
    if (flushedSize <= endPosition) {
      file.flush();
    }
  }

  /** Call it after the group's flush. A failed flush may have lost the extension. */
  void onFlushed() {
    flushedSize = writtenSize;
  }
}

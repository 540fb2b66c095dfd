package dev.novara.replica.storage.disk;

import static dev.novara.replica.storage.disk.Disk.PAGE_BYTES;

import dev.novara.protocol.Limits;
import org.agrona.DirectBuffer;

/** Unaligned reads through a buffer whose read-ahead grows while the reads are sequential. */
public final class FileWindow implements AutoCloseable {
  private static final int MAX_READ_AHEAD_BYTES = 1 << 20;

  /** Fills a buffer with whole pages, and returns the byte count. */
  public interface PageSource {
    int readPages(PageBuffer buffer, long position, int length);
  }

  private final PageBuffer buffer;
  private final PageSource source;
  private long startPosition;
  private int loadedBytes;

  public FileWindow(Disk disk, PageSource source) {
    this.source = source;
    buffer = new PageBuffer(disk, 0);
  }

  public DirectBuffer getBytes() {
    return buffer.getBytes();
  }

  /** Returns the offset of the range in {@link #getBytes}, or -1 if it passes the end. */
  public int load(long position, int length) {
    long endPosition = startPosition + loadedBytes;
    if (position < startPosition || position + length > endPosition) {
      // A reader of the log skips the gap after each group, which is smaller than a write unit.
      boolean isSequential =
          position >= startPosition && position <= endPosition + Limits.MAX_WRITE_UNIT_BYTES;
      int readAheadBytes = isSequential ? Math.min(2 * loadedBytes, MAX_READ_AHEAD_BYTES) : 0;
      int offset = (int) (position % PAGE_BYTES);
      startPosition = position - offset;
      discard();
      loadedBytes =
          source.readPages(
              buffer,
              startPosition,
              Math.max(readAheadBytes, PageBuffer.alignToPage(offset + length)));
      if (offset + length > loadedBytes) {
        return -1;
      }
    }
    return (int) (position - startPosition);
  }

  public void discard() {
    loadedBytes = 0;
  }

  /** Releases the buffer until the next {@link #load}. */
  @Override
  public void close() {
    discard();
    buffer.close();
  }
}

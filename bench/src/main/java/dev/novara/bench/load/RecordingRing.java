package dev.novara.bench.load;

import dev.novara.protocol.UnsupportedVersionException;
import dev.novara.protocol.runtime.MappedFile;
import java.nio.file.Path;
import java.util.concurrent.locks.LockSupport;
import org.agrona.UnsafeApi;

/**
 * A ring of words in a mapped file, with one writer and one reader in different processes. A record
 * is committed by one store, so it survives a kill of the writer, and a new writer continues after
 * it. No word is ever dropped: the writer waits while the ring is full.
 *
 * <pre>
 *   0  format version
 *   8  nanoseconds for which writers have waited
 * 128  count of words written
 * 256  count of words read
 * 384  words
 * </pre>
 */
public final class RecordingRing implements AutoCloseable {
  private static final int FORMAT_VERSION = 3;
  private static final int WAIT_OFFSET = 8;
  private static final int TAIL_OFFSET = 128;
  private static final int HEAD_OFFSET = 256;
  private static final int WORDS_OFFSET = 384;
  private static final long WAIT_NANOS = 100_000;

  private final MappedFile file;
  private final long address;
  private final long endAddress;
  private final long capacity;
  private long position;
  private long cursorAddress;
  private long writeLimit;

  private RecordingRing(Path path, int positionOffset) {
    file = MappedFile.open(path, true);
    address = file.getAddress();
    int version = (int) UnsafeApi.getLong(address);
    if (version != FORMAT_VERSION) {
      file.close();
      throw new UnsupportedVersionException(path.toString(), version, FORMAT_VERSION);
    }
    endAddress = address + file.getSizeBytes();
    capacity = (file.getSizeBytes() - WORDS_OFFSET) / Long.BYTES;
    position = UnsafeApi.getLongAcquire(null, address + positionOffset);
    cursorAddress = address + WORDS_OFFSET + position % capacity * Long.BYTES;
  }

  public static void create(Path path, long wordCapacity) {
    MappedFile.create(
        path,
        WORDS_OFFSET + wordCapacity * Long.BYTES,
        file -> UnsafeApi.putLong(file.getAddress(), FORMAT_VERSION));
  }

  public static RecordingRing openForWriting(Path path) {
    return new RecordingRing(path, TAIL_OFFSET);
  }

  public static RecordingRing openForReading(Path path) {
    return new RecordingRing(path, HEAD_OFFSET);
  }

  /** Waits until {@code wordCount} words are free. */
  public void reserveWords(int wordCount) {
    if (position + wordCount > writeLimit) {
      waitForSpace(wordCount);
    }
  }

  /** Stores to the last of {@code wordCount} reserved words, to bring its line into the cache. */
  public void touchWords(int wordCount) {
    UnsafeApi.putLong(
        Math.min(cursorAddress + (long) wordCount * Long.BYTES, endAddress) - Long.BYTES, 0);
  }

  /** Writes a reserved word. The reader sees it after {@link #commitWrites}. */
  public void putWord(long word) {
    UnsafeApi.putLong(cursorAddress, word);
    advanceCursor();
  }

  public void commitWrites() {
    UnsafeApi.putLongRelease(null, address + TAIL_OFFSET, position);
  }

  /** Returns the count of words that were committed. */
  public long readTail() {
    return UnsafeApi.getLongAcquire(null, address + TAIL_OFFSET);
  }

  /** Returns the count of words that this side has written or read. */
  public long getPosition() {
    return position;
  }

  /** Reads the word at {@link #getPosition}, which must be below {@link #readTail}. */
  public long takeWord() {
    long word = UnsafeApi.getLong(cursorAddress);
    advanceCursor();
    return word;
  }

  /** Lets the writer reuse the words that were read. */
  public void commitReads() {
    UnsafeApi.putLongRelease(null, address + HEAD_OFFSET, position);
  }

  /** Lets the writer reuse all words. The reader must read none afterwards. */
  void discardWords() {
    UnsafeApi.putLongRelease(null, address + HEAD_OFFSET, readTail());
  }

  /** Returns the fraction of the ring that is unread. Any thread may call it. */
  public double getUsedFraction() {
    return (double) (readTail() - readHead()) / (double) capacity;
  }

  public long getWriterWaitNanos() {
    return UnsafeApi.getLongAcquire(null, address + WAIT_OFFSET);
  }

  @Override
  public void close() {
    file.close();
  }

  private long readHead() {
    return UnsafeApi.getLongAcquire(null, address + HEAD_OFFSET);
  }

  private void advanceCursor() {
    position++;
    cursorAddress += Long.BYTES;
    if (cursorAddress == endAddress) {
      cursorAddress = address + WORDS_OFFSET;
    }
  }

  private void waitForSpace(int wordCount) {
    while (position + wordCount > readHead() + capacity) {
      long startNanos = System.nanoTime();
      LockSupport.parkNanos(WAIT_NANOS);
      UnsafeApi.getAndAddLong(null, address + WAIT_OFFSET, System.nanoTime() - startNanos);
    }
    writeLimit = readHead() + capacity;
  }
}

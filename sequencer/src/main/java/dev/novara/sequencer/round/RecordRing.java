package dev.novara.sequencer.round;

import dev.novara.protocol.StepConsumer;
import java.util.concurrent.atomic.AtomicLongArray;

/** A single-producer, single-consumer ring of records of equal size, copied in bulk. */
final class RecordRing {
  // Each cursor has its own pair of cache lines. The producer's private copies have a third pair.
  private static final int TAIL_INDEX = 16;
  private static final int HEAD_INDEX = 32;
  private static final int PRODUCER_TAIL_INDEX = 48;
  private static final int PRODUCER_HEAD_INDEX = 49;

  private final AtomicLongArray cursors = new AtomicLongArray(66);
  private final long[] words;
  private final int wordsPerRecord;
  private final int capacity;

  /** {@code capacity} is a power of two. */
  RecordRing(int capacity, int wordsPerRecord) {
    this.capacity = capacity;
    this.wordsPerRecord = wordsPerRecord;
    words = new long[capacity * wordsPerRecord];
  }

  /** Producer: returns the free record count, but no more than {@code requiredCount}. */
  int getFreeCount(int requiredCount) {
    long limit = cursors.getPlain(PRODUCER_TAIL_INDEX) - capacity;
    if (cursors.getPlain(PRODUCER_HEAD_INDEX) - limit < requiredCount) {
      cursors.setPlain(PRODUCER_HEAD_INDEX, cursors.getAcquire(HEAD_INDEX));
    }
    return (int) Math.min(cursors.getPlain(PRODUCER_HEAD_INDEX) - limit, requiredCount);
  }

  /** Producer: fills the next {@code count} records, which must be free, from {@code source}. */
  void copy(long[] source, int count) {
    int index = getWriteIndex();
    int firstWordCount = Math.min(count, capacity - index) * wordsPerRecord;
    System.arraycopy(source, 0, words, index * wordsPerRecord, firstWordCount);
    if (index + count > capacity) {
      System.arraycopy(source, firstWordCount, words, 0, count * wordsPerRecord - firstWordCount);
    }
  }

  /** Producer: returns the array, in which it may fill free records itself. */
  long[] getWords() {
    return words;
  }

  /** Producer: returns the index of the first free record. */
  int getWriteIndex() {
    return (int) cursors.getPlain(PRODUCER_TAIL_INDEX) & (capacity - 1);
  }

  /** Producer: appends the next {@code count} records, which it has filled. */
  void publish(int count) {
    long tail = cursors.getPlain(PRODUCER_TAIL_INDEX) + count;
    cursors.setPlain(PRODUCER_TAIL_INDEX, tail);
    cursors.setRelease(TAIL_INDEX, tail);
  }

  /** Consumer: returns the count of unread records. */
  int getReadableCount() {
    return (int) (cursors.getAcquire(TAIL_INDEX) - cursors.getAcquire(HEAD_INDEX));
  }

  /** Consumer: shows {@code count} records to {@code consumer} in place, and then frees them. */
  void read(StepConsumer consumer, int count) {
    if (count == 0) {
      return;
    }
    long head = cursors.getPlain(HEAD_INDEX);
    int index = (int) head & (capacity - 1);
    int firstCount = Math.min(count, capacity - index);
    consumer.appendSteps(words, index, firstCount);
    if (firstCount < count) {
      consumer.appendSteps(words, 0, count - firstCount);
    }
    cursors.setRelease(HEAD_INDEX, head + count);
  }

  /** Consumer: moves {@code count} records to {@code target}, from record {@code targetIndex}. */
  void read(long[] target, int targetIndex, int count) {
    if (count == 0) {
      return;
    }
    long head = cursors.getPlain(HEAD_INDEX);
    int index = (int) head & (capacity - 1);
    int firstWordCount = Math.min(count, capacity - index) * wordsPerRecord;
    int targetOffset = targetIndex * wordsPerRecord;
    System.arraycopy(words, index * wordsPerRecord, target, targetOffset, firstWordCount);
    System.arraycopy(
        words, 0, target, targetOffset + firstWordCount, count * wordsPerRecord - firstWordCount);
    cursors.setRelease(HEAD_INDEX, head + count);
  }
}

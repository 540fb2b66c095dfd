package dev.novara.gateway.log;

import static java.nio.ByteOrder.LITTLE_ENDIAN;

import dev.novara.protocol.Limits;
import dev.novara.protocol.feed.FeedEvent;
import dev.novara.protocol.feed.FeedRecord;
import dev.novara.protocol.feed.FeedStep;
import java.util.Arrays;
import java.util.concurrent.TimeUnit;
import org.agrona.concurrent.UnsafeBuffer;
import org.jspecify.annotations.Nullable;

/**
 * The recent final records, in one ring for each firm. A ring grows until it holds {@link
 * #RETENTION_MICROS}, so a busy firm displaces only its own records.
 */
final class FirmIndex {
  /** It exceeds the time in which a client gives up a silent gateway or sequencer. */
  static final long RETENTION_MICROS = TimeUnit.SECONDS.toMicros(1);

  static final int INITIAL_RING_CAPACITY = 256;

  /** All rings together stop growing at 256 MiB, and one at 64 MiB. */
  private static final int MAX_TOTAL_CAPACITY = 1 << 22;

  private static final int MAX_RING_CAPACITY = 1 << 20;

  private static final class Ring {
    long[] words = new long[INITIAL_RING_CAPACITY * FeedRecord.WORD_COUNT];
    long head;
    long tail;

    /** The step of the last record that was overwritten. */
    long lostStep;

    int getCapacity() {
      return words.length / FeedRecord.WORD_COUNT;
    }

    int getOffset(long position) {
      return (int) (position * FeedRecord.WORD_COUNT) & (words.length - 1);
    }

    long getWord(long position, int wordIndex) {
      return words[getOffset(position) + wordIndex];
    }
  }

  private final long firstStep;
  private final @Nullable Ring[] rings = new Ring[Limits.MAX_FIRMS];
  private final UnsafeBuffer recordBuffer = new UnsafeBuffer(new byte[FeedRecord.BYTES]);
  private final FeedStep step = new FeedStep();
  private final FeedEvent event = new FeedEvent();
  private int totalCapacity;

  /** Expects all records from {@code firstStep} on. */
  FirmIndex(long firstStep) {
    this.firstStep = firstStep;
    step.wrap(recordBuffer, 0);
    event.wrap(recordBuffer, 0);
  }

  void addRecord(int firm, FeedRecord record) {
    Ring ring = rings[firm];
    if (ring == null) {
      ring = new Ring();
      rings[firm] = ring;
      totalCapacity += ring.getCapacity();
    }
    if (ring.tail - ring.head == ring.getCapacity()) {
      freeSlot(ring, record.getTimeMicros());
    }
    int offset = ring.getOffset(ring.tail++);
    for (int word = 0; word < FeedRecord.WORD_COUNT; word++) {
      ring.words[offset + word] = record.getWord(word);
    }
  }

  /** Returns whether no record of the firm from the position of {@code replay} on is lost. */
  boolean coversReplay(Replay replay) {
    Ring ring = rings[replay.firm];
    return replay.nextStep >= firstStep && (ring == null || replay.nextStep > ring.lostStep);
  }

  /** Adds records while {@code replay} has capacity, and returns whether none is left. */
  boolean copyRecords(Replay replay) {
    Ring ring = rings[replay.firm];
    if (ring == null) {
      return true;
    }
    for (long position = findPosition(ring, replay.nextStep, replay.nextRecordIndex);
        position < ring.tail && ring.getWord(position, FeedRecord.STEP_WORD) <= replay.fenceStep;
        position++) {
      if (!replay.hasCapacity()) {
        return false;
      }
      replay.addRecord(readRecord(ring, position));
    }
    return true;
  }

  private void freeSlot(Ring ring, long timeMicros) {
    int capacity = ring.getCapacity();
    if (timeMicros - ring.getWord(ring.head, FeedRecord.TIME_WORD) < RETENTION_MICROS
        && capacity < MAX_RING_CAPACITY
        && totalCapacity + capacity <= MAX_TOTAL_CAPACITY) {
      // Each record is then at both offsets that the next bit of its position can select.
      int length = ring.words.length;
      ring.words = Arrays.copyOf(ring.words, 2 * length);
      System.arraycopy(ring.words, 0, ring.words, length, length);
      totalCapacity += capacity;
    } else {
      ring.lostStep = ring.getWord(ring.head++, FeedRecord.STEP_WORD);
    }
  }

  /**
   * Returns the position of the first record at or after {@code recordIndex} of {@code minStep}.
   */
  private long findPosition(Ring ring, long minStep, long recordIndex) {
    long low = ring.head;
    long high = ring.tail;
    while (low < high) {
      long middle = (low + high) >>> 1;
      FeedRecord record = readRecord(ring, middle);
      if (record.getStep() < minStep
          || (record.getStep() == minStep && record.getRecordIndex() < recordIndex)) {
        low = middle + 1;
      } else {
        high = middle;
      }
    }
    return low;
  }

  private FeedRecord readRecord(Ring ring, long position) {
    for (int word = 0; word < FeedRecord.WORD_COUNT; word++) {
      recordBuffer.putLong(word * Long.BYTES, ring.getWord(position, word), LITTLE_ENDIAN);
    }
    return step.getKind() == FeedRecord.KIND_STEP ? step : event;
  }
}

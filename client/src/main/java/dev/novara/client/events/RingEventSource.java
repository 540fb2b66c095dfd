package dev.novara.client.events;

import dev.novara.protocol.lane.EventFiles;
import dev.novara.protocol.lane.EventRing;
import dev.novara.protocol.lane.EventWords;
import dev.novara.protocol.lane.FinalityRecord;

/** Reads the event ring of the seat that serves the client's current epoch. */
public final class RingEventSource implements EventSource {
  private final EventRing[] rings;
  private final FinalityRecord[] records;
  private final long laneBit;
  private final long[] attachWords = new long[EventWords.WORD_COUNT];
  private EventRing ring;
  private FinalityRecord record;
  private int attachedEpoch;
  private long attachedStep;
  private long index;
  private boolean isAttached;

  RingEventSource(EventFiles files, int lane) {
    rings = new EventRing[files.getSettings().seatCount()];
    records = new FinalityRecord[rings.length];
    for (int seat = 0; seat < rings.length; seat++) {
      rings[seat] = files.getRing(lane, seat);
      records[seat] = files.getFinalityRecord(seat);
    }
    laneBit = 1L << lane;
    ring = rings[0];
    record = records[0];
  }

  /** Returns false before {@link #attach} succeeds, and after a lap or damage was found. */
  public boolean isAttached() {
    return isAttached;
  }

  /** Returns true if this reader is attached and has consumed every published event. */
  boolean isDrained() {
    return isAttached && ring.getTail() == index;
  }

  public void detach() {
    isAttached = false;
  }

  /**
   * Positions this reader at event {@code eventIndex} of (epoch, step), if some ring still holds an
   * earlier entry of that epoch. The epoch's start marker counts as one.
   */
  public boolean attach(int epoch, long step, long eventIndex) {
    attachedEpoch = epoch;
    attachedStep = step;
    isAttached = false;
    for (int seat = 0; seat < rings.length && !isAttached; seat++) {
      ring = rings[seat];
      record = records[seat];
      long tail = ring.getTail();
      long oldest = ring.getOldestIndex(tail);
      long first = findFirst(ring, oldest, tail, epoch, step);
      if (first > oldest && isEntryOfEpoch(first - 1) && ring.isRetained(first - 1)) {
        index = first + eventIndex;
        isAttached = true;
        // A damaged next entry must fail here, or the caller would never turn to the feed.
        var unused = peekEvent(attachWords);
      }
    }
    return isAttached;
  }

  @Override
  public boolean peekEvent(long[] words) {
    boolean hasEntry = index < ring.getTail();
    if (hasEntry) {
      for (int word = 0; word < EventWords.WORD_COUNT; word++) {
        words[word] = ring.getWord(index, word);
      }
    }
    // In this order, because the writer laps the ring before it clears the lane's bit.
    isAttached &=
        (!hasEntry || isValidEntry(words))
            && (record.getDamagedLanes() & laneBit) == 0
            && ring.isRetained(index);
    return hasEntry && isAttached;
  }

  @Override
  public void consumeEvent() {
    index++;
  }

  /** A step's events are published before it is replicated, so before it is final. */
  @Override
  public long getDrainedStep(long finalStep) {
    return isAttached ? finalStep : 0;
  }

  /** Detects what a truncation or a hole leaves, before the sequencer reports it. */
  private boolean isValidEntry(long[] words) {
    int epoch = EventWords.unpackEpoch(words[EventWords.HEADER]);
    return epoch == attachedEpoch
        ? words[EventWords.STEP] >= attachedStep
        // A sequencer that starts on a zeroed tail overwrites the earlier epoch from index 0 on.
        : epoch > attachedEpoch && isEntryOfEpoch(index - 1);
  }

  private boolean isEntryOfEpoch(long entryIndex) {
    return getEpoch(ring, entryIndex) == attachedEpoch;
  }

  /** Returns the index of the first entry from {@code low} that is not below (epoch, step). */
  private static long findFirst(EventRing ring, long low, long high, int epoch, long step) {
    while (low < high) {
      long middle = low + (high - low) / 2;
      int middleEpoch = getEpoch(ring, middle);
      if (middleEpoch == epoch
          ? ring.getWord(middle, EventWords.STEP) < step
          : middleEpoch < epoch) {
        low = middle + 1;
      } else {
        high = middle;
      }
    }
    return low;
  }

  private static int getEpoch(EventRing ring, long index) {
    return EventWords.unpackEpoch(ring.getWord(index, EventWords.HEADER));
  }
}

package dev.novara.protocol.lane;

import static dev.novara.protocol.lane.LaneLayout.DETAIL_OFFSET;
import static dev.novara.protocol.lane.LaneLayout.HEADER_OFFSET;
import static dev.novara.protocol.lane.LaneLayout.RESPONSE_OFFSET;
import static dev.novara.protocol.lane.LaneLayout.STEP_OFFSET;
import static dev.novara.protocol.lane.LaneLayout.TAG_MASK;
import static dev.novara.protocol.lane.LaneLayout.TIMESTAMP_OFFSET;
import static dev.novara.protocol.runtime.UncheckedArrays.getInt;
import static dev.novara.protocol.runtime.UncheckedArrays.getLong;
import static dev.novara.protocol.runtime.UncheckedArrays.putLong;
import static java.util.Objects.requireNonNull;

import dev.novara.protocol.NovaraException;
import dev.novara.protocol.StepBatch;
import java.lang.invoke.VarHandle;
import java.util.Arrays;
import java.util.Objects;
import org.agrona.concurrent.NanoClock;

/**
 * Sends one lane's requests, and delivers their first responses in sequence order. The loops over
 * requests use only locals, because each ordered access makes the compiler load the fields again.
 * Their unchecked indexes are masked by the arrays' length.
 */
public final class RequestChannel {
  /** Refusal of {@link #stage}: every slot holds a request whose response is undelivered. */
  public static final long RING_FULL = -1;

  /** Refusal of {@link #stage}: no responder is running, or the freeze forecast expects that. */
  public static final long CLOSED_INTERVAL = -2;

  /** The result code of a request that was not applied. Its epoch, step and detail are 0. */
  public static final int BUSY = 0;

  private static final int CLAIMED_SLOT_COUNT = 4;

  /** After this long, {@link #publishNow} makes a warm-up pass, which costs one clock read. */
  private static final int COLD_NANOS = 20_000;

  /** Receives first responses. It may call {@link #stage} and {@link #publish}. */
  public interface ResponseHandler {
    void onResponse(long sequence, int resultCode, int epoch, long step, long detail);

    /** Receives the BUSY responses from {@code firstSequence} to below {@code endSequence}. */
    default void onBusyResponses(long firstSequence, long endSequence) {
      for (long sequence = firstSequence; sequence < endSequence; sequence++) {
        onResponse(sequence, BUSY, 0, 0, 0);
      }
    }
  }

  private final SharedMemory memory;
  private final ControlBlock control;
  private final DecisionReader decision;
  private final SlotChecker checker;

  private final int indexMask;
  private final int boundNanos;
  private final int stampShift;
  private final long tailAddress;
  private final long[] ringAddresses = new long[DecisionWord.NO_SEAT + 1];

  // Private copies, because reading a slot in flight would take its line from the sequencer.
  private final long[] timestamps;
  private final long[] slotAddresses;

  /** By index, the offset of the slot in its ring. */
  private final int[] slotOffsets;

  private long cancelFlags;
  private long tailWord;
  private long publishedTailWord;
  private long lastPublishNanos;
  private long stagedEnd;
  private long publishedEnd;
  private long deliveredEnd;

  /** Requests below it precede a committed response of this lane, so they are decided. */
  private long decidedEnd;

  /** Requests below it were probably swept, so their slots are worth reading. */
  private long hintedEnd;

  private boolean hasUnseenDecision;

  /** Keeps the loads of {@link #prefetchSlots} from being optimized away. */
  @SuppressWarnings("UnusedVariable")
  private long prefetchSink;

  /**
   * Attaches to a lane.
   *
   * @param firstUndelivered the stored sequence from which responses are delivered again, or -1 to
   *     start after the last published request
   */
  public RequestChannel(
      ControlBlock control, int laneIndex, long laneAddress, long firstUndelivered) {
    this.control = control;

    memory = control.getMemory();
    decision = new DecisionReader(control);
    LaneSettings settings = control.getSettings();
    indexMask = settings.ringCapacity() - 1;
    boundNanos = settings.boundNanos();
    stampShift = TailWord.getStampShift(boundNanos);
    timestamps = new long[settings.ringCapacity()];
    slotAddresses = new long[settings.ringCapacity()];
    slotOffsets = new int[settings.ringCapacity()];
    Arrays.setAll(slotOffsets, index -> LaneLayout.getSlotOffset(settings, index));
    for (int seat = 0; seat < ringAddresses.length; seat++) {
      ringAddresses[seat] =
          laneAddress + LaneLayout.getRingOffset(settings, seat < settings.seatCount() ? seat : 0);
    }
    Arrays.setAll(slotAddresses, index -> ringAddresses[0] + slotOffsets[index]);
    tailAddress = laneAddress + LaneLayout.getTailOffset(laneIndex);
    tailWord = memory.getLongAcquire(tailAddress);
    publishedTailWord = tailWord;
    long base = Math.max(firstUndelivered, 0);
    publishedEnd = base + ((tailWord - base) & TAG_MASK);
    stagedEnd = publishedEnd;
    deliveredEnd =
        firstUndelivered < 0
            ? publishedEnd
            : Math.max(firstUndelivered, publishedEnd - settings.ringCapacity());
    checker = new SlotChecker(control, decision);
    for (long sequence = deliveredEnd; sequence < publishedEnd; sequence++) {
      recoverRequest(sequence, settings.seatCount());
    }
  }

  /** Returns the age of the cutoff above which a client refuses requests. */
  public static int getRefusalAgeNanos(int boundNanos) {
    return boundNanos + (boundNanos >> 2);
  }

  /** Writes a request to its slot, and returns its sequence number or a negative refusal. */
  public long stage(
      long nowNanos,
      long header,
      long clientOrderId,
      long targetOrderId,
      long priceQuantity,
      int slackNanos) {
    long sequence = stagedEnd;
    long freeCount = countFreeSlots(nowNanos);
    if (freeCount < 0) {
      return freeCount;
    }
    int index = (int) sequence & indexMask;
    timestamps[index] = nowNanos;
    slotAddresses[index] = ringAddresses[decision.getSeat()] + slotOffsets[index];
    LaneLayout.writeRequest(
        memory,
        getSlotAddress(sequence),
        LaneLayout.packHeader(header, slackNanos, sequence),
        nowNanos,
        clientOrderId,
        targetOrderId,
        priceQuantity);
    tailWord = TailWord.advance(tailWord, 1, nowNanos, stampShift);
    cancelFlags = LaneLayout.replaceCancelFlag(cancelFlags, sequence, StepBatch.unpackType(header));
    stagedEnd = sequence + 1;
    return sequence;
  }

  /**
   * Writes the first {@code maxCount} requests of the {@link StepBatch} {@code words}, or as many
   * as have a free slot. Returns their count or a negative refusal.
   */
  public long stageBatch(long nowNanos, long[] words, int maxCount) {
    int count = (int) Math.min(maxCount, countFreeSlots(nowNanos));
    if (count > 0) {
      // Separate loops, because the variables of a single one exceed the registers.
      Objects.checkFromIndexSize(0, count * StepBatch.WORDS_PER_STEP, words.length);
      assignSlots(nowNanos, words, count);
      writeSlots(nowNanos, words, count);
      tailWord = TailWord.advance(tailWord, count, nowNanos, stampShift);
      stagedEnd += count;
    }
    return count;
  }

  /** Forgets the staged requests. The next ones get their sequence numbers. */
  public void discardStaged() {
    stagedEnd = publishedEnd;
    tailWord = publishedTailWord;
  }

  /** Enqueues the staged requests. */
  public void publish() {
    publishedEnd = stagedEnd;
    publishedTailWord = tailWord;
    memory.putLong(tailAddress + LaneLayout.CANCEL_FLAGS_OFFSET, cancelFlags);
    memory.putLongRelease(tailAddress, tailWord);
    claimNextSlots();
  }

  /**
   * Enqueues the staged requests with a new timestamp, and returns it. The clock is read after
   * their stores have drained, so no cache miss or page fault of the staging counts against their
   * bound. If a freeze has become imminent or has begun meanwhile, they keep the time of their
   * staging, and are usually BUSY.
   */
  public long publishNow(NanoClock clock) {
    return publishNow(clock, Long.MAX_VALUE);
  }

  /** The timestamp is at most {@code latestNanos}, so a pause past that time ends as BUSY. */
  public long publishNow(NanoClock clock, long latestNanos) {
    int count = (int) (stagedEnd - publishedEnd);
    long timestampAddress = getSlotAddress(publishedEnd) + TIMESTAMP_OFFSET;
    // This store also takes the tail word's line before the clock is read.
    memory.putLong(tailAddress + LaneLayout.CANCEL_FLAGS_OFFSET, cancelFlags);
    // After an idle interval, a first pass publishes nothing and only takes this code's misses.
    long stagedNanos = timestamps[(int) publishedEnd & indexMask];
    boolean isCold = stagedNanos - lastPublishNanos > COLD_NANOS;
    for (int passCount = isCold ? 2 : 1; passCount > 0; passCount--) {
      VarHandle.fullFence();
      long nowNanos = Math.min(clock.nanoTime(), latestNanos);
      if (isStagingTimeSafer(stagedNanos, nowNanos)) {
        nowNanos = Math.min(nowNanos, stagedNanos);
      }
      replaceTimestamps(nowNanos);
      tailWord = TailWord.replaceStamps(tailWord, count, nowNanos, stampShift);
      lastPublishNanos = nowNanos;
      boolean isLast = passCount == 1;
      memory.putLongRelease(isLast ? tailAddress : timestampAddress, isLast ? tailWord : nowNanos);
    }
    publishedEnd = stagedEnd;
    publishedTailWord = tailWord;
    return lastPublishNanos;
  }

  /** Delivers at most {@code limit} first responses, and returns their count. */
  public int poll(long nowNanos, ResponseHandler handler, int limit) {
    boolean hasAdvanced = decision.pollNotification() || hasUnseenDecision;
    hasUnseenDecision = false;
    if (deliveredEnd == publishedEnd) {
      return 0;
    }
    long oldestNanos = timestamps[(int) deliveredEnd & indexMask];
    if (oldestNanos > decision.getCutoffNanos() && nowNanos - oldestNanos > boundNanos) {
      // The responder may have stopped between its compare-and-set and its notification.
      decision.readDecision();
      hasAdvanced = true;
    }
    if (hasAdvanced) {
      prefetchSlots();
    }
    long firstSequence = deliveredEnd;
    long limitEnd = firstSequence + limit;
    while (deliveredEnd < Math.min(publishedEnd, limitEnd) && isDecided(deliveredEnd)) {
      deliverResponses(handler, Math.min(publishedEnd, limitEnd));
    }
    return (int) (deliveredEnd - firstSequence);
  }

  /** Returns the sequence number of the oldest request whose response is undelivered. */
  public long getFirstUndelivered() {
    return deliveredEnd;
  }

  /** Returns the sequence number that the next staged request gets. */
  public long getNextSequence() {
    return stagedEnd;
  }

  /** Returns the slot of a staged or undelivered request. */
  public long getSlotAddress(long sequence) {
    return slotAddresses[(int) sequence & indexMask];
  }

  /**
   * Returns true if the lane holds what an earlier process staged as {@code sequence}: intact, and
   * without a response unless the tail word counts it. Call it before any request is staged.
   */
  public boolean holdsRequest(
      long sequence, long header, long clientOrderId, long targetOrderId, long priceQuantity) {
    recoverRequest(sequence, control.getSettings().seatCount());
    long slot = getSlotAddress(sequence);
    long response = memory.getLong(slot + RESPONSE_OFFSET);
    long slotHeader = memory.getLong(slot + HEADER_OFFSET) & LaneLayout.STEP_HEADER_MASK;
    // After an interrupted publish, another program can have used the sequence number and the id.
    boolean isSameRequest =
        slotHeader == (header & LaneLayout.STEP_HEADER_MASK)
            && memory.getLong(slot + LaneLayout.TARGET_ORDER_ID_OFFSET) == targetOrderId
            && memory.getLong(slot + LaneLayout.PRICE_QUANTITY_OFFSET) == priceQuantity;
    // A slot that an earlier client filled for such a publish has the header 0.
    boolean isUnapplied =
        (sequence >= publishedEnd || slotHeader == 0) && !isResponseTo(sequence, response);
    return SlotChecker.isIntact(memory, slot, timestamps[(int) sequence & indexMask])
        && memory.getLong(slot + LaneLayout.CLIENT_ORDER_ID_OFFSET) == clientOrderId
        && (isUnapplied || (sequence < publishedEnd && isSameRequest));
  }

  /** Returns the time from which the bounds of a staged or undelivered request run. */
  public long getEnqueueNanos(long sequence) {
    return timestamps[(int) sequence & indexMask];
  }

  /**
   * Returns true if the undelivered requests have waited a finality bound for a responder, and no
   * step that was committed before this call is one of them. It lets {@link #poll} deliver any that
   * a responder committed just before it stopped.
   */
  public boolean hasOnlyUnappliedRequests(long nowNanos) {
    if (deliveredEnd == publishedEnd
        || nowNanos - getEnqueueNanos(publishedEnd - 1)
            <= control.getSettings().finalityBoundNanos()) {
      return false;
    }
    decision.readDecision();
    for (long sequence = publishedEnd - 1; sequence >= deliveredEnd; sequence--) {
      long slot = getSlotAddress(sequence);
      long response = memory.getLongAcquire(slot + RESPONSE_OFFSET);
      if (isCommitted(sequence, response, checker.readStep(slot, response))) {
        // No later epoch can admit a request of this age again.
        decidedEnd = Math.max(decidedEnd, sequence + 1);
        return false;
      }
    }
    return true;
  }

  /** Returns how many requests can be staged at {@code nowNanos}, or a negative refusal. */
  private long countFreeSlots(long nowNanos) {
    long freeCount = deliveredEnd + indexMask + 1 - stagedEnd;
    if (freeCount <= 0) {
      return RING_FULL;
    }
    return control.isClosed(nowNanos) || !hasResponder(nowNanos) ? CLOSED_INTERVAL : freeCount;
  }

  /**
   * Returns whether requests that passed {@link #countFreeSlots} at {@code stagedNanos} would be
   * late with the timestamp {@code nowNanos}, but not with their old one. A cutoff passes that
   * before a predicted freeze.
   */
  private boolean isStagingTimeSafer(long stagedNanos, long nowNanos) {
    return control.isClosed(nowNanos)
        || (!hasResponder(nowNanos) && stagedNanos <= decision.getCutoffNanos());
  }

  /** Gives the staged requests the timestamp {@code nowNanos}. */
  private void replaceTimestamps(long nowNanos) {
    SharedMemory slots = requireNonNull(memory);
    long[] addresses = requireNonNull(slotAddresses);
    long[] times = requireNonNull(timestamps);
    long mask = indexMask;
    for (long sequence = publishedEnd, end = stagedEnd; sequence != end; sequence++) {
      long slot = getLong(addresses, sequence & mask);
      long checksum = slots.getLong(slot + LaneLayout.CHECKSUM_OFFSET);
      // A round that has stalled since the last lap can have stored its step here.
      if (checksum < 0) {
        slots.putLong(
            slot + LaneLayout.CHECKSUM_OFFSET,
            SlotChecksum.replaceTimestamp(checksum, getLong(times, sequence & mask), nowNanos));
      }
      putLong(times, sequence & mask, nowNanos);
      slots.putLongRelease(slot + TIMESTAMP_OFFSET, nowNanos);
    }
  }

  /** Takes the lines of the next free slots now, so that no miss delays their publication. */
  private void claimNextSlots() {
    long ringAddress = ringAddresses[decision.getSeat()];
    long end = Math.min(stagedEnd + CLAIMED_SLOT_COUNT, deliveredEnd + indexMask + 1);
    for (long sequence = stagedEnd; sequence < end; sequence++) {
      memory.putLong(
          ringAddress + slotOffsets[(int) sequence & indexMask] + LaneLayout.TARGET_ORDER_ID_OFFSET,
          0);
    }
  }

  /** Stores what this channel keeps of the next {@code count} requests. */
  private void assignSlots(long nowNanos, long[] words, int count) {
    long[] addresses = requireNonNull(slotAddresses);
    long[] times = requireNonNull(timestamps);
    int[] offsets = requireNonNull(slotOffsets);
    long ringAddress = ringAddresses[decision.getSeat()];
    long mask = indexMask;
    long flags = cancelFlags;
    long offset = 0;
    for (long sequence = stagedEnd, end = sequence + count; sequence != end; sequence++) {
      putLong(addresses, sequence & mask, ringAddress + getInt(offsets, sequence & mask));
      putLong(times, sequence & mask, nowNanos);
      int type = StepBatch.unpackType(getLong(words, offset));
      flags = LaneLayout.replaceCancelFlag(flags, sequence, type);
      offset += StepBatch.WORDS_PER_STEP;
    }
    cancelFlags = flags;
  }

  private void writeSlots(long nowNanos, long[] words, int count) {
    SharedMemory slots = requireNonNull(memory);
    long[] addresses = requireNonNull(slotAddresses);
    long mask = indexMask;
    long offset = 0;
    for (long sequence = stagedEnd, end = sequence + count; sequence != end; sequence++) {
      LaneLayout.writeRequest(
          slots,
          getLong(addresses, sequence & mask),
          LaneLayout.packHeader(getLong(words, offset), 0, sequence),
          nowNanos,
          getLong(words, offset + StepBatch.CLIENT_ORDER_ID_WORD),
          getLong(words, offset + StepBatch.TARGET_ORDER_ID_WORD),
          getLong(words, offset + StepBatch.PRICE_QUANTITY_WORD));
      offset += StepBatch.WORDS_PER_STEP;
    }
  }

  /** A request that is enqueued while the sequencer and all guards are stopped would be late. */
  private boolean hasResponder(long nowNanos) {
    long oldestCutoffNanos = nowNanos - getRefusalAgeNanos(boundNanos);
    if (decision.getCutoffNanos() < oldestCutoffNanos && decision.pollNotification()) {
      hasUnseenDecision = true;
    }
    return decision.getCutoffNanos() >= oldestCutoffNanos;
  }

  /** Loads the slots of the requests that the last round probably swept. */
  private void prefetchSlots() {
    long sweepNanos = Math.max(control.readSweepNanos(), decision.getCutoffNanos());
    SharedMemory slots = requireNonNull(memory);
    long[] addresses = requireNonNull(slotAddresses);
    long[] times = requireNonNull(timestamps);
    long mask = indexMask;
    long end = publishedEnd;
    long sum = 0;
    long sequence = deliveredEnd;
    for (; sequence != end && getLong(times, sequence & mask) <= sweepNanos; sequence++) {
      sum += slots.getLong(getLong(addresses, sequence & mask) + RESPONSE_OFFSET);
    }
    hintedEnd = sequence;
    prefetchSink = sum;
  }

  private boolean isDecided(long sequence) {
    if (timestamps[(int) sequence & indexMask] <= decision.getCutoffNanos()
        || sequence < decidedEnd) {
      return true;
    }
    // A lane's applied requests keep their order, so a committed response decides all before it.
    for (long later = sequence; later < hintedEnd; later++) {
      long slot = getSlotAddress(later);
      long response = memory.getLongAcquire(slot + RESPONSE_OFFSET);
      if (LaneLayout.getResponseEpoch(response) == decision.getEpoch()
          && isCommitted(later, response, checker.readStep(slot, response))) {
        decidedEnd = later + 1;
        return true;
      }
    }
    hintedEnd = sequence;
    return false;
  }

  /**
   * Returns whether the decision commits {@code response} as that of {@code sequence}. One of an
   * ended epoch counts: if it was not committed, it was not replicated, and ends as revoked.
   */
  private boolean isCommitted(long sequence, long response, long step) {
    int epoch = LaneLayout.getResponseEpoch(response);
    return isResponseTo(sequence, response)
        && (epoch == decision.getEpoch()
            ? step > 0 && step <= decision.getCommittedStep()
            : epoch < decision.getEpoch());
  }

  private static boolean isResponseTo(long sequence, long response) {
    return LaneLayout.getResponseCode(response) != BUSY
        && LaneLayout.getTag(response) == (sequence & TAG_MASK);
  }

  /**
   * Delivers the next response, or the run of BUSY responses below {@code maxEnd} that it starts.
   */
  private void deliverResponses(ResponseHandler handler, long maxEnd) {
    long sequence = deliveredEnd;
    long end = sequence + 1;
    long slot = getSlotAddress(sequence);
    long response = memory.getLongAcquire(slot + RESPONSE_OFFSET);
    long detail = memory.getLong(slot + DETAIL_OFFSET);
    long step =
        SlotChecksum.convertStep(memory.getLongAcquire(slot + STEP_OFFSET), response, detail);
    boolean isBusy = !isCommitted(sequence, response, step);
    if (isBusy
        ? !checker.isUnanswered(sequence, slot, timestamps[(int) sequence & indexMask], response)
        : !checker.isNextResponse(response, step)) {
      requireDeposedSeat(sequence, response, step);
      isBusy = true;
    }
    if (isBusy) {
      end = skipBusyRequests(end, maxEnd);
      handler.onBusyResponses(sequence, end);
    } else {
      int code = LaneLayout.getResponseCode(response);
      int epoch = LaneLayout.getResponseEpoch(response);
      handler.onResponse(sequence, code, epoch, step, detail);
      checker.recordDelivery(response, step);
    }
    deliveredEnd = end;
  }

  /** Throws unless a round that lost its lanes has written the unexpected {@code response}. */
  private void requireDeposedSeat(long sequence, long response, long step) {
    long slot = getSlotAddress(sequence);
    boolean isDeposed =
        isResponseTo(sequence, response)
            && checker.isOfDeposedSeat(slot, getEnqueueNanos(sequence), response, step);
    if (!isDeposed) {
      // The next client then finds the damage when it opens the lane.
      memory.putLong(slot + STEP_OFFSET, 0);
      throw new NovaraException(
          "the lane's request file was damaged, so the first responses are unknown: open the client"
              + " again with a feed, which reads them from the log");
    }
  }

  /** Returns the first sequence from {@code sequence} on that may be undecided or have a result. */
  private long skipBusyRequests(long sequence, long maxEnd) {
    SharedMemory slots = requireNonNull(memory);
    long[] addresses = requireNonNull(slotAddresses);
    long[] times = requireNonNull(timestamps);
    long mask = indexMask;
    long cutoffNanos = decision.getCutoffNanos();
    long knownEnd = decidedEnd;
    for (; sequence < maxEnd; sequence++) {
      long slot = getLong(addresses, sequence & mask);
      long timestamp = getLong(times, sequence & mask);
      if ((timestamp > cutoffNanos && sequence >= knownEnd)
          || slots.getLongAcquire(slot + RESPONSE_OFFSET) != LaneLayout.packNoResponse(sequence)
          || !SlotChecker.isIntact(slots, slot, timestamp)) {
        break;
      }
    }
    return sequence;
  }

  /** Finds the ring of a request that an earlier process published: the newest with its tag. */
  private void recoverRequest(long sequence, int seatCount) {
    int index = (int) sequence & indexMask;
    timestamps[index] = Long.MIN_VALUE;
    for (int seat = 0; seat < seatCount; seat++) {
      long slot = ringAddresses[seat] + slotOffsets[index];
      long timestamp = memory.getLong(slot + TIMESTAMP_OFFSET);
      if (LaneLayout.getTag(memory.getLong(slot + HEADER_OFFSET)) == (sequence & TAG_MASK)
          && timestamp > timestamps[index]) {
        timestamps[index] = timestamp;
        slotAddresses[index] = slot;
      }
    }
  }
}

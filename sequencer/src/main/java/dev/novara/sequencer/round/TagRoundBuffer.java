package dev.novara.sequencer.round;

import static dev.novara.protocol.StepBatch.WORDS_PER_STEP;
import static dev.novara.protocol.runtime.UncheckedArrays.getLong;
import static dev.novara.protocol.runtime.UncheckedArrays.putLong;

import dev.novara.book.OrderBook;
import dev.novara.protocol.OrderFlags;
import dev.novara.protocol.OrderType;
import dev.novara.protocol.ResultCode;
import dev.novara.protocol.StepBatch;
import dev.novara.protocol.VenueSettings;
import dev.novara.protocol.lane.LaneLayout;
import dev.novara.protocol.lane.SharedMemory;

/** A copy of the round buffer for {@link TagSweeper}. */
final class TagRoundBuffer {
  /** A copied result is the result code and the detail word. */
  static final int WORDS_PER_RESULT = 2;

  private final SharedMemory memory;
  private final OrderBook book;
  private final long[] words;
  private final long[] slotAddresses;
  private final long[] timestamps;
  private final long[] keys;

  private final StepBatch warmUpSteps = new StepBatch(2);

  private final byte[] firmLanes;

  private final long[] appliedCounts;
  private int requestCount;
  private int appliedCount;
  private long oldestNanos;

  /** Keeps the loads of {@link #prefetchSlots} from being optimized away. */
  @SuppressWarnings("UnusedVariable")
  private long prefetchSink;

  /** {@code appliedCounts} accumulates the count of responses for each lane. */
  TagRoundBuffer(SharedMemory memory, OrderBook book, int capacity, long[] appliedCounts) {
    this.appliedCounts = appliedCounts;
    this.memory = memory;
    this.book = book;
    words = new long[capacity * WORDS_PER_STEP];
    slotAddresses = new long[capacity];
    timestamps = new long[capacity];
    keys = new long[capacity];
    VenueSettings venue = book.getSettings();
    firmLanes = new byte[venue.firmCount()];
    for (int firm = 0; firm < firmLanes.length; firm++) {
      firmLanes[firm] = (byte) venue.getLane(firm);
    }
  }

  /**
   * Copies at most {@code limit} swept requests. Leaves out those that are already answered by
   * {@code cutoffNanos}, and those whose own slack ends before {@code commitNanos}. Returns the
   * count of requests that were left out.
   */
  int readRequests(TagSweeper sweeper, int limit, long cutoffNanos, long commitNanos) {
    int selectedCount = sweeper.selectRequests(limit, slotAddresses);
    prefetchSlots(selectedCount);
    copyRequests(sweeper.getKeys(), selectedCount, cutoffNanos, commitNanos);
    return selectedCount - requestCount;
  }

  /**
   * Applies requests up to index {@code endIndex}. Returns false if a long order ended the round.
   */
  boolean applyRequests(int endIndex) {
    appliedCount = book.applyStaged(endIndex);
    return !book.isPending();
  }

  /**
   * Answers the applied requests in their slots. A client that reads earlier responses takes some
   * of these lines back, and only in a loop this short do the resulting misses overlap.
   */
  void writeResponses(int epoch) {
    int count = appliedCount;
    long step = book.getLastStep() - count;
    for (int index = 0; index < count; index++) {
      writeResponse(index, epoch, ++step, book.getResultCode(index), book.getResultDetail(index));
    }
  }

  /** Answers the first {@code count} requests with {@code results} that another thread copied. */
  void writeResponses(long[] results, int count, long committedStep, int epoch) {
    for (int index = 0; index < count; index++) {
      long offset = (long) index * WORDS_PER_RESULT;
      int code = (int) getLong(results, offset);
      writeResponse(index, epoch, committedStep + index + 1, code, getLong(results, offset + 1));
    }
  }

  private void writeResponse(int index, int epoch, long step, int code, long detail) {
    long slot = getLong(slotAddresses, index);
    long key = getLong(keys, index);
    memory.putLong(slot + LaneLayout.STEP_OFFSET, step);
    memory.putLong(slot + LaneLayout.DETAIL_OFFSET, detail);
    memory.putLongRelease(
        slot + LaneLayout.RESPONSE_OFFSET,
        LaneLayout.packResponse(epoch, LaneLayout.getTag(key), code));
    appliedCounts[TagSweeper.getLaneIndex(key)]++;
  }

  /** Takes the lines for {@code count} requests from the threads that last read this buffer. */
  void claimLines(int count) {
    CacheLines.claimLines(words, (long) count * WORDS_PER_STEP);
    CacheLines.claimLines(slotAddresses, count);
    CacheLines.claimLines(keys, count);
  }

  /**
   * Takes the lines of the requests' slots before their results exist. No client reads the step of
   * a slot without a response, and only the calling thread writes responses.
   */
  void claimSlots() {
    for (int index = 0, count = requestCount; index < count; index++) {
      memory.putLong(getLong(slotAddresses, index) + LaneLayout.STEP_OFFSET, 0);
    }
  }

  /** Applies an order and its cancel for {@code firm}, and rolls both back. */
  void warmBook(int firm) {
    long orderId = book.getLastOrderId(firm) + 1;
    warmUpSteps.setCount(0);
    warmUpSteps.add(firm, OrderType.LIMIT, OrderFlags.BUY, orderId, 1, 1, 0);
    warmUpSteps.add(firm, OrderType.CANCEL, 0, orderId + 1, 0, 0, orderId);
    System.arraycopy(warmUpSteps.getWords(), 0, words, 0, warmUpSteps.getWords().length);
    appliedCount = 0;
    book.stage(words, 0, warmUpSteps.getCount());
    applyRequests(warmUpSteps.getCount());
    book.rollback();
  }

  /** Makes a step that the venue issues the round's only step, and applies it. */
  void applyVenueStep(long header) {
    words[0] = header;
    words[1] = 0;
    words[2] = 0;
    words[3] = 0;
    requestCount = 0;
    appliedCount = 0;
    book.apply(header, 0, 0, 0);
  }

  /** Undoes a lost round. Its responses must be gone before the next commit reuses their steps. */
  void rollBack() {
    clearResponses(appliedCount);
    book.rollback();
  }

  void clearResponses(int count) {
    for (int index = 0; index < count; index++) {
      memory.putLong(slotAddresses[index] + LaneLayout.RESPONSE_OFFSET, 0);
      appliedCounts[TagSweeper.getLaneIndex(keys[index])]--;
    }
  }

  /** Records the latencies of a round that was committed at {@code commitNanos}. */
  void recordLatencies(int count, long commitNanos, int boundNanos, RoundCounters counters) {
    if (count == 0
        || commitNanos - oldestNanos <= Math.min(boundNanos, counters.getMaxResponseNanos())) {
      return;
    }
    for (int index = 0; index < count; index++) {
      counters.recordResponse(commitNanos - timestamps[index], boundNanos);
    }
  }

  long[] getWords() {
    return words;
  }

  int getRequestCount() {
    return requestCount;
  }

  int getAppliedCount() {
    return appliedCount;
  }

  /** Returns the earliest timestamp of the copied requests. */
  long getOldestNanos() {
    return oldestNanos;
  }

  private void prefetchSlots(int count) {
    long[] slots = slotAddresses;
    long sum = 0;
    for (int index = 0; index < count; index++) {
      sum += memory.getLong(slots[index]);
    }
    prefetchSink = sum;
  }

  private void copyRequests(
      long[] selectedKeys, int selectedCount, long cutoffNanos, long commitNanos) {
    long[] slots = slotAddresses;
    long[] stepWords = words;
    int count = 0;
    long oldest = Long.MAX_VALUE;
    for (int index = 0; index < selectedCount; index++) {
      long slot = getLong(slots, index);
      long key = getLong(selectedKeys, index);
      // If the client reuses the slot during these reads, a guard has won, and this round loses.
      long timestamp = memory.getLongAcquire(slot + LaneLayout.TIMESTAMP_OFFSET);
      long header = memory.getLong(slot + LaneLayout.HEADER_OFFSET);
      long clientOrderId = memory.getLong(slot + LaneLayout.CLIENT_ORDER_ID_OFFSET);
      long targetOrderId = memory.getLong(slot + LaneLayout.TARGET_ORDER_ID_OFFSET);
      long priceQuantity = memory.getLong(slot + LaneLayout.PRICE_QUANTITY_OFFSET);
      int slackNanos = LaneLayout.getSlackNanos(header);
      if (timestamp <= cutoffNanos
          || LaneLayout.getTag(header ^ key) != 0
          || (slackNanos != 0 && commitNanos - timestamp > slackNanos)) {
        continue;
      }
      int code = validateRequest(header, clientOrderId, TagSweeper.getLaneIndex(key));
      if (code != 0) {
        header = StepBatch.packHeader(0, OrderType.MALFORMED, 0);
        clientOrderId = 0;
        targetOrderId = 0;
        priceQuantity = StepBatch.packPriceQuantity(0, code);
      }
      long offset = (long) count * WORDS_PER_STEP;
      putLong(stepWords, offset, header & LaneLayout.STEP_HEADER_MASK);
      putLong(stepWords, offset + 1, clientOrderId);
      putLong(stepWords, offset + 2, targetOrderId);
      putLong(stepWords, offset + 3, priceQuantity);
      putLong(slots, count, slot);
      putLong(keys, count, key);
      putLong(timestamps, count++, timestamp);
      oldest = Math.min(oldest, timestamp);
    }
    requestCount = count;
    appliedCount = 0;
    oldestNanos = oldest;
  }

  /** Returns 0, or the code of the rejection. */
  private int validateRequest(long header, long clientOrderId, int laneIndex) {
    int type = StepBatch.unpackType(header);
    if (type < OrderType.LIMIT || type > OrderType.MASS_CANCEL) {
      return ResultCode.INVALID_TYPE;
    }
    if ((StepBatch.unpackFlags(header) & ~OrderFlags.ALL) != 0) {
      return ResultCode.INVALID_FLAGS;
    }
    if (clientOrderId < 1) {
      return ResultCode.INVALID_ID;
    }
    int firm = StepBatch.unpackFirm(header);
    return firm < firmLanes.length && firmLanes[firm] == laneIndex ? 0 : ResultCode.INVALID_FIRM;
  }
}

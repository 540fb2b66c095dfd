package dev.novara.sequencer.round;

import static dev.novara.protocol.runtime.UncheckedArrays.getLong;
import static dev.novara.protocol.runtime.UncheckedArrays.putLong;
import static java.util.Objects.requireNonNull;

import dev.novara.book.VenueControls;
import dev.novara.protocol.OrderFlags;
import dev.novara.protocol.OrderType;
import dev.novara.protocol.ResultCode;
import dev.novara.protocol.StepBatch;
import dev.novara.protocol.lane.LaneLayout;
import dev.novara.protocol.lane.SharedMemory;

/**
 * Reads and answers requests in their slots. An array describes a round's requests with the stride
 * of a {@link StepBatch}, so that one offset serves both: slot address, key, timestamp. Offsets are
 * below the round's capacity, which both arrays have.
 */
final class RequestSlots {
  static final int WORDS = StepBatch.WORDS_PER_STEP;

  private static final int KEY = 1;
  private static final int TIMESTAMP = 2;

  private RequestSlots() {}

  static void setRequest(long[] requests, long offset, long slot, long key) {
    putLong(requests, offset, slot);
    putLong(requests, offset + KEY, key);
  }

  static long getSlot(long[] requests, long offset) {
    return getLong(requests, offset);
  }

  static long getLaneIndex(long[] requests, long offset) {
    return LaneSweeper.getLaneIndex(getLong(requests, offset + KEY));
  }

  static long getTimestamp(long[] requests, long offset) {
    return getLong(requests, offset + TIMESTAMP);
  }

  /** Loads the slots before the offset {@code end}, and returns a meaningless value. */
  static long loadSlots(SharedMemory memory, long[] requests, long end) {
    requireNonNull(memory);
    requireNonNull(requests);
    long sum = 0;
    for (long offset = 0; offset != end; offset += WORDS) {
      sum += memory.getLong(getSlot(requests, offset));
    }
    return sum;
  }

  /**
   * Copies the requests before the offset {@code end} to {@code words}, and returns the end of the
   * copies. Removes those that are already answered by {@code cutoffNanos}, and those whose own
   * slack ends before {@code commitNanos}.
   */
  static long copyRequests(
      SharedMemory memory,
      long[] requests,
      long end,
      long[] words,
      VenueControls controls,
      long cutoffNanos,
      long commitNanos) {
    requireNonNull(memory);
    requireNonNull(requests);
    requireNonNull(words);
    requireNonNull(controls);
    long target = 0;
    for (long offset = 0; offset != end; offset += WORDS) {
      long slot = getSlot(requests, offset);
      long key = getLong(requests, offset + KEY);
      // If the client reuses the slot during these reads, a guard has won, and this round loses.
      long timestamp = memory.getLongAcquire(slot + LaneLayout.TIMESTAMP_OFFSET);
      long header = memory.getLong(slot + LaneLayout.HEADER_OFFSET);
      if (timestamp <= cutoffNanos
          || (header ^ key) >>> LaneLayout.TAG_SHIFT != 0
          || (LaneLayout.hasSlack(header)
              && commitNanos - timestamp > LaneLayout.getSlackNanos(header))) {
        continue;
      }
      setRequest(requests, target, slot, key);
      putLong(requests, target + TIMESTAMP, timestamp);
      long clientOrderId = memory.getLong(slot + LaneLayout.CLIENT_ORDER_ID_OFFSET);
      putLong(words, target, header & LaneLayout.STEP_HEADER_MASK);
      putLong(words, target + 1, clientOrderId);
      putLong(words, target + 2, memory.getLong(slot + LaneLayout.TARGET_ORDER_ID_OFFSET));
      putLong(words, target + 3, memory.getLong(slot + LaneLayout.PRICE_QUANTITY_OFFSET));
      int code = validateRequest(header, clientOrderId, controls, LaneSweeper.getLaneIndex(key));
      if (code != 0) {
        putLong(words, target, StepBatch.packHeader(0, OrderType.MALFORMED, 0));
        putLong(words, target + 1, 0);
        putLong(words, target + 2, 0);
        putLong(words, target + 3, StepBatch.packPriceQuantity(0, code));
      }
      target += WORDS;
    }
    return target;
  }

  /**
   * Answers the requests before the offset {@code end} as the steps after {@code committedStep}. A
   * client that reads earlier responses takes some of these lines back, and only in a loop this
   * short do the resulting misses overlap.
   *
   * @param results as {@link dev.novara.book.OrderBook#copyResults} writes them
   * @param appliedCounts accumulates the count of responses for each lane
   */
  static void writeResponses(
      SharedMemory memory,
      long[] requests,
      long end,
      long[] results,
      long[] appliedCounts,
      long committedStep,
      int epoch) {
    requireNonNull(memory);
    requireNonNull(requests);
    requireNonNull(results);
    requireNonNull(appliedCounts);
    long step = committedStep;
    for (long offset = 0; offset != end; offset += WORDS) {
      long slot = getSlot(requests, offset);
      long key = getLong(requests, offset + KEY);
      long lane = LaneSweeper.getLaneIndex(key);
      putLong(appliedCounts, lane, getLong(appliedCounts, lane) + 1);
      long resultOffset = offset >> 1;
      long code = getLong(results, resultOffset);
      memory.putLong(slot + LaneLayout.STEP_OFFSET, ++step);
      memory.putLong(slot + LaneLayout.DETAIL_OFFSET, getLong(results, resultOffset + 1));
      memory.putLongRelease(
          slot + LaneLayout.RESPONSE_OFFSET,
          LaneLayout.packResponse(epoch, LaneLayout.getTag(key), 0) | code);
    }
  }

  /** Returns 0, or the code of the rejection. */
  private static int validateRequest(
      long header, long clientOrderId, VenueControls controls, long lane) {
    int type = StepBatch.unpackType(header);
    if (type < OrderType.LIMIT || type > OrderType.MASS_CANCEL) {
      return ResultCode.INVALID_TYPE;
    }
    int validFlags = OrderFlags.ALL | (type == OrderType.REPLACE ? OrderFlags.REPLACE_OPTIONS : 0);
    if ((StepBatch.unpackFlags(header) & ~validFlags) != 0) {
      return ResultCode.INVALID_FLAGS;
    }
    if (clientOrderId < 1) {
      return ResultCode.INVALID_ID;
    }
    int firm = StepBatch.unpackFirm(header);
    return controls.getLane(firm) == lane ? 0 : ResultCode.INVALID_FIRM;
  }
}

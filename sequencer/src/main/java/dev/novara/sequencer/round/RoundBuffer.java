package dev.novara.sequencer.round;

import static dev.novara.protocol.runtime.UncheckedArrays.getLong;
import static dev.novara.protocol.runtime.UncheckedArrays.putLong;
import static java.util.Objects.requireNonNull;

import dev.novara.book.OrderBook;
import dev.novara.book.StepRecords;
import dev.novara.protocol.OrderType;
import dev.novara.protocol.StepBatch;
import dev.novara.protocol.lane.LaneLayout;
import dev.novara.protocol.lane.SharedMemory;
import java.util.Objects;

/**
 * Moves one round's requests from their slots to the book's {@link StepRecords}, and the results
 * back. Each slot is read once, so a client cannot change what was matched or is logged.
 *
 * <p>An array describes the requests with the stride of the records: slot address, key of {@link
 * LaneSweeper}, timestamp. Its unchecked offsets are below those of the selected requests. Each
 * loop touches the slots with as few instructions as it can, so that their misses overlap.
 */
final class RoundBuffer {
  static final int REQUEST_WORDS = StepBatch.WORDS_PER_STEP;
  static final int KEY = 1;
  private static final int TIMESTAMP = 2;

  private final SharedMemory memory;
  private final FirmGate firmGate;
  private final long firstRecord;
  private final long[] requests;
  private final long[] appliedCounts;

  private int requestCount;
  private int answeredCount;
  private long startNanos;
  private long expectedCommitNanos;

  /** Keeps the loads of {@link #loadSlots} from being optimized away. */
  @SuppressWarnings("UnusedVariable")
  private long prefetchSink;

  RoundBuffer(SharedMemory memory, OrderBook book, FirmGate firmGate, int capacity) {
    this.memory = memory;
    this.firmGate = firmGate;
    firstRecord = book.getFirstRecord();
    requests = new long[capacity * REQUEST_WORDS];
    appliedCounts = new long[book.getSettings().laneCount()];
  }

  /** Returns for each lane the count of its responses that were not taken back. */
  long[] getAppliedCounts() {
    return appliedCounts;
  }

  /** Selects at most {@code limit} swept requests, and returns their count. */
  int selectRequests(LaneSweeper sweeper, int limit) {
    requestCount = sweeper.selectRequests(limit, requests);
    answeredCount = 0;
    return requestCount;
  }

  void loadSlots() {
    SharedMemory slots = requireNonNull(memory);
    long[] list = requireNonNull(requests);
    long sum = 0;
    for (long offset = 0, end = getOffset(requestCount); offset != end; offset += REQUEST_WORDS) {
      sum += slots.getLong(getLong(list, offset));
    }
    prefetchSink = sum;
  }

  /**
   * Copies the selected requests to the records, and returns their count. It leaves out those that
   * {@code cutoffNanos} has answered, those whose own slack ends before {@code commitNanos}, and
   * those that the {@link FirmGate} sheds.
   */
  int copyRequests(long cutoffNanos, long nowNanos, long commitNanos) {
    startNanos = nowNanos;
    expectedCommitNanos = commitNanos;
    long end = getOffset(requestCount);
    long offset = 0;
    long targetEnd = 0;
    while (true) {
      long ends = copyCommonRequests(offset, end, targetEnd, cutoffNanos);
      offset = ends >>> Integer.SIZE;
      targetEnd = (int) ends;
      if (offset == end) {
        break;
      }
      offset += REQUEST_WORDS;
      targetEnd += checkRareRequest(targetEnd) ? REQUEST_WORDS : 0;
    }
    requestCount = (int) targetEnd / REQUEST_WORDS;
    return requestCount;
  }

  /** Answers the first {@code count} requests as the steps after {@code committedStep}. */
  void writeResponses(int count, long committedStep, int epoch) {
    // A later entry holds a stale or null slot address, which the loop would not notice.
    Objects.checkIndex(count, requestCount + 1);
    answeredCount = count;
    SharedMemory slots = requireNonNull(memory);
    long[] list = requireNonNull(requests);
    long[] counts = requireNonNull(appliedCounts);
    long record = firstRecord;
    long step = committedStep;
    for (long offset = 0, end = getOffset(count); offset != end; offset += REQUEST_WORDS) {
      long slot = getLong(list, offset);
      long key = getLong(list, offset + KEY);
      slots.putLong(slot + LaneLayout.STEP_OFFSET, ++step);
      slots.putLong(slot + LaneLayout.DETAIL_OFFSET, StepRecords.getDetail(record));
      slots.putLongRelease(
          slot + LaneLayout.RESPONSE_OFFSET,
          LaneLayout.packResponse(
              epoch, LaneLayout.getTag(key), StepRecords.getResultCode(record)));
      record += StepRecords.RECORD_BYTES;
    }
    for (long offset = 0, end = getOffset(count); offset != end; offset += REQUEST_WORDS) {
      long lane = LaneSweeper.getLaneIndex(getLong(list, offset + KEY));
      putLong(counts, lane, getLong(counts, lane) + 1);
    }
  }

  /** Takes back the responses of a lost round, before the next commit reuses their steps. */
  void clearResponses() {
    for (int index = 0; index < answeredCount; index++) {
      memory.putLong(requests[index * REQUEST_WORDS] + LaneLayout.RESPONSE_OFFSET, 0);
      appliedCounts[(int) LaneSweeper.getLaneIndex(requests[index * REQUEST_WORDS + KEY])]--;
    }
    answeredCount = 0;
  }

  /** Records the latency of each response, which became visible at {@code commitNanos}. */
  void recordLatencies(long commitNanos, int boundNanos, RoundCounters counters) {
    for (int index = 0; index < answeredCount; index++) {
      counters.recordResponse(
          commitNanos - requests[index * REQUEST_WORDS + TIMESTAMP], boundNanos);
    }
  }

  /**
   * Copies the requests from {@code start} to those from {@code targetStart}. It stops at {@code
   * end}, or after copying a request without a permit, which keeps its slot's header. Returns the
   * offset of that request in the high half, and the offset of its copy in the low half.
   */
  private long copyCommonRequests(long start, long end, long targetStart, long cutoffNanos) {
    SharedMemory slots = requireNonNull(memory);
    long[] list = requireNonNull(requests);
    int[] permits = requireNonNull(firmGate.getEntries());
    long timeBits = packTime(startNanos);
    long records = firstRecord;
    long target = targetStart;
    long offset = start;
    for (; offset != end; offset += REQUEST_WORDS) {
      long slot = getLong(list, offset);
      long key = getLong(list, offset + KEY);
      // If the client reuses the slot during these reads, a guard has won, and this round loses.
      long timestamp = slots.getLongAcquire(slot + LaneLayout.TIMESTAMP_OFFSET);
      long header = slots.getLong(slot + LaneLayout.HEADER_OFFSET);
      if (timestamp <= cutoffNanos || (header ^ key) >>> LaneLayout.TAG_SHIFT != 0) {
        continue;
      }
      putLong(list, target, slot);
      putLong(list, target + KEY, key);
      putLong(list, target + TIMESTAMP, timestamp);
      long record = records + target * Long.BYTES;
      long clientOrderId = slots.getLong(slot + LaneLayout.CLIENT_ORDER_ID_OFFSET);
      StepRecords.setInput(
          record,
          (header & LaneLayout.STEP_HEADER_MASK) | timeBits,
          clientOrderId,
          slots.getLong(slot + LaneLayout.TARGET_ORDER_ID_OFFSET),
          slots.getLong(slot + LaneLayout.PRICE_QUANTITY_OFFSET));
      if (!FirmGate.tryUsePermit(permits, header, clientOrderId, LaneSweeper.getLaneIndex(key))) {
        StepRecords.setHeader(record, header);
        break;
      }
      target += REQUEST_WORDS;
    }
    return offset << Integer.SIZE | target;
  }

  /** Returns whether the copy at {@code offset} becomes a step, which can be a rejected one. */
  private boolean checkRareRequest(long offset) {
    long record = firstRecord + offset * Long.BYTES;
    long header = StepRecords.getHeader(record);
    int slackNanos = LaneLayout.getSlackNanos(header);
    if (slackNanos != 0 && expectedCommitNanos - requests[(int) offset + TIMESTAMP] > slackNanos) {
      return false;
    }
    int lane = (int) LaneSweeper.getLaneIndex(requests[(int) offset + KEY]);
    int code = firmGate.checkRequest(header, StepRecords.getOrderId(record), lane, startNanos);
    if (code > 0) {
      header = StepBatch.packHeader(0, OrderType.MALFORMED, 0);
      StepRecords.setInput(record, header, 0, 0, StepBatch.packPriceQuantity(0, code));
    }
    StepRecords.setHeader(record, (header & LaneLayout.STEP_HEADER_MASK) | packTime(startNanos));
    return code != FirmGate.SHED;
  }

  static long packTime(long nowNanos) {
    return nowNanos >> 8 << 24;
  }

  private static long getOffset(int index) {
    return (long) index * REQUEST_WORDS;
  }
}

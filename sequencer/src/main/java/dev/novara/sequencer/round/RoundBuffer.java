package dev.novara.sequencer.round;

import static dev.novara.protocol.lane.LaneLayout.CLIENT_ORDER_ID_OFFSET;
import static dev.novara.protocol.lane.LaneLayout.HEADER_OFFSET;
import static dev.novara.protocol.lane.LaneLayout.PRICE_QUANTITY_OFFSET;
import static dev.novara.protocol.lane.LaneLayout.STEP_HEADER_MASK;
import static dev.novara.protocol.lane.LaneLayout.TARGET_ORDER_ID_OFFSET;
import static dev.novara.protocol.lane.LaneLayout.TIMESTAMP_OFFSET;
import static dev.novara.sequencer.round.RequestWord.TAG_BITS;
import static java.util.Objects.requireNonNull;

import dev.novara.book.OrderBook;
import dev.novara.book.StepRecords;
import dev.novara.protocol.Limits;
import dev.novara.protocol.OrderType;
import dev.novara.protocol.RejectionTag;
import dev.novara.protocol.StepBatch;
import dev.novara.protocol.lane.LaneLayout;
import dev.novara.protocol.lane.SharedMemory;
import dev.novara.protocol.lane.SlotChecksum;
import dev.novara.protocol.runtime.UncheckedArrays;
import org.agrona.UnsafeApi;

/**
 * Moves one round's requests from their slots to the book's {@link StepRecords}, and their results
 * back. Each word that matters is read from the slot once, so a client cannot change what was
 * checked, matched or logged.
 */
final class RoundBuffer {
  private static final int RECORD_BYTES = StepRecords.RECORD_BYTES;

  private final SharedMemory memory;
  private final FirmGate firmGate;
  private final long firstRecord;
  private final long[] requests;

  /** The {@link RequestWord} of each record. */
  private final long[] admittedRequests = new long[OrderBook.MAX_STEPS_PER_ROUND];

  private final long[] appliedCounts = new long[Limits.MAX_LANES];

  private long lanesAddress;
  private long slackEndNanos = Long.MAX_VALUE;

  // The counts of the records that have a request, and of those that have a response too.
  private int admittedCount;
  private int answeredCount;

  /** Keeps the loads that only fetch cache lines from being optimized away. */
  @SuppressWarnings("UnusedVariable")
  private long prefetchSink;

  RoundBuffer(SharedMemory memory, StepRecords records, LaneSweeper sweeper, FirmGate firmGate) {
    this.memory = memory;
    this.firmGate = firmGate;
    firstRecord = records.getRecord(0);
    requests = sweeper.getRequests();
  }

  /** Returns for each lane the count of its responses that were not taken back. */
  long[] getAppliedCounts() {
    return appliedCounts;
  }

  /**
   * Copies the first {@code count} requests of the sweeper's list to the records, and returns how
   * many it kept. It drops those that {@code cutoffNanos} has answered, those whose own slack ends
   * before {@code commitNanos}, those that do not match their checksum, and those that the {@link
   * FirmGate} sheds.
   *
   * @param address the address from which the list measures the slots
   */
  int admitRequests(long address, int count, long cutoffNanos, long nowNanos, long commitNanos) {
    lanesAddress = address;
    slackEndNanos = Long.MAX_VALUE;
    long timeBits = StepBatch.packTimestamp(nowNanos);
    loadSlots(count);
    for (int index = 0;
        (index = copyRequests(index, count, cutoffNanos, timeBits)) != count;
        index++) {
      checkRequest(requests[index], cutoffNanos, nowNanos, commitNanos);
    }
    return admittedCount;
  }

  /** Returns the earliest time at which the slack of an admitted request ends. */
  long getSlackEndNanos() {
    return slackEndNanos;
  }

  /** Gives the admitted requests the step time {@code nowNanos}. */
  void replaceTimestamps(long nowNanos) {
    for (int index = 0; index < admittedCount; index++) {
      long header = StepRecords.getHeader(getRecord(index)) & STEP_HEADER_MASK;
      UnsafeApi.putLong(getRecord(index), header | StepBatch.packTimestamp(nowNanos));
    }
  }

  /** Answers the first {@code count} admitted requests, the steps from {@code firstStep} on. */
  void writeResponses(int count, int epoch, long firstStep) {
    SharedMemory slots = requireNonNull(memory);
    long[] admitted = requireNonNull(admittedRequests);
    long address = lanesAddress;
    long epochBits = LaneLayout.packResponse(epoch, 0, 0);
    long record = firstRecord;
    for (long index = 0; index != count; index++, record += RECORD_BYTES) {
      long request = UncheckedArrays.getLong(admitted, index);
      long slot = address + (int) request;
      int code = StepRecords.getResultCode(record);
      long detail = StepRecords.getDetail(record);
      long response = (request & TAG_BITS) | epochBits | code;
      long stepWord = SlotChecksum.convertStep(firstStep + index, response, detail);
      slots.putLong(slot + LaneLayout.DETAIL_OFFSET, detail);
      slots.putLong(slot + LaneLayout.STEP_OFFSET, stepWord);
      slots.putLongRelease(slot + LaneLayout.RESPONSE_OFFSET, response);
    }
    answeredCount = count;
  }

  /** Takes back the responses of a lost round, before the next commit reuses their steps. */
  void clearResponses() {
    while (answeredCount != 0) {
      long request = admittedRequests[--answeredCount];
      memory.putLong(
          lanesAddress + (int) request + LaneLayout.RESPONSE_OFFSET,
          LaneLayout.packNoResponse(LaneLayout.getTag(request)));
    }
  }

  /** Ends the round. The admitted requests that have no response count against no rate. */
  void endRound() {
    long[] admitted = requireNonNull(admittedRequests);
    long[] counts = requireNonNull(appliedCounts);
    for (long index = 0, end = answeredCount; index != end; index++) {
      long lane = RequestWord.getLane(UncheckedArrays.getLong(admitted, index));
      UncheckedArrays.putLong(counts, lane, UncheckedArrays.getLong(counts, lane) + 1);
    }
    for (int index = answeredCount; index != admittedCount; index++) {
      if ((admitted[index] & RequestWord.NO_PERMIT) == 0) {
        firmGate.returnPermit(StepRecords.getHeader(getRecord(index)));
      }
    }
    admittedCount = 0;
    answeredCount = 0;
  }

  /** Records the latency of each response, which became visible at {@code commitNanos}. */
  void recordLatencies(long commitNanos, int boundNanos, RoundCounters counters) {
    for (int index = 0; index != answeredCount; index++) {
      long slot = lanesAddress + (int) admittedRequests[index];
      counters.recordResponse(commitNanos - memory.getLong(slot + TIMESTAMP_OFFSET), boundNanos);
    }
  }

  private long getRecord(long index) {
    return firstRecord + index * RECORD_BYTES;
  }

  /** The loop has so few instructions that all its misses overlap. */
  private void loadSlots(int count) {
    SharedMemory slots = requireNonNull(memory);
    long[] list = requireNonNull(requests);
    long address = lanesAddress;
    long sum = 0;
    for (long index = 0; index < count; index += 4) {
      sum +=
          slots.getLong(address + (int) UncheckedArrays.getLong(list, index))
              + slots.getLong(address + (int) UncheckedArrays.getLong(list, index + 1))
              + slots.getLong(address + (int) UncheckedArrays.getLong(list, index + 2))
              + slots.getLong(address + (int) UncheckedArrays.getLong(list, index + 3));
    }
    prefetchSink = sum;
  }

  /**
   * Admits or drops the listed requests, and returns the index of the first that needs {@link
   * #checkRequest}. If the client reuses a slot after its timestamp was read, a guard has won, and
   * this round loses.
   */
  private int copyRequests(int firstIndex, int endIndex, long cutoffNanos, long timeBits) {
    SharedMemory slots = requireNonNull(memory);
    long permits = firmGate.getPermitsAddress();
    long address = lanesAddress;
    long[] list = requireNonNull(requests);
    long[] admitted = requireNonNull(admittedRequests);
    long count = admittedCount;
    long index = firstIndex;
    for (; index != endIndex; index++) {
      long request = UncheckedArrays.getLong(list, index);
      long slot = address + (int) request;
      long timestamp = slots.getLongAcquire(slot + TIMESTAMP_OFFSET);
      if (timestamp <= cutoffNanos) {
        continue;
      }
      long header = slots.getLong(slot + HEADER_OFFSET);
      long orderId = slots.getLong(slot + CLIENT_ORDER_ID_OFFSET);
      if (!tryCopyRequest(slots, slot, header, timestamp, orderId, timeBits, getRecord(count))
          || ((header ^ (request & TAG_BITS)) & (TAG_BITS | LaneLayout.SLACK_MASK)) != 0
          || !FirmGate.tryUsePermit(permits, header, orderId, RequestWord.getPermitLane(request))) {
        break;
      }
      UncheckedArrays.putLong(admitted, count++, request);
    }
    admittedCount = (int) count;
    return (int) index;
  }

  private void checkRequest(long request, long cutoffNanos, long nowNanos, long commitNanos) {
    long slot = lanesAddress + (int) request;
    long timestamp = memory.getLongAcquire(slot + TIMESTAMP_OFFSET);
    long header = memory.getLong(slot + HEADER_OFFSET);
    long orderId = memory.getLong(slot + CLIENT_ORDER_ID_OFFSET);
    long slackNanos = LaneLayout.getSlackNanos(header);
    long record = getRecord(admittedCount);
    long timeBits = StepBatch.packTimestamp(nowNanos);
    if (timestamp <= cutoffNanos
        || ((header ^ request) & TAG_BITS) != 0
        || (slackNanos != 0 && commitNanos - timestamp > slackNanos)
        || !tryCopyRequest(memory, slot, header, timestamp, orderId, timeBits, record)) {
      return;
    }
    int code =
        (request & RequestWord.NO_PERMIT) != 0
            ? FirmGate.EXEMPT
            : firmGate.checkRequest(header, orderId, RequestWord.getLane(request), nowNanos);
    if (code == FirmGate.SHED) {
      return;
    }
    if (code > 0) {
      long malformedHeader = StepBatch.packHeader(0, OrderType.MALFORMED, 0) | timeBits;
      long targetId = UnsafeApi.getLong(record + TARGET_ORDER_ID_OFFSET);
      long tag = RejectionTag.computeTag(RequestWord.getLane(request), header, orderId, targetId);
      StepRecords.setInput(record, malformedHeader, tag, 0, StepBatch.packPriceQuantity(0, code));
    }
    if (slackNanos != 0) {
      slackEndNanos = Math.min(slackEndNanos, Math.min(timestamp, commitNanos) + slackNanos);
    }
    admittedRequests[admittedCount++] =
        code == FirmGate.PERMITTED ? request : request | RequestWord.NO_PERMIT;
  }

  /** Fills {@code record}, and returns false if the request does not match its checksum. */
  private static boolean tryCopyRequest(
      SharedMemory slots,
      long slot,
      long header,
      long timestamp,
      long orderId,
      long timeBits,
      long record) {
    long targetId = slots.getLong(slot + TARGET_ORDER_ID_OFFSET);
    long priceQuantity = slots.getLong(slot + PRICE_QUANTITY_OFFSET);
    long checksum = slots.getLong(slot + LaneLayout.CHECKSUM_OFFSET);
    StepRecords.setInput(
        record, (header & STEP_HEADER_MASK) | timeBits, orderId, targetId, priceQuantity);
    return SlotChecksum.compareRequest(
            checksum, header, orderId, targetId, priceQuantity, timestamp)
        == 0;
  }
}

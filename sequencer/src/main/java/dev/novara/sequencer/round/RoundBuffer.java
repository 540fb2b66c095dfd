package dev.novara.sequencer.round;

import static dev.novara.protocol.lane.LaneLayout.CLIENT_ORDER_ID_OFFSET;
import static dev.novara.protocol.lane.LaneLayout.HANDLE_OFFSET;
import static dev.novara.protocol.lane.LaneLayout.HEADER_OFFSET;
import static dev.novara.protocol.lane.LaneLayout.PRICE_QUANTITY_OFFSET;
import static dev.novara.protocol.lane.LaneLayout.STEP_HEADER_MASK;
import static dev.novara.protocol.lane.LaneLayout.TARGET_ORDER_ID_OFFSET;
import static dev.novara.protocol.lane.LaneLayout.TIMESTAMP_OFFSET;
import static dev.novara.sequencer.round.RequestWord.TAG_BITS;
import static java.util.Objects.requireNonNull;

import dev.novara.book.StepRecords;
import dev.novara.protocol.Limits;
import dev.novara.protocol.OrderType;
import dev.novara.protocol.RejectionTag;
import dev.novara.protocol.StepBatch;
import dev.novara.protocol.lane.LaneLayout;
import dev.novara.protocol.lane.SharedMemory;
import dev.novara.protocol.lane.SlotChecksum;
import dev.novara.protocol.runtime.UncheckedArrays;

/**
 * Moves one round's requests from their slots to the book's {@link StepRecords}, and their results
 * back. Each word that matters is read from the slot once, so a client cannot change what was
 * checked, matched or logged. A record's attachment is its {@link RequestWord}.
 */
final class RoundBuffer {
  private static final int RECORD_BYTES = StepRecords.RECORD_BYTES;

  private final SharedMemory memory;
  private final FirmGate firmGate;
  private final long firstRecord;
  private final long[] requests;
  private final long[] appliedCounts = new long[Limits.MAX_LANES];

  private long lanesAddress;
  private long slackEndNanos = Long.MAX_VALUE;

  // The ends of the records that have a request, and of those that have a response too.
  private long admittedEnd;
  private long answeredEnd;

  RoundBuffer(SharedMemory memory, StepRecords records, LaneSweeper sweeper, FirmGate firmGate) {
    this.memory = memory;
    this.firmGate = firmGate;
    firstRecord = records.getRecord(0);
    requests = sweeper.getRequests();
    admittedEnd = firstRecord;
    answeredEnd = firstRecord;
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
    for (int index = 0;
        (index = copyRequests(index, count, cutoffNanos, timeBits)) != count;
        index++) {
      checkRequest(requests[index], cutoffNanos, nowNanos, commitNanos);
    }
    return (int) (admittedEnd - firstRecord) >> StepRecords.RECORD_SHIFT;
  }

  /** Returns the earliest time at which the slack of an admitted request ends. */
  long getSlackEndNanos() {
    return slackEndNanos;
  }

  /** Answers the first {@code count} admitted requests, the steps from {@code firstStep} on. */
  void writeResponses(int count, int epoch, long firstStep) {
    SharedMemory slots = requireNonNull(memory);
    long[] counts = requireNonNull(appliedCounts);
    long address = lanesAddress;
    long epochBits = LaneLayout.packResponse(epoch, 0, 0);
    long step = firstStep;
    long end = firstRecord + (long) count * RECORD_BYTES;
    for (long record = firstRecord; record != end; record += RECORD_BYTES, step++) {
      long request = StepRecords.getAttachment(record);
      long slot = address + (int) request;
      long lane = RequestWord.getLane(request);
      UncheckedArrays.putLong(counts, lane, UncheckedArrays.getLong(counts, lane) + 1);
      long detail = StepRecords.getDetail(record);
      long response =
          RequestWord.getResponseBits(request) | epochBits | StepRecords.getResultCode(record);
      slots.putLong(slot + LaneLayout.DETAIL_OFFSET, detail);
      slots.putLong(
          slot + LaneLayout.STEP_OFFSET, SlotChecksum.convertStep(step, response, detail));
      slots.putLongRelease(slot + LaneLayout.RESPONSE_OFFSET, response);
    }
    answeredEnd = end;
  }

  /** Takes back the responses of a lost round, before the next commit reuses their steps. */
  void clearResponses() {
    while (answeredEnd != firstRecord) {
      answeredEnd -= RECORD_BYTES;
      long request = StepRecords.getAttachment(answeredEnd);
      memory.putLong(
          lanesAddress + (int) request + LaneLayout.RESPONSE_OFFSET,
          RequestWord.getNoResponse(request));
      appliedCounts[RequestWord.getLane(request)]--;
    }
  }

  /** Ends the round. The admitted requests that have no response count against no rate. */
  void endRound() {
    for (long record = answeredEnd; record != admittedEnd; record += RECORD_BYTES) {
      if ((StepRecords.getAttachment(record) & RequestWord.NO_PERMIT) == 0) {
        firmGate.returnPermit(StepRecords.getHeader(record));
      }
    }
    admittedEnd = firstRecord;
    answeredEnd = firstRecord;
  }

  /** Records the latency of each response, which became visible at {@code commitNanos}. */
  void recordLatencies(long commitNanos, int boundNanos, RoundCounters counters) {
    for (long record = firstRecord; record != answeredEnd; record += RECORD_BYTES) {
      long slot = lanesAddress + (int) StepRecords.getAttachment(record);
      counters.recordResponse(commitNanos - memory.getLong(slot + TIMESTAMP_OFFSET), boundNanos);
    }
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
    long start = firstRecord;
    long record = admittedEnd;
    long[] list = requireNonNull(requests);
    long offset = (long) firstIndex * Long.BYTES;
    for (long end = (long) endIndex * Long.BYTES; offset != end; offset += Long.BYTES) {
      long request = UncheckedArrays.getLong(list, offset >> 3);
      long slot = address + (int) request;
      long timestamp = slots.getLongAcquire(slot + TIMESTAMP_OFFSET);
      if (timestamp <= cutoffNanos) {
        continue;
      }
      long header = slots.getLong(slot + HEADER_OFFSET);
      long orderId = slots.getLong(slot + CLIENT_ORDER_ID_OFFSET);
      if (!tryCopyRequest(slots, slot, request, header, timestamp, orderId, timeBits, start, record)
          || ((header ^ (request & TAG_BITS)) & (TAG_BITS | LaneLayout.SLACK_MASK)) != 0
          || !FirmGate.tryUsePermit(permits, header, orderId, RequestWord.getPermitLane(request))) {
        break;
      }
      record += RECORD_BYTES;
    }
    admittedEnd = record;
    return (int) (offset >> 3);
  }

  private void checkRequest(long request, long cutoffNanos, long nowNanos, long commitNanos) {
    long slot = lanesAddress + (int) request;
    long timestamp = memory.getLongAcquire(slot + TIMESTAMP_OFFSET);
    long header = memory.getLong(slot + HEADER_OFFSET);
    long orderId = memory.getLong(slot + CLIENT_ORDER_ID_OFFSET);
    long slackNanos = LaneLayout.getSlackNanos(header, memory.getLong(slot + HANDLE_OFFSET));
    long record = admittedEnd;
    long timeBits = StepBatch.packTimestamp(nowNanos);
    if (timestamp <= cutoffNanos
        || ((header ^ request) & TAG_BITS) != 0
        || (slackNanos != 0 && commitNanos - timestamp > slackNanos)
        || !tryCopyRequest(
            memory, slot, request, header, timestamp, orderId, timeBits, firstRecord, record)) {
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
      long targetId = memory.getLong(slot + TARGET_ORDER_ID_OFFSET);
      long tag = RejectionTag.computeTag(RequestWord.getLane(request), header, orderId, targetId);
      StepRecords.setInput(record, malformedHeader, tag, 0, StepBatch.packPriceQuantity(0, code));
    }
    if (code != FirmGate.PERMITTED) {
      StepRecords.setAttachment(record, request | RequestWord.NO_PERMIT);
    }
    if (slackNanos != 0) {
      slackEndNanos = Math.min(slackEndNanos, Math.min(timestamp, commitNanos) + slackNanos);
    }
    admittedEnd += RECORD_BYTES;
  }

  /** Fills {@code record}, and returns false if the request does not match its checksum. */
  private static boolean tryCopyRequest(
      SharedMemory slots,
      long slot,
      long request,
      long header,
      long timestamp,
      long orderId,
      long timeBits,
      long firstRecord,
      long record) {
    long targetId = slots.getLong(slot + TARGET_ORDER_ID_OFFSET);
    long priceQuantity = slots.getLong(slot + PRICE_QUANTITY_OFFSET);
    long handleWord = slots.getLong(slot + HANDLE_OFFSET);
    StepRecords.setInput(
        record, (header & STEP_HEADER_MASK) | timeBits, orderId, targetId, priceQuantity);
    StepRecords.setHandle(firstRecord, record, (int) handleWord);
    StepRecords.setAttachment(record, request);
    long difference =
        SlotChecksum.compareRequest(
            handleWord, header, timestamp, orderId, targetId, priceQuantity);
    return (difference & -RequestWord.getChecksumBit(request)) == 0;
  }
}

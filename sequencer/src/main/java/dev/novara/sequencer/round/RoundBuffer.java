package dev.novara.sequencer.round;

import static dev.novara.protocol.lane.LaneLayout.CLIENT_ORDER_ID_OFFSET;
import static dev.novara.protocol.lane.LaneLayout.HEADER_OFFSET;
import static dev.novara.protocol.lane.LaneLayout.PRICE_QUANTITY_OFFSET;
import static dev.novara.protocol.lane.LaneLayout.STEP_HEADER_MASK;
import static dev.novara.protocol.lane.LaneLayout.TARGET_ORDER_ID_OFFSET;
import static dev.novara.protocol.lane.LaneLayout.TIMESTAMP_OFFSET;
import static dev.novara.sequencer.round.RequestWord.TAG_BITS;
import static dev.novara.sequencer.round.RoundMemory.APPLIED_COUNTS;
import static dev.novara.sequencer.round.RoundMemory.OPEN_REQUESTS;
import static dev.novara.sequencer.round.RoundMemory.REQUESTS;
import static dev.novara.sequencer.round.RoundMemory.TAKER_FLAGS;
import static dev.novara.sequencer.round.RoundMemory.getAddress;
import static dev.novara.sequencer.round.RoundMemory.getOperationByte;
import static dev.novara.sequencer.round.RoundMemory.getWord;
import static dev.novara.sequencer.round.RoundMemory.putWord;
import static java.util.Objects.requireNonNull;

import dev.novara.book.StepRecords;
import dev.novara.protocol.OrderType;
import dev.novara.protocol.StepBatch;
import dev.novara.protocol.lane.LaneLayout;
import dev.novara.protocol.lane.SharedMemory;
import dev.novara.protocol.lane.SlotChecksum;
import org.agrona.UnsafeApi;

/**
 * Moves one round's requests from their slots to the book's {@link StepRecords}, and their results
 * back. Each word that matters is read from the slot once, so a client cannot change what was
 * checked, matched or logged.
 */
final class RoundBuffer {
  /** Slots are loaded this many at a time, also beyond the end of the list. */
  static final int LOAD_GROUP_SIZE = 8;

  private static final int RECORD_BYTES = StepRecords.RECORD_BYTES;

  private final SharedMemory memory;
  private final FirmGate firmGate;
  private final long firstRecord;
  private final long base;

  private long lanesAddress;

  // The counts of the open requests, of those with a record, and of those with a response too.
  private int openCount;
  private int admittedCount;
  private int answeredCount;

  /** The takers among the admitted requests. */
  private int takerCount;

  /** Keeps the loads that only fetch cache lines from being optimized away. */
  @SuppressWarnings("UnusedVariable")
  private long prefetchSink;

  RoundBuffer(SharedMemory memory, StepRecords records, FirmGate firmGate) {
    this.memory = memory;
    this.firmGate = firmGate;
    firstRecord = records.getRecord(0);
    base = firmGate.getTables().getBase();
    RoundMemory.fillOperationBytes(base, TAKER_FLAGS, RoundBuffer::isTaker);
  }

  /** Returns the count of the lane's responses that were not taken back. */
  long getAppliedCount(int lane) {
    return getWord(base, APPLIED_COUNTS, lane);
  }

  /**
   * Loads the slots of the first {@code count} listed requests, and returns how many of them {@code
   * cutoffNanos} has not answered.
   *
   * @param address the address from which the list measures the slots
   */
  int loadRequests(long address, int count, long cutoffNanos) {
    lanesAddress = address;
    loadSlots(count);
    SharedMemory slots = requireNonNull(memory);
    long tables = base;
    long keptCount = 0;
    long end = getAddress(tables, REQUESTS, count);
    for (long entry = tables + REQUESTS; entry != end; entry += Long.BYTES) {
      long timestamp = slots.getLongAcquire(address + UnsafeApi.getInt(entry) + TIMESTAMP_OFFSET);
      putWord(tables, OPEN_REQUESTS, keptCount, UnsafeApi.getLong(entry));
      // A branch would be mispredicted for each expired request.
      keptCount += ((cutoffNanos - timestamp) & ~timestamp) >>> 63;
    }
    openCount = (int) keptCount;
    return openCount;
  }

  /**
   * Copies loaded requests to the records until they fill {@code capacity}, and returns their
   * count. It drops those whose own slack ends before {@code commitNanos}, those that do not match
   * their checksum, and those that the {@link FirmGate} sheds.
   *
   * @param takerCost what a taker uses of {@code capacity} beyond the 1 of each request. The last
   *     request can exceed the capacity, so that its type does not decide whether it is admitted.
   */
  int admitRequests(int capacity, int takerCost, long nowNanos, long commitNanos) {
    long timeBits = StepBatch.packTimestamp(nowNanos);
    int count = 0;
    takerCount = 0;
    while (true) {
      count = copyRequests(count, capacity, takerCost, timeBits);
      if (count == openCount || count + takerCount * takerCost >= capacity) {
        admittedCount = count;
        return count;
      }
      if (tryAdmitRequest(count, nowNanos, commitNanos)) {
        takerCount +=
            getOperationByte(base, TAKER_FLAGS, StepRecords.getHeader(getRecord(count++)));
      } else {
        long entry = getAddress(base, OPEN_REQUESTS, count);
        openCount--;
        UnsafeApi.copyMemory(entry + Long.BYTES, entry, (long) (openCount - count) * Long.BYTES);
      }
    }
  }

  int getTakerCount() {
    return takerCount;
  }

  /** Returns how many loaded requests were neither answered nor dropped. */
  int getOpenCount() {
    return openCount;
  }

  /** Answers the first {@code count} admitted requests, the steps from {@code firstStep} on. */
  void writeResponses(int count, int epoch, long firstStep) {
    answeredCount = count;
    SharedMemory slots = requireNonNull(memory);
    long address = lanesAddress;
    long epochBits = LaneLayout.packResponse(epoch, 0, 0);
    long record = firstRecord;
    long step = firstStep;
    long end = getAddress(base, OPEN_REQUESTS, count);
    for (long entry = base + OPEN_REQUESTS; entry != end; entry += Long.BYTES) {
      long slot = address + UnsafeApi.getInt(entry);
      long detail = StepRecords.getDetail(record);
      long response =
          (UnsafeApi.getLong(entry) & TAG_BITS) + epochBits + StepRecords.getResultCode(record);
      long stepWord = SlotChecksum.convertStep(step++, response, detail);
      slots.putLong(slot + LaneLayout.DETAIL_OFFSET, detail);
      slots.putLong(slot + LaneLayout.STEP_OFFSET, stepWord);
      slots.putLongRelease(slot + LaneLayout.RESPONSE_OFFSET, response);
      record += RECORD_BYTES;
    }
  }

  /** Takes back the responses of a lost round, before the next commit reuses their steps. */
  void clearResponses() {
    while (answeredCount != 0) {
      long request = getWord(base, OPEN_REQUESTS, --answeredCount);
      memory.putLong(
          lanesAddress + (int) request + LaneLayout.RESPONSE_OFFSET,
          LaneLayout.packNoResponse(LaneLayout.getTag(request)));
    }
  }

  /** Ends the round. The admitted requests that have no response count against no rate. */
  void endRound() {
    long tables = base;
    for (int index = 0, end = answeredCount; index < end; index++) {
      long lane = RequestWord.readLane(getAddress(tables, OPEN_REQUESTS, index));
      putWord(tables, APPLIED_COUNTS, lane, getWord(tables, APPLIED_COUNTS, lane) + 1);
    }
    for (int index = answeredCount; index != admittedCount; index++) {
      if ((getWord(base, OPEN_REQUESTS, index) & RequestWord.NO_PERMIT) == 0) {
        firmGate.returnPermit(StepRecords.getHeader(getRecord(index)));
      }
    }
    admittedCount = 0;
    answeredCount = 0;
  }

  /** Records the latency of each response, which became visible at {@code commitNanos}. */
  void recordLatencies(long commitNanos, int boundNanos, RoundCounters counters) {
    for (int index = 0; index != answeredCount; index++) {
      counters.recordResponse(commitNanos - memory.getLong(getTimestampAddress(index)), boundNanos);
    }
  }

  /** No result depends on it, so the simulator need not preempt this read. */
  long readLatency(int index, long commitNanos) {
    return commitNanos - UnsafeApi.getLong(getTimestampAddress(index));
  }

  private long getTimestampAddress(int index) {
    return lanesAddress + (int) getWord(base, OPEN_REQUESTS, index) + TIMESTAMP_OFFSET;
  }

  private long getRecord(long index) {
    return firstRecord + index * RECORD_BYTES;
  }

  /** At two instructions for each slot, all the cache misses fit in the reorder buffer. */
  private void loadSlots(int count) {
    SharedMemory slots = requireNonNull(memory);
    long address = lanesAddress;
    long sum = 0;
    long end = getAddress(base, REQUESTS, (count + LOAD_GROUP_SIZE - 1) & -LOAD_GROUP_SIZE);
    for (long entry = base + REQUESTS; entry != end; entry += LOAD_GROUP_SIZE * Long.BYTES) {
      sum += loadGroup(slots, address, entry) + loadGroup(slots, address, entry + 4 * Long.BYTES);
    }
    prefetchSink = sum;
  }

  private static long loadGroup(SharedMemory slots, long address, long entry) {
    return slots.getLong(address + UnsafeApi.getInt(entry))
        + slots.getLong(address + UnsafeApi.getInt(entry + Long.BYTES))
        + slots.getLong(address + UnsafeApi.getInt(entry + 2 * Long.BYTES))
        + slots.getLong(address + UnsafeApi.getInt(entry + 3 * Long.BYTES));
  }

  /**
   * Admits the listed requests from {@code firstIndex} on, and returns the index of the first that
   * does not fit or needs {@link #tryAdmitRequest}. If the client reuses a slot after its timestamp
   * was read, a guard has won, and this round loses.
   */
  private int copyRequests(int firstIndex, int capacity, int takerCost, long timeBits) {
    SharedMemory slots = requireNonNull(memory);
    long tables = base;
    long address = lanesAddress;
    long records = firstRecord;
    int index = firstIndex;
    int takers = takerCount;
    for (int end = openCount; index < end && index + takers * takerCost < capacity; index++) {
      long record = records + (long) index * RECORD_BYTES;
      long request = getWord(tables, OPEN_REQUESTS, index);
      long slot = address + (int) request;
      long timestamp = slots.getLong(slot + TIMESTAMP_OFFSET);
      long header = slots.getLong(slot + HEADER_OFFSET);
      long orderId = slots.getLong(slot + CLIENT_ORDER_ID_OFFSET);
      if (!tryCopyRequest(slots, slot, header, timestamp, orderId, timeBits, record)
          || !FirmGate.tryUsePermit(tables, header, orderId, request)) {
        break;
      }
      takers += getOperationByte(tables, TAKER_FLAGS, header);
    }
    takerCount = takers;
    return index;
  }

  private boolean tryAdmitRequest(int index, long nowNanos, long commitNanos) {
    long request = getWord(base, OPEN_REQUESTS, index);
    long slot = lanesAddress + (int) request;
    long timestamp = memory.getLongAcquire(slot + TIMESTAMP_OFFSET);
    long header = memory.getLong(slot + HEADER_OFFSET);
    long orderId = memory.getLong(slot + CLIENT_ORDER_ID_OFFSET);
    long slackNanos = LaneLayout.getSlackNanos(header);
    long record = getRecord(index);
    long timeBits = StepBatch.packTimestamp(nowNanos);
    if (((header ^ request) & TAG_BITS) != 0
        || (slackNanos != 0 && commitNanos - timestamp > slackNanos)
        || !tryCopyRequest(memory, slot, header, timestamp, orderId, timeBits, record)) {
      return false;
    }
    int code =
        (request & RequestWord.NO_PERMIT) != 0
            ? FirmGate.EXEMPT
            : firmGate.checkRequest(header, orderId, RequestWord.getLane(request), nowNanos);
    if (code == FirmGate.SHED) {
      return false;
    }
    if (code > 0) {
      long malformedHeader = StepBatch.packHeader(0, OrderType.MALFORMED, 0) | timeBits;
      long targetId = UnsafeApi.getLong(record + TARGET_ORDER_ID_OFFSET);
      long tag =
          firmGate.computeRejectionTag(RequestWord.getLane(request), header, orderId, targetId);
      StepRecords.setInput(record, malformedHeader, tag, 0, StepBatch.packPriceQuantity(0, code));
    }
    if (code != FirmGate.PERMITTED) {
      putWord(base, OPEN_REQUESTS, index, request | RequestWord.NO_PERMIT);
    }
    return true;
  }

  private static boolean isTaker(long header) {
    int type = StepBatch.unpackType(header);
    return type == OrderType.IOC || type == OrderType.MARKET || type == OrderType.FOK;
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
    StepRecords.setInput(
        record, (header & STEP_HEADER_MASK) | timeBits, orderId, targetId, priceQuantity);
    return SlotChecksum.matchesRequest(
        slots.getLong(slot + LaneLayout.CHECKSUM_OFFSET),
        header,
        orderId,
        targetId,
        priceQuantity,
        timestamp);
  }
}

package dev.novara.sequencer.round;

import static dev.novara.protocol.lane.LaneLayout.CLIENT_ORDER_ID_OFFSET;
import static dev.novara.protocol.lane.LaneLayout.HANDLE_OFFSET;
import static dev.novara.protocol.lane.LaneLayout.HEADER_OFFSET;
import static dev.novara.protocol.lane.LaneLayout.PRICE_QUANTITY_OFFSET;
import static dev.novara.protocol.lane.LaneLayout.STEP_HEADER_MASK;
import static dev.novara.protocol.lane.LaneLayout.TARGET_ORDER_ID_OFFSET;
import static dev.novara.protocol.lane.LaneLayout.TIMESTAMP_OFFSET;
import static dev.novara.protocol.runtime.UncheckedArrays.getLong;
import static dev.novara.protocol.runtime.UncheckedArrays.putLong;
import static java.util.Objects.requireNonNull;

import dev.novara.book.OrderBook;
import dev.novara.book.PassiveSteps;
import dev.novara.book.StepRecords;
import dev.novara.protocol.Limits;
import dev.novara.protocol.OrderType;
import dev.novara.protocol.StepBatch;
import dev.novara.protocol.lane.LaneLayout;
import dev.novara.protocol.lane.SharedMemory;

/**
 * One round's requests. A single pass copies each from its slot to the book's {@link StepRecords},
 * checks and applies the copy, and answers in the slot. A client therefore cannot change what was
 * matched or is logged: what the earlier passes read only decides which memory is loaded.
 *
 * <p>An array describes the requests, with unchecked offsets below {@link #requestEnd}:
 *
 * <pre>
 * word 0  slot address, or 0 once the request is dropped
 * word 1  key: the lane index, and the tag where a slot's header has it
 * word 2  probable target
 * word 3  the lines to load; then the timestamp
 * </pre>
 */
final class RoundBuffer {
  static final int REQUEST_WORDS = 4;
  static final int KEY = 1;
  private static final int TARGET = 2;
  private static final int LINES = 3;
  private static final int TIMESTAMP = 3;

  private static final long TAG_BITS = -1L << LaneLayout.TAG_SHIFT;

  /** {@link #applyRequests} returns after this much matching, so that the clock is read again. */
  private static final int WORK_UNITS_PER_CALL = 16;

  private final SharedMemory memory;
  private final OrderBook book;
  private final FirmGate firmGate;
  private final int[] permits;
  private final long base;
  private final long firstRecord;
  private final long[] requests;
  private final long[] appliedCounts;

  private long requestEnd;
  private long nextOffset;
  private long nextRecord;
  private int droppedCount;

  // Constant during a round.
  private long cutoffNanos;
  private long startNanos;
  private long expectedCommitNanos;
  private long timeBits;
  private long epochBits;

  /** Added to a record's address in units of its size, it gives the record's step. */
  private long stepOrigin;

  /** Keeps the loads that only fetch cache lines from being optimized away. */
  @SuppressWarnings("UnusedVariable")
  private long prefetchSink;

  RoundBuffer(SharedMemory memory, OrderBook book, FirmGate firmGate, int capacity) {
    this.memory = memory;
    this.book = book;
    this.firmGate = firmGate;
    permits = firmGate.getEntries();
    base = book.getBaseAddress();
    firstRecord = book.getFirstRecord();
    requests = new long[capacity * REQUEST_WORDS];
    appliedCounts = new long[book.getSettings().laneCount()];
  }

  /** Returns for each lane the count of its responses that were not taken back. */
  long[] getAppliedCounts() {
    return appliedCounts;
  }

  /**
   * Starts a round at {@code nowNanos} with the first {@code count} requests that the sweeper
   * selected, and loads their slots and targets. It will drop those that {@code answeredNanos} has
   * answered, those whose own slack ends before {@code commitNanos}, and those that the {@link
   * FirmGate} sheds.
   */
  void loadRequests(
      LaneSweeper sweeper,
      int count,
      int epoch,
      long answeredNanos,
      long nowNanos,
      long commitNanos) {
    sweeper.locateRequests(count, requests);
    requestEnd = (long) count * REQUEST_WORDS;

    loadSlots();
    nextOffset = 0;
    nextRecord = firstRecord;
    droppedCount = 0;
    cutoffNanos = answeredNanos;
    startNanos = nowNanos;
    expectedCommitNanos = commitNanos;
    timeBits = StepBatch.packTimestamp(nowNanos);
    epochBits = LaneLayout.packResponse(epoch, 0, 0);
    stepOrigin = book.getLastStep() + 1 - (firstRecord >>> StepRecords.RECORD_SHIFT);

    if (!book.isWide() && resolveHandles()) {
      loadTargets();
    } else {
      lookUpTargets(count);
    }
  }

  boolean hasRequests() {
    return nextOffset != requestEnd;
  }

  int getStepCount() {
    return (int) (nextRecord - firstRecord) >>> StepRecords.RECORD_SHIFT;
  }

  int getDroppedCount() {
    return droppedCount;
  }

  /** Applies and answers up to {@code maxCount} more requests. A long order is the last. */
  void applyRequests(int maxCount) {
    long end = Math.min(requestEnd, nextOffset + (long) maxCount * REQUEST_WORDS);
    int workUnitEnd = book.getWorkUnits() + WORK_UNITS_PER_CALL;
    while (nextOffset != end) {
      long passiveCount = Math.max(book.getMaxPassiveCount(), 0);
      applyPassiveRequests(Math.min(end, nextOffset + passiveCount * REQUEST_WORDS));
      book.countPassiveSteps(nextRecord);
      if (nextOffset == end) {
        return;
      }
      applyRareRequest(nextOffset);
      nextOffset += REQUEST_WORDS;
      if (book.isPending() || book.getWorkUnits() - --workUnitEnd >= 0) {
        return;
      }
    }
  }

  /** Takes back the responses of a lost round, before the next commit reuses their steps. */
  void clearResponses() {
    for (int offset = 0; offset < nextOffset; offset += REQUEST_WORDS) {
      if (requests[offset] != 0) {
        memory.putLong(requests[offset] + LaneLayout.RESPONSE_OFFSET, 0);
        appliedCounts[(int) requests[offset + KEY]]--;
      }
    }
  }

  /** Records the latency of each response, which became visible at {@code commitNanos}. */
  void recordLatencies(long commitNanos, int boundNanos, RoundCounters counters) {
    for (int offset = 0; offset < nextOffset; offset += REQUEST_WORDS) {
      if (requests[offset] != 0) {
        counters.recordResponse(commitNanos - requests[offset + TIMESTAMP], boundNanos);
      }
    }
  }

  /** The loop has so few instructions that all its misses overlap. */
  private void loadSlots() {
    SharedMemory slots = requireNonNull(memory);
    long[] list = requireNonNull(requests);
    long sum = 0;
    for (long offset = 0, end = requestEnd; offset != end; offset += REQUEST_WORDS) {
      sum += slots.getLong(getLong(list, offset));
    }
    prefetchSink = sum;
  }

  /** Returns false if a request has a target id but no handle. */
  private boolean resolveHandles() {
    SharedMemory slots = requireNonNull(memory);
    long[] list = requireNonNull(requests);
    long bookBase = base;
    long missingSigns = 0;
    for (long offset = 0, end = requestEnd; offset != end; offset += REQUEST_WORDS) {
      long slot = getLong(list, offset);
      long handle = (int) slots.getLong(slot + HANDLE_OFFSET);
      long targetId = slots.getLong(slot + TARGET_ORDER_ID_OFFSET);
      missingSigns |= (handle - 1) & -targetId;
      long id = targetId | (slots.getLong(slot + CLIENT_ORDER_ID_OFFSET) & ((targetId - 1) >> 63));
      long header = slots.getLong(slot + HEADER_OFFSET);
      putLong(list, offset + LINES, PassiveSteps.locateLines(bookBase, header, id));
      putLong(list, offset + TARGET, PassiveSteps.resolveHandle(bookBase, (int) handle));
    }
    return missingSigns >= 0;
  }

  private void loadTargets() {
    long[] list = requireNonNull(requests);
    long bookBase = base;
    long sum = 0;
    for (long offset = 0, end = requestEnd; offset != end; offset += REQUEST_WORDS) {
      sum +=
          PassiveSteps.touchLines(
              bookBase, getLong(list, offset + TARGET), getLong(list, offset + LINES));
    }
    prefetchSink = sum;
  }

  /** Lets the book find the targets that have no handle, and load the leaves of wide prices. */
  private void lookUpTargets(int count) {
    long record = firstRecord;
    for (long offset = 0; offset != requestEnd; offset += REQUEST_WORDS) {
      long slot = getLong(requests, offset);
      copyRequest(slot, memory.getLong(slot + HEADER_OFFSET), record);
      StepRecords.setHandle(record, (int) memory.getLong(slot + HANDLE_OFFSET));
      record += StepRecords.RECORD_BYTES;
    }
    book.stage(count);
    record = firstRecord;
    for (long offset = 0; offset != requestEnd; offset += REQUEST_WORDS) {
      putLong(requests, offset + TARGET, StepRecords.getTarget(record));
      record += StepRecords.RECORD_BYTES;
    }
  }

  /** Stops at {@code end}, or at a request that needs {@link #applyRareRequest}. */
  private void applyPassiveRequests(long end) {
    long[] list = requireNonNull(requests);
    long record = nextRecord;
    long offset = nextOffset;
    for (; offset != end; offset += REQUEST_WORDS) {
      long slot = getLong(list, offset);
      if (!readTimestamp(list, offset, slot)) {
        continue;
      }
      long header = memory.getLong(slot + HEADER_OFFSET);
      long key = getLong(list, offset + KEY);
      if (((header ^ key) & (TAG_BITS | LaneLayout.SLACK_MASK)) != 0
          || !FirmGate.hasPermit(permits, header, (int) key)) {
        break;
      }
      copyRequest(slot, header, record);
      long detail =
          PassiveSteps.tryApply(base, record, (int) header, getLong(list, offset + TARGET));
      if (detail < 0) {
        break;
      }
      FirmGate.usePermit(permits, StepRecords.getHeader(record));
      writeResponse(list, offset, record, PassiveSteps.getResultCode(detail), detail);
      record += StepRecords.RECORD_BYTES;
    }
    nextOffset = offset;
    nextRecord = record;
  }

  private void applyRareRequest(long offset) {
    long slot = getLong(requests, offset);
    if (!readTimestamp(requests, offset, slot)) {
      return;
    }
    long header = memory.getLong(slot + HEADER_OFFSET);
    long key = getLong(requests, offset + KEY);
    int slackNanos = LaneLayout.getSlackNanos(header);
    long record = nextRecord;
    copyRequest(slot, header, record);
    boolean isOpen =
        ((header ^ key) & TAG_BITS) == 0
            && (slackNanos == 0
                || expectedCommitNanos - getLong(requests, offset + TIMESTAMP) <= slackNanos);
    int code =
        isOpen
            ? firmGate.checkRequest(header, StepRecords.getOrderId(record), (int) key, startNanos)
            : FirmGate.SHED;
    if (code == FirmGate.SHED) {
      dropRequest(requests, offset);
      return;
    }
    if (code != 0) {
      long malformedHeader = StepBatch.packHeader(0, OrderType.MALFORMED, 0) | timeBits;
      StepRecords.setInput(record, malformedHeader, 0, 0, StepBatch.packPriceQuantity(0, code));
    }
    code = book.applyRecord(getLong(requests, offset + TARGET));
    writeResponse(requests, offset, record, code, StepRecords.getDetail(record));
    nextRecord = record + StepRecords.RECORD_BYTES;
  }

  /**
   * Returns false after dropping a request that the cutoff has answered. If the client reuses the
   * slot after this read, a guard has won, and this round loses.
   */
  private boolean readTimestamp(long[] list, long offset, long slot) {
    long timestamp = memory.getLongAcquire(slot + TIMESTAMP_OFFSET);
    putLong(list, offset + TIMESTAMP, timestamp);
    if (timestamp <= cutoffNanos) {
      dropRequest(list, offset);
      return false;
    }
    return true;
  }

  private void dropRequest(long[] list, long offset) {
    putLong(list, offset, 0);
    droppedCount++;
  }

  private void copyRequest(long slot, long header, long record) {
    StepRecords.setInput(
        record,
        (header & STEP_HEADER_MASK) | timeBits,
        memory.getLong(slot + CLIENT_ORDER_ID_OFFSET),
        memory.getLong(slot + TARGET_ORDER_ID_OFFSET),
        memory.getLong(slot + PRICE_QUANTITY_OFFSET));
  }

  private void writeResponse(long[] list, long offset, long record, int code, long detail) {
    long slot = getLong(list, offset);
    long key = getLong(list, offset + KEY);
    long lane = key & (Limits.MAX_LANES - 1);
    putLong(appliedCounts, lane, getLong(appliedCounts, lane) + 1);
    memory.putLong(slot + LaneLayout.DETAIL_OFFSET, detail);
    memory.putLong(
        slot + LaneLayout.STEP_OFFSET, stepOrigin + (record >>> StepRecords.RECORD_SHIFT));
    memory.putLongRelease(slot + LaneLayout.RESPONSE_OFFSET, (key & TAG_BITS) | epochBits | code);
  }
}

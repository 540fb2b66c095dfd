package dev.novara.sequencer.ingress;

import static dev.novara.protocol.ingress.IngressMessages.MAX_OPEN_REQUESTS;
import static dev.novara.protocol.ingress.IngressMessages.REQUEST_BYTES;

import dev.novara.protocol.StepBatch;
import dev.novara.protocol.ingress.IngressMessages;
import dev.novara.protocol.lane.LaneLayout;
import dev.novara.protocol.lane.RequestChannel;
import java.nio.ByteBuffer;
import org.agrona.DirectBuffer;
import org.agrona.concurrent.UnsafeBuffer;

/** The unanswered requests of one firm, each with its deadline. It is outside the heap. */
final class RequestQueue {
  /** The field with the position that the firm's records had when the request arrived. */
  private static final int RECORD_POSITION_OFFSET = REQUEST_BYTES + Long.BYTES;

  private static final int SLACK_OFFSET = RECORD_POSITION_OFFSET + Long.BYTES;

  /** The field with the time beyond which no wait for records moves the deadline. */
  private static final int MAX_DEADLINE_OFFSET = SLACK_OFFSET + Long.BYTES;

  private static final int ENTRY_BYTES = MAX_DEADLINE_OFFSET + Long.BYTES;

  /** That wait, in default slacks. The blocks take the windows of 400 sessions in this time. */
  private static final int MAX_RECORD_WAIT_SLACKS = 40;

  /** The default slack of a cancel, in default slacks. It outlasts the orders of an overload. */
  private static final int CANCEL_SLACKS = 4;

  private final int firm;
  private final ByteQueue records;
  private final UnsafeBuffer entries =
      new UnsafeBuffer(ByteBuffer.allocateDirect(MAX_OPEN_REQUESTS * ENTRY_BYTES));
  private int headIndex;
  private int count;

  RequestQueue(int firm, ByteQueue records) {
    this.records = records;
    this.firm = firm;
  }

  int getCount() {
    return count;
  }

  /** Appends the request records, whatever firm they name. Returns false if they do not fit. */
  boolean tryAdd(
      DirectBuffer buffer, int offset, int length, long nowNanos, int defaultSlackNanos) {
    if (count + length / REQUEST_BYTES > MAX_OPEN_REQUESTS) {
      return false;
    }
    long recordPosition = records.getWritePosition();
    long recordWaitEndNanos = nowNanos + (long) MAX_RECORD_WAIT_SLACKS * defaultSlackNanos;
    for (int position = offset; position < offset + length; position += REQUEST_BYTES) {
      int entryOffset = getOffset(count++);
      long header = IngressMessages.getWord(buffer, position, 0);
      int requestedNanos = IngressMessages.unpackSlackNanos(header);
      long slackCount = LaneLayout.isCancel(StepBatch.unpackType(header)) ? CANCEL_SLACKS : 1;
      long slackNanos = requestedNanos == 0 ? slackCount * defaultSlackNanos : requestedNanos;
      entries.putLong(
          entryOffset,
          StepBatch.packHeader(firm, StepBatch.unpackType(header), StepBatch.unpackFlags(header)));
      entries.putLong(entryOffset + Long.BYTES, IngressMessages.getWord(buffer, position, 1));
      entries.putLong(entryOffset + 2 * Long.BYTES, IngressMessages.getWord(buffer, position, 2));
      entries.putLong(entryOffset + 3 * Long.BYTES, IngressMessages.getWord(buffer, position, 3));
      entries.putLong(entryOffset + REQUEST_BYTES, nowNanos + slackNanos);
      entries.putLong(entryOffset + SLACK_OFFSET, slackNanos);
      entries.putLong(entryOffset + MAX_DEADLINE_OFFSET, recordWaitEndNanos + slackNanos);
      entries.putLong(entryOffset + RECORD_POSITION_OFFSET, recordPosition);
    }
    return true;
  }

  /** Makes the newest request expire at {@code deadlineNanos}, unless it does so earlier. */
  void limitLastDeadline(long deadlineNanos) {
    limitTime(getOffset(count - 1) + REQUEST_BYTES, deadlineNanos);
    limitTime(getOffset(count - 1) + MAX_DEADLINE_OFFSET, deadlineNanos);
  }

  /**
   * Restarts the slack of the first request if it waits for an earlier record. Otherwise a constant
   * backlog of records would let every request expire. Later requests keep their deadlines, so that
   * none outlasts an earlier one with a longer slack.
   */
  void restartSlackIfAwaitingRecords(long nowNanos) {
    if (count > 0 && isAwaitingRecords(0) && !isExpired(0, nowNanos)) {
      int offset = getOffset(0);
      entries.putLong(offset + REQUEST_BYTES, nowNanos + entries.getLong(offset + SLACK_OFFSET));
      limitTime(offset + REQUEST_BYTES, entries.getLong(offset + MAX_DEADLINE_OFFSET));
    }
  }

  boolean isExpired(int index, long nowNanos) {
    return nowNanos - entries.getLong(getOffset(index) + REQUEST_BYTES) > 0;
  }

  /** Returns whether request {@code index} is a cancel, a reduce or a mass cancel. */
  boolean isCancel(int index) {
    return LaneLayout.isCancel(StepBatch.unpackType(entries.getLong(getOffset(index))));
  }

  /** Returns the index of the first request for which {@link #isCancel} is true, or -1. */
  int findFirstCancel() {
    for (int index = 0; index < count; index++) {
      if (isCancel(index)) {
        return index;
      }
    }
    return -1;
  }

  /** Returns false if request {@code index} waits for an earlier record, or the lane refuses it. */
  boolean tryStage(int index, RequestChannel channel, long nowNanos) {
    int offset = getOffset(index);
    return !isAwaitingRecords(index)
        && channel.stage(
                nowNanos,
                entries.getLong(offset),
                entries.getLong(offset + Long.BYTES),
                entries.getLong(offset + 2 * Long.BYTES),
                entries.getLong(offset + 3 * Long.BYTES),
                0)
            >= 0;
  }

  void removeFirst(int removedCount) {
    count -= removedCount;
    // Restarting at index 0 keeps the entries in use in the cache.
    headIndex = count == 0 ? 0 : headIndex + removedCount;
  }

  private boolean isAwaitingRecords(int index) {
    return entries.getLong(getOffset(index) + RECORD_POSITION_OFFSET) > records.getReadPosition();
  }

  private void limitTime(int offset, long maxNanos) {
    if (entries.getLong(offset) - maxNanos > 0) {
      entries.putLong(offset, maxNanos);
    }
  }

  private int getOffset(int index) {
    return ((headIndex + index) & (MAX_OPEN_REQUESTS - 1)) * ENTRY_BYTES;
  }
}

package dev.novara.protocol.lane;

import static dev.novara.protocol.lane.LaneLayout.RESPONSE_OFFSET;
import static dev.novara.protocol.lane.LaneLayout.STEP_OFFSET;
import static dev.novara.protocol.lane.LaneLayout.TAG_MASK;
import static dev.novara.protocol.lane.LaneLayout.TIMESTAMP_OFFSET;

import dev.novara.protocol.ResultCode;

/** Tells a lane's damaged slots from those that a sequencer can have written. */
final class SlotChecker {
  /** Exceeds any unfinalized tail, and is far below what a wrong checksum adds to a step. */
  private static final long MAX_REVOKED_STEPS = 1L << 36;

  private final ControlBlock control;
  private final SharedMemory memory;
  private final DecisionReader decision;
  private final int indexMask;

  // Those of the last applied request that was delivered.
  private int deliveredEpoch = 1;
  private long deliveredStep;

  SlotChecker(ControlBlock control, DecisionReader decision) {
    this.control = control;
    memory = control.getMemory();
    this.decision = decision;
    indexMask = control.getSettings().ringCapacity() - 1;
  }

  /** Checks a word on each side of the response, because damage can start or end in a slot. */
  static boolean isIntact(SharedMemory slots, long slot, long timestamp) {
    return slots.getLong(slot + TIMESTAMP_OFFSET) == timestamp
        && slots.getLong(slot + STEP_OFFSET) != 0;
  }

  void recordDelivery(long response, long step) {
    deliveredEpoch = LaneLayout.getResponseEpoch(response);
    deliveredStep = step;
  }

  /** A lane's applied requests keep their order, so a response that does not is damaged. */
  boolean isNextResponse(long response, long step) {
    int epoch = LaneLayout.getResponseEpoch(response);
    return epoch >= deliveredEpoch
        && step > (epoch == deliveredEpoch ? deliveredStep : 0)
        && (epoch == decision.getEpoch() || isPossibleStep(step))
        && ResultCode.isValid(LaneLayout.getResponseCode(response));
  }

  /**
   * Returns true for an intact response of an epoch before that of the last delivered one. Without
   * an active sequencer a client uses the ring of seat 0, whose deposed sequencer can still answer
   * there in a round that it loses.
   */
  boolean isOfDeposedSeat(long slot, long timestamp, long response, long step) {
    return LaneLayout.getResponseEpoch(response) < deliveredEpoch
        && LaneLayout.getResponseEpoch(response) > 0
        && ResultCode.isValid(LaneLayout.getResponseCode(response))
        && step > 0
        && isPossibleStep(step)
        && isIntact(memory, slot, timestamp);
  }

  /** Returns the step of {@code response}, which was just read from {@code slot}. */
  long readStep(long slot, long response) {
    long detail = memory.getLongAcquire(slot + LaneLayout.DETAIL_OFFSET);
    return SlotChecksum.convertStep(memory.getLongAcquire(slot + STEP_OFFSET), response, detail);
  }

  /**
   * Returns true if the slot of a decided request is intact, and its uncommitted {@code response}
   * is none or one that a lost round wrote.
   */
  boolean isUnanswered(long sequence, long slot, long timestamp, long response) {
    // Only a round that has lost changes the response of a decided request.
    return (isEmptyOrLost(sequence, slot, response)
            || memory.getLongAcquire(slot + RESPONSE_OFFSET) != response)
        && isIntact(memory, slot, timestamp);
  }

  private boolean isEmptyOrLost(long sequence, long slot, long response) {
    // A stalled round can also write to the slot of a later lap.
    int tag = LaneLayout.getTag(response);
    long tagDifference = (tag - sequence) & TAG_MASK;
    if ((tagDifference & indexMask) != 0) {
      return false;
    }
    if (response == LaneLayout.packNoResponse(tag)) {
      return true;
    }
    long step = readStep(slot, response);
    return ResultCode.isValid(LaneLayout.getResponseCode(response))
        && LaneLayout.getResponseEpoch(response) <= decision.getEpoch()
        && (tagDifference == 0
            ? step > 0 && step - decision.getCommittedStep() < DecisionWord.STEP_RANGE
            : step < 0 || isPossibleStep(step));
  }

  private boolean isPossibleStep(long step) {
    for (int seat = 0; seat < control.getSettings().seatCount(); seat++) {
      if (step - control.readSeatBaseStep(seat) < MAX_REVOKED_STEPS) {
        return true;
      }
    }
    return false;
  }
}

package dev.novara.client;

import static dev.novara.protocol.lane.LaneLayout.RESPONSE_OFFSET;
import static dev.novara.protocol.lane.LaneLayout.STEP_OFFSET;
import static dev.novara.protocol.lane.LaneLayout.TAG_MASK;
import static dev.novara.protocol.lane.LaneLayout.TIMESTAMP_OFFSET;

import dev.novara.protocol.ResultCode;
import dev.novara.protocol.lane.DecisionReader;
import dev.novara.protocol.lane.DecisionWord;
import dev.novara.protocol.lane.LaneLayout;
import dev.novara.protocol.lane.SharedMemory;

/** Tells a lane's damaged slots from those that a sequencer can have written. */
final class SlotChecker {
  private final SharedMemory memory;
  private final DecisionReader decision;
  private final int indexMask;

  // Those of the last applied request that was delivered.
  private int deliveredEpoch = 1;
  private long deliveredStep;

  SlotChecker(SharedMemory memory, DecisionReader decision, int ringCapacity) {
    this.memory = memory;
    this.decision = decision;
    indexMask = ringCapacity - 1;
  }

  /** Checks a word on each side of the response, because damage can start or end in a slot. */
  static boolean isIntact(SharedMemory slots, long slot, long timestamp) {
    return slots.getLong(slot + TIMESTAMP_OFFSET) == timestamp
        && slots.getLong(slot + STEP_OFFSET) != 0;
  }

  void recordDelivery(int epoch, long step) {
    deliveredEpoch = epoch;
    deliveredStep = step;
  }

  /** A lane's applied requests keep their order, so a response that does not is damaged. */
  boolean isNextResponse(long response, long step) {
    int epoch = LaneLayout.getResponseEpoch(response);
    return epoch >= deliveredEpoch
        && step > (epoch == deliveredEpoch ? deliveredStep : 0)
        && ResultCode.isValid(LaneLayout.getResponseCode(response));
  }

  /** Returns true if the slot is intact, and holds no response or one that a lost round wrote. */
  boolean isUnanswered(long sequence, long slot, long timestamp) {
    long response = memory.getLongAcquire(slot + RESPONSE_OFFSET);
    long tagDifference = (LaneLayout.getTag(response) - sequence) & TAG_MASK;
    // A stalled round can also write to the slot of a later lap.
    boolean isOfLostRound =
        (tagDifference & indexMask) == 0
            && ResultCode.isValid(LaneLayout.getResponseCode(response))
            && LaneLayout.getResponseEpoch(response) <= decision.getEpoch()
            && (tagDifference != 0
                || memory.getLong(slot + STEP_OFFSET) - decision.getCommittedStep()
                    < DecisionWord.STEP_RANGE);
    return (response == 0 || isOfLostRound) && isIntact(memory, slot, timestamp);
  }
}

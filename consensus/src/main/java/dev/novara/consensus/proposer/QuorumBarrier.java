package dev.novara.consensus.proposer;

/**
 * Shows the active sequencer that no other had replaced it at the time of a request. Without that,
 * its book may lack final steps. An index is valid only within the epoch of its request.
 */
public interface QuorumBarrier {
  /** Returns the index of a block that no replica has yet, and seals it even without a step. */
  long requestBlock();

  boolean isBlockFinal(long blockIndex);
}

package dev.novara.consensus.messages;

import dev.novara.consensus.codec.Flag;
import dev.novara.consensus.codec.VoteDecoder;

/**
 * The progress of a replica's book, which each vote carries. It affects admission, never safety.
 */
public interface ApplierReport {
  /** Is the report of a replica without a book. */
  ApplierReport NONE = new Copy();

  /** Returns the last step that the book has applied, or 0. */
  long getAppliedStep();

  /** Returns the rate at which the book has recently applied steps while it had some, or 0. */
  long getStepsPerSecond();

  /** Returns whether a gateway subscribes to the replica's records. */
  boolean hasGateway();

  /** A received report. */
  final class Copy implements ApplierReport {
    private long appliedStep;
    private long stepsPerSecond;
    private boolean hasGateway;

    /** The null values of an earlier version are negative, and count as 0. */
    public void copyFrom(VoteDecoder vote) {
      appliedStep = Math.max(0, vote.appliedStep());
      stepsPerSecond = Math.max(0, vote.appliedStepsPerSecond());
      hasGateway = vote.gatewaySubscribedRaw() == Flag.TRUE.value();
    }

    @Override
    public long getAppliedStep() {
      return appliedStep;
    }

    @Override
    public long getStepsPerSecond() {
      return stepsPerSecond;
    }

    @Override
    public boolean hasGateway() {
      return hasGateway;
    }
  }
}

package dev.novara.bench.history;

import java.util.Optional;

/** The replicas' side of the history check: it digests the final steps and compares the logs. */
public interface LogAudit extends AutoCloseable {
  /** The state after a block. {@code logBytes} counts all blocks up to it, headers included. */
  record Checkpoint(long lastStep, long logBytes, int restingOrderCount) {}

  /**
   * Completes the audit, and reports each broken promise.
   *
   * @param finalSteps by replica index, the step up to which that replica's log is final; 0 for a
   *     replica that did not answer
   */
  void finishAudit(long[] finalSteps, Violations violations);

  /** Returns the state after the block that holds {@code step}, or else after the last block. */
  Optional<Checkpoint> findCheckpoint(long step);

  @Override
  void close();
}

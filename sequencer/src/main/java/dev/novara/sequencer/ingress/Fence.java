package dev.novara.sequencer.ingress;

import dev.novara.protocol.ingress.BindMode;

/** The request for the step of one bind. It is applied in {@code epoch} or never. */
public final class Fence {
  private final int epoch;
  private final int firm;
  private final BindMode mode;
  private final boolean writesRecords;
  private final long tickSizeCode;

  /** The write of {@link #step} publishes it. */
  private long timeoutNanos;

  private volatile long step = Long.MAX_VALUE;

  Fence(
      int epoch,
      int firm,
      long timeoutNanos,
      BindMode mode,
      boolean writesRecords,
      long tickSizeCode) {
    this.tickSizeCode = tickSizeCode;
    this.mode = mode;
    this.writesRecords = writesRecords;
    this.epoch = epoch;
    this.firm = firm;
    this.timeoutNanos = timeoutNanos;
  }

  public int getEpoch() {
    return epoch;
  }

  public int getFirm() {
    return firm;
  }

  /** Returns the timeout of cancel on disconnect, or 0. */
  public long getTimeoutNanos() {
    return timeoutNanos;
  }

  /** Returns whether the step repeats the logged timeout instead of {@link #getTimeoutNanos}. */
  public boolean keepsRegistration() {
    return mode.keepsRegistration();
  }

  /** Returns the code of the tick size that the log must have before the step, or 0 for any. */
  public long getTickSizeCode() {
    return tickSizeCode;
  }

  public boolean writesRecords() {
    return writesRecords;
  }

  public void setCommittedStep(long committedStep, long loggedTimeoutNanos) {
    timeoutNanos = loggedTimeoutNanos;
    step = committedStep;
  }

  boolean isFinal(long finalStep) {
    return step <= finalStep;
  }
}

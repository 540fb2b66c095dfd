package dev.novara.sequencer.ingress;

/** The request for the step of one bind. It is applied in {@code epoch} or never. */
public final class Fence {
  private final int epoch;
  private final int firm;
  private final long timeoutNanos;
  private final boolean writesRecords;
  private volatile long step = Long.MAX_VALUE;

  Fence(int epoch, int firm, long timeoutNanos, boolean writesRecords) {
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

  public boolean writesRecords() {
    return writesRecords;
  }

  public void setCommittedStep(long committedStep) {
    step = committedStep;
  }

  boolean isFinal(long finalStep) {
    return step <= finalStep;
  }
}

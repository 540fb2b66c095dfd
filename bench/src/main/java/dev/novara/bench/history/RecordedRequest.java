package dev.novara.bench.history;

/** What a recording says about one request or order event. {@link LaneHistory} reuses instances. */
public final class RecordedRequest {
  /** In place of a time that was not recorded. */
  public static final long NEVER = Long.MAX_VALUE;

  public long sequence;
  public int phaseIndex;
  public boolean isCancel;

  /** A clock read before the staging. */
  public long stageNanos;

  /** The last recorded clock read before the publish. */
  public long sendNanos;

  /** The timestamp in the request's slot. It equals {@link #sendNanos} unless the lane lies. */
  public long timestampNanos;

  /** A clock read after the publish, or {@link #NEVER}. */
  public long publishedNanos;

  /** The step, or 0 for BUSY. */
  public long step;

  public int epoch;
  public boolean isRejected;
  public long fingerprint;
  public boolean isFinal;

  /** When the first response was visible. The {@link RequestListener} sets it. */
  public long responseNanos;

  public boolean isBusy() {
    return step == 0;
  }
}

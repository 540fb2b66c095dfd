package dev.novara.gateway.log;

import java.util.concurrent.TimeUnit;

/**
 * Tells when sessions must move to another gateway, because their feed delivers nothing. A feed
 * that only lags is no outage: every gateway has the same replicas.
 */
public final class FeedOutageDetector {
  /** It applies while no replica announces the awaited steps. */
  private static final long SILENCE_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(5);

  /** It applies while a replica announces them, as during a long step or before a replay. */
  private static final long BACKLOG_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(30);

  /** A longer time between two checks is a pause of the thread, in which it has read nothing. */
  private static final long MAX_CHECK_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(200);

  private long lastProgress;
  private long checkNanos;
  private long silentNanos;
  private long stalledNanos;

  /** Records that a replica has announced a final step that it has not delivered. */
  public void recordBacklog() {
    silentNanos = 0;
  }

  /**
   * Returns whether the feed has an outage. Call it at least ten times a second.
   *
   * @param isAwaiting whether firms need the feed, and it is not current although a sequencer
   *     serves
   * @param progress any number that changes whenever the feed has delivered something
   */
  public boolean checkOutage(boolean isAwaiting, long progress, long nowNanos) {
    long elapsedNanos = Math.clamp(nowNanos - checkNanos, 0, MAX_CHECK_INTERVAL_NANOS);
    boolean isStalled = isAwaiting && progress == lastProgress;
    silentNanos = isStalled ? silentNanos + elapsedNanos : 0;
    stalledNanos = isStalled ? stalledNanos + elapsedNanos : 0;
    lastProgress = progress;
    checkNanos = nowNanos;
    return silentNanos >= SILENCE_TIMEOUT_NANOS || stalledNanos >= BACKLOG_TIMEOUT_NANOS;
  }
}

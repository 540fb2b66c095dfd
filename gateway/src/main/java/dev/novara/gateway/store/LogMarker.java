package dev.novara.gateway.store;

import dev.novara.client.OfferResult;
import dev.novara.client.OrderRequest;
import dev.novara.protocol.NovaraException;
import dev.novara.protocol.OrderType;
import dev.novara.protocol.feed.FeedStep;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.function.Function;

/**
 * Records the age of the store in the venue's log, which no restore of the gateway's host changes.
 * A marker is a cancel with id 1, which the venue rejects. Its target holds a time that the store
 * has committed, so a store that reads a later one is an old copy. The lane thread alone uses it.
 *
 * <pre>
 * target:  bits 63-48  the tag, which is also the format version    bits 47-0  epoch milliseconds
 * </pre>
 */
public final class LogMarker {
  public static final long CLIENT_ORDER_ID = 1;

  /** A lane logs one at its start and after requests, fills and removals, at most this often. */
  public static final Duration INTERVAL = Duration.ofSeconds(1);

  private static final long TAG = 0x4604L << 48;
  private static final long TIME_MASK = (1L << 48) - 1;
  private static final long MIN_RETRY_NANOS = Duration.ofMillis(1).toNanos();
  private static final long MAX_RETRY_NANOS = Duration.ofMillis(100).toNanos();

  private final Path storeDirectory;

  private long storedMillis;
  private boolean needsOffer;
  private long retryNanos;
  private long nextOfferNanos = System.nanoTime();

  public LogMarker(Path storeDirectory, long storedMillis) {
    this.storeDirectory = storeDirectory;
    this.storedMillis = storedMillis;
  }

  /** Schedules a marker of {@code timeMillis}, which the store has committed. */
  public void scheduleMarker(long timeMillis) {
    storedMillis = timeMillis;
    needsOffer = true;
    retryNanos = MIN_RETRY_NANOS;
  }

  public boolean isDue(long nowNanos) {
    return needsOffer && nowNanos - nextOfferNanos >= 0;
  }

  /** {@code firm} is any of the lane. The marker takes none of its request rate. */
  public void offerMarker(Function<OrderRequest, OfferResult> lane, int firm, long nowNanos) {
    var request = new OrderRequest().setCancel(firm, CLIENT_ORDER_ID, TAG | storedMillis);
    needsOffer = lane.apply(request) != OfferResult.ENQUEUED;
    nextOfferNanos = nowNanos + retryNanos;
    retryNanos = Math.min(2 * retryNanos, MAX_RETRY_NANOS);
  }

  /** Repeats the marker, which got BUSY, was revoked, or is logged without its target. */
  public void handleFailure() {
    needsOffer = true;
  }

  /** Returns whether {@code step} is a cancel with {@link #CLIENT_ORDER_ID}. */
  public static boolean isMarkerRequest(FeedStep step) {
    return step.getType() == OrderType.CANCEL && step.getClientOrderId() == CLIENT_ORDER_ID;
  }

  /** Returns 0 unless {@code step} is a marker. */
  public static long getTimeMillis(FeedStep step) {
    return isMarkerRequest(step) && (step.getTargetOrderId() & ~TIME_MASK) == TAG
        ? step.getTargetOrderId() & TIME_MASK
        : 0;
  }

  /** Throws if a logged marker with {@code timeMillis} is that of a later store. */
  public void checkTime(long timeMillis) {
    if (timeMillis > storedMillis) {
      throw new NovaraException(
          "%s is an old copy, without the commit of %s in the venue's log, and would repeat reports: put the latest one back, or move it away. If it is the latest, another gateway has served one of its lanes: start it once without that lane"
              .formatted(storeDirectory, Instant.ofEpochMilli(timeMillis)));
    }
  }
}

package dev.novara.client;

import java.util.concurrent.ThreadLocalRandom;
import java.util.random.RandomGenerator;

/**
 * Says when to try again after BUSY or a refused offer. It never blocks and allocates nothing.
 *
 * <p>The first three retries are due at once, since a single BUSY usually means cold caches or a
 * short stall. The delay then doubles from 10 µs to 50 ms. Each delay is shortened at random by up
 * to half, so that the firms do not all return at the same moment.
 */
public final class BackOff {
  private static final int IMMEDIATE_RETRY_COUNT = 3;
  private static final long MIN_DELAY_NANOS = 10_000;
  private static final long MAX_DELAY_NANOS = 50_000_000;

  private int immediateRetryCount;
  private long delayNanos;
  private long dueNanos;

  /** Returns whether an attempt may be made at {@code nowNanos}, a {@link System#nanoTime}. */
  public boolean isDue(long nowNanos) {
    return delayNanos == 0 || nowNanos - dueNanos >= 0;
  }

  /** Postpones the next attempt. */
  public void onFailure(long nowNanos) {
    onFailure(nowNanos, ThreadLocalRandom.current());
  }

  /** Postpones the next attempt by a delay that depends only on {@code random}. */
  public void onFailure(long nowNanos, RandomGenerator random) {
    if (immediateRetryCount < IMMEDIATE_RETRY_COUNT) {
      immediateRetryCount++;
    } else {
      delayNanos = Math.clamp(2 * delayNanos, MIN_DELAY_NANOS, MAX_DELAY_NANOS);
      dueNanos = nowNanos + delayNanos - random.nextLong(delayNanos / 2);
    }
  }

  /** Makes the next attempt due at once. */
  public void onSuccess() {
    immediateRetryCount = 0;
    delayNanos = 0;
  }
}

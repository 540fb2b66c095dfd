package dev.novara.sequencer.round;

import dev.novara.protocol.lane.RequestChannel;

/**
 * Keeps the clients refusing after a freeze of the host, until a guard has resumed too. Clients
 * send again as soon as the cutoff is recent. Without a guard, a slow round or a further stall
 * would then make their responses late. See journal/bugs/responses-of-milliseconds.md.
 */
final class GuardWait {
  /** CPUs resume from a freeze up to about 45 us apart. */
  private static final long TIMEOUT_NANOS = 60_000;

  private static final long NOT_WAITING = Long.MIN_VALUE;

  private final long refusalAgeNanos;

  /** Whether a guard has decided since the last wait started. Dead guards cost only one timeout. */
  private boolean hasGuard;

  private long endNanos = NOT_WAITING;

  GuardWait(int boundNanos) {
    refusalAgeNanos = RequestChannel.getRefusalAgeNanos(boundNanos);
  }

  void recordGuardDecision() {
    hasGuard = true;
    endNanos = NOT_WAITING;
  }

  /**
   * Starts a wait if a cutoff of {@code ageNanos} is so old that {@link #getRefusingCutoff} answers
   * every request that the clients sent before they refused. Returns whether it did.
   */
  boolean tryStartWait(long ageNanos, long nowNanos) {
    if (!hasGuard || ageNanos <= 2 * refusalAgeNanos) {
      return false;
    }
    hasGuard = false;
    endNanos = nowNanos + TIMEOUT_NANOS;
    return true;
  }

  /** Returns the latest cutoff for which clients refuse their requests at {@code nowNanos}. */
  long getRefusingCutoff(long nowNanos) {
    return nowNanos - refusalAgeNanos - 1;
  }

  boolean isWaiting(long nowNanos) {
    return nowNanos < endNanos;
  }
}

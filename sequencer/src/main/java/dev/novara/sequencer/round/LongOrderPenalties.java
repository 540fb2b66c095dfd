package dev.novara.sequencer.round;

import dev.novara.protocol.Limits;
import java.util.Arrays;
import java.util.concurrent.atomic.AtomicLongArray;

/**
 * Limits the share of the time that long orders take, since they delay all other requests. A firm
 * is charged for its own units of work, so neither a stall nor another firm's order adds to a
 * penalty. A charge is also a <i>debt</i>, which decays more slowly the more firms have one, and
 * which counts only if the firm sends another long order. See journal/firm-time-share.md.
 */
final class LongOrderPenalties implements PenaltyView {
  /** 50 times a unit's duration, so that long orders take 2% of the time. */
  private static final long PENALTY_NANOS_PER_UNIT = 1250;

  /** This many response bounds of each penalty are waived. */
  private static final long WAIVED_BOUND_COUNT = 2000;

  private static final long MAX_PENALTY_NANOS = 500_000_000;

  private final long waivedNanos;
  private final long[] debtEndNanos = new long[Limits.MAX_FIRMS];
  private final AtomicLongArray penaltyEndNanos = new AtomicLongArray(Limits.MAX_FIRMS);
  private final long[] uncappedEndNanos = new long[Limits.MAX_FIRMS];
  private final int[] debtors = new int[Limits.MAX_FIRMS];
  private int debtorCount;

  LongOrderPenalties(int boundNanos) {
    waivedNanos = WAIVED_BOUND_COUNT * boundNanos;
    Arrays.fill(debtEndNanos, Long.MIN_VALUE);
    for (int firm = 0; firm < Limits.MAX_FIRMS; firm++) {
      penaltyEndNanos.setPlain(firm, Long.MIN_VALUE);
    }
    Arrays.fill(uncappedEndNanos, Long.MIN_VALUE);
  }

  /** Charges {@code firm} for a long order that ended at {@code nowNanos}. */
  void chargeFirm(int firm, int workUnits, long nowNanos) {
    int otherCount = 0;
    for (int index = 0; index < debtorCount; index++) {
      int debtor = debtors[index];
      if (debtor != firm && debtEndNanos[debtor] > nowNanos) {
        debtors[otherCount++] = debtor;
      }
    }
    debtors[otherCount] = firm;
    debtorCount = otherCount + 1;

    long chargeNanos = workUnits * PENALTY_NANOS_PER_UNIT;
    long startNanos = Math.max(debtEndNanos[firm], nowNanos);
    debtEndNanos[firm] = startNanos + chargeNanos * debtorCount;
    uncappedEndNanos[firm] = startNanos + chargeNanos - waivedNanos;
    penaltyEndNanos.setOpaque(firm, Math.min(uncappedEndNanos[firm], nowNanos + MAX_PENALTY_NANOS));
  }

  @Override
  public boolean hasPenalty(int firm, long nowNanos) {
    return nowNanos < penaltyEndNanos.getOpaque(firm);
  }

  /**
   * Returns whether the firm's {@code fok} orders with self-trade prevention are shed. Only those
   * can be long without removing orders, so only their work has no limit but this one.
   */
  boolean hasUncappedPenalty(int firm, long nowNanos) {
    return nowNanos < uncappedEndNanos[firm];
  }
}

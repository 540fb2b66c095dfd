package dev.novara.sequencer.round;

import dev.novara.book.VenueControls;
import dev.novara.protocol.Limits;
import dev.novara.protocol.OrderFlags;
import dev.novara.protocol.OrderType;
import dev.novara.protocol.ResultCode;
import dev.novara.protocol.StepBatch;
import dev.novara.protocol.lane.LaneLayout;
import dev.novara.protocol.runtime.UncheckedArrays;
import java.util.Arrays;

/**
 * Decides whether a request reaches the book: it must be well formed, of a firm of its lane, within
 * the firm's request rate, and not in a penalty for the firm's long orders. Neither the rate nor a
 * penalty stops a cancel.
 *
 * <p>A firm that passes gets <i>permits</i> for its next requests, so the common check is one
 * decrement. Rates and penalties depend on time, so they are not in the book, and a new sequencer
 * starts them afresh.
 */
final class FirmGate {
  /** What {@link #checkRequest} returns for a request that is answered BUSY. */
  static final int SHED = -1;

  /** An entry has the lane in its low bits, and above them the count of permits minus 1. */
  private static final int ONE_PERMIT = 1 << 8;

  private static final int NO_PERMITS = -1;
  private static final int MAX_PERMITS = 1 << 22;

  /** A firm takes the permits of this part of a second at once. */
  private static final int GRANTS_PER_SECOND = 1000;

  private static final long NANOS_PER_SECOND = 1_000_000_000;

  private final VenueControls controls;
  private final LongOrderPenalties penalties;
  private final int[] entries = new int[Limits.MAX_FIRMS];

  /** For each firm, the time by which its rate has earned the permits that it took. */
  private final long[] earnedNanos = new long[Limits.MAX_FIRMS];

  FirmGate(VenueControls controls, int boundNanos) {
    this.controls = controls;
    penalties = new LongOrderPenalties(boundNanos);
    Arrays.fill(earnedNanos, Long.MIN_VALUE);
    revokePermits();
  }

  /** Returns the argument of {@link #hasPermit} and {@link #usePermit}. */
  int[] getEntries() {
    return entries;
  }

  /** Returns true if a well-formed request passes. Otherwise {@link #checkRequest} decides. */
  static boolean hasPermit(int[] entries, long header, int lane) {
    int entry = UncheckedArrays.getInt(entries, header & (Limits.MAX_FIRMS - 1));
    return (entry & (Integer.MIN_VALUE | (ONE_PERMIT - 1))) == lane;
  }

  static void usePermit(int[] entries, long header) {
    long firm = header & (Limits.MAX_FIRMS - 1);
    UncheckedArrays.putInt(entries, firm, UncheckedArrays.getInt(entries, firm) - ONE_PERMIT);
  }

  /** Returns 0 if the request passes, {@link #SHED}, or the code of its rejection. */
  int checkRequest(long header, long clientOrderId, int lane, long nowNanos) {
    int type = StepBatch.unpackType(header);
    int firm = StepBatch.unpackFirm(header);
    if ((type < OrderType.LIMIT || type > OrderType.MASS_CANCEL) && type != OrderType.AMEND) {
      return ResultCode.INVALID_TYPE;
    }
    if ((StepBatch.unpackFlags(header) & ~OrderFlags.getValidFlags(type)) != 0) {
      return ResultCode.INVALID_FLAGS;
    }
    if (clientOrderId < 1) {
      return ResultCode.INVALID_ID;
    }
    if (controls.getLane(firm) != lane) {
      return ResultCode.INVALID_FIRM;
    }
    if (type == OrderType.FOK
        && (StepBatch.unpackFlags(header) & OrderFlags.SELF_TRADE_PREVENTION) != 0
        && penalties.hasUncappedPenalty(firm, nowNanos)) {
      return SHED;
    }
    if (entries[firm] < 0) {
      boolean hasPenalty = penalties.hasPenalty(firm, nowNanos);
      int permitCount = hasPenalty ? 0 : takePermits(firm, nowNanos);
      if (permitCount == 0) {
        return LaneLayout.isCancel(type) ? 0 : hasPenalty ? SHED : ResultCode.RATE_LIMIT;
      }
      entries[firm] = (permitCount - 1) * ONE_PERMIT + lane;
    }
    entries[firm] -= ONE_PERMIT;
    return 0;
  }

  /** Charges {@code firm} for a long order that ended at {@code nowNanos}. */
  void chargeLongOrder(int firm, int workUnits, long nowNanos) {
    penalties.chargeFirm(firm, workUnits, nowNanos);
    if (penalties.hasPenalty(firm, nowNanos)) {
      entries[firm] = NO_PERMITS;
    }
  }

  /** Gives {@code firm} one permit, and returns its entry for the caller to put back. */
  int lendPermit(int firm, int lane) {
    int entry = entries[firm];
    entries[firm] = lane;
    return entry;
  }

  /** Makes each firm's next request read the controls again. */
  void revokePermits() {
    Arrays.fill(entries, NO_PERMITS);
  }

  /** The rate is a token bucket that holds the requests of one second. */
  private int takePermits(int firm, long nowNanos) {
    long rate = controls.getMaxRequestRate(firm);
    if (rate == Integer.MAX_VALUE) {
      return MAX_PERMITS;
    }
    long startNanos = Math.max(earnedNanos[firm], nowNanos - NANOS_PER_SECOND);
    long count =
        Math.min((nowNanos - startNanos) * rate / NANOS_PER_SECOND, 1 + rate / GRANTS_PER_SECOND);
    earnedNanos[firm] = startNanos + count * NANOS_PER_SECOND / rate;
    return (int) count;
  }
}

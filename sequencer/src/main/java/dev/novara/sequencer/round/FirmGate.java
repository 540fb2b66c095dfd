package dev.novara.sequencer.round;

import static org.agrona.UnsafeApi.getInt;
import static org.agrona.UnsafeApi.putInt;

import dev.novara.book.VenueControls;
import dev.novara.protocol.Limits;
import dev.novara.protocol.OrderFlags;
import dev.novara.protocol.OrderType;
import dev.novara.protocol.RejectionTag;
import dev.novara.protocol.ResultCode;
import dev.novara.protocol.StepBatch;
import dev.novara.protocol.lane.LaneLayout;
import java.util.Arrays;
import java.util.BitSet;

/**
 * Decides whether a request reaches the book: it must be well formed, of a firm of its lane, within
 * the firm's request rate, not in a penalty for the firm's long orders, and not ahead of the firm's
 * registration for cancel on disconnect. None of the last three stops a cancel.
 *
 * <p>A firm that passes gets <i>permits</i> for its next requests, so the common check is one
 * decrement. Rates and penalties depend on time, so they are not in the book, and a new sequencer
 * starts them afresh.
 */
final class FirmGate {
  // What checkRequest returns if it has no rejection.
  static final int PERMITTED = 0;
  static final int SHED = -1;
  static final int EXEMPT = -2;

  /** A header with one of these bits names no firm or has a slack. */
  private static final long SPECIAL_BITS = (0xFFFF & -Limits.MAX_FIRMS) | LaneLayout.SLACK_MASK;

  /** An entry has the lane in its low bits, and above them the count of permits minus 1. */
  private static final int ONE_PERMIT = 1 << 8;

  private static final int NO_PERMITS = -1;
  private static final int MAX_PERMITS = 1 << 22;

  /** A firm takes the permits of this part of a second at once. */
  private static final int GRANTS_PER_SECOND = 1000;

  private static final long NANOS_PER_SECOND = 1_000_000_000;

  /** A cancel with this id, as a gateway's log marker is, takes none of its firm's tokens. */
  private static final long MARKER_ID = 1;

  private final VenueControls controls;
  private final LongOrderPenalties penalties;
  private final RegistrationGate registrationGate = new RegistrationGate();
  private final RoundMemory tables;
  private final long base;

  /** For each firm, the time up to which it has taken the tokens of its bucket. */
  private final long[] refillNanos = new long[Limits.MAX_FIRMS];

  /** The firms that can have permits. */
  private final BitSet grantedFirms = new BitSet(Limits.MAX_FIRMS);

  private long networkLaneMask;

  FirmGate(VenueControls controls, RoundMemory tables, int boundNanos) {
    this.controls = controls;
    this.tables = tables;
    base = tables.getBase();
    penalties = new LongOrderPenalties(boundNanos);
    Arrays.fill(refillNanos, Long.MIN_VALUE);
    for (int firm = 0; firm < Limits.MAX_FIRMS; firm++) {
      putInt(getEntryAddress(base, firm), NO_PERMITS);
    }
    RoundMemory.fillOperationBytes(
        base, RoundMemory.OPERATIONS, header -> !isPlainOperation(header));
  }

  RegistrationGate getRegistrationGate() {
    return registrationGate;
  }

  void setNetworkLanes(long laneMask) {
    networkLaneMask = laneMask;
  }

  /** The tag of a local lane has no firm, because clients of release 0.6.0 compare all its bits. */
  long computeRejectionTag(int lane, long header, long clientOrderId, long targetOrderId) {
    return (networkLaneMask >>> lane & 1) == 0
        ? RejectionTag.computeTag(lane, header, clientOrderId, targetOrderId)
        : RejectionTag.computeNetworkTag(lane, header, clientOrderId, targetOrderId);
  }

  PenaltyView getPenalties() {
    return penalties;
  }

  RoundMemory getTables() {
    return tables;
  }

  /**
   * Returns true if a request needs only a permit, and has used one. Otherwise {@link
   * #checkRequest} decides.
   *
   * @param request its {@link RequestWord}, whose tag must be that of {@code header}
   */
  static boolean tryUsePermit(long base, long header, long clientOrderId, long request) {
    if (clientOrderId <= MARKER_ID
        || (header & SPECIAL_BITS) != 0
        || RoundMemory.getOperationByte(base, RoundMemory.OPERATIONS, header) != 0) {
      return false;
    }
    long address = getEntryAddress(base, header);
    int entry = getInt(address);
    // The right side is the lane, unless the tags differ or the request has a flag.
    if ((entry & (Integer.MIN_VALUE | (ONE_PERMIT - 1))) != (header ^ request) >>> Integer.SIZE) {
      return false;
    }
    putInt(address, entry - ONE_PERMIT);
    return true;
  }

  boolean hasPermit(int firm) {
    return getInt(getEntryAddress(base, firm)) >= 0;
  }

  /**
   * Undoes the use of a permit by the request with {@code header}. Permits beyond one grant become
   * tokens again: a round can take and return many, and the bucket would refill beside them.
   */
  void returnPermit(long header) {
    int firm = StepBatch.unpackFirm(header);
    long address = getEntryAddress(base, firm);
    int entry = getInt(address) + ONE_PERMIT;
    putInt(address, entry);
    long rate = controls.getMaxRequestRate(firm);
    if (rate != Integer.MAX_VALUE && countPermits(entry) > rate / GRANTS_PER_SECOND) {
      revokeFirmPermits(firm);
    }
  }

  /** Returns {@link #PERMITTED}, {@link #EXEMPT}, {@link #SHED}, or the code of a rejection. */
  int checkRequest(long header, long clientOrderId, int lane, long nowNanos) {
    int type = StepBatch.unpackType(header);
    int firm = StepBatch.unpackFirm(header);
    if (!isRequestType(type)) {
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
    if (type == OrderType.CANCEL && clientOrderId == MARKER_ID) {
      return EXEMPT;
    }
    if (isRepeatableLongOrder(type, StepBatch.unpackFlags(header))
        && penalties.hasUncappedPenalty(firm, nowNanos)) {
      return SHED;
    }
    long address = getEntryAddress(base, firm);
    if (getInt(address) < 0) {
      // A registration ends only in a step of the venue or in another epoch, which revoke permits.
      boolean isShed =
          penalties.hasPenalty(firm, nowNanos)
              || registrationGate.isRegistrationMissing(firm, controls);
      int permitCount = isShed ? 0 : takePermits(firm, nowNanos);
      if (permitCount == 0) {
        return LaneLayout.isCancel(type) ? EXEMPT : isShed ? SHED : ResultCode.RATE_LIMIT;
      }
      putInt(address, (permitCount - 1) * ONE_PERMIT + lane);
      grantedFirms.set(firm);
    }
    putInt(address, getInt(address) - ONE_PERMIT);
    return PERMITTED;
  }

  /** Charges {@code firm} for a long order that ended at {@code nowNanos}. */
  void chargeLongOrder(int firm, int workUnits, long nowNanos) {
    penalties.chargeFirm(firm, workUnits, nowNanos);
    if (penalties.hasPenalty(firm, nowNanos)) {
      revokeFirmPermits(firm);
    }
  }

  /** Makes each firm's next request read the controls again. */
  void revokePermits() {
    for (int firm = -1; (firm = grantedFirms.nextSetBit(firm + 1)) >= 0; ) {
      revokeFirmPermits(firm);
    }
    grantedFirms.clear();
  }

  /** Makes the unused permits of {@code firm} tokens of its bucket again. */
  private void revokeFirmPermits(int firm) {
    long address = getEntryAddress(base, firm);
    long rate = controls.getMaxRequestRate(firm);
    // The permits of an unlimited firm took no tokens, so the difference could overflow.
    long returnedNanos = countPermits(getInt(address)) * NANOS_PER_SECOND / rate;
    refillNanos[firm] = Math.max(refillNanos[firm], Long.MIN_VALUE + returnedNanos) - returnedNanos;
    putInt(address, NO_PERMITS);
  }

  private static long countPermits(int entry) {
    return Math.floorDiv(entry, ONE_PERMIT) + 1L;
  }

  private static long getEntryAddress(long base, long header) {
    return base + (header & (Limits.MAX_FIRMS - 1)) * Integer.BYTES + RoundMemory.PERMITS;
  }

  private static boolean isRepeatableLongOrder(int type, int flags) {
    return type == OrderType.FOK && (flags & OrderFlags.SELF_TRADE_PREVENTION) != 0;
  }

  /** Returns whether a request with the type and flags of {@code header} needs only a permit. */
  private static boolean isPlainOperation(long header) {
    int type = StepBatch.unpackType(header);
    int flags = StepBatch.unpackFlags(header);
    return isRequestType(type)
        && (flags & ~OrderFlags.getValidFlags(type)) == 0
        && !isRepeatableLongOrder(type, flags);
  }

  private static boolean isRequestType(int type) {
    return (type >= OrderType.LIMIT && type <= OrderType.MASS_CANCEL) || type == OrderType.AMEND;
  }

  /** The rate is a token bucket that holds the requests of one second. */
  private int takePermits(int firm, long nowNanos) {
    long rate = controls.getMaxRequestRate(firm);
    if (rate == Integer.MAX_VALUE) {
      return MAX_PERMITS;
    }
    long startNanos = Math.max(refillNanos[firm], nowNanos - NANOS_PER_SECOND);
    long count =
        Math.min((nowNanos - startNanos) * rate / NANOS_PER_SECOND, 1 + rate / GRANTS_PER_SECOND);
    refillNanos[firm] = startNanos + count * NANOS_PER_SECOND / rate;
    return (int) count;
  }
}

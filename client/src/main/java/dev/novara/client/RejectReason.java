package dev.novara.client;

import dev.novara.protocol.ResultCode;

/**
 * Why a request was rejected. The constants after {@link #NONE} are in {@link ResultCode} order.
 */
public enum RejectReason {
  /** The request was not rejected. */
  NONE,
  /** The client order id does not exceed {@link Response#getLastAppliedId}. */
  DUPLICATE_ID,
  INVALID_PRICE,
  INVALID_QUANTITY,
  /** The target is not a resting order of this firm. */
  UNKNOWN_ORDER,
  /** A post-only order or replace would have traded. */
  WOULD_CROSS,
  /** The book is full, or its free capacity is reserved for other firms. */
  BOOK_FULL,
  INVALID_TYPE,
  INVALID_FLAGS,
  /** The client order id is below 1. */
  INVALID_ID,
  /** The firm does not exist, or belongs to another lane. */
  INVALID_FIRM,
  /** Trading is halted. Cancels and reduces still work. */
  HALTED,
  /** The operator has suspended the firm. */
  FIRM_SUSPENDED,
  /** The quantity exceeds the firm's {@code max_quantity}. */
  QUANTITY_LIMIT,
  /** The price times the quantity exceeds the firm's {@code max_notional}. */
  NOTIONAL_LIMIT,
  /** The firm already has {@code max_resting_orders} resting orders. */
  RESTING_ORDER_LIMIT,
  /** The firm exceeded its {@code max_request_rate}. The client order id is not used up. */
  RATE_LIMIT,
  /** The price is outside the venue's price band. */
  PRICE_BAND;

  private static final RejectReason[] VALUES = values();

  /** Returns the reason for the {@link ResultCode} {@code code}. */
  public static RejectReason fromCode(int code) {
    return ResultCode.isRejection(code) ? VALUES[code - ResultCode.DUPLICATE_ID + 1] : NONE;
  }
}

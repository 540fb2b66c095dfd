package dev.novara.gateway.orders;

import java.util.Locale;

/** Why an order lost quantity without a cancel request that named it. */
public enum CancelCause {
  UNFILLED_REMAINDER,
  SELF_TRADE_PREVENTION,
  MASS_CANCEL,
  CANCEL_ON_DISCONNECT,
  FIRM_SUSPENDED,
  CANCELED_BY_OPERATOR,
  CANCELED_BY_LANE_CLIENT,
  END_OF_DAY,

  /** Only a replacement of two steps, in a store of format version 1, can end so. */
  INCOMPLETE_REPLACEMENT;

  String getText() {
    return name().toLowerCase(Locale.ROOT);
  }
}

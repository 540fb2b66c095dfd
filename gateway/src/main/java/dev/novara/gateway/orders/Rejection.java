package dev.novara.gateway.orders;

import dev.novara.client.RejectReason;
import java.util.Locale;
import quickfix.field.CxlRejReason;
import quickfix.field.OrdRejReason;

/**
 * Why a command was not executed.
 *
 * @param text a reason name, optionally followed by a colon and details
 * @param orderReason the OrdRejReason of a new order
 * @param cancelReason the CxlRejReason of a cancel or a replacement
 */
public record Rejection(String text, int orderReason, int cancelReason) {
  public static final Rejection BUSY =
      create("busy: the request was not applied, and may be sent again", OrdRejReason.OTHER);
  static final Rejection DUPLICATE_CL_ORD_ID =
      new Rejection(
          "duplicate_cl_ord_id",
          OrdRejReason.DUPLICATE_ORDER,
          CxlRejReason.DUPLICATE_CLORDID_RECEIVED);
  static final Rejection UNKNOWN_ORDER =
      new Rejection("unknown_order", OrdRejReason.UNKNOWN_ORDER, CxlRejReason.UNKNOWN_ORDER);
  static final Rejection TOO_LATE =
      new Rejection(
          "too_late: the order is not resting",
          OrdRejReason.OTHER,
          CxlRejReason.TOO_LATE_TO_CANCEL);
  static final Rejection ALREADY_PENDING =
      new Rejection(
          "already_pending: the order has a pending cancel or replacement",
          OrdRejReason.OTHER,
          CxlRejReason.ORDER_ALREADY_IN_PENDING_CANCEL_OR_PENDING_REPLACE_STATUS);
  static final Rejection WRONG_SIDE =
      create("wrong_side: Side(54) must be that of the order", OrdRejReason.OTHER);
  static final Rejection WRONG_TIME_IN_FORCE =
      create("unsupported: TimeInForce(59) must be that of the order", OrdRejReason.OTHER);

  static Rejection create(String text, int orderReason) {
    return new Rejection(text, orderReason, CxlRejReason.OTHER);
  }

  public static Rejection fromReason(RejectReason reason) {
    String name = reason.name().toLowerCase(Locale.ROOT);
    return switch (reason) {
      case UNKNOWN_ORDER -> TOO_LATE;
      case HALTED -> create(name, OrdRejReason.EXCHANGE_CLOSED);
      case QUANTITY_LIMIT, NOTIONAL_LIMIT, RESTING_ORDER_LIMIT, RATE_LIMIT, PRICE_BAND ->
          create(name, OrdRejReason.ORDER_EXCEEDS_LIMIT);
      default -> create(name, OrdRejReason.OTHER);
    };
  }
}

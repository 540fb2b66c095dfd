package dev.novara.gateway;

import com.fasterxml.jackson.annotation.JsonInclude;
import dev.novara.client.RequestType;
import java.math.BigDecimal;
import java.math.RoundingMode;
import quickfix.field.OrdStatus;

/** The final state of a FIX order, across its replacements. All fields are stored. */
@JsonInclude(JsonInclude.Include.NON_DEFAULT)
final class Order {
  /** The FIX OrderID: the client order id of the order's first lane request. */
  long orderId;

  /** The client order id under which the book knows the order. A replacement may change it. */
  long bookOrderId;

  String clOrdId = "";
  String account = "";
  char side;
  RequestType type = RequestType.LIMIT;
  int price;

  /** The FIX OrderQty, which includes {@link #filledQuantity}. */
  int quantity;

  int filledQuantity;
  long filledNotional;
  boolean isAccepted;
  boolean isRejected;
  boolean isCanceled;

  /** Whether a cancel or a replacement is pending. */
  boolean hasPendingChange;

  /** Whether a replacement has taken the order out of the book, to enter it again. */
  boolean isWithdrawn;

  /** Whether a replacement has reduced the quantity, and has yet to change the price. */
  boolean isReduced;

  /** Returns the order that {@code command} describes, before the venue has accepted it. */
  static Order create(long orderId, Command command) {
    var order = new Order();
    order.orderId = orderId;
    order.bookOrderId = orderId;
    order.clOrdId = command.clOrdId();
    order.account = command.account();
    order.side = command.side();
    order.type = command.type();
    order.price = command.price();
    order.quantity = command.quantity();
    return order;
  }

  void addFill(int fillPrice, int fillQuantity) {
    filledQuantity += fillQuantity;
    filledNotional += (long) fillPrice * fillQuantity;
  }

  int getLeavesQuantity() {
    return isRejected || isCanceled ? 0 : quantity - filledQuantity;
  }

  boolean isDone() {
    return getLeavesQuantity() == 0;
  }

  char getStatus() {
    if (isRejected) {
      return OrdStatus.REJECTED;
    }
    if (isCanceled) {
      return OrdStatus.CANCELED;
    }
    if (filledQuantity > 0) {
      return isDone() ? OrdStatus.FILLED : OrdStatus.PARTIALLY_FILLED;
    }
    return isAccepted ? OrdStatus.NEW : OrdStatus.PENDING_NEW;
  }

  /** Returns the average fill price, rounded to five decimal digits. */
  String formatAveragePrice() {
    return BigDecimal.valueOf(filledNotional)
        .divide(BigDecimal.valueOf(Math.max(1, filledQuantity)), 5, RoundingMode.HALF_EVEN)
        .stripTrailingZeros()
        .toPlainString();
  }
}

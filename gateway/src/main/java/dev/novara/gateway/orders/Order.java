package dev.novara.gateway.orders;

import com.fasterxml.jackson.annotation.JsonIgnoreProperties;
import com.fasterxml.jackson.annotation.JsonInclude;
import dev.novara.client.RequestType;
import dev.novara.gateway.orders.FinalStep.Event;
import dev.novara.protocol.OrderFlags;
import quickfix.field.OrdStatus;
import quickfix.field.Side;
import quickfix.field.TimeInForce;

/**
 * The final state of a FIX order, across its replacements. It is stored but for transient fields.
 */
@JsonInclude(JsonInclude.Include.NON_DEFAULT)
@JsonIgnoreProperties("hasPendingChange")
public final class Order {
  /** The FIX OrderID: the client order id of the order's first lane request. */
  public long orderId;

  /** The client order id under which the book knows the order. A replacement may change it. */
  long bookOrderId;

  String clOrdId = "";
  String account = "";
  char side;
  RequestType type = RequestType.LIMIT;

  /** The FIX TimeInForce, or 0 if it is unknown, as in store version 1. */
  public char timeInForce;

  int price;

  /** The FIX OrderQty, which includes {@link #filledQuantity}. */
  int quantity;

  int filledQuantity;
  long filledNotional;
  boolean isAccepted;
  boolean isRejected;
  boolean isCanceled;
  boolean isExpired;

  /** Whether other ClOrdIDs than {@link #clOrdId} name the order. */
  boolean hasAliases;

  /** Whether another program has lowered {@link #quantity}. */
  boolean isReducedByLaneClient;

  /** Set only in an upgraded order: a replacement has stated TimeInForce 1. */
  boolean isGoodTillCancel;

  /** Set only in an upgraded order: the book has it as a day order. */
  boolean hasDayFlag;

  /** Set only in store version 1: the first of a replacement's two requests removed the order. */
  boolean isWithdrawn;

  /** Set only in store version 1: the first of a replacement's two requests reduced the order. */
  boolean isReduced;

  /** The {@link #bookOrderId} that a pending replacement would leave, or 0 if none is pending. */
  transient long replacementBookOrderId;

  transient boolean hasPendingCancel;

  /** Returns the order that {@code command} describes, before the venue has accepted it. */
  static Order create(long orderId, Command command) {
    var order = new Order();
    order.orderId = orderId;
    order.bookOrderId = orderId;
    order.clOrdId = command.clOrdId();
    order.account = command.account();
    order.side = command.side();
    order.type = command.type();
    order.timeInForce = command.timeInForce();
    order.price = command.price();
    order.quantity = command.quantity();
    return order;
  }

  /** Returns a placeholder for an order that the firm did not enter through this gateway. */
  public static Order createForeign(Event event) {
    Order order = createForeign(event.bookOrderId(), event.quantity());
    order.copySide(event);
    return order;
  }

  /** Returns the order that {@code result} enters. */
  static Order createForeign(FinalStep.Result result) {
    boolean isReplacement = result.type() == RequestType.REPLACE;
    int quantity =
        isReplacement
            ? OrderFlags.getOrderQuantity(
                result.flags(), result.quantity(), result.getRemovedQuantity())
            : result.quantity();
    Order order = createForeign(result.id(), quantity);
    order.type = isReplacement ? RequestType.LIMIT : result.type();
    order.price = order.type == RequestType.MARKET ? 0 : result.price();
    return order;
  }

  /** It gets its side from its first event, before which it has no report. */
  static Order createForeign(long bookOrderId, int quantity) {
    var order = new Order();
    order.orderId = bookOrderId;
    order.bookOrderId = bookOrderId;
    order.quantity = quantity;
    order.isAccepted = true;
    return order;
  }

  /** Returns whether another program, or a lost store, has entered the order. */
  boolean isForeign() {
    return clOrdId.isEmpty();
  }

  void copySide(Event event) {
    side = event.side() == dev.novara.client.Side.BUY ? Side.BUY : Side.SELL;
  }

  void addFill(int fillPrice, int fillQuantity) {
    filledQuantity += fillQuantity;
    filledNotional += (long) fillPrice * fillQuantity;
  }

  int getLeavesQuantity() {
    return isRejected || isCanceled || isExpired ? 0 : quantity - filledQuantity;
  }

  /** Returns whether it is one of the {@link UpgradedOrders}. */
  boolean isUpgraded() {
    return timeInForce == 0;
  }

  /** An upgraded order takes either value until a replacement has made it good till cancel. */
  boolean permitsTimeInForce(char value) {
    return isUpgraded()
        ? !isGoodTillCancel || value == TimeInForce.GOOD_TILL_CANCEL
        : value == timeInForce;
  }

  /**
   * @param command a new order or a replacement
   * @param convertedPrice the result of {@link TickSizes#convertPrice}
   */
  boolean hasTerms(Command command, int convertedPrice) {
    // A price of 0 also stands for every price that the current tick size cannot represent.
    return (convertedPrice != 0 || price == 0) && mayHaveTerms(command, convertedPrice);
  }

  private boolean mayHaveTerms(Command command, int convertedPrice) {
    return convertedPrice == command.price()
        && quantity == command.quantity()
        && (command.account().isEmpty() || account.equals(command.account()))
        && (command.kind() == Command.Kind.REPLACE
            || (type == command.type() && permitsTimeInForce(command.timeInForce())));
  }

  /** Returns whether the new order {@code command} cannot be the one that entered this order. */
  boolean contradicts(Command command, int convertedPrice) {
    boolean hasFirstTerms = clOrdId.equals(command.clOrdId()) && !isReducedByLaneClient;
    return side != command.side() || (hasFirstTerms && !mayHaveTerms(command, convertedPrice));
  }

  boolean isDone() {
    return getLeavesQuantity() == 0;
  }

  char getStatus() {
    if (isRejected) {
      return OrdStatus.REJECTED;
    }
    if (isCanceled || isExpired) {
      return isExpired ? OrdStatus.EXPIRED : OrdStatus.CANCELED;
    }
    if (filledQuantity > 0) {
      return isDone() ? OrdStatus.FILLED : OrdStatus.PARTIALLY_FILLED;
    }
    return isAccepted ? OrdStatus.NEW : OrdStatus.PENDING_NEW;
  }
}

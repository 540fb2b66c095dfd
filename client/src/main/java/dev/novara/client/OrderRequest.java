package dev.novara.client;

import dev.novara.protocol.OrderFlags;
import dev.novara.protocol.OrderType;
import dev.novara.protocol.StepBatch;

/**
 * A reusable request. {@code setOrder}, {@code setCancel}, {@code setReduce}, {@code setReplace},
 * {@code setMassCancel} and {@code setWords} each replace the whole request, options included.
 *
 * <p>Every request, a cancel too, needs a client order id above the firm's last applied one.
 */
public final class OrderRequest {
  private static final int MAX_HEADER_FIRM = 0xFFFF;

  long header;
  long clientOrderId;
  long targetOrderId;
  long priceQuantity;
  int slackNanos;

  /** Sets a new order. {@link RequestType#MARKET} ignores {@code price}. */
  public OrderRequest setOrder(
      int firm, long clientOrderId, RequestType type, Side side, int price, int quantity) {
    return set(firm, type.getCode(), side.getFlags(), clientOrderId, 0, price, quantity);
  }

  public OrderRequest setCancel(int firm, long clientOrderId, long targetOrderId) {
    return set(firm, OrderType.CANCEL, 0, clientOrderId, targetOrderId, 0, 0);
  }

  public OrderRequest setReduce(int firm, long clientOrderId, long targetOrderId, int quantity) {
    return set(firm, OrderType.REDUCE, 0, clientOrderId, targetOrderId, 0, quantity);
  }

  /** Sets a replacement, which rests under {@code clientOrderId} on the target's side. */
  public OrderRequest setReplace(
      int firm, long clientOrderId, long targetOrderId, int price, int quantity) {
    return set(firm, OrderType.REPLACE, 0, clientOrderId, targetOrderId, price, quantity);
  }

  /** Sets a mass cancel. One {@link EventKind#CANCEL} event follows per removed order. */
  public OrderRequest setMassCancel(int firm, long clientOrderId) {
    return set(firm, OrderType.MASS_CANCEL, 0, clientOrderId, 0, 0, 0);
  }

  /** Sets the four {@link StepBatch} words directly. */
  public OrderRequest setWords(
      long header, long clientOrderId, long targetOrderId, long priceQuantity) {
    this.header = header;
    this.clientOrderId = clientOrderId;
    this.targetOrderId = targetOrderId;
    this.priceQuantity = priceQuantity;
    slackNanos = 0;
    return this;
  }

  /** Makes this order cancel the firm's own resting orders instead of trading with them. */
  public OrderRequest enableSelfTradePrevention() {
    header |= StepBatch.packHeader(0, 0, OrderFlags.SELF_TRADE_PREVENTION);
    return this;
  }

  /** Makes the venue reject this replace, and keep its target, if it would trade. */
  public OrderRequest enablePostOnly() {
    return enableReplaceOption(OrderFlags.POST_ONLY);
  }

  /** Limits this replace's quantity to what its target still has, so that no fill is reopened. */
  public OrderRequest enableKeepQuantity() {
    return enableReplaceOption(OrderFlags.KEEP_QUANTITY);
  }

  /** Asks for BUSY unless it can be applied within {@code slackNanos}; 0 is the venue's bound. */
  public OrderRequest setSlackNanos(int slackNanos) {
    if (slackNanos < 0) {
      throw new IllegalArgumentException("slackNanos must not be negative, but is " + slackNanos);
    }
    this.slackNanos = slackNanos;
    return this;
  }

  private OrderRequest enableReplaceOption(int flag) {
    int type = StepBatch.unpackType(header);
    if (type != OrderType.REPLACE) {
      throw new IllegalStateException(
          "the option requires a REPLACE, but the request is a " + RequestType.fromCode(type));
    }
    header |= StepBatch.packHeader(0, 0, flag);
    return this;
  }

  public int getFirm() {
    return StepBatch.unpackFirm(header);
  }

  public long getClientOrderId() {
    return clientOrderId;
  }

  OrderRequest copy() {
    return new OrderRequest()
        .setWords(header, clientOrderId, targetOrderId, priceQuantity)
        .setSlackNanos(slackNanos);
  }

  private OrderRequest set(
      int firm, int type, int flags, long id, long targetOrderId, int price, int quantity) {
    if (firm < 0 || firm > MAX_HEADER_FIRM) {
      throw new IllegalArgumentException(
          "firm must be from 0 to " + MAX_HEADER_FIRM + ", but is " + firm);
    }
    return setWords(
        StepBatch.packHeader(firm, type, flags),
        id,
        targetOrderId,
        StepBatch.packPriceQuantity(price, quantity));
  }
}

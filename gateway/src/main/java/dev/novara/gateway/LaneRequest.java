package dev.novara.gateway;

import dev.novara.client.OrderRequest;
import dev.novara.client.RequestType;
import dev.novara.client.Side;

/**
 * One request to the sequencer, on behalf of {@code command}. Fields that its type does not use are
 * 0.
 *
 * @param id its client order id
 * @param bookOrderId the {@link Order#bookOrderId} of the order that it concerns
 * @param isLast whether its success completes {@code command}
 */
record LaneRequest(
    Command command,
    int firm,
    long id,
    RequestType type,
    long bookOrderId,
    int price,
    int quantity,
    boolean isLast) {

  boolean hasTarget() {
    return type == RequestType.CANCEL || type == RequestType.REDUCE || type == RequestType.REPLACE;
  }

  /** Returns whether {@code result} belongs to this request, and not to another program's. */
  boolean matches(FinalStep.Result result) {
    return result.type() == type
        && result.targetId() == (hasTarget() ? bookOrderId : 0)
        && result.price() == price
        && result.quantity() == quantity;
  }

  /** Overwrites {@code request} with this request, and returns it. */
  OrderRequest copyTo(OrderRequest request) {
    switch (type) {
      case CANCEL -> request.setCancel(firm, id, bookOrderId);
      case REDUCE -> request.setReduce(firm, id, bookOrderId, quantity);
      case MASS_CANCEL -> request.setMassCancel(firm, id);
      case REPLACE -> {
        request.setReplace(firm, id, bookOrderId, price, quantity).enableKeepQuantity();
        if (command.type() == RequestType.POST_ONLY) {
          request.enablePostOnly();
        }
      }
      default -> {
        Side side = command.side() == quickfix.field.Side.BUY ? Side.BUY : Side.SELL;
        request.setOrder(firm, id, type, side, price, quantity);
      }
    }
    boolean canTrade = price != 0 || type == RequestType.MARKET;
    return command.preventsSelfTrade() && canTrade ? request.enableSelfTradePrevention() : request;
  }
}

package dev.novara.client;

import dev.novara.protocol.ResultCode;
import dev.novara.protocol.feed.FeedStep;

/**
 * What a final request from the feed did to its firm's orders, apart from its events.
 *
 * @hidden
 */
public record RefilledRequest(
    int epoch,
    long step,
    int firm,
    long orderId,
    long targetId,
    Side side,
    int price,
    int restingQuantity,
    int removedQuantity,
    boolean createsOrder,
    boolean isPending) {

  /**
   * @hidden
   */
  public static RefilledRequest copyOf(FeedStep step) {
    int code = step.getResultCode();
    return new RefilledRequest(
        step.getEpoch(),
        step.getStep(),
        step.getFirm(),
        step.getClientOrderId(),
        step.getTargetOrderId(),
        Side.fromFlags(step.getSide()),
        step.getPrice(),
        step.getRestingQuantity(),
        step.getRemovedQuantity(),
        code == ResultCode.RESTING || code == ResultCode.PENDING,
        code == ResultCode.PENDING);
  }
}

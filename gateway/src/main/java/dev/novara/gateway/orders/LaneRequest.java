package dev.novara.gateway.orders;

import com.fasterxml.jackson.annotation.JsonInclude;
import dev.novara.client.RequestType;
import dev.novara.protocol.OrderFlags;
import dev.novara.protocol.OrderType;
import dev.novara.protocol.ResultCode;
import dev.novara.protocol.StepBatch;
import java.util.function.LongPredicate;
import org.jspecify.annotations.Nullable;
import quickfix.field.Side;
import quickfix.field.TimeInForce;

/**
 * One request to the sequencer, on behalf of {@code command}. Fields that its type does not use are
 * 0.
 *
 * @param id its client order id
 * @param orderId the {@link Order#orderId} of the order that it concerns; 0 in store version 1
 * @param bookOrderId the id of its new order, or of its target
 * @param previousBookOrderId the id of its target if the pending replacement is not applied
 * @param quantity for a replace, the signed change of the resting quantity
 * @param isLast false only in store version 1, for the first of a replacement's two requests
 */
@JsonInclude(JsonInclude.Include.NON_NULL)
public record LaneRequest(
    Command command,
    int firm,
    long id,
    long orderId,
    RequestType type,
    long bookOrderId,
    long previousBookOrderId,
    int price,
    int quantity,
    @Nullable Boolean isLast) {

  public boolean hasTarget() {
    return type == RequestType.CANCEL || type == RequestType.REDUCE || type == RequestType.REPLACE;
  }

  /** Returns whether it only removes quantity, so that no halt, limit or penalty stops it. */
  public boolean isCancel() {
    return type == RequestType.CANCEL
        || type == RequestType.REDUCE
        || type == RequestType.MASS_CANCEL;
  }

  /**
   * Returns the id that its target has after the firm's earlier requests. If it has none, that is
   * the request's own id, because another program may use that of an order that was not applied.
   */
  public long selectTargetId(LongPredicate isUnappliedId) {
    if (!hasTarget()) {
      return 0;
    }
    if (!isUnappliedId.test(bookOrderId)) {
      return bookOrderId;
    }
    return isUnappliedId.test(previousBookOrderId) ? id : previousBookOrderId;
  }

  /** Returns whether {@code result} completes this request, and is not another program's. */
  public boolean matches(FinalStep.Result result) {
    long targetId = result.targetId();
    boolean isSameTarget =
        hasTarget()
            ? targetId == bookOrderId || targetId == previousBookOrderId || targetId == id
            : targetId == 0;
    if (Boolean.FALSE.equals(isLast) || !isSameTarget) {
      return false;
    }
    if (type == RequestType.REPLACE && isLast == null) {
      // The log holds the resulting quantity, or a cancel if none remains.
      long newQuantity = (long) result.getRemovedQuantity() + quantity;
      boolean isRejected = ResultCode.isRejection(result.code());
      return result.type() == RequestType.CANCEL
          ? isRejected || newQuantity <= 0
          : hasTerms(result) && (isRejected || newQuantity == result.quantity());
    }
    return hasTerms(result) && result.quantity() == quantity;
  }

  /** Returns the header word of {@link StepBatch}. */
  public long getHeader() {
    return StepBatch.packHeader(
        firm, type == RequestType.REPLACE ? OrderType.AMEND : type.getCode(), getFlags());
  }

  /** Store version 1 chose the flags by other rules, so only its side is compared. */
  private boolean hasTerms(FinalStep.Result result) {
    int flagMask = isLast == null ? ~0 : hasTarget() ? 0 : OrderFlags.SELL;
    return result.type() == type
        && result.price() == price
        && ((result.flags() ^ getFlags()) & flagMask) == 0;
  }

  public int getFlags() {
    if (command.kind() == Command.Kind.DAY_FLAG) {
      return OrderFlags.KEEP_QUANTITY
          | (command.timeInForce() == TimeInForce.DAY ? OrderFlags.DAY : 0);
    }
    if (isCancel()) {
      return 0;
    }
    int flags = command.preventsSelfTrade() ? OrderFlags.SELF_TRADE_PREVENTION : 0;
    if (type == RequestType.REPLACE) {
      return flags | (command.type() == RequestType.POST_ONLY ? OrderFlags.POST_ONLY : 0);
    }
    boolean isDayOrder = command.timeInForce() == TimeInForce.DAY && type != RequestType.MARKET;
    return flags
        | (command.side() == Side.BUY ? OrderFlags.BUY : OrderFlags.SELL)
        | (isDayOrder ? OrderFlags.DAY : 0);
  }
}

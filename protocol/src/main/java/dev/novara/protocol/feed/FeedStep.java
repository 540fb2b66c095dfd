package dev.novara.protocol.feed;

import dev.novara.protocol.ControlStep;
import dev.novara.protocol.OrderFlags;
import dev.novara.protocol.OrderType;
import dev.novara.protocol.RejectionTag;
import dev.novara.protocol.ResultCode;
import dev.novara.protocol.StepBatch;
import org.jspecify.annotations.Nullable;

/**
 * A final request and its first response. Fields that its type does not use are 0. The step of a
 * hidden firm is a limit, cancel or replace with the quantities that it rested and removed, or else
 * {@linkplain #isBlank blank}. Its trades follow as events in either case.
 */
public final class FeedStep extends FeedRecord {
  /** Returns {@link #HIDDEN_FIRM} for a firm that the key does not cover. */
  public int getFirm() {
    return StepBatch.unpackFirm(getWord(HEADER_WORD));
  }

  public int getType() {
    return StepBatch.unpackType(getWord(HEADER_WORD));
  }

  public int getFlags() {
    return StepBatch.unpackFlags(getWord(HEADER_WORD));
  }

  public long getClientOrderId() {
    return RejectionTag.toClientOrderId(getType(), getWord(ORDER_ID_WORD));
  }

  /** Returns the {@link RejectionTag} under {@link FeedFilter#OWN_LANE_AND_REJECTIONS}, or 0. */
  public long getRejectionTag() {
    return getType() == OrderType.MALFORMED ? getWord(ORDER_ID_WORD) : 0;
  }

  public long getTargetOrderId() {
    return getWord(OTHER_ORDER_ID_WORD);
  }

  /** Returns null unless this is a control step that the client may see. It allocates. */
  public @Nullable ControlStep getControl() {
    return ControlStep.decode(
        getWord(HEADER_WORD),
        getTargetOrderId(),
        StepBatch.packPriceQuantity(getPrice(), getQuantity()));
  }

  /** Returns a {@link ResultCode}. */
  public int getResultCode() {
    return unpackCode(getWord(HEADER_WORD));
  }

  /** Returns traded | removed << 32, or the firm's last applied id after DUPLICATE_ID. */
  public long getResultDetail() {
    return getWord(DETAIL_WORD);
  }

  public int getTradedQuantity() {
    return ResultCode.isRejection(getResultCode()) ? 0 : (int) getResultDetail();
  }

  /** Returns the quantity that a cancel, reduce or replace removed from its target. */
  public int getRemovedQuantity() {
    return ResultCode.isRejection(getResultCode()) ? 0 : (int) (getResultDetail() >>> 32);
  }

  /** Returns the price of the removed quantity, or 0. */
  public int getRemovedPrice() {
    return getLevelPrice();
  }

  /** Returns whether this is the step of a hidden firm that rested and removed nothing itself. */
  public boolean isBlank() {
    return getResultCode() == 0;
  }

  /** Returns the side of a new order, or that of the target from which the step removed. */
  public int getSide() {
    return getRemovedPrice() != 0 ? getLevelSide() : getFlags() & OrderFlags.SELL;
  }

  /** Returns the quantity that rested. For a long order it is 0, and in the completion instead. */
  public int getRestingQuantity() {
    if (getResultCode() != ResultCode.RESTING) {
      return 0;
    }
    boolean keepsQuantity =
        getType() == OrderType.REPLACE && (getFlags() & OrderFlags.KEEP_QUANTITY) != 0;
    int quantity = keepsQuantity ? Math.min(getQuantity(), getRemovedQuantity()) : getQuantity();
    return quantity - getTradedQuantity();
  }

  @Override
  public void reportLevelChanges(LevelListener listener) {
    if (getRemovedPrice() != 0) {
      listener.onLevelChange(getSide(), getRemovedPrice(), -getRemovedQuantity());
    }
    if (getResultCode() == ResultCode.RESTING) {
      listener.onLevelChange(getSide(), getPrice(), getRestingQuantity());
    }
  }
}

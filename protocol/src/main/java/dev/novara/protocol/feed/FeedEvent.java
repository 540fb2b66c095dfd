package dev.novara.protocol.feed;

import dev.novara.protocol.EventBatch;
import dev.novara.protocol.StepBatch;

/**
 * A final trade, cancellation or completion, with the fields of {@link EventBatch}. A firm that the
 * key does not cover is {@link #HIDDEN_FIRM}.
 */
public final class FeedEvent extends FeedRecord {
  public int getTakerFirm() {
    return StepBatch.unpackFirm(getWord(HEADER_WORD));
  }

  public long getTakerOrderId() {
    return getWord(ORDER_ID_WORD);
  }

  public int getMakerFirm() {
    return unpackMakerFirm(getWord(HEADER_WORD));
  }

  public long getMakerOrderId() {
    return getWord(OTHER_ORDER_ID_WORD);
  }

  public int getMakerSide() {
    return unpackCode(getWord(HEADER_WORD));
  }

  @Override
  public void reportLevelChanges(LevelListener listener) {
    if (getKind() != EventBatch.COMPLETE) {
      listener.onLevelChange(getMakerSide(), getPrice(), -getQuantity());
    } else if (getQuantity() != 0) {
      listener.onLevelChange(getLevelSide(), getLevelPrice(), getQuantity());
    }
  }

  /** Makes this event the only one of {@code batch}, and returns {@code batch}. */
  public EventBatch copyTo(EventBatch batch) {
    batch.setCount(0);
    batch.add(
        getKind(),
        getStep(),
        getTakerFirm(),
        getTakerOrderId(),
        getMakerFirm(),
        getMakerOrderId(),
        getMakerSide(),
        getPrice(),
        getQuantity());
    return batch;
  }
}

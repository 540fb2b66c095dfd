package dev.novara.client;

import dev.novara.client.recovery.OpenQueue;
import dev.novara.protocol.lane.EventWords;
import org.agrona.UnsafeApi;

/**
 * A fill or another change to one of the lane's orders. The object is reused, and valid only during
 * a callback. The epoch and step are those of the request that caused the event.
 */
public final class OrderEvent {
  // An entry of the state file. The header word is an EventWords header.
  /**
   * @hidden
   */
  public static final int ENTRY_BYTES = 48;

  /**
   * @hidden
   */
  public static final int SEQUENCE_OFFSET = 24;

  /**
   * @hidden
   */
  public static final int ORDER_ID_OFFSET = 32;

  /**
   * @hidden
   */
  public static final int PRICE_QUANTITY_OFFSET = 40;

  private long address;

  /**
   * @hidden
   */
  public OrderEvent() {}

  /**
   * @hidden
   */
  public OrderEvent wrap(long address) {
    this.address = address;
    return this;
  }

  /** Returns this event's number. It counts from 0 per state file, and is never reused. */
  public long getSequence() {
    return UnsafeApi.getLong(address + SEQUENCE_OFFSET);
  }

  public EventKind getKind() {
    return EventKind.fromCode(EventWords.unpackKind(getHeader()));
  }

  public int getEpoch() {
    return EventWords.unpackEpoch(getHeader());
  }

  public long getStep() {
    return UnsafeApi.getLong(address + OpenQueue.STEP_OFFSET);
  }

  public int getFirm() {
    return EventWords.unpackFirm(getHeader());
  }

  /** Returns the id of this firm's order; 0 for the completion of a cancel on disconnect. */
  public long getClientOrderId() {
    return UnsafeApi.getLong(address + ORDER_ID_OFFSET);
  }

  /** Returns the side of this firm's order. It has no meaning for {@link EventKind#COMPLETE}. */
  public Side getSide() {
    return Side.fromFlags(EventWords.unpackSide(getHeader()));
  }

  /** Returns the price of the trade or of the cancelled order; 0 for a completion. */
  public int getPrice() {
    return isCompletion() ? 0 : (int) getPriceQuantity();
  }

  /** Returns the traded or cancelled quantity; for a completion, the order's traded total. */
  public int getQuantity() {
    return (int) (isCompletion() ? getPriceQuantity() : getPriceQuantity() >>> 32);
  }

  /** Returns the quantity that rests after a completion, otherwise 0. */
  public int getRestingQuantity() {
    return isCompletion() ? (int) (getPriceQuantity() >>> 32) : 0;
  }

  /** Returns the {@link EventWords} header word. */
  public long getHeader() {
    return UnsafeApi.getLong(address + OpenQueue.HEADER_OFFSET);
  }

  /** Returns the {@link EventWords} price and quantity word. */
  public long getPriceQuantity() {
    return UnsafeApi.getLong(address + PRICE_QUANTITY_OFFSET);
  }

  private boolean isCompletion() {
    return EventWords.unpackKind(getHeader()) == EventWords.COMPLETE;
  }

  @Override
  public String toString() {
    return "%s of order %d of firm %d, quantity %d, at epoch %d, step %d"
        .formatted(getKind(), getClientOrderId(), getFirm(), getQuantity(), getEpoch(), getStep());
  }
}

package dev.novara.client;

import org.jspecify.annotations.Nullable;

/** A resting order of an {@link OrderTracker}. Its quantity changes as the tracker is updated. */
public final class TrackedOrder {
  /** Events of earlier steps are included in the first quantity, or concern another order. */
  final long firstEventStep;

  /** Ascends with the age of the tracker. */
  final long creationIndex;

  private final long clientOrderId;
  private Side side;
  private final int price;

  /** It can leave the range of an int while the revocations of a failover are outstanding. */
  long quantity;

  /** The count of changes that are neither final nor revoked. */
  int openChangeCount;

  /** Whether it is another program's long order, whose resting quantity is still unknown. */
  boolean awaitsCompletion;

  /**
   * Whether it only collects the changes to another program's order that the feed has yet to
   * deliver. Its side and price are unknown.
   */
  boolean isPlaceholder;

  /** The order that this one has replaced, directly or not, while that was a placeholder. */
  @Nullable TrackedOrder sideSource;

  /** An older order with the same id, which was reset or revoked, until that one is closed. */
  @Nullable TrackedOrder previous;

  /**
   * The order that has taken over the changes: the {@link #previous} one once this one was revoked,
   * or the one for which this was a placeholder.
   */
  @Nullable TrackedOrder replacement;

  TrackedOrder(long clientOrderId, Side side, int price, long firstEventStep, long creationIndex) {
    this.creationIndex = creationIndex;
    this.clientOrderId = clientOrderId;
    this.side = side;
    this.price = price;
    this.firstEventStep = firstEventStep;
  }

  public long getClientOrderId() {
    return clientOrderId;
  }

  public Side getSide() {
    return sideSource == null ? side : sideSource.side;
  }

  void setSide(Side side) {
    this.side = side;
  }

  /** Returns the placeholder for whose side this order waits, or null. */
  @Nullable TrackedOrder findPlaceholder() {
    TrackedOrder source = sideSource == null ? this : sideSource;
    return source.isPlaceholder ? source : null;
  }

  boolean isOpen() {
    return quantity > 0 && findPlaceholder() == null;
  }

  public int getPrice() {
    return price;
  }

  /** Returns the remaining quantity, after all responses and events, final or not. */
  public int getQuantity() {
    return Math.clamp(quantity, 0, Integer.MAX_VALUE);
  }

  /** Returns true if no revocation can change this order. */
  public boolean isFinal() {
    return openChangeCount == 0;
  }

  @Override
  public String toString() {
    return "%s %d@%d with id %d".formatted(getSide(), getQuantity(), price, clientOrderId);
  }
}

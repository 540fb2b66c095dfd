package dev.novara.book;

import static dev.novara.book.BookMemory.MAX_PASSIVE_PRICE;
import static dev.novara.book.BookMemory.MIN_PASSIVE_PRICE;
import static org.agrona.UnsafeApi.putInt;

import dev.novara.protocol.ControlKind;
import dev.novara.protocol.Limits;
import dev.novara.protocol.OrderFlags;

/**
 * Keeps the copies of the {@link VenueControls} that {@link PassiveSteps} checks. A control step
 * turns that loop off until the end of its round, when the copies are made again. The price band
 * has no copy, because it rejects only orders that would trade.
 */
final class PassiveLimits {
  private final long base;
  private final VenueControls controls;

  /** The firms from here to below {@link #staleEnd} need a new copy. */
  private int staleStart = Limits.MAX_FIRMS;

  private int staleEnd;

  /** No order is rejected below this count of orders. It is 0 while a copy is stale. */
  private int unreservedCapacity;

  PassiveLimits(long base, VenueControls controls) {
    this.base = base;
    this.controls = controls;
  }

  /** Returns how many steps {@link PassiveSteps} may apply. It can be negative. */
  int getMaxStepCount() {
    return unreservedCapacity - OrderStore.getOrderCount(base);
  }

  void invalidate(ControlKind kind, int firm) {
    if (kind == ControlKind.SET_VENUE_LIMIT) {
      invalidateAll();
    } else {
      int index = firm & (Limits.MAX_FIRMS - 1);
      invalidateFirms(index, index + 1);
    }
  }

  void invalidateAll() {
    invalidateFirms(0, Limits.MAX_FIRMS);
  }

  void refresh() {
    if (staleEnd != 0) {
      copyLimits();
    }
  }

  private void invalidateFirms(int start, int end) {
    staleStart = Math.min(staleStart, start);
    staleEnd = Math.max(staleEnd, end);
    unreservedCapacity = 0;
  }

  /** A firm that does not exist keeps its limits of 0, because only a commit creates one. */
  private void copyLimits() {
    for (int firm = staleStart; firm < staleEnd; firm++) {
      if (controls.hasFirm(firm)) {
        FirmTable.copyLimits(base, firm, controls);
      }
    }
    putInt(base + MIN_PASSIVE_PRICE, controls.getPriceLimit(OrderFlags.SELL));
    putInt(
        base + MAX_PASSIVE_PRICE, controls.isHalted() ? 0 : controls.getPriceLimit(OrderFlags.BUY));
    unreservedCapacity = controls.getUnreservedCapacity();
    staleStart = Limits.MAX_FIRMS;
    staleEnd = 0;
  }
}

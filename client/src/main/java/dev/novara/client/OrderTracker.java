package dev.novara.client;

import dev.novara.protocol.feed.OpenOrders;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.LongFunction;
import org.jspecify.annotations.Nullable;

/**
 * One firm's resting orders and position, from {@link TradingSession#getTracker}. A position is the
 * quantity bought minus the quantity sold.
 */
public final class OrderTracker {
  /** An order stays here without quantity while a revocation can bring it back. */
  private final Map<Long, TrackedOrder> orders = new LinkedHashMap<>();

  private long provisionalPosition;
  private long finalPosition;
  private long lastOrderId;

  OrderTracker(long position) {
    provisionalPosition = position;
    finalPosition = position;
  }

  /** Returns the position after all fills, final or not. */
  public long getProvisionalPosition() {
    return provisionalPosition;
  }

  /** Returns the position after the final fills. */
  public long getFinalPosition() {
    return finalPosition;
  }

  /** Returns the resting orders after all responses and events, final or not, oldest first. */
  public List<TrackedOrder> getOpenOrders() {
    return orders.values().stream().filter(order -> order.quantity > 0).toList();
  }

  /** Returns the resting order with {@code clientOrderId}, or null. */
  public @Nullable TrackedOrder findOpenOrder(long clientOrderId) {
    TrackedOrder order = orders.get(clientOrderId);
    return order != null && order.quantity > 0 ? order : null;
  }

  /** Returns a client order id above all that the firm is known to have used, and reserves it. */
  public long takeNextOrderId() {
    lastOrderId = Math.incrementExact(lastOrderId);
    return lastOrderId;
  }

  void recordUsedId(long clientOrderId) {
    lastOrderId = Math.max(lastOrderId, clientOrderId);
  }

  /**
   * Replaces the orders with the pages that {@code pageAfterId} returns, and returns the highest of
   * their steps. No change may be open.
   */
  long loadOrders(LongFunction<OpenOrders> pageAfterId) {
    orders.clear();
    long afterOrderId = 0;
    long lastStep = 0;
    OpenOrders page;
    do {
      page = pageAfterId.apply(afterOrderId);
      for (OpenOrders.Order order : page.orders()) {
        afterOrderId = order.clientOrderId();
        addOrder(afterOrderId, Side.fromFlags(order.side()), order.price(), page.step() + 1)
                .quantity =
            order.quantity();
      }
      recordUsedId(page.lastOrderId());
      lastStep = Math.max(lastStep, page.step());
    } while (page.hasMore());
    return lastStep;
  }

  /** Adds an order without quantity. It replaces one whose id was revoked or reset. */
  TrackedOrder addOrder(long clientOrderId, Side side, int price, long firstEventStep) {
    var order = new TrackedOrder(clientOrderId, side, price, firstEventStep);
    orders.remove(clientOrderId);
    orders.put(clientOrderId, order);
    return order;
  }

  /** Returns the order that a response or an event of {@code step} can change, or null. */
  @Nullable TrackedOrder findOrder(long clientOrderId, long step) {
    TrackedOrder order = orders.get(clientOrderId);
    return order != null && step >= order.firstEventStep ? order : null;
  }

  void removeIfClosed(TrackedOrder order) {
    if (order.openChangeCount == 0 && order.quantity <= 0) {
      orders.remove(order.getClientOrderId(), order);
    }
  }

  void addProvisionalFill(long positionChange) {
    provisionalPosition += positionChange;
  }

  void addFinalFill(long positionChange) {
    finalPosition += positionChange;
  }
}

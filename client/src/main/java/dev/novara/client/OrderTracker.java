package dev.novara.client;

import dev.novara.protocol.feed.OpenOrders;
import java.util.Comparator;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * One firm's resting orders and position, from {@link TradingSession#getTracker}. A position is the
 * quantity bought minus the quantity sold.
 */
public final class OrderTracker {
  /**
   * The newest order of each id. It stays without quantity while a revocation can bring it back.
   */
  private final Map<Long, TrackedOrder> orders = new LinkedHashMap<>();

  /** The step of the queried page that ends at each id. */
  private final NavigableMap<Long, Long> pageSteps = new TreeMap<>();

  /** The placeholders that have been replaced. */
  private final Set<TrackedOrder> awaitedPlaceholders = new HashSet<>();

  private long provisionalPosition;
  private long finalPosition;
  private long lastOrderId;
  private long orderCount;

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
    return orders.values().stream()
        .filter(TrackedOrder::isOpen)
        .sorted(Comparator.comparingLong(order -> order.creationIndex))
        .toList();
  }

  /** Returns the resting order with {@code clientOrderId}, or null. */
  public @Nullable TrackedOrder findOpenOrder(long clientOrderId) {
    TrackedOrder order = orders.get(clientOrderId);
    return order != null && order.isOpen() ? order : null;
  }

  /** Returns a client order id above all that the firm is known to have used, and reserves it. */
  public long takeNextOrderId() {
    lastOrderId = Math.incrementExact(lastOrderId);
    return lastOrderId;
  }

  void recordUsedId(long clientOrderId) {
    lastOrderId = Math.max(lastOrderId, clientOrderId);
  }

  /** Replaces the orders with those of {@code pages}. No open change may refer to an order. */
  void loadOrders(List<OpenOrders> pages) {
    orders.clear();
    pageSteps.clear();
    for (OpenOrders page : pages) {
      for (OpenOrders.Order order : page.orders()) {
        Side side = Side.fromFlags(order.side());
        addOrder(order.clientOrderId(), side, order.price(), page.step() + 1).quantity =
            order.quantity();
      }
      recordUsedId(page.lastOrderId());
      pageSteps.put(
          page.hasMore() ? page.orders().getLast().clientOrderId() : Long.MAX_VALUE, page.step());
    }
  }

  /** Applies a final request of another program, as far as the queried pages lack it. */
  void applyForeignRequest(RefilledRequest request) {
    recordUsedId(request.orderId());
    TrackedOrder target = findOrder(request.targetId(), request.step());
    if (target != null) {
      target.quantity -= request.removedQuantity();
      removeIfClosed(target);
    }
    Map.Entry<Long, Long> page = pageSteps.ceilingEntry(request.orderId());
    if (request.createsOrder() && page != null && request.step() > page.getValue()) {
      TrackedOrder order =
          addOrder(request.orderId(), request.side(), request.price(), request.step());
      order.quantity = request.restingQuantity();
      order.awaitsCompletion = request.isPending();
      TrackedOrder previous = order.previous;
      if (previous != null && previous.isPlaceholder) {
        previous.setSide(request.side());
        removeOrder(previous);
        moveChanges(previous, order);
      }
    }
  }

  /**
   * Returns the target of a response. A response can overtake the feed's record of another
   * program's order, so an unknown target gets a placeholder until that record or the outcome.
   */
  TrackedOrder findOrAddTarget(long targetId) {
    TrackedOrder target = orders.get(targetId);
    if (target == null) {
      target = addOrder(targetId, Side.BUY, 0, Long.MAX_VALUE);
      target.isPlaceholder = true;
    }
    return target;
  }

  /** Makes {@code order} take its side from {@code target} once that is known. */
  void inheritSide(TrackedOrder order, TrackedOrder target) {
    order.sideSource = target.findPlaceholder();
    if (order.sideSource != null) {
      awaitedPlaceholders.add(order.sideSource);
    }
  }

  /** Returns true while an order is hidden, because the feed has yet to deliver its side. */
  boolean hasUnknownSide() {
    return !awaitedPlaceholders.isEmpty();
  }

  /** Adds an order without quantity. It hides one whose id was revoked or reset. */
  TrackedOrder addOrder(long clientOrderId, Side side, int price, long firstEventStep) {
    var order = new TrackedOrder(clientOrderId, side, price, firstEventStep, orderCount++);
    order.previous = orders.put(clientOrderId, order);
    return order;
  }

  /** Returns the order that a response or an event of {@code step} can change, or null. */
  @Nullable TrackedOrder findOrder(long clientOrderId, long step) {
    TrackedOrder order = orders.get(clientOrderId);
    while (order != null && step < order.firstEventStep) {
      order = order.previous;
    }
    return order;
  }

  /**
   * Removes an order whose request was revoked. What the next epoch did to its id concerned the
   * previous order, and the other changes are about to be reverted, so that one takes them all.
   */
  void revokeOrder(TrackedOrder order) {
    TrackedOrder previous = order.previous;
    removeOrder(order);
    if (previous != null) {
      moveChanges(order, previous);
      removeIfClosed(previous);
    }
  }

  private static void moveChanges(TrackedOrder source, TrackedOrder target) {
    target.quantity += source.quantity;
    target.openChangeCount += source.openChangeCount;
    source.replacement = target;
  }

  void removeIfClosed(TrackedOrder order) {
    if (order.openChangeCount == 0 && order.quantity <= 0 && !order.awaitsCompletion) {
      removeOrder(order);
    }
  }

  @SuppressWarnings("ReferenceEquality") // Each order is one object.
  private void removeOrder(TrackedOrder order) {
    order.isPlaceholder = false;
    awaitedPlaceholders.remove(order);
    TrackedOrder newer = orders.get(order.getClientOrderId());
    if (newer == order) {
      orders.compute(order.getClientOrderId(), (_, _) -> order.previous);
      return;
    }
    while (newer != null && newer.previous != order) {
      newer = newer.previous;
    }
    if (newer != null) {
      newer.previous = order.previous;
    }
  }

  void addProvisionalFill(long positionChange) {
    provisionalPosition += positionChange;
  }

  void addFinalFill(long positionChange) {
    finalPosition += positionChange;
  }
}

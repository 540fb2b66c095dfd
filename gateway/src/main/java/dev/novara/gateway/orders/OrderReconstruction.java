package dev.novara.gateway.orders;

import dev.novara.client.EventKind;
import dev.novara.gateway.orders.FinalStep.Event;
import dev.novara.gateway.orders.FinalStep.Result;
import dev.novara.protocol.ControlKind;
import dev.novara.protocol.feed.OpenOrders;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;

/**
 * Derives one firm's resting orders at a marker from the steps around it. An order that precedes
 * those steps gets the quantity that a later query found, plus what was removed in between.
 */
public final class OrderReconstruction {
  private final long markerStep;
  private final List<OpenOrders> pages;
  private final TreeMap<Long, Long> queryStepsByLastOrderId = new TreeMap<>();
  private final Map<Long, Order> replayedOrdersById = new HashMap<>();
  private final Map<Long, Integer> markerQuantitiesById = new HashMap<>();
  private final Set<Long> laterOrderIds = new HashSet<>();

  /** Whether a reset of ids has followed the marker. Later orders can have the same ids. */
  private boolean hasLaterReset;

  /** {@code pages} are all of the firm's open orders, at steps from {@code markerStep} on. */
  public OrderReconstruction(long markerStep, List<OpenOrders> pages) {
    this.markerStep = markerStep;
    this.pages = pages;
    for (OpenOrders page : pages) {
      queryStepsByLastOrderId.put(
          page.hasMore() ? page.orders().getLast().clientOrderId() : Long.MAX_VALUE, page.step());
      page.orders()
          .forEach(order -> markerQuantitiesById.put(order.clientOrderId(), order.quantity()));
    }
  }

  /** Takes the firm's steps in order, from the marker or earlier through the last page's step. */
  public void addStep(FinalStep step) {
    if (hasLaterReset) {
      return;
    }
    if (step.control == ControlKind.RESET_IDS && step.step > markerStep) {
      hasLaterReset = true;
      removeQueriedOrders(step.step);
    }
    Result result = step.result;
    boolean entersOrder = result != null && result.entersOrder();
    if (result != null && result.hasTarget()) {
      removeQuantity(step, result.targetId(), result.getRemovedQuantity(), 0);
    }
    if (result != null && entersOrder) {
      if (step.step > markerStep) {
        laterOrderIds.add(result.id());
      } else {
        replayedOrdersById.put(result.id(), Order.createForeign(result));
      }
    }
    for (Event event : step.events) {
      int fillPrice = event.kind() == EventKind.CANCEL ? 0 : event.price();
      removeQuantity(step, event.bookOrderId(), event.quantity(), fillPrice);
    }
    if (result != null && entersOrder && !step.isOrderResting && step.step <= markerStep) {
      replayedOrdersById.remove(result.id());
    }
  }

  /** Returns a new map of the orders that rested at the marker, by their ids. */
  public Map<Long, Order> getOrders() {
    Map<Long, Order> ordersById = new HashMap<>(replayedOrdersById);
    markerQuantitiesById.forEach(
        (id, quantity) -> {
          if (quantity > 0 && !laterOrderIds.contains(id)) {
            ordersById.putIfAbsent(id, Order.createForeign(id, quantity));
          }
        });
    return ordersById;
  }

  /** A reset cancels every order, so the pages from {@code resetStep} on have only later ones. */
  private void removeQueriedOrders(long resetStep) {
    pages.stream()
        .filter(page -> page.step() >= resetStep)
        .flatMap(page -> page.orders().stream())
        .forEach(
            order ->
                markerQuantitiesById.merge(order.clientOrderId(), -order.quantity(), Integer::sum));
  }

  /** {@code fillPrice} is 0 if {@code quantity} did not trade. */
  private void removeQuantity(FinalStep step, long id, int quantity, int fillPrice) {
    if (step.step > markerStep) {
      var queryStep = queryStepsByLastOrderId.ceilingEntry(id);
      if (queryStep != null && step.step <= queryStep.getValue()) {
        markerQuantitiesById.merge(id, quantity, Integer::sum);
      }
      return;
    }
    Order order = replayedOrdersById.get(id);
    if (order == null) {
      return;
    }
    if (fillPrice == 0) {
      order.quantity -= quantity;
    } else {
      order.addFill(fillPrice, quantity);
    }
    if (order.isDone()) {
      replayedOrdersById.remove(id);
    }
  }
}

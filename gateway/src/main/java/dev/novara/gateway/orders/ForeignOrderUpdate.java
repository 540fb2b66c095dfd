package dev.novara.gateway.orders;

import dev.novara.gateway.store.Store;
import dev.novara.gateway.store.Table;
import java.util.Iterator;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Replaces the stored orders of a firm's other programs, one page at a time, so that the thread's
 * other firms do not wait. No step may be reported until it is complete.
 */
public final class ForeignOrderUpdate {
  private final Store store;
  private final OrderTable orders;

  /** The resting orders that no stored one was found to equal, by their ids. */
  private final Map<Long, Order> missingOrders;

  private long nextStoredId;

  /** It is null until all stored orders are compared. */
  private @Nullable Iterator<Order> unsavedOrders;

  /** It modifies {@code restingOrders}, and ignores those that are open FIX orders. */
  public ForeignOrderUpdate(Store store, OrderTable orders, Map<Long, Order> restingOrders) {
    this.store = store;
    this.orders = orders;
    missingOrders = restingOrders;
  }

  /** Compares or stores one page of orders, and returns whether the update is complete. */
  public boolean storePage() {
    int count = unsavedOrders == null ? compareStoredPage() : 0;
    if (unsavedOrders == null) {
      return false;
    }
    for (; count < OpenOrderIndex.PAGE_ORDER_COUNT && unsavedOrders.hasNext(); count++) {
      Order order = unsavedOrders.next();
      Order own = orders.findOpenOrder(order.bookOrderId);
      if (own == null || !own.isAccepted) {
        orders.saveOrder(order);
      }
    }
    return !unsavedOrders.hasNext();
  }

  /** Returns the count of compared orders. An unchanged one stays, because it has its fills. */
  private int compareStoredPage() {
    Store.ValuePage<Order> page =
        store.listPage(
            Table.FOREIGN_ORDER, nextStoredId, OpenOrderIndex.PAGE_ORDER_COUNT, Order.class);
    for (Order stored : page.values()) {
      Order resting = missingOrders.get(stored.bookOrderId);
      if (resting == null) {
        store.deleteValue(Table.FOREIGN_ORDER, stored.bookOrderId);
      } else if (resting.getLeavesQuantity() == stored.getLeavesQuantity()) {
        missingOrders.remove(stored.bookOrderId);
      }
    }
    nextStoredId = page.nextNumber();
    if (nextStoredId == 0) {
      unsavedOrders = missingOrders.values().iterator();
    }
    return page.values().size();
  }
}

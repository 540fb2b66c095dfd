package dev.novara.gateway;

import dev.novara.gateway.Store.Counter;
import dev.novara.gateway.Store.Table;
import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** One firm's open orders, and its latest retired ClOrdIDs with their completed orders. */
final class OrderTable {
  /** How many retired ClOrdIDs are kept for status requests and duplicate detection. */
  static final int RETAINED_ID_COUNT = 100_000;

  private final Store store;
  private final int firm;
  private final Map<Long, Order> ordersByBookId = new HashMap<>();
  private final Map<String, Order> ordersByClOrdId = new HashMap<>();
  private final Counter retiredIdCount;
  private final Counter retiredIdCountAtReset;

  /** The ClOrdID that was retired as number {@code index}. */
  private record RetiredId(long index, @Nullable Order order) {}

  OrderTable(Store store, int firm) {
    this.store = store;
    this.firm = firm;
    retiredIdCount = store.loadCounter(firm, "retired_id_count", 0);
    retiredIdCountAtReset = store.loadCounter(firm, "retired_id_count_at_reset", 0);
    store.listValues(Table.OPEN_ORDER, firm, Order.class).forEach(this::indexOrder);
  }

  @Nullable Order findOpenOrder(long bookOrderId) {
    return ordersByBookId.get(bookOrderId);
  }

  /** Returns the open or completed order whose latest ClOrdID is {@code clOrdId}, or null. */
  @Nullable Order findOrder(String clOrdId) {
    Order order = ordersByClOrdId.get(clOrdId);
    if (order != null) {
      return order;
    }
    RetiredId retiredId = findRetiredId(clOrdId);
    return retiredId == null ? null : retiredId.order;
  }

  boolean isIdUsed(String clOrdId) {
    RetiredId retiredId = findRetiredId(clOrdId);
    return ordersByClOrdId.containsKey(clOrdId)
        || (retiredId != null && retiredId.index >= retiredIdCountAtReset.getValue());
  }

  /** Allows the ClOrdIDs that are retired by now to be used again. */
  void releaseRetiredIds() {
    retiredIdCountAtReset.setValue(retiredIdCount.getValue());
  }

  /** Stores a new or changed order. A completed one leaves the open orders. */
  void saveOrder(Order order) {
    if (order.isDone()) {
      removeOrder(order);
      retireId(order.clOrdId, order);
    } else {
      indexOrder(order);
      store.putValue(Table.OPEN_ORDER, firm, order.orderId, order);
    }
  }

  /** Forgets an order. Its ids may then change, before it is saved again. */
  void removeOrder(Order order) {
    ordersByBookId.remove(order.bookOrderId, order);
    ordersByClOrdId.remove(order.clOrdId, order);
    store.deleteValue(Table.OPEN_ORDER, firm, order.orderId);
  }

  /** Marks {@code clOrdId} as used. {@code order} is the completed order that it names, or null. */
  void retireId(String clOrdId, @Nullable Order order) {
    long index = retiredIdCount.getAndIncrement();
    long ringIndex = index % RETAINED_ID_COUNT;
    if (index >= RETAINED_ID_COUNT) {
      String oldestId = store.findValue(Table.HISTORY_RING, firm, ringIndex, String.class);
      RetiredId oldest = oldestId == null ? null : findRetiredId(oldestId);
      if (oldestId != null && oldest != null && oldest.index == index - RETAINED_ID_COUNT) {
        store.deleteValue(Table.HISTORY, firm, oldestId);
      }
    }
    store.putValue(Table.HISTORY_RING, firm, ringIndex, clOrdId);
    store.putValue(Table.HISTORY, firm, clOrdId, new RetiredId(index, order));
  }

  private @Nullable RetiredId findRetiredId(String clOrdId) {
    return store.findValue(Table.HISTORY, firm, clOrdId, RetiredId.class);
  }

  private void indexOrder(Order order) {
    ordersByBookId.put(order.bookOrderId, order);
    ordersByClOrdId.put(order.clOrdId, order);
  }
}

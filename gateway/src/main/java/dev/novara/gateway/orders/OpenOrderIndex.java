package dev.novara.gateway.orders;

import dev.novara.gateway.store.Json;
import dev.novara.gateway.store.Store;
import dev.novara.gateway.store.Table;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Set;

/** One firm's open orders in memory. They are loaded in pages, so that other firms do not wait. */
public final class OpenOrderIndex {
  /** A page takes about 4 ms. */
  public static final int PAGE_ORDER_COUNT = 1024;

  /** Its order is nearly that of the ids, so a sort by id takes linear time. */
  final Map<Long, Order> ordersById = new LinkedHashMap<>();

  final Map<Long, Order> ordersByBookId = new HashMap<>();
  final Map<String, Order> ordersByClOrdId = new HashMap<>();
  final Set<Long> upgradedOrderIds = new HashSet<>();
  private long nextOrderId;
  private boolean isLoaded;

  /** Returns whether all orders are loaded. {@code state} must not change between the calls. */
  public boolean loadNextPage(Store.FinalState state) {
    if (!isLoaded) {
      Store.Page page = state.listPage(Table.OPEN_ORDER, nextOrderId, PAGE_ORDER_COUNT);
      page.entries().values().forEach(bytes -> addOrder(Json.decodeValue(bytes, Order.class)));
      nextOrderId = page.nextNumber();
      isLoaded = page.isLast();
    }
    return isLoaded;
  }

  public boolean isEmpty() {
    return ordersById.isEmpty();
  }

  void addOrder(Order order) {
    ordersById.put(order.orderId, order);
    ordersByBookId.put(order.bookOrderId, order);
    ordersByClOrdId.put(order.clOrdId, order);
    if (order.isUpgraded()) {
      upgradedOrderIds.add(order.orderId);
    }
  }

  void removeOrder(Order order) {
    ordersById.remove(order.orderId, order);
    upgradedOrderIds.remove(order.orderId);
    ordersByBookId.remove(order.bookOrderId, order);
    ordersByClOrdId.remove(order.clOrdId, order);
  }
}

package dev.novara.gateway.orders;

import com.fasterxml.jackson.annotation.JsonInclude;
import dev.novara.gateway.store.Store;
import dev.novara.gateway.store.Store.Counter;
import dev.novara.gateway.store.Table;
import java.util.Collection;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** One firm's open orders, and its latest retired ClOrdIDs with the orders that they name. */
public final class OrderTable {
  /** How many retired ClOrdIDs are kept for status requests and duplicate detection. */
  static final int RETAINED_ID_COUNT = 1_000_000;

  /** That count before store version 5. The ids that such a store had retained stay for ever. */
  private static final int OLD_RETAINED_ID_COUNT = 100_000;

  /**
   * With an OrderID, it is the key of an order that completed with aliases or pending requests. No
   * ClOrdID has it.
   */
  private static final String ORDER_ID_PREFIX = "\u0001";

  private final Store store;

  private final OpenOrderIndex openOrders;
  private final Counter retiredIdCount;
  private final Counter retiredIdCountAtReset;
  private final Counter retiredIdCountAtPreviousReset;

  /** Whether a resend since the last reset can be a new request with a released ClOrdID. */
  private final Counter possibleReuseFlag;

  private final Counter forgottenIdFlag;

  /**
   * The ClOrdID that was retired as number {@code index}.
   *
   * @param order the completed order that it names, or null
   * @param orderId the order that it names if that was open, or 0
   * @param isRejected whether its request was rejected, so that it can be used again
   */
  @JsonInclude(JsonInclude.Include.NON_DEFAULT)
  private record RetiredId(long index, @Nullable Order order, long orderId, boolean isRejected) {}

  /** {@code openOrders} must have all open orders of {@code store}. */
  public OrderTable(Store store, OpenOrderIndex openOrders) {
    this.store = store;
    this.openOrders = openOrders;
    retiredIdCount = store.loadCounter("retired_id_count", 0);
    retiredIdCountAtReset = store.loadCounter("retired_id_count_at_reset", 0);
    retiredIdCountAtPreviousReset =
        store.loadCounter("retired_id_count_at_previous_reset", retiredIdCountAtReset.getValue());
    possibleReuseFlag = store.loadCounter("has_possible_reuse", 0);
    boolean hasForgottenIds = retiredIdCount.getValue() > OLD_RETAINED_ID_COUNT;
    forgottenIdFlag = store.loadCounter("has_forgotten_ids", hasForgottenIds ? 1 : 0);
  }

  public Collection<Order> getOpenOrders() {
    return openOrders.ordersById.values();
  }

  /** Returns the open orders that an earlier release stored, by ascending id. */
  List<Order> listUpgradedOrders() {
    return openOrders.upgradedOrderIds.stream()
        .sorted()
        .map(id -> Objects.requireNonNull(openOrders.ordersById.get(id)))
        .filter(Order::isUpgraded)
        .toList();
  }

  public boolean hasUpgradedOrders() {
    return !openOrders.upgradedOrderIds.isEmpty();
  }

  @Nullable Order findOpenOrder(long bookOrderId) {
    return openOrders.ordersByBookId.get(bookOrderId);
  }

  @Nullable Order findForeignOrder(long bookOrderId) {
    return store.findValue(Table.FOREIGN_ORDER, bookOrderId, Order.class);
  }

  /** Returns the order that {@code request} concerns if it is open, or null. */
  public @Nullable Order findOpenOrder(LaneRequest request) {
    return request.orderId() == 0
        ? findOpenOrder(request.bookOrderId())
        : openOrders.ordersById.get(request.orderId());
  }

  /** Returns the open or completed order whose chain has {@code clOrdId}, or null. */
  @Nullable Order findOrder(String clOrdId) {
    Order order = openOrders.ordersByClOrdId.get(clOrdId);
    RetiredId retiredId = order == null ? findRetiredId(clOrdId) : null;
    if (retiredId == null) {
      return order;
    }
    if (retiredId.orderId == 0) {
      return retiredId.order;
    }
    order = openOrders.ordersById.get(retiredId.orderId);
    return order == null ? findCompletedOrder(retiredId.orderId) : order;
  }

  /** Returns null unless the order had aliases or pending requests when it completed. */
  @Nullable Order findCompletedOrder(long orderId) {
    return findOrder(ORDER_ID_PREFIX + orderId);
  }

  /** Returns whether an order or an executed request has {@code clOrdId}. */
  boolean isIdUsed(String clOrdId, boolean includesIdsBeforeReset) {
    if (openOrders.ordersByClOrdId.containsKey(clOrdId)) {
      return true;
    }
    RetiredId retiredId = findRetiredId(clOrdId);
    return retiredId != null
        && !retiredId.isRejected
        && (includesIdsBeforeReset || retiredId.index >= retiredIdCountAtReset.getValue());
  }

  /** Returns whether {@code clOrdId} is unknown, and an executed request may have had it. */
  boolean mayBeForgottenId(String clOrdId) {
    return forgottenIdFlag.getValue() != 0
        && !openOrders.ordersByClOrdId.containsKey(clOrdId)
        && findRetiredId(clOrdId) == null;
  }

  public void markForgottenIds() {
    forgottenIdFlag.setValue(1);
  }

  /** Ends the earlier meaning of a {@code clOrdId} that a new request may use, and does. */
  void reuseId(String clOrdId) {
    if (findRetiredId(clOrdId) != null) {
      store.deleteValue(Table.HISTORY, clOrdId);
    }
  }

  /** Returns whether {@code clOrdId} was used by a request whose order, if any, is not recorded. */
  boolean isUnlinkedId(String clOrdId) {
    RetiredId retiredId = findRetiredId(clOrdId);
    return retiredId != null && retiredId.order == null && retiredId.orderId == 0;
  }

  /**
   * Lets {@code clOrdId} name the order {@code orderId}, if the id is unlinked and that is open.
   */
  void linkEarlierId(String clOrdId, long orderId) {
    Order order = openOrders.ordersById.get(orderId);
    if (order != null && isUnlinkedId(clOrdId)) {
      long index = Objects.requireNonNull(findRetiredId(clOrdId)).index;
      store.putValue(Table.HISTORY, clOrdId, new RetiredId(index, null, orderId, false));
      order.hasAliases = true;
      saveOrder(order);
    }
  }

  /** Allows the ClOrdIDs that are retired by now to be used again. */
  public void releaseRetiredIds() {
    retiredIdCountAtPreviousReset.setValue(retiredIdCountAtReset.getValue());
    retiredIdCountAtReset.setValue(retiredIdCount.getValue());
    possibleReuseFlag.setValue(0);
  }

  public void markPossibleReuse() {
    possibleReuseFlag.setValue(1);
  }

  /**
   * Returns whether a request that used the released {@code clOrdId} again can have been lost, in a
   * later reset or in a gap, or can be this one.
   */
  boolean mayHaveLostReuse(String clOrdId, RequestOrigin origin) {
    return Objects.requireNonNull(findRetiredId(clOrdId)).index
            < retiredIdCountAtPreviousReset.getValue()
        || origin == RequestOrigin.MAYBE_AFTER_RESET
        || (origin == RequestOrigin.CREATED_BEFORE_RESET && possibleReuseFlag.getValue() != 0);
  }

  /** Stores a new or changed order. A completed one leaves the open orders. */
  public void saveOrder(Order order) {
    if (order.isForeign() && order.isDone()) {
      store.deleteValue(Table.FOREIGN_ORDER, order.bookOrderId);
    } else if (order.isForeign()) {
      store.putValue(Table.FOREIGN_ORDER, order.bookOrderId, order);
    } else if (order.isDone()) {
      removeOrder(order);
      retireId(order.clOrdId, order);
      if (order.hasAliases || order.hasPendingCancel || order.replacementBookOrderId != 0) {
        retireId(ORDER_ID_PREFIX + order.orderId, order);
      }
    } else {
      openOrders.addOrder(order);
      store.putValue(Table.OPEN_ORDER, order.orderId, order);
    }
  }

  /** Forgets an order. Its ids may then change, before it is saved again. */
  void removeOrder(Order order) {
    openOrders.removeOrder(order);
    store.deleteValue(Table.OPEN_ORDER, order.orderId);
  }

  /** Marks {@code clOrdId} as used, by a request for {@code order} or for none. */
  void retireId(String clOrdId, @Nullable Order order) {
    addRetiredId(clOrdId, order, false);
  }

  /** Lets the ClOrdID of a rejected request name its order, since a firm may chain on it. */
  void addRejectedId(String clOrdId, Order order) {
    if (!isIdUsed(clOrdId, false)) {
      addRetiredId(clOrdId, order, true);
      // A completed order's own ClOrdID may have been released or used again.
      if (!order.isDone()) {
        saveOrder(order);
      }
    }
  }

  private void addRetiredId(String clOrdId, @Nullable Order order, boolean isRejected) {
    long index = retiredIdCount.getAndIncrement();
    long ringIndex = index % RETAINED_ID_COUNT;
    if (index >= RETAINED_ID_COUNT) {
      markForgottenIds();
      String oldestId = store.findValue(Table.HISTORY_RING, ringIndex, String.class);
      RetiredId oldest = oldestId == null ? null : findRetiredId(oldestId);
      if (oldestId != null && oldest != null && oldest.index == index - RETAINED_ID_COUNT) {
        store.deleteValue(Table.HISTORY, oldestId);
      }
    }
    store.putValue(Table.HISTORY_RING, ringIndex, clOrdId);
    if (order == null || order.isDone()) {
      store.putValue(Table.HISTORY, clOrdId, new RetiredId(index, order, 0, isRejected));
    } else {
      order.hasAliases = true;
      store.putValue(Table.HISTORY, clOrdId, new RetiredId(index, null, order.orderId, isRejected));
    }
  }

  private @Nullable RetiredId findRetiredId(String clOrdId) {
    return store.findValue(Table.HISTORY, clOrdId, RetiredId.class);
  }
}

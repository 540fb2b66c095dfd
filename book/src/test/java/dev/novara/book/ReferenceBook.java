package dev.novara.book;

import static dev.novara.protocol.OrderFlags.BUY;
import static dev.novara.protocol.OrderFlags.SELF_TRADE_PREVENTION;
import static dev.novara.protocol.OrderFlags.SELL;

import dev.novara.book.StepResult.Event;
import dev.novara.protocol.ControlKind;
import dev.novara.protocol.EventBatch;
import dev.novara.protocol.OrderFlags;
import dev.novara.protocol.OrderType;
import dev.novara.protocol.ResultCode;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;

/** The matching rules on one list of orders in arrival order. */
class ReferenceBook {
  private final int capacity;
  private List<RestingOrder> orders = new ArrayList<>();
  private Map<Integer, Long> lastIds = new HashMap<>();
  private Set<List<Long>> dayOrderNames = new HashSet<>();
  private long lastStep;
  private List<RestingOrder> committedOrders = List.of();
  private Map<Integer, Long> committedLastIds = Map.of();
  private Set<List<Long>> committedDayOrderNames = Set.of();
  private long committedStep;
  private ReferenceControls controls = new ReferenceControls();
  private ReferenceControls committedControls = controls.copy();

  ReferenceBook(int capacity) {
    this.capacity = capacity;
  }

  void commit() {
    committedOrders = List.copyOf(orders);
    committedLastIds = Map.copyOf(lastIds);
    committedDayOrderNames = Set.copyOf(dayOrderNames);
    committedStep = lastStep;
    committedControls = controls.copy();
  }

  void rollback() {
    orders = new ArrayList<>(committedOrders);
    lastIds = new HashMap<>(committedLastIds);
    dayOrderNames = new HashSet<>(committedDayOrderNames);
    lastStep = committedStep;
    controls = committedControls.copy();
  }

  ReferenceControls getControls() {
    return controls;
  }

  List<RestingOrder> getOrders() {
    return orders;
  }

  long getLastStep() {
    return lastStep;
  }

  long getLastId(int firm) {
    return lastIds.getOrDefault(firm, 0L);
  }

  List<RestingOrder> getOpenOrders(int firm) {
    return orders.stream().filter(order -> order.firm() == firm).toList();
  }

  List<PriceLevel> getDepth(int side) {
    TreeMap<Integer, Long> totals = new TreeMap<>();
    orders.stream()
        .filter(order -> order.side() == side)
        .forEach(order -> totals.merge(order.price(), (long) order.quantity(), Long::sum));
    return (side == BUY ? totals.descendingMap() : totals)
        .entrySet().stream()
            .map(entry -> new PriceLevel(entry.getKey(), entry.getValue()))
            .toList();
  }

  /** Returns the orders that an order with these parameters crosses, in priority order. */
  List<RestingOrder> getCrossedOrders(int side, int price) {
    return orders.stream()
        .filter(order -> order.side() != side)
        .filter(order -> side == BUY ? order.price() <= price : order.price() >= price)
        .sorted(Comparator.comparingInt(order -> side == BUY ? order.price() : -order.price()))
        .toList();
  }

  StepResult apply(Step step) {
    lastStep++;
    int type = step.type();
    if (type == OrderType.MALFORMED) {
      return createResult(step.quantity(), 0);
    }
    if (type == OrderType.CONTROL) {
      return applyControl(step);
    }
    if (!controls.firms.contains(step.firm())) {
      return createResult(ResultCode.INVALID_FIRM, 0);
    }
    if (type == OrderType.DISCONNECT_CANCEL) {
      return cancelAll(step.firm(), 0);
    }
    if (step.id() <= getLastId(step.firm())) {
      return createResult(ResultCode.DUPLICATE_ID, getLastId(step.firm()));
    }
    lastIds.put(step.firm(), step.id());
    if (type == OrderType.MASS_CANCEL) {
      return cancelAll(step.firm(), step.id());
    }
    if (step.price() < 1
        && !List.of(OrderType.MARKET, OrderType.CANCEL, OrderType.REDUCE).contains(type)) {
      return createResult(ResultCode.INVALID_PRICE, 0);
    }
    if (step.quantity() < 1 && type != OrderType.CANCEL) {
      return createResult(ResultCode.INVALID_QUANTITY, 0);
    }
    if (!List.of(OrderType.CANCEL, OrderType.REDUCE, OrderType.REPLACE).contains(type)) {
      int rejection = checkOrder(step, step.flags() & SELL);
      boolean isDayOrder = (step.flags() & OrderFlags.DAY) != 0;
      return rejection != 0
          ? createResult(rejection, 0)
          : match(step, step.flags() & SELL, isDayOrder);
    }
    for (RestingOrder target : getOpenOrders(step.firm())) {
      if (target.clientOrderId() == step.targetId()) {
        if (type == OrderType.REPLACE) {
          if ((step.flags() & OrderFlags.KEEP_QUANTITY) != 0) {
            step = step.withQuantity(Math.min(step.quantity(), target.quantity()));
          }
          int rejection = checkOrder(step, target.side());
          if (rejection != 0) {
            return createResult(rejection, 0);
          }
        }
        int limit = type == OrderType.REDUCE ? step.quantity() : Integer.MAX_VALUE;
        boolean isDayOrder = dayOrderNames.contains(getName(target));
        long removed = takeQuantity(target, limit).quantity();
        StepResult result =
            type == OrderType.REPLACE
                ? match(step, target.side(), isDayOrder)
                : createResult(ResultCode.ACCEPTED, 0);
        return new StepResult(
            result.code(), result.detail() | removed << 32, target.price(), result.events());
      }
    }
    return createResult(ResultCode.UNKNOWN_ORDER, 0);
  }

  private StepResult applyControl(Step step) {
    int code = controls.applyControl(step, lastStep);
    ControlKind kind = code == ResultCode.ACCEPTED ? ControlKind.findByCode(step.price()) : null;
    if (kind == ControlKind.RESET_IDS) {
      lastIds.remove(step.firm());
    }
    if (kind == ControlKind.CLOSE) {
      return cancelOrders(
          orders.stream()
              .filter(order -> dayOrderNames.contains(getName(order)))
              .sorted(Comparator.comparingInt(RestingOrder::firm))
              .toList(),
          0);
    }
    return kind != null && kind.cancelsOrders() ? cancelAll(step.firm(), 0) : createResult(code, 0);
  }

  private int checkOrder(Step step, int side) {
    List<RestingOrder> makers = getCrossedOrders(side, side == BUY ? Integer.MAX_VALUE : 1);
    int rejection = controls.checkOrder(step, side, makers, orders, capacity);
    boolean isPostOnly =
        step.type() == OrderType.POST_ONLY
            || (step.type() == OrderType.REPLACE && (step.flags() & OrderFlags.POST_ONLY) != 0);
    return rejection == 0 && isPostOnly && !getCrossedOrders(side, step.price()).isEmpty()
        ? ResultCode.WOULD_CROSS
        : rejection;
  }

  private StepResult match(Step step, int side, boolean isDayOrder) {
    int type = step.type();
    int price = type != OrderType.MARKET ? step.price() : side == BUY ? Integer.MAX_VALUE : 1;
    List<RestingOrder> makers = getCrossedOrders(side, price);
    if (type == OrderType.MARKET && !makers.isEmpty()) {
      int bestPrice = makers.getFirst().price();
      makers =
          makers.stream()
              .filter(maker -> controls.mayMarketOrderTrade(side, maker.price(), bestPrice))
              .toList();
    }
    if (type == OrderType.FOK && getTradableQuantity(step, makers) < step.quantity()) {
      return createResult(ResultCode.ACCEPTED, 0);
    }
    List<Event> events = new ArrayList<>();
    int remaining = step.quantity();
    for (RestingOrder maker : makers) {
      boolean isPrevented = isPrevented(step, maker);
      RestingOrder taken = takeQuantity(maker, isPrevented ? Integer.MAX_VALUE : remaining);
      int kind = isPrevented ? EventBatch.CANCEL : EventBatch.TRADE;
      events.add(new Event(kind, lastStep, step.firm(), step.id(), taken));
      if (!isPrevented) {
        remaining -= taken.quantity();
        controls.recordTrade(taken.price());
      }
      if (remaining == 0) {
        return new StepResult(ResultCode.FILLED, step.quantity(), 0, events);
      }
    }
    if (type == OrderType.IOC || type == OrderType.MARKET) {
      return new StepResult(ResultCode.ACCEPTED, step.quantity() - remaining, 0, events);
    }
    if (orders.size() == capacity) {
      return createResult(ResultCode.BOOK_FULL, 0);
    }
    orders.add(new RestingOrder(step.firm(), step.id(), side, price, remaining));
    if (isDayOrder) {
      dayOrderNames.add(getName(orders.getLast()));
    }
    return new StepResult(ResultCode.RESTING, step.quantity() - remaining, 0, events);
  }

  static long getTradableQuantity(Step step, List<RestingOrder> makers) {
    return makers.stream()
        .filter(maker -> !isPrevented(step, maker))
        .mapToLong(RestingOrder::quantity)
        .sum();
  }

  private static boolean isPrevented(Step step, RestingOrder maker) {
    return (step.flags() & SELF_TRADE_PREVENTION) != 0 && maker.firm() == step.firm();
  }

  private static List<Long> getName(RestingOrder order) {
    return List.of((long) order.firm(), order.clientOrderId());
  }

  private StepResult cancelAll(int firm, long id) {
    return cancelOrders(getOpenOrders(firm), id);
  }

  private StepResult cancelOrders(List<RestingOrder> targets, long id) {
    List<Event> events = new ArrayList<>();
    for (RestingOrder order : targets) {
      takeQuantity(order, Integer.MAX_VALUE);
      events.add(new Event(EventBatch.CANCEL, lastStep, order.firm(), id, order));
    }
    return new StepResult(ResultCode.ACCEPTED, 0, 0, events);
  }

  /** Removes up to {@code limit} from the order, and returns the removed part. */
  private RestingOrder takeQuantity(RestingOrder order, int limit) {
    if (limit >= order.quantity()) {
      orders.remove(order);
      dayOrderNames.remove(getName(order));
      return order;
    }
    orders.set(orders.indexOf(order), copyWithQuantity(order, order.quantity() - limit));
    return copyWithQuantity(order, limit);
  }

  private static RestingOrder copyWithQuantity(RestingOrder order, int quantity) {
    return new RestingOrder(
        order.firm(), order.clientOrderId(), order.side(), order.price(), quantity);
  }

  private static StepResult createResult(int code, long detail) {
    return new StepResult(code, detail, 0, List.of());
  }
}

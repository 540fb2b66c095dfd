package dev.novara.audit.check;

import dev.novara.audit.check.LogStep.Event;
import dev.novara.audit.check.LogStep.Outcome;
import dev.novara.audit.check.ReferenceControls.Admission;
import dev.novara.audit.record.Request;
import dev.novara.protocol.ControlKind;
import dev.novara.protocol.ControlStep;
import dev.novara.protocol.OrderFlags;
import dev.novara.protocol.OrderType;
import dev.novara.protocol.ResultCode;
import dev.novara.protocol.feed.OpenOrders;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.SequencedSet;
import java.util.TreeMap;

/**
 * The documented matching rules on plain collections. It has no work budget, so nothing is pending.
 */
final class ReferenceBook {
  private static final class Order {
    final int firm;
    final long id;
    final int side;
    final int price;
    boolean isDayOrder;
    int quantity;

    Order(Request request, int side, int quantity, boolean isDayOrder) {
      this.isDayOrder = isDayOrder;
      firm = request.firm();
      id = request.orderId();
      price = request.price();
      this.side = side;
      this.quantity = quantity;
    }
  }

  /** The price levels of each side, best first. */
  private final List<NavigableMap<Integer, SequencedSet<Order>>> levelsBySide =
      List.of(new TreeMap<>(Comparator.<Integer>reverseOrder()), new TreeMap<>());

  private final Map<Integer, Map<Long, Order>> ordersByFirm = new TreeMap<>();
  private final Map<Integer, Long> lastIdByFirm = new HashMap<>();
  private final Map<Integer, Long> positionByFirm = new HashMap<>();
  private final ReferenceControls controls;
  private final ReferenceGrants grants = new ReferenceGrants();
  private final int capacity;
  private int orderCount;

  ReferenceBook(int capacity, int firmCount) {
    this.capacity = capacity;
    controls = new ReferenceControls(capacity, firmCount);
  }

  ReferenceControls getControls() {
    return controls;
  }

  ReferenceGrants getGrants() {
    return grants;
  }

  /** Returns the quantity bought minus the quantity sold. */
  long getPosition(int firm) {
    return positionByFirm.getOrDefault(firm, 0L);
  }

  long getLastId(int firm) {
    return lastIdByFirm.getOrDefault(firm, 0L);
  }

  List<OpenOrders.Order> getOpenOrders(int firm) {
    return getOrders(firm).values().stream()
        .map(order -> new OpenOrders.Order(order.id, order.side, order.price, order.quantity))
        .toList();
  }

  /** Returns the quantity that rests under {@code orderId}. */
  int getRestingQuantity(int firm, long orderId) {
    Order order = getOrders(firm).get(orderId);
    return order == null ? 0 : order.quantity;
  }

  Outcome apply(Request request) {
    int type = request.type();
    if (type == OrderType.MALFORMED) {
      return createRejection(request.quantity());
    }
    if (type == OrderType.CONTROL) {
      return applyControl(request);
    }
    if (type == OrderType.DISCONNECT_CANCEL) {
      return cancelAll(request);
    }
    if (request.orderId() <= getLastId(request.firm())) {
      return new Outcome(ResultCode.DUPLICATE_ID, getLastId(request.firm()), 0, List.of());
    }
    lastIdByFirm.put(request.firm(), request.orderId());
    if (type == OrderType.MASS_CANCEL) {
      return cancelAll(request);
    }
    boolean hasPrice =
        type != OrderType.MARKET && type != OrderType.CANCEL && type != OrderType.REDUCE;
    if (hasPrice && request.price() < 1) {
      return createRejection(ResultCode.INVALID_PRICE);
    }
    boolean setsDayFlag =
        type == OrderType.REDUCE && (request.flags() & OrderFlags.KEEP_QUANTITY) != 0;
    if (setsDayFlag
        ? request.quantity() != 0
        : type != OrderType.CANCEL && request.quantity() < 1) {
      return createRejection(ResultCode.INVALID_QUANTITY);
    }
    if (type != OrderType.CANCEL && type != OrderType.REDUCE && type != OrderType.REPLACE) {
      int side = request.flags() & OrderFlags.SELL;
      int code = findRejection(request, side, request.quantity());
      return code != ReferenceControls.NO_REJECTION
          ? createRejection(code)
          : match(request, side, request.quantity(), (request.flags() & OrderFlags.DAY) != 0);
    }
    Order target = getOrders(request.firm()).get(request.targetOrderId());
    if (target == null) {
      return createRejection(ResultCode.UNKNOWN_ORDER);
    }
    if (setsDayFlag) {
      target.isDayOrder = (request.flags() & OrderFlags.DAY) != 0;
      return new Outcome(ResultCode.ACCEPTED, 0, 0, List.of());
    }
    int newQuantity =
        (request.flags() & OrderFlags.KEEP_QUANTITY) != 0
            ? Math.min(request.quantity(), target.quantity)
            : request.quantity();
    if (type == OrderType.REPLACE) {
      int code = findRejection(request, target.side, newQuantity);
      if (code != ReferenceControls.NO_REJECTION) {
        return createRejection(code);
      }
    }
    int removed =
        type == OrderType.REDUCE ? Math.min(request.quantity(), target.quantity) : target.quantity;
    reduce(target, removed);
    Outcome rest =
        type == OrderType.REPLACE
            ? match(request, target.side, newQuantity, target.isDayOrder)
            : new Outcome(ResultCode.ACCEPTED, 0, 0, List.of());
    return new Outcome(
        rest.resultCode(), rest.detail() | (long) removed << 32, target.price, rest.events());
  }

  private Outcome applyControl(Request request) {
    ControlStep control = ReferenceControls.decodeControl(request);
    controls.applyControl(control);
    if (control.kind() == ControlKind.RESET_IDS) {
      lastIdByFirm.remove(control.firm());
    }
    return switch (control.kind()) {
      case SUSPEND_FIRM, CANCEL_ALL, RESET_IDS -> cancelAll(request);
      case CLOSE ->
          removeOrders(
              request,
              ordersByFirm.values().stream()
                  .flatMap(orders -> orders.values().stream())
                  .filter(order -> order.isDayOrder)
                  .toList());
      case GRANT_LANE, END_LANE_GRANT ->
          new Outcome(
              grants.applyControl(control) ? ResultCode.ACCEPTED : ResultCode.INVALID_QUANTITY,
              0,
              0,
              List.of());
      default -> new Outcome(ResultCode.ACCEPTED, 0, 0, List.of());
    };
  }

  /** Applies the controls, and then the rule of a post-only order or replace. */
  private int findRejection(Request request, int side, int quantity) {
    int firmOrderCount = getOrders(request.firm()).size();
    int code =
        controls.findRejection(
            new Admission(
                request,
                side,
                quantity,
                getBestPrice(1 - side),
                firmOrderCount,
                capacity - orderCount));
    boolean isPostOnly =
        request.type() == OrderType.POST_ONLY
            || OrderFlags.isPostOnlyReplace(request.type(), request.flags());
    return code == ReferenceControls.NO_REJECTION
            && isPostOnly
            && levelsBySide.get(1 - side).floorKey(request.price()) != null
        ? ResultCode.WOULD_CROSS
        : code;
  }

  private int getBestPrice(int side) {
    var levels = levelsBySide.get(side);
    return levels.isEmpty() ? ReferenceControls.NO_PRICE : levels.firstKey();
  }

  private Outcome match(Request request, int side, int orderQuantity, boolean isDayOrder) {
    int type = request.type();
    NavigableMap<Integer, SequencedSet<Order>> opposite = levelsBySide.get(1 - side);
    int limitPrice =
        type == OrderType.MARKET
            ? controls.getMarketLimitPrice(side, getBestPrice(1 - side))
            : request.price();
    var crossing = opposite.headMap(limitPrice, true);
    boolean canRest =
        type == OrderType.LIMIT || type == OrderType.POST_ONLY || type == OrderType.REPLACE;
    // An order that crosses and then rests has removed a maker, so the book has capacity.
    if (canRest && crossing.isEmpty() && orderCount == capacity) {
      return createRejection(ResultCode.BOOK_FULL);
    }
    if (type == OrderType.FOK && !canFill(request, crossing)) {
      return new Outcome(ResultCode.ACCEPTED, 0, 0, List.of());
    }
    List<Event> events = new ArrayList<>();
    int remaining = orderQuantity;
    while (remaining > 0 && !crossing.isEmpty()) {
      Order maker = crossing.firstEntry().getValue().getFirst();
      if (isPrevented(request, maker)) {
        events.add(consume(Event.REMOVAL, request, maker, maker.quantity));
      } else {
        int quantity = Math.min(remaining, maker.quantity);
        events.add(consume(Event.TRADE, request, maker, quantity));
        remaining -= quantity;
        controls.recordTrade(maker.price);
        long bought = side == OrderFlags.BUY ? quantity : -quantity;
        positionByFirm.merge(request.firm(), bought, Long::sum);
        positionByFirm.merge(maker.firm, -bought, Long::sum);
      }
    }
    int resultCode =
        remaining == 0 ? ResultCode.FILLED : canRest ? ResultCode.RESTING : ResultCode.ACCEPTED;
    if (resultCode == ResultCode.RESTING) {
      var order = new Order(request, side, remaining, isDayOrder);
      levelsBySide
          .get(side)
          .computeIfAbsent(order.price, price -> new LinkedHashSet<>())
          .add(order);
      getOrders(order.firm).put(order.id, order);
      orderCount++;
    }
    return new Outcome(resultCode, orderQuantity - remaining, 0, events);
  }

  private static boolean canFill(Request request, Map<Integer, SequencedSet<Order>> crossing) {
    long available = 0;
    for (SequencedSet<Order> level : crossing.values()) {
      for (Order maker : level) {
        available += isPrevented(request, maker) ? 0 : maker.quantity;
        if (available >= request.quantity()) {
          return true;
        }
      }
    }
    return false;
  }

  private static boolean isPrevented(Request request, Order maker) {
    return (request.flags() & OrderFlags.SELF_TRADE_PREVENTION) != 0
        && maker.firm == request.firm();
  }

  /** Removes the firm's orders by ascending id. */
  private Outcome cancelAll(Request request) {
    return removeOrders(request, List.copyOf(getOrders(request.firm()).values()));
  }

  private Outcome removeOrders(Request request, List<Order> orders) {
    List<Event> events = new ArrayList<>();
    for (Order order : orders) {
      // In a close, each removal names the order's own firm.
      var cause = new Request(order.firm, request.type(), 0, request.orderId(), 0, 0, 0);
      events.add(consume(Event.REMOVAL, cause, order, order.quantity));
    }
    return new Outcome(ResultCode.ACCEPTED, 0, 0, events);
  }

  private Event consume(int kind, Request taker, Order maker, int quantity) {
    reduce(maker, quantity);
    return new Event(
        kind,
        taker.firm(),
        taker.orderId(),
        maker.firm,
        maker.id,
        maker.side,
        maker.price,
        quantity);
  }

  private void reduce(Order order, int quantity) {
    order.quantity -= quantity;
    if (order.quantity == 0) {
      levelsBySide
          .get(order.side)
          .computeIfPresent(
              order.price,
              (price, level) -> {
                level.remove(order);
                return level.isEmpty() ? null : level;
              });
      getOrders(order.firm).remove(order.id);
      orderCount--;
    }
  }

  private Map<Long, Order> getOrders(int firm) {
    return ordersByFirm.computeIfAbsent(firm, key -> new TreeMap<>());
  }

  private static Outcome createRejection(int resultCode) {
    return new Outcome(resultCode, 0, 0, List.of());
  }
}

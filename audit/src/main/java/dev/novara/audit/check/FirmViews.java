package dev.novara.audit.check;

import dev.novara.audit.check.LaneChecker.Result;
import dev.novara.audit.record.Entry;
import dev.novara.audit.record.Entry.Kind;
import dev.novara.client.EventKind;
import dev.novara.protocol.OrderFlags;
import dev.novara.protocol.ResultCode;
import dev.novara.protocol.feed.OpenOrders.Order;
import java.util.Collection;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/** The positions and resting orders of one lane's firms, as its client sees them. */
final class FirmViews {
  private static final EventKind[] EVENT_KINDS = EventKind.values();

  private final Map<Integer, Long> positionByFirm = new HashMap<>();
  private final Map<Integer, Map<Long, Order>> ordersByFirm = new HashMap<>();

  private FirmViews() {}

  /** Derives the views from final callbacks alone. Both collections are in step order. */
  static FirmViews fromCallbacks(Collection<Result> results, Collection<Entry> events) {
    var views = new FirmViews();
    Iterator<Result> resultIterator = results.iterator();
    Result next = resultIterator.hasNext() ? resultIterator.next() : null;
    for (Entry event : events) {
      while (next != null && next.response().step() <= event.step()) {
        views.applyResult(next);
        next = resultIterator.hasNext() ? resultIterator.next() : null;
      }
      views.applyEvent(event);
    }
    if (next != null) {
      views.applyResult(next);
    }
    resultIterator.forEachRemaining(views::applyResult);
    return views;
  }

  /** Reads the views that a trading session's trackers reported. */
  static FirmViews fromTrackers(List<Entry> entries) {
    var views = new FirmViews();
    for (Entry entry : entries) {
      if (entry.kind() == Kind.TRACKED_POSITION) {
        views.positionByFirm.put(entry.firm(), entry.detail());
      } else {
        views.putOrder(
            entry.firm(),
            new Order(entry.orderId(), entry.flags(), entry.price(), entry.quantity()));
      }
    }
    return views;
  }

  long getPosition(int firm) {
    return positionByFirm.getOrDefault(firm, 0L);
  }

  List<Order> getOpenOrders(int firm) {
    return List.copyOf(getOrders(firm).values());
  }

  private void applyResult(Result result) {
    Entry offer = result.offer();
    Entry response = result.response();
    if (ResultCode.isRejection(response.flags())) {
      return;
    }
    Order target = getOrders(offer.firm()).get(offer.detail());
    addQuantity(offer.firm(), offer.detail(), -(int) (response.detail() >>> 32));
    boolean mayRest = response.flags() == ResultCode.PENDING && offer.price() != 0;
    if (response.flags() == ResultCode.RESTING || mayRest) {
      int side = target == null ? offer.flags() & OrderFlags.SELL : target.side();
      putOrder(
          offer.firm(),
          new Order(offer.orderId(), side, offer.price(), response.restingQuantity()));
    }
  }

  private void applyEvent(Entry event) {
    EventKind kind = EVENT_KINDS[event.type()];
    if (kind == EventKind.MAKER_FILL || kind == EventKind.TAKER_FILL) {
      long quantity = event.quantity();
      positionByFirm.merge(
          event.firm(), event.flags() == OrderFlags.BUY ? quantity : -quantity, Long::sum);
    }
    if (kind != EventKind.TAKER_FILL) {
      addQuantity(
          event.firm(),
          event.orderId(),
          kind == EventKind.COMPLETE ? event.restingQuantity() : -event.quantity());
    }
  }

  private void putOrder(int firm, Order order) {
    getOrders(firm).put(order.clientOrderId(), order);
  }

  private void addQuantity(int firm, long orderId, int quantityDelta) {
    getOrders(firm)
        .computeIfPresent(
            orderId,
            (_, order) ->
                order.quantity() + quantityDelta == 0
                    ? null
                    : new Order(
                        orderId, order.side(), order.price(), order.quantity() + quantityDelta));
  }

  private Map<Long, Order> getOrders(int firm) {
    return ordersByFirm.computeIfAbsent(firm, _ -> new TreeMap<>());
  }
}

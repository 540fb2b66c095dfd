package dev.novara.sequencer.round;

import dev.novara.protocol.ControlKind;
import dev.novara.protocol.OrderFlags;
import dev.novara.protocol.OrderType;
import dev.novara.protocol.StepBatch;
import dev.novara.protocol.VenueLimit;
import dev.novara.protocol.VenueSettings;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.Stream;

/** Requests that resemble real trading, because the compiler lays the code out for what it saw. */
final class WarmUpFlow {
  private static final int ORDERS_PER_FIRM = 64;
  private static final int MAX_ROUND_REQUESTS = 48;
  private static final int MID_PRICE = 10_000;
  private static final int MAX_QUANTITY = 500;

  private static final List<ControlKind> CONTROL_KINDS = List.of(ControlKind.values());

  private record Order(int firm, long id, int side, long slot) {}

  private final VenueSettings venue;
  private final SplittableRandom random = new SplittableRandom(1);
  private final long[] lastOrderIds;
  private final List<List<Order>> openOrders;
  private final List<Order> unansweredOrders = new ArrayList<>();

  WarmUpFlow(VenueSettings venue) {
    this.venue = venue;
    lastOrderIds = new long[venue.firmCount()];
    openOrders = Stream.<List<Order>>generate(ArrayList::new).limit(venue.firmCount()).toList();
  }

  void enqueueRound(ScratchLanes lanes, int roundIndex, long nowNanos) {
    int count = roundIndex % 2 == 0 ? MAX_ROUND_REQUESTS : random.nextInt(MAX_ROUND_REQUESTS);
    for (int index = 0; index < count; index++) {
      enqueueRequest(lanes, (int) Math.pow(venue.firmCount(), random.nextDouble()) - 1, nowNanos);
    }
  }

  /** Makes the orders that rest the targets of later requests. */
  void readResponses() {
    for (Order order : unansweredOrders) {
      if (ScratchLanes.isResting(order.slot)) {
        openOrders.get(order.firm).add(order);
      }
    }
    unansweredOrders.clear();
  }

  /** Interpreted, a control step would lose its round again and again. */
  void requestVenueStep(RoundEngine engine) {
    int firm = venue.firmCount() - 1;
    ControlKind kind = CONTROL_KINDS.get(random.nextInt(CONTROL_KINDS.size()));
    if (kind.isPublic() && kind != ControlKind.RESUME) {
      kind = ControlKind.SET_FIRM_LIMIT;
    }
    engine.requestVenueStep(
        StepBatch.packHeader(
            firm, random.nextInt(8) == 0 ? OrderType.DISCONNECT_CANCEL : OrderType.CONTROL, 0),
        0,
        MAX_QUANTITY,
        StepBatch.packPriceQuantity(kind.getCode(), VenueLimit.MAX_REQUEST_RATE.getCode()));
  }

  private void enqueueRequest(ScratchLanes lanes, int firm, long nowNanos) {
    List<Order> orders = openOrders.get(firm);
    int type = chooseType(orders.size());
    long orderId = lastOrderIds[firm] += 1 + random.nextInt(2);
    var target = new Order(firm, 0, random.nextInt(2), 0);
    if (type == OrderType.CANCEL || type == OrderType.REPLACE || type == OrderType.REDUCE) {
      int range = random.nextInt(10) == 0 ? orders.size() : Math.min(orders.size(), 16);
      target = orders.remove(orders.size() - 1 - random.nextInt(range));
    }
    if (type == OrderType.MASS_CANCEL) {
      orders.clear();
    }
    boolean isAggressive = type == OrderType.IOC || type == OrderType.FOK;
    int distance = (1 + (int) (random.nextExponential() * 20)) * (isAggressive ? -1 : 1);
    int price = target.side == OrderFlags.SELL ? MID_PRICE + distance : MID_PRICE - distance;
    int maxQuantity = MAX_QUANTITY * (random.nextInt(500) == 0 ? 40 : isAggressive ? 2 : 1);
    long slot =
        lanes.enqueue(
            venue.getLane(firm),
            nowNanos,
            StepBatch.packHeader(firm, type, target.side),
            orderId,
            target.id,
            StepBatch.packPriceQuantity(price, 1 + random.nextInt(maxQuantity)));
    unansweredOrders.add(new Order(firm, orderId, target.side, slot));
  }

  private int chooseType(int openOrderCount) {
    int draw = random.nextInt(1000);
    if (draw < 30) {
      return draw < 27 ? OrderType.IOC : OrderType.MARKET;
    }
    // Interpreted, the first cancellations of a mass cancel would lose its round at each retry.
    if (draw < 33) {
      return OrderType.MASS_CANCEL;
    }
    if (openOrderCount <= random.nextInt(ORDERS_PER_FIRM)) {
      return draw < 995 ? OrderType.LIMIT : draw < 998 ? OrderType.POST_ONLY : OrderType.FOK;
    }
    return draw < 170 ? OrderType.REPLACE : draw < 995 ? OrderType.CANCEL : OrderType.REDUCE;
  }
}

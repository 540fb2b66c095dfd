package dev.novara.client;

import dev.novara.protocol.ResultCode;
import dev.novara.protocol.feed.OpenOrders;
import java.util.ArrayDeque;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * Updates the {@link OrderTracker}s of a lane from the callbacks of a client that resumes at a
 * {@link Checkpoint}. Positions continue from the checkpoint, and orders from a query.
 *
 * <p>Responses and events arrive in no fixed order, and revocations after both. So each is applied
 * as a difference in quantity, and differences can be added and reverted in any order.
 */
final class LaneTracker implements LaneListener {
  /** The {@code FeedQueries.getOpenOrders} of the replicas. */
  interface OrderQuery {
    OpenOrders getOpenOrders(int firm, long afterOrderId, long minStep);
  }

  /** What one response or event did to one order, if it concerned any. */
  private record Change(@Nullable TrackedOrder order, long quantityDelta) {}

  private record FinalFill(long step, int firm, long positionChange) {}

  private static final Change NO_CHANGE = new Change(null, 0);

  private final int lane;
  private final int[] firms;
  private final @Nullable Set<Integer> checkpointFirms;
  private final Map<Integer, OrderTracker> trackers = new TreeMap<>();

  /** Two for each open result: to its target, and to its own order. */
  private final ArrayDeque<Change> resultChanges = new ArrayDeque<>();

  private final ArrayDeque<Change> eventChanges = new ArrayDeque<>();

  // A callback is repeated if the firm's own listener throws.
  private long lastResponseSequence = -1;
  private long lastResultOutcomeSequence = -1;
  private long lastEventSequence = -1;
  private long lastEventOutcomeSequence = -1;

  /** Events can become final before the results that hold the resume point back. */
  private final ArrayDeque<FinalFill> fillsSinceCheckpoint = new ArrayDeque<>();

  private long checkpointStep;

  /** The highest step of the queried orders, or -1 before the query. */
  private long queryStep = -1;

  /** Tracks the orders of {@code firms}, and the positions of the checkpoint's firms. */
  LaneTracker(Checkpoint checkpoint, int... firms) {
    this.firms = firms.clone();
    lane = checkpoint.lane();
    checkpointFirms = checkpoint.firms();
    checkpointStep = checkpoint.point().getStep();
    checkpoint
        .positions()
        .forEach((firm, position) -> trackers.put(firm, new OrderTracker(position)));
  }

  OrderTracker getTracker(int firm) {
    return trackers.computeIfAbsent(firm, _ -> new OrderTracker(0));
  }

  /** Queries the orders once no request of this lane, old or new, can still change them. */
  void loadOrdersIfDue(LaneClient client, OrderQuery query) {
    if (queryStep < 0
        && client.getConnectionState() == ConnectionState.CONNECTED
        && !client.hasOpenResults()) {
      long minStep = client.getFinalStep();
      long lastStep = minStep;
      for (int firm : firms) {
        lastStep =
            Math.max(
                lastStep,
                getTracker(firm).loadOrders(id -> query.getOpenOrders(firm, id, minStep)));
      }
      queryStep = lastStep;
    }
  }

  /** Returns true once the orders are loaded, and the positions have caught up with them. */
  boolean isLoaded(LaneClient client) {
    return queryStep >= 0 && client.getDeliveredEventStep() >= queryStep;
  }

  Checkpoint createCheckpoint(LaneClient client) {
    ResumePoint point = client.getResumePoint();
    checkpointStep = Math.max(point.getStep(), checkpointStep);
    fillsSinceCheckpoint.removeIf(fill -> fill.step < checkpointStep);
    Map<Integer, Long> positions = new TreeMap<>();
    trackers.forEach((firm, tracker) -> positions.put(firm, tracker.getFinalPosition()));
    fillsSinceCheckpoint.forEach(
        fill -> positions.merge(fill.firm, -fill.positionChange, Long::sum));
    if (checkpointFirms != null) {
      positions.keySet().retainAll(checkpointFirms);
    }
    return new Checkpoint(lane, point.withStep(checkpointStep), positions, checkpointFirms);
  }

  @Override
  public void onResponse(Response response) {
    if (response.isBusy() || response.getSequence() <= lastResponseSequence) {
      return;
    }
    lastResponseSequence = response.getSequence();
    OrderTracker tracker = getTracker(response.getFirm());
    tracker.recordUsedId(Math.max(response.getClientOrderId(), response.getLastAppliedId()));
    int removedQuantity =
        response.getStatus() == ResponseStatus.REJECTED ? 0 : response.getRemovedQuantity();
    TrackedOrder target =
        removedQuantity == 0
            ? null
            : tracker.findOrder(response.getTargetOrderId(), Long.MAX_VALUE);
    resultChanges.add(applyChange(target, -removedQuantity));
    TrackedOrder order = null;
    if (response.getResultCode() == ResultCode.RESTING || response.isPending()) {
      Side side = target == null ? response.getSide() : target.getSide();
      order =
          tracker.addOrder(
              response.getClientOrderId(), side, response.getPrice(), response.getStep());
    }
    resultChanges.add(applyChange(order, response.getRestingQuantity()));
  }

  @Override
  public void onFinal(Response response) {
    endResult(response, false);
  }

  @Override
  public void onRevoked(Response response) {
    endResult(response, true);
  }

  @Override
  public void onEvent(OrderEvent event) {
    if (event.getSequence() <= lastEventSequence) {
      return;
    }
    lastEventSequence = event.getSequence();
    OrderTracker tracker = getTracker(event.getFirm());
    tracker.addProvisionalFill(getPositionChange(event));
    int quantityDelta =
        switch (event.getKind()) {
          case MAKER_FILL, CANCEL -> -event.getQuantity();
          case TAKER_FILL -> 0;
          case COMPLETE -> event.getRestingQuantity();
        };
    eventChanges.add(
        applyChange(tracker.findOrder(event.getClientOrderId(), event.getStep()), quantityDelta));
  }

  @Override
  public void onEventFinal(OrderEvent event) {
    endEvent(event, false);
  }

  @Override
  public void onEventRevoked(OrderEvent event) {
    endEvent(event, true);
  }

  private void endResult(Response response, boolean isRevoked) {
    if (response.getSequence() > lastResultOutcomeSequence) {
      lastResultOutcomeSequence = response.getSequence();
      OrderTracker tracker = getTracker(response.getFirm());
      endChange(tracker, resultChanges.removeFirst(), isRevoked);
      endChange(tracker, resultChanges.removeFirst(), isRevoked);
    }
  }

  private void endEvent(OrderEvent event, boolean isRevoked) {
    if (event.getSequence() <= lastEventOutcomeSequence) {
      return;
    }
    lastEventOutcomeSequence = event.getSequence();
    OrderTracker tracker = getTracker(event.getFirm());
    endChange(tracker, eventChanges.removeFirst(), isRevoked);
    if (isRevoked) {
      tracker.addProvisionalFill(-getPositionChange(event));
    } else if (getPositionChange(event) != 0) {
      tracker.addFinalFill(getPositionChange(event));
      fillsSinceCheckpoint.add(
          new FinalFill(event.getStep(), event.getFirm(), getPositionChange(event)));
    }
  }

  private static Change applyChange(@Nullable TrackedOrder order, long quantityDelta) {
    if (order == null) {
      return NO_CHANGE;
    }
    order.quantity += quantityDelta;
    order.openChangeCount++;
    return new Change(order, quantityDelta);
  }

  private static void endChange(OrderTracker tracker, Change change, boolean isRevoked) {
    TrackedOrder order = change.order;
    if (order != null) {
      order.quantity -= isRevoked ? change.quantityDelta : 0;
      order.openChangeCount--;
      tracker.removeIfClosed(order);
    }
  }

  private static long getPositionChange(OrderEvent event) {
    if (event.getKind() != EventKind.MAKER_FILL && event.getKind() != EventKind.TAKER_FILL) {
      return 0;
    }
    return event.getSide() == Side.BUY ? event.getQuantity() : -event.getQuantity();
  }
}

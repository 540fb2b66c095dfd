package dev.novara.client;

import dev.novara.client.recovery.Futures;
import dev.novara.client.trading.Checkpoint;
import dev.novara.protocol.ResultCode;
import dev.novara.protocol.feed.OpenOrders;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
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
  private static final class Change {
    final long quantityDelta;
    @Nullable TrackedOrder order;
    boolean isOpen = true;
    boolean isRevoked;
    boolean isCompletion;

    Change(long quantityDelta) {
      this.quantityDelta = quantityDelta;
    }
  }

  /** An event that arrived before the orders, which may not include it. */
  private record EarlyEvent(int firm, long orderId, long step, Change change) {}

  private record FinalFill(long step, int firm, long positionChange) {}

  private final int lane;
  private final int[] firms;
  private final @Nullable Set<Integer> checkpointFirms;
  private final Map<Integer, OrderTracker> trackers = new TreeMap<>();

  /** Two for each open result: to its target, and to its own order. */
  private final ArrayDeque<Change> resultChanges = new ArrayDeque<>();

  private final ArrayDeque<Change> eventChanges = new ArrayDeque<>();

  // A callback is repeated if the firm's own listener throws. The revocations of an earlier client
  // precede all new responses and events, and the checkpoint does not include what they revoke.
  private long lastResponseSequence = -1;
  private long lastResultOutcomeSequence = -1;
  private long lastEventSequence = -1;
  private long lastEventOutcomeSequence = -1;

  /** Events can become final before the results that hold the resume point back. */
  private final ArrayDeque<FinalFill> fillsSinceCheckpoint = new ArrayDeque<>();

  private final List<EarlyEvent> earlyEvents = new ArrayList<>();
  private final List<RefilledRequest> earlyRequests = new ArrayList<>();
  private long checkpointStep;

  /** The pages of each firm, while a query is in progress. */
  private @Nullable CompletableFuture<List<List<OpenOrders>>> pendingQuery;

  /** The lane's next request when that query started. */
  private long querySequence;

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

  /**
   * Starts the query of the orders on {@code executor} once no request of this lane, old or new,
   * can still change them, and applies its result. Events may continue meanwhile.
   */
  void loadOrdersIfDue(OrderClient client, OrderQuery query, Executor executor) {
    if (queryStep >= 0) {
      return;
    }
    if (pendingQuery == null) {
      // The next query includes the final events, so a long replay does not accumulate.
      earlyEvents.removeIf(event -> !event.change.isOpen);
    }
    if (pendingQuery == null
        && client.getConnectionState() == ConnectionState.CONNECTED
        && client.getUnansweredCount() == 0
        && resultChanges.isEmpty()) {
      long minStep = client.getFinalStep();
      querySequence = client.getNextSequence();
      pendingQuery =
          CompletableFuture.supplyAsync(
              () -> Arrays.stream(firms).mapToObj(firm -> readPages(query, firm, minStep)).toList(),
              executor);
    }
    CompletableFuture<List<List<OpenOrders>>> result = pendingQuery;
    if (result != null && result.isDone()) {
      pendingQuery = null;
      List<List<OpenOrders>> pages = Futures.joinUnwrapped(result);
      // The pages may or may not include a request that was sent meanwhile.
      if (client.getNextSequence() == querySequence) {
        loadOrders(pages);
      }
    }
  }

  private static List<OpenOrders> readPages(OrderQuery query, int firm, long minStep) {
    List<OpenOrders> pages = new ArrayList<>(List.of(query.getOpenOrders(firm, 0, minStep)));
    while (pages.getLast().hasMore()) {
      long lastId = pages.getLast().orders().getLast().clientOrderId();
      pages.add(query.getOpenOrders(firm, lastId, minStep));
    }
    return pages;
  }

  private void loadOrders(List<List<OpenOrders>> pages) {
    for (int index = 0; index < firms.length; index++) {
      getTracker(firms[index]).loadOrders(pages.get(index));
    }
    queryStep = pages.stream().flatMap(List::stream).mapToLong(OpenOrders::step).max().orElse(0);
    // An event finds its order by its step, so all requests can precede the events.
    earlyRequests.forEach(this::onForeignRequest);
    earlyRequests.clear();
    for (EarlyEvent event : earlyEvents) {
      OrderTracker tracker = getTracker(event.firm);
      Change change = event.change;
      if (!change.isRevoked && Arrays.stream(firms).anyMatch(firm -> firm == event.firm)) {
        applyChange(tracker.findOrder(event.orderId, event.step), change);
        if (!change.isOpen) {
          endChange(tracker, change, false);
        }
      }
    }
    earlyEvents.clear();
  }

  /** Returns true once the orders are loaded, and the positions have caught up with them. */
  boolean isLoaded(OrderClient client) {
    return queryStep >= 0 && client.getDeliveredEventStep() >= queryStep;
  }

  /** Returns true while a response has replaced an order that the feed has yet to deliver. */
  boolean hasUnknownSide() {
    return !resultChanges.isEmpty()
        && trackers.values().stream().anyMatch(OrderTracker::hasUnknownSide);
  }

  Checkpoint createCheckpoint(OrderClient client) {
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

  /** Receives a final request that another program sent, before the events of its step. */
  void onForeignRequest(RefilledRequest request) {
    if (queryStep < 0) {
      earlyRequests.add(request);
    } else {
      getTracker(request.firm()).applyForeignRequest(request);
    }
  }

  @Override
  public void onResponse(Response response) {
    if (response.isBusy() || response.getSequence() <= lastResponseSequence) {
      return;
    }
    lastResponseSequence = response.getSequence();
    OrderTracker tracker = getTracker(response.getFirm());
    tracker.recordUsedId(Math.max(response.getClientOrderId(), response.getLastAppliedId()));
    if (!hasChanges(response)) {
      return;
    }
    int removedQuantity =
        response.getStatus() == ResponseStatus.REJECTED ? 0 : response.getRemovedQuantity();
    TrackedOrder target =
        removedQuantity == 0 ? null : tracker.findOrAddTarget(response.getTargetOrderId());
    resultChanges.add(applyChange(target, new Change(-removedQuantity)));
    TrackedOrder order = null;
    if (response.getResultCode() == ResultCode.RESTING || response.isPending()) {
      Side side = target == null ? response.getSide() : target.getSide();
      order =
          tracker.addOrder(
              response.getClientOrderId(), side, response.getPrice(), response.getStep());
      if (target != null) {
        tracker.inheritSide(order, target);
      }
    }
    resultChanges.add(applyChange(order, new Change(response.getRestingQuantity())));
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
    var change = new Change(quantityDelta);
    change.isCompletion = event.getKind() == EventKind.COMPLETE;
    eventChanges.add(
        applyChange(tracker.findOrder(event.getClientOrderId(), event.getStep()), change));
    if (queryStep < 0) {
      earlyEvents.add(
          new EarlyEvent(event.getFirm(), event.getClientOrderId(), event.getStep(), change));
    }
  }

  @Override
  public void onEventFinal(OrderEvent event) {
    endEvent(event, false);
  }

  @Override
  public void onEventRevoked(OrderEvent event) {
    endEvent(event, true);
  }

  /** The excluded results change no order, and an earlier client's can end out of order. */
  private static boolean hasChanges(Response response) {
    return !ResultCode.isLoggedWithoutFirm(response.getResultCode());
  }

  private void endResult(Response response, boolean isRevoked) {
    if (hasChanges(response)
        && response.getSequence() > lastResultOutcomeSequence
        && response.getSequence() <= lastResponseSequence) {
      lastResultOutcomeSequence = response.getSequence();
      OrderTracker tracker = getTracker(response.getFirm());
      endChange(tracker, resultChanges.removeFirst(), isRevoked);
      Change creation = resultChanges.removeFirst();
      endChange(tracker, creation, isRevoked);
      if (isRevoked && creation.order != null) {
        tracker.revokeOrder(creation.order);
      }
    }
  }

  private void endEvent(OrderEvent event, boolean isRevoked) {
    if (event.getSequence() <= lastEventOutcomeSequence
        || event.getSequence() > lastEventSequence) {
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

  private static Change applyChange(@Nullable TrackedOrder order, Change change) {
    change.order = order;
    if (order != null) {
      order.quantity += change.quantityDelta;
      order.openChangeCount++;
      order.awaitsCompletion &= !change.isCompletion;
    }
    return change;
  }

  private static void endChange(OrderTracker tracker, Change change, boolean isRevoked) {
    change.isOpen = false;
    change.isRevoked = isRevoked;
    TrackedOrder order = change.order;
    while (order != null && order.replacement != null) {
      order = order.replacement;
    }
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

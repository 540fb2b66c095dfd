package dev.novara.gateway.lane;

import dev.novara.client.EventKind;
import dev.novara.client.HistoryVerifier;
import dev.novara.client.RequestType;
import dev.novara.client.Side;
import dev.novara.client.feed.FeedListener;
import dev.novara.gateway.orders.CancelCause;
import dev.novara.gateway.orders.FinalStep;
import dev.novara.gateway.orders.FinalStep.Event;
import dev.novara.gateway.orders.FinalStep.Result;
import dev.novara.gateway.store.LogMarker;
import dev.novara.protocol.ControlKind;
import dev.novara.protocol.EpochHistory;
import dev.novara.protocol.EventBatch;
import dev.novara.protocol.OrderFlags;
import dev.novara.protocol.OrderType;
import dev.novara.protocol.ResultCode;
import dev.novara.protocol.feed.FeedEvent;
import dev.novara.protocol.feed.FeedRecord;
import dev.novara.protocol.feed.FeedStep;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;

/**
 * Groups the records of a lane's feed by step and firm. Unlike the lane's own events, they have the
 * step's time, a trade's id and the cause of a cancel.
 */
final class FinalStepReader implements FeedListener {
  private final Queue<FinalStep> steps = new ArrayDeque<>();
  private final Map<Integer, FinalStep> currentStepsByFirm = new HashMap<>();
  private final LogMarker marker;
  private final Runnable closeListener;
  private final HistoryVerifier history;
  private EpochHistory epochs = EpochHistory.EMPTY;
  private long eventCount;

  FinalStepReader(LogMarker marker, HistoryVerifier history, Runnable closeListener) {
    this.history = history;
    this.marker = marker;
    this.closeListener = closeListener;
  }

  /** Returns the last epoch whose start is final, or 0. */
  int getLastEpoch() {
    return epochs.getLastEpoch();
  }

  long getEventCount() {
    return eventCount;
  }

  /** There must be a {@linkplain #getLastEpoch last epoch}. */
  long getLastEpochFirstStep() {
    return epochs.entries().getLast().firstStep();
  }

  /** Removes and returns the steps before {@code endStep}, which the feed must have completed. */
  List<FinalStep> removeSteps(long endStep) {
    List<FinalStep> removedSteps = new ArrayList<>();
    while (!steps.isEmpty() && steps.element().step < endStep) {
      removedSteps.add(steps.remove());
      currentStepsByFirm.remove(removedSteps.getLast().firm, removedSteps.getLast());
    }
    return removedSteps;
  }

  @Override
  public void onFinality(long finalStep, EpochHistory finalHistory) {
    history.verifyFinality(finalStep, finalHistory);
    epochs = finalHistory;
  }

  @Override
  public void onStep(FeedStep feedStep) {
    ControlKind kind =
        feedStep.getType() == OrderType.CONTROL
            ? ControlKind.findByCode(feedStep.getPrice())
            : null;
    if (kind != null && kind.isPublic()) {
      if (kind == ControlKind.CLOSE) {
        closeListener.run();
      }
      return;
    }
    if (LogMarker.isMarkerRequest(feedStep)) {
      marker.checkTime(LogMarker.getTimeMillis(feedStep));
      return;
    }
    FinalStep step = getStep(feedStep, feedStep.getFirm());
    if (RequestType.fromCode(feedStep.getType()) != RequestType.INVALID) {
      step.result = Result.copyOf(feedStep);
    }
    if (kind == ControlKind.SET_CANCEL_ON_DISCONNECT) {
      step.disconnectTimeoutNanos = feedStep.getTargetOrderId();
    }
    step.isOrderResting = feedStep.getResultCode() == ResultCode.RESTING;
    step.cancelCause =
        switch (feedStep.getType()) {
          case OrderType.MASS_CANCEL -> CancelCause.MASS_CANCEL;
          case OrderType.DISCONNECT_CANCEL -> CancelCause.CANCEL_ON_DISCONNECT;
          case OrderType.CONTROL ->
              kind == ControlKind.SUSPEND_FIRM
                  ? CancelCause.FIRM_SUSPENDED
                  : CancelCause.CANCELED_BY_OPERATOR;
          default -> CancelCause.SELF_TRADE_PREVENTION;
        };
  }

  @Override
  public void onEvent(FeedEvent event) {
    eventCount++;
    if (event.getKind() == EventBatch.COMPLETE) {
      if (event.getQuantity() > 0) {
        getStep(event, event.getTakerFirm()).isOrderResting = true;
      }
      return;
    }
    boolean isTrade = event.getKind() == EventBatch.TRADE;
    boolean isMakerBuying = event.getMakerSide() == OrderFlags.BUY;
    EventKind makerKind = isTrade ? EventKind.MAKER_FILL : EventKind.CANCEL;
    addEvent(event, event.getMakerFirm(), makerKind, event.getMakerOrderId(), isMakerBuying);
    if (isTrade) {
      addEvent(
          event,
          event.getTakerFirm(),
          EventKind.TAKER_FILL,
          event.getTakerOrderId(),
          !isMakerBuying);
    }
  }

  private void addEvent(FeedEvent event, int firm, EventKind kind, long orderId, boolean isBuy) {
    if (firm != FeedRecord.HIDDEN_FIRM) {
      Side side = isBuy ? Side.BUY : Side.SELL;
      int index = (int) event.getRecordIndex();
      getStep(event, firm)
          .events
          .add(new Event(kind, index, orderId, side, event.getPrice(), event.getQuantity()));
    }
  }

  private FinalStep getStep(FeedRecord record, int firm) {
    FinalStep step = currentStepsByFirm.get(firm);
    if (step == null || step.step != record.getStep()) {
      step = new FinalStep(firm, record.getEpoch(), record.getStep(), record.getTimeMicros());
      currentStepsByFirm.put(firm, step);
      steps.add(step);
    }
    return step;
  }
}

package dev.novara.client.remote;

import static dev.novara.client.recovery.OpenQueue.HEADER_OFFSET;
import static dev.novara.client.recovery.OpenQueue.STEP_OFFSET;
import static dev.novara.client.recovery.OpenQueue.TIME_OFFSET;

import dev.novara.client.BusyCause;
import dev.novara.client.BusyResponses;
import dev.novara.client.LaneListener;
import dev.novara.client.OrderEvent;
import dev.novara.client.Response;
import dev.novara.client.ResumePoint;
import dev.novara.client.recovery.RequestRecovery;
import dev.novara.protocol.EpochHistory;
import dev.novara.protocol.NovaraException;
import dev.novara.protocol.RejectionTag;
import dev.novara.protocol.feed.FeedStep;
import dev.novara.protocol.lane.EventWords;
import java.net.ProtocolException;
import java.util.function.Consumer;
import org.agrona.UnsafeApi;
import org.jspecify.annotations.Nullable;

/**
 * Turns the messages of successive binds into one stream of callbacks. A cursor moves only after
 * its callback has returned, so each method can be repeated after an exception.
 */
public final class RemoteDispatcher {
  private final LaneListener listener;
  private final @Nullable Consumer<FeedStep> foreignStepHandler;
  private final RemoteHistory history;
  private final RequestRing requests = new RequestRing();
  private final WordQueue results = new WordQueue(Response.ENTRY_BYTES);
  private final WordQueue events = new WordQueue(OrderEvent.ENTRY_BYTES);
  private final long entry = requests.getScratchAddress();
  private final Response response = new Response((_, _) -> BusyCause.UNKNOWN);
  private final BusyResponses busyResponses =
      new BusyResponses(requests, (_, _) -> BusyCause.UNKNOWN);
  private final OrderEvent event = new OrderEvent();
  private long callbackCount;

  /** Every result and event through this step has been received, and is final. */
  private long completeStep;

  /** False until a client without a resume point has had its first final step. */
  private boolean hasPosition;

  private boolean hasBeenBound;

  /** True from the start at a resume point to the end of the first bind's replay. */
  private boolean isResuming;

  /** Whether the callback of an event is running, or has thrown and is yet to be repeated. */
  private boolean isEventPending;

  /** The epoch of every open result and event. */
  private int epoch;

  private int enteredEpochCount;

  // The last step of that epoch with a result, the last with an event, and its count of events.
  private long lastResultStep;
  private long lastEventStep;
  private long lastStepEventCount;

  /** How many events of {@link #lastEventStep} the current bind has yet to repeat. */
  private long repeatedEventCount;

  /**
   * Starts at {@code point}, or without one at the first bind.
   *
   * @param foreignStepHandler gets the steps that another client sends between two binds
   */
  public RemoteDispatcher(
      LaneListener listener,
      @Nullable Consumer<FeedStep> foreignStepHandler,
      @Nullable ResumePoint point) {
    this.listener = listener;
    this.foreignStepHandler = foreignStepHandler;
    hasPosition = point != null;
    isResuming = point != null;
    completeStep = point == null ? 0 : point.getStep() - 1;
    history = new RemoteHistory(point == null ? ResumePoint.ofStep(1) : point);
  }

  public RequestRing getRequests() {
    return requests;
  }

  public long getCallbackCount() {
    return callbackCount;
  }

  public long getCompleteStep() {
    return completeStep;
  }

  public int getOpenResultCount() {
    return (int) (results.tail - results.head);
  }

  public boolean hasOpenResults() {
    return requests.getUnansweredCount() != 0
        || !results.isEmpty()
        || !events.isEmpty()
        || isEventPending;
  }

  public long getIncarnation(int resultEpoch) {
    return history.getEpochs().getIncarnation(resultEpoch);
  }

  /** Returns the point before which every step has had all its callbacks. */
  public ResumePoint getResumePoint() {
    if (!hasPosition) {
      throw new IllegalStateException("a client without a resume point has not been connected yet");
    }
    return history.getResumePoint(completeStep + 1);
  }

  /** Returns the resumeStep of a Bind to a gateway of {@code clusterId}. */
  long startBind(long clusterId) {
    history.verifyCluster(clusterId);
    repeatedEventCount = lastEventStep > completeStep ? lastStepEventCount : 0;
    return hasPosition ? completeStep + 1 : 0;
  }

  void onEpoch(int index, EpochHistory.Entry epochEntry) throws ProtocolException {
    history.putEntry(index, epochEntry);
  }

  void onEventGap(long firstStep, long lastStep) {
    listener.onEventGap(firstStep, lastStep);
    callbackCount++;
  }

  /**
   * Answers the oldest unanswered request that equals {@code step}, and all before it with BUSY.
   */
  void onReplayedStep(FeedStep step) throws ProtocolException {
    enterEpoch(step.getEpoch(), step.getStep());
    if (step.getStep() <= lastResultStep) {
      return;
    }
    for (long sequence = requests.answeredEnd; sequence < requests.nextSequence; sequence++) {
      if (RequestRecovery.isRequestOf(
          step,
          requests.getWord(sequence, 0),
          requests.getWord(sequence, 1),
          requests.getWord(sequence, 2),
          requests.getWord(sequence, 3))) {
        deliverBusyResponses(sequence);
        onResponse(step.getResultCode(), step.getStep(), step.getResultDetail());
        return;
      }
    }
    listener.onReplayedStep(step);
    if (hasBeenBound && foreignStepHandler != null) {
      foreignStepHandler.accept(step);
    }
    callbackCount++;
    lastResultStep = step.getStep();
  }

  /** As {@link #onReplayedStep}, for a request of which the log has only the {@code tag}. */
  void onReplayedRejection(int stepEpoch, long step, long tag, int resultCode)
      throws ProtocolException {
    enterEpoch(stepEpoch, step);
    if (step <= lastResultStep) {
      return;
    }
    for (long sequence = requests.answeredEnd; sequence < requests.nextSequence; sequence++) {
      if (tag
          == RejectionTag.computeNetworkTag(
              RejectionTag.getLane(tag),
              requests.getWord(sequence, 0),
              requests.getWord(sequence, 1),
              requests.getWord(sequence, 2))) {
        deliverBusyResponses(sequence);
        onResponse(resultCode, step, 0);
        return;
      }
    }
  }

  void onReplayedEvent(long header, long step, long orderId, long priceQuantity, long nowNanos)
      throws ProtocolException {
    enterEpoch(EventWords.unpackEpoch(header), step);
    if (step == lastEventStep && repeatedEventCount > 0) {
      repeatedEventCount--;
    } else if (step >= lastEventStep) {
      onEvent(header, step, orderId, priceQuantity, nowNanos);
    }
  }

  /** No request of an earlier bind follows {@code fenceStep}, so the unanswered ones are BUSY. */
  void onBound(int fenceEpoch, long fenceStep) throws ProtocolException {
    enterEpoch(fenceEpoch, fenceStep);
    if (fenceStep < completeStep) {
      throw new NovaraException(
          "cannot resume from step %d, because the venue's log ended at step %d"
              .formatted(completeStep + 1, fenceStep));
    }
    onFinality(fenceStep);
    deliverBusyResponses(requests.nextSequence);
    hasBeenBound = true;
    isResuming = false;
  }

  void onResponse(int resultCode, long step, long detail) throws ProtocolException {
    long sequence = requests.answeredEnd;
    if (sequence == requests.nextSequence) {
      throw new ProtocolException("a response has no request");
    }
    if (resultCode == Response.BUSY_CODE) {
      deliverBusyResponses(sequence + 1);
      return;
    }
    long header = requests.getWord(sequence, 0) & Response.REQUEST_HEADER_MASK;
    putWord(HEADER_OFFSET, (long) epoch << 32 | (long) resultCode << Response.CODE_SHIFT | header);
    putWord(STEP_OFFSET, step);
    putWord(TIME_OFFSET, requests.getEnqueueNanos(sequence));
    putWord(Response.SEQUENCE_OFFSET, sequence);
    putWord(Response.CLIENT_ORDER_ID_OFFSET, requests.getWord(sequence, 1));
    putWord(Response.TARGET_ORDER_ID_OFFSET, requests.getWord(sequence, 2));
    putWord(Response.PRICE_QUANTITY_OFFSET, requests.getWord(sequence, 3));
    putWord(Response.DETAIL_OFFSET, detail);
    listener.onResponse(response.wrap(entry));
    callbackCount++;
    results.addEntry(entry);
    requests.answeredEnd++;
    lastResultStep = step;
  }

  void onEvent(long header, long step, long orderId, long priceQuantity, long nowNanos) {
    putWord(HEADER_OFFSET, header);
    putWord(STEP_OFFSET, step);
    putWord(TIME_OFFSET, nowNanos);
    putWord(OrderEvent.SEQUENCE_OFFSET, events.tail);
    putWord(OrderEvent.ORDER_ID_OFFSET, orderId);
    putWord(OrderEvent.PRICE_QUANTITY_OFFSET, priceQuantity);
    isEventPending = true;
    listener.onEvent(event.wrap(entry));
    isEventPending = false;
    callbackCount++;
    events.addEntry(entry);
    lastStepEventCount = step == lastEventStep ? lastStepEventCount + 1 : 1;
    lastEventStep = step;
  }

  void onFinality(long finalStep) throws ProtocolException {
    if (finalStep < completeStep) {
      return;
    }
    enterEpoch(history.getEpochs().getEpochOfStep(finalStep), finalStep);
    endFinalEntries(finalStep);
    completeStep = finalStep;
    hasPosition = true;
  }

  /** Reports the results and events that have been open for more than {@code boundNanos}. */
  void deliverDelays(long nowNanos, long boundNanos) {
    while (isNextDelayed(results, nowNanos - boundNanos)) {
      listener.onFinalityDelayed(response.wrap(results.copyEntry(results.delayedEnd, entry)));
      callbackCount++;
      results.delayedEnd++;
    }
    while (isNextDelayed(events, nowNanos - boundNanos)) {
      listener.onEventFinalityDelayed(event.wrap(events.copyEntry(events.delayedEnd, entry)));
      callbackCount++;
      events.delayedEnd++;
    }
  }

  /** A replay is in step order, so a final step of a later epoch decides every open entry. */
  private void enterEpoch(int stepEpoch, long finalStep) throws ProtocolException {
    if (history.verifyStep(finalStep) != stepEpoch || stepEpoch < epoch) {
      throw new ProtocolException("step " + finalStep + " is not of epoch " + stepEpoch);
    }
    while (epoch != stepEpoch) {
      EpochHistory.Entry next = history.getEpochs().entries().get(enteredEpochCount);
      endFinalEntries(next.firstStep() - 1);
      revokeEntries();
      // No epoch precedes epoch 1.
      if (next.epoch() > 1) {
        listener.onStepsRevoked(history.getRevokedSteps(enteredEpochCount, isResuming));
      }
      if (hasPosition) {
        completeStep = Math.max(completeStep, next.firstStep() - 1);
      }
      enteredEpochCount++;
      epoch = next.epoch();
      lastResultStep = 0;
      lastEventStep = 0;
      repeatedEventCount = 0;
    }
  }

  private void endFinalEntries(long finalStep) {
    while (isHeadFinal(events, finalStep)) {
      listener.onEventFinal(event.wrap(events.copyEntry(events.head, entry)));
      removeHead(events);
    }
    while (isHeadFinal(results, finalStep)) {
      listener.onFinal(response.wrap(results.copyEntry(results.head, entry)));
      removeHead(results);
    }
  }

  private void revokeEntries() {
    while (!events.isEmpty()) {
      listener.onEventRevoked(event.wrap(events.copyEntry(events.head, entry)));
      removeHead(events);
    }
    while (!results.isEmpty()) {
      listener.onRevoked(response.wrap(results.copyEntry(results.head, entry)));
      removeHead(results);
    }
  }

  private void deliverBusyResponses(long endSequence) {
    long firstSequence = requests.answeredEnd;
    if (endSequence > firstSequence) {
      listener.onBusyResponses(busyResponses.wrap(firstSequence, endSequence));
      callbackCount += endSequence - firstSequence;
      requests.answeredEnd = endSequence;
    }
  }

  private void removeHead(WordQueue queue) {
    callbackCount++;
    queue.delayedEnd = Math.max(queue.delayedEnd, ++queue.head);
  }

  private void putWord(int offset, long value) {
    UnsafeApi.putLong(entry + offset, value);
  }

  private static boolean isHeadFinal(WordQueue queue, long finalStep) {
    return !queue.isEmpty() && queue.getWord(queue.head, STEP_OFFSET) <= finalStep;
  }

  private static boolean isNextDelayed(WordQueue queue, long limitNanos) {
    return queue.delayedEnd < queue.tail
        && queue.getWord(queue.delayedEnd, TIME_OFFSET) - limitNanos < 0;
  }
}

package dev.novara.client.events;

import dev.novara.client.BusyResponses;
import dev.novara.client.LaneListener;
import dev.novara.client.OrderEvent;
import dev.novara.client.Response;
import dev.novara.client.events.FinalityView.Outcome;
import dev.novara.client.lane.BusyCauseReader;
import dev.novara.client.recovery.ClientState;
import dev.novara.client.recovery.OpenQueue;
import dev.novara.protocol.Incarnations;
import dev.novara.protocol.ResultCode;
import dev.novara.protocol.feed.FeedStep;
import dev.novara.protocol.lane.ControlBlock;
import dev.novara.protocol.lane.RequestChannel;
import java.lang.foreign.Arena;
import java.util.function.LongConsumer;
import org.agrona.UnsafeApi;

/**
 * Calls the listener, and keeps results and events open until they are final or revoked. A cursor
 * moves only after its callback has returned.
 */
public final class CallbackDispatcher implements RequestChannel.ResponseHandler {
  /** An entry that no close unmaps. Its sequence number precedes every request. */
  private static final long DETACHED_ENTRY =
      Arena.global().allocate(Response.ENTRY_BYTES, Long.BYTES).address();

  static {
    UnsafeApi.putLong(DETACHED_ENTRY + Response.SEQUENCE_OFFSET, -1);
  }

  private final ClientState state;
  private final RequestChannel channel;
  private final OpenQueue results;
  private final OpenQueue events;
  private final FinalityView finality;
  private final long finalityBoundNanos;
  private final Response response;
  private final BusyResponses busyResponses;
  private final OrderEvent event = new OrderEvent();
  private final LaneListener listener;

  // The ends of the entries whose outcome the interrupted poll of an earlier client had decided.
  private final long decidedResultEnd;
  private final long decidedEventEnd;

  private long callbackCount;

  public CallbackDispatcher(
      ClientState state,
      FinalityView finality,
      ControlBlock control,
      RequestChannel channel,
      LaneListener listener) {
    this.channel = channel;
    this.state = state;
    this.finality = finality;
    finalityBoundNanos = control.getSettings().finalityBoundNanos();
    this.listener = listener;
    var causeReader = new BusyCauseReader(control, finality, state);
    response = new Response(causeReader);
    busyResponses = new BusyResponses(state, causeReader);
    results = state.results;
    events = state.events;
    decidedResultEnd = results.getOutcomeEnd();
    decidedEventEnd = events.getOutcomeEnd();
  }

  /** Keeps a program that has retained a callback's argument from reading unmapped memory. */
  public void detachArguments() {
    response.wrap(DETACHED_ENTRY);
    event.wrap(DETACHED_ENTRY);
    busyResponses.detach(DETACHED_ENTRY);
  }

  public long getCallbackCount() {
    return callbackCount;
  }

  /**
   * Stores a response before its callback. A second look at the lane or the feed could give another
   * answer for a result that was revoked, so an interrupted callback is repeated from the state.
   */
  @Override
  public void onResponse(long laneSequence, int resultCode, int epoch, long step, long detail) {
    // The state has the time of the staging, which publishNow replaces.
    long enqueueNanos = channel.getEnqueueNanos(laneSequence);
    receiveResponse(
        laneSequence + state.sequenceOffset, enqueueNanos, resultCode, epoch, step, detail);
  }

  @Override
  public void onBusyResponses(long firstLaneSequence, long endLaneSequence) {
    receiveBusyResponses(endLaneSequence + state.sequenceOffset);
  }

  /** Stores and delivers the result of request {@code sequence}, unless it was received. */
  public void receiveResponse(
      long sequence, long enqueueNanos, int resultCode, int epoch, long step, long detail) {
    if (sequence >= state.getReceivedEnd()) {
      if (epoch > finality.getLastEpoch()) {
        // The state needs the epoch's id first, because another restore can use its number again.
        finality.readRecords();
      }
      long entry = results.getEntryAddress(results.deliveredEnd);
      writeEntry(entry, sequence, enqueueNanos, resultCode, epoch, step, detail);
      state.storeReceivedEnd(sequence + 1);
      state.storeResultEnd(results.deliveredEnd + 1);
      deliverResult(response.wrap(entry));
    }
  }

  /** Answers BUSY to each request below {@code endSequence} whose response was not received. */
  public void receiveBusyResponses(long endSequence) {
    if (endSequence > state.getReceivedEnd()) {
      state.storeReceivedEnd(endSequence);
      deliverBusyResponses(endSequence);
    }
  }

  /** Repeats the first responses whose poll was interrupted. */
  public void repeatResponses() {
    while (state.answeredEnd < state.getReceivedEnd()) {
      if (response.wrap(results.getEntryAddress(results.deliveredEnd)).getSequence()
          == state.answeredEnd) {
        deliverResult(response);
      } else {
        deliverBusyResponses(state.answeredEnd + 1);
      }
    }
  }

  public void deliverReplayedStep(FeedStep step) {
    listener.onReplayedStep(step);
    callbackCount++;
    state.replayStep = step.getStep() + 1;
  }

  /** Delivers the events that were received and committed. */
  public void deliverEvents() {
    while (events.deliveredEnd < state.receivedEventEnd) {
      listener.onEvent(event.wrap(events.getEntryAddress(events.deliveredEnd)));
      callbackCount++;
      events.deliveredEnd++;
    }
  }

  /**
   * Reports at most {@code limit} outcomes of events, and as many of results. Returns true if the
   * results have reached that limit.
   */
  public boolean deliverOutcomes(int limit) {
    if (events.head != events.deliveredEnd) {
      deliverEventOutcomes(Math.min(events.deliveredEnd, events.head + limit));
    }
    long limitEnd = results.head + limit;
    if (results.head != results.deliveredEnd) {
      deliverResultOutcomes(Math.min(results.deliveredEnd, limitEnd));
    }
    return results.head == limitEnd;
  }

  /**
   * Decides the {@linkplain ClientState#hasInheritedEntries inherited entries} whose outcome is
   * known, and reports about {@code limit} revocations of each kind.
   *
   * @param isProbeFinal whether an entry that the history does not decide is of a lost incarnation
   */
  public void endInheritedEntries(boolean isProbeFinal, int limit) {
    endInheritedEntries(
        events,
        isProbeFinal,
        limit,
        entry -> listener.onEvent(event.wrap(entry)),
        entry -> listener.onEventRevoked(event.wrap(entry)));
    endInheritedEntries(
        results,
        isProbeFinal,
        limit,
        entry -> listener.onResponse(response.wrap(entry)),
        entry -> listener.onRevoked(response.wrap(entry)));
  }

  /** Two restores of one backup use the same epochs and steps. */
  private boolean isOfReplacedIncarnation(int epoch) {
    long incarnation = state.getInheritedIncarnation();
    return Incarnations.getGeneration(epoch) == incarnation >>> Integer.SIZE
        && finality.getIncarnation(epoch) != incarnation;
  }

  private void endInheritedEntries(
      OpenQueue queue,
      boolean isProbeFinal,
      int limit,
      LongConsumer deliveryHandler,
      LongConsumer revocationHandler) {
    long limitCount = callbackCount + limit;
    for (long index = queue.head;
        index < queue.deliveredEnd && callbackCount < limitCount;
        index++) {
      if (queue.isMarked(index)) {
        continue;
      }
      Outcome outcome = getOutcome(queue, index);
      if (outcome == Outcome.OPEN && !isProbeFinal) {
        break;
      }
      long entry = queue.getEntryAddress(index);
      boolean isRevoked =
          outcome != Outcome.FINAL || isOfReplacedIncarnation(queue.getEpoch(index));
      boolean isReplayed =
          !isRevoked
              && !(queue.equals(results)
                  && ResultCode.isLoggedWithoutFirm(response.wrap(entry).getResultCode()));
      if (!isReplayed && index >= queue.delayedEnd) {
        // An interrupted poll stored the entry, and may not have reached its callback.
        deliveryHandler.accept(entry);
        callbackCount++;
        queue.delayedEnd = index + 1;
      }
      if (isRevoked) {
        revocationHandler.accept(entry);
        callbackCount++;
      }
      queue.markInheritedEntry(index, isRevoked || isReplayed);
    }
    queue.dropEndedEntries();
  }

  /**
   * Reports at most {@code limit} results and as many events that have passed the finality bound.
   *
   * @param isWaitingForEvents whether a final result waits for its events, and so counts as delayed
   */
  public void deliverDelays(long nowNanos, boolean isWaitingForEvents, int limit) {
    for (int count = 0;
        count < limit && isNextDelayed(results, nowNanos, isWaitingForEvents);
        count++) {
      listener.onFinalityDelayed(response.wrap(results.getEntryAddress(results.delayedEnd)));
      callbackCount++;
      results.delayedEnd++;
    }
    for (int count = 0; count < limit && isNextDelayed(events, nowNanos, false); count++) {
      listener.onEventFinalityDelayed(event.wrap(events.getEntryAddress(events.delayedEnd)));
      callbackCount++;
      events.delayedEnd++;
    }
  }

  /** Returns {@code timeNanos}, or the time of the next delay notice if that is earlier. */
  public long limitToNextDelay(long timeNanos) {
    return limitToNextDelay(events, limitToNextDelay(results, timeNanos));
  }

  private long limitToNextDelay(OpenQueue queue, long timeNanos) {
    return isOlder(queue, queue.delayedEnd, timeNanos, finalityBoundNanos)
        ? queue.getTimeNanos(queue.delayedEnd) + finalityBoundNanos
        : timeNanos;
  }

  /** Returns true if a result or an event has been open for more than {@code ageNanos}. */
  public boolean hasOpenEntryOlderThan(long nowNanos, long ageNanos) {
    return isOlder(results, results.head, nowNanos, ageNanos)
        || isOlder(events, events.head, nowNanos, ageNanos);
  }

  private void deliverResult(Response result) {
    listener.onResponse(result);
    results.deliveredEnd++;
    if (result.getEpoch() >= state.answeredEpoch) {
      state.answeredEpoch = result.getEpoch();
      state.answeredStep = result.getStep();
    }
    callbackCount++;
    state.answeredEnd++;
  }

  private void deliverBusyResponses(long endSequence) {
    long firstSequence = state.answeredEnd;
    listener.onBusyResponses(busyResponses.wrap(firstSequence, endSequence));
    callbackCount += endSequence - firstSequence;
    state.answeredEnd = endSequence;
  }

  /** Stores the sequence number last, so that an entry that has it is complete. */
  private void writeEntry(
      long entry,
      long sequence,
      long enqueueNanos,
      int resultCode,
      int epoch,
      long step,
      long detail) {
    long header = state.getRequestWord(sequence, 0) & Response.REQUEST_HEADER_MASK;
    UnsafeApi.putLong(
        entry + OpenQueue.HEADER_OFFSET,
        (long) epoch << 32 | (long) resultCode << Response.CODE_SHIFT | header);
    UnsafeApi.putLong(entry + OpenQueue.STEP_OFFSET, step);
    UnsafeApi.putLong(entry + OpenQueue.TIME_OFFSET, enqueueNanos);
    UnsafeApi.putLong(entry + Response.CLIENT_ORDER_ID_OFFSET, state.getRequestWord(sequence, 1));
    UnsafeApi.putLong(entry + Response.TARGET_ORDER_ID_OFFSET, state.getRequestWord(sequence, 2));
    UnsafeApi.putLong(entry + Response.PRICE_QUANTITY_OFFSET, state.getRequestWord(sequence, 3));
    UnsafeApi.putLong(entry + Response.DETAIL_OFFSET, detail);
    UnsafeApi.putLongRelease(null, entry + Response.SEQUENCE_OFFSET, sequence);
  }

  private void deliverEventOutcomes(long end) {
    while (events.head < end) {
      Outcome outcome = getOutcome(events, events.head);
      if (outcome == Outcome.OPEN && events.head < decidedEventEnd) {
        outcome = findStoredOutcome(events);
      }
      if (outcome == Outcome.OPEN) {
        return;
      }
      event.wrap(events.getEntryAddress(events.head));
      events.markHeadDecided();
      if (outcome == Outcome.FINAL) {
        listener.onEventFinal(event);
      } else {
        listener.onEventRevoked(event);
      }
      removeHead(events);
    }
  }

  private void deliverResultOutcomes(long end) {
    // Nearly every result is of the epoch whose events are being received, and becomes final.
    int eventEpoch = state.eventEpoch;
    long completeStep = Math.min(state.eventStep - 1, finality.getFinalStep(eventEpoch));
    for (long index = results.head; index < end; index++) {
      if (results.isEnded(index)) {
        results.removeHead();
        continue;
      }
      response.wrap(results.getEntryAddress(index));
      int epoch = response.getEpoch();
      long step = response.getStep();
      boolean isFinal;
      if (epoch == eventEpoch && step <= completeStep) {
        isFinal = true;
      } else if (finality.getOutcome(epoch, step) == Outcome.REVOKED) {
        isFinal = false;
      } else if (epoch < eventEpoch && epoch < finality.getLastEpoch()) {
        isFinal = true;
      } else if (index < decidedResultEnd && findStoredOutcome(results) != Outcome.OPEN) {
        isFinal = findStoredOutcome(results) == Outcome.FINAL;
      } else {
        return;
      }
      results.markHeadDecided();
      if (isFinal) {
        listener.onFinal(response);
      } else {
        listener.onRevoked(response);
      }
      removeHead(results);
    }
  }

  /** A new lane directory may not know the outcome, and no delay notice may replace it. */
  private Outcome findStoredOutcome(OpenQueue queue) {
    return state.history.findOutcome(queue.getEpoch(queue.head), queue.getStep(queue.head));
  }

  private void removeHead(OpenQueue queue) {
    callbackCount++;
    queue.removeHead();
  }

  private boolean isNextDelayed(OpenQueue queue, long nowNanos, boolean includesDecided) {
    return isOlder(queue, queue.delayedEnd, nowNanos, finalityBoundNanos)
        && (includesDecided || getOutcome(queue, queue.delayedEnd) == Outcome.OPEN);
  }

  private Outcome getOutcome(OpenQueue queue, long index) {
    return finality.getOutcome(queue.getEpoch(index), queue.getStep(index));
  }

  private static boolean isOlder(OpenQueue queue, long index, long nowNanos, long ageNanos) {
    return index < queue.deliveredEnd && nowNanos - queue.getTimeNanos(index) > ageNanos;
  }
}

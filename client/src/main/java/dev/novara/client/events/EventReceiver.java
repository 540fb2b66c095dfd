package dev.novara.client.events;

import dev.novara.client.LaneListener;
import dev.novara.client.OrderEvent;
import dev.novara.client.RefilledRequest;
import dev.novara.client.ReplicaFeed;
import dev.novara.client.recovery.ClientState;
import dev.novara.client.recovery.ForeignRequestFinder;
import dev.novara.client.recovery.OpenQueue;
import dev.novara.client.recovery.RequestRecovery;
import dev.novara.client.recovery.StartPosition;
import dev.novara.protocol.lane.EventFiles;
import dev.novara.protocol.lane.EventWords;
import java.util.function.Consumer;
import org.agrona.UnsafeApi;
import org.jspecify.annotations.Nullable;

/**
 * Copies the lane's events into the state file, one final epoch after another. Its position names
 * an event and not a ring slot, so a restart, a lapped ring and another host are one case: attach
 * to a ring that holds the position, or else read the feed until one does.
 */
public final class EventReceiver {
  private final ClientState state;
  private final FinalityView finality;
  private final RevokedStepsReporter revokedSteps;
  private final ResponseBarrier barrier;
  private final RingEventSource ringSource;
  private final @Nullable FeedEventSource feedSource;
  private final @Nullable ForeignRequestFinder finder;
  private final StartPosition startPosition;
  private final long[] words = new long[EventWords.WORD_COUNT];
  private boolean isRecovering;

  public EventReceiver(
      ClientState state,
      FinalityView finality,
      RevokedStepsReporter revokedSteps,
      EventFiles files,
      int lane,
      @Nullable ReplicaFeed feed,
      @Nullable Consumer<RefilledRequest> foreignRequestHandler) {
    this.state = state;
    this.finality = finality;
    this.revokedSteps = revokedSteps;
    barrier = new ResponseBarrier(state);
    ringSource = new RingEventSource(files, lane);
    startPosition = new StartPosition(state, finality, ringSource);
    finder =
        foreignRequestHandler == null
            ? null
            : new ForeignRequestFinder(state.results, foreignRequestHandler);
    feedSource = feed == null ? null : new FeedEventSource(feed, finality, revokedSteps, finder);
  }

  /** While {@code recovery} is set, events come from the feed, after the steps that it matches. */
  public void setRecovery(@Nullable RequestRecovery recovery) {
    isRecovering = recovery != null;
    if (feedSource != null) {
      feedSource.setRecovery(recovery);
    }
  }

  /** Chooses whether finality is also read from the feed. */
  public void setSeatsStale(boolean isStale) {
    if (feedSource != null) {
      feedSource.setFinalityNeeded(isStale);
    }
  }

  /** Delivers events although requests stay unanswered, as they do without a responder. */
  public void releaseAwaitedStep() {
    barrier.releaseAwaitedStep();
  }

  /** Returns true if the events of final steps have to come from the feed. */
  public boolean isRefilling() {
    return feedSource != null && feedSource.isRefilling();
  }

  /** Returns true if all that the last read of the seats showed was received, without the feed. */
  public boolean isCaughtUp() {
    return state.eventEpoch == finality.getLastEpoch()
        && state.eventStep > finality.getFinalStep()
        && ringSource.isDrained()
        && (feedSource == null || !feedSource.isSubscribed());
  }

  /** Returns true if a seat has published anything since this receiver was caught up. */
  public boolean hasInput() {
    return !ringSource.isDrained() || finality.hasRecordAdvanced();
  }

  public StartPosition getStartPosition() {
    return startPosition;
  }

  /**
   * Updates the finality view, and receives at most {@code limit} events. Returns true if the state
   * changed. Every event received earlier must have been delivered.
   */
  public boolean receiveEvents(long nowNanos, LaneListener listener, int limit) {
    finality.readRecords();
    if (feedSource != null) {
      feedSource.pollFeed();
    }
    if (isCaughtUp()
        || state.eventEpoch == 0
        || (isRecovering && state.eventEpoch > revokedSteps.getReportedEpoch())) {
      return false;
    }
    long step = state.eventStep;
    long index = state.eventIndex;
    long finalStep = finality.getFinalStep(state.eventEpoch);
    boolean hasEpochEnded = state.eventEpoch < finality.getLastEpoch();
    if (hasEpochEnded && step > finalStep) {
      return enterNextEpoch();
    }
    EventSource source = selectSource(finalStep);
    if (source != null) {
      readSource(source, nowNanos, finalStep, hasEpochEnded ? finalStep : Long.MAX_VALUE, limit);
    } else if (step <= finalStep) {
      long lastStep = limitToSafeStep(finalStep, finalStep);
      // A client before a power loss may have numbered the events of the gap.
      boolean isSkipBlocked =
          state.receivedEventEnd < state.getSequenceFloor()
              && state.events.head < state.receivedEventEnd;
      if (lastStep >= step && !isSkipBlocked) {
        listener.onEventGap(step, lastStep);
        state.skipEventSequences();
        advancePast(lastStep);
      }
    }
    return state.eventStep != step || state.eventIndex != index;
  }

  /** Waits for the open events to end, so that their revocations precede the new epoch's events. */
  private boolean enterNextEpoch() {
    if (state.events.head < state.receivedEventEnd) {
      return false;
    }
    state.eventStep = finality.getNextFirstStep(state.eventEpoch);
    state.eventEpoch = finality.getNextEpoch(state.eventEpoch);
    state.eventIndex = 0;
    // A client before a power loss may have numbered revoked events of the ended epoch.
    state.skipEventSequences();
    ringSource.detach();
    return true;
  }

  /** Returns null if no ring holds the position, and the feed is absent or has nothing yet. */
  private @Nullable EventSource selectSource(long finalStep) {
    if (!isRecovering
        && (ringSource.isAttached()
            || ringSource.attach(state.eventEpoch, state.eventStep, state.eventIndex))) {
      if (feedSource != null && feedSource.isRefilling()) {
        feedSource.unsubscribe();
      }
      return ringSource;
    }
    // Only a final position survives every failover, so only there can a refill start.
    if (feedSource != null && !feedSource.isRefilling() && state.eventStep <= finalStep) {
      feedSource.startRefill(state.eventStep, state.eventIndex);
    }
    return isRefilling() ? feedSource : null;
  }

  private void readSource(
      EventSource source, long nowNanos, long finalStep, long lastStep, int limit) {
    long safeStep = Math.min(lastStep, getSafeStep());
    long end =
        Math.min(
            state.receivedEventEnd + limit, state.committedEventHead + state.events.getCapacity());
    while (source.peekEvent(words)) {
      long step = words[EventWords.STEP];
      if (EventWords.unpackEpoch(words[EventWords.HEADER]) != state.eventEpoch || step > lastStep) {
        advancePast(limitToSafeStep(finalStep, finalStep));
        return;
      }
      if (step > safeStep || state.receivedEventEnd == end) {
        advancePast(limitToSafeStep(Math.min(finalStep, step - 1), Math.max(finalStep, step)));
        return;
      }
      appendEvent(nowNanos);
      source.consumeEvent();
    }
    advancePast(limitToSafeStep(source.getDrainedStep(finalStep), finalStep));
  }

  private void appendEvent(long nowNanos) {
    reportForeignRequests(words[EventWords.STEP]);
    long sequence = state.receivedEventEnd++;
    long entry = state.events.getEntryAddress(sequence);
    UnsafeApi.putLong(entry + OpenQueue.HEADER_OFFSET, words[EventWords.HEADER]);
    UnsafeApi.putLong(entry + OpenQueue.STEP_OFFSET, words[EventWords.STEP]);
    UnsafeApi.putLong(entry + OpenQueue.TIME_OFFSET, nowNanos);
    UnsafeApi.putLong(entry + OrderEvent.SEQUENCE_OFFSET, sequence);
    UnsafeApi.putLong(entry + OrderEvent.ORDER_ID_OFFSET, words[EventWords.ORDER_ID]);
    UnsafeApi.putLong(entry + OrderEvent.PRICE_QUANTITY_OFFSET, words[EventWords.PRICE_QUANTITY]);
    advancePast(words[EventWords.STEP] - 1);
    state.eventIndex++;
  }

  private long getSafeStep() {
    return isRecovering ? Long.MAX_VALUE : barrier.getSafeStep(state.eventEpoch);
  }

  /** Returns {@code step} or the safe step if that is lower, and awaits {@code committedStep}. */
  private long limitToSafeStep(long step, long committedStep) {
    long safeStep = getSafeStep();
    if (committedStep > safeStep) {
      barrier.awaitStep(state.eventEpoch, committedStep);
    }
    return Math.min(step, safeStep);
  }

  private void reportForeignRequests(long safeStep) {
    if (finder != null) {
      finder.reportRequests(safeStep);
    }
  }

  private void advancePast(long step) {
    if (step >= state.eventStep) {
      reportForeignRequests(step);
      state.eventStep = step + 1;
      state.eventIndex = 0;
    }
  }
}

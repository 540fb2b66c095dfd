package dev.novara.client.recovery;

import dev.novara.client.LaneListener;
import dev.novara.client.events.FinalityView;
import dev.novara.client.events.RingEventSource;
import dev.novara.protocol.lane.EventWords;

/**
 * Decides where the events of a state without a position begin: at the step that the firm named, or
 * else at the present. It then reports the earlier events that the firm does not get.
 */
public final class StartPosition {
  private final ClientState state;
  private final FinalityView finality;
  private final RingEventSource ringSource;

  public StartPosition(ClientState state, FinalityView finality, RingEventSource ringSource) {
    this.state = state;
    this.finality = finality;
    this.ringSource = ringSource;
  }

  /** Gives the state its position if it has none and one is known. A commit must follow. */
  public void initialize() {
    long finalStep = finality.getFinalStep();
    if (state.eventEpoch != 0
        || !finality.isCurrent()
        || state.eventStep > finalStep + 1
        || state.hasInheritedEntries()) {
      return;
    }
    state.skipEventSequences();
    if (state.eventStep == 0) {
      state.storeStartGap(findFirstPossibleEventStep(), finalStep);
      state.eventStep = finalStep + 1;
      state.resumeCheck.storeStartStep(state.eventStep);
    }
    state.eventEpoch = finality.findEpoch(state.eventStep);
  }

  /** Reports the gap before the start, in every poll of every client until a callback returns. */
  public void reportGap(LaneListener listener) {
    long firstStep = state.getStartGapFirstStep();
    if (firstStep == 0 || state.eventEpoch == 0) {
      return;
    }
    listener.onEventGap(firstStep, state.getStartGapLastStep());
    state.storeStartGap(0, 0);
  }

  /** Returns the first final step that the rings do not prove to be without an event, or 0. */
  private long findFirstPossibleEventStep() {
    long[] words = new long[EventWords.WORD_COUNT];
    long step = 1;
    while (step <= finality.getFinalStep()) {
      int epoch = finality.findEpoch(step);
      long lastStep = finality.getFinalStep(epoch);
      boolean hasEntry = ringSource.attach(epoch, step, 0) && ringSource.peekEvent(words);
      boolean isRetained = ringSource.isAttached();
      ringSource.detach();
      if (!isRetained) {
        return step;
      }
      if (hasEntry
          && EventWords.unpackEpoch(words[EventWords.HEADER]) == epoch
          && words[EventWords.STEP] <= lastStep) {
        return words[EventWords.STEP];
      }
      step = lastStep + 1;
    }
    return 0;
  }
}

package dev.novara.client.events;

import dev.novara.client.LaneListener;
import dev.novara.client.RevokedSteps;
import dev.novara.client.recovery.ClientState;
import dev.novara.client.recovery.OpenQueue;
import dev.novara.protocol.lane.EventFiles;

/**
 * Reports the revoked steps of each ended epoch. They follow from the final epoch history alone, so
 * every client starts at the first epoch, and stores no cursor.
 */
public final class RevokedStepsReporter implements RevokedSteps {
  private final ClientState state;
  private final FinalityView finality;
  private final RingEventSource rings;

  /** The index in the epoch history of the first epoch whose start is unreported. */
  private int nextIndex;

  private int epoch;
  private int nextEpoch;
  private long firstStep;

  public RevokedStepsReporter(
      ClientState state, FinalityView finality, EventFiles files, int lane) {
    rings = new RingEventSource(files, lane);
    this.state = state;
    this.finality = finality;
  }

  /** Reports each epoch whose results and events in the state have all had their outcomes. */
  public void reportEndedEpochs(LaneListener listener) {
    while (nextIndex < finality.getEpochCount() && hasEnteredEpoch(finality.getEpoch(nextIndex))) {
      epoch = getReportedEpoch();
      nextEpoch = finality.getEpoch(nextIndex);
      firstStep = finality.getFirstStep(nextIndex);
      // No epoch precedes epoch 1.
      if (nextEpoch > 1) {
        listener.onStepsRevoked(this);
      }
      nextIndex++;
    }
  }

  /** Returns whether every epoch that is known to have ended has been reported. */
  public boolean isCaughtUp() {
    return nextIndex == finality.getEpochCount();
  }

  /** Returns the last epoch whose predecessors have all been reported, or 0. */
  int getReportedEpoch() {
    return nextIndex == 0 ? 0 : finality.getEpoch(nextIndex - 1);
  }

  private boolean hasEnteredEpoch(int startedEpoch) {
    OpenQueue results = state.results;
    return state.eventEpoch >= startedEpoch
        && (results.head == results.deliveredEnd || results.getEpoch(results.head) >= startedEpoch);
  }

  @Override
  public int getEpoch() {
    return epoch;
  }

  @Override
  public long getFirstStep() {
    return firstStep;
  }

  @Override
  public int getNextEpoch() {
    return nextEpoch;
  }

  @Override
  public boolean mayIncludeUnreportedOutcomes() {
    return epoch != 0 && state.isUntrackedStep(firstStep) && !isTrackedEpoch();
  }

  /**
   * Only the lane directory that serves an epoch gets its open results and events. Nothing shows
   * which one served an epoch whose start never became final.
   */
  private boolean isTrackedEpoch() {
    return state.isLaneTracked()
        && nextEpoch == epoch + 1
        && rings.attach(epoch, Long.MAX_VALUE, 0);
  }
}

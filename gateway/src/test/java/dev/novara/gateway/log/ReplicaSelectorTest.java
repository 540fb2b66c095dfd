package dev.novara.gateway.log;

import static org.assertj.core.api.Assertions.assertThat;

import dev.novara.client.feed.FeedQueries.StatusResult;
import dev.novara.protocol.Limits;
import dev.novara.protocol.feed.ReplicaState;
import dev.novara.protocol.feed.ReplicaStatus;
import java.util.ArrayList;
import java.util.List;
import java.util.function.LongUnaryOperator;
import java.util.stream.IntStream;
import org.agrona.concurrent.CachedNanoClock;
import org.junit.jupiter.api.Test;

/** The feed starts on replica 0, and replica 3 is the most advanced. Times are in milliseconds. */
final class ReplicaSelectorTest {
  private static final long MAX_LIVE_STEPS = 1000;
  private static final int BEST_INDEX = 3;

  private record Change(long millis, int index) {}

  private final CachedNanoClock clock = new CachedNanoClock();
  private final ReplicaLagMonitor monitor =
      new ReplicaLagMonitor(this::queryStatuses, MAX_LIVE_STEPS, clock);
  private final ReplicaSelector selector = new ReplicaSelector(monitor, 0);
  private LongUnaryOperator ownStepByMillis = millis -> millis;
  private LongUnaryOperator otherStepByMillis = millis -> millis;
  private int otherEpoch = 1;
  private long responseMillis;
  private boolean isInLongStep;

  /** The replica delivers one step every 50 ms, and the others one in each millisecond. */
  @Test
  void aReplicaThatStaysBehindIsLeft() {
    ownStepByMillis = millis -> millis / 50;

    assertThat(listChanges(1000, ownStepByMillis)).containsExactly(new Change(400, BEST_INDEX));
  }

  @Test
  void aShortLagCausesNoChange() {
    ownStepByMillis = millis -> millis - 90;

    assertThat(listChanges(10_000, ownStepByMillis)).isEmpty();
  }

  @Test
  void aReplayOnACurrentReplicaCausesNoChange() {
    assertThat(listChanges(10_000, millis -> millis / 50)).isEmpty();
  }

  @Test
  void slowResponsesAreNoLag() {
    responseMillis = 2000;

    assertThat(listChanges(20_000, ownStepByMillis)).isEmpty();
  }

  @Test
  void theStepsOfAnotherEpochAreNoLag() {
    otherStepByMillis = millis -> millis + 500;
    otherEpoch = 2;

    assertThat(listChanges(10_000, ownStepByMillis)).isEmpty();
  }

  @Test
  void aChangeThatNeedsAReplayWaitsForFiveSeconds() {
    otherStepByMillis = millis -> millis + 100 * MAX_LIVE_STEPS;

    assertThat(listChanges(6000, ownStepByMillis)).containsExactly(new Change(5100, BEST_INDEX));
  }

  @Test
  void aFeedWithoutRecordsNeedsNoReplay() {
    otherStepByMillis = millis -> millis + 100 * MAX_LIVE_STEPS;

    assertThat(listChanges(1000, _ -> ReplicaSelector.NO_POSITION))
        .containsExactly(new Change(300, BEST_INDEX));
  }

  /** The others complete the step after 10 s. */
  @Test
  void aLongStepIsLeftOnlyAfterThreeTimesItsDurationOnAnotherReplica() {
    isInLongStep = true;
    ownStepByMillis = _ -> 500;
    otherStepByMillis = millis -> millis < 10_000 ? 500 : 600;

    assertThat(listChanges(30_000, ownStepByMillis)).isEmpty();
    assertThat(listChanges(31_000, ownStepByMillis)).hasSize(1);
  }

  /** Returns the changes of a feed that stays on replica 0. */
  private List<Change> listChanges(long endMillis, LongUnaryOperator completeStepByMillis) {
    List<Change> changes = new ArrayList<>();
    while (getMillis() < endMillis) {
      long millis = getMillis();
      int index =
          selector.selectReplica(
              0, completeStepByMillis.applyAsLong(millis), isInLongStep, clock.nanoTime());
      if (index != ReplicaSelector.NO_CHANGE) {
        changes.add(new Change(millis, index));
      }
      monitor.doWork();
      clock.advance(100_000_000);
    }
    return changes;
  }

  /** Replica 0 answers at once, and the others after {@link #responseMillis}. */
  private List<StatusResult> queryStatuses() {
    long ownStep = ownStepByMillis.applyAsLong(getMillis());
    clock.advance(responseMillis * 1_000_000);
    long otherStep = otherStepByMillis.applyAsLong(getMillis());
    return IntStream.range(0, Limits.REPLICA_COUNT)
        .mapToObj(
            index ->
                index == 0
                    ? createResult(index, 1, ownStep)
                    : createResult(index, otherEpoch, otherStep - (index == BEST_INDEX ? 0 : 1)))
        .toList();
  }

  private static StatusResult createResult(int index, int epoch, long step) {
    var status =
        new ReplicaStatus(ReplicaState.SYNCED, true, false, epoch, step, step, step, 1, 1, 0, 0);
    return new StatusResult(index, status, "");
  }

  private long getMillis() {
    return clock.nanoTime() / 1_000_000;
  }
}

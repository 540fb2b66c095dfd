package dev.novara.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.novara.client.feed.HistoryDivergedException;
import dev.novara.protocol.EpochHistory;
import dev.novara.protocol.Incarnations;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

final class HistoryVerifierTest {
  private static final EpochHistory HISTORY = EpochHistory.EMPTY.withEpoch(1, 1, 1);

  @Test
  void detectsTheLossOfAUsedStepAboveTheResumeStep() {
    var verifier = new HistoryVerifier(createPoint(), 12);
    verifier.verifyFinality(11, HISTORY);
    assertThat(verifier.getVerifiedStep()).isEqualTo(-1);
    assertThatThrownBy(() -> verifier.verifyFinality(30, HISTORY.withEpoch(2, 12, 5)))
        .isInstanceOf(HistoryDivergedException.class);
  }

  @Test
  void toleratesTheLossOfUnusedSteps() {
    var verifier = new HistoryVerifier(createPoint(), 12);
    verifier.verifyFinality(14, HISTORY.withEpoch(2, 13, 5));
    assertThat(verifier.getVerifiedStep()).isEqualTo(14);
  }

  @ParameterizedTest
  @ValueSource(ints = {4999, 4500, 905, 904, 10})
  void detectsARestoreInAHistoryThatExceedsItsCapacity(int lastUsedStep) {
    EpochHistory history = EpochHistory.EMPTY;
    for (int epoch = 1; epoch <= 5000; epoch++) {
      history = history.withEpoch(epoch, epoch, epoch);
    }
    var first = new HistoryVerifier(ResumePoint.ofStep(1), 0);
    first.verifyFinality(5000, history);
    ResumePoint point =
        new HistoryVerifier(first.getResumePoint(1), lastUsedStep).getResumePoint(1);
    point = ResumePoint.decode(point.encode());

    var unchanged = new HistoryVerifier(point, lastUsedStep);
    unchanged.verifyFinality(5000, history);
    assertThat(unchanged.getVerifiedStep()).isEqualTo(5000);
    EpochHistory restored =
        history
            .getFirstEntries(lastUsedStep - 1)
            .withEpoch(Incarnations.getInitialPromise(1) + 1, lastUsedStep, lastUsedStep);
    var verifier = new HistoryVerifier(point, lastUsedStep);
    assertThatThrownBy(() -> verifier.verifyFinality(6000, restored))
        .isInstanceOf(HistoryDivergedException.class);
  }

  /** The point keeps the epochs from step 906 on, and none that the second restore has. */
  @Test
  void detectsASecondRestoreBeforeTheOldestKnownEpoch() {
    int firstEpoch = Incarnations.getInitialPromise(1) + 1;
    EpochHistory history = HISTORY.withEntry(new EpochHistory.Entry(firstEpoch, 2, 2, 7));
    for (int step = 3; step <= 5001; step++) {
      history = history.withEpoch(firstEpoch + step, step, step);
    }
    var first = new HistoryVerifier(ResumePoint.ofStep(1), 0);
    first.verifyFinality(5001, history);
    var verifier = new HistoryVerifier(first.getResumePoint(5002), 5001);

    // A replica that is behind in the same history causes no error.
    verifier.verifyFinality(905, history.getFirstEntries(905));
    EpochHistory restored = HISTORY.withEntry(new EpochHistory.Entry(firstEpoch, 2, 2, 8));
    assertThatThrownBy(() -> verifier.verifyFinality(906, restored))
        .isInstanceOfSatisfying(
            HistoryDivergedException.class,
            exception -> assertThat(exception.getLastCommonStep()).isZero());
  }

  /** Returns the point of step 10 in a history that is final up to step 20. */
  private static ResumePoint createPoint() {
    var verifier = new HistoryVerifier(ResumePoint.ofStep(1), 0);
    verifier.verifyFinality(20, HISTORY);
    return ResumePoint.decode(verifier.getResumePoint(10).encode());
  }
}

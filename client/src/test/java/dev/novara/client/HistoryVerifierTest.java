package dev.novara.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.novara.client.feed.HistoryDivergedException;
import dev.novara.protocol.EpochHistory;
import org.junit.jupiter.api.Test;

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

  /** Returns the point of step 10 in a history that is final up to step 20. */
  private static ResumePoint createPoint() {
    var verifier = new HistoryVerifier(ResumePoint.ofStep(1), 0);
    verifier.verifyFinality(20, HISTORY);
    return ResumePoint.decode(verifier.getResumePoint(10).encode());
  }
}

package dev.novara.gateway.lane;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.BitSet;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The search for the oldest archived step while a replica is absent or slow. */
final class MarkerSearchTest {
  private static final int END_STEP = 3000;

  private final BitSet readSteps = new BitSet();
  private int timeoutCount;

  @ParameterizedTest
  @ValueSource(ints = {2, 3, 2000, END_STEP - 1, END_STEP})
  void anAbsentReplicaCostsAtMostOneTimeout(int oldestStep) {
    assertReadsFrom(oldestStep, oldestStep);
    assertThat(timeoutCount).isLessThanOrEqualTo(1);
  }

  @ParameterizedTest
  @ValueSource(ints = {2, 700, 1999})
  void theStepsThatOnlyASlowReplicaHasAreRead(int oldestStep) {
    assertReadsFrom(oldestStep, 2000);
  }

  /** The replicas that answer a first attempt serve the steps from {@code oldestFastStep} on. */
  private void assertReadsFrom(int oldestStep, int oldestFastStep) {
    MarkerSearch.StepReader reader =
        (firstStep, endStep, isRetrying) -> {
          if (firstStep < (isRetrying ? oldestStep : oldestFastStep)) {
            timeoutCount += isRetrying ? 1 : 0;
            return firstStep;
          }
          readSteps.set((int) firstStep, (int) endStep);
          return endStep;
        };

    assertThat(MarkerSearch.findLastMissingStep(reader, 1, END_STEP)).isEqualTo(oldestStep - 1);
    assertThat(readSteps.nextClearBit(oldestStep)).isEqualTo(END_STEP);
  }
}

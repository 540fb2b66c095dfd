package dev.novara.sequencer.ingress;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Every round answers BUSY, so the batch shrinks to its minimum. */
class ClosedAdmissionSchedulingTest extends RequestSchedulerFixture {
  @ParameterizedTest
  @ValueSource(ints = {3, 4, 8})
  void aQuietFirmDoesNotWithholdTheBusyAnswersOfAnother(int quietCount) {
    gate.setStepLimit(0);
    addOrders(first, quietCount, LONG_SLACK_NANOS);
    addOrders(second, 9, SHORT_SLACK_NANOS);

    for (int count = 0; count < 2 * SHORT_SLACK_NANOS / CYCLE_NANOS; count++) {
      runCycle();
    }

    assertThat(second.queue.getCount()).as("unanswered requests").isZero();
    assertThat(first.queue.getCount()).isEqualTo(quietCount);
  }
}

package dev.novara.sequencer.round;

import static org.assertj.core.api.Assertions.assertThat;

import dev.novara.protocol.OrderType;
import dev.novara.protocol.StepBatch;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;

class RoundWarmUpTest {
  /** The JVM compiles a method with a loop fully only after 600 calls. */
  @Test
  void runsEnoughMassCancelsToCompileThem() {
    var massCancelCount = new AtomicInteger();
    RoundWarmUp.run(
        (steps, _) -> {
          for (int index = 0; index < steps.getCount(); index++) {
            long header = steps.getWords()[index * StepBatch.WORDS_PER_STEP];
            if (StepBatch.unpackType(header) == OrderType.MASS_CANCEL) {
              massCancelCount.incrementAndGet();
            }
          }
        });
    assertThat(massCancelCount).hasValueGreaterThan(600);
  }
}

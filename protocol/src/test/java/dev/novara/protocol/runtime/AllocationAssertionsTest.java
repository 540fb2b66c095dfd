package dev.novara.protocol.runtime;

import static dev.novara.protocol.runtime.AllocationAssertions.assertSteadyStateAllocatesNothing;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.function.IntPredicate;
import org.junit.jupiter.api.Test;

class AllocationAssertionsTest {
  private final Object[] escapedObjects = new Object[1];
  private int passCount;

  @Test
  void oneObjectInTwentyPassesFails() {
    assertThatThrownBy(
            () -> runPasses(pass -> pass % AllocationAssertions.CONSECUTIVE_PASS_COUNT == 0))
        .hasMessageContaining("no 20 consecutive passes");
  }

  @Test
  void allocationDuringWarmUpIsIgnored() {
    runPasses(pass -> pass < 10);
    assertThat(escapedObjects[0]).isNotNull();
    assertThat(passCount).isGreaterThanOrEqualTo(10 + AllocationAssertions.CONSECUTIVE_PASS_COUNT);
  }

  private void runPasses(IntPredicate isAllocating) {
    assertSteadyStateAllocatesNothing(
        () -> {
          if (isAllocating.test(passCount++)) {
            escapedObjects[0] = new Object();
          }
        });
  }
}

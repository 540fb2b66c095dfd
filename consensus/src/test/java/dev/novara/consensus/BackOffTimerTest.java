package dev.novara.consensus;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class BackOffTimerTest {
  private final BackOffTimer timer = new BackOffTimer(TimeUnit.SECONDS.toNanos(3));

  @Test
  void reportsALastingConditionAtDoublingIntervalsOfAtMostFiveMinutes() {
    assertThat(IntStream.range(0, 1200).filter(second -> isDue(true, second)))
        .containsExactly(3, 5, 9, 17, 33, 65, 129, 257, 513, 813, 1113);
  }

  @Test
  void restartsWhenTheConditionEnds() {
    assertThat(IntStream.range(0, 20).filter(second -> isDue(second != 10, second)))
        .containsExactly(3, 5, 9, 14, 16);
  }

  private boolean isDue(boolean condition, int second) {
    return timer.isDue(condition, TimeUnit.SECONDS.toNanos(second));
  }
}

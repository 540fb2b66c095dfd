package dev.novara.platform.process;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class StageTimerTest {
  @Test
  void countsDurationsAboveAQuarterOfTheBoundAsSlow() {
    Counters counters = Counters.createInMemory();

    LongStream.of(250, 251, -5, 100)
        .forEach(new StageTimer(counters, "flush", 1000)::recordDuration);

    assertThat(
            Stream.of("samples_total", "slow_samples_total", "nanos_total", "max_nanos")
                .map(name -> counters.getCounter("stage_" + name, "stage", "flush").get()))
        .containsExactly(4L, 1L, 601L, 251L);
  }
}

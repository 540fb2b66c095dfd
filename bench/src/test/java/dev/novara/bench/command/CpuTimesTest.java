package dev.novara.bench.command;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;

class CpuTimesTest {
  @Test
  void theStealShareCoversOnlyTheGivenCpusAndCountsNoGuestTime() {
    List<String> lines =
        List.of(
            "cpu  900 0 0 0 0 0 0 900 0 0",
            "cpu1 50 10 10 10 5 5 5 15 40 7",
            "cpu10 800 0 0 0 0 0 0 800 0 0",
            "intr 1 2");

    CpuTimes times = CpuTimes.parseTimes(lines, List.of(1));

    assertThat(times.computeStealShareSince(new CpuTimes(5, 10))).isEqualTo(0.1);
    assertThat(times.computeStealShareSince(times)).isZero();
  }
}

package dev.novara.bench.command;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.novara.bench.workload.Workload;
import dev.novara.cluster.launch.JvmRole;
import dev.novara.protocol.NovaraException;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class WorkloadFileTest {
  private static final Path WORKLOADS = JvmRole.getInstallationDirectory().resolve("workloads");

  @TempDir Path directory;

  @Test
  void everyShippedWorkloadIsValid() throws IOException {
    try (Stream<Path> files = Files.list(WORKLOADS)) {
      assertThat(files)
          .isNotEmpty()
          .allSatisfy(
              file ->
                  assertThat(file).hasFileName(WorkloadFile.readWorkload(file).name() + ".toml"));
    }
  }

  @Test
  void readsEveryKeyAndScalesBothRates() {
    Workload workload =
        WorkloadFile.readWorkload(WORKLOADS.resolve("lane_burst.toml")).scaleRates(0.5);

    assertThat(workload.book()).isEqualTo(new Workload.Book(100_000, 100_000, 20, 10, 500));
    assertThat(workload.mix())
        .isEqualTo(new Workload.Mix(0.48, 0.42, 0.07, 0.027, 0.003, 0, 2, 0.9));
    assertThat(workload.phases().getLast())
        .isEqualTo(
            new Workload.Phase(
                2000,
                3e6,
                Workload.Arrivals.POISSON,
                new Workload.Burst(List.of(3), 20, 5e7, 1009),
                Workload.Sweep.NONE));
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      value = {
        "lanes = 49 | lanes = 65 | lanes must be from 1 to 64, but is 65",
        "firms = 300 | firm_count = 300 | unknown key firm_count",
        "limit = 0.48 | limit = 0.5 | the shares in [mix] must sum to 1, but sum to 1.02",
        "resting_orders = 100000 | resting_orders = 20000000 | book.resting_orders must be from 0 to",
        "rate = 6000000 | rate = -1 | phase.rate must be from 0 to",
        "poisson | bursty | must be one of [poisson, uniform]",
        "burst_lanes = [3] | burst_lanes = [49] | phase.burst_lanes must be from 0 to 48, but is 49",
        "burst_us = 20 | burst_us = 2000 | phase.burst_us must be from 1 to 1009, but is 2000",
        "burst_us = 20 | # | a phase with a burst needs all of"
      })
  void refusesAnInvalidValueByName(String original, String replacement, String reason)
      throws IOException {
    Path file = directory.resolve("invalid.toml");
    Files.writeString(
        file,
        Files.readString(WORKLOADS.resolve("lane_burst.toml")).replace(original, replacement));

    assertThatThrownBy(() -> WorkloadFile.readWorkload(file))
        .isInstanceOf(NovaraException.class)
        .hasMessageContainingAll(file.toString(), reason);
  }
}

package dev.novara.client;

import static dev.novara.protocol.runtime.AllocationAssertions.assertSteadyStateAllocatesNothing;
import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

final class LaneClientAllocationTest {
  private static final int BATCH_COUNT = 20_000;

  @Test
  void clientPublishersAndMonitorAllocateNothingPerBatch() {
    try (var benchmark = new LaneClientBenchmark()) {
      assertSteadyStateAllocatesNothing(() -> benchmark.runBatches(BATCH_COUNT / 10));

      assertThat(benchmark.finalCount).isGreaterThan(BATCH_COUNT * LaneClientBenchmark.BATCH_SIZE);
      assertThat(benchmark.finalEventCount).isGreaterThan(BATCH_COUNT);
    }
  }
}

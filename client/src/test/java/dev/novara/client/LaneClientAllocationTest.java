package dev.novara.client;

import static org.assertj.core.api.Assertions.assertThat;

import com.sun.management.ThreadMXBean;
import java.lang.management.ManagementFactory;
import org.junit.jupiter.api.Test;

final class LaneClientAllocationTest {
  private static final int BATCH_COUNT = 20_000;

  @Test
  void clientPublishersAndMonitorAllocateNothingPerBatch() {
    var threads = (ThreadMXBean) ManagementFactory.getThreadMXBean();
    try (var benchmark = new LaneClientBenchmark()) {
      benchmark.runBatches(BATCH_COUNT);
      long initialBytes = threads.getCurrentThreadAllocatedBytes();
      benchmark.runBatches(BATCH_COUNT);
      long allocatedBytes = threads.getCurrentThreadAllocatedBytes() - initialBytes;

      // The compiler may intern a few string constants on this thread.
      assertThat(allocatedBytes).isLessThan(4096);
      assertThat(benchmark.finalCount).isGreaterThan(BATCH_COUNT * LaneClientBenchmark.BATCH_SIZE);
      assertThat(benchmark.finalEventCount).isGreaterThan(BATCH_COUNT);
    }
  }
}

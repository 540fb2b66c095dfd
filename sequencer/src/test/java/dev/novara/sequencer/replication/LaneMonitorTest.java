package dev.novara.sequencer.replication;

import static org.assertj.core.api.Assertions.assertThat;

import dev.novara.consensus.codec.Stall;
import org.junit.jupiter.api.Test;

final class LaneMonitorTest {
  private static final long SAMPLE_NANOS = 100_000_000;

  private long requestCount = 1000;
  private boolean isCutoffCurrent = true;
  private long nowNanos = 1L << 50;
  private long lastStep = 7;
  private long finalStep = 7;
  private final LaneMonitor monitor = new LaneMonitor(() -> requestCount, _ -> isCutoffCurrent);

  @Test
  void anIdleVenueAndAShortBurstOfBusyAreNoStall() {
    assertThat(runSamples(300, 0)).isEqualTo(Stall.NONE);
    assertThat(runSamples(3, 1000)).isEqualTo(Stall.NONE);
    assertThat(runSamples(30, 0)).isEqualTo(Stall.NONE);
  }

  @Test
  void requestsWithoutStepsAreAStallUntilAStepIsFinal() {
    assertThat(runSamples(15, 1)).isEqualTo(Stall.REQUESTS);
    finalStep = ++lastStep;
    assertThat(runSamples(3, 1)).isEqualTo(Stall.NONE);
  }

  @Test
  void refusedRequestsAreForgotten() {
    runSamples(15, 1);
    assertThat(runSamples(90, 0)).isEqualTo(Stall.REQUESTS);
    assertThat(runSamples(20, 0)).isEqualTo(Stall.NONE);
  }

  @Test
  void aWrongCutoffIsAStallWithoutAnyRequest() {
    isCutoffCurrent = false;
    assertThat(runSamples(5, 0)).isEqualTo(Stall.NONE);
    assertThat(runSamples(10, 0)).isEqualTo(Stall.CUTOFF);
  }

  @Test
  void stepsThatStayUnfinalizedAreAStall() {
    runSamples(300, 0);
    lastStep++;
    assertThat(runSamples(5, 0)).isEqualTo(Stall.NONE);
    assertThat(runSamples(10, 0)).isEqualTo(Stall.FINALITY);
  }

  private Stall runSamples(int sampleCount, int requestsPerSample) {
    Stall stall = Stall.NULL_VAL;
    for (int count = 0; count < sampleCount; count++) {
      nowNanos += SAMPLE_NANOS;
      requestCount += requestsPerSample;
      stall = monitor.findStall(true, lastStep, finalStep, nowNanos);
    }
    return stall;
  }
}

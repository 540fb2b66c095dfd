package dev.novara.sequencer.replication;

import static org.assertj.core.api.Assertions.assertThat;

import dev.novara.consensus.codec.Stall;
import dev.novara.protocol.VenueSettings;
import dev.novara.protocol.lane.LaneLayout;
import dev.novara.protocol.lane.LaneSettings;
import dev.novara.protocol.lane.SharedMemory;
import java.lang.foreign.Arena;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

final class LaneMonitorTest {
  private static final long SAMPLE_NANOS = 100_000_000;

  private long requestCount = 1000;
  private boolean isCutoffCurrent = true;
  private long nowNanos = 1L << 50;
  private long lastStep = 7;
  private long finalStep = 7;
  private int boundNanos = 5_000;
  private int minDelayNanos;
  private LaneMonitor monitor = new LaneMonitor(_ -> requestCount, _ -> isCutoffCurrent, 0);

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
  void aWaitWithinTheFinalityBoundIsNoStall() {
    monitor = new LaneMonitor(_ -> requestCount, _ -> true, 20 * SAMPLE_NANOS);
    runSamples(1, 0);
    lastStep++;
    assertThat(runSamples(20, 0)).isEqualTo(Stall.NONE);
    assertThat(runSamples(11, 0)).isEqualTo(Stall.FINALITY);
  }

  @Test
  void stepsThatStayUnfinalizedAreAStall() {
    runSamples(300, 0);
    lastStep++;
    assertThat(runSamples(5, 0)).isEqualTo(Stall.NONE);
    assertThat(runSamples(10, 0)).isEqualTo(Stall.FINALITY);
  }

  @ParameterizedTest
  @CsvSource({
    "0, REQUESTS",
    "-5, REQUESTS",
    "-6, NONE",
    "6, NONE",
    "-50000, NONE",
    "-101000, NONE",
    "101000, NONE",
    "-5000000, NONE",
    "5000000, NONE"
  })
  void refusedRequestsWithFalseTimestampsAreNoStall(long errorMicros, Stall expectedStall) {
    assertThat(sendRefusedRequests(errorMicros, 0, 30)).isEqualTo(expectedStall);
  }

  @Test
  void refusedRequestsAreAStallIfOnlySomeAreSeenWithinTheBound() {
    assertThat(sendRefusedRequests(0, 20_000, 60)).isEqualTo(Stall.REQUESTS);
  }

  @Test
  void refusedRequestsAreAStallIfASleepingMonitorSeesEachOneMillisecondLate() {
    boundNanos = 20_000_000;
    minDelayNanos = 1_000_000;
    assertThat(sendRefusedRequests(0, minDelayNanos, 30)).isEqualTo(Stall.REQUESTS);
  }

  /** The monitor's duty cycle follows each request after a random time up to maxDelayNanos. */
  private Stall sendRefusedRequests(long errorMicros, int maxDelayNanos, int requestLimit) {
    var random = new Random(1);
    var settings =
        new LaneSettings(
            new VenueSettings(2, 2, 10), 2, boundNanos, Math.max(10_000_000, 2 * boundNanos), 4);
    try (Arena arena = Arena.ofConfined()) {
      SharedMemory memory = SharedMemory.DIRECT;
      long[] addresses = LaneLayout.allocateLanes(arena, settings);
      var requests =
          new TimelyRequestCounter(
              settings, memory, addresses, lane -> lane == 1 ? requestCount : 0);
      var laneMonitor = new LaneMonitor(requests, _ -> true, 0);
      Stall stall = Stall.NULL_VAL;
      for (int count = 0; count < requestLimit; count++) {
        nowNanos += SAMPLE_NANOS;
        long slotOffset = LaneLayout.getSlotOffset(settings, requestCount++);
        long slot = addresses[1] + LaneLayout.getRingOffset(settings, 1) + slotOffset;
        memory.putLong(slot + LaneLayout.TIMESTAMP_OFFSET, nowNanos + errorMicros * 1_000);
        memory.putLong(addresses[1] + LaneLayout.getTailOffset(1), requestCount);
        laneMonitor.sampleTails(
            lastStep, nowNanos + random.nextInt(minDelayNanos, maxDelayNanos + 1));
        stall = laneMonitor.findStall(true, lastStep, finalStep, nowNanos);
      }
      return stall;
    }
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

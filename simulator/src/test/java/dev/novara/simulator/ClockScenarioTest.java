package dev.novara.simulator;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Long stops and suspensions. 2^47 ns is the period of the cutoff and of a step's timestamp. */
final class ClockScenarioTest {
  private static final long HOUR_NANOS = 3_600_000_000_000L;

  @ParameterizedTest
  @ValueSource(longs = {20 * HOUR_NANOS, 63 * HOUR_NANOS, 1L << 44, 1L << 47, 1L << 55})
  void tradingResumesOnAKeptLaneDirectoryAfterALongStop(long durationNanos) {
    try (var scenario = new Scenario(1, Scenario.ONE_HOST)) {
      List<Service> responders = new ArrayList<>(scenario.cluster.sequencers);
      responders.addAll(scenario.cluster.guards);
      responders.forEach(Service::disable);

      scenario.cluster.hosts.forEach(host -> host.skipTime(durationNanos));
      scenario.runMillis(5);
      responders.forEach(Service::enable);

      scenario.checkPromises();
    }
  }

  @ParameterizedTest
  @ValueSource(longs = {1L << 32, 1L << 44, 63 * HOUR_NANOS, 1L << 47, 1L << 48})
  void tradingResumesAfterASuspensionOfTheSequencerHost(long durationNanos) {
    try (var scenario = new Scenario(1, Scenario.ONE_HOST)) {
      scenario.setOffering(false);
      scenario.runMillis(10);

      scenario.getActive().getHost().skipTime(durationNanos);

      scenario.checkPromises();
    }
  }

  @Test
  void sequencersThatStartOnAFutureClockLogTheTimeOfTheReplicas() {
    try (var scenario = new Scenario(1, Scenario.ONE_HOST)) {
      Host sequencerHost = scenario.getActive().getHost();
      scenario.cluster.sequencers.forEach(Service::disable);
      sequencerHost.advanceUtcClock(HOUR_NANOS);
      scenario.cluster.sequencers.forEach(Service::enable);

      scenario.checkPromises();

      assertThat(scenario.cluster.finalLog.getBlocks().getLast().getLastTimeMicros())
          .isCloseTo(scenario.getReplica(4).getHost().getUtcMicros(), within(1_000_000L));
    }
  }
}

package dev.novara.sequencer.replication;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

final class ClientMonitorTest {
  private static final long SETTLE_NANOS = 400;

  private final long[] heartbeats = {5, 0, 9};
  private final long[] tails = {7, 7, 7};
  private final boolean[] pendingRegistrations = {true, false, false};
  private long nowNanos = 1L << 50;
  private final ClientMonitor monitor =
      new ClientMonitor(
          3,
          SETTLE_NANOS,
          lane -> heartbeats[lane],
          lane -> tails[lane],
          lane -> pendingRegistrations[lane],
          nowNanos);

  @Test
  void aChangingHeartbeatIsAClient() {
    assertMasksAfter(0, 0, 0);
    heartbeats[1]++;
    assertMasksAfter(0, 0b010, 0);
    assertMasksAfter(SETTLE_NANOS / 4, 0b010, 0);
    assertMasksAfter(SETTLE_NANOS / 4, 0, 0);
  }

  @Test
  void aRequestOfANetworkLaneIsReportedApartForFourSettleTimes() {
    monitor.setNetworkLanes(0b010, () -> 0);
    tails[1]++;
    for (int sampleCount = 0; sampleCount < 4; sampleCount++) {
      assertMasksAfter(SETTLE_NANOS, 0, 0);
      assertThat(monitor.hasNetworkSender()).isTrue();
    }
    assertMasksAfter(SETTLE_NANOS, 0, 0);
    assertThat(monitor.hasNetworkSender()).isFalse();
  }

  @Test
  void aClientIsASenderForFourSettleTimesAfterARequest() {
    tails[2]++;
    for (int sampleCount = 0; sampleCount < 4; sampleCount++) {
      heartbeats[2]++;
      assertMasksAfter(SETTLE_NANOS, 0b100, 0b100);
    }
    heartbeats[2]++;
    assertMasksAfter(SETTLE_NANOS, 0b100, 0);
  }

  @Test
  void aRequestWithoutAHeartbeatMakesASenderForFourSettleTimes() {
    tails[1]++;
    for (int sampleCount = 0; sampleCount < 4; sampleCount++) {
      assertMasksAfter(SETTLE_NANOS, 0b010, 0b010);
    }
    assertMasksAfter(SETTLE_NANOS, 0, 0);
  }

  @Test
  void aSenderWithAHeartbeatEndsWithThatHeartbeat() {
    heartbeats[1]++;
    tails[1]++;
    assertMasksAfter(0, 0b010, 0b010);
    assertMasksAfter(SETTLE_NANOS, 0, 0);
  }

  @Test
  void theRequestsOfANetworkLaneMakeNoSender() {
    monitor.setNetworkLanes(0b110, () -> 0b010);
    tails[1]++;
    tails[2]++;
    assertMasksAfter(0, 0b010, 0);
  }

  @Test
  void aPendingRegistrationIsARequestWhileItsClientRuns() {
    heartbeats[0]++;
    assertMasksAfter(0, 0b001, 0b001);
    assertMasksAfter(SETTLE_NANOS, 0, 0);
  }

  @Test
  void theZeroedWordsOfADetachedLaneAreNeitherAClientNorARequest() {
    heartbeats[2] = 0;
    tails[2] = 0;
    assertMasksAfter(0, 0, 0);
    heartbeats[2] = 10;
    tails[2] = 7;
    assertMasksAfter(0, 0b100, 0);
  }

  private void assertMasksAfter(long delayNanos, long expectedClients, long expectedSenders) {
    nowNanos += delayNanos;
    monitor.sampleLanes(nowNanos);
    assertThat(monitor.getClientLaneMask()).isEqualTo(expectedClients);
    assertThat(monitor.getSenderLaneMask()).isEqualTo(expectedSenders);
  }
}

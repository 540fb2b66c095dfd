package dev.novara.consensus.catchup;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

final class LagMonitorTest {
  @Test
  void aReplicaWithEveryBlockDoesNotLagAtAnyUpdateInterval() {
    var monitor = new LagMonitor(Long.MAX_VALUE, 0, 0);
    monitor.update(0, MILLISECONDS.toNanos(6000));
    assertThat(monitor.isLagging()).isFalse();
    monitor.onFinalBlockAnnounced(1);
    monitor.update(0, MILLISECONDS.toNanos(12_000));
    monitor.update(0, MILLISECONDS.toNanos(18_000));
    assertThat(monitor.isLagging()).isTrue();
    monitor.update(1, MILLISECONDS.toNanos(24_000));
    assertThat(monitor.isLagging()).isFalse();
  }

  @ParameterizedTest
  @CsvSource({"10, 500, false", "10, 501, true", "2000, 501, false", "2000, 2001, true"})
  void aRoundTripWithinTheFinalityBoundIsNoLag(
      long finalityBoundMillis, long roundTripMillis, boolean isLagExpected) {
    var monitor = new LagMonitor(Long.MAX_VALUE, MILLISECONDS.toNanos(finalityBoundMillis), 0);
    monitor.onRoundTripMeasured(MILLISECONDS.toNanos(roundTripMillis));
    assertThat(monitor.isLagging()).isEqualTo(isLagExpected);
  }

  /** One block becomes final each millisecond, and the replica flushes it after the delay. */
  @ParameterizedTest
  @CsvSource({"20000, 3000, true", "20000, 600, true", "20000, 400, false", "100, 200, true"})
  void detectsALagWithinASecondAtAnyTimeout(
      long timeoutMillis, long delayMillis, boolean isLagExpected) {
    var monitor = new LagMonitor(MILLISECONDS.toNanos(timeoutMillis), Long.MAX_VALUE, 0);
    for (long millis = 1; millis < 10_000; millis++) {
      monitor.onFinalBlockAnnounced(millis);
      monitor.update(Math.max(0, millis - delayMillis), MILLISECONDS.toNanos(millis));
      if (millis >= 1000) {
        assertThat(monitor.isLagging()).as("after %d ms", millis).isEqualTo(isLagExpected);
      }
    }
  }
}

package dev.novara.gateway.lane;

import static dev.novara.gateway.lane.FeedFence.SAMPLE_INTERVAL_NANOS;
import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

final class FeedFenceTest {
  private static final int REMOTE_EPOCH = 2;

  private final FeedFence fence = new FeedFence(epoch -> epoch != REMOTE_EPOCH, 0);

  @Test
  void aLocalEpochRequiresOnlyTheStepsThatWereFinalWhenItBecameKnown() {
    fence.recordPosition(1, 10, 0);
    fence.recordPosition(1, 20, SAMPLE_INTERVAL_NANOS);
    fence.recordPosition(1, 30, 2 * SAMPLE_INTERVAL_NANOS);
    assertThat(fence.getRequiredStep()).isEqualTo(10);
    assertThat(fence.coversLocalEpoch(3)).isFalse();
    fence.recordPosition(3, 40, 2 * SAMPLE_INTERVAL_NANOS);
    assertThat(fence.getRequiredStep()).isEqualTo(40);
    assertThat(fence.coversLocalEpoch(3)).isTrue();
  }

  @ParameterizedTest
  @ValueSource(ints = {0, REMOTE_EPOCH})
  void theFenceTrailsTheFinalStepOfAnUnknownOrRemoteEpoch(int epoch) {
    fence.recordPosition(REMOTE_EPOCH, 10, 0);
    fence.recordPosition(epoch, 20, SAMPLE_INTERVAL_NANOS);
    fence.recordPosition(epoch, 30, 2 * SAMPLE_INTERVAL_NANOS - 1);
    assertThat(fence.getRequiredStep()).isEqualTo(10);
    fence.recordPosition(epoch, 30, 2 * SAMPLE_INTERVAL_NANOS);
    assertThat(fence.getRequiredStep()).isEqualTo(20);
    assertThat(fence.coversLocalEpoch(epoch)).isFalse();
  }

  @ParameterizedTest
  @CsvSource({
    "true, 0, true",
    "true, 1300, true",
    "true, 2400, true",
    "true, 2600, true",
    "true, 3100, false",
    "false, 2600, false"
  })
  void aWaitForTheFenceEndsBeforeARegistrationTimesOut(
      boolean needsHeartbeats, long silentMillis, boolean isDue) {
    var deferral = new DeferredRegistration(1, 0, needsHeartbeats);
    assertThat(deferral.isHeartbeatDue(Duration.ofMillis(silentMillis).toNanos())).isEqualTo(isDue);
  }
}

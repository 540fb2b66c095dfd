package dev.novara.sequencer.lanefile;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

final class DamageLimitTest {
  private final DamageLimit limit = new DamageLimit();
  private long nowNanos;

  @ParameterizedTest
  @ValueSource(longs = {1, 700, 11_000, 600_000})
  void aLaneCausesFewRepairsInADayAtAnyRate(long intervalMillis) {
    int repairCount = 0;
    while (nowNanos < TimeUnit.DAYS.toNanos(1)) {
      nowNanos += TimeUnit.MILLISECONDS.toNanos(intervalMillis);
      repairCount++;
      if (limit.recordModification(nowNanos)) {
        nowNanos += limit.getQuietNanos();
      }
    }

    assertThat(repairCount).isLessThan(800);
  }

  @Test
  void slowDamageDetachesTheLane() {
    for (int count = 0; count < DamageLimit.MAX_MODIFICATION_COUNT; count++) {
      assertThat(limit.recordModification(nowNanos += TimeUnit.MINUTES.toNanos(1))).isFalse();
    }

    assertThat(limit.recordModification(nowNanos)).isTrue();
    assertThat(limit.getQuietNanos()).isEqualTo(DamageLimit.MIN_QUIET_NANOS);
  }

  @Test
  void anHourWithoutDamageClearsTheCounts() {
    for (int count = 0; count < 100; count++) {
      limit.recordModification(nowNanos);
    }

    assertThat(limit.recordModification(nowNanos + DamageLimit.MEMORY_NANOS)).isFalse();
    assertThat(limit.getQuietNanos()).isEqualTo(DamageLimit.MIN_QUIET_NANOS);
  }
}

package dev.novara.sequencer.replication;

import static org.assertj.core.api.Assertions.assertThat;

import dev.novara.protocol.StepBatch;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class StepClockTest {
  private static final long START_MICROS = 1_800_000_000_000_000L;

  private long nowNanos;
  private long utcMicros = START_MICROS;
  private long readingNanos;

  @ParameterizedTest
  @ValueSource(longs = {1 << 20, -1 << 20, (1L << 48) - 256_000, Long.MAX_VALUE - 255_999})
  void convertsAcrossWrapsStepsAndInterruptedReadings(long startNanos) {
    nowNanos = startNanos;
    var clock = new StepClock(() -> nowNanos, this::readUtcMicros);
    advanceClocks(512);
    clock.update();
    assertThat(clock.applyAsLong(getTimestamp(startNanos))).isEqualTo(START_MICROS);

    advanceClocks(256_000);
    long roundMicros = utcMicros;
    long roundNanos = nowNanos;
    readingNanos = 5_000_000;
    clock.update();
    assertThat(clock.applyAsLong(getTimestamp(roundNanos))).isEqualTo(roundMicros);

    utcMicros -= 3_600_000_000L;
    readingNanos = 0;
    clock.update();
    assertThat(clock.applyAsLong(getTimestamp(nowNanos))).isEqualTo(utcMicros);
  }

  private static long getTimestamp(long nanos) {
    return StepBatch.packTimestamp(nanos) >>> StepBatch.TIMESTAMP_SHIFT;
  }

  private long readUtcMicros() {
    long micros = utcMicros;
    advanceClocks(readingNanos / 1000);
    return micros;
  }

  private void advanceClocks(long micros) {
    nowNanos += micros * 1000;
    utcMicros += micros;
  }
}

package dev.novara.sequencer.replication;

import static org.assertj.core.api.Assertions.assertThat;

import dev.novara.consensus.EventLog;
import dev.novara.consensus.proposer.QuorumClock;
import dev.novara.protocol.StepBatch;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class StepClockTest {
  private static final long START_MICROS = 1_800_000_000_000_000L;

  private static final long YEAR_MICROS = 365 * 86_400_000_000L;

  private final QuorumClock quorumClock = new QuorumClock(EventLog.DISABLED);
  private long nowNanos;
  private long utcMicros = START_MICROS;
  private long readingNanos;

  @ParameterizedTest
  @ValueSource(longs = {1 << 20, -1 << 20, (1L << 48) - 256_000, Long.MAX_VALUE - 255_999})
  void convertsAcrossWrapsStepsAndInterruptedReadings(long startNanos) {
    nowNanos = startNanos;
    var clock = new StepClock(() -> nowNanos, this::readUtcMicros, quorumClock);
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
    assertThat(clock.applyAsLong(getTimestamp(nowNanos))).isEqualTo(utcMicros + 3_600_000_000L);
    advanceClocks(7_200_000_000L);
    assertThat(readTime(clock)).isEqualTo(utcMicros);
  }

  @Test
  void aJumpIntoTheFutureThatIsCorrectedLeavesNoTrace() {
    StepClock clock = startClock(0);
    utcMicros += YEAR_MICROS;
    for (int count = 0; count < 100; count++) {
      advanceClocks(64_000_000);
      assertThat(readTime(clock)).isEqualTo(utcMicros - YEAR_MICROS);
    }
    utcMicros -= YEAR_MICROS;
    advanceClocks(128_000);
    assertThat(readTime(clock)).isEqualTo(utcMicros);
  }

  @Test
  void aJumpIsFollowedOnceItHasLastedAsLongAsItIsLarge() {
    StepClock clock = startClock(0);
    utcMicros += 64_000_000;
    for (int count = 0; count < 2; count++) {
      advanceClocks(32_000_000);
      assertThat(readTime(clock)).isEqualTo(utcMicros - 64_000_000);
    }
    advanceClocks(32_000_000);
    assertThat(readTime(clock)).isEqualTo(utcMicros);
  }

  @Test
  void timesAdvanceAfterALogThatEndsInTheFuture() {
    StepClock clock = startClock(START_MICROS + YEAR_MICROS);
    for (int count = 1; count <= 3; count++) {
      advanceClocks(128_000);
      assertThat(readTime(clock)).isEqualTo(START_MICROS + YEAR_MICROS + count * 64_000L);
    }
  }

  @Test
  void aClockThatIsFarBehindTheLogIsCorrectedAtOnce() {
    utcMicros -= YEAR_MICROS;
    StepClock clock = startClock(START_MICROS - 3_600_000_000L);
    utcMicros += YEAR_MICROS;
    advanceClocks(128_000);
    assertThat(readTime(clock)).isEqualTo(utcMicros);
  }

  @ParameterizedTest
  @ValueSource(longs = {YEAR_MICROS, 2_000_000, -YEAR_MICROS})
  void sequencerThatStartsOnAWrongClockUsesTheTimeOfTheReplicas(long errorMicros) {
    utcMicros += errorMicros;
    var clock = new StepClock(() -> nowNanos, this::readUtcMicros, quorumClock);
    clock.update();
    recordReplicaErrors(-errorMicros, -errorMicros, 0);
    clock.startEpoch(0);
    assertThat(readTime(clock)).isEqualTo(START_MICROS);

    for (int count = 0; count < 100; count++) {
      advanceClocks(128_000);
      recordReplicaErrors(-errorMicros, -errorMicros, 0);
      assertThat(readTime(clock)).isEqualTo(utcMicros - errorMicros);
    }
    utcMicros -= errorMicros;
    advanceClocks(128_000);
    assertThat(readTime(clock)).isEqualTo(utcMicros);
  }

  @ParameterizedTest
  @ValueSource(longs = {YEAR_MICROS, -YEAR_MICROS})
  void twoReplicasWithWrongClocksChangeNothing(long errorMicros) {
    recordReplicaErrors(errorMicros, errorMicros, -500, 500, 500);
    assertThat(readTime(startClock(0))).isEqualTo(utcMicros);
  }

  @Test
  void delayedStatusesDoNotContradictTheClock() {
    recordReplicaErrors(0, 0, 0);
    advanceClocks(64_000_000);
    recordReplicaErrors(-64_000_000, -64_000_000, -64_000_000);
    assertThat(readTime(startClock(0))).isEqualTo(utcMicros);
  }

  @Test
  void aJumpOfAllClocksThatIsCorrectedLeavesNoTrace() {
    recordReplicaErrors(0, 0, 0);
    StepClock clock = startClock(0);
    utcMicros += 2_048_000;
    recordReplicaErrors(0, 0, 0);
    advanceClocks(128_000);
    assertThat(readTime(clock)).isEqualTo(utcMicros - 2_048_000);
    utcMicros -= 2_048_000;
    for (int count = 0; count < 100; count++) {
      advanceClocks(128_000);
      recordReplicaErrors(0, 0, 0);
      assertThat(readTime(clock)).isEqualTo(utcMicros);
    }
  }

  /** Records a time from each of the first replicas, relative to this host's clock. */
  private void recordReplicaErrors(long... errorsMicros) {
    quorumClock.recordPoll(nowNanos);
    quorumClock.recordPoll(nowNanos);
    for (int index = 0; index < errorsMicros.length; index++) {
      quorumClock.recordTime(index, utcMicros + errorsMicros[index], nowNanos);
    }
  }

  private StepClock startClock(long lastTimeMicros) {
    var clock = new StepClock(() -> nowNanos, this::readUtcMicros, quorumClock);
    clock.startEpoch(lastTimeMicros);
    return clock;
  }

  private long readTime(StepClock clock) {
    clock.update();
    return clock.applyAsLong(getTimestamp(nowNanos));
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

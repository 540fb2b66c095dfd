package dev.novara.consensus.proposer;

import static org.assertj.core.api.Assertions.assertThat;

import dev.novara.consensus.EventLog;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

final class QuorumClockTest {
  private static final long SECOND_NANOS = 1_000_000_000;
  private static final long HOUR_MICROS = 3_600_000_000L;

  private final QuorumClock clock = new QuorumClock(EventLog.DISABLED);
  private long nowNanos = 100 * SECOND_NANOS;

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void firstStatusesThatWaitedInTheirSocketsCorrectNoTime(boolean isStallInPoll) {
    runPolls(2);
    long sendMicros = getUtcMicros();
    nowNanos += 3 * SECOND_NANOS;
    runPolls(isStallInPoll ? 1 : 0);

    receiveStatuses(sendMicros);

    assertThat(clock.hasTime()).isFalse();
  }

  @Test
  void statusesThatWaitedThroughTwoPausesCorrectNoTime() {
    runPolls(2);
    receiveStatuses(getUtcMicros());
    for (int pause = 0; pause < 2; pause++) {
      long sendMicros = getUtcMicros();
      nowNanos += 6 * SECOND_NANOS;
      receiveStatuses(sendMicros);
      runPolls(1);
    }

    assertThat(clock.correctTime(getUtcMicros(), nowNanos)).isEqualTo(getUtcMicros());
  }

  @Test
  void promptStatusesCorrectAClockThatIsAhead() {
    runPolls(2);
    receiveStatuses(getUtcMicros());

    assertThat(clock.correctTime(getUtcMicros() + HOUR_MICROS, nowNanos)).isEqualTo(getUtcMicros());
  }

  private long getUtcMicros() {
    return 1000 * HOUR_MICROS + nowNanos / 1000;
  }

  private void runPolls(int count) {
    for (int index = 0; index < count; index++) {
      clock.recordPoll(nowNanos);
    }
  }

  private void receiveStatuses(long utcMicros) {
    for (int replicaIndex = 0; replicaIndex < 5; replicaIndex++) {
      clock.recordTime(replicaIndex, utcMicros, nowNanos);
    }
  }
}

package dev.novara.gateway.log;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.function.LongUnaryOperator;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

final class FeedStallDetectorTest {
  private final FeedStallDetector detector = new FeedStallDetector();

  @Test
  void theTimeoutStartsWhenTheFeedFallsBehindAndDoubles() {
    assertThat(listStallMillis(500, _ -> 0)).containsExactly(600, 800, 1200);
  }

  @Test
  void progressRestartsTheShortestTimeout() {
    assertThat(listStallMillis(0, millis -> Math.clamp(millis, 150, 1700)))
        .containsExactly(100, 1800);
  }

  /** A replay delivers its first step after 3 s, and then pauses for 0.2 s in each second. */
  @Test
  void aBacklogCausesOneChangeOfReplica() {
    int changeCount = 0;
    long replayStartMillis = 0;
    long progress = 0;
    for (long millis = 0; millis < 20_000; millis++) {
      long replayMillis = millis - replayStartMillis;
      progress += replayMillis >= 3000 && replayMillis % 1000 < 800 ? 1 : 0;
      if (detector.isStalled(true, true, progress, 0, millis * 1_000_000)) {
        changeCount++;
        replayStartMillis = millis;
      }
    }

    assertThat(changeCount).isEqualTo(1);
  }

  @Test
  void theEndOfABacklogPermitsTheNextChange() {
    LongStream stallMillis =
        LongStream.range(0, 2000)
            .filter(
                millis ->
                    detector.isStalled(
                        true,
                        millis != 1000,
                        Math.clamp(millis, 500, 1000),
                        0,
                        millis * 1_000_000));

    assertThat(stallMillis).containsExactly(100L, 1100L);
  }

  @Test
  void aBacklogThatTheNextReplicaAnnouncesCausesNoSecondChange() {
    LongStream stallMillis =
        LongStream.range(0, 2000)
            .filter(millis -> detector.isStalled(true, millis > 110, 0, 0, millis * 1_000_000));

    assertThat(stallMillis).containsExactly(100L);
  }

  @Test
  void eachTimeoutIncludesThreeRoundTrips() {
    LongStream stallMillis =
        LongStream.range(0, 2000)
            .filter(millis -> detector.isStalled(true, false, 0, 200_000_000, millis * 1_000_000));

    assertThat(stallMillis).containsExactly(700L, 1500L);
  }

  private long[] listStallMillis(long firstBehindMillis, LongUnaryOperator progressByMillis) {
    return LongStream.range(0, 2000)
        .filter(
            millis ->
                detector.isStalled(
                    millis >= firstBehindMillis,
                    false,
                    progressByMillis.applyAsLong(millis),
                    0,
                    millis * 1_000_000))
        .toArray();
  }
}

package dev.novara.gateway;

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

  private long[] listStallMillis(long firstBehindMillis, LongUnaryOperator progressByMillis) {
    return LongStream.range(0, 2000)
        .filter(
            millis ->
                detector.isStalled(
                    millis >= firstBehindMillis,
                    progressByMillis.applyAsLong(millis),
                    millis * 1_000_000))
        .toArray();
  }
}

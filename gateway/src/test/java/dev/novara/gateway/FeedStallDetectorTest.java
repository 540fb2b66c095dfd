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

  @Test
  void aSteadyLagExpiresATimeoutThatDoublesUntilTheFeedHasCaughtUp() {
    assertThat(listSwitchMillis(millis -> millis - 400)).isEmpty();
    assertThat(listSwitchMillis(millis -> millis - 3000)).containsExactly(500, 1500, 5001);
    assertThat(listSwitchMillis(millis -> millis == 4000 ? millis + 1 : millis - 3000))
        .containsExactly(500, 1500, 4501, 5501);
  }

  @Test
  void theLagTimeoutShortensNoTimeoutOfAStall() {
    assertThat(listSwitchMillis(_ -> 0)).containsExactly(100, 300, 700, 1500, 3100);
  }

  @Test
  void theEventsOfOneLongStepAreNoLag() {
    for (long millis = 0; millis < 2000; millis++) {
      assertThat(detector.isLagging(true, 7, 7 + millis, millis * 1_000_000)).isFalse();
    }
  }

  /** One step becomes final each millisecond. */
  private static long[] listSwitchMillis(LongUnaryOperator stepOffsetByMillis) {
    var lagDetector = new FeedStallDetector();
    return LongStream.range(0, 5600)
        .filter(
            millis -> {
              long finalStep = 10_000 + millis;
              long nextStep = 10_000 + stepOffsetByMillis.applyAsLong(millis);
              boolean isBehind = nextStep <= finalStep;
              return lagDetector.isStalled(isBehind, nextStep, millis * 1_000_000)
                  || lagDetector.isLagging(isBehind, nextStep, finalStep, millis * 1_000_000);
            })
        .toArray();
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

package dev.novara.sequencer.round;

import static org.assertj.core.api.Assertions.assertThat;

import dev.novara.protocol.VenueSettings;
import dev.novara.protocol.lane.LaneSettings;
import java.util.SplittableRandom;
import java.util.TreeSet;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class FreezeForecastTest {
  private static final long MILLISECOND = 1_000_000;
  private static final long FREEZE_NANOS = 30_000;

  /** The share of the periodic freezes before which the lanes closed, and of the time closed. */
  private record Outcome(double predictedShare, double closedShare) {}

  @Test
  void learnsOverlappingPeriodsAmongRandomStalls() {
    Outcome outcome =
        simulateHost(
            5000,
            1000 * MILLISECOND,
            4 * MILLISECOND,
            10 * MILLISECOND + 40,
            7 * MILLISECOND - 300);

    assertThat(outcome.predictedShare()).isGreaterThan(0.95);
    assertThat(outcome.closedShare()).isLessThan(0.005);
  }

  @Test
  void predictsFreezesThatAreShorterThanTheBound() {
    assertThat(simulateHost(50_000, 1000 * MILLISECOND, 4 * MILLISECOND).predictedShare())
        .isGreaterThan(0.95);
  }

  /** A tick stops an idle host for only 3 us, and then one under load for 10 us. */
  @Test
  void keepsASeriesWhileItsStallsAreShort() {
    try (var lanes =
        new ScratchLanes(new LaneSettings(new VenueSettings(1, 1, 1), 1, 5000, 1), 0)) {
      var forecast = new FreezeForecast(lanes.getControl(), 0);
      int predictedCount = 0;
      for (long now = 500; now <= 200 * MILLISECOND; now += 500) {
        forecast.recordClockRead(now);
        if (now % MILLISECOND == 0) {
          // A client can resume before the responders, and refuses only after 1.25 bounds.
          boolean isPredicted =
              lanes.getControl().isClosed(now - 5000) && lanes.getControl().isClosed(now + 4900);
          predictedCount += isPredicted ? 1 : 0;
          now += now / MILLISECOND % 50 < 10 ? 10_000 : 2500;
        }
      }
      // The first four stalls start the series.
      assertThat(predictedCount).isEqualTo(196);
    }
  }

  /** Otherwise all guards would be busy at once, just when a decision is most urgent. */
  @ParameterizedTest
  @ValueSource(ints = {0, 1})
  void eachGuardEvaluatesAStallAtItsOwnTimeAfterIt(int slot) {
    try (var lanes =
        new ScratchLanes(new LaneSettings(new VenueSettings(1, 1, 1), 1, 5000, 1), 0)) {
      var forecast = new FreezeForecast(lanes.getControl(), slot);
      long now = 0;
      while (!lanes.getControl().isClosed(5 * MILLISECOND) && now < 5 * MILLISECOND) {
        now += now > 0 && now % MILLISECOND == 0 ? FREEZE_NANOS : 500;
        forecast.recordClockRead(now);
      }

      long delayNanos = now - (4 * MILLISECOND + FREEZE_NANOS);
      assertThat(delayNanos).isBetween((slot + 1) * 10_000L, (slot + 1) * 10_000L + 500);
    }
  }

  @Test
  void reopensWhenThePeriodicFreezesStop() {
    assertThat(simulateHost(5000, 100 * MILLISECOND, 4 * MILLISECOND).closedShare()).isZero();
  }

  @Test
  void anotherGuardContinuesWhenThePublishingOneStops() {
    long periodNanos = 4 * MILLISECOND;
    try (var lanes =
        new ScratchLanes(new LaneSettings(new VenueSettings(1, 1, 1), 1, 5000, 1), 0)) {
      var first = new FreezeForecast(lanes.getControl(), 0);
      var second = new FreezeForecast(lanes.getControl(), 1);
      int predictedCount = 0;
      for (long now = 1000; now < 100 * periodNanos; now += 1000) {
        if (now < 50 * periodNanos) {
          first.recordClockRead(now);
        }
        second.recordClockRead(now + 100);
        if (now % periodNanos == 0) {
          predictedCount += now >= 52 * periodNanos && lanes.getControl().isClosed(now) ? 1 : 0;
          now += 30_000;
        }
      }
      assertThat(predictedCount).isEqualTo(48);
    }
  }

  @Test
  void aGuardThatDoesNotSeeAFreezeDoesNotSuppressTheOthersForecast() {
    try (var lanes =
        new ScratchLanes(new LaneSettings(new VenueSettings(1, 1, 1), 1, 5000, 1), 0)) {
      var first = new FreezeForecast(lanes.getControl(), 0);
      var second = new FreezeForecast(lanes.getControl(), 1);
      int predictedCount = 0;
      for (long now = 1000; now < 400 * MILLISECOND; now += 1000) {
        if ((now + MILLISECOND) % (2 * MILLISECOND + 2000) >= FREEZE_NANOS) {
          first.recordClockRead(now);
        }
        if ((now - 1) % (4 * MILLISECOND) >= FREEZE_NANOS) {
          second.recordClockRead(now);
        }
        if (now >= 200 * MILLISECOND && now % (4 * MILLISECOND) == 0) {
          predictedCount += lanes.getControl().isClosed(now) ? 1 : 0;
        }
      }
      assertThat(predictedCount).isEqualTo(50);
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {8, 40})
  void rareSeriesLeaveRoomForAFrequentOne(int rareSeriesCount) {
    long rarePeriodNanos = 100 * MILLISECOND;
    long frequentStartNanos = (rareSeriesCount + 4) * rarePeriodNanos;
    var starts = new TreeSet<Long>();
    for (int series = 0; series < rareSeriesCount; series++) {
      long start = series * rarePeriodNanos + (long) series * series * 53_000 + 120_000;
      for (; start < frequentStartNanos + 2 * rarePeriodNanos; start += rarePeriodNanos) {
        starts.add(start);
      }
    }
    for (int count = 0; count < 50; count++) {
      starts.add(frequentStartNanos + count * 4L * MILLISECOND);
    }
    try (var lanes =
        new ScratchLanes(new LaneSettings(new VenueSettings(1, 1, 1), 1, 5000, 1), 0)) {
      var forecast = new FreezeForecast(lanes.getControl(), 0);
      int predictedCount = 0;
      for (long now = 1000; !starts.isEmpty(); now += 1000) {
        forecast.recordClockRead(now);
        if (starts.first() <= now) {
          boolean isFrequent = starts.removeFirst() % (4 * MILLISECOND) == 0;
          predictedCount += isFrequent && lanes.getControl().isClosed(now) ? 1 : 0;
          now += FREEZE_NANOS;
        }
      }
      // The first four freezes start the series.
      assertThat(predictedCount).isEqualTo(46);
    }
  }

  /** Runs one second, with periodic freezes until {@code endNanos}, and measures its last 70%. */
  private static Outcome simulateHost(int boundNanos, long endNanos, long... periods) {
    var random = new SplittableRandom(3);
    var periodicStarts = new TreeSet<Long>();
    for (long period : periods) {
      for (long start = random.nextLong(period); start < endNanos; start += period) {
        periodicStarts.add(start + random.nextInt(600));
      }
    }
    var starts = new TreeSet<>(periodicStarts);
    random.longs(200, 0, 1000 * MILLISECOND).forEach(starts::add);
    starts.add(Long.MAX_VALUE);
    try (var lanes =
        new ScratchLanes(new LaneSettings(new VenueSettings(1, 1, 1), 1, boundNanos, 1), 0)) {
      var forecast = new FreezeForecast(lanes.getControl(), 0);
      long closedNanos = 0;
      int predictedCount = 0;
      for (long now = 0; now < 1000 * MILLISECOND; now += 200) {
        forecast.recordClockRead(now);
        boolean isMeasured = now >= 300 * MILLISECOND;
        closedNanos += isMeasured && lanes.getControl().isClosed(now) ? 200 : 0;
        while (starts.first() <= now) {
          boolean isPredicted =
              lanes.getControl().isClosed(now - boundNanos) && lanes.getControl().isClosed(now);
          predictedCount +=
              periodicStarts.contains(starts.removeFirst()) && isMeasured && isPredicted ? 1 : 0;
          now += FREEZE_NANOS;
        }
      }
      return new Outcome(
          (double) predictedCount / periodicStarts.tailSet(300 * MILLISECOND).size(),
          closedNanos / (700.0 * MILLISECOND));
    }
  }
}

package dev.novara.sequencer.round;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.withinPercentage;

import dev.novara.platform.process.Counters;
import dev.novara.platform.process.DurationHistogram;
import java.nio.file.Path;
import java.util.Random;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ResponseSamplerTest {
  private final ResponseSampler sampler = new ResponseSampler();
  private Counters counters;
  private Runnable reader;
  private long nowNanos;
  private int sampleCount;

  @BeforeEach
  void createHistogram(@TempDir Path directory) {
    counters = Counters.create(directory.resolve("counters"));
    reader = sampler.createReader(new DurationHistogram(counters, "response", 5_000));
  }

  @Test
  void everyResponseOfAQuietVenueIsMeasured() {
    for (int count = 0; count < 2_000; count++) {
      runRound(2_000_000, 1, 900, 900);
    }

    assertThat(getBucket(1_000)).isEqualTo(2_000);
  }

  @Test
  void samplesOfAFullLoadAreFewAndWeighEachResponseAlike() {
    var random = new Random(1);
    long largeRoundCount = 0;
    long smallRoundCount = 0;
    while (nowNanos < 10_000_000_000L) {
      // Most rounds are small and follow a pause, but most responses are of the large ones.
      if (random.nextInt(4) == 0) {
        runRound(4_000, 30, 2_900, 3_900);
        largeRoundCount++;
      } else {
        runRound(20_000, 1, 900, 900);
        smallRoundCount++;
      }
    }

    assertThat(sampleCount).isBetween(5_000, 20_000);
    assertThat(getBucket(1_000)).isCloseTo(smallRoundCount, withinPercentage(15));
    assertThat(getBucket(3_000)).isCloseTo(15 * largeRoundCount, withinPercentage(5));
    assertThat(getBucket(4_000)).isCloseTo(15 * largeRoundCount, withinPercentage(5));
  }

  /** The first half of the responses takes {@code firstNanos}, and the rest {@code secondNanos}. */
  private void runRound(long delayNanos, int responseCount, long firstNanos, long secondNanos) {
    nowNanos += delayNanos;
    int index = sampler.selectResponse(responseCount, nowNanos);
    if (index >= 0) {
      sampler.addSample(index < responseCount / 2 ? firstNanos : secondNanos, nowNanos);
      sampleCount++;
      reader.run();
    }
  }

  private long getBucket(int boundNanos) {
    return counters
        .getCounter(
            "response" + DurationHistogram.NAME_SUFFIX, DurationHistogram.BUCKET_LABEL, boundNanos)
        .get();
  }
}

package dev.novara.replica.feed;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

/** Runs the fuzz targets, which hold the assertions, on seeds with one changed byte. */
class FeedFuzzTest {
  @Test
  void serverSurvivesChangedRequests() {
    for (byte[] seed : FeedServerFuzzer.createSeeds()) {
      assertThat(FeedServerFuzzer.sendRequests(seed)).isNotEmpty();
      for (int bitIndex = 0; bitIndex < 8 * seed.length; bitIndex++) {
        FeedServerFuzzer.fuzzerTestOneInput(flipBit(seed, bitIndex));
      }
    }
  }

  @Test
  void clientDeliversNoGapForChangedMessages() {
    byte[] seed = FeedClientFuzzer.createSeeds().getFirst();
    assertThat(FeedClientFuzzer.countDeliveredSteps(seed)).isGreaterThan(10);
    for (int bitIndex = 0; bitIndex < 8 * 400; bitIndex++) {
      FeedClientFuzzer.fuzzerTestOneInput(flipBit(seed, bitIndex));
    }
  }

  private static byte[] flipBit(byte[] seed, int bitIndex) {
    byte[] input = seed.clone();
    input[bitIndex / 8] ^= (byte) (1 << (bitIndex % 8));
    return input;
  }
}

package dev.novara.protocol.net;

import dev.novara.protocol.feed.FeedResultFuzzer;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.constraints.IntRange;

/** Runs the fuzz targets, which hold the assertions, on changed and truncated seeds. */
class TransportFuzzTest {
  @Property(tries = 500, seed = "1")
  void targetsAcceptMutatedSeeds(
      @ForAll @IntRange(max = 1000) int offset,
      @ForAll byte mask,
      @ForAll @IntRange(max = 3) int removedBytes)
      throws IOException {
    List<byte[]> seeds = new ArrayList<>(FrameFuzzer.createSeeds());
    seeds.addAll(HandshakeFuzzer.createSeeds());
    seeds.addAll(FeedResultFuzzer.createSeeds());
    for (byte[] seed : seeds) {
      byte[] input = Arrays.copyOf(seed, seed.length - removedBytes);
      input[offset % input.length] ^= mask;
      FrameFuzzer.fuzzerTestOneInput(input);
      HandshakeFuzzer.fuzzerTestOneInput(input);
      FeedResultFuzzer.fuzzerTestOneInput(input);
    }
  }
}

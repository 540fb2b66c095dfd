package dev.novara.gateway;

import java.util.Random;
import org.junit.jupiter.api.Test;

final class FixMessageFuzzTest {
  @Test
  void survivesMutatedSeeds() {
    var random = new Random(1);
    for (byte[] seed : FixMessageFuzzer.createSeeds()) {
      FixMessageFuzzer.fuzzerTestOneInput(seed);
      for (int count = 0; count < 1000; count++) {
        byte[] input = seed.clone();
        input[random.nextInt(input.length)] = (byte) random.nextInt(256);
        FixMessageFuzzer.fuzzerTestOneInput(input);
      }
    }
  }
}

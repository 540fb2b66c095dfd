package dev.novara.platform.thread;

/**
 * Times a loop that fills a core's arithmetic units. It takes about 30% longer while the core's
 * other hardware thread runs, which the topology of a virtual machine does not show.
 */
final class CoreProbe {
  private static final int ITERATION_COUNT = 150;

  /** Keeps the loop from being optimized away. A race on it is harmless. */
  private static long checksum = 1;

  private CoreProbe() {}

  /** Takes about 0.5 us once it is compiled. A first pass loads the code, and is not timed. */
  static long measureNanos() {
    long value = checksum;
    long durationNanos = 0;
    for (int pass = 0; pass < 2; pass++) {
      long startNanos = System.nanoTime();
      value += runLoop(value | 1);
      durationNanos = System.nanoTime() - startNanos;
    }
    if (value == 0) {
      checksum++;
    }
    return durationNanos;
  }

  /** Eight independent chains, so that the core's width limits the loop, and not its latency. */
  private static long runLoop(long seed) {
    long a = seed;
    long b = seed + 1;
    long c = seed + 2;
    long d = seed + 3;
    long e = seed + 4;
    long f = seed + 5;
    long g = seed + 6;
    long h = seed + 7;
    for (int index = 0; index < ITERATION_COUNT; index++) {
      a = (a ^ seed) + seed;
      b = (b ^ seed) + seed;
      c = (c ^ seed) + seed;
      d = (d ^ seed) + seed;
      e = (e ^ seed) + seed;
      f = (f ^ seed) + seed;
      g = (g ^ seed) + seed;
      h = (h ^ seed) + seed;
    }
    return a ^ b ^ c ^ d ^ e ^ f ^ g ^ h;
  }
}

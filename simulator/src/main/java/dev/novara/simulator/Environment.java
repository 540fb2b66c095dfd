package dev.novara.simulator;

import java.util.Locale;
import java.util.SplittableRandom;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** What all parts of one simulated run share. */
record Environment(
    Scheduler scheduler,
    SplittableRandom random,
    Profile profile,
    Coverage coverage,
    @Nullable Consumer<String> traceSink,
    boolean hasZeroedFiles) {

  Environment(
      Scheduler scheduler,
      SplittableRandom random,
      Profile profile,
      Coverage coverage,
      @Nullable Consumer<String> traceSink) {
    this(scheduler, random, profile, coverage, traceSink, false);
  }

  /** Returns a uniformly distributed duration from 1 to {@code maxNanos}. */
  long drawNanos(long maxNanos) {
    return 1 + random.nextLong(maxNanos);
  }

  /** Returns a duration up to {@code maxNanos} whose logarithm is spread over six octaves. */
  long drawSkewedNanos(long maxNanos) {
    return drawNanos(maxNanos >> random.nextInt(6));
  }

  boolean drawChance(double probability) {
    return random.nextDouble() < probability;
  }

  void trace(String message) {
    if (traceSink != null) {
      traceSink.accept(
          String.format(Locale.ROOT, "%9.3f ms  %s", scheduler.getNowNanos() / 1e6, message));
    }
  }
}

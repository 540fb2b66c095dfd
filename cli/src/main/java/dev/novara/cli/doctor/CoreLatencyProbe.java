package dev.novara.cli.doctor;

import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicLongArray;
import org.HdrHistogram.Histogram;

/** Measures the time that a cache line takes from one CPU to another, as half a round trip. */
public final class CoreLatencyProbe {
  private static final Duration PAIR_DURATION = Duration.ofMillis(30);
  private static final int ROUND_TRIPS_PER_SAMPLE = 64;
  private static final long STOP_VALUE = -2;

  /** The word that both threads use, with 128 bytes of padding on each side. */
  private static final int WORD_INDEX = 16;

  private CoreLatencyProbe() {}

  /** Returns the median latency in nanoseconds between {@code cpu} and each other CPU. */
  public static Map<Integer, Long> measure(int cpu, List<Integer> otherCpus) {
    Map<Integer, Long> nanosByCpu = new LinkedHashMap<>();
    for (int otherCpu : otherCpus) {
      if (otherCpu != cpu) {
        nanosByCpu.put(otherCpu, measurePair(cpu, otherCpu));
      }
    }
    return nanosByCpu;
  }

  private static long measurePair(int firstCpu, int secondCpu) {
    // Fails if no thread can run on secondCpu, for whose answer the sender would spin forever.
    PinnedTask.join(PinnedTask.start(secondCpu, () -> secondCpu));
    var line = new AtomicLongArray(2 * WORD_INDEX + 1);
    var responder = PinnedTask.start(secondCpu, () -> answerRequests(line));
    long medianNanos = PinnedTask.join(PinnedTask.start(firstCpu, () -> sendRequests(line)));
    line.set(WORD_INDEX, STOP_VALUE);
    PinnedTask.join(responder);
    return medianNanos;
  }

  /** A request is an odd value, and its answer is the next value. */
  private static long sendRequests(AtomicLongArray line) {
    var histogram = new Histogram(2);
    long value = 0;
    long previousNanos = System.nanoTime();
    long endNanos = previousNanos + PAIR_DURATION.toNanos();
    while (previousNanos < endNanos) {
      for (int count = 0; count < ROUND_TRIPS_PER_SAMPLE; count++) {
        line.setRelease(WORD_INDEX, value + 1);
        value += 2;
        while (line.getAcquire(WORD_INDEX) != value) {
          Thread.onSpinWait();
        }
      }
      long nowNanos = System.nanoTime();
      histogram.recordValue((nowNanos - previousNanos) / (2 * ROUND_TRIPS_PER_SAMPLE));
      previousNanos = nowNanos;
    }
    return histogram.getValueAtPercentile(50);
  }

  private static long answerRequests(AtomicLongArray line) {
    long value;
    while ((value = line.getAcquire(WORD_INDEX)) != STOP_VALUE) {
      if ((value & 1) != 0) {
        line.setRelease(WORD_INDEX, value + 1);
      } else {
        Thread.onSpinWait();
      }
    }
    return value;
  }
}

package dev.novara.bench.history;

import dev.novara.bench.load.Fingerprints;
import java.util.Arrays;

/**
 * A digest of one lane's final results or events, in ascending step order. The clients' recording
 * and the replay of the log each fill one, so neither waits for the other, and memory does not
 * depend on the count of requests.
 *
 * <p>Each window of steps has three sums: the item count, the hashes, and the hashes multiplied by
 * their steps. If two digests differ at one step of a window, the third difference is the second
 * times that step, which identifies it.
 */
public final class StepDigest {
  private static final int SUM_COUNT = 3;

  private final long baseStep;
  private final int windowShift;
  private long[] sums = new long[SUM_COUNT * 64];
  private long lastStep;
  private long ordinal;

  /** Covers the steps after {@code baseStep}, in windows of {@code 1 << windowShift} steps. */
  StepDigest(long baseStep, int windowShift) {
    this.baseStep = baseStep;
    this.windowShift = windowShift;
  }

  long getLastStep() {
    return lastStep;
  }

  /** Adds an item. Its hash includes its position among the items of the same step. */
  void addItem(int epoch, long step, long fingerprint) {
    ordinal = step == lastStep ? ordinal + 1 : 0;
    lastStep = step;
    if (step <= baseStep) {
      return;
    }
    int offset = Math.toIntExact(((step - baseStep - 1) >> windowShift) * SUM_COUNT);
    if (offset >= sums.length) {
      sums = Arrays.copyOf(sums, 2 * offset);
    }
    long hash =
        Fingerprints.combineWords(
            Fingerprints.combineWords(fingerprint, ordinal << 32 | epoch), step);
    sums[offset]++;
    sums[offset + 1] += hash;
    sums[offset + 2] += hash * step;
  }

  /** Reports each window in which this digest of a client differs from {@code replayed}. */
  void compareWithReplay(StepDigest replayed, String subject, Violations violations) {
    for (int offset = 0;
        offset < Math.max(sums.length, replayed.sums.length);
        offset += SUM_COUNT) {
      long surplus = getSum(offset) - replayed.getSum(offset);
      long hashDifference = getSum(offset + 1) - replayed.getSum(offset + 1);
      long weightedDifference = getSum(offset + 2) - replayed.getSum(offset + 2);
      if ((surplus | hashDifference | weightedDifference) == 0) {
        continue;
      }
      String location = locateSteps(offset / SUM_COUNT, hashDifference, weightedDifference);
      String difference =
          surplus == 0
              ? "differ from a replay of the log"
              : surplus > 0
                  ? "include " + surplus + " that the log does not hold"
                  : "lack " + -surplus + " that the log holds";
      violations.addViolation(subject + " at " + location + " " + difference);
    }
  }

  private long getSum(int offset) {
    return offset < sums.length ? sums[offset] : 0;
  }

  private String locateSteps(long window, long hashDifference, long weightedDifference) {
    long firstStep = baseStep + 1 + (window << windowShift);
    long endStep = firstStep + (1L << windowShift);
    for (long step = firstStep; step < endStep; step++) {
      if (hashDifference * step == weightedDifference) {
        return "step " + step;
      }
    }
    return "steps " + firstStep + " to " + (endStep - 1);
  }
}

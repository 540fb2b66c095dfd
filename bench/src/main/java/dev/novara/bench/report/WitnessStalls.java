package dev.novara.bench.report;

import dev.novara.bench.load.RecordingRing;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The stalls of the witnesses. One thread copies them from the recordings, and others search. */
public final class WitnessStalls implements AutoCloseable {
  /** A host freeze needs this many witnesses. */
  public static final int MIN_WITNESS_COUNT = 2;

  private static final long CAPACITY = 1 << 24;

  private final List<RecordingRing> rings;

  /** For each witness, the start of each stall by its end. */
  private final List<SortedSeries> stalls;

  /** {@code rings} holds the recording of each witness. */
  public WitnessStalls(List<RecordingRing> rings) {
    this.rings = rings;
    stalls = rings.stream().map(_ -> new SortedSeries(CAPACITY)).toList();
  }

  public void copyStalls() {
    for (int witness = 0; witness < rings.size(); witness++) {
      RecordingRing ring = rings.get(witness);
      for (long tail = ring.readTail(); ring.getPosition() < tail; ) {
        long startNanos = ring.takeWord();
        stalls.get(witness).appendIfGreater(ring.takeWord(), startNanos);
      }
      ring.commitReads();
      stalls.get(witness).publishEntries();
    }
  }

  /**
   * Returns whether some two witnesses were stalled together for {@code minNanos} of the interval.
   */
  boolean isFrozen(long startNanos, long endNanos, long minNanos) {
    for (int first = 0; first < stalls.size(); first++) {
      for (int second = first + 1; second < stalls.size(); second++) {
        if (sumOverlap(stalls.get(first), stalls.get(second), startNanos, endNanos) >= minNanos) {
          return true;
        }
      }
    }
    return false;
  }

  /** Returns for how long within the interval each witness was stalled. */
  List<Long> sumStalledNanos(long startNanos, long endNanos) {
    return stalls.stream().map(series -> sumOverlap(series, null, startNanos, endNanos)).toList();
  }

  @Override
  public void close() {
    stalls.forEach(SortedSeries::close);
  }

  /** Returns how much of the interval is in a stall of {@code series}, and of {@code other} too. */
  private static long sumOverlap(
      SortedSeries series, @Nullable SortedSeries other, long startNanos, long endNanos) {
    long sum = 0;
    long index = series.findCeiling(startNanos, series.getCount() / 2);
    for (; index >= 0 && index < series.getCount() && series.getValue(index) < endNanos; index++) {
      long fromNanos = Math.max(startNanos, series.getValue(index));
      long toNanos = Math.min(endNanos, series.getKey(index));
      sum += other == null ? toNanos - fromNanos : sumOverlap(other, null, fromNanos, toNanos);
    }
    return sum;
  }
}

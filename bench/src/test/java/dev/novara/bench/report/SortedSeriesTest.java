package dev.novara.bench.report;

import static org.assertj.core.api.Assertions.assertThat;

import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.constraints.IntRange;

class SortedSeriesTest {
  /** A series of capacity 64 retains 48 entries. Entry i has the key 3i. */
  @Property(tries = 3000, seed = "1")
  void findsTheFirstRetainedKeyThatIsNotLower(
      @ForAll @IntRange(max = 200) int count,
      @ForAll @IntRange(max = 620) int key,
      @ForAll @IntRange(max = 250) int hint) {
    try (var series = new SortedSeries(64)) {
      for (long index = 0; index < count; index++) {
        series.appendIfGreater(3 * index, index);
        series.appendIfGreater(3 * index, -1);
      }
      series.publishEntries();
      long expected = Math.max(Math.ceilDiv(key, 3), count - 48);

      long index = series.findCeiling(key, hint);

      assertThat(index < 0 ? -1 : series.getValue(index))
          .isEqualTo(expected < count ? expected : -1);
    }
  }
}

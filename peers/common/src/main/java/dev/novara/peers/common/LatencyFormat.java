package dev.novara.peers.common;

import org.HdrHistogram.Histogram;

public final class LatencyFormat {
  /** Formats a histogram of nanosecond values as microsecond percentiles. */
  public static String formatPercentiles(Histogram histogram) {
    return String.format(
        "p50=%.2f p99=%.2f p99.99=%.1f max=%.1f",
        histogram.getValueAtPercentile(50) / 1e3,
        histogram.getValueAtPercentile(99) / 1e3,
        histogram.getValueAtPercentile(99.99) / 1e3,
        histogram.getMaxValue() / 1e3);
  }
}

package dev.novara.bench.report;

import java.math.BigDecimal;
import java.math.MathContext;
import java.math.RoundingMode;
import java.util.Locale;

/** Formats quantities for people, in ASCII. */
public final class Units {
  private static final MathContext NEAREST = new MathContext(3);

  /** Latencies round up, so that a value above a bound never prints as the bound. */
  private static final MathContext UPWARD = new MathContext(3, RoundingMode.CEILING);

  private Units() {}

  public static String formatCount(long count) {
    return String.format(Locale.ROOT, "%,d", count);
  }

  public static String formatRate(double perSecond) {
    return formatScaled(perSecond, NEAREST, "/s", "k/s", "M/s");
  }

  public static String formatBytes(long bytes) {
    return formatScaled((double) bytes, NEAREST, " B", " kB", " MB", " GB", " TB");
  }

  static String formatNanos(double nanos) {
    return formatScaled((double) Math.round(nanos), UPWARD, " ns", " us", " ms", " s");
  }

  static String formatShare(double share) {
    return formatScaled(share * 100, NEAREST, "%");
  }

  static String formatNumber(double value) {
    return formatScaled(value, NEAREST, "");
  }

  /** Each of {@code units} is 1,000 times the one before. */
  private static String formatScaled(double value, MathContext rounding, String... units) {
    int unitIndex = Math.clamp((long) Math.floor(Math.log10(value) / 3), 0, units.length - 1);
    BigDecimal scaled = BigDecimal.valueOf(value).movePointLeft(3 * unitIndex).round(rounding);
    return scaled.stripTrailingZeros().toPlainString() + units[unitIndex];
  }
}

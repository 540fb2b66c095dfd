package dev.novara.protocol;

import java.math.BigDecimal;

/**
 * Converts between a tick size and its code: its digits without trailing zeros times 256, plus 128,
 * plus the count of its decimal places. Equal sizes have equal codes, and 0 is no size.
 */
public final class TickSizeCodes {
  private static final int SCALE_BIAS = 128;

  private TickSizeCodes() {}

  /** {@code tickSize} must be valid in a cluster file. */
  public static long encodeSize(BigDecimal tickSize) {
    BigDecimal size = tickSize.stripTrailingZeros();
    return size.unscaledValue().longValueExact() << Byte.SIZE | (size.scale() + SCALE_BIAS);
  }

  public static BigDecimal decodeSize(long code) {
    return BigDecimal.valueOf(code >> Byte.SIZE, (int) (code & 0xFF) - SCALE_BIAS);
  }

  public static boolean isValidCode(long code) {
    return code >> Byte.SIZE > 0;
  }
}

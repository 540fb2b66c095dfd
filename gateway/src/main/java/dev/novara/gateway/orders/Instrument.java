package dev.novara.gateway.orders;

import java.math.BigDecimal;
import java.math.RoundingMode;

/**
 * The venue's instrument as FIX shows it. The book counts prices in units of {@code tickSize}.
 *
 * @param currency empty if the cluster file states none
 */
public record Instrument(String symbol, String currency, BigDecimal tickSize) {
  private static final int AVERAGE_PRICE_DIGITS = 5;

  public String formatPrice(int ticks) {
    return formatTicks(BigDecimal.valueOf(ticks));
  }

  /** Returns the average of the fills, rounded to five decimal digits of a tick. */
  String formatAveragePrice(long notional, int quantity) {
    return formatTicks(
        BigDecimal.valueOf(notional)
            .divide(
                BigDecimal.valueOf(Math.max(1, quantity)),
                AVERAGE_PRICE_DIGITS,
                RoundingMode.HALF_EVEN));
  }

  private String formatTicks(BigDecimal ticks) {
    return ticks.multiply(tickSize).stripTrailingZeros().toPlainString();
  }
}

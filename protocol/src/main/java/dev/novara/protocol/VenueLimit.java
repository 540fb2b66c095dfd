package dev.novara.protocol;

import java.util.Locale;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** A limit that a control step sets. The rules are in {@code docs/matching.md}. */
public enum VenueLimit {
  /** The quantity of one order. */
  MAX_QUANTITY(1, Integer.MAX_VALUE),
  /** The price times the quantity of one order. */
  MAX_NOTIONAL(2, Long.MAX_VALUE),
  /** The count of a firm's resting orders. */
  MAX_RESTING_ORDERS(3, Integer.MAX_VALUE),
  /** A firm's requests per second. */
  MAX_REQUEST_RATE(4, Integer.MAX_VALUE),
  /** The lowest price of an order. */
  MIN_PRICE(5, Integer.MAX_VALUE),
  /** The highest price of an order. */
  MAX_PRICE(6, Integer.MAX_VALUE),
  /** How far an order may trade from the reference price, in units of 0.01%. */
  PRICE_BAND_BPS(7, 10_000),
  /** The part of the book's capacity that is reserved for the firms in equal shares. */
  BOOK_RESERVE_PERCENT(8, 100);

  /** The value that turns a limit off. */
  public static final long NONE = 0;

  /** The initial value. The venue's value then applies to a firm, and no limit to the venue. */
  public static final long UNSET = -1;

  /** Applies to every cluster whose file does not set {@link #BOOK_RESERVE_PERCENT}. */
  public static final long DEFAULT_BOOK_RESERVE_PERCENT = 20;

  private static final VenueLimit[] VALUES = values();

  private final int code;
  private final long maxValue;

  VenueLimit(int code, long maxValue) {
    this.code = code;
    this.maxValue = maxValue;
  }

  /** Returns the limit with {@code code}, or null. */
  public static @Nullable VenueLimit findByCode(int code) {
    return code >= 1 && code <= VALUES.length ? VALUES[code - 1] : null;
  }

  /** Returns a number, {@code none} or {@code default}. */
  public static String formatValue(long value) {
    return value == NONE ? "none" : value == UNSET ? "default" : Long.toString(value);
  }

  /** Refuses a MIN_PRICE above the MAX_PRICE of {@code values}. */
  public static void checkPriceRange(Map<VenueLimit, Long> values) {
    long minPrice = values.getOrDefault(MIN_PRICE, NONE);
    long maxPrice = values.getOrDefault(MAX_PRICE, NONE);
    if (maxPrice > NONE && minPrice > maxPrice) {
      throw new NovaraException("min_price " + minPrice + " exceeds max_price " + maxPrice);
    }
  }

  public int getCode() {
    return code;
  }

  /** Returns the lowest number that a user may give. A maximum of 0 would read as "no orders". */
  public long getMinValue() {
    return this == BOOK_RESERVE_PERCENT ? 0 : 1;
  }

  public long getMaxValue() {
    return maxValue;
  }

  /** Returns the name in cluster files and reports, such as {@code max_quantity}. */
  public String getKey() {
    return name().toLowerCase(Locale.ROOT);
  }

  /** Returns whether each firm can have its own value. */
  public boolean isPerFirm() {
    return code <= MAX_REQUEST_RATE.code;
  }
}

package dev.novara.cluster.config;

import dev.novara.protocol.Ranges;
import dev.novara.protocol.VenueLimit;
import java.util.EnumMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** The {@code [limits]} table of a cluster file. */
record LimitsTable(
    @Nullable Long maxQuantity,
    @Nullable Long maxNotional,
    @Nullable Long maxRestingOrders,
    @Nullable Long maxRequestRate,
    @Nullable Long minPrice,
    @Nullable Long maxPrice,
    @Nullable Long priceBandBps,
    @Nullable Long bookReservePercent) {
  /** The limits of a new cluster, and of a file without the table, as release 0.1.0 wrote it. */
  static final LimitsTable DEFAULT =
      new LimitsTable(1_000_000L, 10_000_000_000L, 250_000L, 1_000_000L, null, null, 1_000L, null);

  /** Returns the limits that are on. Only the book reserve is on without its key. */
  Map<VenueLimit, Long> createLimits() {
    Map<VenueLimit, Long> limits = new EnumMap<>(VenueLimit.class);
    limits.put(VenueLimit.BOOK_RESERVE_PERCENT, VenueLimit.DEFAULT_BOOK_RESERVE_PERCENT);
    putLimit(limits, VenueLimit.MAX_QUANTITY, maxQuantity);
    putLimit(limits, VenueLimit.MAX_NOTIONAL, maxNotional);
    putLimit(limits, VenueLimit.MAX_RESTING_ORDERS, maxRestingOrders);
    putLimit(limits, VenueLimit.MAX_REQUEST_RATE, maxRequestRate);
    putLimit(limits, VenueLimit.MIN_PRICE, minPrice);
    putLimit(limits, VenueLimit.MAX_PRICE, maxPrice);
    putLimit(limits, VenueLimit.PRICE_BAND_BPS, priceBandBps);
    putLimit(limits, VenueLimit.BOOK_RESERVE_PERCENT, bookReservePercent);
    limits.values().removeIf(value -> value == VenueLimit.NONE);
    VenueLimit.checkPriceRange(limits);
    return limits;
  }

  private static void putLimit(
      Map<VenueLimit, Long> limits, VenueLimit limit, @Nullable Long value) {
    if (value != null) {
      Ranges.checkRange(
          "limits." + limit.getKey(), value, limit.getMinValue(), limit.getMaxValue());
      limits.put(limit, value);
    }
  }
}

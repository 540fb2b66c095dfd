package dev.novara.gateway.orders;

import dev.novara.gateway.store.Store;
import dev.novara.gateway.store.Store.Table;
import dev.novara.protocol.NovaraException;
import java.math.BigDecimal;
import java.util.HashMap;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.TreeMap;

/** The tick sizes with which one firm's orders were entered. Stored prices are in ticks. */
public final class TickSizes {
  private final Instrument instrument;
  private final NavigableMap<Long, Instrument> instrumentsByEndId = new TreeMap<>();

  /** Each earlier size applies to the OrderIDs from the previous key to before its own. */
  private record StoredSizes(String currentSize, Map<Long, String> earlierSizesByEndId) {}

  /**
   * Records that the orders from {@code nextOrderId} on have the tick size of {@code instrument}.
   *
   * @throws NovaraException if that is a change, and the firm {@code hasOpenOrders}
   */
  public TickSizes(
      Store store, int firm, Instrument instrument, long nextOrderId, boolean hasOpenOrders) {
    this.instrument = instrument;
    StoredSizes stored = store.findValue(Table.FIRM_TICK_SIZES, firm, 0L, StoredSizes.class);
    if (stored == null) {
      // Store versions 3 and 4 have one size for all firms, and version 1 has none.
      String size = store.findValue(Table.TICK_SIZE, 0, 0L, String.class);
      stored = new StoredSizes(Objects.requireNonNullElse(size, "1"), Map.of());
    }
    String newSize = instrument.tickSize().toPlainString();
    Map<Long, String> earlierSizes = new HashMap<>(stored.earlierSizesByEndId);
    if (new BigDecimal(stored.currentSize).compareTo(instrument.tickSize()) != 0) {
      if (hasOpenOrders) {
        throw new NovaraException(
            "tick_size is %s, but open orders were entered with %s: run the gateway with that size until they are reported as canceled or expired"
                .formatted(newSize, stored.currentSize));
      }
      earlierSizes.put(nextOrderId, stored.currentSize);
    }
    store.putValue(Table.FIRM_TICK_SIZES, firm, 0L, new StoredSizes(newSize, earlierSizes));
    earlierSizes.forEach(
        (endId, size) ->
            instrumentsByEndId.put(
                endId,
                new Instrument(instrument.symbol(), instrument.currency(), new BigDecimal(size))));
  }

  /** An order that the gateway rejected, or that another program entered, has the current size. */
  public Instrument getInstrument(Order order) {
    var entry = instrumentsByEndId.higherEntry(order.orderId);
    return entry == null || order.orderId == 0 || order.clOrdId.isEmpty()
        ? instrument
        : entry.getValue();
  }
}

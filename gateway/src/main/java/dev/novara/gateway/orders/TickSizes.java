package dev.novara.gateway.orders;

import dev.novara.gateway.store.Store;
import dev.novara.gateway.store.Table;
import dev.novara.protocol.NovaraException;
import java.math.BigDecimal;
import java.util.HashMap;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.TreeMap;

/** The tick sizes with which one firm's orders were entered. Stored prices are in ticks. */
public final class TickSizes {
  private final Store store;
  private final Instrument configuredInstrument;
  private final NavigableMap<Long, Instrument> instrumentsByEndId = new TreeMap<>();
  private StoredSizes sizes;
  private Instrument instrument;

  /** Each earlier size applies to the OrderIDs from the previous key to before its own. */
  private record StoredSizes(String currentSize, Map<Long, String> earlierSizesByEndId) {}

  /** It has the stored sizes until {@link #applyConfiguredSize}. */
  public TickSizes(Store store, Instrument configuredInstrument) {
    this.store = store;
    this.configuredInstrument = configuredInstrument;
    StoredSizes stored = store.findValue(Table.FIRM_TICK_SIZES, 0L, StoredSizes.class);
    if (stored == null) {
      // Store versions 3 and 4 have one size for all firms, and version 1 has none.
      String size = store.findValue(Table.TICK_SIZE, 0L, String.class);
      stored = new StoredSizes(Objects.requireNonNullElse(size, "1"), Map.of());
    }
    sizes = stored;
    instrument = createInstrument(sizes.currentSize);
    sizes.earlierSizesByEndId.forEach(
        (endId, size) -> instrumentsByEndId.put(endId, createInstrument(size)));
  }

  /**
   * Records that the orders from {@code nextOrderId} on have the configured tick size.
   *
   * @throws NovaraException if that is a change, and the firm {@code hasOpenOrders}
   */
  public void applyConfiguredSize(long nextOrderId, boolean hasOpenOrders) {
    if (instrument.tickSize().compareTo(configuredInstrument.tickSize()) == 0) {
      return;
    }
    String newSize = configuredInstrument.tickSize().toPlainString();
    if (hasOpenOrders) {
      throw new NovaraException(
          "tick_size is %s, but open orders were entered with %s: cancel them, or run the gateway with that size"
              .formatted(newSize, sizes.currentSize));
    }
    Map<Long, String> earlierSizes = new HashMap<>(sizes.earlierSizesByEndId);
    earlierSizes.put(nextOrderId, sizes.currentSize);
    instrumentsByEndId.put(nextOrderId, instrument);
    instrument = configuredInstrument;
    sizes = new StoredSizes(newSize, earlierSizes);
    store.putValue(Table.FIRM_TICK_SIZES, 0L, sizes);
  }

  /** An order that the gateway rejected, or that another program entered, has the current size. */
  public Instrument getInstrument(Order order) {
    var entry = instrumentsByEndId.higherEntry(order.orderId);
    return entry == null || order.orderId == 0 || order.clOrdId.isEmpty()
        ? instrument
        : entry.getValue();
  }

  private Instrument createInstrument(String tickSize) {
    return new Instrument(
        configuredInstrument.symbol(), configuredInstrument.currency(), new BigDecimal(tickSize));
  }
}

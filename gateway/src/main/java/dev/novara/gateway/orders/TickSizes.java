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
  /** The id of a FIX order is at least its time in microseconds, which is after the year 2001. */
  private static final long MIN_FIX_ORDER_ID = 1_000_000_000_000_000L;

  private final Store store;
  private final Instrument configuredInstrument;
  private final NavigableMap<Long, Instrument> instrumentsByEndId = new TreeMap<>();

  /** The orders of earlier owners have lower ids. */
  private final long storedNextId;

  private StoredSizes sizes;
  private Instrument instrument;

  /** Each earlier size applies to the OrderIDs from the previous key to before its own. */
  private record StoredSizes(String currentSize, Map<Long, String> earlierSizesByEndId) {}

  /**
   * It has the stored sizes until {@link #applyConfiguredSize}. Create it before {@link
   * PendingRequests}, which skips ids.
   */
  public TickSizes(Store store, Instrument configuredInstrument) {
    this.store = store;
    this.configuredInstrument = configuredInstrument;
    storedNextId = PendingRequests.readNextId(store);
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
   * Records that all further orders have the configured tick size.
   *
   * @throws NovaraException if that is a change, and the firm {@code hasOpenOrders}
   */
  public void applyConfiguredSize(boolean hasOpenOrders) {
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
    earlierSizes.putIfAbsent(storedNextId, sizes.currentSize);
    instrumentsByEndId.putIfAbsent(storedNextId, instrument);
    instrument = configuredInstrument;
    sizes = new StoredSizes(newSize, earlierSizes);
    store.putValue(Table.FIRM_TICK_SIZES, 0L, sizes);
  }

  /** An order that the gateway rejected, or that another program entered, has the current size. */
  public Instrument getInstrument(Order order) {
    return order.orderId == 0 || order.clOrdId.isEmpty()
        ? instrument
        : getStoredInstrument(order.orderId);
  }

  /** For an order of any program. One that cannot be of a FIX session has the configured size. */
  public Instrument getInstrument(long bookOrderId) {
    return bookOrderId >= MIN_FIX_ORDER_ID && bookOrderId < storedNextId
        ? getStoredInstrument(bookOrderId)
        : configuredInstrument;
  }

  private Instrument getStoredInstrument(long orderId) {
    var entry = instrumentsByEndId.higherEntry(orderId);
    return entry == null ? instrument : entry.getValue();
  }

  private Instrument createInstrument(String tickSize) {
    return new Instrument(
        configuredInstrument.symbol(), configuredInstrument.currency(), new BigDecimal(tickSize));
  }
}

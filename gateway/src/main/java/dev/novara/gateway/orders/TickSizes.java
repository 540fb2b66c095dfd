package dev.novara.gateway.orders;

import dev.novara.gateway.store.Store;
import dev.novara.gateway.store.Table;
import dev.novara.protocol.feed.TickSizeHistory;
import java.math.BigDecimal;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * The tick sizes with which one firm's orders were entered. Stored prices are in ticks. The venue's
 * {@link TickSizeHistory} has those of all orders from protocol version 2 on, and the firm's store
 * has those of its FIX orders.
 */
public final class TickSizes {
  /** The lowest id that a gateway of protocol version 1 has given to a FIX order. */
  private static final long MIN_FIX_ORDER_ID = 1_000_000_000_000_000L;

  private final Store store;
  private final Instrument configuredInstrument;
  private final NavigableMap<Long, Instrument> instrumentsByEndId = new TreeMap<>();

  /** The orders of earlier owners have lower ids. */
  private final long storedNextId;

  private StoredSizes sizes;
  private Instrument instrument;
  private TickSizeHistory history = new TickSizeHistory(-1, List.of());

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
    if (stored == null && storedNextId == 0) {
      // The firm has no state, so its first commit must have the size.
      stored = new StoredSizes(configuredInstrument.tickSize().toPlainString(), Map.of());
      store.putValue(Table.FIRM_TICK_SIZES, 0L, stored);
    } else if (stored == null) {
      // Store versions 3 and 4 have one size for all firms, and version 1 has none.
      String size = store.findValue(Table.TICK_SIZE, 0L, String.class);
      stored = new StoredSizes(Objects.requireNonNullElse(size, "1"), Map.of());
    }
    sizes = stored;
    instrument = createInstrument(sizes.currentSize);
    sizes.earlierSizesByEndId.forEach(
        (endId, size) -> instrumentsByEndId.put(endId, createInstrument(size)));
  }

  /** Returns why a firm that {@code hasOpenOrders} cannot use the configured size, or null. */
  public @Nullable String findConflict(boolean hasOpenOrders) {
    return hasOpenOrders && isSizeChanging()
        ? "tick_size is %s, but open orders were entered with %s: the operator must cancel them"
            .formatted(configuredInstrument.tickSize().toPlainString(), sizes.currentSize)
        : null;
  }

  /** Records that all further FIX orders have the configured size. It must have no conflict. */
  public void applyConfiguredSize() {
    if (!isSizeChanging()) {
      return;
    }
    String newSize = configuredInstrument.tickSize().toPlainString();
    Map<Long, String> earlierSizes = new HashMap<>(sizes.earlierSizesByEndId);
    earlierSizes.putIfAbsent(storedNextId, sizes.currentSize);
    instrumentsByEndId.putIfAbsent(storedNextId, instrument);
    instrument = configuredInstrument;
    sizes = new StoredSizes(newSize, earlierSizes);
    store.putValue(Table.FIRM_TICK_SIZES, 0L, sizes);
  }

  public void setHistory(TickSizeHistory newHistory) {
    history = newHistory;
  }

  /** Returns the last step that the history covers, or -1. */
  public long getHistoryStep() {
    return history.step();
  }

  /** For a report of {@code order} in {@code step}. One that the gateway rejected has no id. */
  public Instrument getInstrument(long step, Order order) {
    if (order.orderId == 0) {
      return instrument;
    }
    return order.isForeign()
        ? getLoggedInstrument(history.findOrderSize(step, order.bookOrderId))
        : getStoredInstrument(order.orderId);
  }

  /** For a trade in {@code step} of an order of any program. */
  public Instrument getInstrument(long step, long bookOrderId) {
    BigDecimal size = history.findOrderSize(step, bookOrderId);
    // A log of protocol version 1 has only the ranges of ids that FIX sessions have stored.
    return size == null && bookOrderId >= MIN_FIX_ORDER_ID && bookOrderId < storedNextId
        ? getStoredInstrument(bookOrderId)
        : getLoggedInstrument(size);
  }

  /**
   * Returns the price of the FIX {@code order} in ticks of the current size, or 0 if that size
   * cannot represent it.
   */
  int convertPrice(Order order) {
    BigDecimal orderSize =
        (order.orderId == 0 ? instrument : getStoredInstrument(order.orderId)).tickSize();
    return CommandParser.countUnits(
        orderSize.multiply(BigDecimal.valueOf(order.price)), instrument.tickSize());
  }

  private boolean isSizeChanging() {
    return instrument.tickSize().compareTo(configuredInstrument.tickSize()) != 0;
  }

  /** An order that precedes every logged size has the first one. */
  private Instrument getLoggedInstrument(@Nullable BigDecimal orderSize) {
    BigDecimal size = orderSize == null ? history.findFirstSize() : orderSize;
    return size == null ? configuredInstrument : createInstrument(size.toPlainString());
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

package dev.novara.book;

import static dev.novara.book.BookMemory.NULL;
import static dev.novara.protocol.OrderFlags.BUY;
import static dev.novara.protocol.OrderFlags.SELL;

import dev.novara.protocol.Limits;
import java.util.ArrayList;
import java.util.List;

/** The read-only traversals of {@link OrderBook}. They are not for the serving path. */
final class BookQueries {
  private BookQueries() {}

  static List<PriceLevel> getDepth(long base, int side, int maxLevelCount) {
    List<PriceLevel> levels = new ArrayList<>();
    long level = BookState.findBestLevel(base, side);
    while (level != NULL && levels.size() < maxLevelCount) {
      levels.add(
          new PriceLevel(PriceTrie.getPrice(base, level), PriceTrie.getQuantity(base, level)));
      level = BookState.findNextLevel(base, side, level);
    }
    return levels;
  }

  static List<RestingOrder> getOpenOrders(long base, int firm, long afterOrderId, int maxCount) {
    List<RestingOrder> openOrders = new ArrayList<>();
    long sentinel = OrderStore.getFirmSentinel(firm);
    long start = OrderStore.findOrder(base, firm, afterOrderId);
    long order = OrderStore.getNextOfFirm(base, sentinel, start == NULL ? sentinel : start);
    while (order != sentinel && openOrders.size() < maxCount) {
      long id = OrderStore.getId(base, order);
      if (id > afterOrderId) {
        int side = OrderStore.getSide(base, order);
        int price = OrderStore.getPrice(base, order);
        openOrders.add(
            new RestingOrder(firm, id, side, price, OrderStore.getQuantity(base, order)));
      }
      order = OrderStore.getNextOfFirm(base, sentinel, order);
    }
    return openOrders;
  }

  static long computeStateHash(long base, VenueControls controls, long lastStep) {
    long hash = mixHash(0, lastStep);
    for (int firm = 0; firm < Limits.MAX_FIRMS; firm++) {
      if (controls.hasFirm(firm)) {
        hash = mixHash(hash, OrderStore.getLastId(base, firm));
      }
    }
    for (int side = BUY; side <= SELL; side++) {
      long order = BookState.findFirstOrder(base, side);
      for (; order != NULL; order = BookState.findNextOrder(base, side, order)) {
        hash = mixHash(hash, OrderStore.getFirm(base, order) * 2L + side);
        hash = mixHash(hash, OrderStore.getId(base, order));
        hash =
            mixHash(
                hash,
                (long) OrderStore.getPrice(base, order) << 32
                    | OrderStore.getQuantity(base, order));
      }
    }
    return hash;
  }

  private static long mixHash(long hash, long value) {
    long mixed = (hash + value + 1) * 0x9E3779B97F4A7C15L;
    return mixed ^ mixed >>> 29;
  }
}

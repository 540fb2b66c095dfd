package dev.novara.book;

import static dev.novara.book.Layout.NULL;
import static dev.novara.protocol.OrderFlags.BUY;
import static dev.novara.protocol.OrderFlags.SELL;

import dev.novara.protocol.Limits;
import java.util.ArrayList;
import java.util.List;

/** The read-only traversals of {@link OrderBook}. They are not for the serving path. */
final class BookQueries {
  private BookQueries() {}

  static List<PriceLevel> getDepth(
      OrderSearch search, int side, int afterPrice, int maxLevelCount) {
    List<PriceLevel> levels = new ArrayList<>();
    long order =
        afterPrice > 0
            ? search.findOrderBehind(PriceTrie.toRank(afterPrice, side))
            : search.findBestOrder(side);
    while (order != NULL && levels.size() < maxLevelCount) {
      levels.add(new PriceLevel(search.getPrice(order), search.sumLevel(order)));
      order = search.findOrderBehind(search.getRank(order));
    }
    return levels;
  }

  /** {@code afterOrder} is the live order with {@code afterOrderId}, or NULL. */
  static List<RestingOrder> getOpenOrders(
      OrderSearch search, int firm, long afterOrderId, long afterOrder, int maxCount) {
    List<RestingOrder> openOrders = new ArrayList<>();

    long order =
        afterOrder == NULL ? search.findFirstOfFirm(firm) : search.findNextOfFirm(afterOrder);
    while (order != NULL && openOrders.size() < maxCount) {
      long id = search.getId(order);
      if (id > afterOrderId) {
        int side = search.getSide(order);
        int price = search.getPrice(order);
        openOrders.add(new RestingOrder(firm, id, side, price, search.getQuantity(order)));
      }
      order = search.findNextOfFirm(order);
    }
    return openOrders;
  }

  static long computeStateHash(
      long base, OrderSearch search, VenueControls controls, long lastStep) {
    long hash = mixHash(0, lastStep);
    for (int firm = 0; firm < Limits.MAX_FIRMS; firm++) {
      if (controls.hasFirm(firm)) {
        hash = mixHash(hash, FirmTable.getLastId(base, FirmTable.getRecord(firm)));
      }
    }
    for (int side = BUY; side <= SELL; side++) {
      long order = search.findBestOrder(side);
      for (; order != NULL; order = search.findNextOrder(order)) {
        long dayBits = (long) search.getDayFlag(order) << Integer.SIZE;
        hash = mixHash(hash, dayBits + search.getFirm(order) * 2L + side);
        hash = mixHash(hash, search.getId(order));
        hash = mixHash(hash, (long) search.getPrice(order) << 32 | search.getQuantity(order));
      }
    }
    return hash;
  }

  private static long mixHash(long hash, long value) {
    long mixed = (hash + value + 1) * 0x9E3779B97F4A7C15L;
    return mixed ^ mixed >>> 29;
  }
}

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

  static List<PriceLevel> getDepth(long base, int side, int afterPrice, int maxLevelCount) {
    List<PriceLevel> levels = new ArrayList<>();
    long[] totals = new long[PriceTree.DIGIT_MASK + 1];
    long order = BookState.findBestOrder(base, side);
    if (order != NULL
        && afterPrice > 0
        && BookState.getRank(side, afterPrice)
            <= BookState.getRank(side, OrderStore.getPrice(base, order))) {
      order = BookState.findOrderBehind(base, side, afterPrice);
    }
    while (order != NULL && levels.size() < maxLevelCount) {
      int price = OrderStore.getPrice(base, order);
      PriceTree.copyTotals(base, 0, price, price, totals);
      levels.add(new PriceLevel(price, totals[price & PriceTree.DIGIT_MASK]));
      order = BookState.findOrderBehind(base, side, price);
    }
    return levels;
  }

  static List<RestingOrder> getOpenOrders(long base, int firm, long afterOrderId, int maxCount) {
    List<RestingOrder> openOrders = new ArrayList<>();
    long first = OrderIndex.findFirstOfFirm(base, firm);
    long start = OrderIndex.findOrder(base, firm, afterOrderId);
    long order = start == NULL ? first : OrderIndex.findNextOfFirm(base, start);
    while (order != NULL && openOrders.size() < maxCount) {
      long id = OrderStore.getId(base, order);
      if (id > afterOrderId) {
        int side = OrderStore.getSide(base, order);
        int price = OrderStore.getPrice(base, order);
        openOrders.add(
            new RestingOrder(firm, id, side, price, OrderStore.getQuantity(base, order)));
      }
      order = OrderIndex.findNextOfFirm(base, order);
    }
    return openOrders;
  }

  static long computeStateHash(long base, VenueControls controls, long lastStep) {
    long hash = mixHash(0, lastStep);
    for (int firm = 0; firm < Limits.MAX_FIRMS; firm++) {
      if (controls.hasFirm(firm)) {
        hash = mixHash(hash, FirmTable.getLastId(FirmTable.getRecord(base, firm)));
      }
    }
    for (int side = BUY; side <= SELL; side++) {
      long order = BookState.findBestOrder(base, side);
      for (; order != NULL; order = BookState.findNextOrder(base, side, order)) {
        long dayBits = (long) OrderStore.getDayFlag(base, order) << Integer.SIZE;
        hash = mixHash(hash, dayBits + OrderStore.getFirm(base, order) * 2L + side);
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

package dev.novara.book;

import static dev.novara.book.BookMemory.NULL;
import static dev.novara.book.PriceTree.DIGIT_BITS;
import static dev.novara.book.PriceTree.DIGIT_MASK;

/**
 * Decides in bounded increments whether a fill-or-kill order can trade in full. It changes nothing.
 *
 * <p>It adds up the {@link PriceTree}'s totals over the price range, which visits at most ten
 * pages. With self-trade prevention the firm's own orders do not count, and the tree has no totals
 * by firm. Two scans then alternate until either decides: one subtracts the firm's orders from the
 * total, and one adds up the other firms' orders in priority order.
 */
final class FillCheck {
  enum Verdict {
    UNDECIDED,
    FILL,
    KILL
  }

  /** Reading this many totals costs about as much as one fill. */
  private static final int TOTALS_PER_WORK_UNIT = 6;

  private static final int TOP_HEIGHT = PriceTree.TOP_SHIFT / DIGIT_BITS;

  private final long base;
  private final long[] totals = new long[DIGIT_MASK + 1];

  private int firm;
  private int makerSide;
  private int minRank;
  private int requiredQuantity;
  private boolean excludesOwnOrders;

  /** The keys at {@code height} from {@code startKey} to {@code endKey - 1} are not summed yet. */
  private long startKey;

  private long endKey;
  private int height;

  /** Once the range is summed, an upper bound of the quantity that can trade. */
  private long rangeQuantity;

  private long firmCursor;
  private long queueCursor;
  private long otherFirmsQuantity;
  private Verdict verdict = Verdict.KILL;

  FillCheck(long base) {
    this.base = base;
  }

  /** Starts the check of an order on {@code side} that crosses {@code bestOrder}. */
  void start(
      int firm, int side, int price, int quantity, boolean excludesOwnOrders, long bestOrder) {
    this.firm = firm;
    this.excludesOwnOrders = excludesOwnOrders;
    makerSide = side ^ 1;
    minRank = BookState.getRank(makerSide, price);
    requiredQuantity = quantity;
    int bestPrice = OrderStore.getPrice(base, bestOrder);
    startKey = Math.min(price, bestPrice);
    endKey = Math.max(price, bestPrice) + 1L;
    height = 0;
    rangeQuantity = 0;
    firmCursor = excludesOwnOrders ? OrderIndex.findFirstOfFirm(base, firm) : NULL;
    queueCursor = bestOrder;
    otherFirmsQuantity = 0;
    verdict = Verdict.UNDECIDED;
  }

  Verdict getVerdict() {
    return verdict;
  }

  /** Does one increment of an undecided check, and returns its cost in units of work. */
  int advance() {
    if (startKey < endKey) {
      int workUnits = sumNextPage();
      if (rangeQuantity >= requiredQuantity && !excludesOwnOrders) {
        verdict = Verdict.FILL;
      } else if (rangeQuantity < requiredQuantity && startKey == endKey) {
        verdict = Verdict.KILL;
      }
      return workUnits;
    }
    scanOwnOrder();
    if (verdict == Verdict.UNDECIDED) {
      scanQueuedOrder();
    }
    return 1;
  }

  /** Sums the keys at one end of the range that share a page. */
  private int sumNextPage() {
    while (((startKey | endKey) & DIGIT_MASK) == 0 && height < TOP_HEIGHT) {
      startKey >>= DIGIT_BITS;
      endKey >>= DIGIT_BITS;
      height++;
    }
    long firstKey;
    long lastKey;
    if ((startKey & DIGIT_MASK) != 0) {
      firstKey = startKey;
      lastKey = Math.min(endKey - 1, startKey | DIGIT_MASK);
      startKey = lastKey + 1;
    } else {
      lastKey = endKey - 1;
      firstKey = lastKey & ~DIGIT_MASK;
      endKey = firstKey;
    }
    if (height > 0) {
      PageCache.evictPages(base, -1);
    }
    PriceTree.copyTotals(base, height * DIGIT_BITS, (int) firstKey, (int) lastKey, totals);
    long sufficientQuantity = excludesOwnOrders ? Long.MAX_VALUE : requiredQuantity;
    int readCount = 0;
    for (long key = firstKey; key <= lastKey && rangeQuantity < sufficientQuantity; key++) {
      long total = totals[(int) key & DIGIT_MASK];
      rangeQuantity += total;
      readCount += Long.signum(total);
    }
    return 1 + readCount / TOTALS_PER_WORK_UNIT;
  }

  private void scanOwnOrder() {
    if (firmCursor == NULL) {
      verdict = Verdict.FILL;
      return;
    }
    if (isInRange(firmCursor)) {
      rangeQuantity -= OrderStore.getQuantity(base, firmCursor);
    }
    if (rangeQuantity < requiredQuantity) {
      verdict = Verdict.KILL;
    }
    firmCursor = OrderIndex.findNextOfFirm(base, firmCursor);
  }

  private void scanQueuedOrder() {
    if (queueCursor == NULL || !isInRange(queueCursor)) {
      verdict = Verdict.KILL;
      return;
    }
    if (OrderStore.getFirm(base, queueCursor) != firm) {
      otherFirmsQuantity += OrderStore.getQuantity(base, queueCursor);
    }
    if (otherFirmsQuantity >= requiredQuantity) {
      verdict = Verdict.FILL;
    }
    queueCursor = BookState.findNextOrder(base, makerSide, queueCursor);
  }

  private boolean isInRange(long order) {
    return OrderStore.getSide(base, order) == makerSide
        && BookState.getRank(makerSide, OrderStore.getPrice(base, order)) >= minRank;
  }
}

package dev.novara.book;

import static dev.novara.book.Layout.NULL;

/**
 * Decides in bounded increments whether a fill-or-kill order can trade in full. It changes nothing.
 *
 * <p>It adds up totals over the price range in at most ten pages of 64 aligned ranges each. Those
 * pages define the units of work, and so which steps are PENDING, whatever the trie's shape is.
 * With self-trade prevention the firm's own orders do not count, and there are no totals by firm.
 * Two scans then alternate until either decides: one subtracts the firm's orders from the total,
 * and one adds up the other firms' orders in priority order.
 */
final class FillCheck {
  enum Verdict {
    UNDECIDED,
    FILL,
    KILL
  }

  /** Reading this many totals costs about as much as one fill. */
  private static final int TOTALS_PER_WORK_UNIT = 6;

  private static final int DIGIT_BITS = 6;
  private static final int DIGIT_MASK = (1 << DIGIT_BITS) - 1;
  private static final int TOP_HEIGHT = 4;

  private final long base;
  private final OrderSearch search;
  private final RangeTotals totals;

  private int firm;
  private int makerSide;
  private long maxRank;
  private int requiredQuantity;
  private boolean excludesOwnOrders;

  /** The keys at {@code height} from {@code startKey} to {@code endKey - 1} are not summed yet. */
  private long startKey;

  private long endKey;
  private int height;

  // The keys of the page that is read.
  private long firstKey;
  private long lastKey;

  /** Once the range is summed, an upper bound of the quantity that can trade. */
  private long rangeQuantity;

  private long firmCursor;
  private long queueCursor;
  private long otherFirmsQuantity;
  private Verdict verdict = Verdict.KILL;

  FillCheck(long base, OrderSearch search, RangeTotals totals) {
    this.base = base;
    this.totals = totals;
    this.search = search;
  }

  /** Starts the check of an order that crosses {@code bestOrder} and all up to {@code maxRank}. */
  void start(int firm, long maxRank, int quantity, boolean excludesOwnOrders, long bestOrder) {
    this.firm = firm;
    this.excludesOwnOrders = excludesOwnOrders;
    this.maxRank = maxRank;
    makerSide = search.getSide(bestOrder);
    int price = PriceTrie.toPrice((int) maxRank);
    requiredQuantity = quantity;
    int bestPrice = search.getPrice(bestOrder);
    startKey = Math.min(price, bestPrice);
    endKey = Math.max(price, bestPrice) + 1L;
    height = 0;
    rangeQuantity = 0;
    firmCursor = excludesOwnOrders ? search.findFirstOfFirm(firm) : NULL;
    queueCursor = bestOrder;
    otherFirmsQuantity = 0;
    verdict = Verdict.UNDECIDED;
  }

  Verdict getVerdict() {
    return verdict;
  }

  /**
   * Returns true only if the check that has just started would end in KILL within {@code budget}
   * units. It needs no exact total: the side's whole quantity is too little, and upper bounds of
   * the counts of keys give one of the units. After false, the check must be started again.
   *
   * @param unqueuedCount the side's orders that the trie lacks, which have {@code unqueuedQuantity}
   */
  boolean isKilledWithin(int budget, int unqueuedCount, long unqueuedQuantity) {
    if (PriceTotals.getSideQuantity(base, makerSide) + unqueuedQuantity >= requiredQuantity) {
      return false;
    }
    int pageCount = 0;
    int keyCount = unqueuedCount;
    for (; startKey < endKey; pageCount++) {
      selectNextPage();
      keyCount += totals.countOccupiedKeys(makerSide, height * DIGIT_BITS, firstKey, lastKey);
    }
    // The last page is read if any of the budget remains.
    return pageCount - 1 + keyCount / TOTALS_PER_WORK_UNIT < budget;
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

  /** Takes the keys at one end of the range that share a page. */
  private void selectNextPage() {
    while (((startKey | endKey) & DIGIT_MASK) == 0 && height < TOP_HEIGHT) {
      startKey >>= DIGIT_BITS;
      endKey >>= DIGIT_BITS;
      height++;
    }
    if ((startKey & DIGIT_MASK) != 0) {
      firstKey = startKey;
      lastKey = Math.min(endKey - 1, startKey | DIGIT_MASK);
      startKey = lastKey + 1;
    } else {
      lastKey = endKey - 1;
      firstKey = lastKey & ~DIGIT_MASK;
      endKey = firstKey;
    }
  }

  private int sumNextPage() {
    selectNextPage();
    long keyBits = totals.readTotals(makerSide, height * DIGIT_BITS, firstKey, lastKey);
    long sufficientQuantity = excludesOwnOrders ? Long.MAX_VALUE : requiredQuantity;
    if (rangeQuantity + totals.getSum() < sufficientQuantity) {
      rangeQuantity += totals.getSum();
      return 1 + Long.bitCount(keyBits) / TOTALS_PER_WORK_UNIT;
    }
    int readCount = 0;
    long quantity = rangeQuantity;
    for (; keyBits != 0 && quantity < sufficientQuantity; keyBits &= keyBits - 1) {
      quantity += totals.getTotal(Long.numberOfTrailingZeros(keyBits));
      readCount++;
    }
    rangeQuantity = quantity;
    return 1 + readCount / TOTALS_PER_WORK_UNIT;
  }

  private void scanOwnOrder() {
    if (firmCursor == NULL) {
      verdict = Verdict.FILL;
      return;
    }
    if (isInRange(firmCursor)) {
      rangeQuantity -= search.getQuantity(firmCursor);
    }
    if (rangeQuantity < requiredQuantity) {
      verdict = Verdict.KILL;
    }
    firmCursor = search.findNextOfFirm(firmCursor);
  }

  private void scanQueuedOrder() {
    if (queueCursor == NULL || !isInRange(queueCursor)) {
      verdict = Verdict.KILL;
      return;
    }
    if (search.getFirm(queueCursor) != firm) {
      otherFirmsQuantity += search.getQuantity(queueCursor);
    }
    if (otherFirmsQuantity >= requiredQuantity) {
      verdict = Verdict.FILL;
    }
    queueCursor = search.findNextOrder(queueCursor);
  }

  private boolean isInRange(long order) {
    return search.getSide(order) == makerSide && search.getRank(order) <= maxRank;
  }
}

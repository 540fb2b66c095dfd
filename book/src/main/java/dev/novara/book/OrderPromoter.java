package dev.novara.book;

import static dev.novara.book.BookMemory.getLong;
import static dev.novara.book.BookMemory.getUnsignedInt;
import static dev.novara.book.BookMemory.putInt;
import static dev.novara.book.BookMemory.putLong;
import static dev.novara.book.Layout.BUCKET_COUNT;
import static dev.novara.book.Layout.ITEM_BYTES;
import static dev.novara.book.Layout.KEY;
import static dev.novara.book.Layout.LISTED_BIT;
import static dev.novara.book.Layout.PROMOTION_HOME_STAGE;
import static dev.novara.book.Layout.PROMOTION_LEAVES;
import static dev.novara.book.Layout.PROMOTION_OVERFLOW_STAGE;
import static dev.novara.book.Layout.QUANTITY;
import static dev.novara.book.Layout.QUEUED_BIT;
import static dev.novara.book.Layout.SURVIVOR_LIST;

/**
 * Moves the records of the nursery's oldest live orders into the table, and links those that are
 * not linked. An order waits for two slices of the {@link Maintenance}: one for its home bucket and
 * its leaf, and one for that leaf's newest node and for the next bucket, if the first is full. An
 * item of a stage is the order, its bucket and its leaf.
 */
final class OrderPromoter {
  private final long base;
  private final Nursery nursery;
  private final OrderLinker linker;
  private final Prefetcher prefetcher;

  // Each stage's size, and the position before which its orders lie.
  private long homeStageBytes;
  private long homeStageEnd;
  private long leafStageBytes;
  private long overflowStageBytes;
  private long overflowStageEnd;

  OrderPromoter(long base, Nursery nursery, OrderLinker linker, Prefetcher prefetcher) {
    this.linker = linker;
    this.base = base;
    this.nursery = nursery;
    this.prefetcher = prefetcher;
  }

  void initialize() {
    homeStageBytes = 0;
    homeStageEnd = 0;
    leafStageBytes = 0;
    overflowStageBytes = 0;
    overflowStageEnd = 0;
  }

  /**
   * Moves the waiting orders on by one stage, and takes those of a chunk of the records before
   * {@code maxEndPosition}. Returns their count.
   */
  int advanceStages(long maxEndPosition, boolean isWide) {
    long base = this.base;
    runPromotionPass(base, overflowStageBytes);
    nursery.setPromotionPosition(overflowStageEnd);
    linker.recordLinks(overflowStageEnd);
    overflowStageBytes = homeStageBytes;
    overflowStageEnd = homeStageEnd;
    runOverflowPass(base, overflowStageBytes, prefetcher.reserveEntries(overflowStageBytes / 2));
    if (leafStageBytes != 0) {
      OrderLinker.runTailPass(base, PROMOTION_LEAVES, leafStageBytes, prefetcher.reserveEntries(leafStageBytes / 2));
    }
    homeStageEnd = Nursery.getScanEnd(overflowStageEnd, Math.max(overflowStageEnd, maxEndPosition));
    homeStageBytes = Nursery.runSurvivorPass(base, overflowStageEnd, homeStageEnd);
    runHomePass(base, homeStageBytes, prefetcher.reserveEntries(homeStageBytes / 2));
    leafStageBytes = isWide ? homeStageBytes : 0;
    if (isWide) {
      OrderLinker.runLeafPass(base, leafStageBytes, prefetcher.reserveEntries(leafStageBytes / 2), PROMOTION_LEAVES);
    }
    return (int) homeStageBytes / ITEM_BYTES;
  }

  private static void runHomePass(long base, long sizeBytes, long entry) {
    long bucketCount = getLong(base, BUCKET_COUNT);
    for (long item = base; item != base + sizeBytes; item += ITEM_BYTES, entry += Integer.BYTES) {
      long order = getLong(item, SURVIVOR_LIST);
      long bucket = OrderTable.computeHomeBucket(getLong(base, order + KEY), bucketCount);
      putLong(item, PROMOTION_HOME_STAGE, order | bucket << 32);
      putInt(entry, 0, bucket);
    }
  }

  private static void runOverflowPass(long base, long sizeBytes, long entry) {
    for (long item = base; item != base + sizeBytes; item += ITEM_BYTES, entry += Integer.BYTES) {
      long pair = getLong(item, PROMOTION_HOME_STAGE);
      putLong(item, PROMOTION_OVERFLOW_STAGE, pair);
      putInt(entry, 0, OrderTable.skipIfFull(base, pair >>> 32));
    }
  }

  /** A survivor that is not queued is far, so it is no side's best order. */
  private static void runPromotionPass(long base, long sizeBytes) {
    for (long item = base; item != base + sizeBytes; item += ITEM_BYTES) {
      long source = getUnsignedInt(item, PROMOTION_OVERFLOW_STAGE);
      int quantity = Orders.getQuantity(base, source);
      // The order can have been removed while it waited.
      if (quantity != 0) {
        long bucket = getUnsignedInt(item, PROMOTION_OVERFLOW_STAGE + 4);
        long owner = Orders.getOwner(base, source);
        long order = OrderTable.addOrder(base, bucket, getLong(base, source + KEY), quantity, owner);
        putLong(base, source + KEY, 0);
        putInt(base, source + QUANTITY, 0);
        long node =
            owner < QUEUED_BIT
                ? OrderLinker.queueNode(
                    base, order, Orders.getNurseryRank(base, source, owner), quantity)
                : getUnsignedInt(base, Orders.getNurseryPriceField(source));
        OrderTable.setNode(base, order, node);
        if ((owner & LISTED_BIT) == 0) {
          FirmTable.appendNode(base, node, FirmTable.getRecord(owner));
        }
      }
    }
  }
}

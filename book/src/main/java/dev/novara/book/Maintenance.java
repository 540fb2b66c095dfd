package dev.novara.book;

import dev.novara.protocol.OrderFlags;
import static dev.novara.book.Layout.ITEM_BYTES;
import static dev.novara.book.Layout.NURSERY_BYTES;
import static dev.novara.book.Layout.ORDER_BYTES;

import org.agrona.BitUtil;

/**
 * Unlinks tombstones, links and promotes the nursery's oldest live orders, and reshapes the trie.
 * It runs in <i>slices</i>. Each moves the waiting orders on by one stage, and lists the lines that
 * their next stage needs. So a slice has one round of cache misses, which its caller can take
 * earlier, beside misses of its own. See journal/pipelined-maintenance.md.
 */
final class Maintenance {
  /** The most log entries, and the most nursery records, that enter a stage in one slice. */
  static final int CHUNK_ITEMS = 256;

  private static final int MAX_INTERVAL_STEPS = Integer.getInteger("maxint", 128);

  // A slice is due when it would list this many lines, and more for each step of the last batch.
  private static final int MIN_SLICE_LINES = Integer.getInteger("la", 40);
  private static final int SLICE_LINES_PER_STEP = Integer.getInteger("lb", 6);

  /** The other work of a step takes as long as this many lines. */
  private static final float BASE_LINES_PER_STEP = 0.25f;

  // The lines that an order needs in all stages of a kind.
  private static final int UNLINK_LINES = 6;
  private static final int PROMOTION_LINES = 3;

  /** Room for a batch, and for the records that a wraparound skips. */
  private static final int MIN_FREE_BYTES = 2 * OrderBook.MAX_STEPS_PER_ROUND * ORDER_BYTES;

  /** Room for the records in the two stages, and for the batches between two slices. */
  private static final int FREE_BYTES = MIN_FREE_BYTES + 2 * CHUNK_ITEMS * ORDER_BYTES;

  /** Commits without steps free this much, so that the next burst promotes nothing. */
  private static final int IDLE_FREE_BYTES = FREE_BYTES + 4096 * ORDER_BYTES;

  private static final int IDLE_SCAN_BYTES = 8 * ORDER_BYTES;

  private final long base;
  private final Nursery nursery;
  private final RemovalLog removals;
  private final TombstoneUnlinker unlinker;
  private final OrderPromoter promoter;
  private final MakerPrefetcher buyMakers;
  private final MakerPrefetcher sellMakers;
  private final PricePages pages;
  private final Prefetcher prefetcher;

  private int waitingStepCount;

  /** A moving average. */
  private float linesPerStep;

  private boolean isBurstExpected;

  /** The records before it enter the stages. */
  private long promotionEnd;

  Maintenance(
      long base,
      Layout layout,
      Nursery nursery,
      RemovalLog removals,
      TombstoneUnlinker unlinker,
      OrderLinker linker,
      PricePages pages,
      Prefetcher prefetcher) {
    this.base = base;
    this.nursery = nursery;
    this.removals = removals;
    this.unlinker = unlinker;
    this.pages = pages;
    this.prefetcher = prefetcher;
    promoter = new OrderPromoter(base, nursery, linker, prefetcher);
    buyMakers = new MakerPrefetcher(base, layout, OrderFlags.BUY, prefetcher);
    sellMakers = new MakerPrefetcher(base, layout, OrderFlags.SELL, prefetcher);
  }

  void initialize() {
    promotionEnd = 0;
    unlinker.initialize();
    promoter.initialize();
    buyMakers.initialize();
    sellMakers.initialize();
  }

  /** Postpones the next slice, which would miss the caches, to the end of a short burst. */
  void expectBurst() {
    isBurstExpected = true;
  }

  /** See {@link MakerPrefetcher#loadNextMaker}. */
  void loadNextMakers() {
    buyMakers.loadNextMaker();
    sellMakers.loadNextMaker();
  }

  /** Returns whether the interval ends with a batch of {@code stepCount} steps. */
  boolean isDue(int stepCount) {
    int intervalSteps = waitingStepCount + stepCount;
    float lineCount = isBurstExpected ? 0 : intervalSteps * (linesPerStep + BASE_LINES_PER_STEP);
    return stepCount == 0
        || intervalSteps >= MAX_INTERVAL_STEPS
        || lineCount >= MIN_SLICE_LINES + SLICE_LINES_PER_STEP * stepCount
        || removals.getSizeBytes() >= MAX_INTERVAL_STEPS * ITEM_BYTES;
  }

  /**
   * Follows the commit or the rollback of {@code stepCount} steps.
   *
   * @param mayMoveOrders false while a long order holds references to orders
   */
  void maintainIfDue(int stepCount, boolean mayMoveOrders) {
    boolean isDue = isDue(stepCount);
    waitingStepCount += stepCount;
    buyMakers.followTakers();
    sellMakers.followTakers();
    long fullPosition = nursery.getCommittedPosition() - NURSERY_BYTES;
    if (isDue || nursery.getPromotionPosition() < fullPosition + MIN_FREE_BYTES) {
      long idleEnd = Math.min(promotionEnd + IDLE_SCAN_BYTES, fullPosition + IDLE_FREE_BYTES);
      long endPosition = Math.max(fullPosition + FREE_BYTES, stepCount == 0 ? idleEnd : 0);
      promotionEnd = Math.max(promotionEnd, endPosition & -Nursery.SCAN_BLOCK_BYTES);
      int lineCount = runSlices(mayMoveOrders, fullPosition + MIN_FREE_BYTES);
      linesPerStep += (lineCount - linesPerStep * waitingStepCount) / (waitingStepCount + 128);
      waitingStepCount = 0;
      isBurstExpected = false;
    }
  }

  /**
   * Runs one slice, or as many as it takes to empty the log and to promote the records before
   * {@code minPosition}. Returns the count of lines that the orders which entered a stage need.
   */
  private int runSlices(boolean mayMoveOrders, long minPosition) {
    long base = this.base;
    long endItem = removals.getSizeBytes();
    long item = 0;
    int lineCount = 0;
    do {
      loadNextMakers();
      prefetcher.loadLines();
      buyMakers.advanceLeafCursors();
      sellMakers.advanceLeafCursors();
      BestOrders.forgetDeadOrders(base);
      long chunkEndItem = Math.min(endItem, item + CHUNK_ITEMS * ITEM_BYTES);
      lineCount += UNLINK_LINES * unlinker.advanceStages(item, chunkEndItem);
      item = chunkEndItem;
      if (mayMoveOrders) {
        lineCount += PROMOTION_LINES * promoter.advanceStages(promotionEnd, PricePages.isWide(base));
      }
      pages.reshapePages();
    } while (item != endItem || (mayMoveOrders && nursery.getPromotionPosition() < minPosition));
    BestOrders.forgetDeadOrders(base);
    removals.clearEntries();
    return lineCount;
  }
}

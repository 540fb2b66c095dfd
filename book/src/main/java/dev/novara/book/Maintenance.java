package dev.novara.book;

import static dev.novara.book.BookMemory.getLong;
import static dev.novara.book.BookMemory.putLong;
import static dev.novara.book.Layout.FIRM_LINKS;
import static dev.novara.book.Layout.ITEM_BYTES;
import static dev.novara.book.Layout.NURSERY_BYTES;
import static dev.novara.book.Layout.OLD_TOMBSTONES;
import static dev.novara.book.Layout.ORDER_BYTES;
import static dev.novara.book.Layout.PREFETCH_LIST;
import static dev.novara.book.Layout.PREVIOUS;
import static dev.novara.book.Layout.TABLE;
import static dev.novara.book.Layout.TOMBSTONES;

import org.agrona.BitUtil;

/**
 * Unlinks tombstones, promotes the nursery's oldest live orders into the table, and reshapes the
 * trie. It runs once for several short batches, which then share two rounds of cache misses and the
 * mispredicted ends of its loops.
 */
final class Maintenance {
  /** The most log entries, and the most nursery records, in one round of misses. */
  static final int CHUNK_ITEMS = 256;

  private static final int MAX_INTERVAL_STEPS = 128;

  /**
   * The interval is shortened so that {@link #processChunks} returns about this, after 1 to 2 us.
   */
  private static final int COST_PER_RUN = 40;

  /** A batch counts as at least this many steps, so that a light load has short pauses. */
  private static final int MIN_BATCH_STEPS = 24;

  /** Room for a batch, and for the records that a wraparound skips. */
  private static final int MIN_FREE_BYTES = 2 * OrderBook.MAX_STEPS_PER_ROUND * ORDER_BYTES;

  /** Room for the batches between two runs. */
  private static final int FREE_BYTES = MIN_FREE_BYTES + MAX_INTERVAL_STEPS * ORDER_BYTES;

  /** Commits without steps free this much, so that the next burst promotes nothing. */
  private static final int IDLE_FREE_BYTES = MIN_FREE_BYTES + 4096 * ORDER_BYTES;

  private static final int IDLE_SCAN_BYTES = 8 * ORDER_BYTES;

  private final long base;
  private final Nursery nursery;
  private final RemovalLog removals;
  private final OrderLinker linker;
  private final PricePages pages;
  private final Prefetcher prefetcher;

  private int waitingStepCount;
  private int intervalSteps;
  private int minBatchSteps;

  Maintenance(
      long base,
      Nursery nursery,
      RemovalLog removals,
      OrderLinker linker,
      PricePages pages,
      Prefetcher prefetcher) {
    this.base = base;
    this.nursery = nursery;
    this.removals = removals;
    this.linker = linker;
    this.pages = pages;
    this.prefetcher = prefetcher;
  }

  /** Postpones the next run, which would miss the caches, to the end of a short burst. */
  void expectBurst() {
    intervalSteps = MAX_INTERVAL_STEPS;
    minBatchSteps = 0;
  }

  /** Returns whether the interval ends with a batch of {@code stepCount} steps. */
  boolean isDue(int stepCount) {
    return stepCount == 0
        || waitingStepCount + Math.max(stepCount, minBatchSteps) >= intervalSteps
        || removals.getSizeBytes() >= MAX_INTERVAL_STEPS * ITEM_BYTES;
  }

  /**
   * Follows the commit or the rollback of {@code stepCount} steps.
   *
   * @param mayMoveOrders false while a long order holds references to orders
   */
  void maintainIfDue(int stepCount, boolean mayMoveOrders) {
    boolean isDue = isDue(stepCount);
    waitingStepCount += Math.max(stepCount, minBatchSteps);
    long position = nursery.getPromotionPosition();
    long fullPosition = nursery.getCommittedPosition() - NURSERY_BYTES;
    if (isDue || position < fullPosition + MIN_FREE_BYTES) {
      long idleEnd = Math.min(position + IDLE_SCAN_BYTES, fullPosition + IDLE_FREE_BYTES);
      long endPosition = Math.max(fullPosition + FREE_BYTES, stepCount == 0 ? idleEnd : 0);
      int cost =
          processChunks(
              mayMoveOrders
                  ? Math.max(position, BitUtil.align(endPosition, (long) Nursery.SCAN_BLOCK_BYTES))
                  : position);
      intervalSteps = Math.min(MAX_INTERVAL_STEPS, waitingStepCount * COST_PER_RUN / (cost + 1));
      waitingStepCount = 0;
      minBatchSteps = MIN_BATCH_STEPS;
    }
  }

  /**
   * Returns a measure of its misses: 2 for each tombstone of the table, and 1 for each survivor.
   */
  private int processChunks(long endPosition) {
    long base = this.base;
    long totalBytes = 0;
    long position = nursery.getPromotionPosition();
    long endItem = removals.getSizeBytes();
    BestOrders.forgetDeadOrders(base);
    for (long item = 0; item != endItem || position != endPosition; ) {
      long chunkEndItem = Math.min(endItem, item + CHUNK_ITEMS * ITEM_BYTES);
      long scanEnd = Nursery.getScanEnd(position, endPosition);
      long tombstoneBytes = removals.listTombstones(item, chunkEndItem);
      long survivorBytes = Nursery.runSurvivorPass(base, position, scanEnd);
      long oldBytes = runGenerationPass(base, tombstoneBytes);
      prefetcher.runPrefetchPass(OrderTable.runSurvivorListingPass(base, survivorBytes, oldBytes));
      totalBytes += oldBytes + survivorBytes / 2;
      // Stores to these lines would fill the store buffer, and overlap fewer misses than loads do.
      long neighborBytes = runNeighborListingPass(base, oldBytes);
      prefetcher.runPrefetchPass(
          OrderTable.runFreeNodeListingPass(base, survivorBytes, neighborBytes));
      runYoungUnlinkPass(base, tombstoneBytes - oldBytes);
      linker.promoteOrders(survivorBytes, scanEnd);
      runOldUnlinkPass(base, oldBytes);
      item = chunkEndItem;
      position = scanEnd;
    }
    BestOrders.forgetDeadOrders(base);
    nursery.setPromotionPosition(position);
    removals.clearEntries();
    pages.reshapePages();
    return (int) totalBytes / Integer.BYTES;
  }

  /**
   * Moves the table's tombstones to a list of their own, and writes their nodes to the prefetch
   * list. Returns the size that both lists have.
   */
  private static long runGenerationPass(long base, long tombstoneBytes) {
    long oldBytes = 0;
    for (long item = base; item != base + tombstoneBytes; item += ITEM_BYTES) {
      long entry = getLong(item, TOMBSTONES);
      putLong(item - oldBytes, TOMBSTONES, entry);
      putLong(base, oldBytes + OLD_TOMBSTONES, entry);
      long order = RemovalLog.getOrder(entry);
      Prefetcher.writeNode(base, order, oldBytes);
      oldBytes += (TABLE - 1 - order) >>> 63 << 3;
    }
    return oldBytes;
  }

  /** Writes the neighbors of the table's tombstones to the prefetch list, and returns its size. */
  private static long runNeighborListingPass(long base, long tombstoneBytes) {
    for (long item = 0; item != tombstoneBytes; item += ITEM_BYTES) {
      long node = Orders.getNode(base, RemovalLog.getOrder(getLong(base, item + OLD_TOMBSTONES)));
      putLong(base, item * 2 + PREFETCH_LIST, getLong(base, node + PREVIOUS));
      putLong(base, item * 2 + PREFETCH_LIST + 8, getLong(base, node + FIRM_LINKS));
    }
    return tombstoneBytes * 2;
  }

  private static void runYoungUnlinkPass(long base, long tombstoneBytes) {
    for (long item = base; item != base + tombstoneBytes; item += ITEM_BYTES) {
      long entry = getLong(item, TOMBSTONES);
      long order = RemovalLog.getOrder(entry);
      long node = Orders.getNode(base, order);
      RemovalLog.subtractTombstone(base, entry, node);
      OrderLinker.unlinkNode(base, order, node);
    }
  }

  private static void runOldUnlinkPass(long base, long tombstoneBytes) {
    for (long item = base; item != base + tombstoneBytes; item += ITEM_BYTES) {
      long entry = getLong(item, OLD_TOMBSTONES);
      long order = RemovalLog.getOrder(entry);
      OrderTable.freeRecord(base, order);
      long node = Orders.getNode(base, order);
      RemovalLog.subtractTombstone(base, entry, node);
      Orders.removeLinks(base, node + FIRM_LINKS);
      PriceTrie.unlinkNode(base, node);
    }
  }
}

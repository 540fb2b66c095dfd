package dev.novara.book;

import static dev.novara.book.BookMemory.getInt;
import static dev.novara.book.BookMemory.getLong;
import static dev.novara.book.BookMemory.putInt;
import static dev.novara.book.BookMemory.putLong;
import static dev.novara.book.Layout.FIRM_LINKS;
import static dev.novara.book.Layout.ITEM_BYTES;
import static dev.novara.book.Layout.LEAF;
import static dev.novara.book.Layout.NURSERY_BYTES;
import static dev.novara.book.Layout.OLD_TOMBSTONES;
import static dev.novara.book.Layout.ORDER_BYTES;
import static dev.novara.book.Layout.PREVIOUS;
import static dev.novara.book.Layout.TABLE;
import static dev.novara.book.Layout.TOMBSTONES;

import dev.novara.protocol.OrderFlags;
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

  /** A node's two pairs of links, and its leaf. */
  private static final int NEIGHBOR_LINES = 5;

  private static final int IDLE_SCAN_BYTES = 8 * ORDER_BYTES;

  private final long base;
  private final Nursery nursery;
  private final RemovalLog removals;
  private final OrderLinker linker;
  private final PricePages pages;
  private final Prefetcher prefetcher;
  private final MakerPrefetcher buyMakers;
  private final MakerPrefetcher sellMakers;

  private int waitingStepCount;
  private int intervalSteps;
  private int minBatchSteps;

  Maintenance(
      long base,
      Layout layout,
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
    buyMakers = new MakerPrefetcher(base, layout, OrderFlags.BUY, prefetcher);
    sellMakers = new MakerPrefetcher(base, layout, OrderFlags.SELL, prefetcher);
  }

  void initialize() {
    buyMakers.initialize();
    sellMakers.initialize();
  }

  MakerPrefetcher getMakers(int side) {
    return side == OrderFlags.BUY ? buyMakers : sellMakers;
  }

  /** See {@link MakerPrefetcher#loadNextMaker}. */
  void loadNextMakers() {
    buyMakers.loadNextMaker();
    sellMakers.loadNextMaker();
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
    buyMakers.followTakers();
    sellMakers.followTakers();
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
      long oldBytes = runGenerationPass(base, tombstoneBytes, prefetcher.reserveEntries(0));
      prefetcher.reserveEntries(oldBytes);
      prefetchLines(oldBytes, survivorBytes);
      totalBytes += oldBytes + survivorBytes / 2;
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

  /** Takes both rounds of misses, for the table's tombstones and for the survivors. */
  private void prefetchLines(long tombstoneBytes, long survivorBytes) {
    long base = this.base;
    boolean isWide = PriceTrie.isWide(base);
    OrderTable.runSurvivorListingPass(
        base, survivorBytes, prefetcher.reserveEntries(survivorBytes / 2));
    if (isWide) {
      linker.listLeaves(survivorBytes);
    }
    loadLines();

    // Stores to these lines would fill the store buffer, and overlap fewer misses than loads do.
    runNeighborListingPass(
        base, tombstoneBytes, prefetcher.reserveEntries(tombstoneBytes / 2 * NEIGHBOR_LINES));
    OrderTable.runFreeNodeListingPass(
        base, survivorBytes, prefetcher.reserveEntries(survivorBytes / 2 * 3));
    if (isWide) {
      linker.listTails(survivorBytes);
    }
    loadLines();
  }

  private void loadLines() {
    buyMakers.advanceLeafCursors();
    sellMakers.advanceLeafCursors();
    loadNextMakers();
    prefetcher.loadLines();
  }

  /**
   * Moves the table's tombstones to a list of their own, and writes their nodes to the prefetch
   * list. Returns the size that both lists have.
   */
  private static long runGenerationPass(long base, long tombstoneBytes, long firstEntry) {
    long oldBytes = 0;
    for (long item = base; item != base + tombstoneBytes; item += ITEM_BYTES) {
      long entry = getLong(item, TOMBSTONES);
      putLong(item - oldBytes, TOMBSTONES, entry);
      putLong(base, oldBytes + OLD_TOMBSTONES, entry);
      long order = RemovalLog.getOrder(entry);
      Prefetcher.writeNode(base, order, firstEntry + oldBytes);
      oldBytes += (TABLE - 1 - order) >>> 63 << 3;
    }
    return oldBytes;
  }

  /** Writes the neighbors of the table's tombstones to the prefetch list from {@code entry} on. */
  private static void runNeighborListingPass(long base, long tombstoneBytes, long entry) {
    for (long item = base; item != base + tombstoneBytes; item += ITEM_BYTES) {
      long node = Orders.getNode(base, RemovalLog.getOrder(getLong(item, OLD_TOMBSTONES)));
      putLong(entry, 0, getLong(base, node + PREVIOUS));
      putLong(entry, 8, getLong(base, node + FIRM_LINKS));
      putInt(entry, 16, getInt(base, node + LEAF));
      entry += NEIGHBOR_LINES * Integer.BYTES;
    }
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

package dev.novara.book;

import static dev.novara.book.BookMemory.getInt;
import static dev.novara.book.BookMemory.getLong;
import static dev.novara.book.BookMemory.getUnsignedInt;
import static dev.novara.book.BookMemory.putInt;
import static dev.novara.book.BookMemory.putLong;
import static dev.novara.book.Layout.FIRM_LINKS;
import static dev.novara.book.Layout.ITEM_BYTES;
import static dev.novara.book.Layout.LEAF;
import static dev.novara.book.Layout.PREVIOUS;
import static dev.novara.book.Layout.TABLE;
import static dev.novara.book.Layout.TOMBSTONES;
import static dev.novara.book.Layout.UNLINK_NEIGHBOR_STAGE;
import static dev.novara.book.Layout.UNLINK_NODE_STAGE;

/**
 * Unlinks the tombstones of the {@link RemovalLog}. Those of the nursery are mostly in the cache, and
 * are unlinked at once. Those of the table wait for two slices of the {@link Maintenance}: one for
 * their nodes, and one for their neighbors and their leaves.
 */
final class TombstoneUnlinker {
  static final int MAX_WAITING_COUNT = 2 * Maintenance.CHUNK_ITEMS;

  /** The prefetch list's entries for one node: two pairs of links, and the leaf. */
  private static final int NEIGHBOR_BYTES = 5 * Integer.BYTES;

  private final long base;
  private final RemovalLog removals;
  private final Prefetcher prefetcher;

  private long nodeStageBytes;
  private long neighborStageBytes;

  /** Whether no total has a tombstone of either stage. */
  private boolean areStagesSubtracted;

  TombstoneUnlinker(long base, RemovalLog removals, Prefetcher prefetcher) {
    this.base = base;
    this.removals = removals;
    this.prefetcher = prefetcher;
  }

  void initialize() {
    nodeStageBytes = 0;
    neighborStageBytes = 0;
  }

  /** Makes the totals of all leaves exact. */
  void subtractTombstones() {
    removals.subtractTombstones();
    if (!areStagesSubtracted) {
      subtractStage(UNLINK_NODE_STAGE, nodeStageBytes);
      subtractStage(UNLINK_NEIGHBOR_STAGE, neighborStageBytes);
      areStagesSubtracted = true;
    }
  }

  /**
   * Moves the waiting tombstones on by one stage, and takes those of a chunk of the log's committed
   * entries. Returns their count.
   */
  int advanceStages(long firstItem, long endItem) {
    long base = this.base;
    runUnlinkPass(base, neighborStageBytes);
    neighborStageBytes = nodeStageBytes;
    runNeighborPass(
        base,
        neighborStageBytes,
        prefetcher.reserveEntries(neighborStageBytes / ITEM_BYTES * NEIGHBOR_BYTES));
    long tombstoneBytes = removals.listTombstones(firstItem, endItem);
    nodeStageBytes = runGenerationPass(base, tombstoneBytes);
    runYoungUnlinkPass(base, tombstoneBytes - nodeStageBytes);
    runNodePass(base, nodeStageBytes, prefetcher.reserveEntries(nodeStageBytes / 2));
    areStagesSubtracted = false;
    return (int) nodeStageBytes / ITEM_BYTES;
  }

  private void subtractStage(long stage, long sizeBytes) {
    for (long item = stage; item != stage + sizeBytes; item += ITEM_BYTES) {
      PriceTotals.setCountedQuantity(base, getUnsignedInt(base, item), 0);
    }
  }

  private static long runGenerationPass(long base, long tombstoneBytes) {
    long oldBytes = 0;
    for (long item = base; item != base + tombstoneBytes; item += ITEM_BYTES) {
      long order = RemovalLog.getOrder(getLong(item, TOMBSTONES));
      putLong(item - oldBytes, TOMBSTONES, order);
      putLong(base, oldBytes + UNLINK_NODE_STAGE, order << 32);
      oldBytes += (TABLE - 1 - order) >>> 63 << 3;
    }
    return oldBytes;
  }

  private static void runNodePass(long base, long sizeBytes, long entry) {
    for (long item = base; item != base + sizeBytes; item += ITEM_BYTES, entry += Integer.BYTES) {
      int node = getInt(base, OrderTable.getNodeField(getUnsignedInt(item, UNLINK_NODE_STAGE + 4)));
      putInt(item, UNLINK_NODE_STAGE, node);
      putInt(entry, 0, node);
    }
  }

  private static void runYoungUnlinkPass(long base, long sizeBytes) {
    for (long item = base; item != base + sizeBytes; item += ITEM_BYTES) {
      long field = Orders.getNurseryPriceField(getLong(item, TOMBSTONES));
      OrderLinker.removeNode(base, getUnsignedInt(base, field));
    }
  }

  private static void runNeighborPass(long base, long sizeBytes, long entry) {
    for (long item = base; item != base + sizeBytes; item += ITEM_BYTES, entry += NEIGHBOR_BYTES) {
      long node = getUnsignedInt(item, UNLINK_NODE_STAGE);
      putLong(item, UNLINK_NEIGHBOR_STAGE, getLong(item, UNLINK_NODE_STAGE));
      putLong(entry, 0, getLong(base, node + PREVIOUS));
      putLong(entry, 8, getLong(base, node + FIRM_LINKS));
      putInt(entry, 16, getInt(base, node + LEAF));
    }
  }

  private static void runUnlinkPass(long base, long sizeBytes) {
    for (long item = base; item != base + sizeBytes; item += ITEM_BYTES) {
      OrderTable.freeRecord(base, getUnsignedInt(item, UNLINK_NEIGHBOR_STAGE + 4));
      OrderLinker.removeNode(base, getUnsignedInt(item, UNLINK_NEIGHBOR_STAGE));
    }
  }
}

package dev.novara.book;

import static dev.novara.book.OrderBook.MAX_EVENTS_PER_CALL;
import static dev.novara.book.OrderBook.MAX_STEPS_PER_ROUND;

import dev.novara.protocol.Limits;
import org.agrona.BitUtil;

/**
 * Byte offsets in the {@link BookMemory}. A <i>reference</i> is an unsigned 32-bit offset. A
 * <i>step</i> is its index in the batch times 32, and an <i>item</i> its index in a list times 8.
 * An instance has the offsets that depend on the capacity.
 */
final class Layout {
  // Order record, in both generations. It has all that the response to a cancel needs.
  static final int ORDER_BYTES = 16;

  /** A hash of the firm and the order id, from which the id can be computed again. */
  static final int KEY = 0;

  /** 0 unless the order is live. */
  static final int QUANTITY = 8;

  /** The firm and the four bits below. It is 0 in a free record of the table. */
  static final int OWNER = 12;

  /** Nursery: the next index entry. Table: bit 0 if displaced, and the bucket's overflow count. */
  static final int CHAIN = 14;

  static final int FIRM_MASK = Limits.MAX_FIRMS - 1;
  static final int SIDE_SHIFT = 12;
  static final int SELL_BIT = 1 << SIDE_SHIFT;
  static final int DAY_BIT = 1 << 13;

  /** The order's node is in the list of its firm. */
  static final int LISTED_BIT = 1 << 14;

  /** The order's node is in the queue of a trie leaf. */
  static final int QUEUED_SHIFT = 15;

  static final int QUEUED_BIT = 1 << QUEUED_SHIFT;

  // Node, in an array parallel to the records. A leaf and a firm's links start with the same pair.
  static final int NODE_BYTES = 24;
  static final int PREVIOUS = 0;
  static final int NEXT = 4;

  /** The side in bit 31, and the price such that a lesser rank is a better price. */
  static final int RANK = 8;

  static final int LEAF = 12;
  static final int FIRM_LINKS = 16;

  /** The null record is all zeros, and has no node. */
  static final long NULL = 0;

  static final int INVERSE_ID_MULTIPLIER = 176;
  static final int ID_MULTIPLIER = 64;
  static final int FIRM_MULTIPLIER = 72;

  /** The signed 64-bit offset to which 1.5 times an order's reference is added to get its node. */
  static final int NODE_ORIGIN = 80;

  static final int BUCKET_COUNT = 56;

  /** A trie with more occupied leaves is <i>wide</i>. Its leaves mostly miss the caches. */
  static final int MAX_NARROW_LEAVES = 48;

  /** The count of the trie's leaves that have a node. */
  static final int OCCUPIED_LEAF_COUNT = 52;

  /** The size of {@link #SPLIT_LIST}. */
  static final int SPLIT_BYTES = 184;

  static final int DECODED_END_STEP = 88;
  static final int PAGE_HEADERS = 92;
  static final int DIRTY_HEAD = 96;
  static final int DIRTY_TAIL = 100;
  static final int FIRST_MERGE_CANDIDATE = 104;
  static final int MERGE_CANDIDATE_COUNT = 108;
  static final int NEAR_COUNT = 112;
  static final int REPLACE_BYTES = 116;

  /** For each side: no order has a lesser rank. */
  static final int BOUNDS = 120;

  // Price intervals, each a least and a greatest price. See PassiveLimits.
  static final int INTERVAL_BYTES = 8;
  static final int SIDE_INTERVALS = 128;
  static final int VENUE_INTERVAL = SIDE_INTERVALS + 2 * INTERVAL_BYTES;

  /** No control rejects an order whose price and best opposite price are both in it. */
  static final int TAKER_INTERVAL = VENUE_INTERVAL + INTERVAL_BYTES;

  /** For each side: the word of {@link BestOrders}. */
  static final int BEST_ORDERS = TAKER_INTERVAL + INTERVAL_BYTES;

  /** For each side: the word of {@link MakerPrefetcher}. */
  static final int OLD_MAKERS = 192;

  /** For each side: the quantity of all its leaves. */
  static final int QUEUED_QUANTITIES = OLD_MAKERS + 16;

  /** The bits of {@link GeneralSteps}. */
  static final int GENERAL_STEPS = QUEUED_QUANTITIES + 16;

  static final int FIRMS = GENERAL_STEPS + 160;

  /** Direct-mapped pairs of a rank without its last digit, and the page of those 16 prices. */
  static final int PAGE_CACHE = FIRMS + Limits.MAX_FIRMS * FirmTable.BYTES_PER_FIRM;

  static final int PAGE_CACHE_ENTRIES = 1 << 14;

  /** 16-bit entries: the offset in the nursery of the chain's newest order, divided by 8. */
  static final int NURSERY_INDEX = PAGE_CACHE + PAGE_CACHE_ENTRIES * Long.BYTES;

  static final int NURSERY_INDEX_BITS = 15;
  static final int NURSERY_ORDERS = 1 << 14;

  /** The trie's permanent pages. */
  static final int DIRECTORY = (NURSERY_INDEX + (Short.BYTES << NURSERY_INDEX_BITS) + 255) & -256;

  /** The regions from here to the nursery need no reset. */
  static final int OPERATIONS = DIRECTORY + PricePages.PERMANENT_PAGE_COUNT * PriceTrie.PAGE_BYTES;

  static final int STEP_RECORDS = OPERATIONS + BatchDecoder.TABLE_BYTES;

  static final int ITEM_BYTES = 8;
  private static final int LIST_BYTES = MAX_STEPS_PER_ROUND * ITEM_BYTES + 320;

  // An item of these lists is the address of a step's record.
  static final int ADD_LIST = STEP_RECORDS + StepRecords.REGION_BYTES;
  static final int REMOVE_LIST = ADD_LIST + LIST_BYTES;
  static final int REPLACE_LIST = REMOVE_LIST + LIST_BYTES;

  // For each item of the remove list.
  static final int TARGETS = REPLACE_LIST + LIST_BYTES;
  static final int TARGET_KEYS = TARGETS + LIST_BYTES;
  static final int TARGET_BUCKETS = TARGETS + 4;

  /** The batch's new orders with a price between the horizons, 32 bits each. */
  static final int NEAR_LIST = TARGET_KEYS + LIST_BYTES;

  /** Pairs of a live order of a nursery scan, and its bucket. */
  static final int SURVIVOR_LIST = NEAR_LIST + LIST_BYTES;

  /** For each item of the survivor list: its leaf, or NULL if it is queued. */
  static final int SURVIVOR_LEAVES = SURVIVOR_LIST + LIST_BYTES;

  /** The entries of the removal log whose nodes are unlinked next. */
  static final int TOMBSTONES = SURVIVOR_LEAVES + LIST_BYTES;

  static final int OLD_TOMBSTONES = TOMBSTONES + LIST_BYTES;

  /** The 64 results of {@link RangeTotals}. */
  static final int KEY_TOTALS = OLD_TOMBSTONES + LIST_BYTES;

  /** References whose lines the prefetch pass loads. */
  static final int PREFETCH_LIST = KEY_TOTALS + Long.SIZE * Long.BYTES;

  /** The 32-bit ranks whose leaves are split next: at most the nursery and two reverted batches. */
  static final int SPLIT_LIST = PREFETCH_LIST + 2 * LIST_BYTES;

  /** The most changes of orders in a batch: each step's makers, its target and its own order. */
  static final int MAX_BATCH_CHANGES = MAX_STEPS_PER_ROUND * (MAX_EVENTS_PER_CALL + 1);

  /** The entries of {@link RemovalLog}. */
  static final int REMOVALS = SPLIT_LIST + 10 * LIST_BYTES;

  /** The ring of {@link PriceTotals}. */
  static final int DIRTY_RING = REMOVALS + MAX_BATCH_CHANGES * ITEM_BYTES + LIST_BYTES;

  /** The price of each order of the nursery, which has it before it needs a node. */
  static final int NURSERY_PRICES = DIRTY_RING + PriceTotals.RING_BYTES;

  static final int NURSERY = (NURSERY_PRICES + NURSERY_ORDERS * Integer.BYTES + 255) & -256;
  static final int NURSERY_BYTES = NURSERY_ORDERS * ORDER_BYTES;
  static final int TABLE = NURSERY + NURSERY_BYTES;

  final long firstDynamicPage;
  final long pagesEnd;
  final long firstNode;
  final long nodeOrigin;
  final long sizeBytes;

  Layout(int capacity) {
    long tableEnd = TABLE + OrderTable.getSizeBytes(capacity);
    firstDynamicPage = BitUtil.align(tableEnd, PriceTrie.PAGE_BYTES);
    pagesEnd = firstDynamicPage + PricePages.getMaxPageCount(capacity) * PriceTrie.PAGE_BYTES;
    long headerBytes = pagesEnd / PriceTrie.PAGE_BYTES * PriceTrie.HEADER_BYTES;
    firstNode = BitUtil.align(pagesEnd + headerBytes, 64);
    nodeOrigin = firstNode - NURSERY / ORDER_BYTES * NODE_BYTES;
    // A prefetch can name the node after the last.
    sizeBytes = nodeOrigin + (tableEnd / ORDER_BYTES + 1) * NODE_BYTES;
  }
}

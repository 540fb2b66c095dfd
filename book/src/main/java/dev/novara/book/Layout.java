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
  // Order record, in both generations. A trie leaf and a firm's links have the same two fields.
  static final int ORDER_BYTES = 32;
  static final int PREVIOUS = 0;
  static final int NEXT = 4;

  /** The side in bit 31, and the price such that a lesser rank is a better price. */
  static final int RANK = 8;

  /** 0 in a tombstone, in a deferred order and in a free record. */
  static final int QUANTITY = 12;

  /** A hash of the firm and the order id, from which the id can be computed again. */
  static final int KEY = 16;

  /** Nursery: the next index entry. Table: bit 0 if displaced, and the bucket's overflow count. */
  static final int CHAIN = 24;

  /** The firm and {@link #DAY_BIT}, or {@link #NO_FIRM} in a record that no lookup may find. */
  static final int OWNER = 26;

  /** The trie leaf that queues the order, or NULL if the record is not linked. */
  static final int LEAF = 28;

  static final int NO_FIRM = 0x7FFF;
  static final int DAY_BIT = 0x8000;

  /** The null record is all zeros. */
  static final long NULL = 0;

  static final int ID_MULTIPLIER = 64;
  static final int FIRM_MULTIPLIER = 72;
  static final int DECODED_END_STEP = 84;

  /** The offset to which a quarter of an order's reference is added to get its firm links. */
  static final int FIRM_LINKS = 88;

  static final int PAGE_HEADERS = 92;
  static final int DIRTY_HEAD = 96;
  static final int DIRTY_TAIL = 100;
  static final int FIRST_MERGE_CANDIDATE = 104;
  static final int MIN_PASSIVE_PRICE = 108;
  static final int PASSIVE_PRICE_COUNT = 112;
  static final int MERGE_CANDIDATE_COUNT = 116;

  /** A bit for each step of the batch that {@link StepRules} applies, and one for the end step. */
  static final int GENERAL_STEPS = 128;

  static final int FIRMS = GENERAL_STEPS + 192;

  /** Direct-mapped pairs of a rank and its single-price leaf. */
  static final int LEAF_CACHE = FIRMS + Limits.MAX_FIRMS * FirmTable.BYTES_PER_FIRM;

  static final int LEAF_CACHE_ENTRIES = 1 << 15;

  /** 16-bit entries: the offset in the nursery of the chain's newest order, divided by 8. */
  static final int NURSERY_INDEX = LEAF_CACHE + LEAF_CACHE_ENTRIES * Long.BYTES;

  static final int NURSERY_INDEX_BITS = 15;

  /** The trie's permanent pages. */
  static final int DIRECTORY = (NURSERY_INDEX + (Short.BYTES << NURSERY_INDEX_BITS) + 255) & -256;

  /** The regions from here to the nursery need no reset. */
  static final int OPERATIONS = DIRECTORY + PricePages.PERMANENT_PAGE_COUNT * PriceTrie.PAGE_BYTES;

  static final int STEP_RECORDS = OPERATIONS + BatchDecoder.TABLE_BYTES;

  static final int ITEM_BYTES = 8;
  private static final int LIST_BYTES = MAX_STEPS_PER_ROUND * ITEM_BYTES + 320;

  // An item of these lists starts with its step, in 16 bits.
  static final int ADD_LIST = STEP_RECORDS + StepRecords.REGION_BYTES;
  static final int REMOVE_LIST = ADD_LIST + LIST_BYTES;
  static final int REPLACE_LIST = REMOVE_LIST + LIST_BYTES;
  static final int GENERAL_LIST = REPLACE_LIST + LIST_BYTES;

  // For each item of the remove list.
  static final int TARGET_FIRMS = REMOVE_LIST + 2;
  static final int TARGETS = REMOVE_LIST + 4;
  static final int TARGET_KEYS = GENERAL_LIST + LIST_BYTES;

  /** Pairs of an order that the removal pass removed, and its quantity. */
  static final int TOMBSTONES = TARGET_KEYS + LIST_BYTES;

  /** Pairs of a remove item whose target is not the head of its nursery chain, and its bucket. */
  static final int MISS_LIST = TOMBSTONES + LIST_BYTES;

  /** Pairs of a new order and its trie entry, for ranks that are not in the leaf cache. */
  static final int UNCACHED_LIST = MISS_LIST + LIST_BYTES;

  /** The ranks whose leaves the commit splits. An order is appended at most twice in a batch. */
  static final int SPLIT_LIST = UNCACHED_LIST + LIST_BYTES;

  /** Pairs of a nursery order that the commit promotes, and its bucket. */
  static final int SURVIVOR_LIST = SPLIT_LIST + 2 * LIST_BYTES;

  /** References whose lines the prefetch pass loads: up to 7 for a target, and 5 for a survivor. */
  static final int PREFETCH_LIST = SURVIVOR_LIST + 5 * LIST_BYTES;

  static final int UNDO_LOG = PREFETCH_LIST + 15 * LIST_BYTES;
  static final int UNDO_ENTRY_BYTES = 16;

  /** The most changes of orders in a batch: each step's makers, its target and its own order. */
  static final int MAX_BATCH_CHANGES = MAX_STEPS_PER_ROUND * (MAX_EVENTS_PER_CALL + 1);

  /** The ring of {@link PriceTotals}. */
  static final int DIRTY_RING = UNDO_LOG + MAX_BATCH_CHANGES * UNDO_ENTRY_BYTES;

  static final int NURSERY = (DIRTY_RING + PriceTotals.RING_BYTES + 255) & -256;
  static final int NURSERY_BYTES = 16_384 * ORDER_BYTES;

  /** The gap takes the vector stores that pass the nursery's end. */
  static final int TABLE = NURSERY + NURSERY_BYTES + 8 * ORDER_BYTES;

  final long tableEnd;
  final long firstDynamicPage;
  final long pagesEnd;
  final long firmLinks;
  final long sizeBytes;

  Layout(int capacity) {
    tableEnd = TABLE + OrderTable.getSizeBytes(capacity);
    firstDynamicPage = BitUtil.align(tableEnd, PriceTrie.PAGE_BYTES);
    pagesEnd = firstDynamicPage + PricePages.getMaxPageCount(capacity) * PriceTrie.PAGE_BYTES;
    long headerBytes = pagesEnd / PriceTrie.PAGE_BYTES * PriceTrie.HEADER_BYTES;
    long firstLinks = BitUtil.align(pagesEnd + headerBytes, 64);
    firmLinks = firstLinks - (NURSERY >>> FirmTable.LINKS_SHIFT);
    sizeBytes = firmLinks + (tableEnd >>> FirmTable.LINKS_SHIFT);
  }
}

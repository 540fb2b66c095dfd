package dev.novara.book;

import static dev.novara.book.BookMemory.getInt;
import static dev.novara.book.BookMemory.getLong;
import static dev.novara.book.BookMemory.getUnsignedInt;
import static dev.novara.book.BookMemory.putInt;
import static dev.novara.book.BookMemory.putLong;
import static dev.novara.book.BookMemory.putShort;
import static dev.novara.book.Layout.FIRM_LINKS;
import static dev.novara.book.Layout.ITEM_BYTES;
import static dev.novara.book.Layout.KEY;
import static dev.novara.book.Layout.LISTED_BIT;
import static dev.novara.book.Layout.NEAR_LIST;
import static dev.novara.book.Layout.NULL;
import static dev.novara.book.Layout.ORDER_BYTES;
import static dev.novara.book.Layout.OWNER;
import static dev.novara.book.Layout.PREVIOUS;
import static dev.novara.book.Layout.QUANTITY;
import static dev.novara.book.Layout.QUEUED_BIT;
import static dev.novara.book.Layout.RANK;
import static dev.novara.book.Layout.SIDE_SHIFT;
import static dev.novara.book.Layout.SURVIVOR_LEAVES;
import static dev.novara.book.Layout.SURVIVOR_LIST;
import static dev.novara.protocol.OrderFlags.BUY;
import static dev.novara.protocol.OrderFlags.SELL;

/**
 * Links new orders into their price queues and their firms' lists, as late as possible: most are
 * canceled before a step needs either. No result depends on when that happens.
 *
 * <p>Each side has a <i>horizon</i>, a rank about a thousand orders behind its best. A <i>near</i>
 * order, which is within it, is queued before the next search for a best order. The <i>backlog</i>
 * is the nursery's records from {@link #linkPosition} on, whose other links wait for their
 * promotion. So the queued orders of a price are always its oldest, and so are the listed orders of
 * a firm. See journal/lazy-links.md.
 */
final class OrderLinker {
  private static final long END_OF_LIST = 0xFFFF_FFFFL;
  private static final long MIN_SCAN_INTERVAL_BYTES = 4096 * ORDER_BYTES;

  /** The misses of fewer orders overlap without a prefetch. */
  private static final int MIN_PREFETCH_BYTES = 4 * ITEM_BYTES;

  private final long base;
  private final Nursery nursery;
  private final RemovalLog removals;
  private final OrderSearch search;
  private final PricePages pages;
  private final Prefetcher prefetcher;

  /** The live orders of earlier positions are queued and listed. */
  private long linkPosition;

  /** Before it, the backlog's orders are queued up to the rank to which a horizon is moving. */
  private long extensionPosition;

  private long maxBacklogBytes;

  /** A mass cancel before this position counts as a step that has needed the backlog. */
  private long nextScanPosition;

  private long buyHorizon;
  private long sellHorizon;

  /** The offset in the near list of the first order that has not been queued. */
  private long nearOffset;

  /** The count of steps that have needed the backlog, modulo 2^32. */
  private int demandCount;

  OrderLinker(
      long base,
      Nursery nursery,
      RemovalLog removals,
      OrderSearch search,
      PricePages pages,
      Prefetcher prefetcher) {
    this.base = base;
    this.nursery = nursery;
    this.removals = removals;
    this.search = search;
    this.pages = pages;
    this.prefetcher = prefetcher;
  }

  /** Removes the node of a queued order from its lists. Its total is the caller's. */
  static void unlinkNode(long base, long order, long node) {
    if ((Orders.getOwner(base, order) & LISTED_BIT) != 0) {
      Orders.removeLinks(base, node + FIRM_LINKS);
    }
    PriceTrie.unlinkNode(base, node);
  }

  void initialize() {
    linkPosition = 0;
    nextScanPosition = 0;
    setHorizon(PriceTrie.getWorstRank(BUY));
    setHorizon(PriceTrie.getWorstRank(SELL));
    startBatch(0);
  }

  /** Follows the decoder, which has listed {@code nearCount} orders. */
  void startBatch(long nearCount) {
    putInt(base, nearCount * Integer.BYTES + NEAR_LIST, END_OF_LIST);
    nearOffset = 0;
  }

  /** Follows the removal of the batch's orders from the nursery. */
  void rollBack() {
    linkPosition = Math.min(linkPosition, nursery.getCommittedPosition());
    startBatch(0);
    BestOrders.forgetAll(base);
  }

  int getDemandCount() {
    return demandCount;
  }

  long getBacklogEnd() {
    return nursery.getStepPosition();
  }

  long getBacklogBytes() {
    return getBacklogEnd() - linkPosition;
  }

  void setMaxBacklogBytes(long maxBytes) {
    maxBacklogBytes = maxBytes;
  }

  /** Returns whether the batch has no time to scan or link the backlog of the earlier batches. */
  boolean isBacklogTooLong() {
    return nursery.getCommittedPosition() - linkPosition > maxBacklogBytes;
  }

  long getHorizon(int side) {
    return buyHorizon + ((sellHorizon - buyHorizon) & -side);
  }

  void startExtension() {
    extensionPosition = linkPosition;
  }

  /**
   * Queues the orders up to {@code rank} among the next records of the backlog, and returns whether
   * no record remains. None may have an uncommitted removal.
   */
  boolean continueExtension(long rank, long maxBytes) {
    long position = Math.max(extensionPosition, linkPosition);
    extensionPosition = Math.min(position + maxBytes, getBacklogEnd());
    for (long endPosition; position < extensionPosition; position = endPosition) {
      endPosition = Nursery.getScanEnd(position, extensionPosition);
      runExtensionPass(base, Nursery.runSurvivorPass(base, position, endPosition), rank);
    }
    return extensionPosition == getBacklogEnd();
  }

  /** A horizon may move away from the best price only over prices whose orders are all queued. */
  void setHorizon(long rank) {
    if (rank >>> 31 == BUY) {
      buyHorizon = rank;
    } else {
      sellHorizon = rank;
    }
    BestOrders.forgetAll(base);
    int minPrice = PriceTrie.toPrice((int) buyHorizon);
    BatchDecoder.setNearPrices(base, minPrice, PriceTrie.toPrice((int) sellHorizon));
  }

  /** Returns the best order of {@code side} among those of the earlier steps, or NULL. */
  long findBestOrder(int side) {
    queueNearOrders();
    long order = BestOrders.getOrder(base, side);
    return Orders.getQuantity(base, order) != 0 ? order : searchBestOrder(side, order);
  }

  /** Returns the best order of {@code side}, given the dead {@code lastBest} or NULL. */
  long searchBestOrder(int side, long lastBest) {
    long order =
        lastBest != NULL
            ? search.findNextOrder(lastBest)
            : search.findOrderFrom(
                Math.max(BestOrders.getRank(base, side), PassiveLimits.getBound(base, side)));
    long rank = getRank(side, order);
    if (rank > getHorizon(side)) {
      removeHorizons();
      order = search.findBestOrder(side);
      rank = getRank(side, order);
    }
    BestOrders.setOrder(base, order, rank);
    return order;
  }

  /** Queues the near orders of the earlier steps. */
  void queueNearOrders() {
    if (getUnsignedInt(base, nearOffset + NEAR_LIST) < nursery.getStepOrder()) {
      nearOffset = runNearPass(base, nearOffset, nursery.getStepOrder());
    }
  }

  /** Returns whether the queues of a side can lack an order up to {@code maxRank}. */
  boolean isBeyondHorizon(long maxRank) {
    return maxRank > getHorizon((int) (maxRank >>> 31));
  }

  /** Records that a step needs the backlog, and returns false if that is too long for its batch. */
  boolean tryDemandBacklog() {
    demandCount++;
    return !isBacklogTooLong();
  }

  /** See {@link Nursery#runUnqueuedPass}. */
  long sumUnqueuedOrders(int side) {
    return Nursery.runUnqueuedPass(base, linkPosition, getBacklogEnd(), (long) side << SIDE_SHIFT);
  }

  /** Returns the backlog's start for a mass cancel. Frequent scans cost more than links. */
  long startScan() {
    long position = nursery.getStepPosition();
    if (position < nextScanPosition) {
      demandCount++;
    }
    nextScanPosition = position + MIN_SCAN_INTERVAL_BYTES;
    return linkPosition;
  }

  /** Links all orders of the earlier steps, because a step needs them. */
  void requireAllLinks() {
    demandCount++;
    linkAllOrders();
  }

  /** Links all orders of the earlier steps. The longest backlog takes 0.2 to 3 ms. */
  void linkAllOrders() {
    long committedEnd = Math.min(nursery.getCommittedPosition(), nursery.getStepPosition());
    if (linkPosition < committedEnd) {
      // The orders that a rollback would restore need their links too.
      long removalBytes = removals.getSizeBytes();
      int unused = removals.revertEntries();
      removals.subtractTombstones();
      while (linkPosition < committedEnd) {
        linkChunk(committedEnd);
        pages.reshapePages();
      }
      removals.replayEntries(removalBytes);
    }
    linkBacklog(Long.MAX_VALUE);
  }

  /** Links the oldest records of the backlog. None may have an uncommitted removal and survive. */
  void linkBacklog(long maxBytes) {
    long endPosition = linkPosition + Math.min(maxBytes, getBacklogBytes());
    while (linkPosition < endPosition) {
      linkChunk(endPosition);
    }
  }

  /** Moves the listed survivors into the table. They lay before {@code endPosition}. */
  void promoteOrders(long survivorBytes, long endPosition) {
    runPromotionPass(base, survivorBytes);
    linkPosition = Math.max(linkPosition, endPosition);
  }

  /** Lists the leaves of the listed survivors for the prefetcher. */
  void listLeaves(long survivorBytes) {
    runLeafPass(base, survivorBytes, prefetcher.reserveEntries(survivorBytes / 2));
  }

  /** Lists the newest nodes of those leaves, once they are loaded. */
  void listTails(long survivorBytes) {
    runTailPass(base, survivorBytes, prefetcher.reserveEntries(survivorBytes / 2));
  }

  private long getRank(int side, long order) {
    return order == NULL ? PriceTrie.getWorstRank(side) : Orders.getQueuedRank(base, order);
  }

  private void removeHorizons() {
    requireAllLinks();
    setHorizon(PriceTrie.getWorstRank(BUY));
    setHorizon(PriceTrie.getWorstRank(SELL));
    long count = 0;
    for (long order = nursery.getStepOrder();
        order != nursery.getEndOrder();
        order += ORDER_BYTES) {
      putInt(base, count++ * Integer.BYTES + NEAR_LIST, order);
    }
    startBatch(count);
  }

  private void linkChunk(long maxEndPosition) {
    long endPosition = Nursery.getScanEnd(linkPosition, maxEndPosition);
    long survivorBytes = Nursery.runSurvivorPass(base, linkPosition, endPosition);
    if (survivorBytes >= MIN_PREFETCH_BYTES && PriceTrie.isWide(base)) {
      listLeaves(survivorBytes);
      prefetcher.loadLines();
      listTails(survivorBytes);
      prefetcher.loadLines();
    }
    runLinkPass(base, survivorBytes);
    linkPosition = endPosition;
  }

  /** Queues the near orders before {@code endOrder}, and returns the offset of the next. */
  private static long runNearPass(long base, long offset, long endOrder) {
    for (long order; (order = getUnsignedInt(base, offset + NEAR_LIST)) < endOrder; offset += 4) {
      int quantity = Orders.getQuantity(base, order);
      long owner = Orders.getOwner(base, order);
      if (quantity != 0 && owner < QUEUED_BIT) {
        putShort(base, order + OWNER, owner | QUEUED_BIT);
        queueYoungOrder(base, order, owner, quantity, true);
      }
    }
    return offset;
  }

  private static void runExtensionPass(long base, long survivorBytes, long maxRank) {
    long minRank = maxRank & PriceTrie.NO_RANK;
    for (long item = base; item != base + survivorBytes; item += ITEM_BYTES) {
      long order = getUnsignedInt(item, SURVIVOR_LIST);
      long owner = Orders.getOwner(base, order);
      long offset = Orders.getNurseryRank(base, order, owner) - minRank;
      if (Long.compareUnsigned(offset, maxRank - minRank) <= 0 && owner < QUEUED_BIT) {
        putShort(base, order + OWNER, owner | QUEUED_BIT);
        queueYoungOrder(base, order, owner, Orders.getQuantity(base, order), false);
      }
    }
  }

  private static void runLinkPass(long base, long survivorBytes) {
    for (long item = base; item != base + survivorBytes; item += ITEM_BYTES) {
      long order = getUnsignedInt(item, SURVIVOR_LIST);
      long owner = Orders.getOwner(base, order);
      putShort(base, order + OWNER, owner | LISTED_BIT | QUEUED_BIT);
      FirmTable.appendNode(base, Orders.getNode(base, order), FirmTable.getRecord(owner));
      if (owner < QUEUED_BIT) {
        queueYoungOrder(base, order, owner, Orders.getQuantity(base, order), false);
      }
    }
  }

  /** A survivor that is not queued is far, so it is no side's best order. */
  private static void runPromotionPass(long base, long survivorBytes) {
    for (long item = base; item != base + survivorBytes; item += ITEM_BYTES) {
      long source = getUnsignedInt(item, SURVIVOR_LIST);
      long bucket = getUnsignedInt(item, SURVIVOR_LIST + 4);
      long owner = Orders.getOwner(base, source);
      int quantity = Orders.getQuantity(base, source);
      long order = OrderTable.addOrder(base, bucket, getLong(base, source + KEY), quantity, owner);
      long node = Orders.getNode(base, order);
      putLong(base, source + KEY, 0);
      putInt(base, source + QUANTITY, 0);
      if ((owner & LISTED_BIT) == 0) {
        FirmTable.appendNode(base, node, FirmTable.getRecord(owner));
      } else {
        Orders.moveLinks(base, Orders.getNode(base, source) + FIRM_LINKS, node + FIRM_LINKS);
      }
      if (owner < QUEUED_BIT) {
        queueNode(base, node, Orders.getNurseryRank(base, source, owner), quantity, false);
      } else {
        long sourceNode = Orders.getNode(base, source);
        putLong(base, node + RANK, getLong(base, sourceNode + RANK));
        Orders.moveLinks(base, sourceNode, node);
      }
    }
  }

  private static void queueYoungOrder(
      long base, long order, long owner, int quantity, boolean isNear) {
    long rank = Orders.getNurseryRank(base, order, owner);
    BestOrders.offerOrder(base, order, rank);
    queueNode(base, Orders.getNode(base, order), rank, quantity, isNear);
  }

  /**
   * Makes {@code node} the last of its queue. See {@link PriceTotals#addToLeaf} for {@code isNear}.
   */
  static void queueNode(long base, long node, long rank, int quantity, boolean isNear) {
    putInt(base, node + RANK, rank);
    long cachedLeaf = PriceTrie.findCachedLeaf(base, rank);
    long leaf = cachedLeaf != NULL ? cachedLeaf : PriceTrie.descendToLeaf(base, rank);
    PriceTotals.addToLeaf(base, leaf, rank, PriceTotals.packOrder(quantity), isNear);
    PriceTrie.appendNode(base, node, leaf);
    if (cachedLeaf == NULL) {
      PricePages.recordAppend(base, leaf, rank);
    }
  }

  private static void runLeafPass(long base, long survivorBytes, long entry) {
    for (long item = base; item != base + survivorBytes; item += ITEM_BYTES) {
      long order = getUnsignedInt(item, SURVIVOR_LIST);
      long owner = Orders.getOwner(base, order);
      long rank = Orders.getNurseryRank(base, order, owner);
      long leaf = owner < QUEUED_BIT ? PriceTrie.findLeaf(base, rank) : NULL;
      putInt(item, SURVIVOR_LEAVES, leaf);
      putInt(entry, 0, leaf);
      entry += Integer.BYTES;
    }
  }

  private static void runTailPass(long base, long survivorBytes, long entry) {
    for (long item = base; item != base + survivorBytes; item += ITEM_BYTES) {
      putInt(entry, 0, getInt(base, getUnsignedInt(item, SURVIVOR_LEAVES) + PREVIOUS));
      entry += Integer.BYTES;
    }
  }
}

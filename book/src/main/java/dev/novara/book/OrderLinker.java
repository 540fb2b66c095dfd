package dev.novara.book;

import static dev.novara.book.BookMemory.getInt;
import static dev.novara.book.BookMemory.getUnsignedInt;
import static dev.novara.book.BookMemory.putInt;
import static dev.novara.book.BookMemory.putLong;
import static dev.novara.book.BookMemory.putShort;
import static dev.novara.book.Layout.FIRM_LINKS;
import static dev.novara.book.Layout.ITEM_BYTES;
import static dev.novara.book.Layout.LISTED_BIT;
import static dev.novara.book.Layout.NEAR_LIST;
import static dev.novara.book.Layout.NULL;
import static dev.novara.book.Layout.ORDER;
import static dev.novara.book.Layout.ORDER_BYTES;
import static dev.novara.book.Layout.OWNER;
import static dev.novara.book.Layout.PREVIOUS;
import static dev.novara.book.Layout.QUEUED_BIT;
import static dev.novara.book.Layout.RANK;
import static dev.novara.book.Layout.SIDE_SHIFT;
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

  /** Takes the node of a queued order out of its total and its lists, and frees it. */
  static void removeNode(long base, long node) {
    PriceTotals.setCountedQuantity(base, node, 0);
    Orders.removeLinks(base, node + FIRM_LINKS);
    PriceTrie.unlinkNode(base, node);
    NodePool.freeNode(base, node);
  }

  /** Returns a new node for {@code order}, which is the last of its queue. */
  static long queueNode(long base, long order, long rank, int quantity) {
    long node = NodePool.allocateNode(base);
    putInt(base, node + RANK, rank);
    // Until it is listed, the node is a list of its own.
    putLong(base, node + FIRM_LINKS, (node + FIRM_LINKS) * 0x1_0000_0001L);
    putLong(base, node + ORDER, order | (long) quantity << 32);
    long cachedLeaf = PriceTrie.findCachedLeaf(base, rank);
    long leaf = cachedLeaf != NULL ? cachedLeaf : PriceTrie.descendToLeaf(base, rank);
    PriceTotals.addToLeaf(base, leaf, rank, PriceTotals.packOrder(quantity));
    PriceTrie.appendNode(base, node, leaf);
    if (cachedLeaf == NULL) {
      PricePages.recordAppend(base, leaf, rank);
    }
    return node;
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

  /** Follows the promotion of the orders before {@code endPosition}, which has linked them. */
  void recordLinks(long endPosition) {
    linkPosition = Math.max(linkPosition, endPosition);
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
    long sizeBytes = Nursery.runSurvivorPass(base, linkPosition, endPosition);
    if (sizeBytes >= MIN_PREFETCH_BYTES && PricePages.isWide(base)) {
      runLeafPass(base, sizeBytes, prefetcher.reserveEntries(sizeBytes / 2), SURVIVOR_LIST);
      prefetcher.loadLines();
      runTailPass(base, SURVIVOR_LIST, sizeBytes, prefetcher.reserveEntries(sizeBytes / 2));
      prefetcher.loadLines();
    }
    runLinkPass(base, sizeBytes);
    linkPosition = endPosition;
  }

  /** Queues the near orders before {@code endOrder}, and returns the offset of the next. */
  private static long runNearPass(long base, long offset, long endOrder) {
    for (long order; (order = getUnsignedInt(base, offset + NEAR_LIST)) < endOrder; offset += 4) {
      int quantity = Orders.getQuantity(base, order);
      long owner = Orders.getOwner(base, order);
      if (quantity != 0 && owner < QUEUED_BIT) {
        putShort(base, order + OWNER, owner | QUEUED_BIT);
        queueYoungOrder(base, order, owner, quantity);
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
        queueYoungOrder(base, order, owner, Orders.getQuantity(base, order));
      }
    }
  }

  /** Returns the leaf that a nursery order would get, or NULL if it has one. */
  static long findLeafIfUnqueued(long base, long order) {
    long owner = Orders.getOwner(base, order);
    return owner < QUEUED_BIT
        ? PriceTrie.findLeaf(base, Orders.getNurseryRank(base, order, owner))
        : NULL;
  }

  /** Notes and lists each survivor's leaf. */
  static void runLeafPass(long base, long sizeBytes, long entry, long list) {
    for (long item = base; item != base + sizeBytes; item += ITEM_BYTES, entry += Integer.BYTES) {
      long leaf = findLeafIfUnqueued(base, getUnsignedInt(item, SURVIVOR_LIST));
      putInt(item + list, 4, leaf);
      putInt(entry, 0, leaf);
    }
  }

  /** Lists the newest node of each survivor's leaf. */
  static void runTailPass(long base, long list, long sizeBytes, long entry) {
    for (long item = base; item != base + sizeBytes; item += ITEM_BYTES, entry += Integer.BYTES) {
      putInt(entry, 0, getInt(base, getUnsignedInt(item + list, 4) + PREVIOUS));
    }
  }

  private static void runLinkPass(long base, long sizeBytes) {
    for (long item = base; item != base + sizeBytes; item += ITEM_BYTES) {
      long order = getUnsignedInt(item, SURVIVOR_LIST);
      long owner = Orders.getOwner(base, order);
      putShort(base, order + OWNER, owner | LISTED_BIT | QUEUED_BIT);
      if (owner < QUEUED_BIT) {
        queueYoungOrder(base, order, owner, Orders.getQuantity(base, order));
      }
      long node = getUnsignedInt(base, Orders.getNurseryPriceField(order));
      FirmTable.appendNode(base, node, FirmTable.getRecord(owner));
    }
  }

  private static void queueYoungOrder(long base, long order, long owner, int quantity) {
    long rank = Orders.getNurseryRank(base, order, owner);
    BestOrders.offerOrder(base, order, rank);
    putInt(base, Orders.getNurseryPriceField(order), queueNode(base, order, rank, quantity));
  }
}

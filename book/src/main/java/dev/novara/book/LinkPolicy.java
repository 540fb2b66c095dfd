package dev.novara.book;

import static dev.novara.book.BookMemory.getUnsignedInt;
import static dev.novara.book.Layout.NEXT;
import static dev.novara.book.Layout.NULL;
import static dev.novara.book.Layout.ORDER_BYTES;
import static dev.novara.book.Layout.RANK;

/**
 * Decides in each commit how much of the backlog of {@link OrderLinker} is linked, and moves its
 * horizons. A step that needs a long backlog is refused or loses its round. So a backlog grows only
 * while the caller has no idle time, and not soon after such a step.
 */
final class LinkPolicy {
  /**
   * Tests and the warm-up choose values with which steps need a backlog often.
   *
   * @param minLazySteps a shorter batch shows that the caller has time to spare. By default only a
   *     commit without a step does.
   * @param eagerOrderCount after a step has needed the backlog, it stays empty for so many orders
   * @param reviewSteps the two horizons are reviewed in turn, with so many steps between reviews
   * @param horizonLeaves a horizon is set behind so many leaves, or as many orders of mean
   *     quantity. It is moved back when half of that is no longer within it.
   * @param roundBacklogOrders a step of a round links or scans no longer backlog. The commit after
   *     a step that has needed the backlog links this many records more.
   * @param extensionOrders before a horizon moves back, each commit scans at least this many
   *     records of the backlog
   */
  record Parameters(
      int minLazySteps,
      int eagerOrderCount,
      int reviewSteps,
      int horizonLeaves,
      int roundBacklogOrders,
      int extensionOrders) {
    static final Parameters DEFAULT = new Parameters(1, 1 << 20, 1024, 1024, 128, 384);
  }

  /** A commit that reduces the backlog links this many records, and a multiple of its own. */
  private static final int CATCH_UP_BYTES = 16 * ORDER_BYTES;

  private static final int CATCH_UP_FACTOR = 4;

  /** A review reads at most this many leaves in one commit. */
  private static final int LEAVES_PER_COMMIT = 6;

  /** A leaf is <i>thin</i> if a horizon has room for this many like it. */
  private static final int THIN_LEAVES_PER_HORIZON = 64;

  /** Takers keep the best leaves thin, so this many are read before any is skipped. */
  private static final int MIN_THIN_LEAVES = 12;

  /** Fills move a best price towards its horizon, so each counts as this many steps of a review. */
  private static final int STEPS_PER_WORK_UNIT = 8;

  /** An extension scans the longest backlog within 444 fills, fewer than precede the horizon. */
  private static final int RECORDS_PER_WORK_UNIT = 32;

  private static final long NO_RANK = Long.MAX_VALUE;

  private static final int MEAN_QUANTITY_SHIFT = 5;

  private final long base;
  private final Nursery nursery;

  private final OrderLinker linker;
  private final Parameters parameters;

  private int demandCount;
  private long eagerEndPosition;
  private int unreviewedStepCount;
  private int previousWorkUnits;
  private int reviewedSide;

  // The progress of the review: its next rank, what precedes that, and where half was reached.
  private long reviewRank = NO_RANK;
  private long reviewedQuantity;
  private int reviewedLeafCount;
  private long halfRank;

  /**
   * Whether the reviewed side's horizon waits until the orders up to {@link #reviewRank} are
   * queued.
   */
  private boolean isExtending;

  /** A moving average of the quantities of new orders, times 2^MEAN_QUANTITY_SHIFT. */
  private long scaledMeanQuantity;

  LinkPolicy(long base, Nursery nursery, OrderLinker linker, Parameters parameters) {
    this.base = base;
    this.nursery = nursery;

    this.linker = linker;
    this.parameters = parameters;
  }

  void initialize() {
    demandCount = linker.getDemandCount();
    eagerEndPosition = 0;
    unreviewedStepCount = 0;
    isExtending = false;
    reviewRank = NO_RANK;
  }

  long getRoundBacklogBytes() {
    return (long) parameters.roundBacklogOrders() * ORDER_BYTES;
  }

  /**
   * Follows the commit of {@code stepCount} steps with {@code orderBytes} of new records, after
   * which the matcher has counted {@code workUnits}.
   */
  void linkOrders(int stepCount, long orderBytes, int workUnits) {
    long position = nursery.getCommittedPosition();
    if (demandCount != linker.getDemandCount()) {
      linker.linkBacklog(getRoundBacklogBytes());
      demandCount = linker.getDemandCount();
      eagerEndPosition = position + (long) parameters.eagerOrderCount() * ORDER_BYTES;
    }
    if (stepCount < parameters.minLazySteps() || position < eagerEndPosition) {
      linker.linkBacklog(CATCH_UP_BYTES + CATCH_UP_FACTOR * orderBytes);
    }
    linker.queueNearOrders();
    int quantity = Orders.getQuantity(base, nursery.getEndOrder() - ORDER_BYTES);
    // A dead order leaves the mean unchanged.
    long liveMask = (-(long) quantity & -orderBytes) >> 63;
    scaledMeanQuantity += (quantity - (scaledMeanQuantity >> MEAN_QUANTITY_SHIFT)) & liveMask;
    int addedUnits = workUnits - previousWorkUnits;
    unreviewedStepCount += stepCount + STEPS_PER_WORK_UNIT * addedUnits;
    previousWorkUnits = workUnits;
    // The present horizons have classified the record of a long order, which may still rest.
    if (unreviewedStepCount >= parameters.reviewSteps()
        && nursery.getStepOrder() == nursery.getEndOrder()) {
      reviewHorizon(addedUnits);
    }
  }

  private void reviewHorizon(int addedUnits) {
    if (isExtending) {
      long recordCount = parameters.extensionOrders() + (long) RECORDS_PER_WORK_UNIT * addedUnits;
      if (linker.continueExtension(reviewRank, recordCount * ORDER_BYTES)) {
        moveHorizon(reviewRank);
      }
      return;
    }
    if (reviewRank == NO_RANK) {
      reviewRank = PassiveLimits.getBound(base, reviewedSide);
      reviewedQuantity = 0;
      reviewedLeafCount = 0;
      halfRank = NO_RANK;
    }

    int leafCount = parameters.horizonLeaves();
    long fullQuantity = Math.max(1, scaledMeanQuantity >> MEAN_QUANTITY_SHIFT) * leafCount;
    long leaf = PriceTrie.findLeaf(base, reviewRank);
    for (int count = 0; count < LEAVES_PER_COMMIT; count++) {
      long quantity = PriceTotals.getQuantity(base, leaf);
      // The other leaves of a thin page are taken to be like this one, and are not read.
      boolean isThin =
          reviewedLeafCount >= MIN_THIN_LEAVES && quantity < fullQuantity / THIN_LEAVES_PER_HORIZON;
      int skippedLeaves = isThin ? PriceTrie.getLaterLeaves(base, leaf) : 0;
      reviewedQuantity += quantity * (1 + Integer.bitCount(skippedLeaves));
      reviewedLeafCount += 1 + Integer.bitCount(skippedLeaves);
      if (reviewedQuantity >= fullQuantity / 2 || reviewedLeafCount >= leafCount / 2) {
        halfRank = halfRank != NO_RANK ? halfRank : getRankOfLeaf(leaf, count);
      }
      if (reviewedQuantity >= fullQuantity || reviewedLeafCount >= leafCount) {
        finishReview(getRankOfLeaf(leaf, count));
        return;
      }
      leaf = PriceTrie.findNextLeaf(base, skippedLeaves == 0 ? leaf : PriceTrie.getLastEntry(leaf));
      if (leaf == NULL) {
        finishReview(PriceTrie.getWorstRank(reviewedSide));
        return;
      }
    }
    reviewRank = getRankOfLeaf(leaf, LEAVES_PER_COMMIT);
  }

  /** Reads a node, which misses the caches. Only the first leaf of a commit can be empty. */
  private long getRankOfLeaf(long leaf, int index) {
    return index == 0 ? reviewRank : getUnsignedInt(base, getUnsignedInt(base, leaf + NEXT) + RANK);
  }

  /** Moves the horizon to {@code rank}, starts an extension to it, or leaves the horizon. */
  private void finishReview(long rank) {
    long horizon = linker.getHorizon(reviewedSide);
    if (rank <= horizon || linker.getBacklogBytes() == 0) {
      moveHorizon(rank);
    } else if (halfRank > horizon) {
      isExtending = true;
      reviewRank = rank;
      linker.startExtension();
    } else {
      selectOtherSide();
    }
  }

  private void moveHorizon(long rank) {
    // The bound can have passed the rank since the review began.
    linker.setHorizon(Math.max(rank, PassiveLimits.getBound(base, reviewedSide)));
    selectOtherSide();
  }

  private void selectOtherSide() {
    isExtending = false;
    reviewRank = NO_RANK;
    reviewedSide ^= 1;
    unreviewedStepCount = 0;
  }
}

package dev.novara.book;

import static dev.novara.book.BookMemory.getUnsignedInt;
import static dev.novara.book.Layout.LISTED_BIT;
import static dev.novara.book.Layout.NULL;
import static dev.novara.book.Layout.RANK;

import dev.novara.protocol.EventBatch;
import dev.novara.protocol.Limits;
import dev.novara.protocol.OrderFlags;
import dev.novara.protocol.OrderType;
import dev.novara.protocol.ResultCode;

/**
 * Executes the steps that can affect many resting orders: orders that may trade, mass cancels and
 * the close. A step that exhausts its work budget stays here as the long order until {@link
 * #resume} ends it. Work is counted from the logical state alone, so every replica splits a step at
 * the same points.
 */
final class Matcher {
  /** Units of work in one call. A unit is one fill or cancellation, about 25 ns in cache. */
  static final int WORK_BUDGET = 16;

  /** What {@link #getWorkUnits} counts for a fill check that has read no total. */
  static final int CERTAIN_KILL_UNITS = 2;

  private enum Phase {
    IDLE,

    /**
     * A fill check that needs a long backlog. It has changed nothing, and its batch discards it.
     */
    REFUSED,
    CHECKING_FILL,
    TRADING,

    /** A mass cancel whose first call follows its response. */
    AWAITING_SCAN,
    CANCELING,
    EXPIRING
  }

  private final long base;
  private final PriceBand band;
  private final OrderSearch search;
  private final OrderLinker linker;
  private final RemovalLog removals;
  private final OrderStore store;
  private final int capacity;
  private final FillCheck fillCheck;
  private final EventBatch events;

  private Phase phase = Phase.IDLE;
  private long step;
  private int firm;
  private long orderId;
  private int side;
  private int dayFlag;

  /** The greatest rank of a maker that the order crosses. */
  private long maxMakerRank;

  /** The nursery record in which the remainder rests, or NULL if it expires. */
  private long restingOrder;

  /** The firm whose makers are canceled instead of traded with, or -1. */
  private int preventedFirm;

  private int remainingQuantity;
  private int tradedQuantity;
  private int workUnits;

  /**
   * In a mass cancel or a close: the next order of {@link #firm} to visit, or NULL after its last.
   */
  private long firmCursor;

  /** In a mass cancel: the firm's live orders before this nursery position are listed. */
  private long scanPosition;

  Matcher(
      long base,
      OrderSearch search,
      OrderLinker linker,
      RemovalLog removals,
      OrderStore store,
      int capacity,
      EventBatch events,
      PriceBand band) {
    this.search = search;
    this.linker = linker;
    this.removals = removals;
    this.store = store;
    this.capacity = capacity;
    this.events = events;
    this.base = base;
    this.band = band;
    fillCheck = new FillCheck(base, search, new RangeTotals(base));
  }

  boolean isPending() {
    return phase != Phase.IDLE;
  }

  /** Returns the units of work of all steps so far, modulo 2^32. */
  int getWorkUnits() {
    return workUnits;
  }

  boolean isBookFull() {
    return store.getOrderCount() >= capacity;
  }

  int getTradedQuantity() {
    return tradedQuantity;
  }

  void setRequest(long step, int firm, long orderId) {
    this.step = step;
    this.firm = firm;
    this.orderId = orderId;
    tradedQuantity = 0;
  }

  /**
   * Executes the order of {@link #setRequest}, and returns its result code.
   *
   * @param order the nursery record of an order that can rest
   * @param bestOrder the best order of the other side, or NULL
   */
  int startOrder(int type, int flags, int price, int quantity, long order, long bestOrder) {
    side = flags & OrderFlags.SELL;
    dayFlag = flags & OrderFlags.DAY;
    boolean preventsSelfTrade = (flags & OrderFlags.SELF_TRADE_PREVENTION) != 0;
    preventedFirm = preventsSelfTrade ? firm : -1;
    restingOrder = type == OrderType.LIMIT || type == OrderType.POST_ONLY ? order : NULL;
    maxMakerRank = PriceTrie.toRank(price, side ^ OrderFlags.SELL);
    remainingQuantity = quantity;
    long maker = selectIfCrossed(bestOrder);
    if (maker == NULL) {
      // An order that crosses needs no such check: it has a remainder only after removing a maker.
      return restingOrder != NULL && isBookFull() ? ResultCode.BOOK_FULL : finishOrder();
    }
    if (type == OrderType.POST_ONLY) {
      return ResultCode.WOULD_CROSS;
    }
    if (type == OrderType.FOK) {
      return startFillCheck(maker, preventsSelfTrade);
    }
    return trade(maker, WORK_BUDGET);
  }

  /** Cancels the firm's resting orders by ascending id, and returns the result code. */
  int startMassCancel(long step, int firm, long orderId) {
    setRequest(step, firm, orderId);
    scanPosition = linker.startScan();
    if (linker.isBacklogTooLong() && FirmTable.getOrderCount(base, firm) != 0) {
      return suspend(Phase.AWAITING_SCAN);
    }
    return cancelFirstOrders();
  }

  /** Returns whether the long order is a mass cancel that has not made its first call. */
  boolean isAwaitingScan() {
    return phase == Phase.AWAITING_SCAN;
  }

  /** Returns whether the last step was refused, and then forgets it. */
  boolean tryClearRefusal() {
    boolean isRefused = phase == Phase.REFUSED;
    phase = isRefused ? Phase.IDLE : phase;
    return isRefused;
  }

  /** Cancels all day orders, each as a mass cancel of its firm would, and returns the code. */
  int startClose(long step) {
    setRequest(step, 0, 0);
    linker.requireAllLinks();
    firmCursor = search.findFirstOfFirm(firm);
    return expireDayOrders();
  }

  /** Continues the long order, and returns true once it has ended. */
  boolean resume() {
    Phase resumedPhase = phase;
    phase = Phase.IDLE;
    int resultCode =
        switch (resumedPhase) {
          case CHECKING_FILL -> checkFill();
          case TRADING -> resumeTrade(WORK_BUDGET);
          case AWAITING_SCAN -> cancelFirstOrders();
          case CANCELING -> cancelFirmOrders();
          case EXPIRING -> expireDayOrders();
          case IDLE, REFUSED -> throw new IllegalStateException("resume requires a pending step");
        };
    if (resultCode == ResultCode.PENDING) {
      return false;
    }
    if (resumedPhase == Phase.AWAITING_SCAN) {
      return true;
    }
    int restingQuantity = resultCode == ResultCode.RESTING ? remainingQuantity : 0;
    events.add(EventBatch.COMPLETE, step, firm, orderId, 0, 0, 0, tradedQuantity, restingQuantity);
    return true;
  }

  /** Discards the long order, if there is one. */
  void abort() {
    phase = Phase.IDLE;
  }

  private long selectIfCrossed(long order) {
    return order != NULL && Orders.getQueuedRank(base, order) <= maxMakerRank ? order : NULL;
  }

  private int resumeTrade(int budget) {
    long maker = selectIfCrossed(linker.findBestOrder(side ^ OrderFlags.SELL));
    return maker == NULL ? finishOrder() : trade(maker, budget);
  }

  private int startFillCheck(long maker, boolean preventsSelfTrade) {
    fillCheck.start(firm, maxMakerRank, remainingQuantity, preventsSelfTrade, maker);
    if (preventsSelfTrade || linker.isBeyondHorizon(maxMakerRank)) {
      if (!linker.tryDemandBacklog()) {
        return suspend(Phase.REFUSED);
      }
      long unqueuedSum = linker.sumUnqueuedOrders(side ^ OrderFlags.SELL);
      if (fillCheck.isKilledWithin(WORK_BUDGET, (char) unqueuedSum, unqueuedSum >>> Short.SIZE)) {
        workUnits += CERTAIN_KILL_UNITS;
        return ResultCode.ACCEPTED;
      }
      linker.linkAllOrders();
      fillCheck.start(firm, maxMakerRank, remainingQuantity, preventsSelfTrade, maker);
    }
    removals.subtractTombstones();
    return checkFill();
  }

  private int checkFill() {
    int budget = WORK_BUDGET;
    while (fillCheck.getVerdict() == FillCheck.Verdict.UNDECIDED) {
      if (budget <= 0) {
        return suspend(Phase.CHECKING_FILL);
      }
      int units = fillCheck.advance();
      budget -= units;
      workUnits += units;
    }
    return fillCheck.getVerdict() == FillCheck.Verdict.FILL
        ? resumeTrade(budget)
        : ResultCode.ACCEPTED;
  }

  /** Trades from the crossed order {@code maker} onward, which is its side's best. */
  private int trade(long maker, int budget) {
    long base = this.base;
    do {
      if (budget-- <= 0) {
        return suspend(Phase.TRADING);
      }
      long node = Orders.getNode(base, maker);
      long rank = getUnsignedInt(base, node + RANK);
      BestOrders.setOrder(base, maker, rank);
      if (Orders.getFirm(base, maker) == preventedFirm) {
        cancelMaker(maker);
        MakerPrefetcher.recordMaker(base, maker, node, rank);
      } else {
        int quantity = Math.min(Orders.getQuantity(base, maker), remainingQuantity);
        int price = PriceTrie.toPrice((int) rank);
        takeQuantity(EventBatch.TRADE, maker, price, quantity);
        MakerPrefetcher.recordMaker(base, maker, node, rank);
        band.recordTrade(price);
        tradedQuantity += quantity;
        if ((remainingQuantity -= quantity) == 0) {
          return ResultCode.FILLED;
        }
      }
      long next = OrderSearch.findNextAtPrice(base, node);
      maker =
          next != NULL
              ? next
              : selectIfCrossed(linker.searchBestOrder(side ^ OrderFlags.SELL, maker));
    } while (maker != NULL);
    return finishOrder();
  }

  private int finishOrder() {
    if (restingOrder == NULL) {
      return ResultCode.ACCEPTED;
    }
    long rank = PriceTrie.invertRank(maxMakerRank);
    store.restOrder(restingOrder, firm, dayFlag, rank, remainingQuantity);
    return ResultCode.RESTING;
  }

  private int cancelFirstOrders() {
    firmCursor = scanIfNull(search.findFirstOfFirm(firm));
    return cancelFirmOrders();
  }

  /** Returns {@code listedOrder}, or else the firm's next live order of the backlog, or NULL. */
  private long scanIfNull(long listedOrder) {
    if (listedOrder != NULL || FirmTable.getOrderCount(base, firm) == 0) {
      return listedOrder;
    }
    long endPosition = linker.getBacklogEnd();
    scanPosition = Nursery.runFirmPass(base, scanPosition, endPosition, firm);
    return scanPosition == endPosition ? NULL : Nursery.getOrderAt(scanPosition);
  }

  private int cancelFirmOrders() {
    for (int budget = WORK_BUDGET; firmCursor != NULL; budget--) {
      if (budget == 0) {
        return suspend(Phase.CANCELING);
      }
      cancelMaker(firmCursor);
      boolean isListed = (Orders.getOwner(base, firmCursor) & LISTED_BIT) != 0;
      firmCursor = scanIfNull(isListed ? search.findNextOfFirm(firmCursor) : NULL);
    }
    return ResultCode.ACCEPTED;
  }

  private int expireDayOrders() {
    for (int budget = WORK_BUDGET; budget > 0; budget--) {
      long order = firmCursor;
      if (order != NULL) {
        if (search.getDayFlag(order) != 0) {
          cancelMaker(order);
        }
        firmCursor = search.findNextOfFirm(order);
      } else if (++firm < Limits.MAX_FIRMS) {
        firmCursor = search.findFirstOfFirm(firm);
      } else {
        firm = EventBatch.NO_FIRM;
        return ResultCode.ACCEPTED;
      }
    }
    return suspend(Phase.EXPIRING);
  }

  private void cancelMaker(long maker) {
    takeQuantity(EventBatch.CANCEL, maker, Orders.getPrice(base, maker), search.getQuantity(maker));
  }

  private void takeQuantity(int kind, long maker, int price, int quantity) {
    long base = this.base;
    workUnits++;
    events.add(
        kind,
        step,
        firm,
        orderId,
        Orders.getFirm(base, maker),
        Orders.getId(base, maker),
        Orders.getSide(base, maker),
        price,
        quantity);
    store.takeQuantity(maker, quantity);
  }

  private int suspend(Phase nextPhase) {
    phase = nextPhase;
    return ResultCode.PENDING;
  }
}

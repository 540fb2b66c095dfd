package dev.novara.book;

import static dev.novara.book.BookMemory.NULL;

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

  private enum Phase {
    IDLE,
    CHECKING_FILL,
    TRADING,
    CANCELING,
    EXPIRING
  }

  private final long base;
  private final FillCheck fillCheck;
  private final EventBatch events;
  private final VenueControls controls;

  private Phase phase = Phase.IDLE;
  private long step;
  private int firm;
  private long orderId;
  private int side;
  private int dayFlag;
  private int limitPrice;
  private boolean preventsSelfTrade;
  private boolean restsRemainder;
  private int remainingQuantity;
  private int tradedQuantity;
  private int workUnits;

  /** In a close: the next order of {@link #firm} to visit, or NULL after its last. */
  private long closeCursor;

  Matcher(long base, EventBatch events, VenueControls controls) {
    this.controls = controls;
    this.base = base;
    this.events = events;
    fillCheck = new FillCheck(base);
  }

  boolean isPending() {
    return phase != Phase.IDLE;
  }

  /** Returns the units of work of all steps so far, modulo 2^32. */
  int getWorkUnits() {
    return workUnits;
  }

  int getTradedQuantity() {
    return tradedQuantity;
  }

  /** Executes an order with a valid price and quantity, and returns its result code. */
  int startOrder(long step, int firm, long orderId, int type, int flags, int price, int quantity) {
    setRequest(step, firm, orderId);
    side = flags & OrderFlags.SELL;
    dayFlag = flags & OrderFlags.DAY;
    preventsSelfTrade = (flags & OrderFlags.SELF_TRADE_PREVENTION) != 0;
    restsRemainder = type == OrderType.LIMIT || type == OrderType.POST_ONLY;
    limitPrice = price;
    remainingQuantity = quantity;
    long maker = BookState.findCrossedOrder(base, side, limitPrice);
    if (maker == NULL) {
      // An order that crosses needs no such check: it has a remainder only after removing a maker.
      return restsRemainder && BookState.getFreeOrderCount(base) == 0
          ? ResultCode.BOOK_FULL
          : finishOrder();
    }
    if (type == OrderType.POST_ONLY) {
      return ResultCode.WOULD_CROSS;
    }
    if (type == OrderType.FOK) {
      fillCheck.start(firm, side, limitPrice, quantity, preventsSelfTrade, maker);
      return checkFill();
    }
    return trade(maker, WORK_BUDGET);
  }

  /** Cancels the firm's resting orders by ascending id, and returns the result code. */
  int startMassCancel(long step, int firm, long orderId) {
    setRequest(step, firm, orderId);
    return cancelFirmOrders();
  }

  /** Cancels all day orders, each as a mass cancel of its firm would, and returns the code. */
  int startClose(long step) {
    setRequest(step, 0, 0);
    closeCursor = OrderIndex.findFirstOfFirm(base, firm);
    return expireDayOrders();
  }

  /** Continues the long order, and returns true after adding its completion event. */
  boolean resume() {
    Phase resumedPhase = phase;
    phase = Phase.IDLE;
    int resultCode =
        switch (resumedPhase) {
          case CHECKING_FILL -> checkFill();
          case TRADING -> trade(BookState.findCrossedOrder(base, side, limitPrice), WORK_BUDGET);
          case CANCELING -> cancelFirmOrders();
          case EXPIRING -> expireDayOrders();
          case IDLE -> throw new IllegalStateException("resume requires a pending step");
        };
    if (resultCode == ResultCode.PENDING) {
      return false;
    }
    int restingQuantity = resultCode == ResultCode.RESTING ? remainingQuantity : 0;
    events.add(EventBatch.COMPLETE, step, firm, orderId, 0, 0, 0, tradedQuantity, restingQuantity);
    return true;
  }

  /** Discards the long order, if there is one. */
  void abort() {
    phase = Phase.IDLE;
  }

  private void setRequest(long step, int firm, long orderId) {
    this.step = step;
    this.firm = firm;
    this.orderId = orderId;
    tradedQuantity = 0;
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
        ? trade(BookState.findCrossedOrder(base, side, limitPrice), budget)
        : ResultCode.ACCEPTED;
  }

  /** Trades from the crossed order {@code firstMaker} onward. */
  private int trade(long firstMaker, int budget) {
    for (long maker = firstMaker;
        maker != NULL;
        maker = BookState.findCrossedOrder(base, side, limitPrice)) {
      if (budget-- <= 0) {
        return suspend(Phase.TRADING);
      }
      if (preventsSelfTrade && OrderStore.getFirm(base, maker) == firm) {
        cancelMaker(maker);
      } else {
        int quantity = OrderStore.takeQuantity(base, maker, remainingQuantity);
        addMakerEvent(EventBatch.TRADE, maker, quantity);
        controls.getBand().recordTrade(OrderStore.getPrice(base, maker));
        tradedQuantity += quantity;
        remainingQuantity -= quantity;
        if (remainingQuantity == 0) {
          return ResultCode.FILLED;
        }
      }
    }
    return finishOrder();
  }

  private int finishOrder() {
    if (!restsRemainder) {
      return ResultCode.ACCEPTED;
    }
    if (!BookState.tryAddOrder(
        base, firm, orderId, side | dayFlag, limitPrice, remainingQuantity)) {
      throw new IllegalStateException("the remainder of step " + step + " crosses the book");
    }
    return ResultCode.RESTING;
  }

  private int cancelFirmOrders() {
    long order = OrderIndex.findFirstOfFirm(base, firm);
    for (int budget = WORK_BUDGET; order != NULL; budget--) {
      if (budget == 0) {
        return suspend(Phase.CANCELING);
      }
      cancelMaker(order);
      order = OrderIndex.findNextOfFirm(base, order);
    }
    return ResultCode.ACCEPTED;
  }

  private int expireDayOrders() {
    for (int budget = WORK_BUDGET; budget > 0; budget--) {
      long order = closeCursor;
      if (order != NULL) {
        if (OrderStore.getDayFlag(base, order) != 0) {
          cancelMaker(order);
        }
        closeCursor = OrderIndex.findNextOfFirm(base, order);
      } else if (++firm < Limits.MAX_FIRMS) {
        closeCursor = OrderIndex.findFirstOfFirm(base, firm);
      } else {
        firm = EventBatch.NO_FIRM;
        return ResultCode.ACCEPTED;
      }
    }
    return suspend(Phase.EXPIRING);
  }

  private void cancelMaker(long maker) {
    addMakerEvent(EventBatch.CANCEL, maker, OrderStore.removeOrder(base, maker));
  }

  private void addMakerEvent(int kind, long maker, int quantity) {
    workUnits++;
    events.add(
        kind,
        step,
        firm,
        orderId,
        OrderStore.getFirm(base, maker),
        OrderStore.getId(base, maker),
        OrderStore.getSide(base, maker),
        OrderStore.getPrice(base, maker),
        quantity);
  }

  private int suspend(Phase nextPhase) {
    phase = nextPhase;
    return ResultCode.PENDING;
  }
}

package dev.novara.book;

import static dev.novara.book.Layout.NULL;
import static dev.novara.book.Layout.TAKER_INTERVAL;
import static dev.novara.protocol.OrderFlags.SELF_TRADE_PREVENTION;
import static dev.novara.protocol.OrderFlags.SELL;

import dev.novara.protocol.ControlKind;
import dev.novara.protocol.Limits;
import dev.novara.protocol.OrderFlags;
import dev.novara.protocol.OrderType;
import dev.novara.protocol.ResultCode;
import dev.novara.protocol.StepBatch;

/** Checks and applies a step of any type, by the rules of {@code docs/matching.md}. */
final class StepRules {
  private final long base;
  private final OrderSearch search;
  private final OrderLinker linker;
  private final OrderStore store;
  private final Matcher matcher;
  private final VenueControls controls;
  private final PassiveLimits passiveLimits;

  StepRules(
      long base,
      OrderSearch search,
      OrderLinker linker,
      OrderStore store,
      Matcher matcher,
      VenueControls controls,
      PassiveLimits passiveLimits) {
    this.base = base;
    this.search = search;
    this.linker = linker;
    this.store = store;
    this.matcher = matcher;
    this.controls = controls;
    this.passiveLimits = passiveLimits;
  }

  /**
   * Applies {@code record}, whose id the decoder has used if it is valid, and sets its result.
   *
   * @param target the live order that the step names, or NULL
   * @param order the nursery record in which the step's order may rest
   * @param isCounted whether no limit on the count of orders can reject that order
   */
  void applyStep(long record, long step, long target, long order, boolean isCounted) {
    if (StepRecords.getType(record) == OrderType.AMEND) {
      resolveAmend(record, target);
    }
    int firm = StepRecords.getFirm(record);
    int type = StepRecords.getType(record);
    int resultCode;
    if (type == OrderType.CONTROL) {
      resultCode = applyControl(record, step, firm);
    } else if (!controls.hasFirm(firm)) {
      resultCode = ResultCode.INVALID_FIRM;
    } else if (type == OrderType.DISCONNECT_CANCEL) {
      resultCode = matcher.startMassCancel(step, firm, 0);
    } else if (type == OrderType.MALFORMED) {
      resultCode = StepRecords.getQuantity(record);
    } else if (type > OrderType.MASS_CANCEL) {
      resultCode = ResultCode.INVALID_TYPE;
    } else if (StepRecords.getOrderId(record) <= StepRecords.getEarlierId(record)) {
      StepRecords.setDetail(record, StepRecords.getEarlierId(record));
      resultCode = ResultCode.DUPLICATE_ID;
    } else {
      resultCode = applyRequest(record, step, target, order, isCounted);
    }
    StepRecords.setResultCode(record, resultCode);
  }

  /**
   * Applies {@code record} and returns true if it is an {@code ioc}, a {@code market} or a {@code
   * limit} order that the copies in {@link PassiveLimits} prove valid. It is a shortcut of {@link
   * #applyStep}.
   *
   * @param order the nursery record of a {@code limit} order, which must be counted
   */
  boolean tryApplyTaker(long record, long step, long order) {
    long base = this.base;
    int type = StepRecords.getType(record);
    int firm = StepRecords.getFirm(record);
    long orderId = StepRecords.getOrderId(record);
    if (type < OrderType.LIMIT
        || type > OrderType.MARKET
        || firm >= Limits.MAX_FIRMS
        || orderId <= StepRecords.getEarlierId(record)) {
      return false;
    }
    int flags = StepBatch.unpackFlags(StepRecords.getHeader(record));
    long bestOrder = linker.findBestOrder(~flags & SELL);
    int oppositePrice = Orders.getQueuedPrice(base, bestOrder);
    int marketMask = (OrderType.IOC - type) >> 31;
    int price = StepRecords.getPrice(record) & ~marketMask;
    int notionalPrice = price | (oppositePrice & marketMask);
    price |= PassiveLimits.getTakerLimit(base, flags & SELL) & marketMask;
    int quantity = StepRecords.getQuantity(record);
    if (!PassiveLimits.containsPrice(base, TAKER_INTERVAL, price)
        || !PassiveLimits.containsPrice(base, TAKER_INTERVAL, oppositePrice)
        || !FirmTable.admitsQuantity(
            base, FirmTable.getRecordOfFirm(firm), notionalPrice, quantity)) {
      return false;
    }
    matcher.setRequest(step, firm, orderId);
    StepRecords.setResultCode(
        record, matcher.startOrder(type, flags, price, quantity, order, bestOrder));
    StepRecords.setTradedQuantity(record, matcher.getTradedQuantity());
    return true;
  }

  /**
   * Applies {@code record} and returns true if it is a new order that only a limit on counts can
   * keep from resting, as most are in a full book. It is a shortcut of {@link #applyStep}.
   *
   * @param order the nursery record that the decoder has allocated for it, which is not counted
   */
  boolean tryRestOrder(long record, long order) {
    long base = this.base;
    int type = StepRecords.getType(record);
    int firm = StepRecords.getFirm(record);
    int side = Orders.getSide(base, order);
    int price = StepRecords.getPrice(record);
    int quantity = StepRecords.getQuantity(record);
    if ((type != OrderType.LIMIT && type != OrderType.POST_ONLY)
        || !passiveLimits.canRest(side, price)
        || !FirmTable.admitsQuantity(base, FirmTable.getRecordOfFirm(firm), price, quantity)) {
      return false;
    }
    int orderCount = store.getOrderCount();
    int rejection = controls.checkCounts(firm, FirmTable.getOrderCount(base, firm), orderCount);
    if (rejection != 0 || matcher.isBookFull()) {
      StepRecords.setResultCode(record, rejection != 0 ? rejection : ResultCode.BOOK_FULL);
    } else {
      store.restOrder(
          order, firm, Orders.getDayFlag(base, order), PriceTrie.toRank(price, side), quantity);
    }
    return true;
  }

  /** Overwrites the input with the replace or cancel that is applied and logged in its stead. */
  private void resolveAmend(long record, long target) {
    long header = StepRecords.getHeader(record);
    // Without a target, any valid quantity leads to the replace's rejection.
    long quantity =
        target == NULL ? 1 : (long) search.getQuantity(target) + StepRecords.getQuantity(record);
    long firmAndTime = header & ~StepBatch.packHeader(0, 0xF, 0xF);
    boolean isReplace = quantity > 0;
    StepRecords.setInput(
        record,
        firmAndTime
            | (isReplace
                ? StepBatch.packHeader(0, OrderType.REPLACE, StepBatch.unpackFlags(header))
                : StepBatch.packHeader(0, OrderType.CANCEL, 0)),
        StepRecords.getOrderId(record),
        StepRecords.getTargetId(record),
        // A sum above the range becomes negative, which is an invalid quantity.
        isReplace ? StepBatch.packPriceQuantity(StepRecords.getPrice(record), (int) quantity) : 0);
  }

  private int applyControl(long record, long step, int firm) {
    int kindCode = StepRecords.getPrice(record);
    boolean existed = controls.hasFirm(firm);
    int resultCode =
        controls.applyControl(
            step, firm, kindCode, StepRecords.getQuantity(record), StepRecords.getTargetId(record));
    ControlKind kind = ControlKind.findByCode(kindCode);
    if (kind == null || resultCode != ResultCode.ACCEPTED) {
      return resultCode;
    }
    passiveLimits.invalidate(kind, firm);
    if (kind == ControlKind.RESET_IDS || (kind == ControlKind.ADD_FIRM && !existed)) {
      FirmTable.setLastId(base, FirmTable.getRecord(firm), 0);
    }
    if (kind == ControlKind.RESET_IDS) {
      controls.getTickSizes().addReset(step, firm);
    } else if (kind == ControlKind.SET_TICK_SIZE) {
      recordRestingOrders(step);
    }
    if (kind == ControlKind.CLOSE) {
      return matcher.startClose(step);
    }
    return kind.cancelsOrders() ? matcher.startMassCancel(step, firm, 0) : resultCode;
  }

  /** These orders keep the previous tick size. */
  private void recordRestingOrders(long step) {
    for (int firm = 0; firm < Limits.MAX_FIRMS; firm++) {
      if (FirmTable.getOrderCount(base, firm) != 0) {
        long lastOrderId = FirmTable.getLastId(base, FirmTable.getRecord(firm));
        controls.getTickSizes().addRestingOrders(step, firm, lastOrderId);
      }
    }
  }

  private int applyRequest(long record, long step, long target, long order, boolean isCounted) {
    int type = StepRecords.getType(record);
    int flags = StepBatch.unpackFlags(StepRecords.getHeader(record));
    int quantity = StepRecords.getQuantity(record);
    if (type == OrderType.MASS_CANCEL) {
      return matcher.startMassCancel(
          step, StepRecords.getFirm(record), StepRecords.getOrderId(record));
    }
    if (type == OrderType.CANCEL) {
      return reduceTarget(record, target, Integer.MAX_VALUE);
    }
    if (StepRecords.getPrice(record) <= 0 && type != OrderType.MARKET && type != OrderType.REDUCE) {
      return ResultCode.INVALID_PRICE;
    }
    if (OrderFlags.setsDayFlag(type, flags)) {
      return quantity == 0
          ? setDayFlag(target, flags & OrderFlags.DAY)
          : ResultCode.INVALID_QUANTITY;
    }
    if (quantity <= 0) {
      return ResultCode.INVALID_QUANTITY;
    }
    if (type == OrderType.REDUCE) {
      return reduceTarget(record, target, quantity);
    }
    if (type == OrderType.REPLACE && target == NULL) {
      return ResultCode.UNKNOWN_ORDER;
    }
    return applyOrder(record, step, target, order, isCounted);
  }

  /** Applies a new order or a replace, whose price, quantity and target are valid. */
  private int applyOrder(long record, long step, long target, long order, boolean isCounted) {
    int firm = StepRecords.getFirm(record);
    int type = StepRecords.getType(record);
    int flags = StepBatch.unpackFlags(StepRecords.getHeader(record));
    int price = StepRecords.getPrice(record);
    int quantity = StepRecords.getQuantity(record);
    int side = flags & SELL;
    if (type == OrderType.REPLACE) {
      side = search.getSide(target);
      quantity = OrderFlags.getOrderQuantity(flags, quantity, search.getQuantity(target));
    }
    long bestOrder = linker.findBestOrder(side ^ SELL);
    int oppositePrice = search.getPrice(bestOrder);
    int rejection =
        controls.checkOrder(
            firm,
            type,
            side,
            price,
            quantity,
            oppositePrice,
            isCounted ? 0 : FirmTable.getOrderCount(base, firm),
            isCounted ? 0 : store.getOrderCount());
    if (rejection != 0) {
      return rejection;
    }
    if (type == OrderType.MARKET) {
      price = controls.getMarketLimitPrice(side, oppositePrice);
    } else if (type == OrderType.REPLACE) {
      if ((flags & OrderFlags.POST_ONLY) != 0
          && bestOrder != NULL
          && !PriceBand.isBeyond(side, oppositePrice, price)) {
        return ResultCode.WOULD_CROSS;
      }
      type = OrderType.LIMIT;
      flags = (flags & SELF_TRADE_PREVENTION) | side | search.getDayFlag(target);
      reduceTarget(record, target, Integer.MAX_VALUE);
    }
    matcher.setRequest(step, firm, StepRecords.getOrderId(record));
    int resultCode = matcher.startOrder(type, flags, price, quantity, order, bestOrder);
    StepRecords.setTradedQuantity(record, matcher.getTradedQuantity());
    return resultCode;
  }

  private int setDayFlag(long target, int dayFlag) {
    if (target == NULL) {
      return ResultCode.UNKNOWN_ORDER;
    }
    store.setDayFlag(target, dayFlag);
    return ResultCode.ACCEPTED;
  }

  private int reduceTarget(long record, long target, int quantity) {
    if (target == NULL) {
      return ResultCode.UNKNOWN_ORDER;
    }
    int removedQuantity = Math.min(quantity, search.getQuantity(target));
    store.takeQuantity(target, removedQuantity);
    StepRecords.setRemovedQuantity(record, removedQuantity);
    return ResultCode.ACCEPTED;
  }
}

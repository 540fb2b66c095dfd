package dev.novara.book;

import static dev.novara.book.BookMemory.NULL;
import static dev.novara.protocol.OrderFlags.SELF_TRADE_PREVENTION;
import static dev.novara.protocol.OrderFlags.SELL;

import dev.novara.protocol.ControlKind;
import dev.novara.protocol.OrderFlags;
import dev.novara.protocol.OrderType;
import dev.novara.protocol.ResultCode;
import dev.novara.protocol.ResultDetail;
import dev.novara.protocol.StepBatch;

/** Checks and applies a step of any type, by the rules of {@code docs/matching.md}. */
final class StepRules {
  private final long base;
  private final Matcher matcher;
  private final VenueControls controls;
  private final PassiveLimits passiveLimits;

  StepRules(long base, Matcher matcher, VenueControls controls, PassiveLimits passiveLimits) {
    this.controls = controls;
    this.passiveLimits = passiveLimits;
    this.base = base;
    this.matcher = matcher;
  }

  /** Applies {@code record} as step number {@code step}, and returns its result code. */
  int applyStep(long record, long step) {
    if (StepBatch.unpackType(StepRecords.getHeader(record)) == OrderType.AMEND) {
      resolveAmend(record);
    }
    long header = StepRecords.getHeader(record);
    int firm = StepBatch.unpackFirm(header);
    long firmRecord = FirmTable.getRecord(base, firm);
    long lastId = FirmTable.getLastId(firmRecord);
    long orderId = StepRecords.getOrderId(record);
    int type = StepBatch.unpackType(header);
    StepRecords.setEarlierId(record, lastId);
    StepRecords.setDetail(record, 0);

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
    } else if (orderId <= lastId) {
      StepRecords.setDetail(record, lastId);
      resultCode = ResultCode.DUPLICATE_ID;
    } else {
      FirmTable.setLastId(firmRecord, orderId);
      resultCode = applyRequest(record, step, firm, type, StepBatch.unpackFlags(header));
    }
    StepRecords.setResultCode(record, resultCode);
    return resultCode;
  }

  /** Overwrites the input with the replace or cancel that is applied and logged in its stead. */
  private void resolveAmend(long record) {
    long header = StepRecords.getHeader(record);
    long target = findTarget(record, StepBatch.unpackFirm(header));
    // Without a target, any valid quantity leads to the replace's rejection.
    long quantity =
        target == NULL
            ? 1
            : (long) OrderStore.getQuantity(base, target) + StepRecords.getQuantity(record);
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
      FirmTable.setLastId(FirmTable.getRecord(base, firm), 0);
    }
    if (kind == ControlKind.CLOSE) {
      return matcher.startClose(step);
    }
    return kind.cancelsOrders() ? matcher.startMassCancel(step, firm, 0) : resultCode;
  }

  private int applyRequest(long record, long step, int firm, int type, int flags) {
    long orderId = StepRecords.getOrderId(record);
    int price = StepRecords.getPrice(record);
    int quantity = StepRecords.getQuantity(record);
    if (type == OrderType.MASS_CANCEL) {
      return matcher.startMassCancel(step, firm, orderId);
    }
    if (type == OrderType.CANCEL) {
      return reduceTarget(record, firm, Integer.MAX_VALUE);
    }
    if (price <= 0 && type != OrderType.MARKET && type != OrderType.REDUCE) {
      return ResultCode.INVALID_PRICE;
    }
    if (OrderFlags.setsDayFlag(type, flags)) {
      return quantity == 0
          ? setDayFlag(record, firm, flags & OrderFlags.DAY)
          : ResultCode.INVALID_QUANTITY;
    }
    if (quantity <= 0) {
      return ResultCode.INVALID_QUANTITY;
    }
    if (type == OrderType.REDUCE) {
      return reduceTarget(record, firm, quantity);
    }
    int side = flags & SELL;
    int targetDayFlag = 0;
    if (type == OrderType.REPLACE) {
      long target = findTarget(record, firm);
      if (target == NULL) {
        return ResultCode.UNKNOWN_ORDER;
      }
      side = OrderStore.getSide(base, target);
      targetDayFlag = OrderStore.getDayFlag(base, target);
      quantity = OrderFlags.getOrderQuantity(flags, quantity, OrderStore.getQuantity(base, target));
    }
    // The null record has the price 0.
    int oppositePrice = OrderStore.getPrice(base, BookState.findBestOrder(base, side ^ SELL));
    int rejection =
        controls.checkOrder(
            firm,
            type,
            side,
            price,
            quantity,
            oppositePrice,
            FirmTable.getOrderCount(base, firm),
            OrderStore.getOrderCount(base));
    if (rejection != 0) {
      return rejection;
    }
    if (type == OrderType.MARKET) {
      price = controls.getMarketLimitPrice(side, oppositePrice);
    } else if (type == OrderType.REPLACE) {
      if ((flags & OrderFlags.POST_ONLY) != 0
          && BookState.findCrossedOrder(base, side, price) != NULL) {
        return ResultCode.WOULD_CROSS;
      }
      reduceTarget(record, firm, Integer.MAX_VALUE);
      type = OrderType.LIMIT;
      flags = (flags & SELF_TRADE_PREVENTION) | side | targetDayFlag;
    }

    long handle = OrderStore.getFreeOrder(base);
    int resultCode = matcher.startOrder(step, firm, orderId, type, flags, price, quantity);
    if (resultCode == ResultCode.RESTING && matcher.getTradedQuantity() == 0) {
      StepRecords.setDetail(
          record, StepRecords.getDetail(record) | ResultDetail.packHandle(handle));
    }
    StepRecords.setDetail(record, StepRecords.getDetail(record) | matcher.getTradedQuantity());
    return resultCode;
  }

  private long findTarget(long record, int firm) {
    long id = StepRecords.getTargetId(record);
    long probableTarget = StepRecords.getTarget(record);
    return OrderStore.isOrder(base, probableTarget, firm, id)
        ? probableTarget
        : OrderIndex.findOrder(base, firm, id);
  }

  private int setDayFlag(long record, int firm, int dayFlag) {
    long target = findTarget(record, firm);
    if (target == NULL) {
      return ResultCode.UNKNOWN_ORDER;
    }
    if (OrderStore.getDayFlag(base, target) != dayFlag) {
      RoundChanges.recordRemoval(base, target | RoundChanges.ORDER_STAYS, 0);
      OrderStore.invertDayFlag(base, target);
    }
    return ResultCode.ACCEPTED;
  }

  private int reduceTarget(long record, int firm, int quantity) {
    long target = findTarget(record, firm);
    if (target == NULL) {
      return ResultCode.UNKNOWN_ORDER;
    }
    StepRecords.setRemoved(record, target, OrderStore.takeQuantity(base, target, quantity));
    return ResultCode.ACCEPTED;
  }
}

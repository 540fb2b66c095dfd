package dev.novara.gateway.model;

import dev.novara.protocol.ControlKind;
import dev.novara.protocol.EventBatch;
import dev.novara.protocol.OrderFlags;
import dev.novara.protocol.OrderType;
import dev.novara.protocol.ResultCode;
import dev.novara.protocol.StepBatch;
import dev.novara.protocol.TickSizeCodes;
import dev.novara.protocol.feed.FeedRecord;
import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * A minimal book that turns each step into its feed records, without their step, epoch and time.
 */
final class ModelBook {
  static final class RestingOrder {
    final int firm;
    final long id;
    final int side;
    final int price;
    int quantity;

    RestingOrder(int firm, long id, int side, int price, int quantity) {
      this.firm = firm;
      this.id = id;
      this.side = side;
      this.price = price;
      this.quantity = quantity;
    }
  }

  /** The words of {@link StepBatch}. */
  record Request(long header, long id, long targetId, long priceQuantity) {
    static Request createControl(int firm, ControlKind kind, long value) {
      return new Request(
          StepBatch.packHeader(firm, OrderType.CONTROL, 0), 0, value, kind.getCode());
    }

    int getFirm() {
      return StepBatch.unpackFirm(header);
    }

    int getType() {
      return StepBatch.unpackType(header);
    }
  }

  static final long FIRST_TICK_SIZE_CODE = TickSizeCodes.encodeSize(BigDecimal.ONE);

  long tickSizeCode = FIRST_TICK_SIZE_CODE;
  final List<RestingOrder> orders = new ArrayList<>();
  final Map<Integer, Long> timeoutsByFirm = new HashMap<>();
  private final Map<Integer, Long> lastIdsByFirm = new HashMap<>();
  private List<long[]> records = new ArrayList<>();

  /** Returns the step's record, and then those of its events. */
  List<long[]> applyRequest(Request request) {
    long[] step = {0, 0, request.id, request.targetId, request.priceQuantity, 0, 0, 0};
    records = new ArrayList<>(List.<long[]>of(step));
    int firm = request.getFirm();
    int type = request.getType();
    int code = ResultCode.ACCEPTED;
    if (type == OrderType.CONTROL) {
      applyControl(firm, ControlKind.findByCode((int) request.priceQuantity), request.targetId);
    } else if (type == OrderType.DISCONNECT_CANCEL) {
      cancelOrders(firm);
    } else if (request.id <= lastIdsByFirm.getOrDefault(firm, 0L)) {
      code = ResultCode.DUPLICATE_ID;
      step[FeedRecord.DETAIL_WORD] = lastIdsByFirm.get(firm);
    } else {
      lastIdsByFirm.put(firm, request.id);
      code = applyOrderRequest(request, step);
    }
    step[FeedRecord.HEADER_WORD] = FeedRecord.packStepHeader(request.header, code);
    return records;
  }

  private void applyControl(int firm, ControlKind kind, long value) {
    if (kind == ControlKind.SET_CANCEL_ON_DISCONNECT) {
      timeoutsByFirm.put(firm, value);
    } else if (kind == ControlKind.SET_TICK_SIZE) {
      tickSizeCode = value;
    } else if (kind == ControlKind.CANCEL_ALL) {
      cancelOrders(firm);
    } else if (kind == ControlKind.CLOSE) {
      // Every order counts as a day order.
      orders.forEach(order -> addEvent(EventBatch.CANCEL, order.firm, 0, order, order.quantity));
      orders.clear();
    } else if (kind == ControlKind.RESET_IDS) {
      cancelOrders(firm);
      lastIdsByFirm.remove(firm);
    }
  }

  private int applyOrderRequest(Request request, long[] step) {
    int firm = request.getFirm();
    if (request.getType() == OrderType.MASS_CANCEL) {
      cancelOrders(firm);
      return ResultCode.ACCEPTED;
    }
    if (request.getType() == OrderType.CANCEL) {
      for (RestingOrder order : orders) {
        if (order.firm == firm && order.id == request.targetId) {
          orders.remove(order);
          step[FeedRecord.DETAIL_WORD] = (long) order.quantity << 32;
          return ResultCode.ACCEPTED;
        }
      }
      return ResultCode.UNKNOWN_ORDER;
    }
    int side = StepBatch.unpackFlags(request.header) & OrderFlags.SELL;
    var taker =
        new RestingOrder(
            firm,
            request.id,
            side,
            (int) request.priceQuantity,
            (int) (request.priceQuantity >>> 32));
    // Only equal prices trade.
    for (var makers = orders.iterator(); makers.hasNext() && taker.quantity > 0; ) {
      RestingOrder maker = makers.next();
      if (maker.side != side && maker.price == taker.price) {
        int quantity = Math.min(maker.quantity, taker.quantity);
        addEvent(EventBatch.TRADE, firm, taker.id, maker, quantity);
        taker.quantity -= quantity;
        maker.quantity -= quantity;
        if (maker.quantity == 0) {
          makers.remove();
        }
      }
    }
    if (taker.quantity == 0) {
      return ResultCode.FILLED;
    }
    if (request.getType() == OrderType.IOC) {
      return ResultCode.ACCEPTED;
    }
    orders.add(taker);
    return ResultCode.RESTING;
  }

  private void cancelOrders(int firm) {
    for (RestingOrder order : orders) {
      if (order.firm == firm) {
        addEvent(EventBatch.CANCEL, firm, 0, order, order.quantity);
      }
    }
    orders.removeIf(order -> order.firm == firm);
  }

  private void addEvent(long kind, int takerFirm, long takerId, RestingOrder maker, int quantity) {
    long header = (long) maker.side << 40 | kind << 32 | (long) maker.firm << 16 | takerFirm;
    long priceQuantity = StepBatch.packPriceQuantity(maker.price, quantity);
    records.add(new long[] {0, header, takerId, maker.id, priceQuantity, records.size(), 0, 0});
  }
}

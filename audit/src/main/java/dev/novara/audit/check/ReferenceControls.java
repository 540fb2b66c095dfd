package dev.novara.audit.check;

import dev.novara.audit.record.Request;
import dev.novara.protocol.ControlKind;
import dev.novara.protocol.ControlStep;
import dev.novara.protocol.OrderFlags;
import dev.novara.protocol.OrderType;
import dev.novara.protocol.ResultCode;
import dev.novara.protocol.VenueLimit;
import dev.novara.protocol.feed.ControlState;
import java.util.EnumMap;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Objects;
import java.util.Set;

/** The halts, suspensions and limits of docs/matching.md, for a fixed set of firms. */
final class ReferenceControls {
  static final int NO_PRICE = 0;
  static final int NO_REJECTION = 0;

  /** An order and the state of the book before it. {@code bestPrice} is on the opposite side. */
  record Admission(
      Request request,
      int side,
      int quantity,
      int bestPrice,
      int firmOrderCount,
      int freeCapacity) {}

  private final int capacity;
  private final int firmCount;
  private final Map<VenueLimit, Long> venueLimits = new EnumMap<>(VenueLimit.class);
  private final Map<Integer, Map<VenueLimit, Long>> limitsByFirm = new HashMap<>();
  private final Set<Integer> suspendedFirms = new HashSet<>();
  private boolean isHalted;
  private boolean hasBandInterval;
  private int referencePrice = NO_PRICE;

  ReferenceControls(int capacity, int firmCount) {
    this.capacity = capacity;
    this.firmCount = firmCount;
  }

  static ControlStep decodeControl(Request request) {
    return new ControlStep(
        Objects.requireNonNull(ControlKind.findByCode(request.price()), request::toString),
        request.firm(),
        request.quantity(),
        request.targetOrderId());
  }

  void applyControl(ControlStep control) {
    switch (control.kind()) {
      case HALT, CLOSE -> isHalted = true;
      case RESUME -> isHalted = false;
      case SUSPEND_FIRM -> suspendedFirms.add(control.firm());
      case RESUME_FIRM -> suspendedFirms.remove(control.firm());
      case SET_FIRM_LIMIT -> setLimit(getFirmLimits(control.firm()), control);
      case SET_VENUE_LIMIT -> setLimit(venueLimits, control);
      case SET_PRICE_BAND -> setBand(control.value());
      case MOVE_PRICE_BAND -> moveBand(control.value());
      default -> {}
    }
  }

  void recordTrade(int price) {
    if (getVenueLimit(VenueLimit.PRICE_BAND_BPS) != VenueLimit.NONE
        && (!hasBandInterval || referencePrice == NO_PRICE)) {
      referencePrice = price;
    }
  }

  /** Returns the firm's own value, else the venue's, else {@link VenueLimit#NONE}. */
  long getLimit(int firm, VenueLimit limit) {
    return getFirmLimits(firm).getOrDefault(limit, getVenueLimit(limit));
  }

  boolean isEqualTo(ControlState state) {
    return state.isHalted() == isHalted
        && state.limits().equals(venueLimits)
        && state.firms().size() == firmCount
        && state.firms().stream()
            .allMatch(
                firm ->
                    firm.isSuspended() == suspendedFirms.contains(firm.firm())
                        && firm.limits().equals(getFirmLimits(firm.firm())));
  }

  /** Returns the code of the first control that rejects {@code order}, or {@link #NO_REJECTION}. */
  int findRejection(Admission order) {
    Request request = order.request();
    int firm = request.firm();
    long price = request.type() == OrderType.MARKET ? order.bestPrice() : request.price();
    if (isHalted) {
      return ResultCode.HALTED;
    } else if (suspendedFirms.contains(firm)) {
      return ResultCode.FIRM_SUSPENDED;
    } else if (exceedsLimit(order.quantity(), firm, VenueLimit.MAX_QUANTITY)) {
      return ResultCode.QUANTITY_LIMIT;
    } else if (exceedsLimit(price * order.quantity(), firm, VenueLimit.MAX_NOTIONAL)) {
      return ResultCode.NOTIONAL_LIMIT;
    } else if (violatesPriceLimits(order)) {
      return ResultCode.PRICE_BAND;
    } else if (request.type() != OrderType.LIMIT && request.type() != OrderType.POST_ONLY) {
      return NO_REJECTION;
    } else if (exceedsLimit(order.firmOrderCount() + 1L, firm, VenueLimit.MAX_RESTING_ORDERS)) {
      return ResultCode.RESTING_ORDER_LIMIT;
    }
    return needsReservedCapacity(order) ? ResultCode.BOOK_FULL : NO_REJECTION;
  }

  /** Returns the worst price at which a market order of {@code side} may trade. */
  int getMarketLimitPrice(int side, int bestPrice) {
    long bandEdge = getBandEdge(side, referencePrice == NO_PRICE ? bestPrice : referencePrice);
    return (int)
        (side == OrderFlags.BUY
            ? Math.min(bandEdge, getMaxPrice())
            : Math.max(bandEdge, getVenueLimit(VenueLimit.MIN_PRICE)));
  }

  private boolean violatesPriceLimits(Admission order) {
    int side = order.side();
    int price = order.request().price();
    int bestPrice = order.bestPrice();
    boolean isMarket = order.request().type() == OrderType.MARKET;
    if (!isMarket && (price < getVenueLimit(VenueLimit.MIN_PRICE) || price > getMaxPrice())) {
      return true;
    } else if (!isMarket
        && hasBandInterval
        && referencePrice != NO_PRICE
        && isBeyond(side, price, getBandEdge(side, referencePrice))) {
      return true;
    } else if (bestPrice == NO_PRICE || (!isMarket && isBeyond(side, bestPrice, price))) {
      return false;
    } else if (hasBandInterval
        && referencePrice != NO_PRICE
        && isBeyond(1 - side, bestPrice, getBandEdge(1 - side, referencePrice))) {
      return true;
    } else if (isMarket) {
      return isBeyond(side, bestPrice, getMarketLimitPrice(side, bestPrice));
    }
    boolean exceedsQuoteBand = isBeyond(side, price, getBandEdge(side, bestPrice));
    return referencePrice == NO_PRICE
        ? exceedsQuoteBand
        : isBeyond(side, price, getBandEdge(side, referencePrice))
            && (hasBandInterval || exceedsQuoteBand);
  }

  private void setBand(long widthBps) {
    if (hasBandInterval || widthBps <= VenueLimit.NONE) {
      referencePrice = NO_PRICE;
    }
    hasBandInterval = true;
    venueLimits.put(VenueLimit.PRICE_BAND_BPS, widthBps);
    venueLimits.remove(VenueLimit.PRICE_BAND_BPS, VenueLimit.UNSET);
  }

  private void moveBand(long targetPrice) {
    if (referencePrice != NO_PRICE) {
      referencePrice =
          (int)
              Math.clamp(
                  targetPrice,
                  getBandEdge(OrderFlags.SELL, referencePrice),
                  getBandEdge(OrderFlags.BUY, referencePrice));
    }
  }

  private boolean needsReservedCapacity(Admission order) {
    long reserve = Math.ceilDiv(capacity * getVenueLimit(VenueLimit.BOOK_RESERVE_PERCENT), 100);
    long share = Math.max(1, reserve / firmCount);
    return reserve > 0
        && order.firmOrderCount() >= share
        && order.freeCapacity() <= Math.min(reserve, share * (firmCount - 1));
  }

  private long getBandEdge(int side, long price) {
    long basisPoints = getVenueLimit(VenueLimit.PRICE_BAND_BPS);
    long width =
        basisPoints == VenueLimit.NONE
            ? Integer.MAX_VALUE
            : Math.ceilDiv(price * basisPoints, 10_000);
    return side == OrderFlags.BUY ? price + width : price - width;
  }

  private static boolean isBeyond(int side, long price, long edge) {
    return side == OrderFlags.BUY ? price > edge : price < edge;
  }

  private boolean exceedsLimit(long value, int firm, VenueLimit limit) {
    long maxValue = getLimit(firm, limit);
    return maxValue != VenueLimit.NONE && value > maxValue;
  }

  private long getMaxPrice() {
    long maxPrice = getVenueLimit(VenueLimit.MAX_PRICE);
    return maxPrice == VenueLimit.NONE ? Integer.MAX_VALUE : maxPrice;
  }

  private long getVenueLimit(VenueLimit limit) {
    return venueLimits.getOrDefault(limit, VenueLimit.NONE);
  }

  private Map<VenueLimit, Long> getFirmLimits(int firm) {
    return limitsByFirm.computeIfAbsent(firm, _ -> new EnumMap<>(VenueLimit.class));
  }

  private void setLimit(Map<VenueLimit, Long> limits, ControlStep control) {
    VenueLimit limit = Objects.requireNonNull(VenueLimit.findByCode(control.operand()));
    if (control.value() == VenueLimit.UNSET) {
      limits.remove(limit);
    } else {
      limits.put(limit, control.value());
    }
    if (limit == VenueLimit.PRICE_BAND_BPS) {
      referencePrice = NO_PRICE;
    }
  }
}

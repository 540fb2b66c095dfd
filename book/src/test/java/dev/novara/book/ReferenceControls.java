package dev.novara.book;

import static dev.novara.protocol.OrderFlags.BUY;
import static dev.novara.protocol.OrderFlags.SELL;

import dev.novara.protocol.ControlKind;
import dev.novara.protocol.ControlStep;
import dev.novara.protocol.LaneOwner;
import dev.novara.protocol.OrderType;
import dev.novara.protocol.ResultCode;
import dev.novara.protocol.VenueLimit;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.IntStream;

/** The control rules of {@code docs/matching.md} on sets and maps. */
final class ReferenceControls {
  static final int LANE_COUNT = 2;

  private static final int VENUE = -1;

  private record LimitKey(int firm, VenueLimit limit) {}

  final Set<Integer> firms = new HashSet<>();
  final Map<Integer, Long> disconnectTimeouts = new HashMap<>();
  final Map<Integer, Long> firmKeySteps = new HashMap<>();
  final Map<Integer, Long> laneKeySteps = new HashMap<>();
  final Map<Integer, LaneOwner> laneOwners = new HashMap<>();
  private final Set<Integer> suspendedFirms = new HashSet<>();
  private final Map<LimitKey, Long> limits = new HashMap<>();
  private boolean isHalted;
  private boolean hasBandInterval;
  private int referencePrice;

  ReferenceControls() {
    IntStream.range(0, RandomSteps.FIRM_COUNT).forEach(firms::add);
  }

  ReferenceControls copy() {
    var copy = new ReferenceControls();
    copy.firms.addAll(firms);
    copy.disconnectTimeouts.putAll(disconnectTimeouts);
    copy.firmKeySteps.putAll(firmKeySteps);
    copy.laneKeySteps.putAll(laneKeySteps);
    copy.laneOwners.putAll(laneOwners);
    copy.suspendedFirms.addAll(suspendedFirms);
    copy.limits.putAll(limits);
    copy.isHalted = isHalted;
    copy.hasBandInterval = hasBandInterval;
    copy.referencePrice = referencePrice;
    return copy;
  }

  int applyControl(Step step, long stepNumber) {
    ControlKind kind = ControlKind.findByCode(step.price());
    // These steps are of protocol version 1.
    if (kind == null || kind == ControlKind.SET_TICK_SIZE) {
      return ResultCode.INVALID_TYPE;
    }
    if (kind.hasFirm() && kind != ControlKind.ADD_FIRM && !firms.contains(step.firm())) {
      return ResultCode.INVALID_FIRM;
    }
    if (!hasValidOperands(kind, step)) {
      return ResultCode.INVALID_QUANTITY;
    }
    switch (kind) {
      case HALT, CLOSE, RESUME -> isHalted = kind != ControlKind.RESUME;
      case ADD_FIRM -> firms.add(step.firm());
      case SUSPEND_FIRM -> suspendedFirms.add(step.firm());
      case RESUME_FIRM -> suspendedFirms.remove(step.firm());
      case CANCEL_ALL, RESET_IDS, NO_OP, START_VERSION, SET_TICK_SIZE -> {}
      case SET_FIRM_LIMIT -> setLimit(step.firm(), step);
      case SET_VENUE_LIMIT -> setLimit(VENUE, step);
      case SET_PRICE_BAND -> setBand(step.targetId());
      case MOVE_PRICE_BAND -> moveBand(step.targetId());
      case SET_CANCEL_ON_DISCONNECT -> disconnectTimeouts.put(step.firm(), step.targetId());
      case REVOKE_FIRM_KEY ->
          firmKeySteps.merge(step.firm(), Math.max(stepNumber, step.targetId()), Math::max);
      case GRANT_LANE, END_LANE_GRANT ->
          changeLaneOwner(kind, step.quantity(), LaneOwner.decode(step.targetId()));
      case REVOKE_LANE_KEY ->
          laneKeySteps.merge(step.quantity(), Math.max(stepNumber, step.targetId()), Math::max);
    }
    return ResultCode.ACCEPTED;
  }

  void recordTrade(int price) {
    if (getValue(VENUE, VenueLimit.PRICE_BAND_BPS) > 0
        && (!hasBandInterval || referencePrice == 0)) {
      referencePrice = price;
    }
  }

  /** Returns 0 or the rejection. {@code makers} are all orders of the other side, best first. */
  int checkOrder(
      Step step, int side, List<RestingOrder> makers, List<RestingOrder> orders, int capacity) {
    int firm = step.firm();
    boolean isMarket = step.type() == OrderType.MARKET;
    long bestPrice = makers.isEmpty() ? 0 : makers.getFirst().price();
    if (isHalted) {
      return ResultCode.HALTED;
    }
    if (suspendedFirms.contains(firm)) {
      return ResultCode.FIRM_SUSPENDED;
    }
    if (step.quantity() > getMaximum(firm, VenueLimit.MAX_QUANTITY)) {
      return ResultCode.QUANTITY_LIMIT;
    }
    if ((isMarket ? bestPrice : step.price()) * step.quantity()
        > getMaximum(firm, VenueLimit.MAX_NOTIONAL)) {
      return ResultCode.NOTIONAL_LIMIT;
    }
    if (isMarket
        ? bestPrice != 0 && !mayMarketOrderTrade(side, bestPrice, bestPrice)
        : !isValidPrice(side, step.price(), bestPrice)) {
      return ResultCode.PRICE_BAND;
    }
    if (step.type() != OrderType.LIMIT && step.type() != OrderType.POST_ONLY) {
      return 0;
    }
    long ownCount = orders.stream().filter(order -> order.firm() == firm).count();
    if (ownCount >= getMaximum(firm, VenueLimit.MAX_RESTING_ORDERS)) {
      return ResultCode.RESTING_ORDER_LIMIT;
    }
    long reserve = (capacity * getValue(VENUE, VenueLimit.BOOK_RESERVE_PERCENT) + 99) / 100;
    long share = Math.max(1, reserve / firms.size());
    long othersReserve = Math.min(reserve, share * (firms.size() - 1));
    boolean isFull = reserve > 0 && ownCount >= share && capacity - orders.size() <= othersReserve;
    return isFull ? ResultCode.BOOK_FULL : 0;
  }

  boolean mayMarketOrderTrade(int side, long price, long bestPrice) {
    return isInBand(side, price, referencePrice == 0 ? bestPrice : referencePrice)
        && (!hasFixedReference() || isTradable(bestPrice))
        && (side == BUY
            ? price <= getMaximum(VENUE, VenueLimit.MAX_PRICE)
            : price >= getValue(VENUE, VenueLimit.MIN_PRICE));
  }

  long getMaximum(int firm, VenueLimit limit) {
    return getValue(firm, limit) == 0 ? limit.getMaxValue() : getValue(firm, limit);
  }

  private boolean isValidPrice(int side, long price, long bestPrice) {
    return price >= getValue(VENUE, VenueLimit.MIN_PRICE)
        && price <= getMaximum(VENUE, VenueLimit.MAX_PRICE)
        && (!hasFixedReference() || isInBand(side, price, referencePrice))
        && (bestPrice == 0 || passesBand(side, price, bestPrice));
  }

  private boolean passesBand(int side, long price, long bestPrice) {
    if (hasFixedReference()) {
      boolean isPassive = side == BUY ? price < bestPrice : price > bestPrice;
      return isPassive || (isTradable(price) && isTradable(bestPrice));
    }
    return isInBand(side, price, bestPrice)
        || (referencePrice != 0 && isInBand(side, price, referencePrice));
  }

  private boolean hasFixedReference() {
    return hasBandInterval && referencePrice != 0;
  }

  private boolean isTradable(long price) {
    return isInBand(BUY, price, referencePrice) && isInBand(SELL, price, referencePrice);
  }

  private boolean admitsUser(int lane, long nameHash) {
    return !laneOwners.containsKey(lane) || laneOwners.get(lane).nameHash() == nameHash;
  }

  private void changeLaneOwner(ControlKind kind, int lane, LaneOwner grant) {
    if (admitsUser(lane, grant.nameHash())) {
      int mask = laneOwners.containsKey(lane) ? laneOwners.get(lane).sequencerMask() : 0;
      int newMask =
          kind == ControlKind.GRANT_LANE
              ? mask | grant.sequencerMask()
              : mask & ~grant.sequencerMask();
      laneOwners.compute(
          lane, (_, _) -> newMask == 0 ? null : new LaneOwner(grant.nameHash(), newMask));
    }
  }

  private void setBand(long widthBps) {
    int keptPrice = hasBandInterval || widthBps <= 0 ? 0 : referencePrice;
    int limitCode = VenueLimit.PRICE_BAND_BPS.getCode();
    setLimit(VENUE, Step.createControl(ControlKind.SET_VENUE_LIMIT, 0, limitCode, widthBps));
    referencePrice = keptPrice;
    hasBandInterval = true;
  }

  private void moveBand(long targetPrice) {
    int width =
        (int) ((referencePrice * getValue(VENUE, VenueLimit.PRICE_BAND_BPS) + 9999) / 10_000);
    referencePrice += Math.clamp(targetPrice - referencePrice, -width, width);
  }

  private boolean isInBand(int side, long price, long centerPrice) {
    long widthBps = getValue(VENUE, VenueLimit.PRICE_BAND_BPS);
    long distance = side == BUY ? price - centerPrice : centerPrice - price;
    return widthBps == 0 || (distance - 1) * 10_000 < centerPrice * widthBps;
  }

  private long getValue(int firm, VenueLimit limit) {
    return limits.getOrDefault(
        new LimitKey(firm, limit), limits.getOrDefault(new LimitKey(VENUE, limit), 0L));
  }

  private void setLimit(int firm, Step step) {
    var key = new LimitKey(firm, VenueLimit.findByCode(step.quantity()));
    limits.put(key, step.targetId());
    limits.remove(key, VenueLimit.UNSET);
    if (key.limit() == VenueLimit.PRICE_BAND_BPS) {
      referencePrice = 0;
    }
  }

  private boolean hasValidOperands(ControlKind kind, Step step) {
    VenueLimit limit = VenueLimit.findByCode(step.quantity());
    return switch (kind) {
      case SET_FIRM_LIMIT, SET_VENUE_LIMIT ->
          limit != null
              && (limit.isPerFirm() || kind == ControlKind.SET_VENUE_LIMIT)
              && step.targetId() >= -1
              && step.targetId() <= limit.getMaxValue();
      case SET_PRICE_BAND ->
          step.quantity() >= 0 && step.targetId() >= -1 && step.targetId() <= 10_000;
      case MOVE_PRICE_BAND ->
          hasBandInterval && step.targetId() > 0 && step.targetId() <= Integer.MAX_VALUE;
      case SET_CANCEL_ON_DISCONNECT -> step.targetId() >= 0;
      case START_VERSION -> step.targetId() == ControlStep.VERSION_MARKER;
      case REVOKE_LANE_KEY -> step.quantity() >= 0 && step.quantity() < LANE_COUNT;
      case ADD_FIRM ->
          firms.contains(step.firm()) || admitsUser(step.firm() % LANE_COUNT, step.targetId());
      case GRANT_LANE, END_LANE_GRANT -> {
        LaneOwner grant = LaneOwner.decode(step.targetId());
        yield step.quantity() >= 0
            && step.quantity() < LANE_COUNT
            && step.targetId() > 0
            && grant.isGranted()
            && (kind == ControlKind.END_LANE_GRANT
                || admitsUser(step.quantity(), grant.nameHash()));
      }
      default -> true;
    };
  }
}

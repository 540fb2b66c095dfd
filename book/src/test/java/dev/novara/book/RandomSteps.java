package dev.novara.book;

import static dev.novara.protocol.OrderFlags.BUY;
import static dev.novara.protocol.OrderFlags.SELL;

import dev.novara.protocol.ControlKind;
import dev.novara.protocol.LaneOwner;
import dev.novara.protocol.Limits;
import dev.novara.protocol.OrderFlags;
import dev.novara.protocol.OrderType;
import dev.novara.protocol.ResultCode;
import dev.novara.protocol.VenueLimit;
import java.util.List;
import java.util.SplittableRandom;

/** Seeded steps of every type. The seed also chooses the price range, quantities and id stride. */
final class RandomSteps {
  static final int FIRM_COUNT = 4;

  /** Numbers of firms that exist only once a control adds them. */
  static final int[] NEW_FIRMS = {FIRM_COUNT, Limits.MAX_FIRMS - 1};

  private static final int[] MID_PRICES = {3, 100_000, 1 << 18, 1 << 30, Integer.MAX_VALUE - 3};
  private static final int[] PRICE_SPREADS = {2, 30, 300, 20_000, 1 << 23, Integer.MAX_VALUE};
  private static final int[] MAX_QUANTITIES = {2, 100, 100, Integer.MAX_VALUE};
  private static final long[] ID_STRIDES = {1, 3, 1 << 10, 1L << 32, 1L << 47};
  private static final int[] EXTREME_VALUES = {0, -1, 1, Integer.MIN_VALUE, Integer.MAX_VALUE};
  private static final int[] ACTIVE_TYPES = {
    OrderType.IOC,
    OrderType.MARKET,
    OrderType.FOK,
    OrderType.FOK,
    OrderType.FOK,
    OrderType.LIMIT,
    OrderType.POST_ONLY,
    OrderType.CANCEL,
    OrderType.CANCEL,
    OrderType.REDUCE,
    OrderType.REPLACE
  };

  private final SplittableRandom random;
  private final ReferenceBook reference;
  private final int midPrice;
  private final int priceSpread;
  private final int maxQuantity;
  private final long idStride;
  private final int passivePercent;
  private final int cancelPercent;
  private final int controlPercent;

  RandomSteps(SplittableRandom random, ReferenceBook reference) {
    this.random = random;
    this.reference = reference;
    midPrice = choose(MID_PRICES);
    priceSpread = choose(PRICE_SPREADS);
    maxQuantity = choose(MAX_QUANTITIES);
    idStride = ID_STRIDES[random.nextInt(ID_STRIDES.length)];
    passivePercent = random.nextInt(50, 96);
    cancelPercent = random.nextBoolean() ? 0 : 25;
    controlPercent = random.nextBoolean() ? 0 : random.nextInt(1, 8);
  }

  Step createStep() {
    int firm =
        random.nextInt(100) < controlPercent ? choose(NEW_FIRMS) : random.nextInt(FIRM_COUNT);
    if (random.nextInt(100) < controlPercent) {
      return createControl(random.nextInt(4) == 0 ? choose(NEW_FIRMS) : firm);
    }
    long lastId = reference.getLastId(firm);
    long id = random.nextInt(50) == 0 ? Math.max(1, lastId - random.nextInt(2)) : lastId + idStride;
    int flags = random.nextInt(OrderFlags.ALL + 1);
    int side = flags & SELL;
    if (random.nextInt(100) < cancelPercent) {
      return Step.createCancel(firm, id, chooseTarget(firm));
    }
    if (random.nextInt(100) < passivePercent) {
      int dayFlag = random.nextInt(4) == 0 ? OrderFlags.DAY : 0;
      return Step.createLimit(firm, id, flags | dayFlag, choosePrice(side), chooseQuantity());
    }
    if (random.nextInt(60) == 0) {
      int type = random.nextBoolean() ? OrderType.MASS_CANCEL : OrderType.DISCONNECT_CANCEL;
      return new Step(firm, type, flags, id, 0, 0, 0);
    }
    if (random.nextInt(60) == 0) {
      return new Step(0, OrderType.MALFORMED, 0, 0, 0, ResultCode.INVALID_FIRM, 0);
    }
    int type = choose(ACTIVE_TYPES);
    int price = random.nextInt(10) == 0 ? choose(EXTREME_VALUES) : choosePrice(random.nextInt(2));
    int quantity = random.nextInt(30) == 0 ? choose(EXTREME_VALUES) : chooseQuantity();
    if (type == OrderType.REPLACE) {
      flags |= random.nextInt() & OrderFlags.REPLACE_OPTIONS;
    }
    var step = new Step(firm, type, flags, id, price, quantity, chooseTarget(firm));
    if (type == OrderType.FOK || random.nextInt(15) == 0) {
      // Within one unit of all that can trade, where an error in a total changes the result.
      long tradable =
          ReferenceBook.getTradableQuantity(step, reference.getCrossedOrders(side, price));
      long exactQuantity = tradable + (random.nextInt(6) == 0 ? 0 : 1);
      quantity =
          random.nextInt(4) == 0 ? quantity : Math.clamp(exactQuantity, 1, Integer.MAX_VALUE);
    }
    return new Step(firm, type, flags, id, price, quantity, step.targetId());
  }

  private Step createControl(int firm) {
    if (random.nextInt(20) == 0) {
      int kindCode = random.nextInt(ControlKind.values().length + 2);
      return new Step(
          firm,
          OrderType.CONTROL,
          0,
          0,
          kindCode,
          random.nextInt(-1, 10),
          random.nextLong(-2, 200));
    }
    ControlKind kind = chooseConstant(ControlKind.values());
    // The book spends most steps open, and with few limits.
    if (random.nextInt(3) != 0) {
      kind =
          switch (random.nextInt(4)) {
            case 0 -> ControlKind.RESUME;
            case 1 -> ControlKind.RESUME_FIRM;
            default ->
                random.nextInt(3) == 0 ? ControlKind.SET_FIRM_LIMIT : ControlKind.SET_VENUE_LIMIT;
          };
    }
    if (kind == ControlKind.GRANT_LANE || kind == ControlKind.END_LANE_GRANT) {
      var owner = new LaneOwner(random.nextInt(2), random.nextInt(4));
      return Step.createControl(kind, 0, random.nextInt(2), owner.encode());
    }
    if (kind == ControlKind.MOVE_PRICE_BAND) {
      return Step.createControl(kind, 0, 0, choosePrice(random.nextInt(2)));
    }
    VenueLimit limit =
        kind == ControlKind.SET_PRICE_BAND
            ? VenueLimit.PRICE_BAND_BPS
            : chooseConstant(VenueLimit.values());
    long value =
        switch (limit) {
          case MAX_QUANTITY -> Math.max(chooseQuantity(), chooseQuantity());
          case MAX_NOTIONAL -> (long) choosePrice(SELL) * maxQuantity;
          case MAX_RESTING_ORDERS -> reference.getOpenOrders(firm).size() + random.nextLong(20);
          case MIN_PRICE -> Math.min(choosePrice(BUY), choosePrice(BUY));
          case MAX_PRICE -> Math.max(choosePrice(SELL), choosePrice(SELL));
          case PRICE_BAND_BPS ->
              Math.clamp(random.nextLong(5000) * priceSpread / midPrice, 1, 10_000);
          case MAX_REQUEST_RATE, BOOK_RESERVE_PERCENT -> random.nextInt(101);
        };
    return Step.createControl(
        kind,
        kind.hasFirm() ? firm : 0,
        kind == ControlKind.REVOKE_LANE_KEY ? random.nextInt(2) : limit.getCode(),
        random.nextInt(3) == 0 ? random.nextLong(VenueLimit.UNSET, 1) : value);
  }

  private int choosePrice(int side) {
    long distance = random.nextInt(priceSpread);
    return Math.clamp(
        side == BUY ? midPrice - distance : midPrice + distance, 1, Integer.MAX_VALUE);
  }

  private int chooseQuantity() {
    return 1 + random.nextInt(maxQuantity);
  }

  private long chooseTarget(int firm) {
    List<RestingOrder> orders =
        random.nextInt(5) == 0 ? reference.getOrders() : reference.getOpenOrders(firm);
    return orders.isEmpty() || random.nextInt(10) == 0
        ? random.nextLong(-1, 5)
        : orders.get(random.nextInt(orders.size())).clientOrderId();
  }

  private <T> T chooseConstant(T[] constants) {
    return constants[random.nextInt(constants.length)];
  }

  private int choose(int[] values) {
    return values[random.nextInt(values.length)];
  }
}

package dev.novara.audit.record;

import dev.novara.protocol.OrderFlags;
import dev.novara.protocol.OrderType;
import java.util.SplittableRandom;
import java.util.stream.IntStream;

/**
 * Draws one lane's requests: every type, sweeps, extreme values, resent ids and malformed requests.
 * Firm f has the weight 1 / (f + 1).
 */
final class RequestGenerator {
  private static final int MID_PRICE = 10_000;
  private static final int TARGET_COUNT = 64;
  private static final int[] INVALID_TYPES = {10, 11, 13, 14, 15};
  private static final int[] EXTREME_VALUES = {0, -1, 1, Integer.MAX_VALUE, Integer.MIN_VALUE};

  private final SplittableRandom random;

  /** Every third client uses ids near the maximum, which no double or packed word can hold. */
  private static final long LARGE_ID_OFFSET = Long.MAX_VALUE - (1L << 50);

  private final Venue venue;
  private final int[] firms;
  private final boolean sendsAmends;
  private final double[] cumulativeWeights;
  private final long[][] targetsByFirm;
  private long nextOrderId;
  private Request previous;

  RequestGenerator(Venue venue, int lane, long seed, long firstOrderId) {
    this.venue = venue;
    random = new SplittableRandom(seed);
    nextOrderId = firstOrderId + (lane % 3 == 1 ? LARGE_ID_OFFSET : 0);
    firms = venue.getFirms(lane);
    sendsAmends = !Venue.hasResumePoint(lane);
    targetsByFirm = new long[venue.firmCount()][TARGET_COUNT];
    cumulativeWeights = new double[firms.length];
    double total = 0;
    for (int index = 0; index < firms.length; index++) {
      total += 1.0 / (firms[index] + 1);
      cumulativeWeights[index] = total;
    }
    previous = createPlainOrder();
  }

  /** Returns this lane's share of all traffic. */
  double getTrafficShare() {
    return cumulativeWeights[firms.length - 1]
        / IntStream.rangeClosed(1, venue.firmCount()).mapToDouble(rank -> 1.0 / rank).sum();
  }

  /** Makes a resting order a possible target of later requests. */
  void addTarget(int firm, long orderId) {
    targetsByFirm[firm][random.nextInt(TARGET_COUNT)] = orderId;
  }

  Request createPlainOrder() {
    return new Request(
        firms[0], OrderType.LIMIT, OrderFlags.BUY, nextOrderId++, 0, MID_PRICE - 5, 1);
  }

  Request drawRequest() {
    // One request in 100 repeats the previous one, whatever its outcome was.
    if (random.nextInt(100) != 0) {
      previous = random.nextInt(500) == 0 ? drawMalformedRequest() : drawWellFormedRequest();
    }
    return previous;
  }

  private Request drawWellFormedRequest() {
    int firm = drawFirm();
    long id = nextOrderId++;
    int side = random.nextInt(2);
    int prevention = random.nextInt(8) == 0 ? OrderFlags.SELF_TRADE_PREVENTION : 0;
    int flags = side | prevention;
    int direction = side == OrderFlags.BUY ? 1 : -1;
    int passivePrice = drawValue(MID_PRICE - direction * (random.nextInt(40) - 2));
    int aggressivePrice = drawValue(MID_PRICE + direction * random.nextInt(30));
    int quantity = drawValue(1 + random.nextInt(20));
    int takerQuantity = random.nextInt(300) == 0 ? 1 + random.nextInt(5_000) : quantity;
    // One target in 50 is another firm's order.
    int targetFirm = random.nextInt(50) == 0 ? drawFirm() : firm;
    long target = targetsByFirm[targetFirm][random.nextInt(TARGET_COUNT)];
    int draw = random.nextInt(10_000);
    int day = random.nextInt(4) == 0 ? OrderFlags.DAY : 0;
    if (draw < 4_500) {
      return new Request(firm, OrderType.LIMIT, flags | day, id, 0, passivePrice, quantity);
    } else if (draw < 4_700) {
      return new Request(firm, OrderType.LIMIT, flags | day, id, 0, aggressivePrice, takerQuantity);
    } else if (draw < 5_500) {
      return new Request(firm, OrderType.POST_ONLY, side | day, id, 0, passivePrice, quantity);
    } else if (draw < 6_100) {
      return new Request(firm, OrderType.IOC, flags, id, 0, aggressivePrice, takerQuantity);
    } else if (draw < 6_500) {
      return new Request(firm, OrderType.FOK, flags, id, 0, aggressivePrice, takerQuantity);
    } else if (draw < 6_800) {
      return new Request(firm, OrderType.MARKET, flags, id, 0, 0, takerQuantity);
    } else if (draw < 8_400) {
      return new Request(firm, OrderType.CANCEL, 0, id, target, 0, 0);
    } else if (draw < 9_000) {
      return new Request(firm, OrderType.REDUCE, 0, id, target, 0, quantity);
    } else if (draw < 9_995) {
      int options = random.nextInt(16) & OrderFlags.REPLACE_OPTIONS;
      int price = random.nextInt(8) == 0 ? aggressivePrice : passivePrice;
      if (sendsAmends && draw < 9_200) {
        int amendFlags = prevention | (options & OrderFlags.POST_ONLY);
        return new Request(firm, OrderType.AMEND, amendFlags, id, target, price, quantity - 10);
      }
      return new Request(
          firm, OrderType.REPLACE, prevention | options, id, target, price, quantity);
    }
    return new Request(firm, OrderType.MASS_CANCEL, 0, id, 0, 0, 0);
  }

  private Request drawMalformedRequest() {
    int firm = drawFirm();
    long id = nextOrderId++;
    return switch (random.nextInt(4)) {
      case 0 ->
          new Request(
              firm, INVALID_TYPES[random.nextInt(INVALID_TYPES.length)], 0, id, 0, MID_PRICE, 1);
      case 1 -> new Request(firm, OrderType.IOC, 4 << random.nextInt(2), id, 0, MID_PRICE, 1);
      case 2 -> new Request(firm, OrderType.LIMIT, 0, -random.nextInt(2), 0, MID_PRICE, 1);
      default ->
          new Request(
              venue.laneCount() > 1 ? firm + 1 : venue.firmCount(),
              OrderType.LIMIT,
              0,
              id,
              0,
              MID_PRICE,
              1);
    };
  }

  private int drawValue(int usualValue) {
    return random.nextInt(5_000) == 0
        ? EXTREME_VALUES[random.nextInt(EXTREME_VALUES.length)]
        : usualValue;
  }

  private int drawFirm() {
    double weight = random.nextDouble(cumulativeWeights[firms.length - 1]);
    int index = 0;
    while (cumulativeWeights[index] < weight) {
      index++;
    }
    return firms[index];
  }
}

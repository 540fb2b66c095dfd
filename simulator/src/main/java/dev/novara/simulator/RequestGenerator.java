package dev.novara.simulator;

import dev.novara.protocol.OrderFlags;
import dev.novara.protocol.OrderType;
import dev.novara.protocol.StepBatch;
import dev.novara.protocol.VenueSettings;
import dev.novara.simulator.FinalLog.Input;
import java.util.SplittableRandom;

/**
 * Draws one lane's requests: small orders in a narrow price range, so that the book is deep enough
 * for long orders, and resends of earlier requests. Fields that a type does not use are 0, as in
 * the log.
 */
final class RequestGenerator {
  private static final int MID_PRICE = 100;

  private final SplittableRandom random;
  private final VenueSettings venue;
  private final int lane;
  private final ClientHistory clientHistory;
  private long lastOrderId;

  RequestGenerator(
      SplittableRandom random, VenueSettings venue, int lane, ClientHistory clientHistory) {
    this.random = random;
    this.venue = venue;
    this.lane = lane;
    this.clientHistory = clientHistory;
  }

  /** Makes all later ids exceed {@code orderId}. */
  void skipOrderId(long orderId) {
    lastOrderId = Math.max(lastOrderId, orderId);
  }

  Input drawRequest() {
    int firm = lane + venue.laneCount() * random.nextInt(venue.firmCount() / venue.laneCount());
    if (lane == 0 && random.nextInt(30) == 0) {
      // This firm exists only once the operator has added it.
      firm = venue.firmCount();
    }
    int side = random.nextInt(2);
    int flags = side | (random.nextInt(10) == 0 ? OrderFlags.SELF_TRADE_PREVENTION : 0);
    int direction = side == OrderFlags.BUY ? 1 : -1;
    int passivePrice = MID_PRICE - direction * random.nextInt(4);
    int aggressivePrice = MID_PRICE + direction * 3;
    int quantity = 1 + random.nextInt(3);
    int percentile = random.nextInt(100);
    if (percentile < 68 || clientHistory.getRequestCount() == 0) {
      return createInput(
          firm,
          percentile < 60 ? OrderType.LIMIT : OrderType.POST_ONLY,
          flags,
          0,
          passivePrice,
          quantity);
    } else if (percentile < 76) {
      return createInput(
          firm,
          percentile < 73 ? OrderType.IOC : OrderType.FOK,
          flags,
          0,
          aggressivePrice,
          quantity);
    } else if (percentile < 78) {
      return createInput(firm, OrderType.MARKET, flags, 0, 0, 100);
    } else if (percentile < 79) {
      return createInput(firm, OrderType.MASS_CANCEL, 0, 0, 0, 0);
    }
    int earlierCount = clientHistory.getRequestCount();
    Input earlier =
        clientHistory.getRequest(earlierCount - 1 - random.nextInt(Math.min(earlierCount, 16)));
    int earlierFirm = StepBatch.unpackFirm(earlier.header());
    long targetId = earlier.clientOrderId();
    if (percentile < 87) {
      return createInput(earlierFirm, OrderType.CANCEL, 0, targetId, 0, 0);
    } else if (percentile < 90) {
      return createInput(earlierFirm, OrderType.REDUCE, 0, targetId, 0, 1);
    } else if (percentile < 96) {
      int options = random.nextInt() & OrderFlags.REPLACE_OPTIONS;
      return createInput(earlierFirm, OrderType.REPLACE, options, targetId, passivePrice, quantity);
    }
    return earlier;
  }

  /** Returns an order that cannot trade when it arrives, and so never ends a round. */
  Input createPassiveOrder() {
    return createInput(lane, OrderType.POST_ONLY, OrderFlags.BUY, 0, MID_PRICE - 1, 1);
  }

  private Input createInput(int firm, int type, int flags, long targetId, int price, int quantity) {
    return new Input(
        StepBatch.packHeader(firm, type, flags),
        ++lastOrderId,
        targetId,
        StepBatch.packPriceQuantity(price, quantity));
  }
}

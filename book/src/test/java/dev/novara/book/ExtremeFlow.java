package dev.novara.book;

import dev.novara.protocol.ControlKind;
import dev.novara.protocol.OrderFlags;
import dev.novara.protocol.OrderType;
import dev.novara.protocol.ResultCode;
import dev.novara.protocol.StepBatch;
import dev.novara.protocol.VenueLimit;
import dev.novara.protocol.VenueSettings;
import java.util.Random;

/**
 * Draws steps that release 0.5.0 can have logged, in phases with extreme spreads, id strides and
 * depths. They depend only on the seed, so any change here changes the digests of {@link
 * ReleasedResultsTest}.
 */
final class ExtremeFlow {
  private static final int MAX = Integer.MAX_VALUE;
  private static final int HISTORY_LENGTH = 4096;

  private final Random random;
  private final VenueSettings settings;
  private final long[] lastIds;
  private final long[][] orderIdsByFirm;
  private final int[] orderCounts;
  private final int midPrice;

  // The parameters of the current phase.
  private int remainingStepCount;
  private int spreadTicks;
  private int tickSize;
  private int orderPercent;
  private int takerPercent;
  private int maxQuantity;
  private int maxTargetAge;
  private int idStride;

  ExtremeFlow(long seed) {
    random = new Random(seed);
    settings = new VenueSettings(1, choose(1, 2, 7, 300), choose(8, 70, 3000, 50_000, 400_000));
    lastIds = new long[settings.firmCount()];
    orderIdsByFirm = new long[settings.firmCount()][HISTORY_LENGTH];
    orderCounts = new int[settings.firmCount()];
    midPrice = choose(10, 10_000, 1 << 20, MAX - 3000);
  }

  VenueSettings getSettings() {
    return settings;
  }

  /** Adds one step, or a control and its reversal. */
  void addSteps(StepBatch steps) {
    if (remainingStepCount-- <= 0) {
      startPhase();
    }
    int firm = random.nextInt(random.nextInt(settings.firmCount()) + 1);
    int draw = random.nextInt(6000);
    if (draw == 0) {
      addControls(steps, firm);
    } else if (draw < 20) {
      steps.add(0, OrderType.MALFORMED, 0, 0, 0, ResultCode.INVALID_FLAGS, 0);
    } else {
      lastIds[firm] += draw < 80 && lastIds[firm] > 0 ? 0 : idStride;
      addRequest(steps, firm, lastIds[firm]);
    }
  }

  private void startPhase() {
    remainingStepCount = choose(50, 2000, 30_000);
    spreadTicks = choose(1, 3, 64, 300, 5000, 1 << 20, 1 << 30);
    tickSize = choose(1, 1, 1, 64, 4096);
    orderPercent = choose(20, 45, 60, 95);
    takerPercent = choose(0, 1, 5, 30);
    maxQuantity = choose(1, 10, 1000, MAX);
    maxTargetAge = choose(1, 4, 64, HISTORY_LENGTH);
    idStride = choose(1, 1, 2, 1 << 16, 1 << 30);
  }

  private void addRequest(StepBatch steps, int firm, long id) {
    int side = random.nextInt(2);
    boolean isTaker = random.nextInt(100) < takerPercent;
    long distance = (1L + random.nextInt(spreadTicks)) * tickSize;
    int price =
        Math.clamp(midPrice + (isTaker == (side == OrderFlags.BUY) ? distance : -distance), 1, MAX);
    int quantity = isTaker && random.nextInt(20) == 0 ? MAX : 1 + random.nextInt(maxQuantity);
    int prevention = choose(0, 0, 0, OrderFlags.SELF_TRADE_PREVENTION);
    int day = choose(0, 0, OrderFlags.DAY);
    int targetIndex = orderCounts[firm] - 1 - random.nextInt(maxTargetAge);
    long target = orderIdsByFirm[firm][Math.floorMod(targetIndex, HISTORY_LENGTH)];
    int type = drawType(isTaker);
    switch (type) {
      case OrderType.LIMIT ->
          steps.add(firm, type, side | prevention | day, id, price, quantity, 0);
      case OrderType.POST_ONLY -> steps.add(firm, type, side | day, id, price, quantity, 0);
      case OrderType.MARKET -> steps.add(firm, type, side | prevention, id, 0, quantity, 0);
      case OrderType.CANCEL -> steps.add(firm, type, 0, id, 0, 0, target);
      case OrderType.REDUCE -> steps.add(firm, type, 0, id, 0, quantity, target);
      case OrderType.REPLACE -> {
        int options = random.nextInt(16) & OrderFlags.REPLACE_OPTIONS;
        steps.add(firm, type, prevention | options, id, price, quantity, target);
      }
      default -> steps.add(firm, type, side | prevention, id, price, quantity, 0);
    }
    if (type == OrderType.LIMIT || type == OrderType.POST_ONLY || type == OrderType.REPLACE) {
      orderIdsByFirm[firm][orderCounts[firm]++ % HISTORY_LENGTH] = id;
    }
  }

  private int drawType(boolean isTaker) {
    if (random.nextInt(100) >= orderPercent) {
      return choose(OrderType.CANCEL, OrderType.CANCEL, OrderType.REDUCE, OrderType.REPLACE);
    }
    return isTaker
        ? choose(OrderType.LIMIT, OrderType.IOC, OrderType.MARKET, OrderType.FOK)
        : choose(OrderType.LIMIT, OrderType.LIMIT, OrderType.POST_ONLY);
  }

  private void addControls(StepBatch steps, int firm) {
    switch (random.nextInt(8)) {
      case 0 -> {
        addControl(steps, ControlKind.CLOSE, 0, 0, 0);
        addControl(steps, ControlKind.RESUME, 0, 0, 0);
      }
      case 1 -> {
        addControl(steps, ControlKind.RESET_IDS, firm, 0, 0);
        lastIds[firm] = 0;
      }
      case 2 -> addLimit(steps, VenueLimit.BOOK_RESERVE_PERCENT, choose(0, 20, 100));
      case 3 -> addLimit(steps, VenueLimit.MAX_NOTIONAL, (long) midPrice * choose(0, 0, 300));
      case 4 -> addLimit(steps, VenueLimit.MAX_RESTING_ORDERS, choose(0, 0, 100));
      default -> addLimit(steps, VenueLimit.PRICE_BAND_BPS, choose(0, 1, 1000, 10_000));
    }
  }

  private static void addLimit(StepBatch steps, VenueLimit limit, long value) {
    addControl(steps, ControlKind.SET_VENUE_LIMIT, 0, limit.getCode(), value);
  }

  private static void addControl(
      StepBatch steps, ControlKind kind, int firm, int operand, long value) {
    steps.add(firm, OrderType.CONTROL, 0, 0, kind.getCode(), operand, value);
  }

  private int choose(int... values) {
    return values[random.nextInt(values.length)];
  }
}

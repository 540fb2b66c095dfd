package dev.novara.peers.exchangecore;

import exchange.core2.collections.objpool.ObjectsPool;
import exchange.core2.core.common.*;
import exchange.core2.core.common.cmd.*;
import exchange.core2.core.common.config.LoggingConfiguration;
import exchange.core2.core.orderbook.*;
import java.util.Map;
import java.util.SplittableRandom;

/**
 * Deterministic single-symbol flow: about 47% limit, 44% cancel, 5% replace (move), 4% IOC, with
 * 100,000 resting orders. A reference book tracks fills, so every cancel and replace targets a
 * resting order.
 */
final class OrderFlow {
  static final int SYMBOL_ID = 1,
      USER_COUNT = 300,
      RESTING_COUNT = 100_000,
      MID_PRICE = 100_000,
      LEVEL_COUNT = 500;
  static final int RESERVE_PRICE = MID_PRICE + 1000;
  static final byte LIMIT = 0, CANCEL = 1, REPLACE = 2, IOC = 3;
  static final CoreSymbolSpecification SYMBOL =
      CoreSymbolSpecification.builder()
          .symbolId(SYMBOL_ID)
          .type(SymbolType.CURRENCY_EXCHANGE_PAIR)
          .baseCurrency(1)
          .quoteCurrency(2)
          .baseScaleK(1)
          .quoteScaleK(1)
          .build();

  /**
   * Fraction of cancels and replaces that target the last 256 entries of restingIds; the rest are
   * uniformly random.
   */
  private static final double RECENT_CANCEL_FRACTION =
      Double.parseDouble(System.getProperty("peer.recent.cancel.fraction", "0"));

  final byte[] types;
  final int[] orderIds, prices, sizes;
  final int commandCount;
  final int expectedStateHash;

  static IOrderBook createBook() {
    ObjectsPool pool =
        new ObjectsPool(
            Map.of(
                ObjectsPool.DIRECT_ORDER,
                1 << 20,
                ObjectsPool.DIRECT_BUCKET,
                1 << 16,
                ObjectsPool.ART_NODE_4,
                1 << 15,
                ObjectsPool.ART_NODE_16,
                1 << 14,
                ObjectsPool.ART_NODE_48,
                1 << 13,
                ObjectsPool.ART_NODE_256,
                1 << 12));
    return new OrderBookDirectImpl(
        SYMBOL, pool, OrderBookEventsHelper.NON_POOLED_EVENTS_HELPER, LoggingConfiguration.DEFAULT);
  }

  // The low bit of orderId encodes the side.
  static OrderAction getAction(int orderId) {
    return (orderId & 1) == 0 ? OrderAction.BID : OrderAction.ASK;
  }

  static long getUserId(int orderId) {
    return 1 + (orderId >> 1) % USER_COUNT;
  }

  void fillCommand(OrderCommand command, int index) {
    byte type = types[index];
    int orderId = orderIds[index];
    command.command =
        type == CANCEL
            ? OrderCommandType.CANCEL_ORDER
            : type == REPLACE ? OrderCommandType.MOVE_ORDER : OrderCommandType.PLACE_ORDER;
    command.orderType = type == IOC ? OrderType.IOC : OrderType.GTC;
    command.orderId = orderId;
    command.uid = getUserId(orderId);
    command.action = getAction(orderId);
    command.price = prices[index];
    command.size = sizes[index];
    command.reserveBidPrice = RESERVE_PRICE;
    command.resultCode = CommandResultCode.VALID_FOR_MATCHING_ENGINE;
    command.matcherEvent = null;
  }

  OrderFlow(int flowCount) {
    commandCount = RESTING_COUNT + flowCount;
    types = new byte[commandCount];
    orderIds = new int[commandCount];
    prices = new int[commandCount];
    sizes = new int[commandCount];
    int[] restingIds = new int[RESTING_COUNT * 2], restingIndexes = new int[commandCount + 1];
    long[] typeCounts = new long[4];
    int restingCount = 0;
    long tradeCount = 0;
    SplittableRandom random = new SplittableRandom(1);
    IOrderBook book = createBook();
    OrderCommand command = new OrderCommand();
    for (int index = 0; index < commandCount; index++) {
      double sample = random.nextDouble();
      // Proportional feedback on the limit probability holds restingCount near RESTING_COUNT.
      double limitProbability = 0.47 + (RESTING_COUNT - restingCount) * 1e-5;
      byte type =
          index < RESTING_COUNT
              ? LIMIT
              : sample < 0.04
                  ? IOC
                  : sample < 0.09 ? REPLACE : sample < 0.09 + limitProbability ? LIMIT : CANCEL;
      int orderId =
          type == LIMIT || type == IOC
              ? (index + 1) * 2 + random.nextInt(2)
              : restingIds[
                  random.nextDouble() < RECENT_CANCEL_FRACTION
                      ? restingCount - 1 - random.nextInt(256)
                      : random.nextInt(restingCount)];
      double distanceSample = random.nextDouble();
      int distance =
          type == IOC ? -LEVEL_COUNT : 1 + (int) (distanceSample * distanceSample * LEVEL_COUNT);
      types[index] = type;
      orderIds[index] = orderId;
      prices[index] =
          getAction(orderId) == OrderAction.BID ? MID_PRICE - distance : MID_PRICE + distance;
      sizes[index] = 1 + random.nextInt(type == IOC ? 75 : 100);
      fillCommand(command, index);
      CommandResultCode resultCode = IOrderBook.processCommand(book, command);
      if (resultCode != CommandResultCode.SUCCESS) {
        throw new IllegalStateException("index=" + index + " returned resultCode=" + resultCode);
      }
      if (type == LIMIT) {
        restingIndexes[orderId >> 1] = restingCount;
        restingIds[restingCount++] = orderId;
      } else if (type == CANCEL) {
        removeRestingOrder(restingIds, restingIndexes, --restingCount, orderId);
      }
      for (MatcherTradeEvent event = command.matcherEvent; event != null; event = event.nextEvent) {
        if (event.eventType == MatcherEventType.TRADE) {
          tradeCount++;
          if (event.matchedOrderCompleted) {
            removeRestingOrder(
                restingIds, restingIndexes, --restingCount, (int) event.matchedOrderId);
          }
        }
      }
      if (index >= RESTING_COUNT) {
        typeCounts[type]++;
      }
    }
    expectedStateHash = book.stateHash();
    System.out.printf(
        "# flow count=%d limit=%.1f%% cancel=%.1f%% replace=%.1f%% ioc=%.1f%% trades=%d resting=%d recent_cancel_fraction=%.2f java=%s%n",
        flowCount,
        100.0 * typeCounts[LIMIT] / flowCount,
        100.0 * typeCounts[CANCEL] / flowCount,
        100.0 * typeCounts[REPLACE] / flowCount,
        100.0 * typeCounts[IOC] / flowCount,
        tradeCount,
        book.getOrdersNum(OrderAction.BID) + book.getOrdersNum(OrderAction.ASK),
        RECENT_CANCEL_FRACTION,
        System.getProperty("java.version"));
  }

  private static void removeRestingOrder(
      int[] restingIds, int[] restingIndexes, int lastIndex, int orderId) {
    int index = restingIndexes[orderId >> 1];
    restingIds[index] = restingIds[lastIndex];
    restingIndexes[restingIds[index] >> 1] = index;
  }
}

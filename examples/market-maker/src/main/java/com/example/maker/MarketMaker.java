package com.example.maker;

import dev.novara.client.DepthBook;
import dev.novara.client.LaneClientOptions;
import dev.novara.client.OrderRequest;
import dev.novara.client.OrderTracker;
import dev.novara.client.RequestType;
import dev.novara.client.Side;
import dev.novara.client.TrackedOrder;
import dev.novara.client.TradingConfig;
import dev.novara.client.TradingListener;
import dev.novara.client.TradingSession;
import java.time.Duration;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.Set;

/** Quotes five levels a side around a mid price, and shifts them against its position. */
public final class MarketMaker {
  private static final int LEVEL_COUNT = 5;
  private static final int QUOTE_QUANTITY = 10;
  private static final int POSITION_LIMIT = 100;
  private static final Duration TIMEOUT = Duration.ofMillis(100);
  private static final long RETRY_NANOS = 1_000_000_000;

  /** When each quote that has not rested was sent. A halt or a limit would reject it again. */
  private static final Map<Quote, Long> ATTEMPTS = new HashMap<>();

  private record Quote(Side side, int price) {}

  public static void main(String[] arguments) {
    if (arguments.length != 6) {
      System.err.println("usage: LANE_DIRECTORY KEY_DIRECTORY HOST:PORT,... CHECKPOINT FIRM MID");
      System.exit(2);
    }
    var config = TradingConfig.parse(arguments[0], arguments[1], arguments[2], arguments[3]);
    int firm = Integer.parseInt(arguments[4]);
    int midPrice = Integer.parseInt(arguments[5]);
    var options = new LaneClientOptions().setCancelOnDisconnect(Duration.ofSeconds(2), firm);
    Thread input = Thread.ofVirtual().start(() -> IO.readln("Press Enter to stop.\n"));
    try (var session = TradingSession.open(config, new TradingListener() {}, options, firm);
        DepthBook book = session.openDepthBook()) {
      OrderTracker tracker = session.getTracker(firm);
      while (input.isAlive() || !session.isSettled() || !tracker.getOpenOrders().isEmpty()) {
        if (session.poll() + book.poll(0) == 0) {
          Thread.yield();
        }
        if (session.isReady()) {
          Set<Quote> quotes = computeQuotes(book, midPrice, tracker.getProvisionalPosition());
          sendNextRequest(session, firm, input.isAlive() ? quotes : new LinkedHashSet<>());
        }
      }
      System.out.println("position=" + tracker.getFinalPosition());
    }
  }

  /** Returns quotes that neither cross the book nor, if all trade, exceed the position limit. */
  private static Set<Quote> computeQuotes(DepthBook book, int midPrice, long position) {
    int center = midPrice - (int) (position / QUOTE_QUANTITY);
    int bidPrice = Math.min(center, book.getBestPrice(Side.SELL, center));
    int askPrice = Math.max(center, book.getBestPrice(Side.BUY, center));
    Set<Quote> quotes = new LinkedHashSet<>();
    for (int level = 1; level <= LEVEL_COUNT; level++) {
      if (position + level * QUOTE_QUANTITY <= POSITION_LIMIT && bidPrice > level) {
        quotes.add(new Quote(Side.BUY, bidPrice - level));
      }
      if (position - level * QUOTE_QUANTITY >= -POSITION_LIMIT) {
        quotes.add(new Quote(Side.SELL, askPrice + level));
      }
    }
    return quotes;
  }

  /** Cancels an order that is not among {@code quotes}, or else places a missing quote. */
  private static void sendNextRequest(TradingSession session, int firm, Set<Quote> quotes) {
    OrderTracker tracker = session.getTracker(firm);
    var request = new OrderRequest();
    for (TrackedOrder order : tracker.getOpenOrders()) {
      var quote = new Quote(order.getSide(), order.getPrice());
      ATTEMPTS.remove(quote);
      if (!quotes.remove(quote)) {
        request.setCancel(firm, tracker.takeNextOrderId(), order.getClientOrderId());
        session.submit(request, TIMEOUT);
        return;
      }
    }
    ATTEMPTS.values().removeIf(sendNanos -> System.nanoTime() - sendNanos > RETRY_NANOS);
    quotes.removeAll(ATTEMPTS.keySet());
    if (!quotes.isEmpty()) {
      Quote quote = quotes.iterator().next();
      ATTEMPTS.put(quote, System.nanoTime());
      long id = tracker.takeNextOrderId();
      request.setOrder(firm, id, RequestType.POST_ONLY, quote.side, quote.price, QUOTE_QUANTITY);
      session.submit(request, TIMEOUT);
    }
  }
}

package firm;

import dev.novara.client.LaneClientOptions;
import dev.novara.client.OrderRequest;
import dev.novara.client.RequestType;
import dev.novara.client.Side;
import dev.novara.client.TradingConfig;
import dev.novara.client.TradingListener;
import dev.novara.client.TradingSession;
import java.time.Duration;

/** Rests one order through a trading session, which uses the lane, the keys and the feed. */
public final class FirstOrder {
  public static void main(String[] arguments) {
    var config = TradingConfig.parse(arguments[0], arguments[1], arguments[2], arguments[3]);
    var options = new LaneClientOptions();
    try (var session = TradingSession.open(config, new TradingListener() {}, options, 0)) {
      while (!session.isReady()) {
        session.poll();
      }
      var request = new OrderRequest().setOrder(0, 1, RequestType.LIMIT, Side.BUY, 100, 5);
      session.submit(request, Duration.ofMinutes(1));
      while (!session.isSettled()) {
        session.poll();
      }
      int orderCount = session.getTracker(0).getOpenOrders().size();
      System.out.println(TradingSession.class.getModule() + ": " + orderCount + " order");
    }
  }
}

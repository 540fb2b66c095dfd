package dev.novara.gateway.upgrade;

import static dev.novara.gateway.GatewayCluster.GATEWAY;
import static dev.novara.gateway.GatewayCluster.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import dev.novara.client.LaneClientOptions;
import dev.novara.client.LaneListener;
import dev.novara.client.OrderRequest;
import dev.novara.client.RemoteClient;
import dev.novara.client.RemoteConfig;
import dev.novara.client.RequestType;
import dev.novara.client.Response;
import dev.novara.client.Side;
import dev.novara.gateway.GatewayCluster;
import dev.novara.gateway.orders.UpgradedOrders;
import dev.novara.protocol.ClusterConfig;
import dev.novara.protocol.ExpectedToFail;
import dev.novara.protocol.net.KeyDirectory;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import org.junit.jupiter.api.Test;

/** Real processes import open orders in the form of store version 1, which has no TimeInForce. */
final class UpgradedOrdersTest {
  private static final int ORDER_COUNT = UpgradedOrders.CANCEL_WINDOW_SIZE + 10;
  private static final String EXPIRY = "150=C 39=C 151=0 58=end_of_day";

  @Test
  void upgradedOrdersExpireAtACloseWithoutTheGateway() throws Exception {
    try (var venue = new GatewayCluster();
        var client = venue.createClient()) {
      replaceGatewayByOldStore(venue, client.firm, ORDER_COUNT + 1);
      venue.restartGateway();
      client.logOn("").exchange("35=G 11=kept 41=0 54=2 44=101 38=1 59=1", "150=5");
      // The flags beyond the first window follow earlier results, and so precede the second order.
      client.exchange("35=D 11=ioc 54=1 44=1 38=1 59=3", "150=0", "150=4");
      client.exchange("35=D 11=new 54=2 44=102 38=1 59=1", "150=0");
      venue.runCommand("halt");
      venue.runCommand("resume");
      client.exchange("35=H 11=1 54=2", "150=I 39=0");

      venue.cluster.kill(GATEWAY);
      venue.runCommand("close");
      waitUntil(() -> venue.countRestingOrders(client.firm) == 2);
      venue.restartGateway();
      client.logOn("");
      for (int index = 0; index < ORDER_COUNT; index++) {
        client.expect(EXPIRY);
      }
      client.exchange("35=H 11=kept 54=2", "150=I 39=0");
    }
  }

  @Test
  void upgradedOrdersExpireAtAFirstStartThatFollowsTheClose() throws Exception {
    try (var venue = new GatewayCluster();
        var client = venue.createClient()) {
      replaceGatewayByOldStore(venue, client.firm, ORDER_COUNT);
      venue.runCommand("close");
      venue.restartGateway();

      waitUntil(() -> venue.countRestingOrders(client.firm) == 0);
      client.logOn("");
      for (int index = 0; index < ORDER_COUNT; index++) {
        client.expect(EXPIRY);
      }
      assertThat(venue.config.gateways().getFirst().directory().resolve("store")).doesNotExist();
    }
  }

  @Test
  @ExpectedToFail(
      value = "only the upgraded gateway knows that it is a day order",
      failure = "resting orders")
  void anUpgradedOrderDoesNotOutliveACloseAndAResumeBeforeTheFirstStart() throws Exception {
    try (var venue = new GatewayCluster()) {
      replaceGatewayByOldStore(venue, 1, 1);
      venue.runCommand("close");
      venue.runCommand("resume");
      assertThat(venue.countRestingOrders(1)).as("resting orders").isZero();
    }
  }

  @Test
  @ExpectedToFail(
      value = "store version 1 has no TimeInForce",
      failure = "58=end_of_day.* expected: .r.")
  void anUpgradedGoodTillCancelOrderOutlivesAClose() throws Exception {
    try (var venue = new GatewayCluster();
        var client = venue.createClient()) {
      replaceGatewayByOldStore(venue, client.firm, 1);
      venue.runCommand("close");
      venue.restartGateway();
      waitUntil(() -> venue.readGatewayLog().contains("the log has the 1 firms"));
      client.logOn("").exchange("35=q 11=all 530=7", "35=r 533=1");
    }
  }

  /** Enters the orders, kills the gateway, and stores them with the ClOrdIDs from 0. */
  private static void replaceGatewayByOldStore(GatewayCluster venue, int firm, int orderCount)
      throws IOException {
    ClusterConfig.Gateway gateway = venue.config.gateways().getFirst();
    List<Long> ids = new ArrayList<>();
    long lastStep = enterOrders(gateway, firm, orderCount, ids);
    venue.cluster.kill(GATEWAY);
    try (var writer =
        new OldStoreWriter(
            gateway.directory().resolve("store"),
            KeyDirectory.open(venue.config.keyDirectory()).getClusterId(),
            venue.config.countersDirectory().resolve("gateway0.commit-marker"))) {
      writer.putFirm(
          venue.config.venue().getLane(firm),
          firm,
          lastStep + 1,
          Map.of("next_id", ids.getLast() + 1));
      ids.forEach(id -> writer.putOrder(firm, id, Integer.toString(ids.indexOf(id)), (char) 0));
      writer.commit();
    }
  }

  /** Returns a final step that follows the orders, whose ids it adds to {@code ids}. */
  private static long enterOrders(
      ClusterConfig.Gateway gateway, int firm, int orderCount, List<Long> ids) {
    var config =
        RemoteConfig.parse(
            gateway.host() + ":" + gateway.binaryPort(),
            gateway.directory().resolve("tls.crt").toString(),
            firm,
            gateway.directory().resolve("passwords/firm" + firm + ".password").toString());
    var listener =
        new LaneListener() {
          @Override
          public void onResponse(Response response) {}

          @Override
          public void onFinal(Response response) {
            ids.add(response.getClientOrderId());
          }
        };
    long deadlineNanos = System.nanoTime() + TimeUnit.MINUTES.toNanos(2);
    try (var client = RemoteClient.open(config, listener, new LaneClientOptions())) {
      for (long id = 2; ids.size() < orderCount; client.poll()) {
        assertThat(System.nanoTime() - deadlineNanos).isNegative();
        if (!client.hasOpenResults()) {
          var unused =
              client.offer(
                  new OrderRequest().setOrder(firm, id++, RequestType.LIMIT, Side.SELL, 100, 10));
        }
        LockSupport.parkNanos(100_000);
      }
      return client.getFinalStep();
    }
  }
}

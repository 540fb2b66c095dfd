package dev.novara.gateway;

import static dev.novara.gateway.GatewayCluster.GATEWAY;

import java.nio.file.Files;
import java.nio.file.Path;
import org.agrona.IoUtil;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The reports of orders that a lost store has entered. */
final class LostStoreTest {
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void fillsSinceTheLastMarkerHaveTheTrueStatus(boolean isOrderPruned) throws Exception {
    try (var venue = new GatewayCluster();
        var client = venue.createClient(1).logOn("")) {
      client.exchange("35=D 11=a 54=2 44=100 38=11", "150=0");
      buyQuantity(venue, 1);
      client.expect("150=F 151=10");
      venue.waitForMarkerAsLastStep();
      venue.cluster.kill(GATEWAY);
      Path directory = venue.config.gateways().getFirst().directory();
      IoUtil.delete(directory.resolve("store").toFile(), false);
      Files.delete(directory.resolve("commit-marker"));
      Files.delete(venue.config.countersDirectory().resolve("gateway0.commit-marker"));
      buyQuantity(venue, 2);
      if (isOrderPruned) {
        venue.runCommand("halt");
        venue.pruneWithoutArchive();
      }
      venue.restartGateway();

      client.logOn(" 141=Y");
      if (!isOrderPruned) {
        client.expect("150=F 54=2 32=2 39=1 151=8 14=3 38=11 97=Y");
      }
      buyQuantity(venue, 3);
      client.expect("150=F 54=2 32=3 39=1 151=5 97=");

      venue.cluster.kill(GATEWAY);
      venue.restartGateway();
      client.logOn("");
      buyQuantity(venue, 4);
      client.expect("150=F 32=4 39=1 151=1");
      buyQuantity(venue, 1);
      client.expect("150=F 32=1 39=2 151=0");
    }
  }

  private static void buyQuantity(GatewayCluster venue, int quantity) {
    venue.runCommand("order", "--side=buy", "--price=100", "--quantity=" + quantity);
  }
}

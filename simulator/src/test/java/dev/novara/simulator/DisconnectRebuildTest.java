package dev.novara.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import dev.novara.protocol.OrderFlags;
import dev.novara.protocol.OrderType;
import dev.novara.protocol.StepBatch;
import dev.novara.simulator.FinalLog.Input;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Rule 2 of docs/cancel-on-disconnect.md for a sequencer that rebuilds its book. */
class DisconnectRebuildTest {
  private static final int TIMEOUT_MILLIS = 400;

  @Test
  void rebuildOfTheBookDoesNotRestartTheTimeout() {
    try (var scenario = new Scenario(1, Scenario.TWO_HOSTS)) {
      Cluster cluster = scenario.cluster;
      ClientService client = cluster.clients.getFirst();
      client.setOffering(false);
      client.restartWithOptions(
          options -> options.setCancelOnDisconnect(Duration.ofMillis(TIMEOUT_MILLIS), 0));
      long header = StepBatch.packHeader(0, OrderType.LIMIT, OrderFlags.SELL);
      scenario.applyRequest(
          new Input(header, 1_000_000, 0, StepBatch.packPriceQuantity(1000, 1_000_000_000)));
      client.disable();
      scenario.runMillis(TIMEOUT_MILLIS / 2);

      // The other clients' last steps on the first host do not become final.
      List<Host> leaderSide = List.of(client.getHost());
      cluster.setPartitioned(leaderSide, true);
      scenario.runMillis(2);
      moveLead(cluster, 1);
      scenario.reconnect(leaderSide);
      moveLead(cluster, 0);
      cluster.waitUntil(
          "the book is rebuilt before the cancel",
          () ->
              scenario.getCount(Coverage.Event.BOOK_REBUILDS) > 0
                  && cluster.finalLog.countOpenOrders(0) > 0);
      scenario.runMillis(TIMEOUT_MILLIS * 5 / 8);

      assertThat(cluster.finalLog.countOpenOrders(0)).isZero();
    }
  }

  private static void moveLead(Cluster cluster, int hostIndex) {
    cluster.clients.stream()
        .skip(1)
        .forEach(client -> client.moveTo(cluster.laneHosts.get(hostIndex)));
    cluster.waitUntil("the lead has moved", cluster.sequencers.get(hostIndex)::isServing);
  }
}

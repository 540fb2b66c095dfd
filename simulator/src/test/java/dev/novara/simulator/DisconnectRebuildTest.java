package dev.novara.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import dev.novara.protocol.OrderFlags;
import dev.novara.protocol.OrderType;
import dev.novara.protocol.StepBatch;
import dev.novara.simulator.FinalLog.Input;
import java.time.Duration;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

/** Rules 2 and 4 of docs/cancel-on-disconnect.md for a sequencer that rebuilds its book. */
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

  @Test
  void bookThatIsLoadedAtACancelDoesNotRepeatIt() {
    try (var scenario = new Scenario(1, Scenario.ONE_HOST, 1)) {
      Cluster cluster = scenario.cluster;
      ClientService client = cluster.clients.getFirst();
      scenario.setOffering(false);
      client.restartWithOptions(
          options -> options.setCancelOnDisconnect(Duration.ofMillis(TIMEOUT_MILLIS), 0));
      long header = StepBatch.packHeader(0, OrderType.LIMIT, OrderFlags.SELL);
      for (int id = 1_000_000; id < 1_000_200; id++) {
        scenario.applyRequest(new Input(header, id, 0, StepBatch.packPriceQuantity(1000, 1)));
      }
      SequencerService active = scenario.getActive();
      SequencerService standby = scenario.getStandby();
      standby.disable();
      client.disable();
      cluster
          .environment
          .scheduler()
          .runUntil(active::hasPendingStep, 2L * TIMEOUT_MILLIS * Profile.MILLISECOND);
      active.requestHandover();
      active.getProposer().retire();
      scenario.runMillis(100);
      active.disable();
      cluster.waitUntil(
          "the log ends with the cancel",
          () ->
              StepBatch.unpackType(
                      cluster.finalLog.getStep(cluster.finalLog.getLastStep()).input().header())
                  == OrderType.DISCONNECT_CANCEL);

      standby.enable();
      scenario.runMillis(2 * TIMEOUT_MILLIS);

      assertThat(
              LongStream.rangeClosed(1, cluster.finalLog.getLastStep())
                  .map(
                      step -> StepBatch.unpackType(cluster.finalLog.getStep(step).input().header()))
                  .filter(type -> type == OrderType.DISCONNECT_CANCEL)
                  .count())
          .isOne();
    }
  }

  private static void moveLead(Cluster cluster, int hostIndex) {
    cluster.clients.stream()
        .skip(1)
        .forEach(client -> client.moveTo(cluster.laneHosts.get(hostIndex)));
    cluster.waitUntil("the lead has moved", cluster.sequencers.get(hostIndex)::isServing);
  }
}

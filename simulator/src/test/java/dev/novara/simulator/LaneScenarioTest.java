package dev.novara.simulator;

import static dev.novara.simulator.Profile.MILLISECOND;
import static org.assertj.core.api.Assertions.assertThat;

import dev.novara.client.OfferResult;
import dev.novara.simulator.FinalLog.Result;
import java.util.List;
import java.util.function.LongUnaryOperator;
import org.junit.jupiter.api.Test;

class LaneScenarioTest {
  @Test
  void laneThatStopsReadingDelaysNoOtherAndLaterGetsEveryNotice() {
    try (var scenario = new Scenario(1, Scenario.ONE_HOST)) {
      scenario.runMillis(10);
      ClientService slowClient = scenario.cluster.clients.getFirst();
      slowClient.setPolling(false);
      scenario.runMillis(60);
      assertThat(slowClient.getLastOfferResult()).isEqualTo(OfferResult.RING_FULL);
      SequencerService active = scenario.getActive();
      assertThat(active.getCounter("lane_event_lag_steps", "lane", 0))
          .isGreaterThan(5 * active.getCounter("lane_event_lag_steps", "lane", 1));
      assertOtherLanesAreOnTime(scenario);

      scenario.getActive().kill();
      scenario.runMillis(20);
      slowClient.setPolling(true);

      scenario.checkPromises();
      assertThat(scenario.cluster.finalLog.getEvents(0)).isNotEmpty();
    }
  }

  @Test
  void requestsLeftInTheRingsAreNotAppliedByARestartedSequencer() {
    try (var scenario = new Scenario(1, List.of(0))) {
      Cluster cluster = scenario.cluster;
      ClientHistory clientHistory = scenario.getHistory(0);
      scenario.setOffering(false);
      scenario.runMillis(5);
      int sequence = clientHistory.getRequestCount();
      cluster.clients.getFirst().addScriptedRequest(clientHistory.getRequest(0));
      cluster.sequencers.forEach(Service::disable);
      cluster.guards.forEach(Service::disable);
      scenario.runMillis(5);
      assertThat(clientHistory.getRequestCount()).isEqualTo(sequence + 1);
      assertThat(clientHistory.getResponseCount()).isEqualTo(sequence);

      cluster.sequencers.forEach(Service::enable);
      cluster.waitUntil(
          "the request is answered", () -> clientHistory.getResponseCount() > sequence);

      assertThat(clientHistory.getResponse(sequence)).isEqualTo(Result.BUSY);
      cluster.guards.forEach(Service::enable);
      scenario.checkPromises();
    }
  }

  @Test
  void producerThatStopsInsideASlotExposesNoPartialOrder() {
    try (var scenario = new Scenario(1, Scenario.ONE_HOST)) {
      ClientService client = scenario.cluster.clients.getFirst();
      // Writing a slot is six stores, and the clock read before them is one access.
      for (int storeCount = 0; storeCount < 14; storeCount++) {
        SimulatedProcess process = client.getProcess();
        int weight =
            SimulatedProcess.WRITE_WEIGHT * (storeCount / 2) + SimulatedProcess.WRITE_WEIGHT / 2;
        boolean[] isArmed = {false};
        client.setTimestampFunction(
            nanos -> {
              isArmed[0] = true;
              process.preemptAfter(weight);
              return nanos;
            });
        assertThat(
                scenario
                    .cluster
                    .environment
                    .scheduler()
                    .runUntil(() -> isArmed[0] && process.isSuspended(), 100 * MILLISECOND))
            .isTrue();
        client.setTimestampFunction(LongUnaryOperator.identity());
        client.setPaused(true);
        scenario.runMillis(2);
        if (storeCount % 2 == 0) {
          client.kill();
        }
        client.setPaused(false);
        scenario.runMillis(4);
      }

      assertOtherLanesAreOnTime(scenario);
      scenario.checkPromises();
    }
  }

  @Test
  void zeroStaleAndFutureTimestampsCostOtherLanesNothing() {
    List<LongUnaryOperator> timestampFunctions =
        List.of(_ -> 0, nanos -> nanos - 120_000 * MILLISECOND, nanos -> nanos + 20 * MILLISECOND);
    try (var scenario = new Scenario(1, Scenario.ONE_HOST)) {
      scenario.runMillis(5);
      ClientService client = scenario.cluster.clients.getFirst();
      int epoch = scenario.getActive().getEpoch();
      int busyCount = scenario.getHistory(1).getBusyCount();
      int requestCount = scenario.getHistory(1).getRequestCount();
      for (LongUnaryOperator function : timestampFunctions) {
        client.setTimestampFunction(function);
        scenario.runMillis(30);
      }
      client.setTimestampFunction(LongUnaryOperator.identity());

      assertOtherLanesAreOnTime(scenario);
      assertThat(scenario.getHistory(1).getBusyCount() - busyCount)
          .isLessThan((scenario.getHistory(1).getRequestCount() - requestCount) / 5);
      scenario.checkPromises();
      assertThat(scenario.getActive().getEpoch()).isEqualTo(epoch);
    }
  }

  private static void assertOtherLanesAreOnTime(Scenario scenario) {
    scenario.streamHistories().skip(1).forEach(Scenario::assertIsOnTime);
  }
}

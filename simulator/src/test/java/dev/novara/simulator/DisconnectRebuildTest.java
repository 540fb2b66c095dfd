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
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Rules 2 to 4 of docs/cancel-on-disconnect.md for a sequencer that rebuilds its book. */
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
  void cancelThatARebuildDiscardsDoesNotRestartTheTimeout() {
    try (var scenario = new Scenario(1, Scenario.ONE_HOST)) {
      Cluster cluster = scenario.cluster;
      restOrderAndDisconnect(scenario);
      // The next client does not name the firm, so the session record keeps no decision for it.
      ClientService client = cluster.clients.getFirst();
      client.enable();
      client.restartWithOptions(options -> options);
      SequencerService active = scenario.getActive();
      SequencerService standby = scenario.getStandby();
      standby.disable();
      scenario.runMillis(TIMEOUT_MILLIS - 1);

      // The cancel reaches no replica, and the standby starts too late to have measured the
      // silence.
      long lastStep = active.getAppliedStep();
      cluster.replicas.forEach(replica -> replica.setPaused(true));
      cluster.waitUntil("the cancel is applied", () -> active.getAppliedStep() == lastStep + 2);
      scenario.runMillis(2);
      active.setPaused(true);
      cluster.replicas.forEach(Service::kill);
      cluster.replicas.forEach(replica -> replica.setPaused(false));
      standby.enable();
      cluster.waitUntil("the standby leads", standby::isServing);
      active.setPaused(false);
      cluster.waitUntil(
          "the book is rebuilt", () -> scenario.getCount(Coverage.Event.BOOK_REBUILDS) > 0);
      scenario.runMillis(10);
      assertThat(cluster.finalLog.countOpenOrders(0)).as("orders before the failover").isPositive();

      standby.disable();
      scenario.runMillis(TIMEOUT_MILLIS / 4);

      assertThat(cluster.finalLog.countOpenOrders(0)).as("resting orders").isZero();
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

  @Test
  void standbyCountsFromASessionThatItsSnapshotCovers() {
    try (var scenario = new Scenario(1, Scenario.TWO_HOSTS, 1)) {
      Cluster cluster = scenario.cluster;
      restOrderAndDisconnect(scenario);
      scenario.runMillis(TIMEOUT_MILLIS * 3 / 4);

      // A revoked step of another lane makes the first host's sequencer rebuild its book.
      List<Host> firstSide = List.of(cluster.laneHosts.getFirst().getHost());
      cluster.setPartitioned(firstSide, true);
      applyStepOfAnotherFirm(scenario);
      moveLead(cluster, 1);
      runShortSessionOnSecondHost(scenario);
      scenario.reconnect(firstSide);

      assertFirstHostCountsFromTheSession(scenario);
    }
  }

  @Test
  void snapshotWithoutNewStepsDoesNotRestartTheTimeout() {
    assertSnapshotDoesNotRestartTheTimeout(false);
  }

  @Test
  void snapshotWithNewStepsOfOtherFirmsDoesNotRestartTheTimeout() {
    assertSnapshotDoesNotRestartTheTimeout(true);
  }

  private static void assertSnapshotDoesNotRestartTheTimeout(boolean hasNewSteps) {
    try (var scenario = new Scenario(1, Scenario.TWO_HOSTS, 1)) {
      Cluster cluster = scenario.cluster;
      restOrderAndDisconnect(scenario);
      scenario.runMillis(TIMEOUT_MILLIS / 2);

      List<Host> firstSide = List.of(cluster.laneHosts.getFirst().getHost());
      cluster.setPartitioned(firstSide, true);
      applyStepOfAnotherFirm(scenario);
      cluster.waitUntil("the lead has moved", cluster.sequencers.get(1)::isServing);
      if (hasNewSteps) {
        moveLead(cluster, 1);
        scenario.runMillis(10);
      }
      scenario.reconnect(firstSide);
      failOverToFirstHost(scenario);
      scenario.runMillis(TIMEOUT_MILLIS * 5 / 8);

      assertThat(cluster.finalLog.countOpenOrders(0)).as("resting orders").isZero();
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void standbyCountsFromASessionAtOrBelowTheStepOfARevokedOne(boolean isBelow) {
    try (var scenario = new Scenario(1, Scenario.TWO_HOSTS)) {
      Cluster cluster = scenario.cluster;
      ClientService client = cluster.clients.getFirst();
      SequencerService sequencer = cluster.sequencers.getFirst();
      restOrderAndDisconnect(scenario);
      scenario.runMillis(20);

      List<Host> firstSide = List.of(client.getHost());
      cluster.setPartitioned(firstSide, true);
      // Each client that moves to the second host will first log one probe.
      for (int count = 0; count < cluster.clients.size() + (isBelow ? 1 : 0); count++) {
        applyStepOfAnotherFirm(scenario);
      }
      long revokedStep = sequencer.getAppliedStep() + 1;
      client.enable();
      cluster.waitUntil("the firm is registered", () -> sequencer.getAppliedStep() >= revokedStep);
      client.disable();
      moveLead(cluster, 1);
      scenario.reconnect(firstSide);
      scenario.runMillis(TIMEOUT_MILLIS / 2);

      cluster.setPartitioned(firstSide, true);
      runShortSessionOnSecondHost(scenario);
      assertThat(cluster.finalLog.getLastStep()).isEqualTo(revokedStep - (isBelow ? 1 : 0));
      scenario.reconnect(firstSide);

      assertFirstHostCountsFromTheSession(scenario);
    }
  }

  private static void restOrderAndDisconnect(Scenario scenario) {
    ClientService client = scenario.cluster.clients.getFirst();
    scenario.setOffering(false);
    client.restartWithOptions(
        options -> options.setCancelOnDisconnect(Duration.ofMillis(TIMEOUT_MILLIS), 0));
    long header = StepBatch.packHeader(0, OrderType.LIMIT, OrderFlags.SELL);
    scenario.applyRequest(new Input(header, 1_000_000, 0, StepBatch.packPriceQuantity(1000, 1)));
    scenario.runMillis(5);
    client.disable();
  }

  private static void applyStepOfAnotherFirm(Scenario scenario) {
    scenario.applyRequest(
        new Input(StepBatch.packHeader(1, OrderType.MASS_CANCEL, 0), 1_000_000, 0, 0));
  }

  private static void runShortSessionOnSecondHost(Scenario scenario) {
    ClientService client = scenario.cluster.clients.getFirst();
    client.moveTo(scenario.cluster.laneHosts.get(1));
    client.enable();
    scenario.runMillis(1);
    scenario.cluster.waitUntil("the client is connected", client::isConnected);
    client.disable();
    scenario.runMillis(10);
  }

  private static void failOverToFirstHost(Scenario scenario) {
    scenario.runMillis(10);
    assertThat(scenario.getCount(Coverage.Event.BOOK_REBUILDS)).isPositive();
    scenario.cluster.cutPower(scenario.cluster.laneHosts.get(1).getHost());
  }

  private static void assertFirstHostCountsFromTheSession(Scenario scenario) {
    FinalLog log = scenario.cluster.finalLog;
    failOverToFirstHost(scenario);
    scenario.runMillis(TIMEOUT_MILLIS - 20);
    assertThat(scenario.getActive()).isSameAs(scenario.cluster.sequencers.getFirst());
    assertThat(log.countOpenOrders(0)).as("orders within the timeout").isPositive();
    scenario.runMillis(TIMEOUT_MILLIS / 8);
    assertThat(log.countOpenOrders(0)).as("orders after the timeout").isZero();
  }

  private static void moveLead(Cluster cluster, int hostIndex) {
    cluster.clients.stream()
        .skip(1)
        .forEach(client -> client.moveTo(cluster.laneHosts.get(hostIndex)));
    cluster.waitUntil("the lead has moved", cluster.sequencers.get(hostIndex)::isServing);
  }
}

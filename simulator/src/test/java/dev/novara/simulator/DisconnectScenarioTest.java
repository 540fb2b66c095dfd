package dev.novara.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import dev.novara.client.LaneClientOptions;
import dev.novara.client.OfferResult;
import dev.novara.protocol.ExpectedToFail;
import dev.novara.protocol.OrderFlags;
import dev.novara.protocol.OrderType;
import dev.novara.protocol.ResultCode;
import dev.novara.protocol.StepBatch;
import dev.novara.simulator.FinalLog.Input;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.UnaryOperator;
import java.util.stream.LongStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * The rules of docs/cancel-on-disconnect.md on two hosts. Firm 0 starts unregistered and without
 * orders on the first host, which leads. The clients of the other lanes keep sending, so the lead
 * follows them.
 */
class DisconnectScenarioTest {
  private static final int TIMEOUT_MILLIS = 60;

  /** The time that the reports of another host may add to the timeout. */
  private static final int MAX_EXTRA_MILLIS = 30;

  private enum Action {
    MOVE_LEAD,
    MOVE_CLIENT,
    RESTART_SEQUENCER,
    STALL_BRIEFLY,
    CHANGE_REGISTRATION,
    ABANDON_OPPOSITE_REQUEST,
    STALL_SEND_AND_CRASH,
    LOSE_CLIENT_HOST
  }

  private final Scenario scenario = new Scenario(1, Scenario.TWO_HOSTS);
  private final Cluster cluster = scenario.cluster;
  private final ClientService client = cluster.clients.getFirst();

  /** Above the ids that the clients draw. */
  private long lastOrderId = 1_000_000;

  @BeforeEach
  void removeDrawnOrders() {
    client.setOffering(false);
    scenario.runMillis(5);
    scenario.applyRequest(
        new Input(StepBatch.packHeader(0, OrderType.MASS_CANCEL, 0), ++lastOrderId, 0, 0));
    scenario.runMillis(5);
  }

  @AfterEach
  void closeScenario() {
    scenario.close();
  }

  @Test
  void clientThatPollsOnAStandbysHostKeepsItsOrdersUntilItStops() {
    registerAndRestOrder();
    moveLead(1);

    scenario.runMillis(3 * TIMEOUT_MILLIS);
    assertThat(countOrders()).isOne();

    client.disable();
    assertCancelFollowsTimeout();
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 10, 20})
  void standbyThatResumesNeitherRestartsNorShortensTheTimeout(int pollMillis) {
    registerAndRestOrder();
    moveLead(1);
    scenario.runMillis(20);
    SequencerService standby = cluster.sequencers.getFirst();
    standby.setPaused(true);
    scenario.runMillis(pollMillis);

    client.disable();
    scenario.runMillis(TIMEOUT_MILLIS * 3 / 4);
    standby.setPaused(false);

    scenario.runMillis(TIMEOUT_MILLIS / 4);
    assertThat(countOrders()).as("orders within the timeout").isOne();
    scenario.runMillis(MAX_EXTRA_MILLIS);
    assertThat(countOrders()).as("orders after the timeout").isZero();
  }

  @Test
  void reportsThatAPausedReplicaRelaysLateDoNotRestartTheTimeout() {
    registerAndRestOrder();
    moveLead(1);
    scenario.runMillis(20);
    scenario.getReplica(4).setPaused(true);
    scenario.runMillis(10);

    client.disable();
    scenario.runMillis(TIMEOUT_MILLIS * 3 / 4);
    scenario.getReplica(4).setPaused(false);

    scenario.runMillis(TIMEOUT_MILLIS / 4);
    assertThat(countOrders()).as("orders within the timeout").isOne();
    scenario.runMillis(MAX_EXTRA_MILLIS);
    assertThat(countOrders()).as("orders after the timeout").isZero();
  }

  @Test
  void silenceOnAHostThatTheClientLeftDoesNotCount() {
    registerAndRestOrder();
    moveLead(1);
    client.moveTo(cluster.laneHosts.get(1));
    scenario.runMillis(2 * TIMEOUT_MILLIS);

    cluster.cutPower(client.getHost());
    moveOtherClients(0);

    assertCancelFollowsTimeout();
  }

  @Test
  void failoverDoesNotRestartTheTimeout() {
    registerAndRestOrder();
    client.disable();
    scenario.runMillis(TIMEOUT_MILLIS * 3 / 4);

    cluster.cutPower(client.getHost());
    moveOtherClients(1);
    scenario.runMillis(TIMEOUT_MILLIS / 4 + MAX_EXTRA_MILLIS + 10);

    assertThat(countOrders()).isZero();
  }

  @Test
  @ExpectedToFail(
      value = "no file records the last poll, so a new process measures from its start",
      failure = "resting orders after the timeout")
  void restartOfAllSequencersDoesNotRestartTheTimeout() {
    registerAndRestOrder();
    client.disable();
    cluster.sequencers.forEach(Service::disable);
    scenario.runMillis(2 * TIMEOUT_MILLIS);

    cluster.sequencers.forEach(Service::enable);
    long restartStep = cluster.finalLog.getLastStep();
    cluster.waitUntil("a step is final", () -> cluster.finalLog.getLastStep() > restartStep);
    scenario.runMillis(TIMEOUT_MILLIS / 4);

    assertThat(countOrders()).as("resting orders after the timeout").isZero();
  }

  @Test
  void standbyDoesNotCountWhileItIsCutOff() {
    registerAndRestOrder();
    List<Host> standbySide = List.of(cluster.laneHosts.get(1).getHost());
    cluster.setPartitioned(standbySide, true);
    scenario.runMillis(2 * TIMEOUT_MILLIS);

    cluster.cutPower(client.getHost());
    moveOtherClients(1);
    scenario.reconnect(standbySide);

    scenario.runMillis(TIMEOUT_MILLIS * 3 / 4);
    assertThat(scenario.getActive()).isSameAs(cluster.sequencers.get(1));
    assertThat(countOrders()).isOne();
    cluster.waitUntil("the order is canceled", () -> countOrders() == 0);
  }

  @Test
  void standbyThatMissedASessionCountsFromIt() {
    registerAndRestOrder();
    client.disable();
    scenario.runMillis(TIMEOUT_MILLIS * 3 / 4);
    List<Host> standbySide = List.of(cluster.laneHosts.get(1).getHost());
    cluster.setPartitioned(standbySide, true);
    client.enable();
    scenario.runMillis(1);
    cluster.waitUntil("the client is connected", client::isConnected);
    client.disable();
    scenario.runMillis(10);
    scenario.reconnect(standbySide);
    scenario.runMillis(10);

    cluster.cutPower(client.getHost());
    moveOtherClients(1);

    scenario.runMillis(TIMEOUT_MILLIS - 20);
    assertThat(scenario.getActive()).isSameAs(cluster.sequencers.get(1));
    assertThat(countOrders()).as("orders within the timeout").isOne();
    cluster.waitUntil("the order is canceled", () -> countOrders() == 0);
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void cutOffSequencerConfirmsNoRequestThatEqualsItsOwnLog(boolean isEnabled) {
    restOrderOnHost(0, isEnabled);
    scenario.waitForFinalResults();
    List<Host> clientSide = List.of(client.getHost());
    cluster.setPartitioned(clientSide, true);

    client.restartWithOptions(isEnabled ? this::enableCancel : this::disableCancel);

    for (int millis = 0; millis < TIMEOUT_MILLIS / 2; millis++) {
      scenario.runMillis(1);
      assertThat(client.isConnected()).as("connected after %d ms", millis).isFalse();
    }
    scenario.reconnect(clientSide);
    cluster.waitUntil("the client is connected", client::isConnected);
  }

  @Test
  void abandonedRegistrationOnAStandbysHostIsNeverLogged() {
    abandonRequestOnSecondHost(this::enableCancel);
    client.restartWithOptions(this::disableCancel);
    restOrder();
    client.disable();

    moveLead(1);
    scenario.runMillis(2 * TIMEOUT_MILLIS);

    assertThat(countOrders()).isOne();
  }

  @Test
  void abandonedDisableRequestDoesNotEndANewerRegistration() {
    abandonRequestOnSecondHost(this::disableCancel);
    registerAndRestOrder();

    cluster.cutPower(client.getHost());
    moveOtherClients(1);

    assertCancelFollowsTimeout();
  }

  @Test
  void restartedSequencerDoesNotTakeAnOldHeartbeatForAClient() {
    registerAndRestOrder();
    moveLead(1);
    client.moveTo(cluster.laneHosts.get(1));
    client.restartWithOptions(this::disableCancel);
    restOrder();
    client.disable();

    cluster.sequencers.getFirst().kill();
    moveLead(0);
    scenario.runMillis(2 * TIMEOUT_MILLIS);

    assertThat(countOrders()).isEqualTo(2);
  }

  @Test
  void orderOfAStalledClientDoesNotOutliveItsCancel() {
    registerAndRestOrder();
    client.setPolling(false);
    assertCancelFollowsTimeout();

    client.addScriptedRequest(createOrder());
    scenario.runMillis(5);
    client.disable();
    scenario.runMillis(TIMEOUT_MILLIS + MAX_EXTRA_MILLIS);

    assertThat(countOrders()).isZero();
  }

  @Test
  void stalledClientThatResumesIsRegisteredAgain() {
    registerAndRestOrder();
    client.setPolling(false);
    assertCancelFollowsTimeout();

    client.setPolling(true);
    restOrder();
    client.disable();

    assertCancelFollowsTimeout();
  }

  @Test
  void cancelThatIsDueDuringADiskStallFollowsItAlthoughTheClientHasResumed() {
    stallClientsWhileDisksStall();

    endDiskStall();

    assertThat(countOrders()).isZero();
    restOrder();
    scenario.runMillis(2 * TIMEOUT_MILLIS);
    assertThat(countOrders()).isOne();
    scenario.checkPromises();
  }

  @Test
  void cancelThatIsDueDuringADiskStallSurvivesAFailoverAfterTheClientHasResumed() {
    stallClientsWhileDisksStall();

    scenario.getActive().kill();
    endDiskStall();

    assertThat(countOrders()).as("resting orders").isZero();
  }

  @Test
  void cancelThatAnotherHostHasLoggedIsNotRepeatedAfterTheReturnOfTheLead() {
    stallClientsWhileDisksStall();
    SequencerService first = scenario.getActive();
    first.disable();
    cluster.replicas.forEach(replica -> replica.setExtraFlushNanos(0));
    client.moveTo(cluster.laneHosts.get(1));
    moveLead(1);
    restOrderOnHost(1, true);
    int orderCount = countOrders();

    client.moveTo(cluster.laneHosts.get(0));
    first.enable();
    moveLead(0);
    scenario.runMillis(3 * TIMEOUT_MILLIS);

    assertThat(countOrders()).isEqualTo(orderCount).isPositive();
  }

  /** The second sequencer starts after the client has moved, and so has seen no silence. */
  @Test
  void decisionOfAStoppedHostDoesNotApplyToASessionThatARestartedSequencerHasConfirmed() {
    stallClientsWhileDisksStall();
    cluster.sequencers.forEach(Service::disable);
    cluster.replicas.forEach(replica -> replica.setExtraFlushNanos(0));
    client.moveTo(cluster.laneHosts.get(1));
    moveOtherClients(1);
    scenario.runMillis(20);
    cluster.sequencers.get(1).enable();
    moveLead(1);
    restOrder();
    int orderCount = countOrders();

    cluster.sequencers.get(1).disable();
    client.moveTo(cluster.laneHosts.get(0));
    scenario.runMillis(20);
    cluster.sequencers.get(0).enable();
    moveLead(0);
    scenario.runMillis(3 * TIMEOUT_MILLIS);

    assertThat(countOrders()).as("resting orders").isEqualTo(orderCount).isPositive();
  }

  /** The cancel of firm 1 is due first, and so waits in the round thread. Both clients resume. */
  private void stallClientsWhileDisksStall() {
    ClientService otherClient = cluster.clients.get(1);
    otherClient.restartWithOptions(
        options -> options.setCancelOnDisconnect(Duration.ofMillis(TIMEOUT_MILLIS / 2), 1));
    registerAndRestOrder();
    scenario.waitForFinalResults();
    scenario
        .getReplicas(0, 1, 2)
        .forEach(replica -> replica.setExtraFlushNanos(3L * TIMEOUT_MILLIS * Profile.MILLISECOND));
    scenario.runMillis(TIMEOUT_MILLIS / 4);
    List.of(client, otherClient).forEach(each -> each.setPolling(false));
    scenario.runMillis(TIMEOUT_MILLIS + MAX_EXTRA_MILLIS);
    List.of(client, otherClient).forEach(each -> each.setPolling(true));
    scenario.runMillis(TIMEOUT_MILLIS / 4);
  }

  private void endDiskStall() {
    cluster.replicas.forEach(replica -> replica.setExtraFlushNanos(0));
    scenario.runMillis(3 * TIMEOUT_MILLIS);
  }

  @Test
  void noOrderIsAppliedUntilARegistrationThatAnotherHostEndedIsLoggedAgain() {
    registerAndRestOrder();
    List<Host> clientSide = List.of(client.getHost());
    moveOtherClients(1);
    cluster.setPartitioned(clientSide, true);
    cluster.waitUntil("the order is canceled", () -> countOrders() == 0);
    scenario.reconnect(clientSide);
    scenario.runMillis(TIMEOUT_MILLIS);
    moveOtherClients(0);
    client.setPolling(false);
    moveLead(0);

    client.addScriptedRequest(createOrder());
    scenario.runMillis(5);
    assertThat(client.getLastOfferResult()).isEqualTo(OfferResult.ENQUEUED);
    client.disable();
    scenario.runMillis(TIMEOUT_MILLIS + MAX_EXTRA_MILLIS);

    assertThat(countOrders()).isZero();
  }

  @Test
  void cancelOfAnEndedSessionIsNotRepeatedForALaterOne() {
    registerAndRestOrder();
    client.disable();
    assertCancelFollowsTimeout();

    moveLead(1);
    client.moveTo(cluster.laneHosts.get(1));
    client.enable();
    client.restartWithOptions(UnaryOperator.identity());
    restOrder();
    scenario.runMillis(2 * TIMEOUT_MILLIS);

    assertThat(countOrders()).isOne();
  }

  @Test
  void handoverDuringACancelDoesNotRepeatIt() {
    scenario.setOffering(false);
    registerAndRestOrder();
    for (int count = 0; count < 40; count++) {
      scenario.applyRequest(createOrder());
    }
    SequencerService active = scenario.getActive();
    client.disable();
    assertThat(
            cluster
                .environment
                .scheduler()
                .runUntil(active::hasPendingStep, 2L * TIMEOUT_MILLIS * Profile.MILLISECOND))
        .isTrue();

    // The cancel must not end before the replication thread has requested the stop.
    active.setRoundStalled(true);
    active.requestHandover();
    cluster.runFor(2 * SimulatedProcess.POLLING_NANOS);
    active.setRoundStalled(false);
    scenario.runMillis(3 * TIMEOUT_MILLIS);

    List<Long> cancelSteps =
        LongStream.rangeClosed(1, cluster.finalLog.getLastStep())
            .filter(step -> getStepType(step) == OrderType.DISCONNECT_CANCEL)
            .boxed()
            .toList();
    assertThat(cancelSteps).hasSize(1);
    long cancelStep = cancelSteps.getFirst();
    assertThat(getStepType(cancelStep + 1)).isEqualTo(OrderType.CONTROL);
    assertThat(cluster.finalLog.getStep(cancelStep + 1).result().epoch())
        .isGreaterThan(cluster.finalLog.getStep(cancelStep).result().epoch());
  }

  /**
   * Returns whether the restarted client is told that its order rests, and not that it got BUSY.
   */
  private boolean isAnsweredAsResting(int sequence) {
    ClientHistory history = client.getHistory();
    cluster.waitUntil("the order is answered", () -> history.getResponseCount() > sequence);
    int code = history.getResponse(sequence).code();
    assertThat(code).as("the order's result").isIn((int) ResultCode.RESTING, 0);
    return code != 0;
  }

  private int getStepType(long step) {
    return StepBatch.unpackType(cluster.finalLog.getStep(step).input().header());
  }

  /** Compares the firm's orders with a model after each of a drawn series of faults and moves. */
  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3, 4, 5, 6, 7, 8})
  void drawnFaultsCancelExactlyTheOrdersOfADisconnectedFirm(long seed) {
    var random = new SplittableRandom(seed);
    boolean isEnabled = true;
    int leadIndex = 0;
    registerAndRestOrder();
    int expectedCount = 1;
    List<Action> actions = new ArrayList<>();
    while (actions.size() < 15) {
      actions.add(Action.values()[random.nextInt(Action.values().length)]);
      int hostIndex = random.nextInt(2);
      switch (actions.getLast()) {
        case MOVE_LEAD -> leadIndex = hostIndex;
        case MOVE_CLIENT -> client.moveTo(cluster.laneHosts.get(hostIndex));
        case RESTART_SEQUENCER -> cluster.sequencers.get(hostIndex).kill();
        case STALL_BRIEFLY -> {
          client.setPolling(false);
          scenario.runMillis(TIMEOUT_MILLIS * 3 / 4);
          client.setPolling(true);
        }
        case CHANGE_REGISTRATION -> {
          isEnabled = !isEnabled;
          restOrderOnHost(leadIndex, isEnabled);
          expectedCount++;
        }
        case ABANDON_OPPOSITE_REQUEST -> {
          client.moveTo(cluster.laneHosts.get(1 - leadIndex));
          client.restartWithOptions(isEnabled ? this::disableCancel : this::enableCancel);
          scenario.runMillis(10);
          restOrderOnHost(leadIndex, isEnabled);
          expectedCount++;
        }
        case STALL_SEND_AND_CRASH -> {
          restOrderOnHost(leadIndex, isEnabled);
          client.setPolling(false);
          scenario.runMillis(TIMEOUT_MILLIS + MAX_EXTRA_MILLIS);
          int sequence = client.getHistory().getRequestCount();
          client.addScriptedRequest(createOrder());
          scenario.runMillis(5);
          client.kill();
          client.setPolling(true);
          if (isEnabled) {
            assertThat(countOrders()).as("orders at the crash after %s", actions).isZero();
            client.discardScriptedRequests();
            expectedCount = 0;
          } else {
            // The last order is sent only once, so it can end as BUSY.
            expectedCount += isAnsweredAsResting(sequence) ? 2 : 1;
          }
        }
        case LOSE_CLIENT_HOST -> {
          leadIndex = client.getHost() == cluster.laneHosts.getFirst().getHost() ? 1 : 0;
          moveOtherClients(leadIndex);
          cluster.cutPower(client.getHost());
          scenario.runMillis(TIMEOUT_MILLIS + MAX_EXTRA_MILLIS + 10);
          cluster.restorePower(client.getHost());
          expectedCount = isEnabled ? 0 : expectedCount;
        }
      }
      moveLead(leadIndex);
      scenario.runMillis(random.nextInt(10, 2 * TIMEOUT_MILLIS));
      assertThat(countOrders()).as("orders after %s", actions).isEqualTo(expectedCount);
    }
    scenario.checkPromises();
  }

  private void restOrderOnHost(int hostIndex, boolean isEnabled) {
    client.moveTo(cluster.laneHosts.get(hostIndex));
    client.restartWithOptions(isEnabled ? this::enableCancel : this::disableCancel);
    restOrder();
  }

  private LaneClientOptions enableCancel(LaneClientOptions options) {
    return options.setCancelOnDisconnect(Duration.ofMillis(TIMEOUT_MILLIS), 0);
  }

  private LaneClientOptions disableCancel(LaneClientOptions options) {
    return options.disableCancelOnDisconnect(0);
  }

  /** Runs a client with {@code options} on the standby's host, kills it, and returns. */
  private void abandonRequestOnSecondHost(UnaryOperator<LaneClientOptions> options) {
    client.moveTo(cluster.laneHosts.get(1));
    client.restartWithOptions(options);
    scenario.runMillis(10);
    client.moveTo(cluster.laneHosts.getFirst());
  }

  private void assertCancelFollowsTimeout() {
    int orderCount = countOrders();
    scenario.runMillis(TIMEOUT_MILLIS);
    assertThat(countOrders()).as("orders within the timeout").isPositive().isEqualTo(orderCount);
    scenario.runMillis(MAX_EXTRA_MILLIS);
    assertThat(countOrders()).as("orders after the timeout").isZero();
  }

  private void registerAndRestOrder() {
    client.restartWithOptions(this::enableCancel);
    restOrder();
  }

  /** The other firms' drawn orders can fill the book, so BOOK_FULL is retried like BUSY. */
  private void restOrder() {
    int orderCount = countOrders();
    int code = scenario.applyRequest(createOrder());
    for (int retryCount = 0; code == ResultCode.BOOK_FULL && retryCount < 100; retryCount++) {
      code = scenario.applyRequest(createOrder());
    }
    assertThat(code).isEqualTo(ResultCode.RESTING);
    cluster.waitUntil("the order is final", () -> countOrders() == orderCount + 1);
    scenario.runMillis(2);
  }

  private void moveLead(int hostIndex) {
    moveOtherClients(hostIndex);
    SequencerService sequencer = cluster.sequencers.get(hostIndex);
    cluster.waitUntil("the lead has moved", sequencer::isServing);
    scenario.runMillis(5);
  }

  private void moveOtherClients(int hostIndex) {
    cluster.clients.stream()
        .skip(1)
        .forEach(other -> other.moveTo(cluster.laneHosts.get(hostIndex)));
  }

  private int countOrders() {
    return cluster.finalLog.countOpenOrders(0);
  }

  /** The price is above the drawn ones, so that only a drawn market order can fill it. */
  private Input createOrder() {
    return new Input(
        StepBatch.packHeader(0, OrderType.LIMIT, OrderFlags.SELL),
        ++lastOrderId,
        0,
        StepBatch.packPriceQuantity(1000, 1_000_000_000));
  }
}

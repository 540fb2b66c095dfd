package dev.novara.simulator;

import static dev.novara.simulator.Profile.MILLISECOND;
import static org.assertj.core.api.Assertions.assertThat;

import dev.novara.protocol.OrderType;
import dev.novara.protocol.StepBatch;
import dev.novara.protocol.ingress.IngressMessages;
import dev.novara.protocol.ingress.UnbindCause;
import dev.novara.simulator.FinalLog.Input;
import dev.novara.simulator.GatewayService.Bind;
import dev.novara.simulator.GatewayService.Bound;
import dev.novara.simulator.GatewayService.Close;
import dev.novara.simulator.GatewayService.Connection;
import dev.novara.simulator.GatewayService.Notice;
import dev.novara.simulator.GatewayService.Request;
import dev.novara.simulator.GatewayService.Response;
import dev.novara.simulator.GatewayService.TimedRequest;
import dev.novara.simulator.GatewayService.Unbound;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Two sequencer hosts and two gateways. Firms 2 and 5 are remote, and firm 2 has a timeout. */
class NetworkScenarioTest {
  private static final int FIRM = 2;
  private static final int OTHER_FIRM = 5;
  private static final long OTHER_CLIENT_ID = 1000;

  private final Cluster cluster =
      new Cluster(
          new Environment(
              new Scheduler(),
              new SplittableRandom(1),
              Profile.createSteady(Scenario.TWO_HOSTS, Scenario.NO_SNAPSHOTS, false, 1),
              new Coverage(),
              Boolean.getBoolean("novara.trace") ? System.out::println : null));
  private final RemoteTrading remote = new RemoteTrading(cluster, 1, RemoteTrading.TIMEOUT_NANOS);
  private final RemoteFirm firm = remote.firms.getFirst();

  NetworkScenarioTest() {
    cluster.clients.forEach(Service::disable);
    remote.waitForNewFinalResults();
    // No standby postpones an election after the start any more.
    cluster.runFor(100 * MILLISECOND);
  }

  @AfterEach
  void closeCluster() {
    cluster.close();
  }

  @Test
  void firmsTradeAgainSoonAfterTheLossOfTheLeadersHost() {
    cluster.cutPower(getActive().getHost());

    // A standby without clients would wait ten election timeouts.
    assertThat(measureNanos(this::waitForNewSessions))
        .isLessThan(7 * Profile.ELECTION_TIMEOUT_NANOS);
    checkNoOrderIsCanceled();
  }

  @Test
  void firmMovesToTheOtherGatewayAfterTheLossOfItsHost() {
    GatewayService lostGateway = firm.getGateway();
    cluster.cutPower(lostGateway.getHost());

    cluster.waitUntil(
        "the firm has moved", () -> firm.getGateway() != lostGateway && firm.isBound());
    checkNoOrderIsCanceled();
  }

  @Test
  void leaderThatReachesNoGatewayHandsOver() {
    SequencerService isolated = getActive();
    remote.gateways.forEach(gateway -> block(isolated, gateway));

    // A handover to a standby that is only preferred waits ten election timeouts.
    assertThat(
            measureNanos(() -> cluster.waitUntil("it has resigned", () -> !isolated.holdsEpoch())))
        .isLessThan(8 * Profile.ELECTION_TIMEOUT_NANOS);
    checkNoOrderIsCanceled();
  }

  @Test
  void restartsOfAllGatewaysCauseNoHandover() {
    int epoch = getActive().getEpoch();
    for (int count = 0; count < 4; count++) {
      remote.gateways.forEach(Service::disable);
      cluster.runFor((5 + 10 * count) * MILLISECOND);
      // The standby's attempts to connect then come at other times than the leader's.
      cluster.sequencers.stream().filter(other -> other != getActive()).forEach(Service::kill);
      cluster.runFor((300 + 10 * count) * MILLISECOND);
      remote.gateways.forEach(Service::enable);
      waitForNewSessions();
    }

    assertThat(getActive().getEpoch()).isEqualTo(epoch);
  }

  @Test
  void firmLeavesAGatewayThatIsCutOffTogetherWithTheLeader() {
    remote.drain();
    GatewayService isolated = firm.getGateway();
    cluster.setPartitioned(List.of(getActive().getHost(), isolated.getHost()), true);

    cluster.waitUntil("the firm has moved", () -> firm.getGateway() != isolated && firm.isBound());
    checkNoOrderIsCanceled();
  }

  @Test
  void leaderWithLaneClientsKeepsTheLeadWithoutAGateway() {
    SequencerService isolated = getActive();
    cluster.clients.forEach(Service::enable);
    new FinalCheck(cluster).waitForNewFinalResults();
    remote.gateways.forEach(gateway -> block(isolated, gateway));

    cluster.runFor(4 * RemoteTrading.TIMEOUT_NANOS);

    assertThat(getActive()).isSameAs(isolated);
    assertThat(remote.checkLog()).isZero();
  }

  @Test
  void standbyThatNeverReachedTheFirmsGatewayCancelsNothingAfterItsTakeover() {
    SequencerService active = getActive();
    cluster.sequencers.stream()
        .filter(other -> other != active)
        .forEach(other -> block(other, firm.getGateway()));
    cluster.runFor(3 * RemoteTrading.TIMEOUT_NANOS);

    cluster.cutPower(active.getHost());

    waitForNewSessions();
    checkNoOrderIsCanceled();
  }

  @Test
  void sequencerWithAStalledIngressThreadIsReplaced() {
    SequencerService stalled = getActive();
    stalled.setIngressStalled(true);

    waitForNewSessions();

    assertThat(getActive()).isNotSameAs(stalled);
    remote.checkLog();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void ordersOfASilentFirmAreCanceledAlsoWithoutAnyGateway(boolean isLeaderLost) {
    remote.gateways.forEach(gateway -> cluster.cutPower(gateway.getHost()));
    if (isLeaderLost) {
      cluster.cutPower(getActive().getHost());
    }

    cluster.waitUntil("the orders are canceled", () -> remote.checkLog() == 1);

    assertThat(cluster.finalLog.countOpenOrders(FIRM)).isZero();
  }

  @Test
  void bindInAPausedGatewayDoesNotReplaceALaterClient() {
    long timeoutNanos = firm.getTimeoutNanos();
    GatewayService paused = remote.gateways.getFirst();
    Connection connection = paused.connect(FIRM);
    long challenge = ((Unbound) exchange(connection, new Bind(1, 0, timeoutNanos))).challenge();
    // The first client ends before the pause, so the later one binds while the challenge is valid.
    firm.setPolling(false);
    firm.restart();
    cluster.runFor(MILLISECOND);
    paused.setPaused(true);
    connection.commands.add(new Bind(1, challenge, timeoutNanos));
    firm.setPolling(true);
    cluster.waitUntil("the later client is bound", firm::isBound);
    firm.setPolling(false);
    firm.restart();
    cluster.runFor(MILLISECOND);

    paused.setPaused(false);
    cluster.runFor(10 * MILLISECOND);

    remote.checkLog();
    assertThat(connection.notices).singleElement().isInstanceOf(Unbound.class);
  }

  @Test
  void firmGetsTheFillsThatPrecedeTheFinalityOfItsFence() {
    cluster.clients.forEach(Service::enable);
    cluster.replicas.forEach(replica -> replica.setExtraFlushNanos(MILLISECOND));
    for (int count = 0; count < 20; count++) {
      firm.restart();
      cluster.waitUntil("the firm is bound", firm::isBound);
      cluster.runFor(5 * MILLISECOND);
      remote.checkLog();
    }
  }

  @Test
  void firmThatReturnsJustAfterItsCancelGetsNoOrderInBeforeItsNextBind() {
    for (int count = 0; count < 12; count++) {
      // The order must precede the ingress thread's periodic check, so the phase varies.
      cluster.runFor(count * Profile.FINALITY_BOUND_NANOS / 12);
      int cancelCount = remote.checkLog();
      firm.setPolling(false);
      cluster.waitUntil("the orders are canceled", () -> remote.checkLog() > cancelCount);
      int bindCount = firm.getHistory().getBindCount();
      firm.setPolling(true);
      remote.waitForNewFinalResults();
      // isBound() stays true until the Unbound notice of the canceled session arrives.
      cluster.waitUntil(
          "the firm is bound again", () -> firm.getHistory().getBindCount() > bindCount);
    }
    remote.checkLog();
  }

  @Test
  void anotherClientIsRefusedWhileTheFirstIsConnected() {
    Connection connection = remote.gateways.getLast().connect(FIRM);

    assertThat(exchange(connection, new Bind(OTHER_CLIENT_ID, 0, 0)))
        .isEqualTo(new Unbound(UnbindCause.FIRM_IN_USE, 0));
    firm.setPolling(false);
    firm.restart();
    cluster.runFor(MILLISECOND);
    assertThat(bindOtherClient(connection)).isInstanceOf(Bound.class);
  }

  @Test
  void bindIsRefusedWithItsCause() {
    GatewayService gateway = remote.gateways.getFirst();

    assertThat(exchange(gateway.connect(8), new Bind(1, 0, 0)))
        .isEqualTo(new Unbound(UnbindCause.UNKNOWN_FIRM, 0));
    for (long timeoutNanos : new long[] {-1, Profile.FINALITY_BOUND_NANOS - 1}) {
      assertThat(exchange(gateway.connect(FIRM), new Bind(1, 0, timeoutNanos)))
          .isEqualTo(new Unbound(UnbindCause.INVALID_TIMEOUT, 0));
    }
  }

  @Test
  void floodCostsOnlyItsOwnSessionAndCannotNameAnotherFirm() {
    RemoteFirm replaced = remote.firms.getLast();
    replaced.setPolling(false);
    replaced.restart();
    cluster.runFor(MILLISECOND);
    Connection connection = firm.getGateway().connect(OTHER_FIRM);
    long token = ((Bound) bindOtherClient(connection)).token();
    var cancel = new Input(StepBatch.packHeader(FIRM, OrderType.CANCEL, 0), 1L << 40, 1, 0);
    int bindCount = firm.getHistory().getBindCount();

    exchange(connection, new Request(token, cancel, 0));
    Stream.generate(() -> new Request(token, cancel, 0))
        .limit(IngressMessages.MAX_OPEN_REQUESTS + 1)
        .forEach(connection.commands::add);
    cluster.runFor(10 * MILLISECOND);

    assertThat(connection.notices).contains(new Unbound(UnbindCause.TOO_MANY_REQUESTS, 0));
    assertThat(firm.getHistory().getBindCount()).isEqualTo(bindCount);
    connection.commands.add(new Close());
    firm.getHistory().checkLog();
  }

  @ParameterizedTest
  @ValueSource(ints = {10, 30})
  void requestThatWaitsForAPausedSequencerIsAppliedOnlyUntilItsDeadline(int pauseMillis) {
    remote.firms.forEach(each -> each.setPolling(false));
    remote.firms.forEach(RemoteFirm::restart);
    cluster.sequencers.stream().filter(other -> other != getActive()).forEach(Service::disable);
    cluster.runFor(5 * MILLISECOND);
    Connection connection = firm.getGateway().connect(OTHER_FIRM);
    long token = ((Bound) bindOtherClient(connection)).token();
    var cancel = new Input(StepBatch.packHeader(OTHER_FIRM, OrderType.CANCEL, 0), 1L << 40, 1, 0);
    SequencerService active = getActive();

    active.setPaused(true);
    connection.commands.add(new TimedRequest(token, cancel, 20 * MILLISECOND));
    cluster.runFor(pauseMillis * MILLISECOND);
    active.setPaused(false);
    cluster.waitUntil("the request is answered", () -> !connection.notices.isEmpty());

    assertThat(((Response) connection.notices.remove()).result() == 0)
        .as("is BUSY")
        .isEqualTo(pauseMillis > 20);
  }

  private Notice bindOtherClient(Connection connection) {
    long challenge = ((Unbound) exchange(connection, new Bind(OTHER_CLIENT_ID, 0, 0))).challenge();
    return exchange(connection, new Bind(OTHER_CLIENT_ID, challenge, 0));
  }

  private Notice exchange(Connection connection, GatewayService.Command command) {
    connection.notices.clear();
    connection.commands.add(command);
    cluster.waitUntil("the gateway answers", () -> !connection.notices.isEmpty());
    return connection.notices.remove();
  }

  private void waitForNewSessions() {
    int[] counts =
        remote.firms.stream().mapToInt(each -> each.getHistory().getBindCount()).toArray();
    for (int index = 0; index < counts.length; index++) {
      RemoteHistory history = remote.firms.get(index).getHistory();
      int count = counts[index];
      cluster.waitUntil("each firm is bound again", () -> history.getBindCount() > count);
    }
  }

  private void checkNoOrderIsCanceled() {
    cluster.runFor(2 * RemoteTrading.TIMEOUT_NANOS);
    remote.waitForNewFinalResults();
    remote.drain();
    assertThat(remote.checkLog()).isZero();
  }

  private long measureNanos(Runnable action) {
    long startNanos = cluster.environment.scheduler().getNowNanos();
    action.run();
    return cluster.environment.scheduler().getNowNanos() - startNanos;
  }

  private void block(SequencerService sequencer, GatewayService gateway) {
    cluster.network.setBlocked(sequencer.getHost(), gateway.getHost(), true);
    cluster.network.setBlocked(gateway.getHost(), sequencer.getHost(), true);
  }

  private SequencerService getActive() {
    return cluster.findActiveSequencer().orElseThrow();
  }
}

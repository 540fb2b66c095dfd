package dev.novara.simulator;

import static dev.novara.simulator.Profile.MILLISECOND;
import static org.assertj.core.api.Assertions.assertThat;

import dev.novara.protocol.ExpectedToFail;
import dev.novara.protocol.OrderType;
import dev.novara.protocol.StepBatch;
import dev.novara.protocol.ingress.BindMode;
import dev.novara.protocol.ingress.IngressTiming;
import dev.novara.protocol.ingress.UnbindCause;
import dev.novara.simulator.GatewayService.Bind;
import dev.novara.simulator.GatewayService.Bound;
import dev.novara.simulator.GatewayService.Close;
import dev.novara.simulator.GatewayService.Connection;
import dev.novara.simulator.GatewayService.Heartbeat;
import dev.novara.simulator.GatewayService.Notice;
import dev.novara.simulator.GatewayService.Unbound;
import java.util.SplittableRandom;
import java.util.stream.LongStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The binds and polls of one firm's programs at two gateways, and the time of its cancel. */
class NetworkRegistrationTest {
  private static final int FIRM = 2;
  private static final int MAX_BIND_COUNT = 1000;
  private static final long TIMEOUT_NANOS = 400 * MILLISECOND;
  private static final long INTERVAL_NANOS = Profile.FINALITY_BOUND_NANOS;
  private static final IngressTiming TIMING =
      new IngressTiming(1, Profile.FINALITY_BOUND_NANOS, Profile.ELECTION_TIMEOUT_NANOS);

  private final Cluster cluster =
      new Cluster(
          new Environment(
              new Scheduler(),
              new SplittableRandom(1),
              Profile.createSteady(Scenario.TWO_HOSTS, Scenario.NO_SNAPSHOTS, false, 1),
              new Coverage(),
              Boolean.getBoolean("novara.trace") ? System.out::println : null));
  private final RemoteTrading remote = new RemoteTrading(cluster, 1, 0);
  private final GatewayService firstGateway = remote.gateways.getFirst();
  private final GatewayService secondGateway = remote.gateways.getLast();

  private long pollNanos;
  private long checkedStep;
  private boolean isCanceled;

  NetworkRegistrationTest() {
    cluster.clients.forEach(Service::disable);
    remote.firms.forEach(firm -> firm.setPolling(false));
    cluster.runFor(100 * MILLISECOND);
  }

  @AfterEach
  void closeCluster() {
    cluster.close();
  }

  /** The timeouts range from 20 ms to 2 s, and the earlier program's up to 20,000 s. */
  @ParameterizedTest
  @MethodSource("listSeeds")
  void cancelIsNeitherEarlyNorLateAfterAProgramWithAnotherTimeout(long seed) {
    var random = new SplittableRandom(seed);
    long timeoutNanos = (long) (20 * MILLISECOND * Math.pow(10, random.nextDouble(2)));
    long earlierNanos = (long) (20 * MILLISECOND * Math.pow(10, random.nextDouble(6)));
    bindClient(secondGateway, 1, earlierNanos).commands.add(new Close());
    cluster.runFor(MILLISECOND);

    Connection connection =
        bindClient(random.nextBoolean() ? firstGateway : secondGateway, 2, timeoutNanos);
    pollFor(random.nextLong(timeoutNanos), timeoutNanos, connection);
    if (timeoutNanos > 200 * MILLISECOND && random.nextBoolean()) {
      failOver();
    }

    assertCancelFollowsTimeout(timeoutNanos);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void heartbeatsThatWaitedInAPausedGatewayDoNotRestartTheTimeout(boolean isRelayed) {
    Connection connection = bindClient(firstGateway, 1, TIMEOUT_NANOS);
    if (isRelayed) {
      block(getActive(), firstGateway);
    }
    pollFor(TIMEOUT_NANOS / 5, TIMEOUT_NANOS, connection);
    firstGateway.setPaused(true);
    connection.commands.add(new Heartbeat());

    cluster.runFor(TIMEOUT_NANOS / 2);
    firstGateway.setPaused(false);

    assertCancelFollowsTimeout(TIMEOUT_NANOS);
  }

  @Test
  void clientThatKeepsPollingAtAGatewayThatPausesOftenKeepsItsOrders() {
    Connection connection = bindClient(firstGateway, 1, TIMEOUT_NANOS);

    for (int count = 0; count < 20; count++) {
      firstGateway.setPaused(true);
      pollFor(TIMEOUT_NANOS / 5, TIMEOUT_NANOS, connection);
      firstGateway.setPaused(false);
      cluster.runFor(MILLISECOND);
    }

    assertThat(isCanceled()).isFalse();
  }

  @Test
  void clientThatKeepsPollingDuringTwoLongPausesOfItsOnlyGatewayKeepsItsOrders() {
    Connection connection = bindClient(firstGateway, 1, TIMEOUT_NANOS);

    for (int count = 0; count < 2; count++) {
      firstGateway.setPaused(true);
      pollFor(TIMEOUT_NANOS * 7 / 10, TIMEOUT_NANOS, connection);
      firstGateway.setPaused(false);
      cluster.runFor(MILLISECOND);
    }

    assertThat(isCanceled()).as("is canceled").isFalse();
  }

  @Test
  void cancelOfAClientThatEndsDuringAPauseOfItsOnlyGatewayFollowsItsLastPoll() {
    Connection connection = bindClient(firstGateway, 1, TIMEOUT_NANOS);
    firstGateway.setPaused(true);
    pollFor(TIMEOUT_NANOS * 3 / 10, TIMEOUT_NANOS, connection);

    cluster.runFor(TIMEOUT_NANOS * 4 / 10);
    firstGateway.setPaused(false);

    assertCancelFollowsTimeout(TIMEOUT_NANOS);
  }

  @Test
  void gatewayThatIsCutOffEndsItsSessionsLongBeforeTheLinkTimeout() {
    Connection connection = bindClient(firstGateway, 1, TIMEOUT_NANOS);

    cluster.sequencers.forEach(sequencer -> block(sequencer, firstGateway));
    pollFor(80 * MILLISECOND, TIMEOUT_NANOS, connection);

    assertThat(connection.notices).containsExactly(new Unbound(UnbindCause.NO_SEQUENCER, 0));
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void bindThatKeepsTheRegistrationRestartsTheTimeoutAtNoSequencer(boolean hasFailover) {
    bindClient(firstGateway, 1, TIMEOUT_NANOS).commands.add(new Close());
    cluster.runFor(TIMEOUT_NANOS / 2);

    assertThat(bindWriter(secondGateway.connect(FIRM), 2, BindMode.TAKE_OVER))
        .isInstanceOf(Bound.class);
    if (hasFailover) {
      cluster.runFor(10 * MILLISECOND);
      failOver();
    }

    assertCancelFollowsTimeout(TIMEOUT_NANOS);
  }

  @Test
  void changeOfTheTimeoutNeedsTheClientsOwnSession() {
    Connection connection = firstGateway.connect(FIRM);
    var refusal = new Unbound(UnbindCause.SESSION_ENDED, 0);
    assertThat(bindWriter(connection, 1, BindMode.CHANGE_TIMEOUT)).isEqualTo(refusal);
    assertThat(bindWriter(connection, 1, BindMode.IF_UNUSED)).isInstanceOf(Bound.class);

    assertThat(bindWriter(secondGateway.connect(FIRM), 2, BindMode.CHANGE_TIMEOUT))
        .isEqualTo(refusal);
    assertThat(bindWriter(connection, 1, BindMode.CHANGE_TIMEOUT)).isInstanceOf(Bound.class);
    failOver();

    assertThat(bindWriter(connection, 1, BindMode.CHANGE_TIMEOUT)).isEqualTo(refusal);
  }

  @ParameterizedTest
  @EnumSource(names = {"SET_TIMEOUT", "TAKE_OVER", "IF_UNUSED"})
  void clientKeepsItsFirmAcrossAFailoverUntilItCloses(BindMode mode) {
    Connection connection = bindClient(firstGateway, 1, 0);
    Connection other = secondGateway.connect(FIRM);

    for (int count = 0; count < 3; count++) {
      failOver();
      assertThat(bindWriter(other, 2, mode)).isEqualTo(new Unbound(UnbindCause.FIRM_IN_USE, 0));
    }
    connection.commands.add(new Close());
    cluster.runFor(MILLISECOND);

    assertThat(bindWriter(other, 2, mode)).isInstanceOf(Bound.class);
  }

  @Test
  void challengeOfOneClientEndsOnlyWithTheBindOfAnother() {
    Connection connection = firstGateway.connect(FIRM);
    Connection other = secondGateway.connect(FIRM);
    long challenge = waitForChallenge(connection, 1, 0);
    long otherChallenge = waitForChallenge(other, 2, 0);

    assertThat(exchange(connection, new Bind(1, challenge, 0))).isInstanceOf(Bound.class);
    connection.commands.add(new Close());
    cluster.runFor(MILLISECOND);

    assertThat(exchange(other, new Bind(2, otherChallenge, 0))).isInstanceOf(Unbound.class);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void clientKeepsItsFirmWhileItMovesFromAFailedGateway(boolean isPaused) {
    bindClient(firstGateway, 1, 0);
    failFirstGateway(isPaused);
    cluster.runFor(TIMING.getLeaderTimeoutNanos());

    assertThat(exchange(secondGateway.connect(FIRM), new Bind(2, 0, 0)))
        .as("the second client's bind")
        .isEqualTo(new Unbound(UnbindCause.FIRM_IN_USE, 0));
    bindClient(secondGateway, 1, 0);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void secondClientGetsTheFirmOfAFailedGatewayAfterTheRebindTimeout(boolean isPaused) {
    bindClient(firstGateway, 1, 0);
    failFirstGateway(isPaused);
    cluster.runFor(TIMING.getRebindTimeoutNanos() + MILLISECOND);

    bindClient(secondGateway, 2, 0);
  }

  @Test
  @ExpectedToFail(
      value = "a closed connection ends its reservation, and a heartbeat names no client",
      failure = "the second client's bind")
  void clientThatPollsAtAnotherGatewayKeepsItsFirmAfterItsOwnHasClosedTheConnection() {
    Connection connection = bindClient(firstGateway, 1, TIMEOUT_NANOS);
    Connection standby = secondGateway.connect(FIRM);
    connection.commands.add(new GatewayService.Close());
    pollFor(5 * MILLISECOND, TIMEOUT_NANOS, standby);

    assertThat(exchange(secondGateway.connect(FIRM), new Bind(2, 0, 0)))
        .as("the second client's bind")
        .isEqualTo(new Unbound(UnbindCause.FIRM_IN_USE, 0));
  }

  /** With {@code isBindOpen}, the epoch ends during the fence of the first client's next bind. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void rebindTimeoutDoesNotRunWithoutAQuorum(boolean isBindOpen) {
    bindClient(firstGateway, 1, 0);
    Connection connection = secondGateway.connect(FIRM);
    long challenge = waitForChallenge(connection, 1, 0);
    firstGateway.disable();
    cluster.runFor(MILLISECOND);
    cluster.replicas.forEach(replica -> replica.setPaused(true));
    if (isBindOpen) {
      connection.commands.add(new Bind(1, challenge, 0));
    }
    cluster.runFor(TIMING.getRebindTimeoutNanos() + 100 * MILLISECOND);

    cluster.replicas.forEach(replica -> replica.setPaused(false));
    cluster.runFor(100 * MILLISECOND);

    assertThat(exchange(secondGateway.connect(FIRM), new Bind(2, 0, 0)))
        .as("the second client's bind")
        .isEqualTo(new Unbound(UnbindCause.FIRM_IN_USE, 0));
    cluster.runFor(TIMING.getRebindTimeoutNanos());
    bindClient(secondGateway, 2, 0);
  }

  @Test
  @ExpectedToFail(
      value = "only the lost gateway and the sequencers have known the reservation",
      failure = "the second client's bind")
  void clientKeepsItsFirmAfterTheLossOfItsGatewayAndARestartOfAllSequencers() {
    bindClient(firstGateway, 1, 0);
    firstGateway.disable();
    cluster.sequencers.forEach(Service::kill);
    waitForChallenge(secondGateway.connect(FIRM), 1, 0);

    assertThat(exchange(secondGateway.connect(FIRM), new Bind(2, 0, 0)))
        .as("the second client's bind")
        .isEqualTo(new Unbound(UnbindCause.FIRM_IN_USE, 0));
  }

  @Test
  void fixLogonGetsTheFirmOfALostGatewayWithinTheRebindTimeout() {
    bindClient(firstGateway, 1, TIMEOUT_NANOS);
    firstGateway.disable();
    cluster.runFor(MILLISECOND);
    Connection other = secondGateway.connect(FIRM);

    assertThat(exchange(other, new Bind(2, 0, 0)))
        .isEqualTo(new Unbound(UnbindCause.FIRM_IN_USE, 0));
    assertThat(bindWriter(other, 2, BindMode.TAKE_OVER)).isInstanceOf(Bound.class);
  }

  @Test
  void onlyATakeOverReplacesTheSessionOfASilentGateway() {
    bindClient(firstGateway, 1, 0);
    firstGateway.setPaused(true);
    cluster.runFor(30 * MILLISECOND);
    Connection other = secondGateway.connect(FIRM);

    assertThat(bindWriter(other, 2, BindMode.IF_UNUSED))
        .isEqualTo(new Unbound(UnbindCause.FIRM_IN_USE, 0));
    assertThat(bindWriter(other, 2, BindMode.TAKE_OVER)).isInstanceOf(Bound.class);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void cancelThatIsDueDuringADiskStallSurvivesAFailoverAfterTheClientHasResumed(
      boolean isAdmissionClosed) {
    Connection connection = bindClient(firstGateway, 1, TIMEOUT_NANOS);
    cluster.replicas.forEach(replica -> replica.setExtraFlushNanos(3 * TIMEOUT_NANOS));
    if (isAdmissionClosed) {
      cluster.clients.forEach(Service::enable);
    }
    cluster.runFor(TIMEOUT_NANOS * 3 / 2);
    pollFor(TIMEOUT_NANOS / 4, TIMEOUT_NANOS, connection);

    getActive().kill();
    cluster.replicas.forEach(replica -> replica.setExtraFlushNanos(0));
    pollFor(3 * TIMEOUT_NANOS, TIMEOUT_NANOS, connection);

    assertThat(isCanceled()).as("is canceled").isTrue();
  }

  @Test
  void cancelThatIsDueWithoutAQuorumPrecedesTheNextBindAfterARestartOfEverySequencer() {
    Connection connection = bindClient(firstGateway, 1, TIMEOUT_NANOS);
    decideCancelWithoutReplicas(connection);

    cluster.sequencers.forEach(Service::kill);
    resumeReplicasAndBind(connection, BindMode.SET_TIMEOUT);

    assertThat(isCanceled()).as("is canceled").isTrue();
  }

  @Test
  @ExpectedToFail(value = "only an active sequencer decides a cancel", failure = "is canceled")
  void stallThatEndsBeforeASequencerIsActiveCancelsTheOrders() {
    Connection connection = bindClient(firstGateway, 1, TIMEOUT_NANOS);
    cluster.sequencers.forEach(Service::disable);
    cluster.runFor(TIMEOUT_NANOS * 3 / 2);

    cluster.sequencers.forEach(Service::enable);
    pollFor(2 * TIMEOUT_NANOS, TIMEOUT_NANOS, connection);

    assertThat(isCanceled()).as("is canceled").isTrue();
  }

  @Test
  @ExpectedToFail(value = "a gateway reports polls, and no silence", failure = "is canceled")
  void restartOfAllSequencersBesideRunningGatewaysDoesNotRestartTheTimeout() {
    bindClient(firstGateway, 1, TIMEOUT_NANOS);
    cluster.sequencers.forEach(Service::disable);
    cluster.runFor(TIMEOUT_NANOS * 3 / 2);

    cluster.sequencers.forEach(Service::enable);
    cluster.waitUntil("a sequencer leads", () -> cluster.findActiveSequencer().isPresent());
    cluster.runFor(TIMEOUT_NANOS / 4);

    assertThat(isCanceled()).as("is canceled").isTrue();
  }

  /** Only the second gateway gets the decision, and it is paused until the firm has continued. */
  @ParameterizedTest
  @EnumSource(names = {"SET_TIMEOUT", "IF_UNUSED"})
  void dueCancelOfAPausedGatewayDoesNotApplyAfterALaterBind(BindMode mode) {
    decideCancelWithoutReplicas(bindClient(firstGateway, 1, TIMEOUT_NANOS));
    secondGateway.setPaused(true);
    firstGateway.kill();
    cluster.sequencers.forEach(Service::kill);
    cluster.waitUntil("the first gateway runs", firstGateway::isReady);
    Connection connection = firstGateway.connect(FIRM);
    resumeReplicasAndBind(connection, mode);

    secondGateway.setPaused(false);
    pollFor(TIMEOUT_NANOS, TIMEOUT_NANOS, connection);

    assertThat(isCanceled()).as("is canceled").isFalse();
  }

  @Test
  void sequencerWithoutAQuorumCountsNoSilenceWhileItLacksAGateway() {
    Connection connection = bindClient(firstGateway, 1, TIMEOUT_NANOS);
    pollFor(TIMEOUT_NANOS / 4, TIMEOUT_NANOS, connection);
    SequencerService active = getActive();
    block(active, firstGateway);
    cluster.replicas.forEach(replica -> replica.setPaused(true));
    pollFor(2 * TIMEOUT_NANOS, TIMEOUT_NANOS, connection);

    active.kill();
    cluster.replicas.forEach(replica -> replica.setPaused(false));
    pollFor(TIMEOUT_NANOS, TIMEOUT_NANOS, connection);

    assertThat(isCanceled()).as("is canceled").isFalse();
  }

  @ParameterizedTest
  @EnumSource(names = {"SET_TIMEOUT", "TAKE_OVER", "IF_UNUSED"})
  void clientKeepsItsFirmIfAnotherGatewayReachesARestartedSequencerFirst(BindMode mode) {
    bindClient(firstGateway, 1, 0);
    Connection other = restartSequencersWithPausedFirstGateway();
    var challenge = (Unbound) exchange(other, new Bind(2, 0, 0, mode));
    other.commands.add(new Bind(2, challenge.challenge(), 0, mode));
    cluster.runFor(10 * MILLISECOND);

    firstGateway.setPaused(false);
    cluster.runFor(20 * MILLISECOND);

    assertThat(other.notices).containsExactly(new Unbound(UnbindCause.FIRM_IN_USE, 0));
  }

  @Test
  void gatewayThatStaysPausedHoldsNoFirmAtARestartedSequencer() {
    bindClient(firstGateway, 1, 0);
    Connection other = restartSequencersWithPausedFirstGateway();
    long startNanos = getNowNanos();

    assertThat(bindWriter(other, 2, BindMode.TAKE_OVER)).isInstanceOf(Bound.class);
    assertThat(getNowNanos() - startNanos)
        .isLessThan(TIMING.getLeaderTimeoutNanos() + 5 * INTERVAL_NANOS);
  }

  static LongStream listSeeds() {
    return LongStream.rangeClosed(1, 16);
  }

  /** Returns a connection to the second gateway, once that has a leader. */
  private Connection restartSequencersWithPausedFirstGateway() {
    firstGateway.setPaused(true);
    cluster.sequencers.forEach(Service::kill);
    Connection connection = secondGateway.connect(FIRM);
    waitForChallenge(connection, 2, 0);
    return connection;
  }

  /** Pauses the replicas, and lets the client poll again after its timeout. */
  private void decideCancelWithoutReplicas(Connection connection) {
    pollFor(TIMEOUT_NANOS / 4, TIMEOUT_NANOS, connection);
    cluster.replicas.forEach(replica -> replica.setPaused(true));
    cluster.clients.forEach(Service::enable);
    cluster.runFor(TIMEOUT_NANOS * 3 / 2);
    pollFor(TIMEOUT_NANOS / 4, TIMEOUT_NANOS, connection);
  }

  /** Resumes the replicas, and binds across the elections that follow. */
  private void resumeReplicasAndBind(Connection connection, BindMode mode) {
    cluster.replicas.forEach(replica -> replica.setPaused(false));
    for (int count = 0; count < MAX_BIND_COUNT; count++) {
      long challenge = waitForChallenge(connection, 1, TIMEOUT_NANOS);
      if (exchange(connection, new Bind(1, challenge, TIMEOUT_NANOS, mode)) instanceof Bound) {
        return;
      }
    }
    throw new AssertionError("no bind has succeeded");
  }

  private long waitForChallenge(Connection connection, long clientId, long timeoutNanos) {
    for (int count = 0; count < MAX_BIND_COUNT; count++) {
      cluster.runFor(MILLISECOND);
      if (exchange(connection, new Bind(clientId, 0, timeoutNanos)) instanceof Unbound unbound
          && unbound.challenge() != 0) {
        return unbound.challenge();
      }
    }
    throw new AssertionError("the gateway has no leader");
  }

  /** Checks both limits of docs/cancel-on-disconnect.md, with 2 ms for the network and the log. */
  private void assertCancelFollowsTimeout(long timeoutNanos) {
    cluster.runFor(pollNanos + timeoutNanos - getNowNanos());
    assertThat(isCanceled()).as("is canceled within the timeout").isFalse();

    cluster.runFor(
        timeoutNanos / IngressTiming.HEARTBEATS_PER_TIMEOUT
            + Profile.FINALITY_BOUND_NANOS * 2 / 5
            + 4 * INTERVAL_NANOS
            + 2 * MILLISECOND);
    assertThat(isCanceled()).as("is canceled in the documented time").isTrue();
  }

  private boolean isCanceled() {
    while (checkedStep < cluster.finalLog.getLastStep()) {
      isCanceled |=
          cluster.finalLog.getStep(++checkedStep).input().header()
              == StepBatch.packHeader(FIRM, OrderType.DISCONNECT_CANCEL, 0);
    }
    return isCanceled;
  }

  private void pollFor(long durationNanos, long timeoutNanos, Connection connection) {
    for (long endNanos = getNowNanos() + durationNanos; getNowNanos() < endNanos; ) {
      cluster.runFor(timeoutNanos / IngressTiming.HEARTBEATS_PER_TIMEOUT);
      connection.commands.add(new Heartbeat());
      pollNanos = getNowNanos();
    }
    cluster.runFor(MILLISECOND);
  }

  private void failFirstGateway(boolean isPaused) {
    if (isPaused) {
      firstGateway.setPaused(true);
    } else {
      firstGateway.disable();
    }
  }

  private Connection bindClient(GatewayService gateway, long clientId, long timeoutNanos) {
    Connection connection = gateway.connect(FIRM);
    var challenge = (Unbound) exchange(connection, new Bind(clientId, 0, timeoutNanos));
    pollNanos = getNowNanos();
    assertThat(exchange(connection, new Bind(clientId, challenge.challenge(), timeoutNanos)))
        .isInstanceOf(Bound.class);
    return connection;
  }

  /** Binds with the timeout 0, as a gateway whose cache has no registration. */
  private Notice bindWriter(Connection connection, long clientId, BindMode mode) {
    Notice notice = exchange(connection, new Bind(clientId, 0, 0, mode));
    return notice instanceof Unbound(UnbindCause cause, long challenge)
            && cause == UnbindCause.CHALLENGE
        ? exchange(connection, new Bind(clientId, challenge, 0, mode))
        : notice;
  }

  private Notice exchange(Connection connection, Bind bind) {
    connection.notices.clear();
    connection.commands.add(bind);
    var replaced = new Unbound(UnbindCause.REPLACED, 0);
    cluster.waitUntil(
        "the gateway answers",
        () -> {
          connection.notices.remove(replaced);
          return !connection.notices.isEmpty();
        });
    return connection.notices.remove();
  }

  /** Waits until a standby leads, and the killed sequencer is a standby again. */
  private void failOver() {
    SequencerService active = getActive();
    active.disable();
    cluster.waitUntil("a standby leads", () -> cluster.findActiveSequencer().isPresent());
    active.enable();
    cluster.runFor(20 * MILLISECOND);
  }

  private void block(SequencerService sequencer, GatewayService gateway) {
    cluster.network.setBlocked(sequencer.getHost(), gateway.getHost(), true);
    cluster.network.setBlocked(gateway.getHost(), sequencer.getHost(), true);
  }

  private SequencerService getActive() {
    return cluster.findActiveSequencer().orElseThrow();
  }

  private long getNowNanos() {
    return cluster.environment.scheduler().getNowNanos();
  }
}

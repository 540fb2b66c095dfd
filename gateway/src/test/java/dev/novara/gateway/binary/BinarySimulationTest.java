package dev.novara.gateway.binary;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.novara.client.ConnectionState;
import dev.novara.client.LaneClientOptions;
import dev.novara.client.feed.HistoryDivergedException;
import dev.novara.protocol.Incarnations;
import dev.novara.protocol.ingress.IngressMessages;
import dev.novara.protocol.ingress.UnbindCause;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.stream.LongStream;
import org.agrona.concurrent.UnsafeBuffer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.MethodSource;

final class BinarySimulationTest {
  private static final int TICKS_PER_BOUND =
      (int) (SimulatedGateway.FINALITY_BOUND_NANOS / BinarySimulation.TICK_NANOS);

  private final BinarySimulation subject = new BinarySimulation(1);

  static LongStream listSeeds() {
    return LongStream.range(0, Long.getLong("novara.seeds", 30));
  }

  @ParameterizedTest
  @MethodSource("listSeeds")
  void callbacksMatchTheLogUnderRandomFaults(long seed) {
    var simulation = new BinarySimulation(seed);
    var random = new Random(~seed);
    simulation.hasFailingCallbacks = seed % 2 == 0;
    for (int tick = 0; tick < 4000; tick++) {
      simulation.tick();
      for (int count = random.nextInt(3); count > 0; count--) {
        simulation.trySendOrder();
      }
      int index = random.nextInt(2);
      switch (random.nextInt(1000)) {
        case 0, 1, 2, 3, 4 -> simulation.sequencer.failOver();
        case 5, 6 -> simulation.restartGateway(index);
        case 7, 8, 9 -> simulation.pauseTicks[random.nextInt(3)] = random.nextInt(300);
        case 10 -> simulation.restartClient(new LaneClientOptions());
        case 11 -> simulation.sequencer.endSession(UnbindCause.EVENTS_LOST);
        case 12 -> simulation.gateways[index].hasSequencer = random.nextInt(4) > 0;
        case 13 -> simulation.log.appendOrder(0, 1, random.nextInt(12_000));
        default -> simulation.log.appendOrder(0, 1, random.nextInt(2));
      }
    }
    simulation.gateways[0].hasSequencer = true;
    simulation.checkHistory();
  }

  @Test
  void aPausedGatewayIsLeftAfterThreeBoundsAndItsRequestsAreNeverApplied() {
    assertThat(sendThroughPausedGateway()).isBetween(3 * TICKS_PER_BOUND, 5 * TICKS_PER_BOUND);
    assertThat(subject.checker.busyIds).hasSize(10);
    subject.checkHistory();
  }

  @ParameterizedTest
  @MethodSource("listSeeds")
  void aBindGetsTheEpochsThatAnAbandonedOneHasDiscarded(long tickCount) {
    subject.gateways[0].hasSequencer = false;
    runTicks((int) tickCount);
    subject.isClientInputDelayed = true;
    runTicks(5 * TICKS_PER_BOUND);
    subject.isClientInputDelayed = false;

    subject.checkHistory();
  }

  @Test
  void theCheckFindsASequencerThatAcceptsOldTokens() {
    subject.sequencer.acceptsOldTokens = true;
    sendThroughPausedGateway();
    assertThatThrownBy(subject::checkHistory).hasMessageContaining("BUSY requests");
  }

  @Test
  void aLateSequencerDoesNotMakeTheClientLeaveItsGateway() {
    subject.runUntilSettled();
    subject.isFinalityStalled = true;
    sendOrders();
    runTicks(100 * TICKS_PER_BOUND);
    assertThat(subject.client.getLastFailure()).isEmpty();
    assertThat(subject.client.hasOpenResults()).isTrue();
  }

  @Test
  void aClientThatDoesNotReadGetsItsEventsAsAReplay() {
    subject.runUntilSettled();
    subject.pauseTicks[2] = 1000;
    subject.log.appendOrder(0, 1, 100_000);
    for (int tick = 0; tick < 1000; tick++) {
      subject.tick();
      assertThat(subject.gateways[1].sessions.getFirst().output.writer.getByteCount())
          .isLessThan(Binding.MAX_LIVE_BYTES + 1024);
    }
    subject.checkHistory();
    assertThat(subject.client.getLastFailure()).contains("EVENTS_LOST");
  }

  @Test
  void aResumeBeforeTheRetainedRecordsGetsThemFromAReplica() {
    subject.runUntilSettled();
    subject.pauseTicks[2] = 8000;
    subject.sequencer.endSession(UnbindCause.LINK_LOST);
    for (int tick = 0; tick < 8000; tick++) {
      subject.log.appendOrder(0, 1, 1);
      subject.tick();
    }
    subject.checkHistory();
  }

  @Test
  void aResumeStepThatNoReplicaHasIsAnError() {
    subject.log.appendOrder(0, 1, 1);
    subject.log.finalStep = 1;
    subject.log.firstStoredStep = 2;
    assertThatThrownBy(subject::runUntilSettled).hasMessageContaining("no replica serves step 1");
  }

  @Test
  void aRestoreThatLosesKnownStepsIsAnError() {
    subject.runUntilSettled();
    sendOrders();
    subject.runUntilSettled();
    subject.sequencer.endSession(UnbindCause.LINK_LOST);
    subject.log.startEpoch(Incarnations.getInitialPromise(1) + 1, 2);

    assertThatThrownBy(() -> subject.runUntil(() -> false))
        .isInstanceOfSatisfying(
            HistoryDivergedException.class,
            exception -> assertThat(exception.getLastCommonStep()).isEqualTo(2));
    assertThat(subject.trySendOrder()).isFalse();
  }

  @Test
  void onlyAPollingClientKeepsItsRegistrationAlive() {
    Duration timeout = Duration.ofMillis(100);
    subject.restartClient(new LaneClientOptions().setCancelOnDisconnect(timeout, ModelLog.FIRM));
    subject.runUntilSettled();
    SimulatedGateway gateway = subject.gateways[subject.client.getGatewayIndex()];
    SimulatedGateway standby = subject.gateways[1 - subject.client.getGatewayIndex()];
    gateway.liveMarkCount = 0;
    standby.liveMarkCount = 0;
    runTicks(200);
    assertThat(gateway.liveMarkCount).isGreaterThanOrEqualTo(9);
    assertThat(standby.liveMarkCount).isGreaterThanOrEqualTo(9);

    subject.pauseTicks[2] = 1000;
    runTicks(20);
    gateway.liveMarkCount = 0;
    standby.liveMarkCount = 0;
    runTicks(900);
    assertThat(gateway.liveMarkCount).isZero();
    assertThat(standby.liveMarkCount).isZero();
  }

  @Test
  void inputThatWaitsForItsTurnCountsAsAPollInEachTenthOfTheTimeout() {
    Duration timeout = Duration.ofMillis(100);
    subject.restartClient(new LaneClientOptions().setCancelOnDisconnect(timeout, ModelLog.FIRM));
    subject.runUntilSettled();
    SimulatedGateway gateway = subject.gateways[subject.client.getGatewayIndex()];
    gateway.liveMarkCount = 0;

    for (int millis = 0; millis < 100; millis++) {
      subject.log.clock.advance(1_000_000);
      gateway.sessions.getLast().recordUnreadInput(subject.log.clock.nanoTime());
    }

    assertThat(gateway.liveMarkCount).isEqualTo(10);
  }

  @Test
  void aClientLeavesAGatewayThatReachesNoSequencer() {
    subject.gateways[1].hasSequencer = false;
    subject.tick();
    assertThat(subject.client.getConnectionState()).isEqualTo(ConnectionState.RECOVERING);
    subject.runUntilSettled();
    assertThat(subject.client.getGatewayIndex()).isZero();
    assertThat(subject.client.getLastFailure()).contains("NO_SEQUENCER");
  }

  @ParameterizedTest
  @EnumSource(
      names = {"EPOCH_ENDED", "LINK_LOST", "NO_SEQUENCER", "EVENTS_LOST", "TIMED_OUT", "REPLACED"})
  void aClientKeepsItsReservationDuringAnOutageUntilItCloses(UnbindCause cause) {
    startOutage(cause);
    runTicks(30 * TICKS_PER_BOUND);
    assertThat(subject.sequencer.hasReservation()).isTrue();

    subject.client.close();
    subject.pauseTicks[2] = Integer.MAX_VALUE;
    runTicks(TICKS_PER_BOUND);
    assertThat(subject.sequencer.hasReservation()).isFalse();
  }

  @Test
  void theReservationOfAReplacedSessionEndsAlthoughItsConnectionStaysOpen() {
    startOutage(UnbindCause.REPLACED);

    runTicks((int) (2 * BinarySession.IDLE_TIMEOUT_NANOS / BinarySimulation.TICK_NANOS));

    assertThat(subject.sequencer.hasReservation()).isFalse();
  }

  @Test
  void aClientThatLeavesASlowGatewayKeepsItsReservationUntilItCloses() {
    subject.runUntilSettled();
    subject.gateways[0].hasSequencer = false;
    subject.gateways[1].hasSequencer = false;
    subject.pauseTicks[1] = 10 * TICKS_PER_BOUND;
    sendOrders();
    subject.runUntil(() -> subject.client.getLastFailure().contains("no answer to a heartbeat"));

    runTicks(30 * TICKS_PER_BOUND);
    assertThat(subject.gateways[1].sessions.getFirst().isBound()).isFalse();
    assertThat(subject.sequencer.hasReservation()).as("has a reservation").isTrue();

    subject.client.close();
    subject.pauseTicks[2] = Integer.MAX_VALUE;
    runTicks(TICKS_PER_BOUND);
    assertThat(subject.sequencer.hasReservation()).isFalse();
  }

  @Test
  void aGatewayThatStopsEndsNoReservation() {
    subject.runUntilSettled();
    BinarySession session = subject.gateways[subject.client.getGatewayIndex()].sessions.getFirst();

    session.logOutForStop();

    assertThat(session.getCloseReason()).isEqualTo("the gateway is stopping");
    assertThat(subject.sequencer.hasReservation()).isTrue();
  }

  @Test
  void theReservationOfASilentClientEndsAtTheIdleTimeout() {
    startOutage(UnbindCause.NO_SEQUENCER);
    subject.pauseTicks[2] = Integer.MAX_VALUE;

    int tickCount = subject.runUntil(() -> !subject.sequencer.hasReservation());

    long timeoutTickCount = BinarySession.IDLE_TIMEOUT_NANOS / BinarySimulation.TICK_NANOS;
    assertThat((long) tickCount).isBetween(timeoutTickCount * 9 / 10, timeoutTickCount + 10);
  }

  @Test
  void aSessionThatMovesToAnotherThreadEndsItsReservationOnTheFormerOne() {
    startOutage(UnbindCause.EPOCH_ENDED);
    BinarySession session = subject.gateways[1].sessions.getFirst();
    subject.runUntil(session::canMove);
    List<Runnable> formerThreadTasks = new ArrayList<>();

    subject.gateways[1].sessions.remove(session);
    session.leaveThread(formerThreadTasks::add);
    session.enterThread(
        subject.gateways[0], new UnsafeBuffer(new byte[IngressMessages.REQUEST_BYTES]));
    subject.gateways[0].sessions.add(session);
    runTicks(10 * TICKS_PER_BOUND);
    assertThat(session.getCloseReason()).isNull();
    session.logOut(false, "the gateway is stopping");

    assertThat(subject.sequencer.hasReservation()).isTrue();
    formerThreadTasks.forEach(Runnable::run);
    assertThat(subject.sequencer.hasReservation()).isFalse();
  }

  private void startOutage(UnbindCause cause) {
    subject.runUntilSettled();
    subject.gateways[0].hasSequencer = false;
    subject.gateways[1].hasSequencer = false;
    subject.sequencer.endSession(cause);
  }

  /** Returns the count of ticks until the requests are answered. */
  private int sendThroughPausedGateway() {
    subject.runUntilSettled();
    subject.pauseTicks[subject.client.getGatewayIndex()] = 1000;
    sendOrders();
    int tickCount = subject.runUntilSettled();
    runTicks(1100);
    return tickCount;
  }

  private void sendOrders() {
    for (int count = 0; count < 10; count++) {
      assertThat(subject.trySendOrder()).isTrue();
    }
  }

  private void runTicks(int count) {
    for (int tick = 0; tick < count; tick++) {
      subject.tick();
    }
  }
}

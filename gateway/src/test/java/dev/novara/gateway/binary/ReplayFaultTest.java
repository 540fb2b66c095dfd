package dev.novara.gateway.binary;

import static org.assertj.core.api.Assertions.assertThat;

import dev.novara.client.ConnectionState;
import dev.novara.client.OfferResult;
import dev.novara.client.OrderRequest;
import dev.novara.client.RequestType;
import dev.novara.client.Side;
import dev.novara.gateway.log.Replay;
import dev.novara.protocol.ExpectedToFail;
import dev.novara.protocol.feed.FeedError;
import dev.novara.protocol.feed.FeedMessages;
import dev.novara.protocol.net.ForwardingNetwork;
import dev.novara.protocol.net.Network;
import java.util.function.BooleanSupplier;
import org.agrona.DirectBuffer;
import org.agrona.concurrent.UnsafeBuffer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Replays of steps that a gateway has to read from a replica. The client starts at gateway 1. */
final class ReplayFaultTest {
  private final BinarySimulation subject = new BinarySimulation(1);
  private final ModelLog log = subject.log;
  private final SimulatedGateway gateway = subject.gateways[1];
  private int networkCount;

  @Test
  void clientWaitsForAnUnavailableArchive() {
    appendFinalOrders(1);
    log.firstStoredStep = 2;
    for (SimulatedGateway each : subject.gateways) {
      each.networkWrapper = ReplayFaultTest::reportArchiveOutage;
    }
    subject.runUntil(() -> subject.client.getLastFailure().contains("NO_REPLICA"));

    log.firstStoredStep = 1;
    subject.checkHistory();
  }

  @Test
  void clientKeepsItsReservationWhileItsGatewayCannotReadTheLog() {
    appendFinalOrders(1);
    log.firstStoredStep = 2;
    for (SimulatedGateway each : subject.gateways) {
      each.networkWrapper = ReplayFaultTest::reportArchiveOutage;
    }

    subject.runUntil(() -> subject.client.getLastFailure().contains("NO_REPLICA"));

    assertThat(subject.sequencer.hasReservation()).isTrue();
  }

  @Test
  void rejectionWhoseResponseIsLostIsNotBusy() {
    subject.runUntilSettled();
    subject.pauseTicks[1] = Integer.MAX_VALUE;
    for (int count = 0; count < 3; count++) {
      assertThat(subject.trySendOrder()).isTrue();
    }
    log.appendRejection(99);
    log.finalStep = log.appendRejection(2);
    var expected = new CallbackChecker.Entry(1, log.finalStep, 2);

    subject.restartGateway(1);
    subject.runUntilSettled();

    assertThat(subject.checker.finalRequests).containsExactly(expected);
    assertThat(subject.checker.busyIds).containsExactly(1L, 3L);
  }

  @Test
  void rejectionBeforeTheFirstOrderOfAFirmIsNotBusy() {
    log.firstOrderStep = Long.MAX_VALUE;
    subject.runUntilSettled();
    subject.pauseTicks[1] = Integer.MAX_VALUE;
    offerOrder(1, 100);
    log.finalStep = log.appendRejection(1);
    var expected = new CallbackChecker.Entry(1, log.finalStep, 1);

    // No gateway has the step in its index then.
    restartGateways(false);
    subject.runUntilSettled();

    assertThat(subject.checker.busyIds).isEmpty();
    assertThat(subject.checker.finalRequests).containsExactly(expected);
  }

  /** The log is the same whichever of the two was rejected. */
  @Test
  @ExpectedToFail(
      value = "the tag of a rejection has neither the price nor the quantity",
      failure = "BUSY requests")
  void rejectionAnswersTheSecondOfTwoUnansweredRequestsWithOneId() {
    subject.runUntilSettled();
    subject.pauseTicks[1] = Integer.MAX_VALUE;
    offerOrder(1, 100);
    offerOrder(2, 100);
    offerOrder(1, 101);
    log.finalStep = log.appendRejection(1);

    subject.restartGateway(1);
    subject.runUntilSettled();

    assertThat(subject.checker.finalRequests).hasSize(1);
    assertThat(subject.checker.busyIds).as("BUSY requests").containsExactly(1L, 2L);
  }

  @Test
  void firstBindReadsNoStepBeforeTheFirstOrder() {
    appendFinalOrders(1);
    log.firstOrderStep = Long.MAX_VALUE;
    gateway.networkWrapper =
        network -> {
          networkCount++;
          return network;
        };

    subject.runUntilSettled();

    assertThat(networkCount).as("the live feed and the passes").isOne();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void prunedStepsBeforeTheFirstOrderDoNotFailABind(boolean isOutage) {
    subject.runUntilSettled();
    subject.pauseTicks[1] = Integer.MAX_VALUE;
    log.appendOrder(0, 1, 0);
    log.finalStep = log.appendOrder(7, 1, 0);
    log.firstOrderStep = log.finalStep;
    log.firstStoredStep = log.finalStep;

    restartGateways(isOutage);

    subject.checkHistory();
    assertThat(subject.checker.replayedStepCount).isOne();
  }

  @Test
  @ExpectedToFail(
      value = "a Bind does not say whether its client has unanswered requests",
      failure = "BUSY requests")
  void prunedRejectionBeforeTheFirstOrderIsNotBusyDuringAnArchiveOutage() {
    log.firstOrderStep = Long.MAX_VALUE;
    subject.runUntilSettled();
    subject.pauseTicks[1] = Integer.MAX_VALUE;
    offerOrder(1, 100);
    log.finalStep = log.appendRejection(1);
    log.firstStoredStep = log.finalStep + 1;

    restartGateways(true);
    runTicks(20_000);

    assertThat(subject.checker.busyIds).as("BUSY requests").isEmpty();
  }

  @Test
  void clientLeavesAGatewayThatLosesTheReplicasDuringAReplay() {
    appendFinalOrders(1);
    gateway.networkWrapper =
        network -> {
          networkCount++;
          // The partition begins with the pass, when the live feed has passed the fence.
          return dropInput(network, () -> networkCount > 1);
        };
    subject.runUntil(() -> networkCount > 1);

    subject.runUntilSettled();
    assertThat(subject.client.getGatewayIndex()).isZero();
    assertThat(subject.client.getLastFailure()).contains("NO_REPLICA");
  }

  @Test
  void blockedPassesDoNotDelayAnEarlierReplay() {
    // Each pass of the firm is blocked by more events than a replay queues.
    appendFinalOrders(10);
    log.appendOrder(0, 1, 50_000);
    appendFinalOrders(1);
    long fenceStep = log.lastStep;
    subject.runUntilSettled();
    for (int resumeStep = 9; resumeStep > 5; resumeStep--) {
      gateway.startReplay(new Replay(ModelLog.FIRM, resumeStep, 1, fenceStep));
      runTicks(500);
    }

    var replay = new Replay(3, 1, 1, fenceStep);
    gateway.startReplay(replay);

    subject.runUntil(
        () -> {
          Replay.Chunk chunk = replay.pollChunk();
          return chunk != null && chunk.status() == Replay.Status.COMPLETE;
        });
  }

  @Test
  void makerThatIsBeingFilledFinishesItsBind() {
    appendFinalOrders(1);
    gateway.networkWrapper =
        network -> {
          // A replica needs 0.4 s from its snapshot to the first step of a pass.
          long readyNanos = log.clock.nanoTime() + (networkCount++ == 0 ? 0 : 400_000_000);
          return dropInput(network, () -> log.clock.nanoTime() < readyNanos);
        };

    for (int tick = 0; tick < 4000; tick++) {
      log.appendOrder(0, 1, 50);
      subject.tick();
    }

    assertThat(subject.client.getConnectionState())
        .as(subject.client.getLastFailure())
        .isEqualTo(ConnectionState.CONNECTED);
    subject.checkHistory();
  }

  private void restartGateways(boolean hasArchiveOutage) {
    for (int index = 0; index < subject.gateways.length; index++) {
      subject.restartGateway(index);
      if (hasArchiveOutage) {
        subject.gateways[index].networkWrapper = ReplayFaultTest::reportArchiveOutage;
      }
    }
  }

  private void offerOrder(long id, int price) {
    var order =
        new OrderRequest().setOrder(ModelLog.FIRM, id, RequestType.LIMIT, Side.BUY, price, 1);
    assertThat(subject.client.offer(order)).isEqualTo(OfferResult.ENQUEUED);
  }

  private void appendFinalOrders(int count) {
    for (int index = 0; index < count; index++) {
      log.finalStep = log.appendOrder(0, 1, 1);
    }
  }

  private void runTicks(int count) {
    for (int tick = 0; tick < count; tick++) {
      subject.tick();
    }
  }

  private static Network dropInput(Network network, BooleanSupplier isDropping) {
    return new ForwardingNetwork(network) {
      @Override
      public int poll(Handler handler, long timeoutNanos) {
        return isDropping.getAsBoolean() ? 0 : super.poll(handler, timeoutNanos);
      }
    };
  }

  /** Replaces each error of the replica with ARCHIVE_UNAVAILABLE. */
  private static Network reportArchiveOutage(Network network) {
    return new ForwardingNetwork(network) {
      @Override
      public int poll(Handler handler, long timeoutNanos) {
        return super.poll(new ArchiveErrorHandler(handler), timeoutNanos);
      }
    };
  }

  private record ArchiveErrorHandler(Network.Handler target) implements Network.Handler {
    @Override
    public void onConnected(Network.Connection connection) {
      target.onConnected(connection);
    }

    @Override
    public void onFrame(
        Network.Connection connection, DirectBuffer buffer, int offset, int length) {
      if (FeedMessages.decodeType(buffer, offset, length) == FeedMessages.ERROR) {
        FeedMessages.putHeader(
            new UnsafeBuffer(buffer, offset, length),
            FeedMessages.ERROR,
            FeedMessages.encodeEnum(FeedError.ARCHIVE_UNAVAILABLE),
            FeedMessages.getRequestId(buffer, offset));
      }
      target.onFrame(connection, buffer, offset, length);
    }

    @Override
    public void onClosed(Network.Connection connection, boolean isRefused) {
      target.onClosed(connection, isRefused);
    }
  }
}

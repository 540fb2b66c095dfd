package dev.novara.gateway.binary;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.novara.client.ConnectionState;
import dev.novara.client.LaneClientOptions;
import dev.novara.client.LaneListener;
import dev.novara.client.OrderEvent;
import dev.novara.client.RemoteClient;
import dev.novara.client.ResumePoint;
import dev.novara.client.TradingListener;
import dev.novara.client.feed.HistoryDivergedException;
import dev.novara.client.recovery.KnownHistory;
import dev.novara.protocol.Incarnations;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** What a remote client stores and reports when it starts at a resume point. */
final class RemoteResumeTest {
  private final BinarySimulation subject = new BinarySimulation(1);

  @BeforeEach
  void sendOrders() {
    subject.runUntilSettled();
    for (int count = 0; count < 5; count++) {
      assertThat(subject.trySendOrder()).isTrue();
    }
    subject.runUntilSettled();
  }

  @Test
  void pointThatWasNotVerifiedIsCheckedAgainByTheNextClient() {
    restoreBackup();
    ResumePoint point = ResumePoint.ofStep(5);
    for (int count = 0; count < 2; count++) {
      openClient(point, new CallbackChecker());
      assertThat(subject.client.getResumePoint().encode()).isEqualTo(point.encode());
      assertThatThrownBy(subject::runUntilSettled).isInstanceOf(HistoryDivergedException.class);
      point = ResumePoint.decode(subject.client.getResumePoint().encode());
    }
  }

  /** Release 0.6.0 stored such points. */
  @Test
  void pointWithAnEmptyHistoryIsCheckedAsABareStep() {
    restoreBackup();
    openClient(new ResumePoint(5, 0, KnownHistory.encodeEmpty()), new CallbackChecker());
    assertThatThrownBy(subject::runUntilSettled).isInstanceOf(HistoryDivergedException.class);
  }

  @Test
  void defaultListenerCannotMissTheRevokedStepsOfAnEarlierClient() {
    ResumePoint point = subject.client.getResumePoint();
    subject.client.close();
    subject.log.startEpoch(2, subject.log.lastStep);
    for (int count = 0; count < 2; count++) {
      openClient(point, _ -> {});
      assertThatThrownBy(subject::runUntilSettled).hasMessageContaining("override onStepsRevoked");
      point = subject.client.getResumePoint();
    }
    openClient(point, new CallbackChecker());
    subject.runUntilSettled();

    openClient(subject.client.getResumePoint(), _ -> {});
    subject.runUntilSettled();
    assertThat(subject.client.getConnectionState()).isEqualTo(ConnectionState.CONNECTED);
  }

  @Test
  void eventIsOpenDuringItsCallbackAndAfterThatHasThrown() {
    List<Boolean> openStates = new ArrayList<>();
    LaneListener listener =
        new TradingListener() {
          @Override
          public void onEvent(OrderEvent event) {
            openStates.add(subject.client.hasOpenResults());
            throw new UnsupportedOperationException();
          }
        };
    openClient(ResumePoint.ofStep(1), listener);
    assertThatThrownBy(subject::runUntilSettled).isInstanceOf(UnsupportedOperationException.class);
    assertThat(openStates).containsExactly(true);
    assertThat(subject.client.hasOpenResults()).isTrue();
  }

  /** Keeps two steps, and logs others until the log is longer than before. */
  private void restoreBackup() {
    subject.client.close();
    subject.log.startEpoch(Incarnations.getInitialPromise(1) + 1, 2);
    subject.restartGateway(0);
    subject.restartGateway(1);
    openClient(ResumePoint.ofStep(1), new CallbackChecker());
    sendOrders();
  }

  private void openClient(ResumePoint point, LaneListener listener) {
    subject.client.close();
    subject.client =
        new RemoteClient(
            BinarySimulation.CONFIG,
            listener,
            new LaneClientOptions().setResumePoint(point),
            subject.log.clock,
            index -> CompletableFuture.completedFuture(subject.gateways[index].connect(n -> n)));
  }
}

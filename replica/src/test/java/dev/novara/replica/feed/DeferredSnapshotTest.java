package dev.novara.replica.feed;

import static org.assertj.core.api.Assertions.assertThat;

import dev.novara.protocol.ControlKind;
import dev.novara.protocol.OrderType;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** A snapshot is requested while the final log ends with a cancel on disconnect. */
class DeferredSnapshotTest extends FeedFixture {
  @BeforeEach
  void requestSnapshotAtACancel() {
    log.addRestingOrders(1, 3);
    log.addStep(1, OrderType.DISCONNECT_CANCEL, 0, 0, 0, 0, 0);
    log.sealBlock();
    applyLog();
    replicas.getFirst().feed.getApplier().requestSnapshot();
    runCycles(1000);
  }

  @Test
  void isTakenAfterTheNextStep() {
    log.addControlStep(ControlKind.SET_CANCEL_ON_DISCONNECT, 1, 0);
    applyLog();
    assertSnapshotCoversLog();
  }

  @Test
  @ExpectedToFail(
      value = "a snapshot cannot record that the registration has yet to end",
      withExceptions = AssertionError.class)
  void isTakenWithoutASequencer() {
    assertSnapshotCoversLog();
  }

  private void assertSnapshotCoversLog() {
    runCycles(1000);
    assertThat(replicas.getFirst().feed.getApplier().getSnapshotPosition().lastStep())
        .isEqualTo(log.getLastStep());
  }
}

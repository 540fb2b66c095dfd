package dev.novara.replica.feed;

import static org.assertj.core.api.Assertions.assertThat;

import dev.novara.book.OrderBook;
import dev.novara.protocol.ControlKind;
import dev.novara.protocol.OrderType;
import dev.novara.protocol.block.LogPosition;
import dev.novara.protocol.net.Principal;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A snapshot is requested while the final log ends with a cancel on disconnect. */
class DeferredSnapshotTest extends FeedFixture {
  private long previousBlockStep;

  @BeforeEach
  void requestSnapshotAtACancel() {
    log.addRestingOrders(1, 3);
    previousBlockStep = log.getLastStep();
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
  void isTakenWithoutASequencer() {
    assertSnapshotPrecedesCancel(requestSnapshotAsOperator());
    assertSnapshotPrecedesCancel(requestSnapshotAsOperator());

    isTakenAfterTheNextStep();
  }

  @Test
  void isTakenBeforeTheApplierOfARestartedReplicaHasReachedTheCancel() {
    ScriptedReplica replica = replicas.getFirst();
    replica.stop();
    replica.start();
    runUntil(replica.feed.getApplier()::isFollowing);
    replica.isApplierBlocked = true;
    finalizeLog();

    long blockIndex = requestSnapshotAsOperator();
    replica.isApplierBlocked = false;

    assertSnapshotPrecedesCancel(blockIndex);
  }

  @Test
  void precedesEmptyBlocksAndTheConsecutiveCancelsOfAnEarlierRelease() {
    log.startEpoch();
    log.addStep(2, OrderType.DISCONNECT_CANCEL, 0, 0, 0, 0, 0);
    log.sealBlock();
    log.sealBlock();
    applyLog();

    assertSnapshotPrecedesCancel(requestSnapshotAsOperator());
  }

  private long requestSnapshotAsOperator() {
    return openQueries(Principal.OPERATOR).requestSnapshot(0, log.getLastStep());
  }

  /** Waits for the block index in the response, as {@code novara snapshot} does. */
  private void assertSnapshotPrecedesCancel(long blockIndex) {
    runUntil(() -> getSnapshotPosition().blockIndex() >= blockIndex);
    try (var book = new OrderBook(GeneratedLog.VENUE)) {
      replicas
          .getFirst()
          .directory
          .getSnapshots()
          .loadNewestAtOrBefore(Long.MAX_VALUE, book::readSnapshot);
      assertThat(book.getLastStep()).isEqualTo(previousBlockStep);
      assertThat(book.getRestingOrderCount()).isEqualTo(3);
    }
  }

  private LogPosition getSnapshotPosition() {
    return replicas.getFirst().feed.getApplier().getSnapshotPosition();
  }

  private void assertSnapshotCoversLog() {
    runCycles(1000);
    assertThat(getSnapshotPosition().lastStep()).isEqualTo(log.getLastStep());
  }
}

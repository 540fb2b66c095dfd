package dev.novara.gateway.binary;

import static org.assertj.core.api.Assertions.assertThat;

import dev.novara.client.ConnectionState;
import dev.novara.protocol.ExpectedToFail;
import org.junit.jupiter.api.Test;

final class BinaryOverloadTest {
  private static final int TICKS_PER_MILLISECOND = (int) (1_000_000 / BinarySimulation.TICK_NANOS);

  private final BinarySimulation subject = new BinarySimulation(1);

  @Test
  @ExpectedToFail(
      value = "a bind waits until a replica has applied its fence",
      failure = "rebind ticks with a backlog")
  void aRebindDoesNotWaitForTheAppliersBacklog() {
    subject.runUntilSettled();
    assertThat(countRebindTicks(0)).isLessThan(200 * TICKS_PER_MILLISECOND);

    assertThat(countRebindTicks(1000 * TICKS_PER_MILLISECOND))
        .as("rebind ticks with a backlog")
        .isLessThan(200 * TICKS_PER_MILLISECOND);
  }

  @Test
  void aClientKeepsItsSessionWhileBothGatewaysBecomeSlower() {
    subject.runUntilSettled();
    assertThat(countUnboundTicks(5)).isZero();

    assertThat(countUnboundTicks(50))
        .as("ticks without a session under a growing overload")
        .isZero();
  }

  @Test
  void aClientKeepsItsSessionWhileBothGatewaysAreEquallySlow() {
    subject.runUntilSettled();
    assertThat(countUnboundTicks(5)).isZero();
    // The client has two seconds to adapt.
    countUnboundTicks(50);

    assertThat(countUnboundTicks(50)).as("ticks without a session under overload").isZero();
  }

  /** Restarts the client's gateway. The applier takes one tick for each of the other's steps. */
  private int countRebindTicks(int backlogSteps) {
    subject.log.maxAppliedStep = subject.log.lastStep;
    for (int count = 0; count < backlogSteps; count++) {
      subject.log.appendOrder(0, 1, 0);
    }
    subject.restartGateway(subject.client.getGatewayIndex());
    subject.runUntil(() -> !isBound());
    int tickCount =
        subject.runUntil(
            () -> {
              subject.log.maxAppliedStep++;
              return isBound();
            });
    subject.log.maxAppliedStep = Long.MAX_VALUE;
    return tickCount;
  }

  /** Trades for two seconds, in which each duty cycle of a gateway takes {@code cycleMillis}. */
  private int countUnboundTicks(int cycleMillis) {
    int cycleTicks = cycleMillis * TICKS_PER_MILLISECOND;
    int unboundCount = 0;
    for (int tick = 0; tick < 2000 * TICKS_PER_MILLISECOND; tick++) {
      if (tick % cycleTicks == 0) {
        subject.pauseTicks[0] = cycleTicks;
        subject.pauseTicks[1] = cycleTicks;
        subject.trySendOrder();
      }
      subject.tick();
      unboundCount += isBound() ? 0 : 1;
    }
    return unboundCount;
  }

  private boolean isBound() {
    return subject.client.getConnectionState() == ConnectionState.CONNECTED;
  }
}

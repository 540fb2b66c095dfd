package dev.novara.gateway.binary;

import static org.assertj.core.api.Assertions.assertThat;

import dev.novara.client.ConnectionState;
import dev.novara.client.remote.codec.UnbindEncoder;
import org.junit.jupiter.api.Test;

final class BinaryOverloadTest {
  private static final int TICKS_PER_MILLISECOND = (int) (1_000_000 / BinarySimulation.TICK_NANOS);

  private final BinarySimulation subject = new BinarySimulation(1);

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

  @Test
  void aFailedWriteToTheFormerGatewayKeepsTheConnectionToTheNext() {
    subject.runUntilSettled();
    subject.gateways[1].pipes.getFirst().breakingTemplateId = UnbindEncoder.TEMPLATE_ID;
    subject.pauseTicks[1] = Integer.MAX_VALUE;
    subject.trySendOrder();

    subject.runUntil(() -> subject.client.getLastFailure().contains("broken pipe"));
    subject.runUntil(() -> isBound() && subject.client.getGatewayIndex() == 0);

    assertThat(subject.gateways[0].pipes).as("connections to the healthy gateway").hasSize(1);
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

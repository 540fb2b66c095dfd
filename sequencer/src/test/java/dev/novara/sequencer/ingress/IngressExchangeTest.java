package dev.novara.sequencer.ingress;

import static org.assertj.core.api.Assertions.assertThat;

import dev.novara.protocol.ingress.IngressShards;
import org.junit.jupiter.api.Test;

class IngressExchangeTest {
  private final IngressExchange exchange =
      new IngressExchange(new IngressShards(4, 0b1100, 2), new RecordExchange(2, 64, 0));

  @Test
  void nextEpochWaitsUntilEveryThreadHasSeenTheEndOfTheLast() {
    assertThat(exchange.isEpochEndAcknowledged()).isTrue();
    exchange.publishEpoch(3, 10);
    exchange.acknowledgeEpochWord(0, exchange.getEpochWord());
    exchange.acknowledgeEpochWord(1, exchange.getEpochWord());
    assertThat(exchange.isEpochEndAcknowledged()).isFalse();

    exchange.publishEpoch(0, 99);
    exchange.acknowledgeEpochWord(0, exchange.getEpochWord());
    assertThat(exchange.isEpochEndAcknowledged()).isFalse();
    assertThat(exchange.getFinalStep()).as("the final step of epoch 3").isEqualTo(10);

    exchange.acknowledgeEpochWord(1, exchange.getEpochWord());
    exchange.publishEpoch(0, 99);
    assertThat(exchange.isEpochEndAcknowledged()).isTrue();
  }
}

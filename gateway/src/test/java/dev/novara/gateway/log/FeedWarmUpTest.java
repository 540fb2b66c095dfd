package dev.novara.gateway.log;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

final class FeedWarmUpTest {
  @Test
  void theFeedClientAcceptsItsSteps() {
    assertThat(FeedWarmUp.run()).isGreaterThan(100_000);
  }
}

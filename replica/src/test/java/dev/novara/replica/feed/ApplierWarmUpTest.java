package dev.novara.replica.feed;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class ApplierWarmUpTest {
  @Test
  void theScratchOrdersTrade() {
    assertThat(ApplierWarmUp.run()).isGreaterThan(100);
  }
}

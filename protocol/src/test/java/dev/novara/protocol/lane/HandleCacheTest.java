package dev.novara.protocol.lane;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class HandleCacheTest {
  @Test
  void cacheKeepsOrdersThatOutliveItsSmallTableAndForgetsAnEarlierEpoch() {
    var cache = new HandleCache(1_000_000);
    for (int id = 1; id <= 10_000; id++) {
      cache.addHandle(1, 3, id, 32 * id);
    }
    int foundCount = 0;
    for (int id = 1; id <= 10_000; id++) {
      foundCount += cache.findHandle(3, id) == 32 * id ? 1 : 0;
    }
    assertThat(foundCount).isGreaterThan(9800);
    assertThat(cache.findHandle(3, 0)).isZero();
    cache.addHandle(2, 3, 10_001, 64);
    assertThat(cache.findHandle(3, 10_000)).isZero();
  }
}

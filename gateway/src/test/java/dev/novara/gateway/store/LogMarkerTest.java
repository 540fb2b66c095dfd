package dev.novara.gateway.store;

import static org.assertj.core.api.Assertions.assertThat;

import dev.novara.client.OfferResult;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;

final class LogMarkerTest {
  @Test
  void aMarkerIsRepeatedUntilItIsApplied() {
    var marker = new LogMarker(Path.of("store"), 0);
    marker.scheduleMarker(1);
    long nowNanos = System.nanoTime();
    for (int count = 0; count < 1000; count++, nowNanos += 100_000_000) {
      assertThat(marker.isDue(nowNanos)).isTrue();
      marker.offerMarker(_ -> OfferResult.ENQUEUED, 1, nowNanos);
      marker.handleFailure();
    }
    marker.offerMarker(_ -> OfferResult.ENQUEUED, 1, nowNanos);
    assertThat(marker.isDue(nowNanos + 1_000_000_000)).isFalse();
  }
}

package dev.novara.replica.feed;

import static org.assertj.core.api.Assertions.assertThat;

import dev.novara.protocol.feed.FeedRecord;
import org.junit.jupiter.api.Test;

class LongOrderWarmUpTest {
  @Test
  void sendsTheOrdersTheirCancelsAndTheirFills() {
    assertThat(LongOrderWarmUp.run() / FeedRecord.BYTES).isBetween(4000L, 4010L);
  }
}

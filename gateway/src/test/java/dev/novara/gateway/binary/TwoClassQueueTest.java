package dev.novara.gateway.binary;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

final class TwoClassQueueTest {
  @Test
  void lightAndHeavyItemsTakeTurnsInTheirOwnOrder() {
    var queue = new TwoClassQueue<String>();
    Stream.of("H1", "H2", "H3", "H4", "L1", "L2")
        .forEach(item -> queue.add(item, item.startsWith("L")));

    assertThat(Stream.generate(queue::remove).limit(queue.size()))
        .containsExactly("L1", "H1", "L2", "H2", "H3", "H4");
    assertThat(queue.isEmpty()).isTrue();
  }
}

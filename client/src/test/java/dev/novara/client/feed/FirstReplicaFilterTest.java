package dev.novara.client.feed;

import static org.assertj.core.api.Assertions.assertThat;

import dev.novara.client.feed.FirstReplicaFilter.Decision;
import dev.novara.protocol.Incarnations;
import org.junit.jupiter.api.Test;

final class FirstReplicaFilterTest {
  private static final int RESTORED_EPOCH = Incarnations.getInitialPromise(1) + 1;

  @Test
  void anEarlierGenerationIsRefusedAlthoughNoReplicaHasASequencer() {
    var filter = new FirstReplicaFilter(5);

    assertThat(filter.checkReplica(7, 0)).isEqualTo(Decision.SKIP);
    assertThat(filter.checkReplica(RESTORED_EPOCH, 0)).isEqualTo(Decision.SKIP);
    assertThat(filter.checkReplica(7, 3)).isEqualTo(Decision.REFUSE);
    assertThat(filter.checkReplica(RESTORED_EPOCH, 4)).isEqualTo(Decision.ACCEPT);
  }
}

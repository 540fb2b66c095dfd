package dev.novara.bench.command;

import static org.assertj.core.api.Assertions.assertThat;

import dev.novara.client.feed.FeedQueries.StatusResult;
import dev.novara.consensus.session.ClusterObserver.ReplicaFault;
import dev.novara.consensus.session.ClusterObserver.View;
import dev.novara.protocol.feed.ReplicaState;
import dev.novara.protocol.feed.ReplicaStatus;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class ReplicaProbeTest {
  @Test
  void repairIsPendingWhileASyncedReplicaIsDamaged() {
    var view = new View(5, Map.of(0, ReplicaFault.DAMAGED_LOG), Map.of());

    assertThat(ReplicaProbe.isRepairPending(view, createResults(5))).isTrue();
  }

  @Test
  void repairIsPendingOnlyIfTheReplicaThatTheViewLacksIsRunning() {
    var view = new View(4, Map.of(), Map.of());

    assertThat(ReplicaProbe.isRepairPending(view, createResults(5))).isTrue();
    assertThat(ReplicaProbe.isRepairPending(view, createResults(4))).isFalse();
  }

  private static List<StatusResult> createResults(int answerCount) {
    var status = new ReplicaStatus(ReplicaState.SYNCED, true, false, 1, 9, 9, 9, 1, 3, 0, 0);
    return IntStream.range(0, 5)
        .mapToObj(index -> new StatusResult(index, index < answerCount ? status : null, ""))
        .toList();
  }
}

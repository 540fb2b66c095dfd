package dev.novara.consensus.warmup;

import static org.assertj.core.api.Assertions.assertThat;

import dev.novara.protocol.Limits;
import dev.novara.protocol.net.Network.Connection;
import dev.novara.protocol.net.Principal;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Which replica a starting standby asks for its book. One replica reports a far newer snapshot. */
class StandbySourceTest {
  private final ScriptedCluster cluster = ScriptedCluster.createServing();
  private final List<Integer> askedIndexes = new ArrayList<>();

  @ParameterizedTest
  @ValueSource(ints = {0, 1, 2, 3, 4})
  void aStandbyAsksTheReplicaWithTheNewestSnapshot(int newestIndex) {
    startStandby(newestIndex);

    cluster.runTimeouts(2);

    // The first request precedes the other replicas' statuses.
    assertThat(askedIndexes.stream().distinct()).hasSizeLessThanOrEqualTo(2).endsWith(newestIndex);
  }

  @Test
  void aStandbyLeavesThatReplicaIfItNeverAnswers() {
    startStandby(0);

    cluster.runUntil(() -> cluster.getProposer(1).getLog().getTail().getLastStep() == 100);

    assertThat(askedIndexes).contains(0);
  }

  private void startStandby(int newestIndex) {
    for (int index = 0; index < Limits.REPLICA_COUNT; index++) {
      int replicaIndex = index;
      cluster.killReplica(index);
      cluster.startReplica(index, new ReportingStorage(index, index == newestIndex));
      cluster.runUntil(() -> cluster.isSynced(replicaIndex));
    }
    cluster.addSteps(0, 100);
    cluster.runTimeouts(1);
    cluster.startSequencer(1);
  }

  private final class ReportingStorage extends MemoryStorage {
    private final int replicaIndex;
    private final boolean isNewest;

    ReportingStorage(int replicaIndex, boolean isNewest) {
      super(MemoryCluster.TAIL_BYTES, true);
      this.replicaIndex = replicaIndex;
      this.isNewest = isNewest;
    }

    @Override
    public long getSnapshotStep() {
      return isNewest ? 2 * cluster.settings.getSnapshotCostSteps() : replicaIndex;
    }

    @Override
    public void onFetchRequest(
        Connection connection,
        long requestId,
        long firstBlockIndex,
        boolean isFinalOnly,
        boolean isSnapshotPreferred) {
      if (connection.getPeer().equals(Principal.ofSequencer(1))) {
        askedIndexes.add(replicaIndex);
        if (isNewest) {
          return;
        }
      }
      super.onFetchRequest(connection, requestId, firstBlockIndex, isFinalOnly, false);
    }
  }
}

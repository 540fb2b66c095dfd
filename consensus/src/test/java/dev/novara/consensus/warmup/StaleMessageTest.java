package dev.novara.consensus.warmup;

import static org.assertj.core.api.Assertions.assertThat;

import dev.novara.consensus.proposer.Proposer;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A request or a report that no longer describes the cluster causes no outage. */
class StaleMessageTest {
  private final ScriptedCluster cluster = ScriptedCluster.createServing();

  @ParameterizedTest
  @ValueSource(ints = {11, 30})
  void aPausedReplicaIgnoresAnExpiredRepairRequest(int pauseTimeouts) {
    var isDamaged = new AtomicBoolean();
    var isRepairPermitted = new AtomicBoolean();
    cluster.killReplica(0);
    cluster.startReplica(
        0,
        new MemoryStorage(MemoryCluster.TAIL_BYTES, true) {
          @Override
          public long getDamagedBlockIndex() {
            return isDamaged.get() ? 1 : 0;
          }

          @Override
          public void permitRepair(long lostBlockIndex, long sendNanos) {
            isRepairPermitted.set(true);
          }
        });
    cluster.runUntil(() -> cluster.isSynced(0));
    isDamaged.set(true);
    cluster.runUntil(() -> cluster.messages.contains("replica 0 is to repair its damaged block 1"));
    MemoryCluster.Replica paused = cluster.replicas.remove(0);
    cluster.runTimeouts(pauseTimeouts);
    MemoryStorage disk = cluster.killReplica(3);
    cluster.killReplica(4);

    cluster.replicas.put(0, paused);
    cluster.runTimeouts(30);

    assertThat(isRepairPermitted).isFalse();
    cluster.startReplica(3, disk);
    cluster.runUntil(isRepairPermitted::get);
  }

  @Test
  void aLaggingStandbyDoesNotResignForTheLeaderThatWasKilled() {
    var pipeline =
        new MemoryPipeline() {
          @Override
          public long getAppliedStep() {
            return 0;
          }
        };
    Proposer standby = cluster.startSequencer(1, pipeline).getProposer();
    cluster.addSteps(0, (int) cluster.settings.getSnapshotCostSteps() + 1);
    cluster.runTimeouts(20);

    cluster.killSequencer(0);
    cluster.runUntil(standby::isServing);

    assertThat(standby.getElectionCount()).isOne();
  }
}

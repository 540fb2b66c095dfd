package dev.novara.consensus.warmup;

import static org.assertj.core.api.Assertions.assertThat;

import dev.novara.consensus.proposer.Proposer;
import dev.novara.protocol.Limits;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A standby keeps its book, however far the partitioned leader's last blocks have come. */
class PartitionedLeaderTest {
  private static final int UNFINALIZED_BLOCK_COUNT = 2;
  private static final int LENGTH_COUNT = UNFINALIZED_BLOCK_COUNT + 1;

  /**
   * The bits of {@code slowMask} name the replicas whose grants are late. Replica 3 is the
   * standby's source, so it can supply blocks that no granter has.
   */
  @ParameterizedTest
  @ValueSource(ints = {0, 0b00011, 0b01001, 0b11000, 0b10100})
  void theStandbyTakesOverWithoutARebuild(int slowMask) {
    int caseCount = Math.powExact(LENGTH_COUNT, Limits.REPLICA_COUNT);
    for (int caseIndex = 0; caseIndex < caseCount; caseIndex++) {
      ScriptedCluster cluster = ScriptedCluster.createServing();
      Proposer standby = cluster.startSequencer(1);
      cluster.addSteps(0, 5);
      cluster.runTimeouts(2);

      partitionLeader(cluster, caseIndex);
      cluster.runUntil(() -> standby.getRole() == Proposer.Role.CANDIDATE);
      cluster.stalledDisks.addAll(
          IntStream.range(0, Limits.REPLICA_COUNT)
              .filter(index -> (slowMask >> index & 1) != 0)
              .boxed()
              .toList());
      cluster.runTimeouts(1);
      cluster.stalledDisks.clear();
      cluster.runUntil(standby::isServing);

      assertThat(cluster.messages)
          .as("case %d", caseIndex)
          .noneMatch(message -> message.contains("rebuil") || message.contains("snapshot"));
      assertThat(standby.getElectionCount()).as("case %d", caseIndex).isOne();
    }
  }

  /**
   * Digit {@code i} of {@code caseIndex} is the count of further blocks that replica i receives.
   */
  private static void partitionLeader(ScriptedCluster cluster, int caseIndex) {
    cluster.holdResponses(0, 0, 1, 2, 3, 4);
    for (int blockCount = 0; blockCount <= UNFINALIZED_BLOCK_COUNT; blockCount++) {
      for (int index = 0; index < Limits.REPLICA_COUNT; index++) {
        if (caseIndex / Math.powExact(LENGTH_COUNT, index) % LENGTH_COUNT == blockCount) {
          cluster.holdRequests(0, index);
        }
      }
      cluster.addSteps(0, 1);
      cluster.runCycle();
    }
  }
}

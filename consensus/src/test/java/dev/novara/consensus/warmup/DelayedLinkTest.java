package dev.novara.consensus.warmup;

import static org.assertj.core.api.Assertions.assertThat;

import dev.novara.consensus.voter.Voter;
import org.junit.jupiter.api.Test;

/** A replica whose stream is delayed receives heartbeats, and flushes each block that it knows. */
class DelayedLinkTest {
  private final ScriptedCluster cluster = ScriptedCluster.createServing();
  private final Voter voter = cluster.getVoter(4);

  @Test
  void aReplicaLagsWhileItsLinkIsSlowerThanItsStream() {
    // The heartbeats alone are ten frames per election timeout.
    int staleCount = 0;
    for (int count = 0; count < 200; count++) {
      cluster.limitRequests(0, 4, 8);
      cluster.addSteps(0, 1);
      // Each step takes one election timeout, and the limit is ten of them.
      if (voter.hasSequencer() && cluster.getFinalStep(0) - voter.getFinalStep() > 12) {
        staleCount++;
        assertThat(voter.isLagging()).as("at step %d", count).isTrue();
      }
      assertThat(cluster.getVoter(0).isLagging()).isFalse();
      cluster.runTimeouts(1);
    }
    assertThat(staleCount).isGreaterThan(50);

    cluster.healLinks();
    cluster.runTimeouts(1);

    assertThat(voter.hasSequencer()).isTrue();
    assertThat(voter.isLagging()).isFalse();
    assertThat(voter.getFinalStep()).isEqualTo(200);
  }
}

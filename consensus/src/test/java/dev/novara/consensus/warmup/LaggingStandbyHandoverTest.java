package dev.novara.consensus.warmup;

import static org.assertj.core.api.Assertions.assertThat;

import dev.novara.consensus.proposer.Proposer;
import dev.novara.protocol.block.BlockHeader;
import org.junit.jupiter.api.Test;

class LaggingStandbyHandoverTest {
  private final ScriptedCluster cluster = ScriptedCluster.createServing();

  /** A pipeline that applies one block for each election timeout. */
  private final class SlowPipeline extends MemoryPipeline {
    private long dueNanos;

    @Override
    public boolean offerBlock(BlockHeader block) {
      if (cluster.getNowNanos() < dueNanos) {
        return false;
      }
      dueNanos = cluster.getNowNanos() + cluster.settings.electionTimeoutNanos();
      return super.offerBlock(block);
    }
  }

  @Test
  void handoverToALaggingStandbyStopsTheVenueForAtMostTheSettleTime() {
    Proposer active = cluster.getProposer(0);
    Proposer standby = cluster.startSequencer(1, new SlowPipeline()).getProposer();
    cluster.runTimeouts(1);
    cluster.addSteps(0, 4 * cluster.settings.getMaxUnfinalizedSteps());

    active.onHandoverRequest(Proposer.ANY_STANDBY);
    long outageNanos = 0;
    for (int cycle = 0; cycle < 400 * MemoryCluster.CYCLES_PER_TIMEOUT; cycle++) {
      cluster.runCycle();
      outageNanos += active.isServing() || standby.isServing() ? 0 : MemoryCluster.CYCLE_NANOS;
    }

    assertThat(outageNanos)
        .as("time without a serving sequencer")
        .isLessThan(
            cluster.settings.getSettleNanos() + 10 * cluster.settings.electionTimeoutNanos());
  }

  @Test
  void retiredSequencerServesUntilTheStandbyHasCaughtUp() {
    Proposer active = cluster.getProposer(0);
    Proposer standby = cluster.startSequencer(1, new SlowPipeline()).getProposer();
    cluster.runTimeouts(1);
    cluster.addSteps(0, 5 * cluster.settings.getMaxUnfinalizedSteps() / 2);

    active.retire();
    cluster.runTimeouts(2);
    assertThat(active.isServing()).isTrue();

    for (int count = 0; count < 400 && active.isServing(); count++) {
      cluster.runTimeouts(1);
    }
    assertThat(active.getLog().getFinalStep() - standby.getOwnReport().getAppliedStep())
        .isLessThanOrEqualTo(2L * cluster.settings.getMaxUnfinalizedSteps());
    assertThat(active.isServing()).isFalse();
  }
}

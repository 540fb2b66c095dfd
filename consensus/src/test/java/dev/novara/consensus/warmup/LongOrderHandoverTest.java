package dev.novara.consensus.warmup;

import static org.assertj.core.api.Assertions.assertThat;

import dev.novara.consensus.proposer.Proposer;
import org.junit.jupiter.api.Test;

class LongOrderHandoverTest {
  /** A pipeline that stops only when the test ends its last step. */
  private static final class LongOrderPipeline extends MemoryPipeline {
    @Override
    public void requestStop() {}

    void completeOrder() {
      addStep();
      super.requestStop();
    }
  }

  @Test
  void handoverWaitsForTheFinalityOfAStepThatTakesThirtyElectionTimeouts() {
    ScriptedCluster cluster = ScriptedCluster.createFormatted();
    var pipeline = new LongOrderPipeline();
    Proposer active = cluster.startSequencer(0, pipeline).getProposer();
    cluster.runUntil(active::isServing);

    active.requestHandover();
    cluster.runTimeouts(30);
    pipeline.completeOrder();
    cluster.runUntil(() -> active.getRole() == Proposer.Role.STANDBY);

    assertThat(active.getLog().getFinalStep()).isOne();
  }
}

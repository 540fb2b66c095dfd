package dev.novara.consensus.warmup;

import static org.assertj.core.api.Assertions.assertThat;

import dev.novara.consensus.messages.ApplierReport;
import dev.novara.consensus.proposer.ProposerEndpoint;
import org.junit.jupiter.api.Test;

class ApplierReportTest {
  private final ScriptedCluster cluster = ScriptedCluster.createServing();

  private static final class ReportingStorage extends MemoryStorage implements ApplierReport {
    ReportingStorage() {
      super(MemoryCluster.TAIL_BYTES, true);
    }

    @Override
    public ApplierReport getApplierReport() {
      return this;
    }

    @Override
    public long getAppliedStep() {
      return 7;
    }

    @Override
    public long getStepsPerSecond() {
      return 9;
    }

    @Override
    public boolean hasGateway() {
      return true;
    }
  }

  @Test
  void aVoteTellsTheSequencerTheProgressOfItsReplicasBook() {
    cluster.killReplica(4);
    cluster.startReplica(4, new ReportingStorage());
    cluster.runUntil(() -> cluster.isSynced(4));
    cluster.addSteps(0, 10);
    cluster.runTimeouts(1);

    ProposerEndpoint endpoint = cluster.sequencers.get(0).endpoint();
    assertThat(endpoint.getSession(4).getApplierReport())
        .returns(7L, ApplierReport::getAppliedStep)
        .returns(9L, ApplierReport::getStepsPerSecond)
        .returns(true, ApplierReport::hasGateway);
    assertThat(endpoint.getSession(0).getApplierReport().hasGateway()).isFalse();
  }
}

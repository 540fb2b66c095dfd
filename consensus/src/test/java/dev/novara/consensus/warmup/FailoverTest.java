package dev.novara.consensus.warmup;

import static org.assertj.core.api.Assertions.assertThat;

import dev.novara.consensus.proposer.Proposer;
import dev.novara.consensus.proposer.Proposer.Role;
import dev.novara.consensus.session.ExitReportSender;
import dev.novara.protocol.net.Principal;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** The waits that a failover avoids. */
class FailoverTest {
  private static final int[] ALL_REPLICAS = {0, 1, 2, 3, 4};

  private final ScriptedCluster cluster = ScriptedCluster.createServing();
  private final Proposer active = cluster.getProposer(0);

  @BeforeEach
  void finalizeSteps() {
    cluster.addSteps(0, 5);
  }

  @Test
  void anExitReportReplacesASequencerWhoseConnectionsAreStillOpen() {
    Proposer standby = startStandby();
    cluster.partition(0, ALL_REPLICAS);

    reportExit(active.getEpoch());

    assertThat(standby.isServing()).isTrue();
    assertThat(cluster.getFinalStep(1)).isEqualTo(5);
  }

  @Test
  void anExitReportOfAnEarlierEpochChangesNothing() {
    Proposer successor = startStandby();
    active.requestHandover();
    cluster.runUntil(successor::isServing);
    cluster.messages.clear();

    reportExit(1);

    assertThat(successor.isServing()).isTrue();
    assertThat(cluster.messages).noneMatch(message -> message.contains("closed"));
  }

  @Test
  void aWrongExitReportLosesNoStep() {
    startStandby();

    reportExit(active.getEpoch());
    cluster.runTimeouts(3);

    int servingIndex = active.isServing() ? 0 : 1;
    cluster.addSteps(servingIndex, 2);
    cluster.runTimeouts(1);
    assertThat(cluster.getFinalStep(servingIndex)).isEqualTo(7);
  }

  @Test
  void grantersFlushTheEpochStartBeforeTheirFirstVoteArrives() {
    Proposer standby = startStandby();
    cluster.killSequencer(0);
    cluster.runUntil(() -> standby.getRole() == Role.ACTIVE);

    cluster.holdResponses(1, ALL_REPLICAS);
    cluster.runTimeouts(1);

    assertThat(cluster.getFlushedPosition(0).epoch()).isEqualTo(standby.getEpoch());
    assertThat(standby.isServing()).isFalse();
  }

  @Test
  void aLateGranterAlsoFlushesTheEpochStartBeforeItsFirstVoteArrives() {
    Proposer standby = startStandby();
    cluster.stalledDisks.addAll(List.of(0, 1));
    cluster.killSequencer(0);
    cluster.runUntil(() -> standby.getRole() == Role.CANDIDATE);
    // The request for confirmations follows the grants of replicas 2 to 4, and is held back.
    cluster.runCycle();
    cluster.holdRequests(1, 4);
    cluster.runTimeouts(1);
    cluster.stalledDisks.clear();
    cluster.runTimeouts(1);
    cluster.healLinks();
    cluster.runUntil(() -> standby.getRole() == Role.ACTIVE);

    cluster.holdResponses(1, ALL_REPLICAS);
    cluster.runTimeouts(1);

    assertThat(cluster.getFlushedPosition(0).epoch()).isEqualTo(standby.getEpoch());
  }

  @Test
  void aSequencerThatLostItsLanesDoesNotStandAgainstItsSuccessor() {
    cluster.partition(0, ALL_REPLICAS);

    cluster.sequencers.get(0).pipeline().requestStop();
    cluster.runTimeouts(1);

    assertThat(active.getRole()).isEqualTo(Role.STANDBY);
    assertThat(active.getElectionCount()).isOne();
  }

  @Test
  void aWinnerWithoutABookLeavesTheLeadToASequencerThatHasOne() {
    cluster.addSteps(0, 2000);
    Proposer restarted = cluster.startSequencer(1);
    cluster.runUntil(() -> restarted.getHighestEpoch() == 1);

    restarted.onSequencerFailed(1);
    cluster.runUntil(() -> restarted.getRole() == Role.CANDIDATE);
    cluster.runUntil(() -> restarted.getRole() != Role.CANDIDATE);

    assertThat(cluster.messages).anyMatch(message -> message.endsWith("this book is rebuilt"));
    cluster.runUntil(active::isServing);
    assertThat(cluster.getFinalStep(0)).isEqualTo(2005);
  }

  @Test
  void aWinnerWhoseBookIsStillLoadingLeavesTheLeadToASequencerThatHasOne() {
    cluster.addSteps(0, 2000);
    var loadingPipeline =
        new MemoryPipeline() {
          @Override
          public long getAppliedStep() {
            return 0;
          }
        };
    Proposer restarted = cluster.startSequencer(1, loadingPipeline).getProposer();
    cluster.runUntil(() -> restarted.getLog().getTail().getLastStep() == 2005);

    restarted.onSequencerFailed(1);
    cluster.runUntil(() -> restarted.getRole() == Role.CANDIDATE);
    cluster.runUntil(() -> restarted.getRole() != Role.CANDIDATE);

    assertThat(cluster.messages).anyMatch(message -> message.endsWith("this book is rebuilt"));
  }

  private Proposer startStandby() {
    Proposer standby = cluster.startSequencer(1);
    cluster.runTimeouts(2);
    return standby;
  }

  /** Reports the exit, and runs for half of the election timeout in all. */
  private void reportExit(int epoch) {
    var network =
        new MemoryNetwork(
            new Principal(Principal.Role.MONITOR, 0), cluster.listeners, (_, _) -> true);
    var sender = new ExitReportSender(cluster.settings, network, () -> 0);
    for (int cycle = 0; cycle < MemoryCluster.CYCLES_PER_TIMEOUT / 2; cycle++) {
      network.poll(sender, 0);
      sender.doWork();
      if (cycle == 2) {
        sender.reportExit(epoch);
      }
      cluster.runCycle();
    }
  }
}

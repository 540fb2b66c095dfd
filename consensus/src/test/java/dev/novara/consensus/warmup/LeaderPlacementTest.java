package dev.novara.consensus.warmup;

import static org.assertj.core.api.Assertions.assertThat;

import dev.novara.consensus.ConsensusSettings;
import dev.novara.consensus.codec.Stall;
import dev.novara.consensus.proposer.Proposer;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Two sequencers on different lane directories. */
class LeaderPlacementTest {
  private final ScriptedCluster cluster = ScriptedCluster.createServing();
  private final Proposer first = cluster.getProposer(0);
  private final Proposer second = cluster.startSequencer(1);

  @BeforeEach
  void separateLaneDirectories() {
    second.getOwnReport().setLaneDirectoryId(2);
    setLanes(second, 0, 0);
    cluster.runTimeouts(5);
  }

  @Test
  void theLeadReturnsToARestartedSenderFromAnIdleClient() {
    setLanes(second, 1, 0);
    setLanes(first, 0, 0);
    cluster.runUntil(second::isServing);
    cluster.runTimeouts(20);

    setLanes(first, 1, 1);
    cluster.runTimeouts(4);

    assertThat(first.isServing()).isTrue();
  }

  @Test
  void idleClientsAndAPriorityDoNotTakeTheLeadFromAClient() {
    setLanes(first, 1, 0);
    setLanes(second, 0b111, 0);
    second.getOwnReport().setPriority(3);

    cluster.runTimeouts(100);

    assertThat(second.getElectionCount()).isZero();
  }

  @Test
  void moreSendersTakeTheLeadAfterTheSettleTime() {
    setLanes(first, 0b111, 1);
    setLanes(second, 0b11, 0b11);
    cluster.runTimeouts(9);
    assertThat(second.getElectionCount()).isZero();

    cluster.runTimeouts(3);

    assertThat(second.isServing()).isTrue();
  }

  @Test
  void aStandbyThatWarmsUpTakesTheLeadOnlyIfItHasAllSenders() {
    second.setWarmingUp(true);
    setLanes(second, 0b11, 0b11);
    cluster.runTimeouts(100);
    assertThat(second.getElectionCount()).isZero();

    setLanes(first, 1, 0);
    cluster.runTimeouts(3);

    assertThat(second.isServing()).isTrue();
  }

  @Test
  void differentObservationsOfOneDirectoryMoveNothing() {
    second.getOwnReport().setLaneDirectoryId(first.getOwnReport().getLaneDirectoryId());
    setLanes(first, 0, 0);
    setLanes(second, 1, 1);

    cluster.runTimeouts(100);

    assertThat(second.getElectionCount()).isZero();
  }

  @Test
  void aPinnedSequencerLeadsWithoutClientsUntilTheNextHandover() {
    first.onHandoverRequest(1);
    cluster.runTimeouts(2);
    assertThat(second.isServing()).isTrue();
    cluster.runTimeouts(200);
    assertThat(first.getElectionCount()).isOne();

    second.onHandoverRequest(-1);
    cluster.runTimeouts(200);
    assertThat(first.isServing()).isTrue();
    assertThat(second.getElectionCount()).isOne();
  }

  @Test
  void aPinOutlivesTheRestartOfEachSequencer() {
    first.onHandoverRequest(1);
    cluster.runUntil(second::isServing);
    cluster.killSequencer(0);
    Proposer restartedFirst = cluster.startSequencer(0);
    cluster.runTimeouts(100);
    assertThat(restartedFirst.getElectionCount()).isZero();

    cluster.killSequencer(1);
    cluster.runUntil(restartedFirst::isServing);
    Proposer restartedSecond = cluster.startSequencer(1);
    restartedSecond.getOwnReport().setLaneDirectoryId(2);
    setLanes(restartedSecond, 0, 0);
    cluster.runTimeouts(100);
    assertThat(restartedSecond.isServing()).isTrue();
  }

  @Test
  void aPinOfTheLeaderKeepsTheLeadFromMoreSenders() {
    first.onHandoverRequest(0);
    setLanes(first, 0, 0);
    setLanes(second, 0b11, 0b11);
    cluster.runTimeouts(100);
    assertThat(second.getElectionCount()).isZero();
  }

  @Test
  void aPinnedSequencerThatLosesTheGatewaysHandsOver() {
    first.getReports().setNetworkLaneMask(0b10);
    second.getReports().setNetworkLaneMask(0b10);
    first.onHandoverRequest(0);
    setLanes(first, 0, 0);
    setLanes(second, 0b10, 0);
    cluster.runTimeouts(5);
    assertThat(second.isServing()).isTrue();
  }

  @Test
  void anAddedSequencerLeadsAndIsReplacedAlthoughTheOthersCountTwo() {
    ConsensusSettings old = cluster.settings;
    var settings =
        new ConsensusSettings(
            old.venue(),
            old.replicaAddresses(),
            3,
            old.electionTimeoutNanos(),
            old.startDelayNanos(),
            old.finalityBoundNanos(),
            old.sealNanos(),
            old.maxBlockSteps(),
            old.tailBytes());
    first.onHandoverRequest(1);
    cluster.runUntil(second::isServing);
    second.onHandoverRequest(0);
    cluster.runUntil(first::isServing);
    Proposer added = cluster.startSequencer(2, new MemoryPipeline(), settings).getProposer();
    cluster.runTimeouts(30);
    // With three sequencers, epoch 3 would be the third one's.
    assertThat(added.getReports().findEpochOwner(3)).isZero();
    assertThat(added.getElectionCount()).isZero();

    first.onHandoverRequest(2);
    cluster.runUntil(added::isServing);
    cluster.runTimeouts(30);
    assertThat(second.getReports().findEpochOwner(added.getEpoch())).isEqualTo(2);
    cluster.killSequencer(2);
    cluster.runTimeouts(2);

    assertThat(first.isServing()).isTrue();
    assertThat(second.getElectionCount()).isOne();
  }

  private static void setLanes(Proposer proposer, long clientLaneMask, long senderLaneMask) {
    proposer.getOwnReport().setLanes(clientLaneMask, senderLaneMask, Stall.NONE);
  }
}

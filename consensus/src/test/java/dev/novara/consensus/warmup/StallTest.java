package dev.novara.consensus.warmup;

import static org.assertj.core.api.Assertions.assertThat;

import dev.novara.consensus.codec.JoinDecoder;
import dev.novara.consensus.codec.MessageHeaderDecoder;
import dev.novara.consensus.proposer.Proposer;
import dev.novara.protocol.net.Network;
import dev.novara.protocol.net.Network.Connection;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.agrona.DirectBuffer;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Processes stall, and none crashes. */
class StallTest {
  private static final int[] ALL_REPLICAS = {0, 1, 2, 3, 4};

  private final ScriptedCluster cluster = ScriptedCluster.createFormatted();
  private final Map<Integer, MemoryCluster.Replica> pausedReplicas = new HashMap<>();
  private Proposer active;
  private Proposer standby;

  @BeforeEach
  void startSequencers() {
    active = cluster.startSequencer(0);
    cluster.runUntil(active::isServing);
    standby = cluster.startSequencer(1);
    cluster.addSteps(0, 5);
    cluster.runTimeouts(20);
  }

  /** After 20 timeouts, the sequencers close their connections. */
  @ParameterizedTest
  @ValueSource(ints = {3, 25})
  void replicasThatResumeAndReachTheStandbyFirstDeposeNobody(int stallTimeouts) {
    pauseReplicas(2, 3, 4);
    cluster.addSteps(0, 3);
    cluster.runTimeouts(stallTimeouts);

    cluster.holdResponses(0, 2, 3, 4);
    resumeReplicas();
    cluster.runTimeouts(3);
    cluster.healLinks();
    cluster.runTimeouts(20);

    assertNoTakeover(8);
  }

  @Test
  void aRestartOfAllReplicasRevokesNothing() {
    List<MemoryStorage> disks = List.of(0, 1, 2, 3, 4).stream().map(cluster::killReplica).toList();
    cluster.addSteps(0, 3);
    cluster.runTimeouts(5);

    cluster.holdResponses(0, ALL_REPLICAS);
    List.of(0, 1, 2, 3, 4).forEach(index -> cluster.startReplica(index, disks.get(index)));
    cluster.runTimeouts(4);
    cluster.healLinks();
    cluster.runTimeouts(20);

    assertNoTakeover(8);
  }

  @Test
  void aStallOfBothSequencersDeposesNeither() {
    MemoryCluster.Sequencer pausedActive = cluster.sequencers.remove(0);
    MemoryCluster.Sequencer pausedStandby = cluster.sequencers.remove(1);
    pausedActive.pipeline().addStep();
    cluster.runTimeouts(3);

    cluster.sequencers.put(1, pausedStandby);
    cluster.runTimeouts(1);
    cluster.sequencers.put(0, pausedActive);
    cluster.runTimeouts(20);

    assertNoTakeover(6);
  }

  @Test
  void aStarvedSequencerIsReplacedOnlyAfterTheSettleTime() {
    cluster.sequencers.remove(0);

    for (int count = 0; count < 13; count++) {
      assertThat(count > 10 || standby.getElectionCount() == 0).isTrue();
      standby.onSequencerStarved();
      cluster.runTimeouts(1);
    }

    assertThat(standby.isServing()).isTrue();
  }

  @Test
  void repeatedStallsOfTheReplicasDoNotPreventAFailover() {
    pauseReplicas(ALL_REPLICAS);
    cluster.killSequencer(0);

    for (int count = 0; count < 10; count++) {
      pauseReplicas(ALL_REPLICAS);
      cluster.runTimeouts(3);
      resumeReplicas();
      cluster.runTimeouts(2);
    }

    assertThat(standby.isServing()).isTrue();
  }

  @Test
  void aHandoverAfterAStallIsNotDelayed() {
    pauseReplicas(ALL_REPLICAS);
    cluster.runTimeouts(3);
    resumeReplicas();
    cluster.runTimeouts(1);

    active.requestHandover();
    cluster.runTimeouts(1);

    assertThat(standby.isServing()).isTrue();
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1, 2, 3, 4})
  void aSuccessorAdoptsTheTailThatOneReplicaReceived(int reachableIndex) {
    for (int index : ALL_REPLICAS) {
      if (index != reachableIndex) {
        cluster.partition(0, index);
      }
    }
    cluster.addSteps(0, 20);

    cluster.runUntil(standby::isServing);

    assertThat(cluster.getFinalStep(1)).isEqualTo(25);
  }

  @Test
  void aReplicaThatReadsAnAbandonedConnectionLastVotesAgain() {
    MemoryCluster.Replica replica = cluster.replicas.remove(4);
    active.requestHandover();
    cluster.runTimeouts(22);
    var handler = new DeferringHandler(replica.endpoint());
    for (int count = 0; count < MemoryCluster.CYCLES_PER_TIMEOUT; count++) {
      replica.storage().flush();
      replica.network().poll(handler, 0);
      replica.endpoint().doWork();
      cluster.runCycle();
    }
    assertThat(replica.endpoint().getVoter().hasSequencer()).isTrue();

    handler.deferredEvents.forEach(Runnable::run);
    cluster.replicas.put(4, replica);
    cluster.addSteps(1, 3);
    cluster.runTimeouts(3);

    assertThat(cluster.getFlushedPosition(4).lastStep()).isEqualTo(8);
  }

  /** Holds back the first join, and all later events of its connection. */
  private static final class DeferringHandler implements Network.Handler {
    final List<Runnable> deferredEvents = new ArrayList<>();
    private final Network.Handler delegate;
    private Connection deferredConnection;

    DeferringHandler(Network.Handler delegate) {
      this.delegate = delegate;
    }

    @Override
    public void onConnected(Connection connection) {
      delegate.onConnected(connection);
    }

    @Override
    public void onFrame(Connection connection, DirectBuffer buffer, int offset, int length) {
      int templateId = new MessageHeaderDecoder().wrap(buffer, offset).templateId();
      if (deferredConnection == null && templateId == JoinDecoder.TEMPLATE_ID) {
        deferredConnection = connection;
      }
      dispatchEvent(connection, () -> delegate.onFrame(connection, buffer, offset, length));
    }

    @Override
    public void onClosed(Connection connection, boolean isRefused) {
      dispatchEvent(connection, () -> delegate.onClosed(connection, isRefused));
    }

    private void dispatchEvent(Connection connection, Runnable event) {
      if (connection != deferredConnection) {
        event.run();
      } else {
        deferredEvents.add(event);
      }
    }
  }

  private void assertNoTakeover(long finalStep) {
    assertThat(standby.getElectionCount()).isZero();
    assertThat(active.isServing()).isTrue();
    assertThat(cluster.getFinalStep(0)).isEqualTo(finalStep);
  }

  private void pauseReplicas(int... indexes) {
    for (int index : indexes) {
      pausedReplicas.computeIfAbsent(index, key -> cluster.replicas.remove(key));
    }
  }

  private void resumeReplicas() {
    cluster.replicas.putAll(pausedReplicas);
    pausedReplicas.clear();
  }
}

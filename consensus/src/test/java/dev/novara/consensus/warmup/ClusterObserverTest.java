package dev.novara.consensus.warmup;

import static org.assertj.core.api.Assertions.assertThat;

import dev.novara.consensus.codec.SequencerState;
import dev.novara.consensus.session.ClusterObserver;
import dev.novara.consensus.session.ClusterObserver.ReplicaFault;
import dev.novara.consensus.session.ClusterObserver.Report;
import dev.novara.consensus.session.ClusterObserver.View;
import dev.novara.protocol.Limits;
import dev.novara.protocol.ingress.GatewayFault;
import dev.novara.protocol.net.Principal;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.atomic.AtomicLong;
import org.agrona.concurrent.NanoClock;
import org.junit.jupiter.api.Test;

final class ClusterObserverTest {
  private final ScriptedCluster cluster = ScriptedCluster.createFormatted();
  private final Set<Integer> fullDisks = new HashSet<>();

  @Test
  void showsFullDisksAndTheSequencersThatRun() {
    for (int index = 0; index < Limits.REPLICA_COUNT; index++) {
      replaceStorage(index);
    }
    cluster.runUntil(cluster.startSequencer(0)::isServing);
    cluster.startSequencer(1);
    cluster.runTimeouts(1);
    assertThat(readView().faults()).isEmpty();
    assertThat(readView().reports().values())
        .extracting(Report::state)
        .containsExactly(SequencerState.ACTIVE, SequencerState.READY);

    fullDisks.addAll(List.of(0, 2, 3));
    cluster.killSequencer(1);
    cluster.killReplica(4);
    cluster.runTimeouts(3);
    View view = readView();

    assertThat(view.answerCount()).isEqualTo(4);
    assertThat(view.faults()).containsOnlyKeys(0, 2, 3).containsValue(ReplicaFault.DISK_FULL);
    assertThat(view.reports()).containsOnlyKeys(0);
    assertThat(view.reports().get(0).syncedCount()).isOne();
  }

  @Test
  void leaderCountsNoReplicaWithAHungDisk() {
    cluster.runUntil(cluster.startSequencer(0)::isServing);
    cluster.runTimeouts(1);
    cluster.stalledDisks.addAll(List.of(3, 4));
    cluster.addSteps(0, 1);
    cluster.runTimeouts(12);
    assertThat(readView().findLeaderReport().syncedCount()).isEqualTo(3);

    cluster.stalledDisks.clear();
    cluster.runTimeouts(1);
    assertThat(readView().findLeaderReport().syncedCount()).isEqualTo(5);
  }

  @Test
  void replicasRelayTheFaultsOfGateways() {
    cluster.runUntil(cluster.startSequencer(0)::isServing);
    cluster.getProposer(0).getOwnReport().setGatewayMaskSource(faultIndex -> 1L << faultIndex);
    cluster.runTimeouts(1);

    Report report = readView().findLeaderReport();

    for (GatewayFault fault : GatewayFault.values()) {
      assertThat(report.gatewayMasks()).containsEntry(fault, fault.getBit());
    }
    assertThat(report.hasGatewayLink(0)).isFalse();
    assertThat(report.hasGatewayLink(1)).isTrue();
  }

  @Test
  void replicasRelayTheDetachedLanesAndANetworkSender() {
    cluster.runUntil(cluster.startSequencer(0)::isServing);
    cluster.getProposer(0).getOwnReport().setDetachedLaneSource(() -> 0b101);
    cluster.getProposer(0).getOwnReport().setNetworkSender(true);
    cluster.runTimeouts(1);

    assertThat(readView().findLeaderReport().detachedLaneMask()).isEqualTo(0b101);
    assertThat(readView().findLeaderReport().hasNetworkSender()).isTrue();
  }

  private void replaceStorage(int index) {
    cluster.killReplica(index);
    cluster.startReplica(
        index,
        new MemoryStorage(MemoryCluster.TAIL_BYTES, false) {
          @Override
          public boolean isDiskFull() {
            return fullDisks.contains(index);
          }
        });
  }

  private View readView() {
    var cycleCount = new AtomicLong();
    NanoClock clock =
        () -> {
          cluster.runCycle();
          return cycleCount.incrementAndGet();
        };
    var network = new MemoryNetwork(Principal.OPERATOR, cluster.listeners, (_, _) -> true);
    return ClusterObserver.readView(
        cluster.settings, network, clock, List.of(0, 1, 2, 3, 4), Duration.ofNanos(100));
  }
}

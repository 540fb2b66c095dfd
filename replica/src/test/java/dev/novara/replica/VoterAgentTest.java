package dev.novara.replica;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import dev.novara.consensus.ConsensusSettings;
import dev.novara.consensus.voter.HostRecord;
import dev.novara.platform.process.Counters;
import dev.novara.protocol.Limits;
import dev.novara.protocol.VenueSettings;
import dev.novara.protocol.net.Network;
import dev.novara.protocol.net.Principal;
import dev.novara.replica.storage.ReplicaDirectory;
import dev.novara.replica.storage.ReplicaIdentity;
import dev.novara.replica.storage.StorageSettings;
import dev.novara.simulator.disk.SimulatedDisk;
import java.net.InetSocketAddress;
import java.util.Collections;
import org.junit.jupiter.api.Test;

class VoterAgentTest {
  /** Receives nothing, so each poll takes its whole timeout. */
  private static final class IdleNetwork implements Network {
    long nowNanos;

    @Override
    public void listen(InetSocketAddress address) {}

    @Override
    public Connection connect(InetSocketAddress address, Principal expectedPeer) {
      throw new AssertionError("a replica without a sequencer connects to no peer");
    }

    @Override
    public int poll(Handler handler, long timeoutNanos) {
      nowNanos += timeoutNanos;
      return 0;
    }

    @Override
    public void wakeUp() {}

    @Override
    public void close() {}
  }

  @Test
  void anIdleReplicaChecksItsLagEvery100MillisWithALongElectionTimeout() throws Exception {
    var venue = new VenueSettings(1, 1, 10);
    var addresses =
        Collections.nCopies(Limits.REPLICA_COUNT, InetSocketAddress.createUnresolved("unused", 1));
    var settings =
        new ConsensusSettings(venue, addresses, 1, SECONDS.toNanos(60), 0, 1000, 100, 1, 1 << 16);
    var network = new IdleNetwork();
    try (ReplicaDirectory directory =
            ReplicaDirectory.open(
                new SimulatedDisk(1),
                new ReplicaIdentity(1, 0, venue),
                StorageSettings.SMALL,
                () -> 0);
        var node =
            new ReplicaNode(
                settings,
                0,
                1,
                () -> network.nowNanos,
                () -> 0,
                network,
                directory,
                HostRecord.createInMemory(),
                Counters.createInMemory(),
                (_, _) -> {})) {
      node.getAgents().getFirst().doWork();
    }

    assertThat(network.nowNanos).isBetween(1L, MILLISECONDS.toNanos(100));
  }
}

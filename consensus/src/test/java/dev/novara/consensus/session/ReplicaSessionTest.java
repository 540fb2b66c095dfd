package dev.novara.consensus.session;

import static org.assertj.core.api.Assertions.assertThat;

import dev.novara.consensus.ConsensusSettings;
import dev.novara.consensus.EventLog;
import dev.novara.consensus.catchup.LogFollower;
import dev.novara.consensus.log.SequencerLog;
import dev.novara.consensus.messages.MessageWriter;
import dev.novara.protocol.Limits;
import dev.novara.protocol.VenueSettings;
import dev.novara.protocol.net.Network;
import dev.novara.protocol.net.Network.Connection;
import dev.novara.protocol.net.Principal;
import java.net.InetSocketAddress;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import org.agrona.DirectBuffer;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The first connection is silent, as during a partition and TCP's back-off after it. */
class ReplicaSessionTest {
  private static final long TIMEOUT_NANOS = 1_000_000_000;

  private final List<FakeConnection> connections = new ArrayList<>();
  private final ConsensusSettings settings =
      new ConsensusSettings(
          new VenueSettings(1, 1, 1),
          Collections.nCopies(
              Limits.REPLICA_COUNT, InetSocketAddress.createUnresolved("replica", 1)),
          2,
          TIMEOUT_NANOS,
          0,
          TIMEOUT_NANOS,
          0,
          1,
          32 << 10);
  private final ReplicaSession session = new ReplicaSession(settings, 0, new FakeNetwork(), 0);
  private long nowNanos;

  @BeforeEach
  void openConnection() {
    session.doWork(nowNanos);
    session.onConnected(connections.getFirst());
    session.onFrame(nowNanos);
  }

  @Test
  void replacesASilentConnectionOnceTheReplicaIsReachable() {
    runTimeouts(4);
    List<FakeConnection> earlierConnections = List.copyOf(connections);

    session.onConnected(connections.getLast());
    session.doWork(nowNanos);
    session.doWork(nowNanos);

    assertThat(earlierConnections).hasSize(2).allMatch(connection -> connection.isClosed);
    assertThat(connections).hasSize(3);
    assertThat(connections.getLast().isClosed).isFalse();
  }

  @Test
  void controlClientReplacesASilentConnectionOnceTheReplicaIsReachable() {
    var client = new ControlClient(settings, new FakeNetwork(), () -> nowNanos);
    client.doWork();
    FakeConnection silentConnection = connections.getLast();
    client.onConnected(silentConnection);
    nowNanos += 3 * TIMEOUT_NANOS;
    client.doWork();
    assertThat(silentConnection.isClosed).isFalse();

    client.onConnected(connections.getLast());
    client.doWork();

    assertThat(silentConnection.isClosed).isTrue();
  }

  /** A replica whose sequencer's connection closes gives its pre-vote. */
  @Test
  void keepsTheConnectionOfAPausedReplica() {
    runTimeouts(15);

    session.onConnected(connections.getLast());
    session.onFrame(nowNanos);
    runTimeouts(1);

    assertThat(connections)
        .filteredOn(connection -> !connection.isClosed)
        .containsExactly(connections.getFirst());
  }

  @Test
  void repeatsTheProbeEveryTwoTimeoutsAndKeepsOneOpen() {
    runTimeouts(15);

    assertThat(connections)
        .hasSize(8)
        .filteredOn(connection -> !connection.isClosed)
        .containsExactly(connections.getFirst(), connections.getLast());
  }

  @Test
  void aFrameThatArrivesSlowlyIsNoSilenceUntilItStops() {
    for (int count = 0; count < 30; count++) {
      connections.getFirst().partialFrameBytes++;
      runTimeouts(1);
    }
    assertThat(connections).singleElement().matches(connection -> !connection.isClosed);

    runTimeouts(20);

    assertThat(connections.getFirst().isClosed).isTrue();
  }

  @ParameterizedTest
  @CsvSource({"1, 0", "3, 1"})
  void aFollowerAsksTheNextReplicaAfterASlowResponse(int timeoutCount, int expectedSourceIndex) {
    ReplicaSession[] sessions = {session, new ReplicaSession(settings, 1, new FakeNetwork(), 0)};
    var log = new SequencerLog(settings.tailBytes(), null);
    var follower =
        new LogFollower(
            settings, sessions, 0, log, new MessageWriter(settings), EventLog.DISABLED, 0);
    runTimeouts(1);
    for (int count = 0; count < timeoutCount; count++) {
      connections.getFirst().partialFrameBytes++;
      runTimeouts(1);
    }

    follower.onFetchEnded(1, nowNanos);

    assertThat(follower.getSource().getReplicaIndex()).isEqualTo(expectedSourceIndex);
  }

  @Test
  void aControlClientWaitsForASlowHandshakeAtAShortElectionTimeout() {
    var shortSettings =
        new ConsensusSettings(
            settings.venue(),
            settings.replicaAddresses(),
            2,
            50_000_000,
            0,
            TIMEOUT_NANOS,
            0,
            1,
            settings.tailBytes());
    connections.clear();
    var client = new ControlClient(shortSettings, new FakeNetwork(), () -> nowNanos);
    client.doWork();

    nowNanos = 4_000_000_000L;
    client.doWork();
    assertThat(connections.getFirst().isClosed).isFalse();

    nowNanos = 6_000_000_000L;
    client.doWork();
    assertThat(connections.getFirst().isClosed).isTrue();
  }

  private void runTimeouts(int timeoutCount) {
    for (int count = 0; count < 100 * timeoutCount; count++) {
      nowNanos += TIMEOUT_NANOS / 100;
      session.doWork(nowNanos);
    }
  }

  private static final class FakeConnection implements Connection {
    boolean isClosed;
    int partialFrameBytes;

    @Override
    public int getPartialFrameBytes() {
      return partialFrameBytes;
    }

    @Override
    public Principal getPeer() {
      return Principal.ofReplica(0);
    }

    @Override
    public boolean send(DirectBuffer buffer, int offset, int length) {
      return true;
    }

    @Override
    public int getQueuedBytes() {
      return 0;
    }

    @Override
    public void close() {
      isClosed = true;
    }
  }

  private final class FakeNetwork implements Network {
    @Override
    public Connection connect(InetSocketAddress address, Principal expectedPeer) {
      connections.add(new FakeConnection());
      return connections.getLast();
    }

    @Override
    public void listen(InetSocketAddress address) {}

    @Override
    public int poll(Handler handler, long timeoutNanos) {
      return 0;
    }

    @Override
    public void wakeUp() {}

    @Override
    public void close() {}
  }
}

package dev.novara.protocol.net;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.sun.management.ThreadMXBean;
import dev.novara.protocol.NovaraException;
import dev.novara.protocol.net.Network.Connection;
import dev.novara.protocol.net.Principal.Role;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.ByteBuffer;
import java.nio.channels.SocketChannel;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.BooleanSupplier;
import org.agrona.CloseHelper;
import org.agrona.DirectBuffer;
import org.agrona.concurrent.CachedNanoClock;
import org.agrona.concurrent.UnsafeBuffer;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(value = 60, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class TcpNetworkTest {
  private static final Principal SERVER = Principal.ofReplica(2);
  private static final InetSocketAddress ANY_PORT =
      new InetSocketAddress(InetAddress.getLoopbackAddress(), 0);

  private static KeyDirectory keys;
  private static Credentials serverCredentials;
  private static Credentials clientCredentials;

  private final CachedNanoClock clock = new CachedNanoClock();
  private final RecordingHandler serverEvents = new RecordingHandler();
  private final RecordingHandler clientEvents = new RecordingHandler();
  private final List<AutoCloseable> resources = new ArrayList<>();
  private TcpNetwork server;
  private TcpNetwork client;
  private InetSocketAddress address;

  @BeforeAll
  static void createKeys(@TempDir Path directory) {
    keys = KeyDirectory.create(directory, 1, 1);
    serverCredentials = keys.loadCredentials(SERVER);
    clientCredentials = keys.loadCredentials(Principal.ofSequencer(0));
  }

  @BeforeEach
  void startNetworks() {
    startServer(TcpSettings.REPLICATION);
    client = createNetwork(clientCredentials, TcpSettings.REPLICATION);
  }

  @AfterEach
  void closeResources() {
    CloseHelper.closeAll(resources);
  }

  @Test
  void authenticatesBothEnds() {
    assertThat(connectClient().getPeer()).isEqualTo(SERVER);
    assertThat(serverEvents.connected.getFirst().getPeer()).isEqualTo(Principal.ofSequencer(0));
  }

  @Test
  void deliversFramesInOrderThroughFullQueuesAndPartialWrites() {
    Connection connection = connectClient();
    var random = new Random(1);
    List<byte[]> sent = new ArrayList<>();
    for (int round = 0; round < 3; round++) {
      // Only the client polls, until both its socket and its queue are full.
      // After a refusal, the socket may still have room for the whole queue.
      boolean isAccepted = true;
      while (isAccepted || connection.getQueuedBytes() == 0) {
        int[] lengths = {0, 1, random.nextInt(70_000), Network.MAX_FRAME_BYTES};
        byte[] frame = new byte[lengths[random.nextInt(lengths.length)]];
        random.nextBytes(frame);
        isAccepted = connection.send(new UnsafeBuffer(frame), 0, frame.length);
        if (isAccepted) {
          sent.add(frame);
        }
        client.poll(clientEvents, 0);
      }
      pollUntil(() -> connection.getQueuedBytes() < Network.MAX_FRAME_BYTES / 2);
    }
    pollUntil(() -> serverEvents.frames.size() == sent.size());
    assertThat(serverEvents.frames.stream().map(ByteBuffer::wrap))
        .isEqualTo(sent.stream().map(ByteBuffer::wrap).toList());
  }

  @Test
  void refusesOtherClustersRolesAndServers(@TempDir Path directory) {
    assertRefusal(clientCredentials, Principal.ofReplica(3), "another member");
    assertRefusal(keys.loadCredentials(Principal.ofLane(0)), SERVER, "does not accept");
    KeyDirectory otherKeys = KeyDirectory.create(directory, 1, 1);
    assertRefusal(otherKeys.loadCredentials(Principal.ofSequencer(0)), SERVER, "another cluster");
  }

  @Test
  void garbageClosesOnlyItsConnection() throws IOException {
    Connection connection = connectClient();
    SocketChannel socket = openSocket();
    socket.write(ByteBuffer.allocate(100));
    pollUntil(() -> isClosed(socket));
    assertFrameIsDelivered(connection);
    assertThat(serverEvents.connected).hasSize(1);
    assertThat(serverEvents.closed).isEmpty();
  }

  @Test
  void oversizedFrameClosesOnlyItsConnection() {
    startServer(new TcpSettings(Set.of(Role.SEQUENCER), 64, 128, 0));
    Connection valid = connectClient();
    Connection invalid = connectClient();
    invalid.send(new UnsafeBuffer(new byte[65]), 0, 65);
    pollUntil(() -> clientEvents.closed.contains(invalid));
    assertThat(serverEvents.closed.getFirst().getCloseReason()).contains("65 exceeds 64");
    assertFrameIsDelivered(valid);
  }

  @Test
  void stalledHandshakesAreLimitedAndTimeOut() throws IOException {
    SocketChannel oldest = openSocket();
    SocketChannel newest = oldest;
    for (int index = 0; index < TcpNetwork.MAX_HANDSHAKES; index++) {
      newest = openSocket();
      server.poll(serverEvents, 0);
    }
    SocketChannel stalled = newest;
    pollUntil(() -> isClosed(oldest));
    Connection connection = connectClient();
    assertThat(isClosed(stalled)).isFalse();
    clock.advance(TcpNetwork.HANDSHAKE_TIMEOUT_NANOS);
    pollUntil(() -> isClosed(stalled));
    assertFrameIsDelivered(connection);
  }

  @Test
  void newConnectionOfOnePeerReplacesItsOldestAtTheLimit() {
    Connection oldest = connectClient();
    for (int index = 0; index < TcpNetwork.MAX_CONNECTIONS_PER_PEER; index++) {
      connectClient();
    }
    pollUntil(() -> !clientEvents.closed.isEmpty());
    assertThat(clientEvents.closed).containsExactly(oldest);
  }

  @Test
  void closeSendsQueuedFramesAndNotifiesBothEnds() {
    Connection connection = connectClient();
    connection.send(new UnsafeBuffer(new byte[3]), 0, 3);
    connection.close();
    assertThat(connection.send(new UnsafeBuffer(new byte[3]), 0, 3)).isFalse();
    pollUntil(() -> serverEvents.closed.size() == 1 && clientEvents.closed.size() == 1);
    assertThat(serverEvents.frames).hasSize(1);
  }

  @Test
  void reportsPortInUseAndRebindsAfterClose() {
    connectClient();
    assertThatThrownBy(() -> client.listen(address))
        .isInstanceOf(NovaraException.class)
        .hasMessageContainingAll("cannot listen on", ":" + address.getPort(), "in use");
    server.close();
    server = createNetwork(serverCredentials, TcpSettings.REPLICATION);
    Connection attempt = client.connect(address, SERVER);
    pollUntil(() -> clientEvents.closed.contains(attempt));
    assertThat(clientEvents.refused).contains(attempt);
    server.listen(address);
    assertFrameIsDelivered(connectClient());
  }

  @Test
  void connectsAfterAHostNameThatFailedResolves() {
    var isNameKnown = new AtomicBoolean();
    var resolver = new HostResolver(clock, name -> isNameKnown.get() ? address : name);
    client = new TcpNetwork(clientCredentials, TcpSettings.REPLICATION, clock, resolver);
    resources.add(client);
    var name = InetSocketAddress.createUnresolved("replica.invalid", address.getPort());

    assertThat(connectOnce(name).getCloseReason()).isEqualTo("cannot resolve host replica.invalid");
    assertThat(connectOnce(name).getCloseReason()).isEqualTo("cannot resolve host replica.invalid");
    assertThat(clientEvents.refused).isEmpty();
    isNameKnown.set(true);
    while (clientEvents.connected.isEmpty()) {
      connectOnce(name);
    }
    assertFrameIsDelivered(clientEvents.connected.getFirst());
  }

  @Test
  void followsAHostNameToItsNewAddressAndKeepsThatIfALookupFails() throws IOException {
    var name = new InetSocketAddress(InetAddress.getByAddress("a.invalid", new byte[4]), 1);
    var lookupCount = new AtomicInteger();
    var resolver =
        new HostResolver(
            clock,
            _ ->
                lookupCount.incrementAndGet() == 1
                    ? address
                    : InetSocketAddress.createUnresolved("a.invalid", 1));
    assertThat(resolver.getLatestAddress(name)).isEqualTo(name);
    while (lookupCount.get() < 3) {
      clock.advance(HostResolver.LOOKUP_INTERVAL_NANOS);
      resolver.getLatestAddress(name);
    }
    assertThat(resolver.getLatestAddress(name)).isEqualTo(address);
  }

  @Test
  void wakeUpEndsCurrentOrNextWait() {
    server.wakeUp();
    server.poll(serverEvents, 0);
    assertThat(server.poll(serverEvents, TimeUnit.HOURS.toNanos(1))).isZero();
    CompletableFuture.delayedExecutor(20, TimeUnit.MILLISECONDS).execute(server::wakeUp);
    assertThat(server.poll(serverEvents, TimeUnit.HOURS.toNanos(1))).isZero();
    assertThat(server.poll(serverEvents, 1_000)).isZero();
  }

  @Test
  void allocatesNothingPerFrame() {
    Connection connection = connectClient();
    var frame = new UnsafeBuffer(new byte[5001]);
    var discardingHandler =
        new Network.Handler() {
          @Override
          public void onConnected(Connection ignored) {}

          @Override
          public void onFrame(Connection ignored, DirectBuffer buffer, int offset, int length) {}

          @Override
          public void onClosed(Connection ignored, boolean isRefused) {}
        };
    var threads = (ThreadMXBean) ManagementFactory.getThreadMXBean();
    long allocatedBytes = 0;
    for (int round = 0; round < 2; round++) {
      long startBytes = threads.getCurrentThreadAllocatedBytes();
      for (int frameCount = 0; frameCount < 10_000; ) {
        frame.putInt(0, frameCount / 2);
        connection.send(frame, 0, frame.capacity());
        client.poll(discardingHandler, 0);
        frameCount += server.poll(discardingHandler, 0);
      }
      allocatedBytes = threads.getCurrentThreadAllocatedBytes() - startBytes;
    }
    // One object per frame would take 160,000 bytes or more.
    assertThat(allocatedBytes).isLessThan(10_000);
  }

  private Connection connectOnce(InetSocketAddress name) {
    clock.advance(HostResolver.LOOKUP_INTERVAL_NANOS);
    Connection attempt = client.connect(name, SERVER);
    pollUntil(
        () -> clientEvents.closed.contains(attempt) || clientEvents.connected.contains(attempt));
    return attempt;
  }

  private void assertRefusal(Credentials credentials, Principal expectedPeer, String reason) {
    client = createNetwork(credentials, TcpSettings.FEED_CLIENT);
    Connection connection = client.connect(address, expectedPeer);
    pollUntil(() -> clientEvents.closed.contains(connection));
    assertThat(connection.getCloseReason()).contains(reason);
    assertThat(serverEvents.connected).isEmpty();
    assertThat(clientEvents.connected).isEmpty();
  }

  private void assertFrameIsDelivered(Connection connection) {
    byte[] frame = {1, 2, 3};
    assertThat(connection.send(new UnsafeBuffer(frame), 0, frame.length)).isTrue();
    pollUntil(() -> !serverEvents.frames.isEmpty());
    assertThat(serverEvents.frames).containsExactly(frame);
  }

  private void startServer(TcpSettings settings) {
    server = createNetwork(serverCredentials, settings);
    server.listen(ANY_PORT);
    address = server.getListenAddress();
  }

  private Connection connectClient() {
    int expectedCount = serverEvents.connected.size() + 1;
    Connection connection = client.connect(address, SERVER);
    pollUntil(() -> serverEvents.connected.size() == expectedCount);
    return connection;
  }

  private TcpNetwork createNetwork(Credentials credentials, TcpSettings settings) {
    var network = new TcpNetwork(credentials, settings, clock);
    resources.add(network);
    return network;
  }

  private SocketChannel openSocket() throws IOException {
    SocketChannel socket = SocketChannel.open(address);
    resources.add(socket);
    socket.configureBlocking(false);
    return socket;
  }

  private static boolean isClosed(SocketChannel socket) {
    try {
      return socket.read(ByteBuffer.allocate(1)) < 0;
    } catch (IOException reset) {
      return true;
    }
  }

  private void pollUntil(BooleanSupplier condition) {
    while (!condition.getAsBoolean()) {
      client.poll(clientEvents, 0);
      server.poll(serverEvents, 100_000);
    }
  }
}

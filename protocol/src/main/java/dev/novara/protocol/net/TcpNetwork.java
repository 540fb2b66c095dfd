package dev.novara.protocol.net;

import static java.net.StandardSocketOptions.SO_KEEPALIVE;
import static java.net.StandardSocketOptions.SO_REUSEADDR;
import static java.net.StandardSocketOptions.TCP_NODELAY;
import static java.nio.channels.SelectionKey.OP_ACCEPT;
import static java.nio.channels.SelectionKey.OP_CONNECT;
import static java.nio.channels.SelectionKey.OP_READ;
import static java.util.Objects.requireNonNull;

import com.sun.management.UnixOperatingSystemMXBean;
import dev.novara.protocol.NovaraException;
import dev.novara.protocol.net.TcpConnection.Buffers;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.management.ManagementFactory;
import java.net.InetSocketAddress;
import java.net.UnknownHostException;
import java.nio.channels.SelectionKey;
import java.nio.channels.Selector;
import java.nio.channels.ServerSocketChannel;
import java.nio.channels.SocketChannel;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.agrona.CloseHelper;
import org.agrona.concurrent.NanoClock;
import org.agrona.concurrent.SystemNanoClock;
import org.jspecify.annotations.Nullable;

/**
 * A {@link Network} on TCP. {@code send} copies a frame into the connection's queue, and {@code
 * poll} writes each queue with one system call, before it waits and again after the handlers ran.
 * The handler never sees an inbound connection that fails authentication.
 *
 * <p>A timeout of 1 ms or more blocks in the selector and is rounded down to whole milliseconds. A
 * shorter one polls the sockets between sleeps of 20 µs plus the kernel's timer slack.
 */
public final class TcpNetwork implements Network {
  static final long HANDSHAKE_TIMEOUT_NANOS = 5_000_000_000L;

  /** Inbound handshakes in progress. One more closes the oldest. */
  static final int MAX_HANDSHAKES = 128;

  /** Inbound connections with one key. One more closes the oldest, which may be half-open. */
  static final int MAX_CONNECTIONS_PER_PEER = 16;

  /** That limit for a gateway, which has a feed for each session thread and each drop copy. */
  private static final int MAX_CONNECTIONS_PER_GATEWAY = 512;

  /** Inbound connections of firms and lanes. On a feed port their send queues take 2 GiB. */
  private static final int MAX_PARTICIPANT_CONNECTIONS = 8192;

  /** How long a listener is ignored after a failed accept, which leaves it ready. */
  static final long ACCEPT_RETRY_NANOS = 100_000_000;

  /** The attachment of a key that the polling thread has registered with {@link #getSelector}. */
  @FunctionalInterface
  public interface KeyHandler {
    /** Runs inside {@link #poll}, whose result includes the returned count of work. */
    int onReady(SelectionKey key);
  }

  private static final long SLEEP_NANOS = 20_000;
  private static final long NANOS_PER_MILLI = 1_000_000;

  private final Credentials credentials;
  private final TcpSettings settings;
  private final NanoClock clock;
  private final long maxParticipantConnections;
  private final Selector selector;
  private final HostResolver resolver;
  private final MemberExchange exchange;
  private final MemberGossip gossip;
  private final OutgoingPayload payload;
  private final List<ServerSocketChannel> listeners = new ArrayList<>();
  private final List<TcpConnection> connections = new ArrayList<>();
  private final ArrayDeque<Buffers> freeBuffers = new ArrayDeque<>();
  private final List<SelectionKey> readyKeys = new ArrayList<>();
  private final Consumer<SelectionKey> readyKeyCollector = readyKeys::add;
  private PeerKeys keys;
  private boolean isAcceptSuspended;
  private long acceptRetryNanos;
  private volatile boolean isWakeUpPending;

  public TcpNetwork(Credentials credentials, TcpSettings settings) {
    this(credentials, settings, SystemNanoClock.INSTANCE);
    // This selects the replication networks, whose threads have deadlines.
    if (settings.acceptedRoles().contains(credentials.getSelf().role())
        && credentials.getSelf().role() != Principal.Role.OPERATOR) {
      HandshakeWarmUp.connectToSelf(credentials);
    }
  }

  TcpNetwork(Credentials credentials, TcpSettings settings, NanoClock clock) {
    this(credentials, settings, clock, new HostResolver(clock));
  }

  TcpNetwork(
      Credentials credentials, TcpSettings settings, NanoClock clock, HostResolver resolver) {
    this.credentials = credentials;
    this.settings = settings;
    this.clock = clock;
    this.resolver = resolver;
    keys = credentials.getKeyRing().getPeerKeys();
    exchange = new MemberExchange(credentials);
    gossip = new MemberGossip(credentials, exchange, clock);
    maxParticipantConnections =
        settings.acceptedRoles().stream().anyMatch(Principal.Role::isParticipant)
            ? Math.min(MAX_PARTICIPANT_CONNECTIONS, getMaxDescriptorCount() / 2)
            : 0;
    payload = new OutgoingPayload(Math.min(MAX_FRAME_BYTES, settings.sendQueueBytes()));
    for (int index = 0; index < settings.preallocatedConnectionCount(); index++) {
      freeBuffers.push(allocateBuffers());
    }
    try {
      selector = Selector.open();
    } catch (IOException exception) {
      throw new UncheckedIOException(exception);
    }
  }

  @Override
  public void listen(InetSocketAddress address) {
    ServerSocketChannel listener = null;
    try {
      listener = ServerSocketChannel.open();
      listener.setOption(SO_REUSEADDR, true).bind(checkResolved(address), MAX_HANDSHAKES);
      listener.configureBlocking(false).register(selector, OP_ACCEPT);
      listeners.add(listener);
    } catch (IOException exception) {
      CloseHelper.quietClose(listener);
      throw new NovaraException(
          "cannot listen on %s:%d: %s"
              .formatted(address.getHostString(), address.getPort(), exception.getMessage()),
          exception);
    }
  }

  /** Lets the polling thread wait for other channels too. Each key needs a {@link KeyHandler}. */
  public Selector getSelector() {
    return selector;
  }

  /** Returns the address of the latest {@link #listen}, with the port that the kernel chose. */
  public InetSocketAddress getListenAddress() {
    return (InetSocketAddress) listeners.getLast().socket().getLocalSocketAddress();
  }

  @Override
  public Connection connect(InetSocketAddress address, Principal expectedPeer) {
    InetSocketAddress latestAddress =
        resolver.getLatestAddress(credentials.findCurrentAddress(expectedPeer, address));
    TcpConnection connection =
        addConnection(Handshake.startClient(credentials, expectedPeer), latestAddress);
    try {
      checkResolved(latestAddress);
      SocketChannel channel = SocketChannel.open();
      registerChannel(connection, channel, OP_CONNECT);
      if (channel.connect(latestAddress)) {
        // OP_CONNECT never fires for a socket that connected at once.
        channel.keyFor(selector).interestOps(SelectionKey.OP_WRITE);
      }
    } catch (IOException exception) {
      connection.abort(exception);
    }
    return connection;
  }

  @Override
  public int poll(Handler handler, long timeoutNanos) {
    applyKeyChanges();
    gossip.doWork();
    int callCount = flushAndRemoveClosed(handler);
    if (isAcceptSuspended && clock.nanoTime() - acceptRetryNanos >= 0) {
      setAcceptSuspended(false);
    }
    selectKeys(callCount > 0 ? 0 : timeoutNanos);
    if (!readyKeys.isEmpty()) {
      for (int index = 0; index < readyKeys.size(); index++) {
        callCount += processKey(readyKeys.get(index), handler);
      }
      callCount += flushAndRemoveClosed(handler);
    }
    return callCount;
  }

  @Override
  public MemberState getMemberState() {
    applyKeyChanges();
    return keys.getState();
  }

  @SuppressWarnings("ReferenceEquality") // Each change creates another object.
  private void applyKeyChanges() {
    PeerKeys newKeys = credentials.getKeyRing().getPeerKeys();
    if (newKeys != keys) {
      keys = newKeys;
      connections.forEach(connection -> connection.onKeysChanged(newKeys));
      gossip.onOwnListChanged();
    }
  }

  @Override
  public boolean isExchangingMembers() {
    return selector.isOpen() && gossip.isExchanging();
  }

  @Override
  public void wakeUp() {
    isWakeUpPending = true;
    selector.wakeup();
  }

  @Override
  public void close() {
    connections.forEach(TcpConnection::close);
    connections.clear();
    CloseHelper.quietCloseAll(listeners);
    CloseHelper.quietClose(selector);
  }

  private void selectKeys(long timeoutNanos) {
    readyKeys.clear();
    try {
      if (timeoutNanos <= 0) {
        selector.selectNow(readyKeyCollector);
        return;
      }
      if (timeoutNanos >= NANOS_PER_MILLI && !isWakeUpPending) {
        selector.select(readyKeyCollector, timeoutNanos / NANOS_PER_MILLI);
      } else {
        long startNanos = System.nanoTime();
        while (selector.selectNow(readyKeyCollector) == 0
            && !isWakeUpPending
            && System.nanoTime() - startNanos < timeoutNanos) {
          LockSupport.parkNanos(SLEEP_NANOS);
        }
      }
      isWakeUpPending = false;
    } catch (IOException exception) {
      throw new UncheckedIOException(exception);
    }
  }

  private int processKey(SelectionKey key, Handler handler) {
    if (!key.isValid()) {
      return 0;
    }
    if (key.attachment() instanceof KeyHandler keyHandler) {
      return keyHandler.onReady(key);
    }
    if (!(key.attachment() instanceof TcpConnection connection)) {
      acceptConnection((ServerSocketChannel) key.channel());
      return 0;
    }
    if (connection.isInHandshake()) {
      boolean isComplete = connection.advanceHandshake(exchange);
      if (isComplete || connection.isClosed()) {
        connection.reportServerVersion(gossip);
      }
      if (!isComplete || !tryOpenConnection(connection)) {
        return 0;
      }
      handler.onConnected(connection);
      return 1;
    }
    if (key.isWritable()) {
      connection.onWritable();
    }
    int frameCount = key.isReadable() ? connection.receiveFrames(handler) : 0;
    connection.reportNotice(gossip);
    return frameCount;
  }

  /** Accepts one connection per poll, so that a flood cannot starve the open ones. */
  private void acceptConnection(ServerSocketChannel listener) {
    SocketChannel channel = acceptChannel(listener);
    if (channel == null) {
      return;
    }
    closeOldestInbound(TcpConnection::isInHandshake, MAX_HANDSHAKES);
    TcpConnection connection =
        addConnection(Handshake.startServer(credentials, settings.acceptedRoles()), null);
    try {
      registerChannel(connection, channel, OP_READ);
    } catch (IOException exception) {
      connection.abort(exception);
    }
  }

  private @Nullable SocketChannel acceptChannel(ServerSocketChannel listener) {
    try {
      return listener.accept();
    } catch (IOException exception) {
      // The process is out of file descriptors. The connection stays in the backlog for a retry.
      setAcceptSuspended(true);
      acceptRetryNanos = clock.nanoTime() + ACCEPT_RETRY_NANOS;
      return null;
    }
  }

  private void setAcceptSuspended(boolean isSuspended) {
    isAcceptSuspended = isSuspended;
    for (ServerSocketChannel listener : listeners) {
      listener.keyFor(selector).interestOps(isSuspended ? 0 : OP_ACCEPT);
    }
  }

  private boolean tryOpenConnection(TcpConnection connection) {
    if (!connection.isOutbound()) {
      Predicate<TcpConnection> hasSameKey =
          other ->
              !other.isInHandshake()
                  && other.getPeer().equals(connection.getPeer())
                  && other.getPeerKeyStep() == connection.getPeerKeyStep();
      if (connection.getPeer().role().isParticipant() && !hasCapacity(countInbound(hasSameKey))) {
        connection.abort("too many connections");
        return false;
      }
      boolean isGateway = connection.getPeer().role() == Principal.Role.GATEWAY;
      closeOldestInbound(
          hasSameKey, isGateway ? MAX_CONNECTIONS_PER_GATEWAY : MAX_CONNECTIONS_PER_PEER);
    }
    connection.setBuffers(freeBuffers.isEmpty() ? allocateBuffers() : freeBuffers.pop());
    return true;
  }

  /** Half of the limit is reserved for the first connection of each key. */
  private boolean hasCapacity(long keyConnectionCount) {
    long totalCount =
        countInbound(other -> !other.isInHandshake() && other.getPeer().role().isParticipant());
    return keyConnectionCount == MAX_CONNECTIONS_PER_PEER
        || totalCount < maxParticipantConnections / (keyConnectionCount == 0 ? 1 : 2);
  }

  private long countInbound(Predicate<TcpConnection> filter) {
    return connections.stream()
        .filter(
            connection ->
                !connection.isOutbound() && !connection.isClosed() && filter.test(connection))
        .count();
  }

  /** The process needs descriptors for its files too. */
  private static long getMaxDescriptorCount() {
    return ManagementFactory.getPlatformMXBean(UnixOperatingSystemMXBean.class)
        .getMaxFileDescriptorCount();
  }

  /** Closes the oldest inbound connection that matches {@code filter}, if {@code limit} match. */
  private void closeOldestInbound(Predicate<TcpConnection> filter, int limit) {
    TcpConnection oldest = null;
    int matchCount = 0;
    for (TcpConnection connection : connections) {
      if (!connection.isOutbound() && !connection.isClosed() && filter.test(connection)) {
        oldest = matchCount++ == 0 ? connection : oldest;
      }
    }
    if (matchCount >= limit) {
      requireNonNull(oldest).abort("too many connections");
    }
  }

  private int flushAndRemoveClosed(Handler handler) {
    int callCount = 0;
    // Connections that a handler adds wait for the next call, so a reconnect loop cannot spin here.
    for (int index = 0, count = connections.size(); index < count; index++) {
      TcpConnection connection = connections.get(index);
      connection.flush();
      if (connection.isInHandshake()
          && clock.nanoTime() - connection.getHandshakeDeadlineNanos() >= 0) {
        connection.abort("timeout during connect or handshake");
      }
      if (connection.isClosed()) {
        connections.remove(index--);
        count--;
        Buffers buffers = connection.releaseBuffers();
        if (buffers != null) {
          freeBuffers.push(buffers);
        } else if (connection.isOutbound()) {
          gossip.onConnectFailed();
        }
        if (buffers != null || connection.isOutbound()) {
          callCount++;
          handler.onClosed(connection, connection.isRefused());
        }
      }
    }
    return callCount;
  }

  private TcpConnection addConnection(
      Handshake handshake, @Nullable InetSocketAddress serverAddress) {
    var connection =
        new TcpConnection(handshake, serverAddress, clock.nanoTime() + HANDSHAKE_TIMEOUT_NANOS);
    connections.add(connection);
    return connection;
  }

  private void registerChannel(TcpConnection connection, SocketChannel channel, int operations)
      throws IOException {
    try {
      // With SO_REUSEADDR, the local port of an outbound socket does not block a later listen.
      channel.setOption(TCP_NODELAY, true).setOption(SO_KEEPALIVE, true);
      channel.setOption(SO_REUSEADDR, true).configureBlocking(false);
      connection.setKey(channel.register(selector, operations, connection));
    } catch (IOException exception) {
      channel.close();
      throw exception;
    }
  }

  private Buffers allocateBuffers() {
    return new Buffers(
        new FrameReader(settings.maxReceivedFrameBytes()),
        new FrameWriter(settings.sendQueueBytes(), payload));
  }

  private static InetSocketAddress checkResolved(InetSocketAddress address)
      throws UnknownHostException {
    if (address.isUnresolved()) {
      throw new UnknownHostException("cannot resolve host " + address.getHostString());
    }
    return address;
  }
}

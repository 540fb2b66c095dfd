package dev.novara.protocol.net;

import java.io.IOException;
import java.net.InetSocketAddress;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import org.agrona.concurrent.NanoClock;

/**
 * Exchanges member lists with each server of a {@link TcpNetwork} whose version differs from the
 * own one. While the list has never changed it does nothing. The network's thread uses it.
 */
final class MemberGossip {
  /** For a server that has changed its list, or that refuses this principal. */
  static final long UNKNOWN_VERSION = -1;

  private static final long MIN_RETRY_NANOS = TimeUnit.MILLISECONDS.toNanos(50);
  private static final long MAX_RETRY_NANOS = TimeUnit.SECONDS.toNanos(2);

  /** A server is forgotten after this many failed exchanges, until it is connected again. */
  private static final int MAX_FAILURE_COUNT = 30;

  private static final class Server {
    long announcedVersion;
    boolean isAnnouncementNew;
    long retryNanos;
    long retryDelayNanos = MIN_RETRY_NANOS;
    volatile long knownVersion;
    volatile int failureCount;
    volatile boolean isExchanging;
  }

  private final Credentials credentials;
  private final MemberExchange exchange;
  private final NanoClock clock;
  private final Map<InetSocketAddress, Server> servers = new HashMap<>();
  private boolean isPending;
  private long checkNanos;
  private long reloadNanos;

  MemberGossip(Credentials credentials, MemberExchange exchange, NanoClock clock) {
    this.credentials = credentials;
    this.exchange = exchange;
    this.clock = clock;
    reloadNanos = clock.nanoTime();
  }

  void onVersionAnnounced(InetSocketAddress address, long version) {
    Server server = servers.get(address);
    if (server == null) {
      server = new Server();
      server.retryNanos = clock.nanoTime();
      servers.put(address, server);
    }
    server.announcedVersion = version;
    server.isAnnouncementNew = true;
    scheduleCheck();
  }

  /**
   * Makes a firm's program read its key directory again. It connects only while it needs a feed, so
   * every replica can have moved without a notice to it.
   */
  void onConnectFailed() {
    if (credentials.getSelf().role().isParticipant() && clock.nanoTime() - reloadNanos >= 0) {
      reloadNanos = clock.nanoTime() + MAX_RETRY_NANOS;
      MemberTasks.startTask(credentials.getKeyRing()::reloadList);
    }
  }

  void onOwnListChanged() {
    for (Server server : servers.values()) {
      server.retryNanos = clock.nanoTime();
      server.retryDelayNanos = MIN_RETRY_NANOS;
    }
    scheduleCheck();
  }

  /** Returns whether an exchange runs, or is about to follow an announcement. */
  boolean isExchanging() {
    long ownVersion = credentials.getMembers().getVersion();
    return servers.values().stream()
        .anyMatch(
            server ->
                server.isExchanging
                    || (server.isAnnouncementNew && server.announcedVersion != ownVersion));
  }

  void doWork() {
    if (isPending && clock.nanoTime() - checkNanos >= 0) {
      isPending = false;
      checkNanos = clock.nanoTime() + MIN_RETRY_NANOS;
      servers
          .values()
          .removeIf(
              server -> server.failureCount >= MAX_FAILURE_COUNT && !server.isAnnouncementNew);
      servers.forEach(this::checkServer);
    }
  }

  private void scheduleCheck() {
    isPending = true;
    checkNanos = clock.nanoTime();
  }

  private void checkServer(InetSocketAddress address, Server server) {
    if (server.isExchanging) {
      isPending = true;
      return;
    }
    if (server.isAnnouncementNew) {
      server.isAnnouncementNew = false;
      server.knownVersion = server.announcedVersion;
      server.failureCount = 0;
    }
    if (server.knownVersion == credentials.getMembers().getVersion()) {
      return;
    }
    isPending = true;
    if (clock.nanoTime() - server.retryNanos >= 0) {
      server.retryNanos = clock.nanoTime() + server.retryDelayNanos;
      server.retryDelayNanos = Math.min(2 * server.retryDelayNanos, MAX_RETRY_NANOS);
      server.isExchanging = true;
      MemberTasks.startTask(() -> exchangeLists(address, server));
    }
  }

  private void exchangeLists(InetSocketAddress address, Server server) {
    int failureCount = server.failureCount;
    try {
      server.knownVersion = exchange.exchangeLists(address).getVersion();
    } catch (IOException _) {
      server.failureCount = failureCount + 1;
    } finally {
      server.isExchanging = false;
    }
  }
}

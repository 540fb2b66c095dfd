package dev.novara.simulator;

import java.net.InetSocketAddress;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** The links between hosts. A blocked link holds its segments until it heals, as TCP does. */
final class SimulatedNetwork {
  private final Environment environment;
  private final boolean[][] isBlocked;
  private final long[][] extraDelayNanos;
  private final Map<InetSocketAddress, Host> hostsByAddress = new HashMap<>();
  private final Map<InetSocketAddress, NetworkEndpoint> listeners = new HashMap<>();
  private final List<SimulatedConnection> connections = new ArrayList<>();

  SimulatedNetwork(Environment environment, int hostCount) {
    this.environment = environment;
    isBlocked = new boolean[hostCount][hostCount];
    extraDelayNanos = new long[hostCount][hostCount];
  }

  /** Returns a new address on {@code host}. */
  InetSocketAddress allocateAddress(Host host) {
    var address =
        InetSocketAddress.createUnresolved("host" + host.getIndex(), hostsByAddress.size() + 1);
    hostsByAddress.put(address, host);
    return address;
  }

  void setBlocked(Host source, Host destination, boolean shouldBlock) {
    isBlocked[source.getIndex()][destination.getIndex()] = shouldBlock && source != destination;
  }

  void setExtraDelay(Host source, Host destination, long delayNanos) {
    extraDelayNanos[source.getIndex()][destination.getIndex()] = delayNanos;
  }

  void healLinks() {
    for (int source = 0; source < isBlocked.length; source++) {
      Arrays.fill(isBlocked[source], false);
      Arrays.fill(extraDelayNanos[source], 0);
    }
  }

  /** Resets a random connection. Each end loses the segments that have not reached it. */
  void resetRandomConnection() {
    connections.removeIf(SimulatedConnection::isClosed);
    if (!connections.isEmpty()) {
      connections.get(environment.random().nextInt(connections.size())).reset();
    }
  }

  /** Also drops the frames in flight from a process of {@code host} that has exited. */
  void resetConnections(Host host) {
    connections.removeIf(SimulatedConnection::isClosed);
    connections.stream()
        .filter(connection -> connection.touchesHost(host))
        .forEach(SimulatedConnection::reset);
  }

  boolean isBlocked(Host source, Host destination) {
    return isBlocked[source.getIndex()][destination.getIndex()];
  }

  long drawArrivalNanos(Host source, Host destination) {
    return environment.scheduler().getNowNanos()
        + environment.drawNanos(environment.profile().maxLinkDelayNanos())
        + extraDelayNanos[source.getIndex()][destination.getIndex()];
  }

  Host getHost(InetSocketAddress address) {
    Host host = hostsByAddress.get(address);
    if (host == null) {
      throw new IllegalArgumentException("no simulated host has the address " + address);
    }
    return host;
  }

  @Nullable NetworkEndpoint findListener(InetSocketAddress address) {
    NetworkEndpoint listener = listeners.get(address);
    return listener == null || listener.isClosed() ? null : listener;
  }

  void addListener(InetSocketAddress address, NetworkEndpoint endpoint) {
    listeners.put(address, endpoint);
  }

  void addConnection(SimulatedConnection connection) {
    connections.add(connection);
  }
}

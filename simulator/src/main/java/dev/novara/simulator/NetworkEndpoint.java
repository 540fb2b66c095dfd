package dev.novara.simulator;

import dev.novara.protocol.net.Network;
import dev.novara.protocol.net.Principal;
import java.net.InetSocketAddress;
import java.util.ArrayList;
import java.util.List;

/** The {@link Network} of one thread of a simulated process. A poll never waits. */
final class NetworkEndpoint implements Network {
  private final Environment environment;
  private final SimulatedNetwork network;
  private final SimulatedProcess process;
  private final Principal principal;
  private final List<SimulatedConnection> connections = new ArrayList<>();
  private boolean isClosed;

  NetworkEndpoint(
      Environment environment,
      SimulatedNetwork network,
      SimulatedProcess process,
      Principal principal) {
    this.environment = environment;
    this.network = network;
    this.process = process;
    this.principal = principal;
    process.addExitAction(this::close);
  }

  @Override
  public void listen(InetSocketAddress address) {
    network.addListener(address, this);
  }

  @Override
  public Connection connect(InetSocketAddress address, Principal expectedPeer) {
    SimulatedConnection connection = addConnection(network.getHost(address), expectedPeer);
    connection.startConnecting(address);
    return connection;
  }

  @Override
  public int poll(Handler handler, long timeoutNanos) {
    int callCount = 0;
    for (int index = 0, count = connections.size(); index < count; index++) {
      SimulatedConnection connection = connections.get(index);
      callCount += connection.poll(handler);
      if (connection.isClosed()) {
        connections.remove(index--);
        count--;
        callCount++;
        connection.reportClosed(handler);
      }
    }
    if (callCount > 0) {
      for (int index = 0; index < connections.size(); index++) {
        connections.get(index).flush();
      }
    }
    return callCount;
  }

  @Override
  public void wakeUp() {}

  @Override
  public void close() {
    isClosed = true;
    connections.forEach(SimulatedConnection::close);
    connections.clear();
  }

  boolean isClosed() {
    return isClosed;
  }

  SimulatedProcess getProcess() {
    return process;
  }

  Principal getPrincipal() {
    return principal;
  }

  SimulatedConnection addConnection(Host peerHost, Principal peer) {
    var connection = new SimulatedConnection(environment, network, this, peerHost, peer);
    connections.add(connection);
    network.addConnection(connection);
    return connection;
  }
}

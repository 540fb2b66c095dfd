package dev.novara.audit.fault;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import org.agrona.CloseHelper;

/**
 * A loopback TCP proxy for each link. A blocked direction holds its bytes and delivers them when it
 * is unblocked, as TCP does after a partition.
 */
public final class ProxyNetwork implements AutoCloseable {
  /** One direction between two processes. */
  public record Route(String source, String destination) {}

  private record Connection(Route route, Socket client, Socket server) {}

  private final List<ServerSocket> listeners = new CopyOnWriteArrayList<>();
  private final Set<Connection> connections = ConcurrentHashMap.newKeySet();

  /** Has a route once for each fault that blocks it. */
  private final List<Route> blockedRoutes = new CopyOnWriteArrayList<>();

  /** Returns the port through which the source of {@code route} reaches {@code serverPort}. */
  public int addLink(Route route, int serverPort) throws IOException {
    var listener = new ServerSocket(0, 50, InetAddress.getLoopbackAddress());
    listeners.add(listener);
    Thread.ofPlatform().daemon().start(() -> acceptConnections(listener, route, serverPort));
    return listener.getLocalPort();
  }

  public void block(List<Route> routes) {
    blockedRoutes.addAll(routes);
  }

  public void unblock(List<Route> routes) {
    routes.forEach(blockedRoutes::remove);
  }

  /** Closes every connection of {@code processName}, and discards the bytes in flight. */
  public void closeConnections(String processName) {
    connections.stream()
        .filter(
            c ->
                c.route().source().equals(processName)
                    || c.route().destination().equals(processName))
        .forEach(this::closeConnection);
  }

  private void acceptConnections(ServerSocket listener, Route route, int serverPort) {
    try {
      while (true) {
        var connection = new Connection(route, listener.accept(), new Socket());
        connections.add(connection);
        Thread.ofPlatform().daemon().start(() -> serveConnection(connection, serverPort));
      }
    } catch (IOException exception) {
      if (!listener.isClosed()) {
        throw new UncheckedIOException(exception);
      }
    }
  }

  private void serveConnection(Connection connection, int serverPort) {
    Route route = connection.route();
    try {
      connection
          .server()
          .connect(new InetSocketAddress(InetAddress.getLoopbackAddress(), serverPort));
    } catch (IOException serverIsDown) {
      closeConnection(connection);
      return;
    }
    var reverse = new Route(/* source= */ route.destination(), /* destination= */ route.source());
    Thread.ofPlatform()
        .daemon()
        .start(() -> forwardBytes(connection, connection.server(), connection.client(), reverse));
    forwardBytes(connection, connection.client(), connection.server(), route);
  }

  private void forwardBytes(Connection connection, Socket input, Socket output, Route route) {
    byte[] buffer = new byte[64 * 1024];
    try {
      output.setTcpNoDelay(true);
      while (true) {
        int count = input.getInputStream().read(buffer);
        while (blockedRoutes.contains(route) && !output.isClosed()) {
          Thread.sleep(2);
        }
        if (count < 0) {
          break;
        }
        output.getOutputStream().write(buffer, 0, count);
      }
    } catch (IOException | InterruptedException connectionEnded) {
      // A killed process resets its connections, which ends this one like an orderly close.
    }
    closeConnection(connection);
  }

  private void closeConnection(Connection connection) {
    connections.remove(connection);
    CloseHelper.quietCloseAll(connection.client(), connection.server());
  }

  @Override
  public void close() {
    CloseHelper.quietCloseAll(listeners);
    connections.forEach(this::closeConnection);
  }
}

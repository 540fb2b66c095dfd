package dev.novara.gateway;

import dev.novara.cluster.config.ClusterFile;
import dev.novara.protocol.ClusterConfig;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import org.agrona.CloseHelper;

/** A TCP proxy for each replica's feed port, with a variable delay. */
public final class FeedProxy implements AutoCloseable {
  /** The venue's configuration, with the proxy's ports as feed ports. */
  public final ClusterConfig config;

  private final List<ServerSocket> listeners = new ArrayList<>();
  private final List<Socket> sockets = new CopyOnWriteArrayList<>();
  private volatile Duration oneWayDelay = Duration.ZERO;

  public FeedProxy(GatewayCluster venue) throws IOException {
    Path configFile = venue.cluster.getConfigFile();
    String text = Files.readString(configFile);
    for (InetSocketAddress address : venue.config.getFeedAddresses()) {
      var listener = new ServerSocket(0, 0, address.getAddress());
      listeners.add(listener);
      text =
          text.replace(
              "feed_port = " + address.getPort(), "feed_port = " + listener.getLocalPort());
      Thread.startVirtualThread(() -> acceptConnections(listener, address));
    }
    config = ClusterFile.read(Files.writeString(configFile.resolveSibling("proxy.toml"), text));
  }

  public void setRoundTripTime(Duration roundTripTime) {
    oneWayDelay = roundTripTime.dividedBy(2);
  }

  @Override
  public void close() {
    CloseHelper.closeAll(listeners);
    CloseHelper.closeAll(sockets);
  }

  private void acceptConnections(ServerSocket listener, InetSocketAddress address) {
    try {
      while (true) {
        Socket client = listener.accept();
        sockets.add(client);
        var replica = new Socket(address.getAddress(), address.getPort());
        sockets.add(replica);
        Thread.startVirtualThread(() -> forwardBytes(client, replica));
        Thread.startVirtualThread(() -> forwardBytes(replica, client));
      }
    } catch (IOException _) {
      CloseHelper.quietClose(listener);
    }
  }

  private void forwardBytes(Socket source, Socket target) {
    var buffer = new byte[1 << 16];
    try (source;
        target) {
      for (int length; (length = source.getInputStream().read(buffer)) >= 0; ) {
        Thread.sleep(oneWayDelay);
        target.getOutputStream().write(buffer, 0, length);
      }
    } catch (IOException | InterruptedException _) {
      // Both sockets are closed, so both peers detect the failure.
    }
  }
}

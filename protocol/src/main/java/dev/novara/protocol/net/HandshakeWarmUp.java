package dev.novara.protocol.net;

import dev.novara.protocol.net.Network.Connection;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.util.Set;
import org.agrona.DirectBuffer;
import org.agrona.concurrent.SystemNanoClock;
import org.agrona.concurrent.UnsafeBuffer;

/**
 * Connects a principal to itself on a temporary loopback port. This loads and links the code of a
 * connection's life cycle, which would otherwise stall the polling thread for about 8 ms.
 */
final class HandshakeWarmUp implements Network.Handler {
  private static final long WAIT_NANOS = 1_000_000;
  private static final int MAX_POLL_COUNT = 100;

  private int closedCount;

  private HandshakeWarmUp() {}

  static void connectToSelf(Credentials credentials) {
    var settings = new TcpSettings(Set.of(credentials.getSelf().role()), 8, 64, 0);
    var handler = new HandshakeWarmUp();
    try (var network = new TcpNetwork(credentials, settings, SystemNanoClock.INSTANCE)) {
      network.listen(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0));
      network.connect(network.getListenAddress(), credentials.getSelf());
      for (int count = 0; count < MAX_POLL_COUNT && handler.closedCount < 2; count++) {
        network.poll(handler, WAIT_NANOS);
      }
    }
  }

  @Override
  public void onConnected(Connection connection) {
    connection.send(new UnsafeBuffer(new byte[1]), 0, 1);
  }

  @Override
  public void onFrame(Connection connection, DirectBuffer buffer, int offset, int length) {
    connection.close();
  }

  @Override
  public void onClosed(Connection connection, boolean isRefused) {
    closedCount++;
  }
}

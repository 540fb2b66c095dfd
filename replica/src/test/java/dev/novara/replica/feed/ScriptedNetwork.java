package dev.novara.replica.feed;

import dev.novara.protocol.net.Network;
import dev.novara.protocol.net.Principal;
import java.net.InetSocketAddress;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import org.agrona.DirectBuffer;
import org.agrona.concurrent.UnsafeBuffer;

/** A network with one connection, whose peer sends prepared frames: one for each poll. */
final class ScriptedNetwork implements Network {
  final Queue<byte[]> inbound = new ArrayDeque<>();
  final List<byte[]> outbound = new ArrayList<>();

  private final Principal peer;
  private final Connection connection = new ScriptedConnection();
  private boolean isConnected;
  private boolean isClosing;

  ScriptedNetwork(Principal peer) {
    this.peer = peer;
  }

  /** Replaces the connection with a new one, at the next polls. */
  void resetConnection() {
    isClosing = true;
    inbound.clear();
  }

  @Override
  public void listen(InetSocketAddress address) {}

  @Override
  public Connection connect(InetSocketAddress address, Principal expectedPeer) {
    isConnected &= !isClosing;
    isClosing = false;
    return connection;
  }

  @Override
  public int poll(Handler handler, long timeoutNanos) {
    if (isClosing) {
      isClosing = false;
      isConnected = false;
      handler.onClosed(connection, false);
    } else if (!isConnected) {
      isConnected = true;
      handler.onConnected(connection);
    } else if (!inbound.isEmpty()) {
      byte[] frame = inbound.remove();
      handler.onFrame(connection, new UnsafeBuffer(frame), 0, frame.length);
    }
    return 1;
  }

  @Override
  public void wakeUp() {}

  @Override
  public void close() {}

  private final class ScriptedConnection implements Connection {
    @Override
    public Principal getPeer() {
      return peer;
    }

    @Override
    public boolean send(DirectBuffer buffer, int offset, int length) {
      byte[] frame = new byte[length];
      buffer.getBytes(offset, frame);
      return outbound.add(frame);
    }

    @Override
    public int getQueuedBytes() {
      return 0;
    }

    @Override
    public void close() {
      isClosing = true;
    }
  }
}

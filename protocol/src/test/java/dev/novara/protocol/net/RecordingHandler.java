package dev.novara.protocol.net;

import dev.novara.protocol.net.Network.Connection;
import java.util.ArrayList;
import java.util.List;
import org.agrona.DirectBuffer;

/** Records the events of one network. */
final class RecordingHandler implements Network.Handler {
  final List<Connection> connected = new ArrayList<>();
  final List<Connection> closed = new ArrayList<>();
  final List<Connection> refused = new ArrayList<>();
  final List<byte[]> frames = new ArrayList<>();

  @Override
  public void onConnected(Connection connection) {
    connected.add(connection);
  }

  @Override
  public void onFrame(Connection connection, DirectBuffer buffer, int offset, int length) {
    byte[] frame = new byte[length];
    buffer.getBytes(offset, frame);
    frames.add(frame);
  }

  @Override
  public void onClosed(Connection connection, boolean isRefused) {
    closed.add(connection);
    if (isRefused) {
      refused.add(connection);
    }
  }
}

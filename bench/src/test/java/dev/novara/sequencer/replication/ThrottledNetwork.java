package dev.novara.sequencer.replication;

import dev.novara.protocol.net.ForwardingNetwork;
import dev.novara.protocol.net.Network;
import dev.novara.protocol.net.Principal;
import java.net.InetSocketAddress;
import java.util.ArrayDeque;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Queue;
import org.agrona.DirectBuffer;
import org.agrona.concurrent.UnsafeBuffer;

/** Sends the frames of all outgoing connections through one queue with a rate and a delay. */
final class ThrottledNetwork extends ForwardingNetwork {
  private record Frame(Connection connection, UnsafeBuffer bytes, long dueNanos) {}

  private final double bytesPerNano;
  private final long delayNanos;
  private final Map<Connection, Connection> wrappers = new LinkedHashMap<>();
  private final Queue<Frame> frames = new ArrayDeque<>();
  private long linkFreeNanos;

  ThrottledNetwork(Network delegate, double bytesPerSecond, long delayNanos) {
    super(delegate);
    this.delayNanos = delayNanos;
    bytesPerNano = bytesPerSecond / 1e9;
  }

  @Override
  public Connection connect(InetSocketAddress address, Principal expectedPeer) {
    Connection connection = super.connect(address, expectedPeer);
    var wrapper =
        new Connection() {
          @Override
          public Principal getPeer() {
            return connection.getPeer();
          }

          @Override
          public boolean send(DirectBuffer buffer, int offset, int length) {
            var bytes = new UnsafeBuffer(new byte[length]);
            bytes.putBytes(0, buffer, offset, length);
            linkFreeNanos =
                Math.max(linkFreeNanos, System.nanoTime()) + (long) (length / bytesPerNano);
            return frames.add(new Frame(connection, bytes, linkFreeNanos + delayNanos));
          }

          /** Like a kernel's socket buffer, the queue is invisible to the sender. */
          @Override
          public int getQueuedBytes() {
            return connection.getQueuedBytes();
          }

          @Override
          public void close() {
            connection.close();
          }
        };
    wrappers.put(connection, wrapper);
    return wrapper;
  }

  @Override
  public int poll(Handler handler, long timeoutNanos) {
    while (!frames.isEmpty() && frames.element().dueNanos <= System.nanoTime()) {
      Frame frame = frames.remove();
      if (!frame.connection.send(frame.bytes, 0, frame.bytes.capacity())) {
        frame.connection.close();
      }
    }
    return super.poll(
        new Handler() {
          @Override
          public void onConnected(Connection connection) {
            handler.onConnected(wrappers.get(connection));
          }

          @Override
          public void onFrame(Connection connection, DirectBuffer buffer, int offset, int length) {
            handler.onFrame(wrappers.get(connection), buffer, offset, length);
          }

          @Override
          public void onClosed(Connection connection, boolean isRefused) {
            handler.onClosed(wrappers.remove(connection), isRefused);
          }
        },
        timeoutNanos);
  }
}

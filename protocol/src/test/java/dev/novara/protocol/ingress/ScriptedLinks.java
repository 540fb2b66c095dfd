package dev.novara.protocol.ingress;

import dev.novara.protocol.ProtocolVersions;
import dev.novara.protocol.net.Network;
import dev.novara.protocol.net.Principal;
import java.net.InetSocketAddress;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.function.Consumer;
import org.agrona.DirectBuffer;
import org.agrona.concurrent.CachedNanoClock;
import org.agrona.concurrent.UnsafeBuffer;

/** An endpoint whose sequencers a test plays. It records the callbacks of all sessions. */
public final class ScriptedLinks implements Network, IngressSession.Listener {
  static final IngressTiming TIMING = new IngressTiming(5000, 10_000_000, 50_000_000);

  final CachedNanoClock clock = new CachedNanoClock();
  public final IngressEndpoint endpoint = new IngressEndpoint(this, clock, TIMING);
  final List<String> callbacks = new ArrayList<>();
  private final Queue<Consumer<Handler>> events = new ArrayDeque<>();

  public final class Sequencer implements Connection {
    /** The type and the body's length of each message that it has received. */
    public final List<List<Integer>> messages = new ArrayList<>();

    boolean isClosed;

    private final int version;

    public Sequencer() {
      this(ProtocolVersions.SECOND);
    }

    Sequencer(int version) {
      this.version = version;
      events.add(handler -> handler.onConnected(this));
    }

    void sendFrame(byte[] frame) {
      events.add(handler -> handler.onFrame(this, new UnsafeBuffer(frame), 0, frame.length));
      endpoint.poll(0);
    }

    public void sendMessage(int type, long key, long... body) {
      sendFrame(encodeMessage(type, key, body));
    }

    @Override
    public int getCommonVersion() {
      return version;
    }

    @Override
    public Principal getPeer() {
      return Principal.ofSequencer(0);
    }

    @Override
    public boolean send(DirectBuffer buffer, int offset, int length) {
      IngressMessages.readFrame(
          buffer, offset, length, (type, _, _, _, _, bytes) -> messages.add(List.of(type, bytes)));
      return !isClosed;
    }

    @Override
    public int getQueuedBytes() {
      return 0;
    }

    @Override
    public void close() {
      isClosed = true;
      events.add(handler -> handler.onClosed(this, false));
    }
  }

  static byte[] encodeMessage(int type, long key, long... body) {
    var message =
        new UnsafeBuffer(new byte[IngressMessages.HEADER_BYTES + body.length * Long.BYTES]);
    message.putInt(0, type);
    message.putInt(Integer.BYTES, body.length * Long.BYTES);
    message.putLong(Long.BYTES, key);
    for (int index = 0; index < body.length; index++) {
      message.putLong(IngressMessages.HEADER_BYTES + index * Long.BYTES, body[index]);
    }
    return message.byteArray();
  }

  @Override
  public void listen(InetSocketAddress address) {}

  @Override
  public Connection connect(InetSocketAddress address, Principal expectedPeer) {
    throw new UnsupportedOperationException();
  }

  @Override
  public int poll(Handler handler, long timeoutNanos) {
    while (!events.isEmpty()) {
      events.remove().accept(handler);
    }
    return 0;
  }

  @Override
  public void wakeUp() {}

  @Override
  public void close() {}

  @Override
  public void onBound(long token, long fenceStep) {
    callbacks.add("bound " + fenceStep);
  }

  @Override
  public void onUnbound(UnbindCause cause, long challenge) {
    callbacks.add(cause.name());
  }

  @Override
  public void onResponses(DirectBuffer buffer, int offset, int count) {
    buffer.boundsCheck(offset, count * IngressMessages.RESPONSE_BYTES);
    callbacks.add("responses " + count);
  }

  @Override
  public void onEvents(DirectBuffer buffer, int offset, int count) {
    buffer.boundsCheck(offset, count * IngressMessages.EVENT_BYTES);
    callbacks.add("events " + count);
  }

  @Override
  public void onFinality(long finalStep) {
    callbacks.add("final " + finalStep);
  }
}

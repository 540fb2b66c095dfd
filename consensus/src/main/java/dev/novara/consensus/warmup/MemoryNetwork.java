package dev.novara.consensus.warmup;

import dev.novara.protocol.net.MemberState;
import dev.novara.protocol.net.Network;
import dev.novara.protocol.net.Principal;
import java.net.InetSocketAddress;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.function.BiPredicate;
import java.util.function.Consumer;
import org.agrona.DirectBuffer;
import org.agrona.concurrent.UnsafeBuffer;
import org.jspecify.annotations.Nullable;

/** Connects the nodes of one thread through queues. */
public final class MemoryNetwork implements Network {
  private final Principal self;
  private MemberState memberState = MemberState.INITIAL;
  private final Map<InetSocketAddress, MemoryNetwork> listeners;
  private final BiPredicate<Principal, Principal> isLinkUp;
  private BiPredicate<Principal, Principal> isCongested = (_, _) -> false;
  private final List<End> ends = new ArrayList<>();

  private final class End implements Connection {
    final Principal peer;
    final Queue<Consumer<Handler>> events = new ArrayDeque<>();
    @Nullable End remote;

    End(Principal peer) {
      this.peer = peer;
      ends.add(this);
    }

    @Override
    public Principal getPeer() {
      return peer;
    }

    @Override
    public boolean send(DirectBuffer buffer, int offset, int length) {
      End receiver = remote;
      if (receiver == null || length > MAX_FRAME_BYTES) {
        return false;
      }
      var frame = new UnsafeBuffer(new byte[length]);
      frame.putBytes(0, buffer, offset, length);
      return receiver.events.add(handler -> handler.onFrame(receiver, frame, 0, length));
    }

    @Override
    public int getQueuedBytes() {
      return isCongested.test(self, peer) ? Integer.MAX_VALUE : 0;
    }

    @Override
    public void close() {
      if (remote != null) {
        remote.queueClosedEvent();
        queueClosedEvent();
      }
    }

    void queueClosedEvent() {
      remote = null;
      events.add(
          handler -> {
            ends.remove(this);
            handler.onClosed(this, false);
          });
    }

    void open(End other) {
      remote = other;
      events.add(handler -> handler.onConnected(this));
    }
  }

  /** Events from a sender to a receiver wait while {@code isLinkUp} is false for that pair. */
  public MemoryNetwork(
      Principal self,
      Map<InetSocketAddress, MemoryNetwork> listeners,
      BiPredicate<Principal, Principal> isLinkUp) {
    this.self = self;
    this.listeners = listeners;
    this.isLinkUp = isLinkUp;
  }

  /** Makes the send queue from a sender to a receiver report that it is full. */
  void setCongestion(BiPredicate<Principal, Principal> predicate) {
    isCongested = predicate;
  }

  void setMemberState(MemberState state) {
    memberState = state;
  }

  @Override
  public MemberState getMemberState() {
    return memberState;
  }

  @Override
  public void listen(InetSocketAddress address) {
    listeners.put(address, this);
  }

  @Override
  public Connection connect(InetSocketAddress address, Principal expectedPeer) {
    var local = new End(expectedPeer);
    MemoryNetwork listener = listeners.get(address);
    if (listener == null) {
      local.queueClosedEvent();
    } else {
      End remote = listener.new End(self);
      local.open(remote);
      remote.open(local);
    }
    return local;
  }

  @Override
  public int poll(Handler handler, long timeoutNanos) {
    int eventCount = 0;
    for (End end : List.copyOf(ends)) {
      for (; !end.events.isEmpty() && isLinkUp.test(end.peer, self); eventCount++) {
        end.events.remove().accept(handler);
      }
    }
    return eventCount;
  }

  @Override
  public void wakeUp() {
    // A poll never waits.
  }

  @Override
  public void close() {
    listeners.values().remove(this);
    ends.forEach(End::close);
  }
}

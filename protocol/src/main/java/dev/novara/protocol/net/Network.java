package dev.novara.protocol.net;

import dev.novara.protocol.ProtocolVersions;
import java.net.InetSocketAddress;
import org.agrona.DirectBuffer;

/**
 * Non-blocking, authenticated, encrypted, ordered frame connections, driven by one thread. A
 * connection delivers a prefix of the frames that were sent, and then closes. Handlers run only
 * inside {@link #poll}.
 */
public interface Network extends AutoCloseable {
  int MAX_FRAME_BYTES = 1 << 20;

  /** Accepts connections on {@code address}. */
  void listen(InetSocketAddress address);

  /** Starts one connection attempt. It ends in {@code onConnected} or {@code onClosed}. */
  Connection connect(InetSocketAddress address, Principal expectedPeer);

  /**
   * Writes queued frames, and delivers received frames and state changes to {@code handler}. Waits
   * up to {@code timeoutNanos} if there are none. Returns the count of handler calls.
   */
  int poll(Handler handler, long timeoutNanos);

  /** Returns the current state. Each connection whose key it revokes is closed on return. */
  default MemberState getMemberState() {
    return MemberState.INITIAL;
  }

  /** Returns whether further polls may soon bring another member list. It can allocate. */
  default boolean isExchangingMembers() {
    return false;
  }

  /** Ends a wait in {@link #poll}. Any thread may call it. */
  void wakeUp();

  @Override
  void close();

  /** One end of a connection. */
  interface Connection {
    /** Returns the peer's identity, which is authenticated from {@code onConnected} on. */
    Principal getPeer();

    /** Returns the step for which the key of an inbound peer was issued, or 0 for a first key. */
    default long getPeerKeyStep() {
      return 0;
    }

    /** Returns the highest protocol version of both ends, from {@code onConnected} on. */
    default int getCommonVersion() {
      return ProtocolVersions.SUPPORTED.max();
    }

    /** Queues one whole frame. Returns false if the connection is not open or its queue is full. */
    boolean send(DirectBuffer buffer, int offset, int length);

    /** Returns the bytes that {@link #send} accepted and the socket has not. */
    int getQueuedBytes();

    /** Returns the received bytes of a frame that is not complete yet. */
    default int getPartialFrameBytes() {
      return 0;
    }

    /** Closes the connection. {@code onClosed} follows in a later poll. */
    void close();

    /** Describes why the connection closed, for error messages. */
    default String getCloseReason() {
      return "connection closed";
    }
  }

  /** Receives the events of all connections of one network. */
  interface Handler {
    void onConnected(Connection connection);

    /** {@code buffer} is valid only during the call. */
    void onFrame(Connection connection, DirectBuffer buffer, int offset, int length);

    /** {@code isRefused} is true if the peer's host refused or reset the connection. */
    void onClosed(Connection connection, boolean isRefused);
  }
}

package dev.novara.protocol.net;

import static java.nio.channels.SelectionKey.OP_READ;
import static java.nio.channels.SelectionKey.OP_WRITE;
import static java.util.Objects.requireNonNull;

import java.io.EOFException;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.NoRouteToHostException;
import java.net.ProtocolException;
import java.net.UnknownHostException;
import java.nio.ByteBuffer;
import java.nio.channels.SelectionKey;
import java.nio.channels.SocketChannel;
import org.agrona.CloseHelper;
import org.agrona.DirectBuffer;
import org.jspecify.annotations.Nullable;

/** One socket of a {@link TcpNetwork}: its handshake, then its frames. */
final class TcpConnection implements Network.Connection {
  /** The memory of an open connection. A connection gets it only after authentication. */
  record Buffers(FrameReader reader, FrameWriter writer) {}

  private record Session(Buffers buffers, FrameCipher receiveCipher, FrameCipher sendCipher) {}

  private final Handshake handshake;

  /** Is null for an inbound connection. */
  private final @Nullable InetSocketAddress serverAddress;

  private final long handshakeDeadlineNanos;
  private @Nullable SelectionKey key;
  private @Nullable Session session;
  private @Nullable String closeReason;
  private boolean isRefused;
  private boolean isWriteBlocked;
  private boolean isNoticeDue;

  TcpConnection(
      Handshake handshake, @Nullable InetSocketAddress serverAddress, long handshakeDeadlineNanos) {
    this.handshake = handshake;
    this.serverAddress = serverAddress;
    this.handshakeDeadlineNanos = handshakeDeadlineNanos;
  }

  @Override
  public Principal getPeer() {
    return handshake.getPeer();
  }

  @Override
  public int getCommonVersion() {
    return handshake.getCommonVersion();
  }

  @Override
  public long getPeerKeyStep() {
    return handshake.getPeerKeyStep();
  }

  @Override
  public boolean send(DirectBuffer buffer, int offset, int length) {
    if (length > Network.MAX_FRAME_BYTES) {
      throw new IllegalArgumentException(
          "frame length " + length + " exceeds " + Network.MAX_FRAME_BYTES);
    }
    return session != null
        && !isClosed()
        && session.buffers.writer.offer(session.sendCipher, buffer, offset, length);
  }

  @Override
  public int getQueuedBytes() {
    return session == null ? 0 : session.buffers.writer.getQueuedBytes();
  }

  @Override
  public void close() {
    flush();
    abort("closed locally");
  }

  @Override
  public String getCloseReason() {
    return closeReason == null ? "not closed" : closeReason;
  }

  boolean isOutbound() {
    return serverAddress != null;
  }

  /** Closes the connection if {@code keys} revoke it, and else tells a client of their list. */
  void onKeysChanged(PeerKeys keys) {
    if (handshake.isRevokedBy(keys)) {
      abort("the operator has changed a key of this connection");
    }
    isNoticeDue = !isOutbound();
  }

  /** Call it once, when the handshake has completed or failed. */
  void reportServerVersion(MemberGossip gossip) {
    if (serverAddress != null && handshake.getPeerMembersVersion().isPresent()) {
      gossip.onVersionAnnounced(serverAddress, handshake.getPeerMembersVersion().getAsLong());
    }
  }

  /** Call it after {@link #receiveFrames}. */
  void reportNotice(MemberGossip gossip) {
    if (session != null && session.buffers.reader.pollNotice() && serverAddress != null) {
      gossip.onVersionAnnounced(serverAddress, MemberGossip.UNKNOWN_VERSION);
    }
  }

  boolean isClosed() {
    return closeReason != null;
  }

  boolean isRefused() {
    return isRefused;
  }

  boolean isInHandshake() {
    return session == null && !isClosed();
  }

  long getHandshakeDeadlineNanos() {
    return handshakeDeadlineNanos;
  }

  void setKey(SelectionKey key) {
    this.key = key;
  }

  void setBuffers(Buffers buffers) {
    buffers.reader.clear();
    buffers.writer.clear();
    session = new Session(buffers, handshake.createReceiveCipher(), handshake.createSendCipher());
  }

  /** Returns null if the connection was never open. */
  @Nullable Buffers releaseBuffers() {
    Buffers released = session == null ? null : session.buffers;
    session = null;
    return released;
  }

  /** Continues connecting and authenticating, and returns true when both are complete. */
  boolean advanceHandshake(MemberExchange exchange) {
    SocketChannel channel = getChannel();
    try {
      if (!channel.finishConnect()) {
        return false;
      }
      requireNonNull(key).interestOps(OP_READ);
      writeHandshakeOutput();
      while (!handshake.isComplete()) {
        if (channel.read(handshake.getInput()) < 0) {
          throw new EOFException("the peer closed the connection during the handshake");
        }
        if (handshake.getInput().hasRemaining()) {
          return false;
        }
        try {
          handshake.advance();
        } finally {
          writeHandshakeOutput();
        }
      }
      handshake.checkCommonVersion();
      return true;
    } catch (IOException exception) {
      if (handshake.isExchangeRequested()) {
        closeReason = "the socket carries an exchange of member lists";
        requireNonNull(key).cancel();
        exchange.startServing(channel);
      }
      abort(exception);
      return false;
    }
  }

  /** Reads once, delivers the complete frames and returns their count. */
  int receiveFrames(Network.Handler handler) {
    Session openSession = requireNonNull(session);
    FrameReader reader = openSession.buffers.reader;
    int frameCount = 0;
    try {
      if (!reader.readFrom(getChannel())) {
        abort("the peer closed the connection");
      }
      while (!isClosed() && reader.nextFrame(openSession.receiveCipher)) {
        frameCount++;
        handler.onFrame(this, reader.getBuffer(), reader.getFrameOffset(), reader.getFrameLength());
      }
    } catch (IOException exception) {
      abort(exception);
    }
    return frameCount;
  }

  @Override
  public int getPartialFrameBytes() {
    return session == null || isClosed() ? 0 : session.buffers.reader.getUnreadBytes();
  }

  /** Writes queued frames, unless the socket was full and has not become writable since. */
  void flush() {
    if (session == null || isClosed() || isWriteBlocked) {
      return;
    }
    if (isNoticeDue && handshake.hasExtensions()) {
      isNoticeDue = !session.buffers.writer.offerNotice(session.sendCipher);
    }
    try {
      isWriteBlocked = !session.buffers.writer.writeTo(getChannel());
      requireNonNull(key).interestOps(isWriteBlocked ? OP_READ | OP_WRITE : OP_READ);
    } catch (IOException exception) {
      abort(exception);
    }
  }

  void onWritable() {
    isWriteBlocked = false;
  }

  void abort(IOException exception) {
    if (!isClosed()) {
      isRefused =
          key != null
              && !(exception instanceof ProtocolException
                  || exception instanceof EOFException
                  || exception instanceof NoRouteToHostException
                  || exception instanceof UnknownHostException);
      abort(String.valueOf(exception.getMessage()));
    }
  }

  void abort(String reason) {
    if (!isClosed()) {
      closeReason = reason;
      if (key != null) {
        CloseHelper.quietClose(key.channel());
      }
    }
  }

  private void writeHandshakeOutput() throws IOException {
    ByteBuffer output = handshake.getOutput();
    if (output.hasRemaining()) {
      getChannel().write(output);
    }
    if (output.hasRemaining()) {
      // A whole handshake is far smaller than the smallest socket buffer.
      throw new ProtocolException("the socket accepted only part of a handshake message");
    }
  }

  private SocketChannel getChannel() {
    return (SocketChannel) requireNonNull(key).channel();
  }
}

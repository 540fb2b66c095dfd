package dev.novara.replica.feed;

import dev.novara.protocol.feed.FeedError;
import dev.novara.protocol.feed.FeedMessages;
import dev.novara.protocol.net.Network.Connection;
import org.agrona.MutableDirectBuffer;

/** Sends messages on one connection from a buffer that all connections of the server share. */
final class MessageSender {
  /** Leaves capacity in the connection's queue for one more message and an error. */
  private static final int MAX_QUEUED_MESSAGES = 2;

  private final Connection connection;
  private final MutableDirectBuffer buffer;

  MessageSender(Connection connection, MutableDirectBuffer buffer) {
    this.connection = connection;
    this.buffer = buffer;
  }

  /** Returns the buffer in which the caller writes the body of the next message. */
  MutableDirectBuffer getBuffer() {
    return buffer;
  }

  boolean hasCapacity() {
    return connection.getQueuedBytes() <= MAX_QUEUED_MESSAGES * buffer.capacity();
  }

  /** Returns false if the client has too much unread. {@code length} includes the header. */
  boolean sendMessage(int type, int option, int requestId, int length) {
    FeedMessages.putHeader(buffer, type, option, requestId);
    return hasCapacity() && connection.send(buffer, 0, length);
  }

  /** Closes the connection if even the error does not fit. */
  void sendError(FeedError error, int requestId) {
    FeedMessages.putHeader(buffer, FeedMessages.ERROR, FeedMessages.encodeEnum(error), requestId);
    if (!connection.send(buffer, 0, FeedMessages.HEADER_BYTES)) {
      connection.close();
    }
  }
}

package dev.novara.gateway.transport;

import dev.novara.client.remote.ByteStream;
import java.io.ByteArrayInputStream;
import java.io.EOFException;
import java.io.IOException;
import java.nio.ByteBuffer;
import org.jspecify.annotations.Nullable;
import quickfix.Message;

/** Buffers a connection's input until a message is complete. */
final class MessageInput {
  private final ByteStream stream;

  /** Holds the unparsed bytes between its position and its limit. */
  private final ByteBuffer buffer =
      ByteBuffer.allocate(MessageReader.MAX_MESSAGE_BYTES + ByteStream.MIN_READ_BYTES).flip();

  private boolean isIncomplete;

  /** The failure of the last read, which follows the bytes that that read has delivered. */
  private @Nullable IOException failure;

  MessageInput(ByteStream stream) {
    this.stream = stream;
  }

  /** Returns whether the buffer has nothing for {@link #parseMessage}. */
  boolean needsBytes() {
    return isIncomplete || !buffer.hasRemaining();
  }

  int getByteCount() {
    return buffer.remaining();
  }

  /** Reads the stream once. Call it only if it {@link #needsBytes}. */
  void readBytes() throws IOException {
    if (failure != null) {
      throw failure;
    }
    int startPosition = buffer.compact().position();
    try {
      var unused = stream.read(buffer);
    } catch (IOException exception) {
      failure = exception;
    }
    isIncomplete &= buffer.position() == startPosition;
    buffer.flip();
  }

  /** Returns whether the next {@link #readBytes} throws. */
  boolean hasFailed() {
    return failure != null;
  }

  /** Returns null if it has skipped garbled bytes, or if it {@link #needsBytes}. */
  @Nullable Message parseMessage() throws IOException {
    var input = new ByteArrayInputStream(buffer.array(), buffer.position(), buffer.remaining());
    try {
      Message message = MessageReader.readMessage(input);
      buffer.position(buffer.limit() - input.available());
      return message;
    } catch (EOFException _) {
      isIncomplete = true;
      return null;
    }
  }

  /** Returns the first message of a stream that blocks, or null if that is garbled. */
  @Nullable Message waitForMessage() throws IOException {
    while (true) {
      readBytes();
      Message message = parseMessage();
      if (!isIncomplete) {
        return message;
      }
    }
  }

  void discardBytes() {
    buffer.position(buffer.limit());
  }
}

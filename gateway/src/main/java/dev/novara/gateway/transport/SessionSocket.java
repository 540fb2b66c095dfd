package dev.novara.gateway.transport;

import dev.novara.client.remote.TlsStream;
import java.io.IOException;
import java.net.Socket;
import java.nio.ByteBuffer;
import java.nio.channels.SelectionKey;
import java.nio.channels.Selector;
import java.util.Objects;
import java.util.concurrent.atomic.AtomicBoolean;
import org.jspecify.annotations.Nullable;
import quickfix.Message;

/** The part of a {@link Connection} that its {@link SocketAgent} runs. It never blocks. */
final class SessionSocket {
  /** A turn parses about this much input. */
  private static final int BYTES_PER_TURN = 8192;

  /** Each parsed frame counts as at least this, because a garbled one costs an exception. */
  private static final int MIN_FRAME_BYTES = 256;

  /** Is called on the agent's thread. */
  interface Listener {
    void onMessage(Connection connection, Message message);

    /** Is called for the first garbled input only. */
    void onGarbledInput();

    /** The socket is closed, and no call follows. */
    void onEnd(Connection connection, String reason);
  }

  final Connection connection;

  /** It starts set, so that no turn precedes {@link #start}. */
  final AtomicBoolean isScheduled = new AtomicBoolean(true);

  private final TlsStream stream;
  private final MessageInput input;
  private final SocketAgent agent;
  private final Listener listener;

  private @Nullable SelectionKey key;
  private ByteBuffer output = ByteBuffer.allocate(0);
  private boolean isSelected = true;
  private boolean isWriteBlocked;
  private boolean isOutputEnded;
  private boolean hasGarbledInput;
  private boolean isEnded;

  /** {@code socket} must not block. */
  SessionSocket(
      Socket socket, TlsStream stream, MessageInput input, SocketAgent agent, Listener listener) {
    this.stream = stream;
    this.input = input;
    this.agent = agent;
    this.listener = listener;
    connection = new Connection(socket, () -> agent.scheduleTurn(this));
  }

  /** Passes it to the agent's thread. */
  void start() {
    isScheduled.set(false);
    agent.scheduleTurn(this);
  }

  void markSelected() {
    isSelected = true;
  }

  /** Writes, reads once, and parses. Returns whether it needs another turn at once. */
  boolean runTurn(Selector selector) {
    if (isEnded) {
      return false;
    }
    try {
      if (connection.isAborted()) {
        throw new IOException("the gateway has closed the connection");
      }
      key = key == null ? stream.register(selector, this) : key;
      writeOutput();
      boolean hasWork = readInput();
      key.interestOps(
          (input.needsBytes() ? SelectionKey.OP_READ : 0)
              | (isWriteBlocked ? SelectionKey.OP_WRITE : 0));
      return hasWork;
    } catch (IOException | RuntimeException exception) {
      isEnded = true;
      connection.abort();
      listener.onEnd(
          connection, Objects.requireNonNullElse(exception.getMessage(), exception.toString()));
      return false;
    }
  }

  private void writeOutput() throws IOException {
    if (isWriteBlocked && !isSelected) {
      return;
    }
    isWriteBlocked = !stream.write(output);
    for (byte[] bytes;
        !isWriteBlocked && !isOutputEnded && (bytes = connection.pollOutput()) != null; ) {
      output = ByteBuffer.wrap(bytes);
      isOutputEnded = bytes.length == 0;
      isWriteBlocked = !stream.write(output);
    }
    if (isOutputEnded && !isWriteBlocked) {
      isWriteBlocked = !stream.shutDownOutput();
    }
  }

  /** Returns whether input is left that needs neither a permit nor the selector. */
  private boolean readInput() throws IOException {
    if (input.needsBytes() && (isSelected || input.hasFailed())) {
      input.readBytes();
    }
    isSelected = false;
    if (connection.isInputRefused()) {
      // A close with unread input could destroy the last output.
      input.discardBytes();
    }
    for (int budget = BYTES_PER_TURN; !input.needsBytes(); ) {
      if (budget <= 0 || !connection.hasInputPermit()) {
        return budget <= 0;
      }
      int startByteCount = input.getByteCount();
      Message message = input.parseMessage();
      int byteCount = startByteCount - input.getByteCount();
      budget -= byteCount == 1 ? 1 : Math.max(byteCount, MIN_FRAME_BYTES);
      if (message != null) {
        connection.takeInputPermit();
        listener.onMessage(connection, message);
      } else if (byteCount > 0 && !hasGarbledInput) {
        hasGarbledInput = true;
        listener.onGarbledInput();
      }
    }
    return input.hasFailed();
  }
}

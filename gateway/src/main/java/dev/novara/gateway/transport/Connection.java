package dev.novara.gateway.transport;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import java.io.IOException;
import java.net.Socket;
import java.util.Objects;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import javax.net.ssl.SSLSocket;
import org.agrona.CloseHelper;
import org.jspecify.annotations.Nullable;
import quickfix.Responder;

/**
 * The output side of a firm's TLS connection. What a session sends is staged until its commit is
 * final, and is then written by the connection's own thread.
 */
public final class Connection implements Responder {
  /** How many received messages can await the session thread. It bounds one firm's share. */
  private static final int MAX_QUEUED_INPUT_COUNT = 64;

  /** Above this backlog, reports wait in the store. */
  private static final int CONGESTED_BYTES = 256 << 10;

  /** Only replies to a peer that sends and does not read can reach this backlog. */
  private static final int MAX_BACKLOG_BYTES = 4 << 20;

  private static final int CLOSE_TIMEOUT_SECONDS = 2;

  private static final byte[] END_OF_OUTPUT = {};

  private final Socket tcpSocket;
  private final @Nullable SSLSocket tlsSocket;
  private final Semaphore inputPermits = new Semaphore(MAX_QUEUED_INPUT_COUNT);
  private final BlockingQueue<byte[]> outputQueue = new LinkedBlockingQueue<>();
  private final AtomicInteger backlogBytes = new AtomicInteger();
  private final StringBuilder stagedOutput = new StringBuilder();
  private int processedInputCount;
  private boolean isDisconnected;
  private volatile boolean isInputRefused;

  /** Without a {@code tlsSocket}, the caller takes the output from {@link #pollOutput}. */
  public Connection(Socket tcpSocket, @Nullable SSLSocket tlsSocket) {
    this.tcpSocket = tcpSocket;
    this.tlsSocket = tlsSocket;
  }

  /** Blocks the reading thread until it may queue one more message, or returns false for ever. */
  public boolean acquireInputPermit() {
    if (!isInputRefused) {
      inputPermits.acquireUninterruptibly();
    }
    return !isInputRefused;
  }

  /** Counts a message whose permit the next flush returns. */
  public void countProcessedInput() {
    processedInputCount++;
  }

  public boolean isCongested() {
    return backlogBytes.get() > CONGESTED_BYTES;
  }

  public boolean isDisconnected() {
    return isDisconnected;
  }

  public boolean isOpen() {
    return !isDisconnected && !isAborted();
  }

  /** Ends the connection at once, without the output that is not released. */
  public void discardOutput() {
    abort();
    disconnect();
    stagedOutput.setLength(0);
    prepareFlush().run();
  }

  /** Removes the next released output, for a caller that replaces the writing thread. */
  public byte @Nullable [] pollOutput() {
    byte[] bytes = outputQueue.poll();
    backlogBytes.addAndGet(bytes == null ? 0 : -bytes.length);
    return bytes;
  }

  public boolean isAborted() {
    return tcpSocket.isClosed();
  }

  @Override
  public boolean send(String message) {
    if (backlogBytes.addAndGet(message.length()) > MAX_BACKLOG_BYTES) {
      abort();
      return false;
    }
    stagedOutput.append(message);
    return true;
  }

  /** Closes the connection after the next flush. */
  @Override
  public void disconnect() {
    isDisconnected = true;
  }

  @Override
  public String getRemoteAddress() {
    return String.valueOf(tcpSocket.getRemoteSocketAddress());
  }

  /**
   * Takes the staged output, and returns what releases it. Any thread runs that after the commit.
   */
  public Runnable prepareFlush() {
    // No flush follows a disconnection, so it wakes the reading thread.
    boolean isLast = isDisconnected;
    if (!isLast) {
      // The limit on open commits bounds the input that is processed and not final.
      inputPermits.release(processedInputCount);
    }
    byte[] bytes = removeStagedOutput();
    processedInputCount = 0;
    return () -> {
      if (bytes.length > 0) {
        outputQueue.add(bytes);
      }
      if (isLast) {
        isInputRefused = true;
        inputPermits.release();
        outputQueue.add(END_OF_OUTPUT);
        CompletableFuture.delayedExecutor(CLOSE_TIMEOUT_SECONDS, TimeUnit.SECONDS)
            .execute(this::abort);
      }
    };
  }

  public byte[] removeStagedOutput() {
    byte[] bytes = stagedOutput.toString().getBytes(ISO_8859_1);
    stagedOutput.setLength(0);
    return bytes;
  }

  public boolean needsFlush() {
    return isDisconnected || processedInputCount > 0 || !stagedOutput.isEmpty();
  }

  /** Closes the socket without blocking. Any thread may call it. */
  public void abort() {
    CloseHelper.quietClose(tcpSocket);
  }

  /** Writes the released output until the connection ends. */
  void runWriter() {
    SSLSocket socket = Objects.requireNonNull(tlsSocket);
    try {
      for (byte[] bytes = outputQueue.take(); bytes.length > 0; bytes = outputQueue.take()) {
        socket.getOutputStream().write(bytes);
        backlogBytes.addAndGet(-bytes.length);
      }
      socket.shutdownOutput();
    } catch (IOException | InterruptedException _) {
      // The reading thread then fails too, and reports the end of the connection.
      abort();
    }
  }
}

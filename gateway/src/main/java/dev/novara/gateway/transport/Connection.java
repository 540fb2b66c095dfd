package dev.novara.gateway.transport;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import dev.novara.platform.file.SocketInputAge;
import java.net.Socket;
import java.nio.channels.SocketChannel;
import java.util.Objects;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import org.agrona.CloseHelper;
import org.jspecify.annotations.Nullable;
import quickfix.Responder;

/**
 * A firm's connection as its session sees it. What a session sends is staged until its commit is
 * final, and is then written by a {@link SocketAgent}.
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
  private final Runnable wakeUp;
  private final AtomicInteger inputPermitCount = new AtomicInteger(MAX_QUEUED_INPUT_COUNT);
  private final Queue<byte[]> outputQueue = new ConcurrentLinkedQueue<>();
  private final AtomicInteger backlogBytes = new AtomicInteger();
  private final StringBuilder stagedOutput = new StringBuilder();
  private int processedInputCount;
  private boolean isDisconnected;
  private volatile boolean isInputRefused;

  /** Any thread calls {@code wakeUp} when there is output, a permit again, or an end. */
  public Connection(Socket tcpSocket, @Nullable Runnable wakeUp) {
    this.tcpSocket = tcpSocket;
    this.wakeUp = Objects.requireNonNullElse(wakeUp, () -> {});
  }

  /** Returns whether the reading thread may queue one more message. */
  public boolean hasInputPermit() {
    return !isInputRefused && inputPermitCount.get() > 0;
  }

  /** Needs {@link #hasInputPermit}. */
  void takeInputPermit() {
    inputPermitCount.decrementAndGet();
  }

  /** Returns whether no permit will follow. */
  boolean isInputRefused() {
    return isInputRefused;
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

  /** Removes the next released output. An empty one is the end. */
  public byte @Nullable [] pollOutput() {
    byte[] bytes = outputQueue.poll();
    backlogBytes.addAndGet(bytes == null ? 0 : -bytes.length);
    return bytes;
  }

  /** Returns whether neither end has closed the socket, read or not. Any thread may call it. */
  public boolean isEstablished() {
    SocketChannel channel = tcpSocket.getChannel();
    return channel != null && new SocketInputAge(channel).isEstablished();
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
    boolean isLast = isDisconnected;
    // The limit on open commits bounds the input that is processed and not final.
    if (!isLast
        && processedInputCount > 0
        && inputPermitCount.getAndAdd(processedInputCount) == 0) {
      wakeUp.run();
    }
    byte[] bytes = removeStagedOutput();
    processedInputCount = 0;
    return () -> {
      if (bytes.length > 0) {
        outputQueue.add(bytes);
      }
      if (isLast) {
        isInputRefused = true;
        outputQueue.add(END_OF_OUTPUT);
        CompletableFuture.delayedExecutor(CLOSE_TIMEOUT_SECONDS, TimeUnit.SECONDS)
            .execute(this::abort);
      }
      if (bytes.length > 0 || isLast) {
        wakeUp.run();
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
    wakeUp.run();
  }
}

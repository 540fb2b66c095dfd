package dev.novara.gateway.transport;

import com.sun.management.UnixOperatingSystemMXBean;
import dev.novara.gateway.SessionAgent;
import dev.novara.protocol.IoErrors;
import java.io.BufferedInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.lang.System.Logger.Level;
import java.lang.management.ManagementFactory;
import java.net.InetSocketAddress;
import java.net.ProtocolException;
import java.net.ServerSocket;
import java.net.Socket;
import java.time.Duration;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.SequencedSet;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.locks.LockSupport;
import javax.net.ssl.SSLContext;
import javax.net.ssl.SSLException;
import javax.net.ssl.SSLSocket;
import org.agrona.CloseHelper;
import quickfix.Message;

/**
 * Accepts TLS connections, each with a reading and a writing thread. It authenticates a Logon
 * before a session sees it, because QuickFIX/J acts on ResetSeqNumFlag before it calls the
 * application.
 */
public final class FixAcceptor implements AutoCloseable {
  private static final System.Logger LOGGER = System.getLogger(FixAcceptor.class.getName());
  private static final int MAX_UNAUTHENTICATED_COUNT = 4096;

  /** One of them is the session. The others are being refused or closed. */
  private static final int MAX_CONNECTIONS_PER_FIRM = 8;

  private static final long DISCARD_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(10);
  private static final Duration LOGON_TIMEOUT = Duration.ofSeconds(10);

  /** It replaces {@link #LOGON_TIMEOUT} once the firm has authenticated, and the gateway works. */
  private static final Duration LANE_TIMEOUT = Duration.ofSeconds(30);

  private static final Duration LOGOUT_TIMEOUT = Duration.ofSeconds(3);
  private static final int MAX_WARNINGS_PER_SECOND = 20;

  private final SSLContext tlsContext;
  private final Passwords passwords;
  private final SessionAgent sessions;
  private final ServerSocket serverSocket;

  /** It leaves most file descriptors to the sessions, the store and the lanes. */
  private final long maxUnauthenticatedCount =
      Math.min(
          MAX_UNAUTHENTICATED_COUNT,
          ((UnixOperatingSystemMXBean) ManagementFactory.getOperatingSystemMXBean())
                  .getMaxFileDescriptorCount()
              / 4);

  private final SequencedSet<Socket> unauthenticatedSockets = new LinkedHashSet<>();
  private final Map<Connection, Logon> logons = new ConcurrentHashMap<>();
  private final AtomicInteger warningCount = new AtomicInteger();
  private final ScheduledExecutorService timer = Executors.newSingleThreadScheduledExecutor();

  public FixAcceptor(
      InetSocketAddress address,
      SSLContext tlsContext,
      Passwords passwords,
      SessionAgent sessions) {
    this.tlsContext = tlsContext;
    this.passwords = passwords;
    this.sessions = sessions;
    try {
      serverSocket = new ServerSocket();
      serverSocket.bind(address, MAX_UNAUTHENTICATED_COUNT);
    } catch (IOException exception) {
      throw IoErrors.createException("cannot listen on " + address, exception);
    }
    var unused = timer.scheduleWithFixedDelay(this::runTimer, 1, 1, TimeUnit.SECONDS);
    Thread.ofPlatform().name("fix-acceptor").start(this::acceptConnections);
  }

  public int getPort() {
    return serverSocket.getLocalPort();
  }

  /** Logs every firm out, and waits briefly for their confirmations. */
  @Override
  public void close() {
    CloseHelper.quietClose(serverSocket);
    timer.shutdownNow();
    sessions.postShutdown();
    long deadlineNanos = System.nanoTime() + LOGOUT_TIMEOUT.toNanos();
    while (!logons.isEmpty() && System.nanoTime() - deadlineNanos < 0) {
      LockSupport.parkNanos(TimeUnit.MILLISECONDS.toNanos(10));
    }
    logons.keySet().forEach(Connection::abort);
  }

  private void acceptConnections() {
    while (!serverSocket.isClosed()) {
      try {
        Socket socket = serverSocket.accept();
        addUnauthenticatedSocket(socket);
        Future<?> logonTimeout = scheduleClose(socket, LOGON_TIMEOUT);
        Thread.startVirtualThread(() -> serveSocket(socket, logonTimeout));
      } catch (IOException exception) {
        if (!serverSocket.isClosed()) {
          LOGGER.log(Level.WARNING, "cannot accept a connection: " + exception.getMessage());
          LockSupport.parkNanos(TimeUnit.SECONDS.toNanos(1));
        }
      }
    }
  }

  private synchronized void addUnauthenticatedSocket(Socket socket) {
    if (unauthenticatedSockets.size() == maxUnauthenticatedCount) {
      closeIfUnauthenticated(unauthenticatedSockets.getFirst());
    }
    unauthenticatedSockets.add(socket);
  }

  private Future<?> scheduleClose(Socket socket, Duration timeout) {
    return timer.schedule(
        () -> closeIfUnauthenticated(socket), timeout.toSeconds(), TimeUnit.SECONDS);
  }

  private synchronized boolean removeUnauthenticatedSocket(Socket socket) {
    return unauthenticatedSockets.remove(socket);
  }

  private void closeIfUnauthenticated(Socket socket) {
    if (removeUnauthenticatedSocket(socket)) {
      CloseHelper.quietClose(socket);
    }
  }

  private void runTimer() {
    warningCount.set(0);
    logons.forEach(
        (connection, logon) -> {
          if (isRevoked(logon)) {
            LOGGER.log(Level.WARNING, "the password of firm " + logon.firm() + " was revoked");
            connection.abort();
          }
        });
  }

  private boolean isRevoked(Logon logon) {
    try {
      return !passwords.isValid(logon.firm(), logon.password());
    } catch (IOException exception) {
      logWarning("cannot check the password of firm " + logon.firm() + ": " + exception);
      return false;
    }
  }

  private void checkPassword(Logon logon) throws ProtocolException {
    String failure = "firm " + logon.firm() + " is not served here, or its Password(554) is wrong";
    try {
      if (sessions.isServed(logon.firm()) && passwords.isValid(logon.firm(), logon.password())) {
        return;
      }
    } catch (IOException exception) {
      failure = "cannot check the password of firm " + logon.firm() + ": " + exception;
    }
    throw new ProtocolException(failure);
  }

  private synchronized void addConnection(Connection connection, Logon logon)
      throws ProtocolException {
    if (logons.values().stream().filter(other -> other.firm() == logon.firm()).count()
        == MAX_CONNECTIONS_PER_FIRM) {
      throw new ProtocolException(
          "firm " + logon.firm() + " has " + MAX_CONNECTIONS_PER_FIRM + " connections");
    }
    logons.put(connection, logon);
  }

  private void serveSocket(Socket socket, Future<?> logonTimeout) {
    try (socket) {
      socket.setTcpNoDelay(true);
      var tlsSocket = (SSLSocket) tlsContext.getSocketFactory().createSocket(socket, null, true);
      var input = new BufferedInputStream(tlsSocket.getInputStream());
      Message message = MessageReader.readMessage(input);
      if (message == null) {
        throw new ProtocolException("the first message is garbled");
      }
      Logon logon = Logon.parse(message, System.nanoTime());
      checkPassword(logon);
      logonTimeout.cancel(false);
      var unused = scheduleClose(socket, LANE_TIMEOUT);
      if (!sessions.waitForLane(logon.firm(), LANE_TIMEOUT)) {
        throw new ProtocolException("the lane of firm " + logon.firm() + " is not available");
      }
      var connection = new Connection(socket, tlsSocket);
      addConnection(connection, logon);
      removeUnauthenticatedSocket(socket);
      serveSession(connection, logon, input);
    } catch (ProtocolException exception) {
      logWarning("refused " + socket.getRemoteSocketAddress() + ": " + exception.getMessage());
    } catch (SSLException exception) {
      logWarning(
          "TLS failed with " + socket.getRemoteSocketAddress() + ": " + exception.getMessage());
    } catch (IOException | InterruptedException | RejectedExecutionException exception) {
      LOGGER.log(Level.DEBUG, "no logon from " + socket.getRemoteSocketAddress(), exception);
    } finally {
      removeUnauthenticatedSocket(socket);
    }
  }

  private void serveSession(Connection connection, Logon logon, InputStream input) {
    String reason = "the reading thread failed";
    Thread.startVirtualThread(connection::runWriter);
    try {
      sessions.postConnect(connection, logon);
      for (boolean hasWarned = false; ; ) {
        Message message = MessageReader.readMessage(input);
        if (message != null) {
          if (!connection.acquireInputPermit()) {
            discardInput(input);
          }
          sessions.postMessage(logon.firm(), connection, message);
        } else if (hasWarned) {
          // No permit limits garbled input, and nothing preempts a virtual thread.
          LockSupport.parkNanos(1);
        } else {
          hasWarned = true;
          logWarning("ignoring garbled input of firm " + logon.firm());
        }
      }
    } catch (IOException exception) {
      reason = String.valueOf(exception.getMessage());
    } finally {
      logons.remove(connection);
      sessions.postEndOfInput(logon.firm(), connection, reason);
    }
  }

  /** Reads slowly until an exception. A close with unread input could destroy the last output. */
  private static void discardInput(InputStream input) throws IOException {
    while (true) {
      input.skipNBytes(MessageReader.MAX_BODY_BYTES);
      LockSupport.parkNanos(DISCARD_INTERVAL_NANOS);
    }
  }

  private void logWarning(String text) {
    if (warningCount.incrementAndGet() <= MAX_WARNINGS_PER_SECOND) {
      LOGGER.log(Level.WARNING, text);
    }
  }
}

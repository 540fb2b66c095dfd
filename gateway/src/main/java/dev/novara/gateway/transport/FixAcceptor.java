package dev.novara.gateway.transport;

import dev.novara.protocol.Limits;
import java.io.BufferedInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.net.InetSocketAddress;
import java.net.ProtocolException;
import java.net.Socket;
import java.nio.channels.SocketChannel;
import java.time.Duration;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import javax.net.ssl.SSLContext;
import javax.net.ssl.SSLSocket;
import quickfix.Message;

/**
 * Accepts TLS connections, each with a reading and a writing thread. It authenticates a Logon
 * before a session sees it, because QuickFIX/J acts on ResetSeqNumFlag before it calls the
 * application.
 */
public final class FixAcceptor implements AutoCloseable {
  /** One of them is the session. The others are being refused or closed. */
  private static final int MAX_CONNECTIONS_PER_FIRM = 8;

  private static final long DISCARD_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(10);

  private static final Duration LOGOUT_TIMEOUT = Duration.ofSeconds(3);

  private final SSLContext tlsContext;
  private final Passwords passwords;
  private final Map<Integer, ? extends SessionHandler> agentsByLane;
  private final SessionHandler dropCopies;
  private final int laneCount;
  private final LogonListener listener;
  private final Map<Connection, Logon> logons = new ConcurrentHashMap<>();

  public FixAcceptor(
      InetSocketAddress address,
      SSLContext tlsContext,
      Passwords passwords,
      Map<Integer, ? extends SessionHandler> agentsByLane,
      int laneCount,
      SessionHandler dropCopies) {
    this.tlsContext = tlsContext;
    this.passwords = passwords;
    this.agentsByLane = agentsByLane;
    this.laneCount = laneCount;
    this.dropCopies = dropCopies;
    listener = new LogonListener(address);
  }

  /** Until this call, connections wait in the port's backlog. */
  public void start() {
    listener.start("fix-acceptor", this::serveSocket, this::checkPasswords);
  }

  public int getPort() {
    return listener.getPort();
  }

  /** Logs every firm out, and waits briefly for their confirmations. */
  @Override
  public void close() {
    listener.close();
    Set.copyOf(agentsByLane.values()).forEach(SessionHandler::postShutdown);
    dropCopies.postShutdown();
    long deadlineNanos = System.nanoTime() + LOGOUT_TIMEOUT.toNanos();
    while (!logons.isEmpty() && System.nanoTime() - deadlineNanos < 0) {
      LockSupport.parkNanos(TimeUnit.MILLISECONDS.toNanos(10));
    }
    logons.keySet().forEach(Connection::abort);
  }

  private void checkPasswords() {
    logons.forEach(
        (connection, logon) -> {
          if (listener.isRevoked(selectPasswords(logon), logon.firm(), logon.password())) {
            connection.abort();
          }
        });
  }

  private void checkPassword(Logon logon) throws ProtocolException {
    String failure = "firm " + logon.firm() + " is not served here, or its Password(554) is wrong";
    try {
      if (logon.firm() < Limits.MAX_FIRMS
          && agentsByLane.containsKey(logon.firm() % laneCount)
          && selectPasswords(logon).isValid(logon.firm(), logon.password())) {
        return;
      }
    } catch (IOException exception) {
      failure = "cannot check the password of firm " + logon.firm() + ": " + exception;
    }
    throw new ProtocolException(failure);
  }

  private Passwords selectPasswords(Logon logon) {
    return logon.isDropCopy() ? passwords.selectDropCopies() : passwords;
  }

  private synchronized void addConnection(Connection connection, Logon logon)
      throws ProtocolException {
    if (logons.values().stream()
            .filter(
                other -> other.firm() == logon.firm() && other.isDropCopy() == logon.isDropCopy())
            .count()
        == MAX_CONNECTIONS_PER_FIRM) {
      throw new ProtocolException(
          "firm " + logon.firm() + " has " + MAX_CONNECTIONS_PER_FIRM + " connections");
    }
    logons.put(connection, logon);
  }

  private void serveSocket(SocketChannel channel, Future<?> logonTimeout) throws IOException {
    try (Socket socket = channel.socket()) {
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
      var connection = new Connection(socket, tlsSocket);
      addConnection(connection, logon);
      listener.keepOpen(channel);
      serveSession(connection, logon, input);
    }
  }

  private void serveSession(Connection connection, Logon logon, InputStream input) {
    SessionHandler sessions =
        logon.isDropCopy()
            ? dropCopies
            : Objects.requireNonNull(agentsByLane.get(logon.firm() % laneCount));
    String reason = "the reading thread failed";
    Thread writer = Thread.startVirtualThread(connection::runWriter);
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
          listener.logWarning("ignoring garbled input of firm " + logon.firm());
        }
      }
    } catch (IOException exception) {
      reason = String.valueOf(exception.getMessage());
    } finally {
      // The socket is closed next, and an owner that ends may never release the last output.
      writer.interrupt();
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
}

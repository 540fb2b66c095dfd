package dev.novara.gateway.transport;

import dev.novara.client.remote.TlsStream;
import dev.novara.platform.thread.AgentThreads;
import dev.novara.platform.thread.CpuAffinity;
import dev.novara.protocol.Limits;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.ProtocolException;
import java.nio.channels.SocketChannel;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import javax.net.ssl.SSLContext;
import javax.net.ssl.SSLEngine;
import org.agrona.concurrent.NoOpIdleStrategy;
import quickfix.Message;

/**
 * Accepts TLS connections, and passes each to a {@link SocketAgent} after its Logon. It
 * authenticates that before a session sees it, because QuickFIX/J acts on ResetSeqNumFlag before it
 * calls the application.
 */
public final class FixAcceptor implements AutoCloseable {
  /** One of them is the session. The others are being refused or closed. */
  private static final int MAX_CONNECTIONS_PER_FIRM = 8;

  private static final int CPUS_PER_THREAD = 4;
  private static final int MAX_THREAD_COUNT = 4;

  private static final Duration LOGOUT_TIMEOUT = Duration.ofSeconds(3);

  private final SSLContext tlsContext;
  private final Passwords passwords;
  private final Map<Integer, ? extends SessionHandler> agentsByLane;
  private final SessionHandler dropCopies;
  private final int laneCount;
  private final LogonListener listener;
  private final Map<Connection, Login> logins = new ConcurrentHashMap<>();
  private final Set<SessionHandler> suspendedHandlers = new HashSet<>();
  private final AgentThreads threads = new AgentThreads();
  private final List<SocketAgent> agents = new ArrayList<>();

  private record Login(Logon logon, SessionPassword password, SessionHandler handler) {}

  public FixAcceptor(
      InetSocketAddress address,
      SSLContext tlsContext,
      Passwords passwords,
      Map<Integer, ? extends SessionHandler> agentsByLane,
      int laneCount,
      SessionHandler dropCopies)
      throws IOException {
    this.tlsContext = tlsContext;
    this.passwords = passwords;
    this.agentsByLane = agentsByLane;
    this.laneCount = laneCount;
    this.dropCopies = dropCopies;
    listener = new LogonListener(address);
    int threadCount =
        Math.clamp(
            Runtime.getRuntime().availableProcessors() / CPUS_PER_THREAD, 1, MAX_THREAD_COUNT);
    for (int index = 0; index < threadCount; index++) {
      agents.add(new SocketAgent());
      threads.start(agents.getLast(), NoOpIdleStrategy.INSTANCE, CpuAffinity.UNPINNED);
    }
  }

  /** Until this call, connections wait in the port's backlog. */
  public void start() {
    listener.start("fix-acceptor", this::serveSocket, this::checkPasswords);
  }

  public int getPort() {
    return listener.getPort();
  }

  /** Closes the connections of {@code handler}, and refuses new ones until it is resumed. */
  public synchronized void suspendHandler(SessionHandler handler) {
    suspendedHandlers.add(handler);
    logins.forEach(
        (connection, login) -> {
          if (login.handler.equals(handler)) {
            connection.abort();
          }
        });
  }

  public synchronized void resumeHandler(SessionHandler handler) {
    suspendedHandlers.remove(handler);
  }

  /** Logs every firm out, and waits briefly for their confirmations. */
  @Override
  public void close() {
    listener.close();
    Set.copyOf(agentsByLane.values()).forEach(SessionHandler::postShutdown);
    dropCopies.postShutdown();
    long deadlineNanos = System.nanoTime() + LOGOUT_TIMEOUT.toNanos();
    while (!logins.isEmpty() && System.nanoTime() - deadlineNanos < 0) {
      LockSupport.parkNanos(TimeUnit.MILLISECONDS.toNanos(10));
    }
    logins.keySet().forEach(Connection::abort);
    threads.close();
  }

  private void checkPasswords() {
    logins.forEach(
        (connection, login) -> {
          if (listener.pollRevocation(login.password)) {
            connection.abort();
          }
        });
  }

  private void checkPassword(Logon logon) throws ProtocolException, InterruptedException {
    String failure = "firm " + logon.firm() + " is not served here, or its Password(554) is wrong";
    try {
      if (logon.firm() < Limits.MAX_FIRMS
          && agentsByLane.containsKey(logon.firm() % laneCount)
          && selectPasswords(logon).verifyLogon(logon.firm(), logon.password())) {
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

  private synchronized void addConnection(
      Connection connection, Logon logon, SessionHandler handler) throws ProtocolException {
    if (suspendedHandlers.contains(handler)) {
      throw new ProtocolException("the session thread of firm " + logon.firm() + " is blocked");
    }
    if (logins.values().stream()
            .map(Login::logon)
            .filter(
                other -> other.firm() == logon.firm() && other.isDropCopy() == logon.isDropCopy())
            .count()
        == MAX_CONNECTIONS_PER_FIRM) {
      throw new ProtocolException(
          "firm " + logon.firm() + " has " + MAX_CONNECTIONS_PER_FIRM + " connections");
    }
    var password = new SessionPassword(selectPasswords(logon), logon.firm(), logon.password());
    logins.put(connection, new Login(logon, password, handler));
  }

  private void serveSocket(SocketChannel channel, long acceptNanos, Future<?> logonTimeout)
      throws IOException, InterruptedException {
    SSLEngine engine = tlsContext.createSSLEngine();
    engine.setUseClientMode(false);
    TlsStream stream = TlsStream.runHandshake(channel, engine, "TLSv1.3", "TLSv1.2");
    var input = new MessageInput(stream);
    Message message = input.waitForMessage();
    if (message == null) {
      throw new ProtocolException("the first message is garbled");
    }
    Logon logon = Logon.parse(message, acceptNanos);
    checkPassword(logon);
    logonTimeout.cancel(false);
    channel.configureBlocking(false);
    SessionHandler sessions =
        logon.isDropCopy()
            ? dropCopies
            : Objects.requireNonNull(agentsByLane.get(logon.firm() % laneCount));
    var socket =
        new SessionSocket(
            channel.socket(),
            stream,
            input,
            agents.get(logon.firm() % agents.size()),
            new InputListener(logon.firm(), sessions));
    addConnection(socket.connection, logon, sessions);
    listener.keepOpen(channel);
    try {
      sessions.postConnect(socket.connection, logon);
    } catch (RuntimeException exception) {
      socket.connection.abort();
      throw exception;
    } finally {
      socket.start();
    }
  }

  private final class InputListener implements SessionSocket.Listener {
    private final int firm;
    private final SessionHandler sessions;

    InputListener(int firm, SessionHandler sessions) {
      this.firm = firm;
      this.sessions = sessions;
    }

    @Override
    public void onMessage(Connection connection, Message message) {
      sessions.postMessage(firm, connection, message);
    }

    @Override
    public void onGarbledInput() {
      listener.logWarning("ignoring garbled input of firm " + firm);
    }

    @Override
    public void onEnd(Connection connection, String reason) {
      logins.remove(connection);
      sessions.postEndOfInput(firm, connection, reason);
    }
  }
}

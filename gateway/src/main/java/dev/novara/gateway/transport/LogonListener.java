package dev.novara.gateway.transport;

import com.sun.management.UnixOperatingSystemMXBean;
import dev.novara.protocol.IoErrors;
import java.io.IOException;
import java.lang.System.Logger.Level;
import java.lang.management.ManagementFactory;
import java.net.InetSocketAddress;
import java.net.ProtocolException;
import java.net.SocketAddress;
import java.nio.channels.ClosedSelectorException;
import java.nio.channels.SelectionKey;
import java.nio.channels.Selector;
import java.nio.channels.ServerSocketChannel;
import java.nio.channels.SocketChannel;
import java.time.Duration;
import java.util.LinkedHashSet;
import java.util.SequencedSet;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.locks.LockSupport;
import javax.net.ssl.SSLException;
import org.agrona.CloseHelper;
import org.agrona.concurrent.NanoClock;

/** A listening port that limits the count and the age of connections that have not logged on. */
public final class LogonListener implements AutoCloseable {
  private static final System.Logger LOGGER = System.getLogger(LogonListener.class.getName());
  private static final int MAX_UNAUTHENTICATED_COUNT = 4096;
  private static final Duration LOGON_TIMEOUT = Duration.ofSeconds(10);
  private static final int MAX_WARNINGS_PER_SECOND = 20;
  private static final Duration SELECT_TIMEOUT = Duration.ofMillis(100);

  /** A backlog that was empty this recently has not delayed a connection significantly. */
  private static final Duration MAX_BACKLOG_DELAY = Duration.ofMillis(300);

  public interface Handler {
    /**
     * Runs on a virtual thread. The blocking {@code socket} is closed afterwards, and by {@code
     * logonTimeout}, unless {@link #keepOpen} was called.
     *
     * @param acceptNanos when the connection was made, or a lower bound of that time if it can have
     *     waited in the backlog
     */
    void serveSocket(SocketChannel socket, long acceptNanos, Future<?> logonTimeout)
        throws IOException, InterruptedException;
  }

  private final ServerSocketChannel serverSocket;
  private final Selector selector;
  private final NanoClock clock;

  /** Every connection in the backlog was made after this time. */
  private long emptyBacklogNanos;

  /** It leaves most file descriptors to the sessions, the store and the lanes. */
  private final long maxUnauthenticatedCount =
      Math.min(
          MAX_UNAUTHENTICATED_COUNT,
          ManagementFactory.getPlatformMXBean(UnixOperatingSystemMXBean.class)
                  .getMaxFileDescriptorCount()
              / 4);

  private final SequencedSet<SocketChannel> unauthenticatedSockets = new LinkedHashSet<>();
  private final AtomicInteger warningCount = new AtomicInteger();
  private final ScheduledExecutorService timer = Executors.newSingleThreadScheduledExecutor();

  /** A read of a password can block, which must not delay the timeouts of {@link #timer}. */
  private final ScheduledExecutorService passwordTimer =
      Executors.newSingleThreadScheduledExecutor();

  public LogonListener(InetSocketAddress address) {
    this(address, System::nanoTime);
  }

  LogonListener(InetSocketAddress address, NanoClock clock) {
    this.clock = clock;
    emptyBacklogNanos = clock.nanoTime();
    try {
      serverSocket = ServerSocketChannel.open();
      serverSocket.socket().bind(address, MAX_UNAUTHENTICATED_COUNT);
      selector = Selector.open();
      serverSocket.configureBlocking(false).register(selector, SelectionKey.OP_ACCEPT);
    } catch (IOException exception) {
      throw IoErrors.createException("cannot listen on " + address, exception);
    }
  }

  /** Starts to accept connections, and runs {@code passwordCheck} in each read interval. */
  public void start(String threadName, Handler handler, Runnable passwordCheck) {
    var unusedReset =
        timer.scheduleWithFixedDelay(() -> warningCount.set(0), 1, 1, TimeUnit.SECONDS);
    long intervalMillis = Passwords.READ_INTERVAL.toMillis();
    var unusedCheck =
        passwordTimer.scheduleWithFixedDelay(
            passwordCheck, intervalMillis, intervalMillis, TimeUnit.MILLISECONDS);
    Thread.ofPlatform().name(threadName).start(() -> acceptConnections(handler));
  }

  public int getPort() {
    return serverSocket.socket().getLocalPort();
  }

  /** Makes the caller the owner of {@code socket}, which has logged on. */
  public void keepOpen(SocketChannel socket) {
    removeUnauthenticatedSocket(socket);
  }

  /** See {@link SessionPassword#pollRevocation}. A read error is no revocation. */
  public boolean pollRevocation(SessionPassword password) {
    int firm = password.firm;
    try {
      if (!password.pollRevocation()) {
        return false;
      }
      LOGGER.log(Level.WARNING, "the password of firm " + firm + " was revoked");
      return true;
    } catch (IOException exception) {
      logWarning("cannot check the password of firm " + firm + ": " + exception);
      return false;
    }
  }

  @Override
  public void close() {
    CloseHelper.quietClose(serverSocket);
    // The port stays bound until the selector has deregistered it.
    CloseHelper.quietClose(selector);
    timer.shutdownNow();
    passwordTimer.shutdownNow();
  }

  Future<?> scheduleClose(SocketChannel socket, Duration timeout) {
    return timer.schedule(
        () -> closeIfUnauthenticated(socket), timeout.toSeconds(), TimeUnit.SECONDS);
  }

  void logWarning(String text) {
    if (warningCount.incrementAndGet() <= MAX_WARNINGS_PER_SECOND) {
      LOGGER.log(Level.WARNING, text);
    }
  }

  private void acceptConnections(Handler handler) {
    while (serverSocket.isOpen()) {
      try {
        pollBacklog(handler);
      } catch (IOException | ClosedSelectorException exception) {
        if (serverSocket.isOpen()) {
          LOGGER.log(Level.WARNING, "cannot accept a connection: " + exception.getMessage());
          LockSupport.parkNanos(TimeUnit.SECONDS.toNanos(1));
        }
      }
    }
  }

  /**
   * The kernel completes connections while this process is paused, and reports no time for them.
   */
  private void pollBacklog(Handler handler) throws IOException {
    long startNanos = clock.nanoTime();
    SocketChannel socket = serverSocket.accept();
    if (socket == null) {
      emptyBacklogNanos = startNanos;
      selector.select(_ -> {}, SELECT_TIMEOUT.toMillis());
      return;
    }
    long nowNanos = clock.nanoTime();
    long acceptNanos =
        nowNanos - emptyBacklogNanos > MAX_BACKLOG_DELAY.toNanos() ? emptyBacklogNanos : nowNanos;
    addUnauthenticatedSocket(socket);
    Thread.startVirtualThread(() -> serveSocket(socket, acceptNanos, handler));
  }

  private void serveSocket(SocketChannel socket, long acceptNanos, Handler handler) {
    SocketAddress peer = socket.socket().getRemoteSocketAddress();
    try {
      handler.serveSocket(socket, acceptNanos, scheduleClose(socket, LOGON_TIMEOUT));
    } catch (ProtocolException exception) {
      logWarning("refused " + peer + ": " + exception.getMessage());
    } catch (SSLException exception) {
      logWarning("TLS failed with " + peer + ": " + exception.getMessage());
    } catch (IOException | InterruptedException | RejectedExecutionException exception) {
      LOGGER.log(Level.DEBUG, "no logon from " + peer, exception);
    } finally {
      closeIfUnauthenticated(socket);
    }
  }

  private synchronized void addUnauthenticatedSocket(SocketChannel socket) {
    if (unauthenticatedSockets.size() == maxUnauthenticatedCount) {
      closeIfUnauthenticated(unauthenticatedSockets.getFirst());
    }
    unauthenticatedSockets.add(socket);
  }

  private synchronized boolean removeUnauthenticatedSocket(SocketChannel socket) {
    return unauthenticatedSockets.remove(socket);
  }

  private void closeIfUnauthenticated(SocketChannel socket) {
    if (removeUnauthenticatedSocket(socket)) {
      CloseHelper.quietClose(socket);
    }
  }
}

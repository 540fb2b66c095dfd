package dev.novara.gateway.dropcopy;

import dev.novara.gateway.log.FinalLog;
import dev.novara.gateway.session.HeartbeatTimer;
import dev.novara.gateway.transport.Connection;
import dev.novara.gateway.transport.Logon;
import dev.novara.gateway.transport.SessionHandler;
import java.util.Map;
import java.util.Objects;
import java.util.Queue;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.function.IntFunction;
import org.agrona.concurrent.HighResolutionClock;
import org.agrona.concurrent.SystemNanoClock;
import quickfix.Message;

/** Runs each drop copy on a thread and a feed of its own. */
public final class DropCopyServer implements SessionHandler {
  /** A replica accepts twice as many connections of one gateway. */
  private static final int MAX_SESSION_COUNT = 256;

  private static final long SLEEP_NANOS = TimeUnit.MILLISECONDS.toNanos(1);

  private final IntFunction<FinalLog> logFactory;
  private final TickSizeSource tickSizes;
  private final Semaphore sessionPermits = new Semaphore(MAX_SESSION_COUNT);
  private final Map<Connection, Queue<Message>> inputs = new ConcurrentHashMap<>();
  private volatile boolean isStopping;

  /** {@code logFactory} opens the log of a firm. */
  public DropCopyServer(IntFunction<FinalLog> logFactory, TickSizeSource tickSizes) {
    this.logFactory = logFactory;
    this.tickSizes = tickSizes;
  }

  @Override
  public void postConnect(Connection connection, Logon logon) {
    Queue<Message> input = new ConcurrentLinkedQueue<>();
    inputs.put(connection, input);
    Thread.ofPlatform()
        .name("drop-copy")
        .daemon()
        .start(() -> runSession(connection, logon, input));
  }

  @Override
  public void postMessage(int firm, Connection connection, Message message) {
    Objects.requireNonNull(inputs.get(connection)).add(message);
  }

  @Override
  public void postEndOfInput(int firm, Connection connection, String reason) {
    inputs.remove(connection);
    connection.abort();
  }

  @Override
  public void postShutdown() {
    isStopping = true;
  }

  private void runSession(Connection connection, Logon logon, Queue<Message> input) {
    boolean hasPermit = sessionPermits.tryAcquire();
    try (var session =
        new DropCopySession(
            logon,
            connection,
            logFactory.apply(logon.firm()),
            tickSizes,
            SystemNanoClock.INSTANCE,
            HighResolutionClock::epochMicros)) {
      if (!hasPermit) {
        session.logOut("the gateway has " + MAX_SESSION_COUNT + " drop copies");
      }
      long cycleNanos = System.nanoTime();
      while (!session.isEnded()) {
        long nowNanos = System.nanoTime();
        session.excludePause(nowNanos - cycleNanos - HeartbeatTimer.MAX_CHECK_INTERVAL_NANOS);
        cycleNanos = nowNanos;
        if (isStopping) {
          session.logOut("the gateway is stopping");
        } else if (!session.poll()) {
          LockSupport.parkNanos(SLEEP_NANOS);
        }
        while (session.isLoggedOn() && !input.isEmpty()) {
          session.receiveMessage(input.remove());
        }
      }
    } finally {
      sessionPermits.release(hasPermit ? 1 : 0);
    }
  }
}

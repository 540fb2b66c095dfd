package dev.novara.consensus.session;

import dev.novara.protocol.net.Network.Connection;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Detects that the peer of a silent connection completes a new handshake. After a partition, TCP's
 * retransmission back-off keeps that connection silent for up to the partition's duration.
 */
final class ReachabilityProbe {
  /** TCP's first retransmission, after 200 ms, repairs a shorter silence. */
  private static final long MIN_INTERVAL_NANOS = 250_000_000;

  private final Supplier<Connection> connector;
  private @Nullable Connection connection;
  private long startNanos;
  private boolean hasSucceeded;

  ReachabilityProbe(Supplier<Connection> connector) {
    this.connector = connector;
  }

  /**
   * Starts an attempt after each {@code intervalNanos} of silence. Returns whether one succeeded.
   */
  boolean pollReachability(long silenceNanos, long intervalNanos, long nowNanos) {
    long limitNanos = Math.max(intervalNanos, MIN_INTERVAL_NANOS);
    if (silenceNanos <= limitNanos) {
      cancelAttempt();
    } else if (!hasSucceeded && (connection == null || nowNanos - startNanos > limitNanos)) {
      cancelAttempt();
      connection = connector.get();
      startNanos = nowNanos;
    }
    return hasSucceeded;
  }

  void onConnected(Connection opened) {
    hasSucceeded |= opened == connection;
  }

  void cancelAttempt() {
    if (connection != null) {
      connection.close();
      connection = null;
      hasSucceeded = false;
    }
  }
}

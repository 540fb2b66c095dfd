package dev.novara.client.feed;

import dev.novara.protocol.net.Network.Connection;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;

/**
 * Finds a faster link than one whose probes are late. After one late probe, a handshake with
 * another replica starts together with the next probe. The subscription moves only if that probe is
 * late too and the handshake ends first, so it keeps its link while all links are delayed.
 */
final class LinkDelayMonitor {
  private final IntFunction<Connection> connector;
  private final int replicaCount;
  private final long timeoutNanos;
  private boolean isProbePending;
  private boolean isProbeLate;
  private long probeNanos;
  private @Nullable Connection candidate;
  private boolean isCandidateConnected;

  /** The candidate's index minus the current replica's, modulo {@link #replicaCount}. */
  private int candidateOffset;

  /** {@code connector} starts a connection to the replica of an index. */
  LinkDelayMonitor(IntFunction<Connection> connector, int replicaCount, long timeoutNanos) {
    this.connector = connector;
    this.replicaCount = replicaCount;
    this.timeoutNanos = timeoutNanos;
  }

  boolean isProbePending() {
    return isProbePending;
  }

  void startProbe(int replicaIndex, long nowNanos) {
    if (isProbeLate && replicaCount > 1) {
      candidateOffset = candidateOffset % (replicaCount - 1) + 1;
      candidate = connector.apply((replicaIndex + candidateOffset) % replicaCount);
    }
    isProbePending = true;
    isProbeLate = false;
    probeNanos = nowNanos;
  }

  /** With a longer round trip, the last answered probe is at times older than the timeout. */
  boolean isProbeOverdue(long nowNanos) {
    return isProbePending && !isProbeLate && nowNanos - probeNanos > timeoutNanos / 2;
  }

  /** Records that the link has delayed an overdue probe, and not the reader or its backlog. */
  void markProbeLate() {
    isProbeLate = isProbePending;
  }

  void endProbe() {
    isProbePending = false;
    if (candidate != null) {
      candidate.close();
    }
    candidate = null;
    isCandidateConnected = false;
  }

  /** Starts to measure another connection. */
  void resetProbes() {
    endProbe();
    isProbeLate = false;
    candidateOffset = 0;
  }

  /** A link whose handshake exceeds the timeout could not carry a subscription. */
  void recordConnection(Connection source, long nowNanos) {
    isCandidateConnected |= source.equals(candidate) && nowNanos - probeNanos < timeoutNanos;
  }

  void recordClose(Connection source) {
    isCandidateConnected &= !source.equals(candidate);
  }

  /** Returns an open connection to move to, which the caller then owns, or null. */
  @Nullable Connection takeFasterConnection() {
    if (!isProbeLate || !isCandidateConnected) {
      return null;
    }
    Connection fasterConnection = candidate;
    candidate = null;
    isCandidateConnected = false;
    return fasterConnection;
  }
}

package dev.novara.client.remote;

import dev.novara.client.remote.GatewayConnection.LogoutException;
import dev.novara.client.remote.codec.HeartbeatEncoder;
import dev.novara.client.remote.codec.LogoutDecoder;
import dev.novara.client.remote.codec.UnbindEncoder;
import dev.novara.client.remote.codec.UnboundDecoder;
import dev.novara.protocol.ingress.IngressTiming;
import java.io.IOException;
import java.net.SocketTimeoutException;
import java.nio.channels.SelectionKey;
import java.nio.channels.Selector;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Keeps one gateway connected, and measures its silence. */
final class GatewayLink {
  /** A connection with a heartbeat that is unanswered for this long is closed. */
  static final long CLOSE_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(5);

  private static final long STANDBY_HEARTBEAT_NANOS = TimeUnit.SECONDS.toNanos(1);
  private static final long MIN_RECONNECT_NANOS = TimeUnit.MILLISECONDS.toNanos(10);
  private static final long MAX_RECONNECT_NANOS = TimeUnit.MILLISECONDS.toNanos(500);

  private final String name;
  private final Supplier<CompletableFuture<GatewayConnection>> connector;
  private final long disconnectTimeoutNanos;
  private final long heartbeatIntervalNanos;
  private final HeartbeatEncoder heartbeat = new HeartbeatEncoder();
  private @Nullable CompletableFuture<GatewayConnection> attempt;
  private @Nullable GatewayConnection connection;
  private @Nullable SelectionKey key;
  private long reconnectNanos;
  private long reconnectDelayNanos = MIN_RECONNECT_NANOS;
  private String lastFailure = "";
  private boolean isRefused;

  /** Whether the messages of an abandoned bind are being discarded. */
  private boolean isUnbinding;

  private long lastReceiveNanos;
  private long lastSendNanos;
  private boolean isProbePending;
  private long probeNanos;

  /** When the last answered probe was sent, and how long its answer took. */
  private long answeredProbeNanos;

  private long probeDelayNanos = Long.MAX_VALUE;
  private long minProbeDelayNanos = Long.MAX_VALUE;

  /** Whether the first Bind of an attempt has had neither its challenge nor another answer. */
  private boolean isBindPending;

  private long bindNanos;
  private long lastSampleNanos;
  private long roundTripNanos;

  GatewayLink(
      String name,
      Supplier<CompletableFuture<GatewayConnection>> connector,
      long disconnectTimeoutNanos) {
    this.disconnectTimeoutNanos = disconnectTimeoutNanos;
    heartbeatIntervalNanos =
        disconnectTimeoutNanos == 0
            ? STANDBY_HEARTBEAT_NANOS
            : Math.min(
                STANDBY_HEARTBEAT_NANOS,
                disconnectTimeoutNanos / IngressTiming.HEARTBEATS_PER_TIMEOUT);
    this.name = name;
    this.connector = connector;
    attempt = connector.get();
  }

  @Nullable GatewayConnection getConnection() {
    return connection;
  }

  /** Returns whether a Bind can be sent. */
  boolean isAvailable() {
    return connection != null && !isUnbinding;
  }

  /** Returns whether the last logon was refused, and a retry would be too. */
  boolean isRefused() {
    return isRefused;
  }

  /** Returns an empty string before the first failure. */
  String getLastFailure() {
    return lastFailure;
  }

  long getLastReceiveNanos() {
    return lastReceiveNanos;
  }

  long getLastSendNanos() {
    return lastSendNanos;
  }

  /** Returns for how long a heartbeat has been followed by no input, or 0. */
  long getSilenceNanos(long nowNanos) {
    return isProbePending ? nowNanos - probeNanos : 0;
  }

  /** Returns the shorter of the last two round trips of a Bind, so that one pause has no effect. */
  long getRoundTripNanos() {
    return roundTripNanos;
  }

  /** A Bind is measured, because it has exactly one answer, and a heartbeat has none of its own. */
  void startRoundTrip(long nowNanos) {
    isBindPending = true;
    bindNanos = nowNanos;
  }

  void endRoundTrip(long nowNanos) {
    if (isBindPending) {
      isBindPending = false;
      roundTripNanos = Math.min(lastSampleNanos, nowNanos - bindNanos);
      lastSampleNanos = nowNanos - bindNanos;
    }
  }

  /** A Bound follows the replay, so it shows no round trip. */
  void cancelRoundTrip() {
    isBindPending = false;
  }

  boolean hasAnsweredProbeSince(long startNanos) {
    return isAvailable()
        && probeDelayNanos != Long.MAX_VALUE
        && answeredProbeNanos - startNanos >= 0;
  }

  long getMinProbeDelayNanos() {
    return minProbeDelayNanos;
  }

  long getProbeDelayNanos() {
    return probeDelayNanos;
  }

  /** As {@link #pollStandby}, with a heartbeat unless one since {@code startNanos} was answered. */
  void pollProbe(long startNanos, long nowNanos) {
    if (connection != null && !isProbePending && !hasAnsweredProbeSince(startNanos)) {
      sendHeartbeat(connection, nowNanos);
    }
    pollStandby(nowNanos);
  }

  /** Connects, and serves a connection that has no bind. */
  void pollStandby(long nowNanos) {
    GatewayConnection current = connection;
    if (current == null) {
      pollAttempt(nowNanos);
      return;
    }
    try {
      MessageReader reader = current.reader();
      do {
        for (; reader.hasMessage(); reader.consumeMessage()) {
          if (reader.getTemplateId() == LogoutDecoder.TEMPLATE_ID) {
            throw LogoutException.decode(reader);
          }
          if (reader.getTemplateId() == UnboundDecoder.TEMPLATE_ID) {
            isUnbinding = false;
            endRoundTrip(nowNanos);
          }
        }
      } while (read(current, nowNanos));
      appendStandbyHeartbeat(current, nowNanos);
      checkSilence(nowNanos);
      current.writer().writeTo(current.stream());
    } catch (IOException exception) {
      fail(exception, nowNanos);
    }
  }

  /** Sends the heartbeat of a connection that has no bind, if it is due. It reads nothing. */
  void sendStandbyHeartbeat(long nowNanos) {
    GatewayConnection current = connection;
    try {
      if (current != null) {
        appendStandbyHeartbeat(current, nowNanos);
        current.writer().writeTo(current.stream());
      }
    } catch (IOException exception) {
      fail(exception, nowNanos);
    }
  }

  /** It counts as a poll, in case the gateway of the bind reaches no sequencer. */
  private void appendStandbyHeartbeat(GatewayConnection current, long nowNanos) {
    if (nowNanos - lastSendNanos >= heartbeatIntervalNanos) {
      sendHeartbeat(current, nowNanos);
    }
  }

  /** Reads once, and returns whether anything has arrived. */
  boolean read(GatewayConnection current, long nowNanos) throws IOException {
    if (current.reader().readFrom(current.stream()) == 0) {
      return false;
    }
    lastReceiveNanos = nowNanos;
    if (isProbePending) {
      answeredProbeNanos = probeNanos;
      probeDelayNanos = nowNanos - probeNanos;
      minProbeDelayNanos = Math.min(minProbeDelayNanos, probeDelayNanos);
    }
    isProbePending = false;
    return true;
  }

  void checkSilence(long nowNanos) throws SocketTimeoutException {
    if (getSilenceNanos(nowNanos) > CLOSE_TIMEOUT_NANOS) {
      throw new SocketTimeoutException("no answer to a heartbeat");
    }
  }

  /** Appends a heartbeat, which the gateway answers at once. */
  void sendHeartbeat(GatewayConnection current, long nowNanos) {
    current.writer().append(heartbeat).disconnectTimeoutNanos(disconnectTimeoutNanos);
    lastSendNanos = nowNanos;
    if (!isProbePending) {
      isProbePending = true;
      probeNanos = nowNanos;
    }
  }

  boolean isProbePending() {
    return isProbePending;
  }

  void recordSend(long nowNanos) {
    lastSendNanos = nowNanos;
  }

  /** Abandons the bind, but keeps the connection: a new handshake would add to an overload. */
  void startUnbind(GatewayConnection current, String reason) {
    current.writer().append(new UnbindEncoder());
    isUnbinding = true;
    recordFailure(reason);
  }

  void recordFailure(String reason) {
    lastFailure = name + ": " + reason;
  }

  /** Makes {@code selector} report this connection's input, until {@link #clearInterest}. */
  void register(GatewayConnection current, Selector selector, Object attachment)
      throws IOException {
    key = current.stream().register(selector, attachment);
  }

  void clearInterest() {
    if (key != null && key.isValid()) {
      key.interestOps(0);
    }
  }

  void fail(Throwable failure, long nowNanos) {
    close();
    recordFailure(failure.getMessage() == null ? failure.toString() : failure.getMessage());
    reconnectNanos = nowNanos + reconnectDelayNanos;
    reconnectDelayNanos = Math.min(2 * reconnectDelayNanos, MAX_RECONNECT_NANOS);
  }

  void close() {
    if (attempt != null && !attempt.cancel(false) && !attempt.isCompletedExceptionally()) {
      attempt.resultNow().close();
    }
    if (connection != null) {
      connection.close();
    }
    attempt = null;
    connection = null;
    key = null;
    isBindPending = false;
  }

  private void pollAttempt(long nowNanos) {
    if (attempt == null && nowNanos - reconnectNanos >= 0) {
      attempt = connector.get();
    }
    if (attempt == null || !attempt.isDone()) {
      return;
    }
    if (attempt.isCompletedExceptionally()) {
      Throwable failure = attempt.exceptionNow();
      isRefused = failure instanceof LogoutException logout && logout.isPermanent;
      fail(failure, nowNanos);
      return;
    }
    connection = attempt.resultNow();
    // A first sample can be that of a cold gateway, so it counts for one finality bound at most.
    lastSampleNanos = Math.max(lastSampleNanos, connection.finalityBoundNanos());
    attempt = null;
    isRefused = false;
    isUnbinding = false;
    isProbePending = false;
    lastReceiveNanos = nowNanos;
    lastSendNanos = nowNanos;
    reconnectDelayNanos = MIN_RECONNECT_NANOS;
  }
}

package dev.novara.gateway.session;

import java.util.concurrent.TimeUnit;
import org.agrona.concurrent.NanoClock;

/** A session's heartbeat timeouts. Those of QuickFIX/J would follow the steps of the UTC clock. */
public final class HeartbeatTimer {
  public static final int MAX_INTERVAL_SECONDS = 120;

  /** A thread that checks its sessions less often than this has been paused for the excess. */
  public static final long MAX_CHECK_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(200);

  private static final double TEST_REQUEST_INTERVAL_COUNT = 1.5;
  private static final double TIMEOUT_INTERVAL_COUNT = 2.4;

  /** That of QuickFIX/J has this length too, but starts again with each message that is sent. */
  private static final long LOGOUT_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(2);

  private final NanoClock clock;
  private long intervalNanos;
  private long lastSendNanos;
  private long lastReceiveNanos;
  private long lastTestRequestNanos;
  private long logoutNanos;

  public HeartbeatTimer(NanoClock clock) {
    this.clock = clock;
  }

  public void start(int intervalSeconds) {
    intervalNanos = TimeUnit.SECONDS.toNanos(intervalSeconds);
    recordReceipt();
    recordTestRequest();
  }

  public void recordSend() {
    lastSendNanos = clock.nanoTime();
  }

  public void recordReceipt() {
    lastReceiveNanos = clock.nanoTime();
  }

  /** Takes {@code pauseNanos}, in which the gateway read nothing, from the firm's silence. */
  public void excludePause(long pauseNanos) {
    lastReceiveNanos += Math.clamp(pauseNanos, 0, clock.nanoTime() - lastReceiveNanos);
  }

  public void recordTestRequest() {
    lastTestRequestNanos = clock.nanoTime();
  }

  void recordLogout() {
    logoutNanos = clock.nanoTime();
  }

  /** The result is valid only after {@link #recordLogout}. */
  boolean isLogoutTimedOut() {
    return clock.nanoTime() - logoutNanos >= LOGOUT_TIMEOUT_NANOS;
  }

  public boolean isHeartbeatDue() {
    return clock.nanoTime() - lastSendNanos >= intervalNanos;
  }

  /** Returns whether the firm's silence needs a TestRequest that it has not had. */
  public boolean isTestRequestDue() {
    long dueNanos = lastReceiveNanos + (long) (TEST_REQUEST_INTERVAL_COUNT * intervalNanos);
    return clock.nanoTime() - dueNanos >= 0 && lastTestRequestNanos - dueNanos < 0;
  }

  /** Returns whether a whole interval has passed without a TestRequest. */
  boolean isConfirmationDue() {
    return clock.nanoTime() - lastTestRequestNanos >= intervalNanos;
  }

  public boolean isTimedOut() {
    return clock.nanoTime() - lastReceiveNanos >= (long) (TIMEOUT_INTERVAL_COUNT * intervalNanos);
  }
}

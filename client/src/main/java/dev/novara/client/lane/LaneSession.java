package dev.novara.client.lane;

import dev.novara.client.ConnectionState;
import dev.novara.client.events.FinalityView;
import dev.novara.protocol.lane.LaneSettings;
import dev.novara.protocol.lane.SessionRecord;
import java.util.function.BooleanSupplier;
import org.agrona.concurrent.NanoClock;

/** Exchanges heartbeats with the sequencers. Its intervals are multiples of the finality bound. */
public final class LaneSession {
  private final SessionRecord record;
  private final FinalityView finality;
  private final BooleanSupplier isDirectoryReplaced;
  private final long finalityBoundNanos;
  private final DisconnectRegistration registration;
  private long nextHeartbeatNanos;
  private long lastDirectoryCheckNanos;
  private ConnectionState connectionState = ConnectionState.DISCONNECTED;

  public LaneSession(
      SessionRecord record,
      FinalityView finality,
      LaneSettings settings,
      int lane,
      BooleanSupplier isDirectoryReplaced,
      NanoClock clock,
      long nowNanos) {
    this.record = record;
    this.finality = finality;
    this.isDirectoryReplaced = isDirectoryReplaced;
    finalityBoundNanos = settings.finalityBoundNanos();
    lastDirectoryCheckNanos = nowNanos;
    registration =
        new DisconnectRegistration(
            record, settings, lane, getHeartbeatIntervalNanos(), clock, nowNanos);
  }

  public DisconnectRegistration getRegistration() {
    return registration;
  }

  public long getHeartbeatIntervalNanos() {
    return finalityBoundNanos / 10;
  }

  public long getHeartbeatTimeoutNanos() {
    return finalityBoundNanos * 100;
  }

  /** Returns the age of an open result from which the seats' finality counts as stale. */
  public long getStaleFinalityNanos() {
    return finalityBoundNanos * 10;
  }

  public long getNextHeartbeatNanos() {
    return nextHeartbeatNanos;
  }

  public ConnectionState getConnectionState() {
    return connectionState;
  }

  public void publishHeartbeat(long nowNanos) {
    registration.publishHeartbeat(nowNanos);
  }

  /** Keeps a client that waits for a responder among the senders, which the lead follows. */
  public void publishSendAttempt(long nowNanos) {
    record.publishSendAttempt(nowNanos);
  }

  /** Tells the sequencers that no client reads the lane's events or waits for a registration. */
  public void publishExit(boolean hasUnansweredRequests) {
    if (hasUnansweredRequests) {
      // The venue must still check those against the confirmed registrations.
      registration.checkConfirmation();
      registration.releasePendingFirms();
    } else {
      registration.releaseAllFirms();
    }
    record.publishEventStep(0);
  }

  /** Publishes this client's heartbeat and event position, and reads the sequencers' heartbeats. */
  public void exchangeHeartbeats(long nowNanos, long eventStep) {
    nextHeartbeatNanos = nowNanos + getHeartbeatIntervalNanos();
    publishHeartbeat(nowNanos);
    record.publishEventStep(eventStep);
    registration.checkConfirmation();

    if (finality.wasSeatCurrent() && finality.hasHeartbeat(nowNanos, getHeartbeatTimeoutNanos())) {
      connectionState = ConnectionState.CONNECTED;
    } else if (connectionState != ConnectionState.DIRECTORY_REPLACED) {
      connectionState = ConnectionState.DISCONNECTED;
      // The check makes system calls and allocates, so a connected client never runs it.
      if (nowNanos - lastDirectoryCheckNanos >= getStaleFinalityNanos()) {
        lastDirectoryCheckNanos = nowNanos;
        if (isDirectoryReplaced.getAsBoolean()) {
          connectionState = ConnectionState.DIRECTORY_REPLACED;
        }
      }
    }
  }
}

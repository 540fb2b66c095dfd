package dev.novara.client;

import dev.novara.protocol.Limits;
import dev.novara.protocol.NovaraException;
import dev.novara.protocol.VenueSettings;
import dev.novara.protocol.lane.LaneSettings;
import dev.novara.protocol.lane.SessionRecord;
import java.util.function.BooleanSupplier;

/** Exchanges heartbeats with the sequencers. Its intervals are multiples of the finality bound. */
final class LaneSession {
  private final SessionRecord record;
  private final FinalityView finality;
  private final BooleanSupplier isDirectoryReplaced;
  private final long finalityBoundNanos;
  private int[] disconnectFirms = {};
  private long disconnectTimeoutNanos;
  private long requestId;
  private boolean isRegistering;
  private long nextHeartbeatNanos;
  private long lastDirectoryCheckNanos;
  private ConnectionState connectionState = ConnectionState.DISCONNECTED;

  LaneSession(
      SessionRecord record,
      FinalityView finality,
      LaneSettings settings,
      BooleanSupplier isDirectoryReplaced,
      long nowNanos) {
    this.record = record;
    this.finality = finality;
    this.isDirectoryReplaced = isDirectoryReplaced;
    finalityBoundNanos = settings.finalityBoundNanos();
    lastDirectoryCheckNanos = nowNanos;
  }

  /** Names the firms of {@code options} for cancel on disconnect, and no others. */
  void registerFirms(VenueSettings venue, int lane, LaneClientOptions options) {
    for (int firm : options.disconnectFirms) {
      if (firm < 0 || firm >= Limits.MAX_FIRMS || venue.getLane(firm) != lane) {
        throw new NovaraException("firm " + firm + " does not belong to lane " + lane);
      }
    }
    disconnectFirms = options.disconnectFirms;
    disconnectTimeoutNanos = options.disconnectTimeoutNanos;
    if (disconnectFirms.length > 0
        && !options.endsCancelOnDisconnect
        && disconnectTimeoutNanos < finalityBoundNanos) {
      throw new NovaraException(
          "the cancel on disconnect timeout must be at least %d ns, but is %d"
              .formatted(finalityBoundNanos, disconnectTimeoutNanos));
    }
    record.clearFirms();
    if (disconnectFirms.length > 0) {
      publishFirms();
    }
  }

  /** Returns whether the venue has yet to confirm that the firms' registrations are final. */
  boolean isRegistering() {
    return isRegistering;
  }

  long getHeartbeatIntervalNanos() {
    return finalityBoundNanos / 10;
  }

  long getHeartbeatTimeoutNanos() {
    return finalityBoundNanos * 100;
  }

  /** Returns the age of an open result from which the seats' finality counts as stale. */
  long getStaleFinalityNanos() {
    return finalityBoundNanos * 10;
  }

  long getNextHeartbeatNanos() {
    return nextHeartbeatNanos;
  }

  ConnectionState getConnectionState() {
    return connectionState;
  }

  /** Publishes this client's heartbeat and event position, and reads the sequencers' heartbeats. */
  void exchangeHeartbeats(long nowNanos, long eventStep) {
    nextHeartbeatNanos = nowNanos + getHeartbeatIntervalNanos();
    record.publishHeartbeat(nowNanos);
    record.publishEventStep(eventStep);
    if (disconnectFirms.length > 0) {
      checkRegistration();
    }

    if (finality.isCurrent() && finality.hasHeartbeat(nowNanos, getHeartbeatTimeoutNanos())) {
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

  private void publishFirms() {
    record.publishDisconnectTimeout(disconnectTimeoutNanos);
    for (int firm : disconnectFirms) {
      record.setCancelOnDisconnect(firm, true);
    }
    requestId = Math.max(record.getRegistrationRequestId(), record.getConfirmedRequestId()) + 1;
    record.publishRegistrationRequestId(requestId);
    isRegistering = true;
  }

  /** Also repeats the request if the repair of a damaged lane file has erased it. */
  private void checkRegistration() {
    if (record.getRegistrationRequestId() != requestId) {
      publishFirms();
    }
    isRegistering = record.getConfirmedRequestId() != requestId;
  }
}

package dev.novara.client;

import dev.novara.protocol.NovaraException;
import dev.novara.protocol.VenueSettings;
import dev.novara.protocol.lane.LaneSettings;
import dev.novara.protocol.lane.SessionRecord;
import java.util.BitSet;
import java.util.function.BooleanSupplier;

/** Exchanges heartbeats with the sequencers. Its intervals are multiples of the finality bound. */
final class LaneSession {
  private final SessionRecord record;
  private final FinalityView finality;
  private final BooleanSupplier isDirectoryReplaced;
  private final long finalityBoundNanos;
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

  /** Replaces the lane's cancel on disconnect registration with that of {@code options}. */
  void registerFirms(VenueSettings venue, int lane, LaneClientOptions options, long nowNanos) {
    var firms = new BitSet();
    for (int firm : options.disconnectFirms) {
      if (firm < 0 || firm >= venue.firmCount() || venue.getLane(firm) != lane) {
        throw new NovaraException("firm " + firm + " does not belong to lane " + lane);
      }
      firms.set(firm);
    }
    if (!firms.isEmpty() && options.disconnectTimeoutNanos < finalityBoundNanos) {
      throw new NovaraException(
          "the cancel on disconnect timeout must be at least %d ns, but is %d"
              .formatted(finalityBoundNanos, options.disconnectTimeoutNanos));
    }
    record.publishHeartbeat(nowNanos);
    for (int firm = lane; firm < venue.firmCount(); firm += venue.laneCount()) {
      record.setCancelOnDisconnect(firm, firms.get(firm));
    }
    record.publishDisconnectTimeout(firms.isEmpty() ? 0 : options.disconnectTimeoutNanos);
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
}

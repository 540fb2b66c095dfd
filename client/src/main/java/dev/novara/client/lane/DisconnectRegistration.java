package dev.novara.client.lane;

import dev.novara.client.LaneClientOptions;
import dev.novara.protocol.Limits;
import dev.novara.protocol.NovaraException;
import dev.novara.protocol.StepBatch;
import dev.novara.protocol.lane.LaneLayout;
import dev.novara.protocol.lane.LaneSettings;
import dev.novara.protocol.lane.SessionRecord;
import java.util.BitSet;
import org.agrona.concurrent.NanoClock;

/** The client's part of {@code docs/cancel-on-disconnect.md}: the firms that it names. */
public final class DisconnectRegistration {
  private final SessionRecord record;
  private final LaneSettings settings;
  private final NanoClock clock;
  private final int lane;
  private final long heartbeatIntervalNanos;
  private final BitSet enabledFirms = new BitSet();

  /** The firms whose last change is unconfirmed. Those that are not enabled are being disabled. */
  private final BitSet pendingFirms = new BitSet();

  /** By pending firm: the id of the request with its last change. */
  private final long[] firmRequestIds = new long[Limits.MAX_FIRMS];

  /** The firms for which the last heartbeat still counts, until {@link #releaseEndNanos}. */
  private final BitSet releasedFirms = new BitSet();

  /** The firms for which each heartbeat counts, although they have no request. */
  private final BitSet retainedFirms = new BitSet();

  private long releaseEndNanos;
  private long heartbeatGapNanos;
  private long timeoutNanos;
  private long requestId;
  private boolean isInitialRequestPending;
  private long heartbeatNanos;

  DisconnectRegistration(
      SessionRecord record,
      LaneSettings settings,
      int lane,
      long heartbeatIntervalNanos,
      NanoClock clock,
      long nowNanos) {
    this.clock = clock;
    this.heartbeatIntervalNanos = heartbeatIntervalNanos;
    heartbeatNanos = nowNanos;
    this.record = record;
    this.settings = settings;
    this.lane = lane;
  }

  /** Replaces what the lane's previous client has named. */
  public void initialize(LaneClientOptions options) {
    BitSet changedFirms = checkFirms(options.unregisteredFirms);
    changedFirms.or(selectFirms(options.disconnectTimeoutNanos, options.disconnectFirms));
    record.clearFirms();
    publishRequest(changedFirms);
    isInitialRequestPending = isPending();
  }

  /** Registers {@code firms}, and ends the registrations of this client's other firms. */
  public void replaceFirms(long newTimeoutNanos, int[] firms) {
    publishRequest(selectFirms(newTimeoutNanos, firms));
  }

  /** Ends the registrations of {@code firms}, whichever client made them. */
  public void disableFirms(int[] firms) {
    BitSet firmSet = checkFirms(firms);
    enabledFirms.andNot(firmSet);
    publishRequest(firmSet);
  }

  /** Stops naming {@code firms}, and leaves their registrations as they are. */
  public void releaseFirms(int[] firms) {
    checkFirms(firms).stream().forEach(this::releaseFirm);
  }

  /** Makes the heartbeats count for {@code firms}, and requests nothing for them. */
  public void retainFirms(int[] firms) {
    BitSet firmSet = checkFirms(firms);
    enabledFirms.andNot(firmSet);
    pendingFirms.andNot(firmSet);
    releasedFirms.andNot(firmSet);
    retainedFirms.or(firmSet);
    firmSet.stream().forEach(record::markFirmReleased);
  }

  /** Withdraws the unconfirmed changes. */
  void releasePendingFirms() {
    releaseFirms(pendingFirms.stream().toArray());
  }

  void releaseAllFirms() {
    releasePendingFirms();
    releaseFirms(enabledFirms.stream().toArray());
    releaseFirms(retainedFirms.stream().toArray());
  }

  /** Publishes a heartbeat. After a stall it asks for the registrations again. */
  void publishHeartbeat(long nowNanos) {
    boolean isRegistered = !enabledFirms.isEmpty();
    // The thread can stall at any point, so a silence runs from before one store to after the next.
    long startNanos = isRegistered ? clock.nanoTime() : nowNanos;
    if (!releasedFirms.isEmpty() && startNanos - releaseEndNanos >= 0) {
      for (int firm = releasedFirms.nextSetBit(0);
          firm >= 0;
          firm = releasedFirms.nextSetBit(firm + 1)) {
        record.clearFirm(firm);
      }
      releasedFirms.clear();
    }
    restoreRetainedFirms();
    record.publishHeartbeat(startNanos);
    if (isRegistered && hasExpired(clock.nanoTime())) {
      publishRequest(enabledFirms);
    }
    heartbeatGapNanos = startNanos - heartbeatNanos;
    heartbeatNanos = startNanos;
  }

  /** Returns whether the venue has yet to confirm that some firm's change is final. */
  public boolean isPending() {
    return !pendingFirms.isEmpty();
  }

  public boolean isPending(int firm) {
    return firm >= 0 && pendingFirms.get(firm);
  }

  public boolean isInitialRequestPending() {
    return isInitialRequestPending;
  }

  /** Returns false if {@link #isRequestBlocked} is false for every request. */
  public boolean hasBlockedFirm(long nowNanos) {
    return isPending() || hasExpired(nowNanos);
  }

  /** Returns whether the request with {@code header} must wait for its firm's confirmation. */
  public boolean isRequestBlocked(long header, long nowNanos) {
    int firm = StepBatch.unpackFirm(header);
    return (pendingFirms.get(firm) || (hasExpired(nowNanos) && enabledFirms.get(firm)))
        && !LaneLayout.isCancel(StepBatch.unpackType(header));
  }

  /** Returns the latest timestamp for a request that was not blocked at {@code nowNanos}. */
  public long getLatestTimestamp(long nowNanos) {
    return enabledFirms.isEmpty() || hasExpired(nowNanos)
        ? Long.MAX_VALUE
        : heartbeatNanos + heartbeatIntervalNanos + Math.min(timeoutNanos, Long.MAX_VALUE / 2);
  }

  /** Also repeats the request if the repair of a damaged lane file has erased it. */
  void checkConfirmation() {
    if ((isPending() || !enabledFirms.isEmpty())
        && record.getRegistrationRequestId() != requestId) {
      pendingFirms.or(enabledFirms);
      publishRequest(pendingFirms);
    }
    long confirmedId = record.getConfirmedRequestId();
    for (int firm = pendingFirms.nextSetBit(0);
        firm >= 0;
        firm = pendingFirms.nextSetBit(firm + 1)) {
      if (firmRequestIds[firm] <= confirmedId && confirmedId <= requestId) {
        pendingFirms.clear(firm);
        if (!enabledFirms.get(firm)) {
          // Otherwise the next request would end a registration that was made meanwhile.
          record.clearFirm(firm);
        }
      }
    }
    isInitialRequestPending &= isPending();
  }

  /**
   * Returns whether the venue may have ended the registrations, and no longer checks for them: it
   * cannot tell a stalled client from a later one that leaves the session record alone.
   */
  private boolean hasExpired(long nowNanos) {
    // The last poll can follow the last heartbeat by one interval.
    return !enabledFirms.isEmpty()
        && nowNanos - heartbeatNanos - heartbeatIntervalNanos >= timeoutNanos;
  }

  /** Makes {@code firms} the enabled firms, and returns the firms for which that is a change. */
  private BitSet selectFirms(long newTimeoutNanos, int[] firms) {
    BitSet newFirms = checkFirms(firms);
    if (firms.length > 0 && newTimeoutNanos < settings.finalityBoundNanos()) {
      throw new NovaraException(
          "the cancel on disconnect timeout must be at least %d ns, but is %d"
              .formatted(settings.finalityBoundNanos(), newTimeoutNanos));
    }
    var changedFirms = (BitSet) enabledFirms.clone();
    if (newTimeoutNanos == timeoutNanos) {
      changedFirms.xor(newFirms);
    } else {
      changedFirms.or(newFirms);
    }
    enabledFirms.clear();
    enabledFirms.or(newFirms);
    timeoutNanos = newTimeoutNanos;
    return changedFirms;
  }

  private BitSet checkFirms(int[] firms) {
    var firmSet = new BitSet();
    for (int firm : firms) {
      if (firm < 0 || firm >= Limits.MAX_FIRMS || settings.venue().getLane(firm) != lane) {
        throw new NovaraException("firm " + firm + " does not belong to lane " + lane);
      }
      firmSet.set(firm);
    }
    return firmSet;
  }

  /** The repair of a damaged lane file erases them, and they have no request id that shows it. */
  private void restoreRetainedFirms() {
    for (int firm = retainedFirms.nextSetBit(0);
        firm >= 0;
        firm = retainedFirms.nextSetBit(firm + 1)) {
      if (!record.isHeartbeatForFirm(firm)) {
        record.markFirmReleased(firm);
      }
    }
  }

  private void releaseFirm(int firm) {
    if (enabledFirms.get(firm) || pendingFirms.get(firm) || retainedFirms.get(firm)) {
      enabledFirms.clear(firm);
      retainedFirms.clear(firm);
      pendingFirms.clear(firm);
      releasedFirms.set(firm);
      record.markFirmReleased(firm);
      // Each scan and report takes at most a bound. Missing the heartbeat would cost only its gap.
      releaseEndNanos = heartbeatNanos + Math.min(heartbeatGapNanos, settings.finalityBoundNanos());
    }
  }

  private void publishRequest(BitSet changedFirms) {
    if (changedFirms.isEmpty()) {
      return;
    }
    long lastId = Math.max(record.getRegistrationRequestId(), record.getConfirmedRequestId());
    requestId = Math.max(requestId, lastId) + 1;
    pendingFirms.or(changedFirms);
    releasedFirms.andNot(changedFirms);
    retainedFirms.andNot(changedFirms);
    changedFirms.stream().forEach(firm -> firmRequestIds[firm] = requestId);
    // A firm that is being disabled must not get the new timeout.
    pendingFirms.stream()
        .filter(firm -> !enabledFirms.get(firm))
        .forEach(firm -> record.setCancelOnDisconnect(firm, false));
    record.publishDisconnectTimeout(timeoutNanos);
    enabledFirms.stream().forEach(firm -> record.setCancelOnDisconnect(firm, true));
    record.publishRegistrationRequestId(requestId);
  }
}

package dev.novara.client;

import dev.novara.protocol.Limits;
import dev.novara.protocol.NovaraException;
import dev.novara.protocol.lane.LaneSettings;
import dev.novara.protocol.lane.SessionRecord;
import java.util.BitSet;

/** The firms for which a client asks the venue to start or to end cancel on disconnect. */
final class DisconnectRegistration {
  private final SessionRecord record;
  private final LaneSettings settings;
  private final int lane;
  private final BitSet namedFirms = new BitSet();
  private BitSet enabledFirms = new BitSet();
  private long timeoutNanos;
  private long requestId;
  private boolean isPending;
  private boolean isInitialRequestPending;

  DisconnectRegistration(SessionRecord record, LaneSettings settings, int lane) {
    this.record = record;
    this.settings = settings;
    this.lane = lane;
  }

  /** Replaces what the lane's previous client has named. */
  void initialize(LaneClientOptions options) {
    namedFirms.or(checkFirms(options.unregisteredFirms));
    selectFirms(options.disconnectTimeoutNanos, options.disconnectFirms);
    record.clearFirms();
    publishFirms();
    isInitialRequestPending = isPending;
  }

  /** Registers {@code firms}, and ends the registrations of this client's other firms. */
  void replaceFirms(long newTimeoutNanos, int[] firms) {
    selectFirms(newTimeoutNanos, firms);
    publishFirms();
  }

  /** Returns whether the venue has yet to confirm that the last request is final. */
  boolean isPending() {
    return isPending;
  }

  boolean isInitialRequestPending() {
    return isInitialRequestPending;
  }

  /** Also repeats the request if the repair of a damaged lane file has erased it. */
  void checkConfirmation() {
    if (namedFirms.isEmpty()) {
      return;
    }
    if (record.getRegistrationRequestId() != requestId) {
      publishFirms();
    }
    isPending = record.getConfirmedRequestId() != requestId;
    isInitialRequestPending &= isPending;
  }

  private void selectFirms(long newTimeoutNanos, int[] firms) {
    BitSet newFirms = checkFirms(firms);
    if (firms.length > 0 && newTimeoutNanos < settings.finalityBoundNanos()) {
      throw new NovaraException(
          "the cancel on disconnect timeout must be at least %d ns, but is %d"
              .formatted(settings.finalityBoundNanos(), newTimeoutNanos));
    }
    enabledFirms = newFirms;
    namedFirms.or(newFirms);
    timeoutNanos = newTimeoutNanos;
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

  private void publishFirms() {
    if (namedFirms.isEmpty()) {
      return;
    }
    record.publishDisconnectTimeout(timeoutNanos);
    for (int firm = namedFirms.nextSetBit(0); firm >= 0; firm = namedFirms.nextSetBit(firm + 1)) {
      record.setCancelOnDisconnect(firm, enabledFirms.get(firm));
    }
    requestId = Math.max(record.getRegistrationRequestId(), record.getConfirmedRequestId()) + 1;
    record.publishRegistrationRequestId(requestId);
    isPending = true;
  }
}

package dev.novara.protocol.lane;

import dev.novara.protocol.Limits;

/**
 * What a lane's client tells the sequencers besides its requests. No value in it affects another
 * lane.
 *
 * <pre>
 * offset 0    heartbeat: any value that changes while the client runs
 * offset 8    disconnect timeout in ns
 * offset 16   the first step whose events the client has not consumed, or 0
 * offset 24   request id, which the client increases after it has named firms
 * offset 32   the request id whose registrations are final; the active sequencer writes it
 * offset 40   any value that changes while offers are refused, or requests stay unanswered
 * offset 48   a heartbeat that has stayed unchanged for the timeout; the sequencers write it
 * offset 64   the commit count of the client's state file, or 0; only clients read it
 * offset 128  two bits per firm: 0 not named, 1 cancel on disconnect, 2 end its registration,
 *             3 released
 * </pre>
 */
public final class SessionRecord {
  /** What {@link #getDisconnectTimeoutNanos} returns for a firm whose registration is to end. */
  public static final long END_REGISTRATION = -1;

  private static final int HEARTBEAT_OFFSET = 0;
  private static final int TIMEOUT_OFFSET = 8;
  private static final int EVENT_STEP_OFFSET = 16;
  private static final int REQUEST_ID_OFFSET = 24;
  private static final int CONFIRMED_ID_OFFSET = 32;
  private static final int SEND_ATTEMPT_OFFSET = 40;
  private static final int EXPIRED_HEARTBEAT_OFFSET = 48;
  private static final int COMMIT_COUNT_OFFSET = 64;
  private static final int FIRMS_OFFSET = 128;
  private static final int FIRM_BITS = 2;
  private static final long FIRM_MASK = 3;
  private static final long ENABLED = 1;
  private static final long DISABLED = 2;
  private static final long RELEASED = 3;
  static final int SIZE_BYTES = FIRMS_OFFSET + Limits.MAX_FIRMS * FIRM_BITS / Byte.SIZE;

  private final SharedMemory memory;
  private final long address;

  SessionRecord(SharedMemory memory, long address) {
    this.memory = memory;
    this.address = address;
  }

  public long getExpiredHeartbeat() {
    return memory.getLongAcquire(address + EXPIRED_HEARTBEAT_OFFSET);
  }

  /**
   * Tells later sequencers that the client has been silent for its timeout since {@code heartbeat}.
   */
  public void publishExpiredHeartbeat(long heartbeat) {
    memory.putLongRelease(address + EXPIRED_HEARTBEAT_OFFSET, heartbeat);
  }

  public long getHeartbeat() {
    return memory.getLongAcquire(address + HEARTBEAT_OFFSET);
  }

  public long getCommitCount() {
    return memory.getLong(address + COMMIT_COUNT_OFFSET);
  }

  /** Shows the next client whether its state file is that of the lane's last client. */
  public void publishCommitCount(long commitCount) {
    memory.putLong(address + COMMIT_COUNT_OFFSET, commitCount);
  }

  public long getSendAttemptWord() {
    return memory.getLongAcquire(address + SEND_ATTEMPT_OFFSET);
  }

  /** Shows that the client sends although its tail cannot move, as on a host without a guard. */
  public void publishSendAttempt(long nowNanos) {
    memory.putLongRelease(address + SEND_ATTEMPT_OFFSET, nowNanos);
  }

  public void publishHeartbeat(long heartbeat) {
    memory.putLongRelease(address + HEARTBEAT_OFFSET, heartbeat);
  }

  /**
   * Returns the timeout that the client asks for {@code firm}, or 0 if it does not name it. A
   * request to end a registration counts only until it is confirmed.
   */
  public long getDisconnectTimeoutNanos(int firm) {
    long firmState = getFirmState(firm);
    if (firmState != ENABLED) {
      return firmState == DISABLED && isRequestPending() ? END_REGISTRATION : 0;
    }
    long timeoutNanos = memory.getLongAcquire(address + TIMEOUT_OFFSET);
    // A new client clears the bits of other firms before it writes its timeout.
    return getFirmState(firm) == ENABLED ? timeoutNanos : 0;
  }

  /** Returns whether the last heartbeat counts for {@code firm}, even if it was then released. */
  public boolean isHeartbeatForFirm(int firm) {
    long firmState = getFirmState(firm);
    return firmState == RELEASED || (firmState != 0 && getDisconnectTimeoutNanos(firm) != 0);
  }

  public boolean isRequestPending() {
    return getRegistrationRequestId() != getConfirmedRequestId();
  }

  public long getRegistrationRequestId() {
    return memory.getLongAcquire(address + REQUEST_ID_OFFSET);
  }

  public void publishRegistrationRequestId(long requestId) {
    memory.putLongRelease(address + REQUEST_ID_OFFSET, requestId);
  }

  public long getConfirmedRequestId() {
    return memory.getLongAcquire(address + CONFIRMED_ID_OFFSET);
  }

  public void publishConfirmedRequestId(long requestId) {
    memory.putLongRelease(address + CONFIRMED_ID_OFFSET, requestId);
  }

  public void publishDisconnectTimeout(long timeoutNanos) {
    memory.putLongRelease(address + TIMEOUT_OFFSET, timeoutNanos);
  }

  public long getEventStep() {
    return memory.getLongAcquire(address + EVENT_STEP_OFFSET);
  }

  public void publishEventStep(long step) {
    memory.putLongRelease(address + EVENT_STEP_OFFSET, step);
  }

  /** Stops naming any firm. */
  public void clearFirms() {
    for (int offset = FIRMS_OFFSET; offset < SIZE_BYTES; offset += Long.BYTES) {
      if (memory.getLong(address + offset) != 0) {
        memory.putLongRelease(address + offset, 0);
      }
    }
  }

  /** Names {@code firm}, to register it or to end its registration. */
  public void setCancelOnDisconnect(int firm, boolean isEnabled) {
    setFirmState(firm, isEnabled ? ENABLED : DISABLED);
  }

  /** Stops naming {@code firm}, for which heartbeats count until {@link #clearFirm}. */
  public void markFirmReleased(int firm) {
    setFirmState(firm, RELEASED);
  }

  /** Stops naming {@code firm}. */
  public void clearFirm(int firm) {
    setFirmState(firm, 0);
  }

  private void setFirmState(int firm, long firmState) {
    int shift = firm * FIRM_BITS;
    long otherFirms = memory.getLong(getFirmAddress(firm)) & ~(FIRM_MASK << shift);
    memory.putLongRelease(getFirmAddress(firm), otherFirms | firmState << shift);
  }

  private long getFirmState(int firm) {
    return memory.getLongAcquire(getFirmAddress(firm)) >>> (firm * FIRM_BITS) & FIRM_MASK;
  }

  private long getFirmAddress(int firm) {
    return address + FIRMS_OFFSET + (long) (firm * FIRM_BITS / Long.SIZE) * Long.BYTES;
  }
}

package dev.novara.protocol.lane;

import dev.novara.protocol.Limits;

/**
 * What a lane's client tells the sequencers besides its requests. No value in it affects another
 * lane.
 *
 * <pre>
 * offset 0    heartbeat: any value that changes while the client runs
 * offset 8    disconnect timeout in ns for the named firms, or -1 to end their registrations
 * offset 16   the first step whose events the client has not consumed, or 0
 * offset 24   request id, which the client increases after it has named firms
 * offset 32   the request id whose registrations are final; the active sequencer writes it
 * offset 128  one bit per firm that the client names for cancel on disconnect
 * </pre>
 */
public final class SessionRecord {
  /** The timeout that ends the registrations of the named firms. */
  public static final long END_REGISTRATION = -1;

  private static final int HEARTBEAT_OFFSET = 0;
  private static final int TIMEOUT_OFFSET = 8;
  private static final int EVENT_STEP_OFFSET = 16;
  private static final int REQUEST_ID_OFFSET = 24;
  private static final int CONFIRMED_ID_OFFSET = 32;
  private static final int FIRMS_OFFSET = 128;
  static final int SIZE_BYTES = FIRMS_OFFSET + Limits.MAX_FIRMS / Byte.SIZE;

  private final SharedMemory memory;
  private final long address;

  SessionRecord(SharedMemory memory, long address) {
    this.memory = memory;
    this.address = address;
  }

  public long getHeartbeat() {
    return memory.getLongAcquire(address + HEARTBEAT_OFFSET);
  }

  public void publishHeartbeat(long heartbeat) {
    memory.putLongRelease(address + HEARTBEAT_OFFSET, heartbeat);
  }

  /** Returns the timeout if the record names {@code firm}, and otherwise 0. */
  public long getDisconnectTimeoutNanos(int firm) {
    if (!isCancelOnDisconnect(firm)) {
      return 0;
    }
    long timeoutNanos = memory.getLongAcquire(address + TIMEOUT_OFFSET);
    // A new client clears the bits of other firms before it writes its timeout.
    return isCancelOnDisconnect(firm) ? timeoutNanos : 0;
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

  /** Names no firm. */
  public void clearFirms() {
    for (int firm = 0; firm < Limits.MAX_FIRMS; firm += Long.SIZE) {
      if (memory.getLong(getFirmAddress(firm)) != 0) {
        memory.putLongRelease(getFirmAddress(firm), 0);
      }
    }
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

  private boolean isCancelOnDisconnect(int firm) {
    return (memory.getLongAcquire(getFirmAddress(firm)) & 1L << firm) != 0;
  }

  public void setCancelOnDisconnect(int firm, boolean isEnabled) {
    long otherFirms = memory.getLong(getFirmAddress(firm)) & ~(1L << firm);
    memory.putLongRelease(getFirmAddress(firm), otherFirms | (isEnabled ? 1L << firm : 0));
  }

  private long getFirmAddress(int firm) {
    return address + FIRMS_OFFSET + (long) (firm / Long.SIZE) * Long.BYTES;
  }
}

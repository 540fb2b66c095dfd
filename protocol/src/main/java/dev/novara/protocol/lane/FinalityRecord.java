package dev.novara.protocol.lane;

import dev.novara.protocol.EpochHistory;

/**
 * The final step and the final epoch history, as one seat knows them.
 *
 * <p>The final history only grows, and each of its prefixes is true by itself. The writer stores a
 * new entry, then the count, then the final step; a reader loads the final step, then the count. So
 * a writer that stops at any store leaves a valid record, and neither side ever retries.
 *
 * <pre>
 * offset 0    final step
 * offset 8    epoch count
 * offset 16   cluster id, or 0 before the first start
 * offset 24   one bit per lane whose event ring of this seat may lack events
 * offset 128  heartbeat: the writer's clock in ns, or 0 before its first start
 * offset 136  the last heartbeat at which the record held the running venue's position, or 0
 * offset 256  per epoch: its {@link #packEpoch} word, its first step
 * </pre>
 *
 * <p>Each further {@code epochCapacity} epochs are in an extent. The seats own the extents in turn.
 */
public final class FinalityRecord {
  private static final int FINAL_STEP_OFFSET = 0;
  private static final int EPOCH_COUNT_OFFSET = 8;
  private static final int CLUSTER_ID_OFFSET = 16;
  private static final int DAMAGED_LANES_OFFSET = 24;
  private static final int HEARTBEAT_OFFSET = 128;
  private static final int CURRENT_OFFSET = 136;

  private static final int EPOCHS_OFFSET = 256;
  static final int EPOCH_BYTES = 16;

  private final SharedMemory memory;
  private final long address;
  private final int epochCapacity;
  private final int seat;
  private final int seatCount;
  private final EpochExtents extents;

  FinalityRecord(
      SharedMemory memory, long address, EventSettings settings, int seat, EpochExtents extents) {
    this.memory = memory;
    this.address = address;
    this.seat = seat;
    this.extents = extents;
    epochCapacity = settings.epochCapacity();
    seatCount = settings.seatCount();
  }

  static long getSizeBytes(int epochCapacity) {
    return EPOCHS_OFFSET + (long) epochCapacity * EPOCH_BYTES;
  }

  /** Returns a word with the epoch in bits 0-31 and its id in bits 32-63. */
  public static long packEpoch(EpochHistory.Entry entry) {
    return (long) entry.id() << 32 | entry.epoch();
  }

  /** Returns the final step. Call it before {@link #getEpochCount}. */
  public long getFinalStep() {
    return memory.getLongAcquire(address + FINAL_STEP_OFFSET);
  }

  public int getEpochCount() {
    return (int) memory.getLongAcquire(address + EPOCH_COUNT_OFFSET);
  }

  public int getEpoch(int index) {
    return (int) getEpochWord(index);
  }

  public long getEpochWord(int index) {
    return memory.getLong(getEpochAddress(index, false));
  }

  public long getFirstStep(int index) {
    return memory.getLong(getEpochAddress(index, false) + Long.BYTES);
  }

  public long getClusterId() {
    return memory.getLongAcquire(address + CLUSTER_ID_OFFSET);
  }

  /** Returns the lanes whose ring cannot be trusted, as bits. Call it after reading the ring. */
  public long getDamagedLanes() {
    return memory.getLongAcquire(address + DAMAGED_LANES_OFFSET);
  }

  public void publishDamagedLanes(long laneBits) {
    memory.putLongRelease(address + DAMAGED_LANES_OFFSET, laneBits);
  }

  public long getHeartbeatNanos() {
    return memory.getLongAcquire(address + HEARTBEAT_OFFSET);
  }

  /** Returns when the record was last current, or 0. Call it before {@link #getFinalStep}. */
  public long getCurrentNanos() {
    return memory.getLongAcquire(address + CURRENT_OFFSET);
  }

  /** Appends an epoch whose start is final. {@code index} is the current epoch count. */
  public void appendEpoch(int index, long epochWord, long firstStep) {
    long epochAddress = getEpochAddress(index, index % epochCapacity == 0);
    memory.putLong(epochAddress, epochWord);
    memory.putLong(epochAddress + Long.BYTES, firstStep);
    memory.putLongRelease(address + EPOCH_COUNT_OFFSET, index + 1L);
  }

  /** Publishes {@code finalStep}. The epoch that holds it must have been appended. */
  public void publishFinalStep(long finalStep) {
    memory.putLongRelease(address + FINAL_STEP_OFFSET, finalStep);
  }

  public void publishClusterId(long clusterId) {
    memory.putLongRelease(address + CLUSTER_ID_OFFSET, clusterId);
  }

  /** {@code isCurrent} says that the published position is that of the running venue. */
  public void publishHeartbeat(long nowNanos, boolean isCurrent) {
    if (isCurrent) {
      memory.putLongRelease(address + CURRENT_OFFSET, nowNanos);
    }
    memory.putLongRelease(address + HEARTBEAT_OFFSET, nowNanos);
  }

  private long getEpochAddress(int index, boolean isNewExtent) {
    long baseAddress =
        index < epochCapacity
            ? address + EPOCHS_OFFSET
            : extents.getAddress((index / epochCapacity - 1) * seatCount + seat, isNewExtent);
    return baseAddress + (long) (index % epochCapacity) * EPOCH_BYTES;
  }
}

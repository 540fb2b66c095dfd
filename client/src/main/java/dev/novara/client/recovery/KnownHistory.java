package dev.novara.client.recovery;

import dev.novara.client.events.FinalityView.Outcome;
import dev.novara.client.feed.HistoryDivergedException;
import dev.novara.protocol.Incarnations;
import dev.novara.protocol.lane.FinalityRecord;
import java.nio.ByteBuffer;
import org.agrona.UnsafeApi;
import org.agrona.collections.Long2LongHashMap;

/**
 * The final history that this client and its predecessors on the state file were told. Every source
 * of finality must agree with it.
 *
 * <pre>
 * offset 0   epoch count in the low half; in the high half, the oldest index at the last truncation
 * offset 8   final step
 * offset 16  a ring of the newest epochs: the {@link FinalityRecord#packEpoch} word, the first step
 * </pre>
 */
public final class KnownHistory {
  private static final int EPOCH_CAPACITY = 4096;
  private static final int FINAL_STEP_OFFSET = 8;
  private static final int EPOCHS_OFFSET = 16;
  private static final int EPOCH_BYTES = 16;
  public static final int SIZE_BYTES = EPOCHS_OFFSET + EPOCH_CAPACITY * EPOCH_BYTES;

  private final long address;

  public KnownHistory(long address) {
    this.address = address;
  }

  /** Returns whether {@code bytes} can be a result of {@link #encode}. */
  public static boolean isEncoding(ByteBuffer bytes) {
    if (bytes.remaining() < EPOCHS_OFFSET) {
      return false;
    }
    long countWord = bytes.getLong(bytes.position());
    int epochCount = (int) countWord;
    return epochCount >= countWord >>> Integer.SIZE
        && bytes.remaining() == getEncodedLength(epochCount);
  }

  /** Returns the encoding of a history without epochs. */
  public static byte[] encodeEmpty() {
    return new byte[EPOCHS_OFFSET];
  }

  /** Compares entry {@code index} of a source's history with this one, or appends it. */
  public void verifyEpoch(int index, long epochWord, long firstStep) {
    long entry = getEntryAddress(index);
    if (index >= getEpochCount()) {
      if (firstStep <= getFinalStep()) {
        throw new HistoryDivergedException(firstStep - 1, getFinalStep());
      }
      UnsafeApi.putLong(entry, epochWord);
      UnsafeApi.putLong(entry + Long.BYTES, firstStep);
      storeEpochCount(index + 1L, getTruncatedOldestIndex());
      advanceFinalStep(firstStep - 1);
    } else if (index < getOldestIndex()
        ? (int) epochWord >= getEpoch(getOldestIndex())
        : UnsafeApi.getLong(entry) != epochWord || getFirstStep(index) != firstStep) {
      // The histories may differ before the oldest entry too.
      boolean isPrefixVerified = getOldestIndex() == 0 || index > getOldestIndex();
      throw new HistoryDivergedException(
          isPrefixVerified ? Math.min(firstStep, getFirstStep(index)) - 1 : 0, getFinalStep());
    }
  }

  /**
   * Checks the running venue's {@code epochCount}. One that ends before the ring has no entry to
   * compare, as after a second restore of a backup.
   */
  public void verifyCurrentEpochCount(int epochCount) {
    if (epochCount > 0 && epochCount <= getOldestIndex()) {
      throw new HistoryDivergedException(0, getFinalStep());
    }
  }

  /**
   * Checks a replica's position. A history that ends before the ring can be that of a replica that
   * is behind, unless its {@code finalStep} is of an epoch in the ring.
   */
  public void verifyPosition(int epochCount, long finalStep) {
    if (finalStep >= getFirstStep(getOldestIndex())) {
      verifyCurrentEpochCount(epochCount);
    }
  }

  /** Every epoch that begins at or before {@code step} must have been verified. */
  public void advanceFinalStep(long step) {
    if (step > getFinalStep()) {
      UnsafeApi.putLongRelease(null, address + FINAL_STEP_OFFSET, step);
    }
  }

  public long getEpochCount() {
    return (int) UnsafeApi.getLong(address);
  }

  /** Returns the last step that is known to be final before any epoch above {@code epoch}. */
  long getFinalStep(int epoch) {
    long step = getFinalStep();
    for (long index = getEpochCount() - 1;
        index >= getOldestIndex() && getEpoch(index) > epoch;
        index--) {
      step = getFirstStep(index) - 1;
    }
    return step;
  }

  /** Returns the outcome of a step as far as this history shows it. */
  public Outcome findOutcome(int epoch, long step) {
    long index = getEpochCount() - 1;
    while (index >= getOldestIndex() && getEpoch(index) > epoch) {
      index--;
    }
    if (index < getOldestIndex()) {
      return Outcome.OPEN;
    }
    if (getEpoch(index) == epoch && step <= getFinalStep(epoch)) {
      return Outcome.FINAL;
    }
    return index < getEpochCount() - 1 ? Outcome.REVOKED : Outcome.OPEN;
  }

  /** Returns the generation of the last epoch that begins at or before {@code step}, or 0. */
  int findGeneration(long step) {
    for (long index = getEpochCount() - 1; index >= getOldestIndex(); index--) {
      if (getFirstStep(index) <= step) {
        return Incarnations.getGeneration(getEpoch(index));
      }
    }
    return 0;
  }

  /** Returns the id of the incarnation of {@code generation}, or 0 if the ring lacks its start. */
  long findIncarnation(int generation) {
    var incarnations = new Long2LongHashMap(-1);
    copyIncarnations(incarnations);
    return Math.max(0, incarnations.get(generation));
  }

  /** Returns the first step after the first restore, or 1 if the ring lacks that. */
  long findFirstRestoredStep() {
    long step = 1;
    for (long index = getEpochCount() - 1; index >= getOldestIndex(); index--) {
      if (Incarnations.getGeneration(getEpoch(index)) == 0) {
        return step;
      }
      step = getFirstStep(index);
    }
    return 1;
  }

  /** Adds the id of each incarnation whose first epoch is in the ring, by generation. */
  public void copyIncarnations(Long2LongHashMap incarnations) {
    for (long index = getOldestIndex() + 1; index < getEpochCount(); index++) {
      int generation = Incarnations.getGeneration(getEpoch(index));
      if (generation != Incarnations.getGeneration(getEpoch(index - 1))) {
        int id = (int) (UnsafeApi.getLong(getEntryAddress(index)) >>> Integer.SIZE);
        incarnations.put(generation, Incarnations.getId(getEpoch(index), id));
      }
    }
  }

  /**
   * Forgets the steps after {@code lastStep}, and the epochs that begin after it. If the ring has
   * overwritten earlier epochs, its oldest stays, because that alone shows a restore before it.
   */
  public void truncate(long lastStep) {
    UnsafeApi.putLongRelease(null, address + FINAL_STEP_OFFSET, Math.min(getFinalStep(), lastStep));
    long count = getEpochCount();
    long oldestIndex = getOldestIndex();
    long minCount = oldestIndex == 0 ? 0 : oldestIndex + 1;
    while (count > minCount && getFirstStep(count - 1) > lastStep) {
      count--;
    }
    if (lastStep == 0) {
      storeEpochCount(0, 0);
    } else if (count < getEpochCount()) {
      storeEpochCount(count, oldestIndex);
    }
  }

  private void storeEpochCount(long count, long truncatedOldestIndex) {
    UnsafeApi.putLongRelease(null, address, truncatedOldestIndex << Integer.SIZE | count);
  }

  /** Keeps a lower count from bringing overwritten entries back into the ring. */
  private long getTruncatedOldestIndex() {
    return UnsafeApi.getLong(address) >>> Integer.SIZE;
  }

  /** Returns the words that are in use, big-endian. */
  public byte[] encode() {
    ByteBuffer bytes = ByteBuffer.allocate(getEncodedLength(getEpochCount()));
    while (bytes.hasRemaining()) {
      bytes.putLong(UnsafeApi.getLong(address + bytes.position()));
    }
    return bytes.array();
  }

  /** Replaces this history with a result of {@link #encode}. A crash leaves a prefix of one. */
  public void load(byte[] encoding) {
    ByteBuffer bytes = ByteBuffer.wrap(encoding);
    truncate(0);
    for (int offset = EPOCHS_OFFSET; offset < encoding.length; offset += Long.BYTES) {
      UnsafeApi.putLong(address + offset, bytes.getLong(offset));
    }
    UnsafeApi.putLongRelease(null, address, bytes.getLong(0));
    advanceFinalStep(bytes.getLong(FINAL_STEP_OFFSET));
  }

  private static int getEncodedLength(long epochCount) {
    return EPOCHS_OFFSET + (int) Math.min(epochCount, EPOCH_CAPACITY) * EPOCH_BYTES;
  }

  long getFinalStep() {
    return UnsafeApi.getLong(address + FINAL_STEP_OFFSET);
  }

  private long getOldestIndex() {
    return Math.max(getTruncatedOldestIndex(), getEpochCount() - EPOCH_CAPACITY);
  }

  private int getEpoch(long index) {
    return (int) UnsafeApi.getLong(getEntryAddress(index));
  }

  private long getFirstStep(long index) {
    return UnsafeApi.getLong(getEntryAddress(index) + Long.BYTES);
  }

  private long getEntryAddress(long index) {
    return address + EPOCHS_OFFSET + (index & (EPOCH_CAPACITY - 1)) * EPOCH_BYTES;
  }
}

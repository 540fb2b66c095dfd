package dev.novara.protocol.lane;

import dev.novara.protocol.Limits;

/**
 * The part of a {@link ControlBlock} in which the sequencers keep the cancels on disconnect that
 * one of them has decided, until they are final. It has a step for each lane, and then a bit for
 * each firm.
 */
public final class DueCancels {
  private static final int FIRMS_OFFSET = Limits.MAX_LANES * Long.BYTES;
  public static final int SIZE_BYTES = FIRMS_OFFSET + Limits.MAX_FIRMS / Byte.SIZE;

  private final SharedMemory memory;
  private final long address;

  /** Wraps {@link #SIZE_BYTES} bytes that start as 0. */
  public DueCancels(SharedMemory memory, long address) {
    this.memory = memory;
    this.address = address;
  }

  /** Returns the final step at the lane's last decision, which precedes any later registration. */
  public long getFinalStep(int lane) {
    return memory.getLongAcquire(getStepAddress(lane));
  }

  public boolean containsFirm(int firm) {
    return (memory.getLongAcquire(getWordAddress(firm)) >>> firm & 1) != 0;
  }

  /**
   * Returns the first firm from {@code firstFirm} on whose cancel is due, or -1. It reads no word
   * whose firms are all at or above {@code endFirm}.
   */
  public int findNextFirm(int firstFirm, int endFirm) {
    for (int firm = firstFirm; firm < endFirm; firm = (firm | (Long.SIZE - 1)) + 1) {
      long word = memory.getLongAcquire(getWordAddress(firm)) >>> firm;
      if (word != 0) {
        return firm + Long.numberOfTrailingZeros(word);
      }
    }
    return -1;
  }

  public void addFirm(int firm, int lane, long finalStep) {
    memory.putLongRelease(getStepAddress(lane), finalStep);
    setBit(firm, true);
  }

  public void removeFirm(int firm) {
    setBit(firm, false);
  }

  private void setBit(int firm, boolean isSet) {
    long word;
    long newWord;
    do {
      word = memory.getLongAcquire(getWordAddress(firm));
      newWord = isSet ? word | 1L << firm : word & ~(1L << firm);
    } while (newWord != word
        && memory.compareAndExchange(getWordAddress(firm), word, newWord) != word);
  }

  private long getStepAddress(int lane) {
    return address + (long) lane * Long.BYTES;
  }

  private long getWordAddress(int firm) {
    return address + FIRMS_OFFSET + (long) (firm / Long.SIZE) * Long.BYTES;
  }
}

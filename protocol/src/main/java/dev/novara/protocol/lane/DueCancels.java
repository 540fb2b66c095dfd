package dev.novara.protocol.lane;

/**
 * The part of a {@link SessionRecord} in which the sequencers keep the cancels on disconnect that
 * one of them has decided, until they are final. It has a step, and then one bit for each of the
 * lane's first 512 firms. A firm's index is its number divided by the count of lanes.
 */
public final class DueCancels {
  private static final int WORD_COUNT = 8;
  public static final int MAX_FIRM_COUNT = WORD_COUNT * Long.SIZE;

  private final SharedMemory memory;
  private final long address;

  DueCancels(SharedMemory memory, long address) {
    this.memory = memory;
    this.address = address;
  }

  /** Returns the final step at the last decision. No cancel is due for a later registration. */
  public long getFinalStep() {
    return memory.getLongAcquire(address);
  }

  public boolean containsFirm(int firmIndex) {
    return firmIndex < MAX_FIRM_COUNT
        && (memory.getLongAcquire(getWordAddress(firmIndex)) >>> firmIndex & 1) != 0;
  }

  /** Returns the first index from {@code firmIndex} on whose cancel is due, or -1. */
  public int findNextFirm(int firmIndex) {
    for (int index = firmIndex; index < MAX_FIRM_COUNT; index = (index | (Long.SIZE - 1)) + 1) {
      long word = memory.getLongAcquire(getWordAddress(index)) >>> index;
      if (word != 0) {
        return index + Long.numberOfTrailingZeros(word);
      }
    }
    return -1;
  }

  public void addFirm(int firmIndex, long finalStep) {
    memory.putLongRelease(address, finalStep);
    setBit(firmIndex, true);
  }

  public void removeFirm(int firmIndex) {
    setBit(firmIndex, false);
  }

  /** The client can write the word too, so the attempts are limited. */
  private void setBit(int firmIndex, boolean isSet) {
    for (int count = 0; count < 4 && firmIndex < MAX_FIRM_COUNT; count++) {
      long word = memory.getLongAcquire(getWordAddress(firmIndex));
      long newWord = isSet ? word | 1L << firmIndex : word & ~(1L << firmIndex);
      if (newWord == word
          || memory.compareAndExchange(getWordAddress(firmIndex), word, newWord) == word) {
        return;
      }
    }
  }

  private long getWordAddress(int firmIndex) {
    return address + (1L + firmIndex / Long.SIZE) * Long.BYTES;
  }
}

package dev.novara.consensus.voter;

import dev.novara.consensus.log.LogEnd;
import dev.novara.consensus.log.LogTail;
import dev.novara.protocol.EpochHistory;
import java.lang.invoke.VarHandle;
import org.agrona.MutableDirectBuffer;
import org.agrona.concurrent.UnsafeBuffer;

/**
 * What a replica has promised and flushed, in memory that outlives its process but not its host's
 * boot. The next process learns from it whether its disk was rolled back. The voter updates it
 * before each grant and each vote.
 *
 * <p>An update fills the other of two slots and then selects it, so a kill leaves a whole record.
 *
 * <pre>
 *  0  i64  offset of the current slot, or 0
 *  8  i64  highest fencing token
 * 16  i64  highest fencing token while synced
 * 24       two slots:
 *      0  i64  last flushed block index
 *      8  i32  that block's epoch, then the id of that epoch
 *     16  i32  stored promise
 *     20  i32  1 if the replica was synced or verified
 * </pre>
 */
public final class HostRecord {
  private static final int HIGHEST_TOKEN_OFFSET = 8;
  private static final int SYNCED_TOKEN_OFFSET = 16;
  private static final int FIRST_SLOT = 24;
  private static final int SLOT_BYTES = 24;
  private static final int SECOND_SLOT = FIRST_SLOT + SLOT_BYTES;
  private static final int EPOCH_OFFSET = 8;
  private static final int EPOCH_ID_OFFSET = 12;
  private static final int PROMISE_OFFSET = 16;
  private static final int TRUSTED_OFFSET = 20;

  public static final int BYTES = SECOND_SLOT + SLOT_BYTES;

  /** The result of comparing a disk with the record. */
  enum Finding {
    /** There is no record, or the recorded process did not know its disk to be current. */
    UNKNOWN,
    VERIFIED,
    ROLLED_BACK
  }

  private final MutableDirectBuffer buffer;

  /** A buffer of zeros holds no record. */
  public HostRecord(MutableDirectBuffer buffer) {
    this.buffer = buffer;
  }

  /** Returns a blank record on the heap, for tests and the simulator. */
  public static HostRecord createInMemory() {
    return new HostRecord(new UnsafeBuffer(new byte[BYTES]));
  }

  Finding compareDisk(int storedPromise, LogTail tail) {
    int slot = getCurrentSlot();
    if (slot == 0) {
      return Finding.UNKNOWN;
    }
    long blockIndex = buffer.getLong(slot);
    EpochHistory history = tail.getHistory();
    if (storedPromise < buffer.getInt(slot + PROMISE_OFFSET)
        || tail.getLastBlockIndex() < blockIndex
        || history.getEpochOfBlock(blockIndex) != buffer.getInt(slot + EPOCH_OFFSET)
        || findEpochId(history, blockIndex) != buffer.getInt(slot + EPOCH_ID_OFFSET)) {
      return Finding.ROLLED_BACK;
    }
    return buffer.getInt(slot + TRUSTED_OFFSET) == 1 ? Finding.VERIFIED : Finding.UNKNOWN;
  }

  /** Returns whether the record shows a promise or a block that a damaged disk never had. */
  boolean isAheadOf(int storedPromise, LogEnd formerEnd) {
    int slot = getCurrentSlot();
    return slot != 0
        && (storedPromise < buffer.getInt(slot + PROMISE_OFFSET)
            || LogEnd.isAhead(
                buffer.getInt(slot + EPOCH_OFFSET),
                buffer.getLong(slot),
                formerEnd.epoch(),
                formerEnd.blockIndex()));
  }

  /** Records that the disk holds {@code storedPromise}, and the log up to {@code blockIndex}. */
  void update(int storedPromise, EpochHistory history, long blockIndex, boolean isTrusted) {
    int epoch = history.getEpochOfBlock(blockIndex);
    int slot = getCurrentSlot() == FIRST_SLOT ? SECOND_SLOT : FIRST_SLOT;
    buffer.putLong(slot, blockIndex);
    buffer.putInt(slot + EPOCH_OFFSET, epoch);
    buffer.putInt(slot + EPOCH_ID_OFFSET, findEpochId(history, blockIndex));
    buffer.putInt(slot + PROMISE_OFFSET, storedPromise);
    buffer.putInt(slot + TRUSTED_OFFSET, isTrusted ? 1 : 0);
    VarHandle.storeStoreFence();
    buffer.putLong(0, slot);
    VarHandle.storeStoreFence();
  }

  FencingTokens getFencingTokens() {
    return new FencingTokens(
        buffer.getLong(HIGHEST_TOKEN_OFFSET), buffer.getLong(SYNCED_TOKEN_OFFSET));
  }

  void setFencingTokens(FencingTokens tokens) {
    buffer.putLong(HIGHEST_TOKEN_OFFSET, tokens.highest());
    buffer.putLong(SYNCED_TOKEN_OFFSET, tokens.synced());
    VarHandle.storeStoreFence();
  }

  /** Keeps the promise and the log's end, so that the disk that had them can still return. */
  void clearTrust() {
    int slot = getCurrentSlot();
    if (slot != 0) {
      buffer.putInt(slot + TRUSTED_OFFSET, 0);
    }
    VarHandle.storeStoreFence();
  }

  private int getCurrentSlot() {
    long slot = buffer.getLong(0);
    return slot == FIRST_SLOT || slot == SECOND_SLOT ? (int) slot : 0;
  }

  private static int findEpochId(EpochHistory history, long blockIndex) {
    for (int index = history.entries().size() - 1; index >= 0; index--) {
      EpochHistory.Entry entry = history.entries().get(index);
      if (entry.firstBlockIndex() <= blockIndex) {
        return entry.id();
      }
    }
    return 0;
  }
}

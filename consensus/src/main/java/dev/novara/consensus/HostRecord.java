package dev.novara.consensus;

import dev.novara.protocol.EpochHistory;
import java.lang.invoke.VarHandle;
import org.agrona.MutableDirectBuffer;
import org.agrona.concurrent.UnsafeBuffer;

/**
 * What a replica has promised and flushed, in memory that outlives its process but not its host's
 * boot. The next process learns from it whether its disk was rolled back. The voter updates it
 * before each grant and each vote.
 *
 * <pre>
 *  0  i64  1 while the other fields are consistent
 *  8  i64  last flushed block index
 * 16  i32  that block's epoch, then the id of that epoch
 * 24  i32  stored promise
 * 28  i32  1 if the replica was synced or verified
 * </pre>
 */
public final class HostRecord {
  public static final int BYTES = 32;

  private static final int BLOCK_INDEX_OFFSET = 8;
  private static final int EPOCH_OFFSET = 16;
  private static final int EPOCH_ID_OFFSET = 20;
  private static final int PROMISE_OFFSET = 24;
  private static final int TRUSTED_OFFSET = 28;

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
    if (buffer.getLong(0) != 1) {
      return Finding.UNKNOWN;
    }
    long blockIndex = buffer.getLong(BLOCK_INDEX_OFFSET);
    EpochHistory history = tail.getHistory();
    if (storedPromise < buffer.getInt(PROMISE_OFFSET)
        || tail.getLastBlockIndex() < blockIndex
        || history.getEpochOfBlock(blockIndex) != buffer.getInt(EPOCH_OFFSET)
        || findEpochId(history, blockIndex) != buffer.getInt(EPOCH_ID_OFFSET)) {
      return Finding.ROLLED_BACK;
    }
    return buffer.getInt(TRUSTED_OFFSET) == 1 ? Finding.VERIFIED : Finding.UNKNOWN;
  }

  /** Records that the disk holds {@code storedPromise}, and the log up to {@code blockIndex}. */
  void update(int storedPromise, EpochHistory history, long blockIndex, boolean isTrusted) {
    int epoch = history.getEpochOfBlock(blockIndex);
    buffer.putLong(0, 0);
    VarHandle.storeStoreFence();
    buffer.putLong(BLOCK_INDEX_OFFSET, blockIndex);
    buffer.putInt(EPOCH_OFFSET, epoch);
    buffer.putInt(EPOCH_ID_OFFSET, findEpochId(history, blockIndex));
    buffer.putInt(PROMISE_OFFSET, storedPromise);
    buffer.putInt(TRUSTED_OFFSET, isTrusted ? 1 : 0);
    VarHandle.storeStoreFence();
    buffer.putLong(0, 1);
  }

  /** Keeps the promise and the log's end, so that the disk that had them can still return. */
  void clearTrust() {
    buffer.putInt(TRUSTED_OFFSET, 0);
    VarHandle.storeStoreFence();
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

package dev.novara.sequencer.ingress;

import java.util.Arrays;
import org.agrona.DirectBuffer;
import org.agrona.concurrent.UnsafeBuffer;

/**
 * Passes gateway records from the ingress threads to the encoder, past the round thread. A record
 * is queued before its request enters a lane, and all queues fit in one block. The encoder drains
 * the steps first, and then all records, so no block holds a step whose record is in a later one.
 */
public final class RecordExchange {
  private final ByteQueue[] queues;
  private final UnsafeBuffer section;
  private final long waitNanos;

  /** The encoder writes it, and the replication thread logs a no-op step for each change. */
  private volatile long stepRequestCount;

  // The encoder's state since its last drain.
  private boolean hasRecords;
  private boolean isStepRequested;
  private long requestNanos;

  /**
   * @param maxSectionBytes the limit of one block's records
   * @param waitNanos how long a record waits for a step of any firm
   */
  public RecordExchange(int shardCount, int maxSectionBytes, long waitNanos) {
    this.waitNanos = waitNanos;
    queues = new ByteQueue[shardCount];
    Arrays.setAll(queues, _ -> new ByteQueue(maxSectionBytes / shardCount));
    section = new UnsafeBuffer(new byte[shardCount == 0 ? 0 : maxSectionBytes]);
  }

  /** For the encoder, while it has no step to seal. */
  public void requestStepIfDue(long nowNanos) {
    if (!hasRecords) {
      for (ByteQueue queue : queues) {
        hasRecords |= queue.getSize() > 0;
      }
      requestNanos = nowNanos + waitNanos;
    } else if (!isStepRequested && nowNanos - requestNanos >= 0) {
      isStepRequested = true;
      stepRequestCount = getStepRequestCount() + 1;
    }
  }

  /** For the encoder. Moves all records to {@link #getSection}, and returns their size in bytes. */
  public int drainRecords() {
    hasRecords = false;
    isStepRequested = false;
    int byteCount = 0;
    for (ByteQueue queue : queues) {
      int size = queue.getSize();
      if (size > 0) {
        queue.copyFirst(section, byteCount, size);
        queue.removeFirst(size);
        byteCount += size;
      }
    }
    return byteCount;
  }

  public DirectBuffer getSection() {
    return section;
  }

  public long getStepRequestCount() {
    return stepRequestCount;
  }

  ByteQueue getQueue(int shard) {
    return queues[shard];
  }
}

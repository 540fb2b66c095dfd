package dev.novara.replica.storage.log;

import dev.novara.replica.storage.disk.Disk;
import java.lang.invoke.VarHandle;
import org.agrona.DirectBuffer;
import org.agrona.MutableDirectBuffer;
import org.agrona.concurrent.UnsafeBuffer;

/**
 * A ring of the most recently flushed bytes, because direct I/O bypasses the page cache. It has one
 * writer. A reader checks after its copy that the writer did not overwrite the range, as in a
 * seqlock.
 */
final class GroupCache {
  private final UnsafeBuffer ring;
  private volatile long overwrittenAddress;
  private volatile long endAddress;

  GroupCache(Disk disk, int capacityBytes) {
    ring = new UnsafeBuffer(disk.allocateBuffer(capacityBytes));
  }

  /** Returns the count of bytes added so far, which is the address of the next one. */
  long getEndAddress() {
    return endAddress;
  }

  void add(DirectBuffer source, int length) {
    long address = endAddress;
    overwrittenAddress = address + length - ring.capacity();
    VarHandle.storeStoreFence();
    for (int offset = 0; offset < length; ) {
      int ringOffset = (int) ((address + offset) % ring.capacity());
      int count = Math.min(length - offset, ring.capacity() - ringOffset);
      ring.putBytes(ringOffset, source, offset, count);
      offset += count;
    }
    endAddress = address + length;
  }

  /** Returns false unless the whole range was copied. */
  boolean copyTo(MutableDirectBuffer target, long address, int length) {
    if (address < overwrittenAddress || address + length > endAddress) {
      return false;
    }
    int ringOffset = (int) (address % ring.capacity());
    int firstCount = Math.min(length, ring.capacity() - ringOffset);
    target.putBytes(0, ring, ringOffset, firstCount);
    target.putBytes(firstCount, ring, 0, length - firstCount);
    VarHandle.acquireFence();
    return address >= overwrittenAddress;
  }
}

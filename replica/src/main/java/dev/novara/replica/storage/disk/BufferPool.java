package dev.novara.replica.storage.disk;

import java.nio.ByteBuffer;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import org.agrona.BufferUtil;
import org.agrona.concurrent.UnsafeBuffer;

/**
 * Reuses page-aligned direct buffers. Only a garbage collection frees a direct buffer, and a
 * replica can run for minutes without one (journal/replica-memory.md). The pool holds at most as
 * many buffers of each capacity as were in use at once. Any thread may call it.
 */
final class BufferPool {
  private final Map<Integer, Queue<ByteBuffer>> buffersByCapacity = new ConcurrentHashMap<>();

  /** Returns a zeroed buffer. */
  ByteBuffer acquireBuffer(int capacityBytes) {
    ByteBuffer buffer = getFreeBuffers(capacityBytes).poll();
    if (buffer == null) {
      return BufferUtil.allocateDirectAligned(capacityBytes, Disk.PAGE_BYTES);
    }
    new UnsafeBuffer(buffer).setMemory(0, capacityBytes, (byte) 0);
    return buffer.clear();
  }

  void releaseBuffer(ByteBuffer buffer) {
    getFreeBuffers(buffer.capacity()).add(buffer);
  }

  private Queue<ByteBuffer> getFreeBuffers(int capacityBytes) {
    return buffersByCapacity.computeIfAbsent(capacityBytes, _ -> new ConcurrentLinkedQueue<>());
  }
}

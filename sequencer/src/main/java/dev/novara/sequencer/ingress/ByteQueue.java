package dev.novara.sequencer.ingress;

import java.nio.ByteBuffer;
import java.util.concurrent.atomic.AtomicLong;
import org.agrona.DirectBuffer;
import org.agrona.MutableDirectBuffer;
import org.agrona.concurrent.UnsafeBuffer;

/** A bounded queue of bytes outside the heap, for one writing and one reading thread. */
final class ByteQueue {
  private final UnsafeBuffer bytes;
  private final AtomicLong writePosition = new AtomicLong();
  private final AtomicLong readPosition = new AtomicLong();

  ByteQueue(int capacity) {
    bytes = new UnsafeBuffer(ByteBuffer.allocateDirect(Math.max(1, capacity)));
  }

  int getCapacity() {
    return bytes.capacity();
  }

  /** Returns the count of bytes that were ever added. */
  long getWritePosition() {
    return writePosition.getAcquire();
  }

  /** Returns the count of bytes that were ever removed. */
  long getReadPosition() {
    return readPosition.getAcquire();
  }

  int getSize() {
    return (int) (getWritePosition() - getReadPosition());
  }

  /** Adds the first {@code length} bytes of {@code source} at once, or returns false. */
  boolean tryAdd(DirectBuffer source, int length) {
    if (getSize() + length > getCapacity()) {
      return false;
    }
    long position = getWritePosition();
    int offset = (int) (position % getCapacity());
    int firstBytes = Math.min(length, getCapacity() - offset);
    bytes.putBytes(offset, source, 0, firstBytes);
    bytes.putBytes(0, source, firstBytes, length - firstBytes);
    writePosition.setRelease(position + length);
    return true;
  }

  /** Copies the oldest {@code length} bytes, which the queue must hold. */
  void copyFirst(MutableDirectBuffer target, int targetOffset, int length) {
    int offset = (int) (getReadPosition() % getCapacity());
    int firstBytes = Math.min(length, getCapacity() - offset);
    target.putBytes(targetOffset, bytes, offset, firstBytes);
    target.putBytes(targetOffset + firstBytes, bytes, 0, length - firstBytes);
  }

  void removeFirst(int length) {
    readPosition.setRelease(getReadPosition() + length);
  }
}

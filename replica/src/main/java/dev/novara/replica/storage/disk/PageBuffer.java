package dev.novara.replica.storage.disk;

import static dev.novara.replica.storage.disk.Disk.PAGE_BYTES;

import java.nio.ByteBuffer;
import org.agrona.BitUtil;
import org.agrona.concurrent.UnsafeBuffer;

/** An aligned transfer buffer that grows on demand. It can grow again after {@link #close}. */
public final class PageBuffer implements AutoCloseable {
  private final Disk disk;
  private final UnsafeBuffer bytes;
  private ByteBuffer buffer;

  public PageBuffer(Disk disk, int capacityBytes) {
    this.disk = disk;
    buffer = capacityBytes == 0 ? ByteBuffer.allocate(0) : disk.allocateBuffer(capacityBytes);
    bytes = new UnsafeBuffer(buffer);
  }

  public static int alignToPage(int length) {
    return BitUtil.align(length, PAGE_BYTES);
  }

  public UnsafeBuffer getBytes() {
    return bytes;
  }

  /** Keeps the content. */
  public void ensureCapacity(int capacityBytes) {
    if (capacityBytes > buffer.capacity()) {
      replaceBuffer(
          disk.allocateBuffer(BitUtil.findNextPositivePowerOfTwo(capacityBytes))
              .put(buffer.clear()));
    }
  }

  /** Reads whole pages, and returns the byte count, which is less at the end of the file. */
  public int read(Disk.File file, long position, int length) {
    ensureCapacity(length);
    file.read(buffer.clear().limit(length), position);
    return buffer.position() - buffer.position() % PAGE_BYTES;
  }

  /** Pads {@code length} bytes with zeros to whole pages, writes them and returns their size. */
  public int write(Disk.File file, long position, int length) {
    int paddedLength = alignToPage(length);
    bytes.setMemory(length, paddedLength - length, (byte) 0);
    file.write(buffer.clear().limit(paddedLength), position);
    return paddedLength;
  }

  /** Returns the memory to the disk, and leaves a capacity of 0. */
  @Override
  public void close() {
    replaceBuffer(ByteBuffer.allocate(0));
  }

  private void replaceBuffer(ByteBuffer replacement) {
    if (buffer.capacity() > 0) {
      disk.releaseBuffer(buffer);
    }
    buffer = replacement;
    bytes.wrap(buffer);
  }
}

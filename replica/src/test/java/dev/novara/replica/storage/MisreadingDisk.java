package dev.novara.replica.storage;

import dev.novara.replica.storage.disk.Disk;
import dev.novara.replica.storage.disk.ForwardingDisk;
import java.nio.ByteBuffer;

/** Flips one bit in the result of one read of a file. The stored bytes stay intact. */
public final class MisreadingDisk extends ForwardingDisk {
  private final String suffix;
  private int remainingReadCount = -1;
  private int byteOffset;
  private int readCount;

  /** Misreads only snapshots. */
  public MisreadingDisk(Disk delegate) {
    this(delegate, ".snapshot");
  }

  public MisreadingDisk(Disk delegate, String suffix) {
    super(delegate);
    this.suffix = suffix;
  }

  public void misreadAfter(int readCount, int byteOffset) {
    remainingReadCount = readCount;
    this.byteOffset = byteOffset;
  }

  public int getReadCount() {
    return readCount;
  }

  public boolean hasMisread() {
    return remainingReadCount < 0;
  }

  @Override
  public File open(String name, Mode mode) {
    File file = super.open(name, mode);
    if (!name.endsWith(suffix)) {
      return file;
    }
    return new File() {
      @Override
      public long getSize() {
        return file.getSize();
      }

      @Override
      public void read(ByteBuffer buffer, long position) {
        file.read(buffer, position);
        readCount++;
        if (remainingReadCount-- == 0) {
          buffer.put(byteOffset, (byte) (buffer.get(byteOffset) ^ 1));
        }
      }

      @Override
      public void write(ByteBuffer buffer, long position) {
        file.write(buffer, position);
      }

      @Override
      public void flush() {
        file.flush();
      }

      @Override
      public void close() {
        file.close();
      }
    };
  }
}

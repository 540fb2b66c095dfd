package dev.novara.replica.storage;

import dev.novara.protocol.MalformedDataException;
import java.io.InputStream;
import java.util.zip.CRC32C;
import org.agrona.MutableDirectBuffer;
import org.agrona.concurrent.UnsafeBuffer;
import org.jspecify.annotations.Nullable;

/** An open snapshot. One thread uses an instance. */
public final class SnapshotFile implements AutoCloseable {
  private static final int MAX_READ_BYTES = 16 << 10;

  private final Disk.File file;
  private final FileWindow window;
  private final SnapshotHeader header;
  private final LogPrefix prefix;

  /** Owns {@code file}, also if it throws. A null {@code clusterId} accepts any cluster. */
  SnapshotFile(Disk disk, Disk.File file, @Nullable Long clusterId, long blockIndex) {
    this.file = file;
    window =
        new FileWindow(disk, (buffer, position, length) -> buffer.read(file, position, length));
    try {
      header = SnapshotHeader.decode(window.getBytes(), loadRange(0, SnapshotHeader.BYTES));
      if (header.prefixBytes() > file.getSize()) {
        throw new MalformedDataException(
            "snapshot ends before byte " + header.getContentPosition());
      }
      prefix =
          LogPrefix.decode(
              window.getBytes(),
              loadRange(SnapshotHeader.BYTES, header.prefixBytes()),
              header.prefixBytes(),
              header.version());
      checkIdentity(clusterId, blockIndex);
    } catch (RuntimeException exception) {
      close();
      throw exception;
    }
  }

  private void checkIdentity(@Nullable Long clusterId, long blockIndex) {
    if ((clusterId != null && header.clusterId() != clusterId)
        || prefix.position().blockIndex() != blockIndex) {
      throw new MalformedDataException(
          "snapshot has cluster id "
              + header.clusterId()
              + " and block "
              + prefix.position().blockIndex()
              + ", expected "
              + clusterId
              + " and "
              + blockIndex);
    }
  }

  public LogPrefix getPrefix() {
    return prefix;
  }

  /** Returns the size of the content. */
  public long getSizeBytes() {
    return header.contentBytes();
  }

  /**
   * Copies up to {@code length} bytes of the content, and returns their count, which is 0 at the
   * end.
   */
  public int read(long position, MutableDirectBuffer buffer, int offset, int length) {
    if (position < 0) {
      throw new IllegalArgumentException("position must not be negative, but is " + position);
    }
    int count = Math.clamp(getSizeBytes() - position, 0, length);
    for (int copied = 0; copied < count; copied += MAX_READ_BYTES) {
      int partBytes = Math.min(MAX_READ_BYTES, count - copied);
      buffer.putBytes(
          offset + copied,
          window.getBytes(),
          loadRange(header.getContentPosition() + position + copied, partBytes),
          partBytes);
    }
    return count;
  }

  @Override
  public void close() {
    window.close();
    file.close();
  }

  void verifyChecksum() {
    var crc = new CRC32C();
    byte[] part = new byte[MAX_READ_BYTES];
    for (long position = SnapshotHeader.BYTES;
        position < header.getFileBytes();
        position += part.length) {
      int length = (int) Math.min(part.length, header.getFileBytes() - position);
      window.getBytes().getBytes(loadRange(position, length), part, 0, length);
      crc.update(part, 0, length);
    }
    if ((int) crc.getValue() != header.bodyChecksum()) {
      throw new MalformedDataException("snapshot checksum does not match");
    }
  }

  InputStream openContent() {
    return new InputStream() {
      private long position;

      @Override
      public int read() {
        byte[] single = new byte[1];
        return read(single, 0, 1) < 0 ? -1 : Byte.toUnsignedInt(single[0]);
      }

      @Override
      public int read(byte[] bytes, int offset, int length) {
        int count = SnapshotFile.this.read(position, new UnsafeBuffer(bytes), offset, length);
        position += count;
        return count == 0 && length > 0 ? -1 : count;
      }
    };
  }

  private int loadRange(long position, int length) {
    int offset = window.load(position, length);
    if (offset < 0) {
      throw new MalformedDataException("snapshot ends before byte " + (position + length));
    }
    return offset;
  }
}

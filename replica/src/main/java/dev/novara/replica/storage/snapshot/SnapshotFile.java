package dev.novara.replica.storage.snapshot;

import dev.novara.protocol.MalformedDataException;
import dev.novara.replica.storage.disk.Disk;
import dev.novara.replica.storage.disk.FileWindow;
import dev.novara.replica.storage.log.LogPrefix;
import java.io.IOException;
import java.io.InputStream;
import java.util.zip.CRC32C;
import org.agrona.concurrent.UnsafeBuffer;
import org.jspecify.annotations.Nullable;

/**
 * An open snapshot, which is read in order. The checksum is computed over the bytes that are
 * returned, because two reads of a file can differ. One thread uses an instance.
 */
public final class SnapshotFile implements AutoCloseable {
  private static final int MAX_READ_BYTES = 16 << 10;

  private final Disk.File file;
  private final FileWindow window;
  private final SnapshotHeader header;
  private final byte[] prefixBytes;
  private final LogPrefix prefix;
  private final CRC32C checksum = new CRC32C();
  private long contentPosition;

  /** Owns {@code file}, also if it throws. A null {@code clusterId} accepts any cluster. */
  public SnapshotFile(Disk disk, Disk.File file, @Nullable Long clusterId, long blockIndex) {
    this.file = file;
    window =
        new FileWindow(disk, (buffer, position, length) -> buffer.read(file, position, length));
    try {
      int headerOffset = loadRange(0, SnapshotHeader.BYTES);
      header = SnapshotHeader.decode(window.getBytes(), headerOffset);
      if (header.prefixBytes() > file.getSize()) {
        throw new MalformedDataException(
            "snapshot ends before byte " + header.getContentPosition());
      }
      prefixBytes = new byte[header.prefixBytes()];
      int prefixOffset = loadRange(SnapshotHeader.BYTES, prefixBytes.length);
      window.getBytes().getBytes(prefixOffset, prefixBytes);
      prefix =
          LogPrefix.decode(new UnsafeBuffer(prefixBytes), 0, prefixBytes.length, header.version());
      checkIdentity(clusterId, blockIndex);
      rewindContent();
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

  /** Returns whether {@link #read} has returned the whole content. */
  public boolean isAtEnd() {
    return contentPosition == getSizeBytes();
  }

  /**
   * Copies the next bytes of the content, up to {@code length}, and returns their count.
   *
   * @throws MalformedDataException in place of the last bytes, if the checksum does not match
   */
  public int read(byte[] bytes, int offset, int length) {
    int count = Math.clamp(getSizeBytes() - contentPosition, 0, length);
    for (int copied = 0; copied < count; copied += MAX_READ_BYTES) {
      int partBytes = Math.min(MAX_READ_BYTES, count - copied);
      int windowOffset = loadRange(header.getContentPosition() + contentPosition, partBytes);
      window.getBytes().getBytes(windowOffset, bytes, offset + copied, partBytes);
      checksum.update(bytes, offset + copied, partBytes);
      contentPosition += partBytes;
    }
    if (isAtEnd() && (int) checksum.getValue() != header.bodyChecksum()) {
      throw new MalformedDataException("snapshot checksum does not match");
    }
    return count;
  }

  @Override
  public void close() {
    window.close();
    file.close();
  }

  /** Reads the content to its end, and then returns to its start. */
  public void verifyChecksum() {
    byte[] part = new byte[MAX_READ_BYTES];
    do {
      read(part, 0, part.length);
    } while (!isAtEnd());
    rewindContent();
  }

  /** Throws MalformedDataException if {@code reader} got wrong bytes, even if it failed on them. */
  void loadContent(SnapshotStore.ContentReader reader) throws IOException {
    try {
      reader.readContent(openContent());
    } catch (IOException | RuntimeException exception) {
      verifyChecksum();
      throw exception;
    }
    verifyChecksum();
  }

  private void rewindContent() {
    contentPosition = 0;
    checksum.reset();
    checksum.update(prefixBytes);
  }

  private InputStream openContent() {
    return new InputStream() {
      @Override
      public int read() {
        byte[] single = new byte[1];
        return read(single, 0, 1) < 0 ? -1 : Byte.toUnsignedInt(single[0]);
      }

      @Override
      public int read(byte[] bytes, int offset, int length) {
        int count = SnapshotFile.this.read(bytes, offset, length);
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

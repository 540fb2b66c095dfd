package dev.novara.replica.storage.snapshot;

import dev.novara.replica.storage.disk.Disk;
import dev.novara.replica.storage.disk.DiskFullException;
import dev.novara.replica.storage.disk.PageBuffer;
import dev.novara.replica.storage.disk.RecordFrame;
import dev.novara.replica.storage.log.LogPrefix;
import java.io.OutputStream;
import java.util.ArrayList;
import java.util.List;
import java.util.zip.CRC32C;
import org.agrona.concurrent.UnsafeBuffer;
import org.jspecify.annotations.Nullable;

/**
 * A snapshot in progress. The stream methods only copy to off-heap memory, so the book is free
 * again before the first write to the disk. One thread at a time uses an instance.
 */
public final class SnapshotWriter extends OutputStream {
  private final Disk disk;
  private final SnapshotStore store;
  private final String temporaryName;
  private final LogPrefix prefix;
  private final int chunkBytes;
  private final CRC32C bodyChecksum = new CRC32C();

  /** The unwritten chunks. The first is written last, because its header describes the content. */
  private final List<PageBuffer> chunks = new ArrayList<>();

  private Disk.@Nullable File file;
  private long sizeBytes = SnapshotHeader.BYTES;
  private long writtenChunkCount;
  private boolean isContentComplete;
  private boolean isRenamed;

  SnapshotWriter(Disk disk, SnapshotStore store, String temporaryName, LogPrefix prefix) {
    this.disk = disk;
    this.store = store;
    this.temporaryName = temporaryName;
    this.prefix = prefix;
    chunkBytes = store.getChunkBytes();
    chunks.add(new PageBuffer(disk, chunkBytes));
    byte[] prefixBytes = new byte[prefix.getEncodedLength()];
    prefix.encode(new UnsafeBuffer(prefixBytes), 0);
    write(prefixBytes, 0, prefixBytes.length);
  }

  @Override
  public void write(int value) {
    write(new byte[] {(byte) value}, 0, 1);
  }

  @Override
  public void write(byte[] bytes, int offset, int length) {
    if (isContentComplete) {
      throw new IllegalStateException("the snapshot's content is complete");
    }
    bodyChecksum.update(bytes, offset, length);
    for (int copied = 0; copied < length; ) {
      int chunkOffset = (int) (sizeBytes % chunkBytes);
      if (chunkOffset == 0) {
        chunks.add(new PageBuffer(disk, chunkBytes));
      }
      int count = Math.min(length - copied, chunkBytes - chunkOffset);
      chunks.getLast().getBytes().putBytes(chunkOffset, bytes, offset + copied, count);
      copied += count;
      sizeBytes += count;
    }
  }

  /** Returns whether {@link #writeFullChunk} has a chunk to write. */
  public boolean hasFullChunk() {
    return chunks.size() > 2;
  }

  /** Writes one chunk while the content still grows. {@link #hasFullChunk} must be true. */
  public void writeFullChunk() {
    writeSecondChunk();
  }

  /**
   * Ends the content and writes one bounded chunk. Returns true when the snapshot is durable. The
   * caller paces the calls, and may repeat one after a {@link DiskFullException}.
   */
  public boolean writeNextChunk() {
    if (!isContentComplete) {
      int prefixBytes = prefix.getEncodedLength();
      new SnapshotHeader(
              RecordFrame.VERSION,
              store.getClusterId(),
              sizeBytes - SnapshotHeader.BYTES - prefixBytes,
              prefixBytes,
              (int) bodyChecksum.getValue())
          .encode(chunks.getFirst().getBytes());
      isContentComplete = true;
    }
    if (chunks.size() > 1) {
      writeSecondChunk();
      return false;
    }
    if (!chunks.isEmpty()) {
      writeChunk(0, 0);
      return false;
    }
    if (!isRenamed) {
      disk.rename(temporaryName, SnapshotStore.formatName(prefix.position().blockIndex()));
      isRenamed = true;
      store.recordWrittenPrefix(prefix);
    }
    disk.syncDirectory();
    store.deleteRedundantSnapshots(sizeBytes);
    return true;
  }

  /** Ends the content, and blocks until the snapshot is durable. */
  public void writeAllChunks() {
    boolean isDurable;
    do {
      isDurable = writeNextChunk();
    } while (!isDurable);
  }

  /** Discards the snapshot unless it is durable. */
  @Override
  public void close() {
    isContentComplete = true;
    chunks.forEach(PageBuffer::close);
    chunks.clear();
    if (file != null) {
      file.close();
      file = null;
      if (!isRenamed) {
        disk.delete(temporaryName);
      }
    }
  }

  private void writeSecondChunk() {
    writeChunk(1, (writtenChunkCount + 1) * chunkBytes);
  }

  // Each chunk is flushed, so no long flush delays the log, and one that failed is simply repeated.
  private void writeChunk(int index, long position) {
    if (file == null) {
      file = disk.open(temporaryName, Disk.Mode.CREATE);
    }
    chunks.get(index).write(file, position, (int) Math.min(chunkBytes, sizeBytes - position));
    file.flush();
    chunks.remove(index).close();
    writtenChunkCount++;
  }
}

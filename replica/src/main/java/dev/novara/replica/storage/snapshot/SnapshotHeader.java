package dev.novara.replica.storage.snapshot;

import static java.nio.ByteOrder.LITTLE_ENDIAN;

import dev.novara.protocol.MalformedDataException;
import dev.novara.replica.storage.disk.RecordFrame;
import dev.novara.replica.storage.log.LogPrefix;
import org.agrona.DirectBuffer;
import org.agrona.MutableDirectBuffer;

/**
 * The start of a snapshot file. The body follows: a {@link LogPrefix}, then the content. Zeros pad
 * the last page.
 *
 * <pre>
 *  0       record frame
 *  8  i64  cluster id
 * 16  i64  content bytes
 * 24  u32  prefix bytes
 * 28  u32  CRC32C of the body
 * </pre>
 */
record SnapshotHeader(
    int version, long clusterId, long contentBytes, int prefixBytes, int bodyChecksum) {
  static final int BYTES = 32;

  /** Above any book within {@code Limits.MAX_BOOK_CAPACITY}. */
  static final long MAX_CONTENT_BYTES = 4L << 30;

  static SnapshotHeader decode(DirectBuffer buffer, int offset) {
    if (!RecordFrame.isIntact(buffer, offset, RecordFrame.Type.SNAPSHOT, BYTES)) {
      throw new MalformedDataException("snapshot header checksum does not match");
    }
    var header =
        new SnapshotHeader(
            RecordFrame.getVersion(buffer, offset),
            buffer.getLong(offset + 8, LITTLE_ENDIAN),
            buffer.getLong(offset + 16, LITTLE_ENDIAN),
            buffer.getInt(offset + 24, LITTLE_ENDIAN),
            buffer.getInt(offset + 28, LITTLE_ENDIAN));
    if (Long.compareUnsigned(header.contentBytes, MAX_CONTENT_BYTES) > 0
        || header.prefixBytes < 0) {
      throw new MalformedDataException("snapshot has invalid sizes: " + header);
    }
    return header;
  }

  void encode(MutableDirectBuffer buffer) {
    buffer.putLong(8, clusterId, LITTLE_ENDIAN);
    buffer.putLong(16, contentBytes, LITTLE_ENDIAN);
    buffer.putInt(24, prefixBytes, LITTLE_ENDIAN);
    buffer.putInt(28, bodyChecksum, LITTLE_ENDIAN);
    RecordFrame.seal(buffer, RecordFrame.Type.SNAPSHOT, BYTES);
  }

  long getContentPosition() {
    return (long) BYTES + prefixBytes;
  }

  long getFileBytes() {
    return getContentPosition() + contentBytes;
  }
}

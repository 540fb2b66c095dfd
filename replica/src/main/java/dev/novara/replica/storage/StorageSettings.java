package dev.novara.replica.storage;

import dev.novara.protocol.Limits;
import dev.novara.replica.storage.disk.Disk;
import dev.novara.replica.storage.disk.PageBuffer;
import dev.novara.replica.storage.log.GroupHeader;

/**
 * Sizes of a replica's storage. Each is a multiple of {@link Disk#PAGE_BYTES}.
 *
 * @param segmentBytes the size at which the log rolls to a new file
 * @param maxGroupBytes the most that one flush writes, unless a single block is larger
 * @param cacheBytes memory for recent flush groups, at least twice {@code maxGroupBytes}
 * @param minVerifiedBytes how much of the log's end recovery verifies even if a snapshot covers it
 * @param writeUnitBytes the size that an interrupted write can invalidate. If it exceeds a page,
 *     zeros separate each flush group from the next, and the last one from the end of the file; see
 *     {@link Disk#WRITE_GAP_BYTES} and {@code SegmentReserve}
 */
public record StorageSettings(
    int segmentBytes,
    int maxGroupBytes,
    int cacheBytes,
    long minVerifiedBytes,
    int writeUnitBytes) {
  public static final StorageSettings DEFAULT =
      new StorageSettings(64 << 20, 1 << 20, 32 << 20, 256 << 20, Limits.MIN_WRITE_UNIT_BYTES);

  /** Writes the groups of {@link #DEFAULT}, but rolls often and allocates little. */
  public static final StorageSettings SIMULATION =
      new StorageSettings(256 << 10, 16 << 10, 128 << 10, 0, Limits.MIN_WRITE_UNIT_BYTES);

  /** Rolls often and allocates little, for tests. */
  public static final StorageSettings SMALL = new StorageSettings(64 << 10, 16 << 10, 32 << 10, 0);

  public StorageSettings(
      int segmentBytes, int maxGroupBytes, int cacheBytes, long minVerifiedBytes) {
    this(segmentBytes, maxGroupBytes, cacheBytes, minVerifiedBytes, Disk.PAGE_BYTES);
  }

  public StorageSettings {
    if ((segmentBytes | maxGroupBytes | cacheBytes | writeUnitBytes) % Disk.PAGE_BYTES != 0
        || writeUnitBytes <= 0
        || writeUnitBytes > Limits.MAX_WRITE_UNIT_BYTES
        || maxGroupBytes <= 0
        || maxGroupBytes > GroupHeader.MAX_PART_BYTES
        || segmentBytes <= 0
        || cacheBytes / 2 < maxGroupBytes) {
      throw new IllegalArgumentException(
          "invalid sizes: segmentBytes "
              + segmentBytes
              + ", maxGroupBytes "
              + maxGroupBytes
              + ", cacheBytes "
              + cacheBytes
              + ", writeUnitBytes "
              + writeUnitBytes);
    }
  }

  /** Returns settings whose write unit covers {@code unitBytes}, as far as the format permits. */
  public StorageSettings raiseWriteUnit(long unitBytes) {
    int clampedBytes = Math.clamp(unitBytes, writeUnitBytes, Limits.MAX_WRITE_UNIT_BYTES);
    return new StorageSettings(
        segmentBytes,
        maxGroupBytes,
        cacheBytes,
        minVerifiedBytes,
        PageBuffer.alignToPage(clampedBytes));
  }

  public int getWriteGapBytes() {
    return writeUnitBytes - Disk.PAGE_BYTES;
  }
}

package dev.novara.replica.storage;

import static java.nio.ByteOrder.LITTLE_ENDIAN;

import dev.novara.consensus.log.LogEnd;
import dev.novara.protocol.NovaraException;
import dev.novara.protocol.VenueSettings;
import dev.novara.replica.storage.disk.RecordFrame;
import dev.novara.replica.storage.log.LogBounds;
import org.agrona.DirectBuffer;
import org.agrona.MutableDirectBuffer;
import org.agrona.concurrent.UnsafeBuffer;
import org.jspecify.annotations.Nullable;

/**
 * One copy of the replica's metadata.
 *
 * <pre>
 *  0       record frame
 *  8  i64  revision
 * 16  i64  cluster id
 * 24  i32  replica index, lanes, firms, book capacity
 * 40  i64  restore id
 * 48  i32  promised epoch
 * 52  u8   empty flag
 * 53  u8   log flag: a segment was flushed, so a directory without one is damaged
 * 54  u8   reserve flag of the bounds, from version 3
 * 56  i64  first block index, last segment sequence, last block index: the bounds, from version 3
 * 80       record frame of the former end, if that is known. Release 0.6.0 ignores and erases it.
 * 88  i64  block index of the former end
 * 96  i32  its epoch
 * </pre>
 *
 * @param formerEnd as {@link dev.novara.consensus.voter.VoterStorage#getFormerEnd}
 */
public record MetadataRecord(
    long revision,
    ReplicaIdentity identity,
    int promisedEpoch,
    long restoreId,
    boolean isEmpty,
    boolean hasLog,
    LogBounds bounds,
    LogEnd formerEnd) {
  private static final int BYTES = 80;
  private static final int FORMER_END_BYTES = 20;

  static final int MAX_BYTES = BYTES + FORMER_END_BYTES;

  private static final int UNBOUNDED_BYTES = 54;
  private static final int LAST_UNBOUNDED_VERSION = 2;

  public MetadataRecord(
      long revision,
      ReplicaIdentity identity,
      int promisedEpoch,
      long restoreId,
      boolean isEmpty,
      boolean hasLog) {
    this(
        revision,
        identity,
        promisedEpoch,
        restoreId,
        isEmpty,
        hasLog,
        LogBounds.UNKNOWN,
        LogEnd.UNKNOWN);
  }

  public MetadataRecord withBounds(LogBounds newBounds) {
    return new MetadataRecord(
        revision, identity, promisedEpoch, restoreId, isEmpty, hasLog, newBounds, formerEnd);
  }

  /** Returns null if the page at {@code offset} is invalid. */
  static @Nullable MetadataRecord decode(DirectBuffer buffer, int offset) {
    boolean hasBounds = RecordFrame.getVersion(buffer, offset) > LAST_UNBOUNDED_VERSION;
    if (!RecordFrame.isIntact(
        buffer, offset, RecordFrame.Type.METADATA, hasBounds ? BYTES : UNBOUNDED_BYTES)) {
      return null;
    }
    try {
      var venue =
          new VenueSettings(
              buffer.getInt(offset + 28, LITTLE_ENDIAN),
              buffer.getInt(offset + 32, LITTLE_ENDIAN),
              buffer.getInt(offset + 36, LITTLE_ENDIAN));
      var identity =
          new ReplicaIdentity(
              buffer.getLong(offset + 16, LITTLE_ENDIAN),
              buffer.getInt(offset + 24, LITTLE_ENDIAN),
              venue);
      return new MetadataRecord(
          buffer.getLong(offset + 8, LITTLE_ENDIAN),
          identity,
          buffer.getInt(offset + 48, LITTLE_ENDIAN),
          buffer.getLong(offset + 40, LITTLE_ENDIAN),
          buffer.getByte(offset + 52) != 0,
          buffer.getByte(offset + 53) != 0,
          hasBounds
              ? new LogBounds(
                  buffer.getLong(offset + 56, LITTLE_ENDIAN),
                  buffer.getLong(offset + 64, LITTLE_ENDIAN),
                  buffer.getLong(offset + 72, LITTLE_ENDIAN),
                  buffer.getByte(offset + 54) != 0)
              : LogBounds.UNKNOWN,
          decodeFormerEnd(buffer, offset + BYTES));
    } catch (NovaraException exception) {
      return null;
    }
  }

  private static LogEnd decodeFormerEnd(DirectBuffer buffer, int offset) {
    var record = new UnsafeBuffer(buffer, offset, FORMER_END_BYTES);
    return record.getShort(4, LITTLE_ENDIAN) == FORMER_END_BYTES
            && RecordFrame.isIntact(record, 0, RecordFrame.Type.FORMER_END, FORMER_END_BYTES)
        ? new LogEnd(record.getInt(16, LITTLE_ENDIAN), record.getLong(8, LITTLE_ENDIAN))
        : LogEnd.UNKNOWN;
  }

  private void encodeFormerEnd(MutableDirectBuffer buffer) {
    buffer.setMemory(0, FORMER_END_BYTES, (byte) 0);
    if (!formerEnd.equals(LogEnd.UNKNOWN)) {
      buffer.putLong(8, formerEnd.blockIndex(), LITTLE_ENDIAN);
      buffer.putInt(16, formerEnd.epoch(), LITTLE_ENDIAN);
      RecordFrame.seal(buffer, RecordFrame.Type.FORMER_END, FORMER_END_BYTES);
    }
  }

  void encode(MutableDirectBuffer buffer) {
    buffer.putLong(8, revision, LITTLE_ENDIAN);
    buffer.putLong(16, identity.clusterId(), LITTLE_ENDIAN);
    buffer.putInt(24, identity.replicaIndex(), LITTLE_ENDIAN);
    buffer.putInt(28, identity.venue().laneCount(), LITTLE_ENDIAN);
    buffer.putInt(32, identity.venue().firmCount(), LITTLE_ENDIAN);
    buffer.putInt(36, identity.venue().bookCapacity(), LITTLE_ENDIAN);
    buffer.putLong(40, restoreId, LITTLE_ENDIAN);
    buffer.putInt(48, promisedEpoch, LITTLE_ENDIAN);
    buffer.putByte(52, (byte) (isEmpty ? 1 : 0));
    buffer.putByte(53, (byte) (hasLog ? 1 : 0));
    buffer.putByte(54, (byte) (bounds.hasReserve() ? 1 : 0));
    buffer.putLong(56, bounds.firstBlockIndex(), LITTLE_ENDIAN);
    buffer.putLong(64, bounds.lastSequence(), LITTLE_ENDIAN);
    buffer.putLong(72, bounds.lastBlockIndex(), LITTLE_ENDIAN);
    RecordFrame.seal(buffer, RecordFrame.Type.METADATA, BYTES);
    encodeFormerEnd(new UnsafeBuffer(buffer, BYTES, FORMER_END_BYTES));
  }
}

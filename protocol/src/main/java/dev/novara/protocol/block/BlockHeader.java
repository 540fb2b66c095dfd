package dev.novara.protocol.block;

import static java.nio.ByteOrder.BIG_ENDIAN;
import static java.nio.ByteOrder.LITTLE_ENDIAN;

import dev.novara.protocol.EpochHistory;
import dev.novara.protocol.StepBatch;
import org.agrona.DirectBuffer;
import org.agrona.concurrent.UnsafeBuffer;

/**
 * A flyweight over one block. Integers are little-endian. Blocks are numbered from 1.
 *
 * <pre>
 *   0  u32  CRC32C of bytes [4, length)
 *   4  u32  length, header included
 *   8  u8   format version
 *   9  u8   kind
 *  10  u16  step count
 *  12  i32  epoch
 *  16  i64  block index
 *  24  i64  first step; in a block without steps, the next step
 *  32  32   hash of the previous block
 *  64  32   SHA-256 of the payload
 *  96  32   hash: SHA-256 of bytes [4, 96), so headers alone prove a chain
 * 128       payload
 * </pre>
 *
 * <p>The payload of version 2 is as follows. Version 1 has no time, salt or epoch id.
 *
 * <pre>
 * 128  i64  time of the log's last step up to this block: UTC microseconds, or 0
 * 136       in an epoch start: lanes, firms, book capacity and epoch id, an i32 each
 * 136  16   in a block with steps: a secret salt, so that the hash reveals no step
 * 152       the steps in {@link StepFormat}, then their times in {@link TimeEncoder}'s format
 * </pre>
 *
 * <p>A block has version 3 only if it holds {@link GatewayRecords}, and then it also has a step.
 * Its steps follow these fields:
 *
 * <pre>
 * 152  i32  bytes of the records
 * 156       the records
 * </pre>
 */
public final class BlockHeader {
  public static final int VERSION = 3;
  public static final int VERSION_WITHOUT_RECORDS = 2;
  public static final int OLDEST_VERSION = 1;
  public static final int BYTES = 128;
  public static final int MAX_STEPS = 8192;
  public static final int MAX_BLOCK_BYTES =
      getMaxBlockBytes(MAX_STEPS) + GatewayRecords.MAX_SECTION_BYTES;

  /** Holds zero or more steps of the previous block's epoch. */
  public static final int KIND_STEPS = 1;

  /** Begins an epoch. Holds the venue settings, the epoch id unless it is 0, and no step. */
  public static final int KIND_EPOCH_START = 2;

  public static final int CHECKSUM_OFFSET = 0;
  public static final int LENGTH_OFFSET = 4;
  public static final int VERSION_OFFSET = 8;
  public static final int KIND_OFFSET = 9;
  public static final int STEP_COUNT_OFFSET = 10;
  public static final int EPOCH_OFFSET = 12;
  public static final int BLOCK_INDEX_OFFSET = 16;
  public static final int FIRST_STEP_OFFSET = 24;
  public static final int PREVIOUS_HASH_OFFSET = 32;
  public static final int PAYLOAD_HASH_OFFSET = 64;
  public static final int HASH_OFFSET = 96;

  /** The end of the year 9999. */
  public static final long MAX_TIME_MICROS = 253_402_300_799_999_999L;

  static final int TIME_OFFSET = BYTES;
  static final int CONTENT_OFFSET = TIME_OFFSET + Long.BYTES;
  static final int SALT_BYTES = 16;
  static final int RECORD_BYTES_OFFSET = CONTENT_OFFSET + SALT_BYTES;
  static final int RECORDS_OFFSET = RECORD_BYTES_OFFSET + Integer.BYTES;

  private DirectBuffer buffer = new UnsafeBuffer(new byte[0]);
  private int offset;

  /**
   * Returns an upper bound of the length of a block with {@code stepCount} steps, less its {@link
   * #getRecordBytes}.
   */
  public static int getMaxBlockBytes(int stepCount) {
    return BYTES + 256 + stepCount * 40;
  }

  /** Points at a block without validating it. {@link BlockValidator} checks untrusted input. */
  public BlockHeader wrap(DirectBuffer buffer, int offset) {
    this.buffer = buffer;
    this.offset = offset;
    return this;
  }

  public DirectBuffer getBuffer() {
    return buffer;
  }

  public int getOffset() {
    return offset;
  }

  public int getChecksum() {
    return buffer.getInt(offset + CHECKSUM_OFFSET, LITTLE_ENDIAN);
  }

  public int getLength() {
    return buffer.getInt(offset + LENGTH_OFFSET, LITTLE_ENDIAN);
  }

  public int getVersion() {
    return Byte.toUnsignedInt(buffer.getByte(offset + VERSION_OFFSET));
  }

  public int getKind() {
    return Byte.toUnsignedInt(buffer.getByte(offset + KIND_OFFSET));
  }

  public boolean isEpochStart() {
    return getKind() == KIND_EPOCH_START;
  }

  public int getStepCount() {
    return Short.toUnsignedInt(buffer.getShort(offset + STEP_COUNT_OFFSET, LITTLE_ENDIAN));
  }

  public int getEpoch() {
    return buffer.getInt(offset + EPOCH_OFFSET, LITTLE_ENDIAN);
  }

  public long getBlockIndex() {
    return buffer.getLong(offset + BLOCK_INDEX_OFFSET, LITTLE_ENDIAN);
  }

  public long getFirstStep() {
    return buffer.getLong(offset + FIRST_STEP_OFFSET, LITTLE_ENDIAN);
  }

  /** Returns the last step of the log prefix that ends with this block. */
  public long getLastStep() {
    return getFirstStep() + getStepCount() - 1;
  }

  /** Returns the time of {@link #getLastStep} in UTC microseconds, or {@code StepBatch.NO_TIME}. */
  public long getLastTimeMicros() {
    return hasTimes() ? buffer.getLong(offset + TIME_OFFSET, LITTLE_ENDIAN) : StepBatch.NO_TIME;
  }

  boolean hasTimes() {
    return getVersion() > OLDEST_VERSION;
  }

  boolean hasRecords() {
    return getVersion() > VERSION_WITHOUT_RECORDS;
  }

  /** Returns the size of the block's {@link GatewayRecords}, with their headers. */
  public int getRecordBytes() {
    return hasRecords() ? buffer.getInt(offset + RECORD_BYTES_OFFSET, LITTLE_ENDIAN) : 0;
  }

  /** Returns the offset in the block of the venue settings or the step columns. */
  int getBodyOffset() {
    if (!hasTimes()) {
      return BYTES;
    }
    if (hasRecords()) {
      return RECORDS_OFFSET + getRecordBytes();
    }
    return CONTENT_OFFSET + (getStepCount() > 0 ? SALT_BYTES : 0);
  }

  /** Returns word 0 to 3 of {@link #getHash} without allocating. */
  public long getHashWord(int wordIndex) {
    return buffer.getLong(offset + HASH_OFFSET + wordIndex * Long.BYTES, BIG_ENDIAN);
  }

  /** Returns word 0 to 3 of {@link #getPreviousHash} without allocating. */
  public long getPreviousHashWord(int wordIndex) {
    return buffer.getLong(offset + PREVIOUS_HASH_OFFSET + wordIndex * Long.BYTES, BIG_ENDIAN);
  }

  public BlockHash getHash() {
    return BlockHash.decode(buffer, offset + HASH_OFFSET);
  }

  public BlockHash getPreviousHash() {
    return BlockHash.decode(buffer, offset + PREVIOUS_HASH_OFFSET);
  }

  /** Returns the history entry of an epoch-start block. */
  public EpochHistory.Entry getEpochEntry() {
    int idOffset = getBodyOffset() + BlockEncoder.VENUE_SETTINGS_BYTES;
    int id =
        getLength() >= idOffset + Integer.BYTES
            ? buffer.getInt(offset + idOffset, LITTLE_ENDIAN)
            : 0;
    return new EpochHistory.Entry(getEpoch(), getFirstStep(), getBlockIndex(), id);
  }

  /** Returns the end of the log prefix that ends with this block. */
  public LogPosition getPosition() {
    return new LogPosition(
        getBlockIndex(), getLastStep(), getEpoch(), getHash(), getLastTimeMicros());
  }
}

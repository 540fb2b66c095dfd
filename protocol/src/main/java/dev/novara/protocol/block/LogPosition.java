package dev.novara.protocol.block;

import static java.nio.ByteOrder.LITTLE_ENDIAN;

import dev.novara.protocol.MalformedDataException;
import dev.novara.protocol.StepBatch;
import org.agrona.DirectBuffer;
import org.agrona.MutableDirectBuffer;

/**
 * The end of a log prefix: its last block's index, epoch and hash, and its last step with that
 * step's UTC time.
 */
public record LogPosition(
    long blockIndex, long lastStep, int epoch, BlockHash hash, long lastTimeMicros) {
  /** The length of the version 1 encoding, which ends before the time. */
  public static final int UNTIMED_BYTES = 20 + BlockHash.BYTES;

  public static final int BYTES = UNTIMED_BYTES + Long.BYTES;

  /** The end of a log without blocks. */
  public static final LogPosition START =
      new LogPosition(0, 0, 0, BlockHash.ZERO, StepBatch.NO_TIME);

  public static LogPosition decode(DirectBuffer buffer, int offset) {
    return decode(buffer, offset, buffer.getLong(offset + UNTIMED_BYTES, LITTLE_ENDIAN));
  }

  public static LogPosition decodeUntimed(DirectBuffer buffer, int offset) {
    return decode(buffer, offset, StepBatch.NO_TIME);
  }

  private static LogPosition decode(DirectBuffer buffer, int offset, long lastTimeMicros) {
    if (Long.compareUnsigned(lastTimeMicros, BlockHeader.MAX_TIME_MICROS) > 0) {
      throw new MalformedDataException("log position has the invalid time " + lastTimeMicros);
    }
    return new LogPosition(
        buffer.getLong(offset, LITTLE_ENDIAN),
        buffer.getLong(offset + 8, LITTLE_ENDIAN),
        buffer.getInt(offset + 16, LITTLE_ENDIAN),
        BlockHash.decode(buffer, offset + 20),
        lastTimeMicros);
  }

  public void encode(MutableDirectBuffer buffer, int offset) {
    buffer.putLong(offset, blockIndex, LITTLE_ENDIAN);
    buffer.putLong(offset + 8, lastStep, LITTLE_ENDIAN);
    buffer.putInt(offset + 16, epoch, LITTLE_ENDIAN);
    hash.encode(buffer, offset + 20);
    buffer.putLong(offset + UNTIMED_BYTES, lastTimeMicros, LITTLE_ENDIAN);
  }
}

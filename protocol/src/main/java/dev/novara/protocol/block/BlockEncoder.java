package dev.novara.protocol.block;

import static java.nio.ByteOrder.BIG_ENDIAN;
import static java.nio.ByteOrder.LITTLE_ENDIAN;

import dev.novara.protocol.Limits;
import dev.novara.protocol.Ranges;
import dev.novara.protocol.StepBatch;
import dev.novara.protocol.VenueSettings;
import java.security.SecureRandom;
import java.util.function.LongUnaryOperator;
import java.util.random.RandomGenerator;
import org.agrona.DirectBuffer;
import org.agrona.MutableDirectBuffer;
import org.agrona.concurrent.UnsafeBuffer;

/**
 * Encodes a chain of blocks without allocating. One thread uses an instance. The destination needs
 * {@link BlockHeader#getMaxBlockBytes} bytes, and those of the gateway records. A target, price or
 * quantity that a step's type does not use is dropped.
 */
public final class BlockEncoder {
  static final int VENUE_SETTINGS_BYTES = 12;
  private static final DirectBuffer NO_RECORDS = new UnsafeBuffer(new byte[0]);
  private static final int SALT_KEY_BYTES = 32;

  private final ChainCursor cursor = new ChainCursor();
  private final BlockHeader header = new BlockHeader();
  private final BlockDigests digests = new BlockDigests();
  private final byte[] hash = new byte[BlockHash.BYTES];
  private final StepEncoder stepEncoder;
  private final int maxStepCount;
  private final byte[] saltKey = new byte[SALT_KEY_BYTES];

  /** Creates an encoder for steps in no particular order of lanes. */
  public BlockEncoder(int maxStepCount) {
    this(maxStepCount, 1);
  }

  /** Creates an encoder whose salts are unpredictable. */
  public BlockEncoder(int maxStepCount, int laneCount) {
    this(maxStepCount, laneCount, new SecureRandom());
  }

  /**
   * Starts at {@link LogPosition#START}. Memory is in proportion to {@code maxStepCount}. Steps
   * that are grouped by {@code firm % laneCount}, in ascending order, take fewer bytes. The key of
   * the blocks' salts is drawn once from {@code saltSource}.
   */
  public BlockEncoder(int maxStepCount, int laneCount, RandomGenerator saltSource) {
    if (laneCount < 1 || laneCount > Limits.MAX_LANES) {
      throw new IllegalArgumentException(
          "laneCount must be from 1 to " + Limits.MAX_LANES + ", but is " + laneCount);
    }
    if (maxStepCount < 1 || maxStepCount > BlockHeader.MAX_STEPS) {
      throw new IllegalArgumentException(
          "maxStepCount must be from 1 to " + BlockHeader.MAX_STEPS + ", but is " + maxStepCount);
    }
    this.maxStepCount = maxStepCount;
    saltSource.nextBytes(saltKey);
    stepEncoder = new StepEncoder(maxStepCount, laneCount);
  }

  /** Returns the end of the chain. Set its position to continue an adopted log. */
  public ChainCursor getCursor() {
    return cursor;
  }

  /** Encodes the block that begins {@code epoch} with the id 0, and returns its length. */
  public int encodeEpochStart(
      int epoch, VenueSettings venue, MutableDirectBuffer buffer, int offset) {
    return encodeEpochStart(epoch, 0, venue, buffer, offset);
  }

  /** Encodes the block that begins {@code epoch}, and returns its length. */
  public int encodeEpochStart(
      int epoch, int epochId, VenueSettings venue, MutableDirectBuffer buffer, int offset) {
    if (epoch <= cursor.getEpoch()) {
      throw new IllegalArgumentException(
          "epoch " + epoch + " must exceed the last epoch " + cursor.getEpoch());
    }

    int payloadOffset = offset + BlockHeader.CONTENT_OFFSET;
    buffer.putInt(payloadOffset, venue.laneCount(), LITTLE_ENDIAN);
    buffer.putInt(payloadOffset + 4, venue.firmCount(), LITTLE_ENDIAN);
    buffer.putInt(payloadOffset + 8, venue.bookCapacity(), LITTLE_ENDIAN);
    buffer.putInt(payloadOffset + VENUE_SETTINGS_BYTES, epochId, LITTLE_ENDIAN);
    writeHeaderFields(BlockHeader.KIND_EPOCH_START, epoch, 0, buffer, offset);
    int length = BlockHeader.CONTENT_OFFSET + VENUE_SETTINGS_BYTES + Integer.BYTES;
    return sealBlock(length, cursor.getLastTimeMicros(), buffer, offset);
  }

  /** As the other form, where every step has the time of the chain's last step. */
  public int encodeSteps(
      StepBatch steps, int fromIndex, int stepCount, MutableDirectBuffer buffer, int offset) {
    return encodeSteps(steps, fromIndex, stepCount, _ -> StepBatch.NO_TIME, buffer, offset);
  }

  /**
   * Encodes {@code stepCount} steps, possibly 0, and returns the block's length.
   *
   * @param timestampToMicros maps the 40-bit timestamp of a step's header to UTC microseconds. A
   *     result below the previous step's time is raised to that time. Steps with one timestamp must
   *     be consecutive.
   */
  public int encodeSteps(
      StepBatch steps,
      int fromIndex,
      int stepCount,
      LongUnaryOperator timestampToMicros,
      MutableDirectBuffer buffer,
      int offset) {
    return encodeSteps(
        steps, fromIndex, stepCount, timestampToMicros, NO_RECORDS, 0, buffer, offset);
  }

  /**
   * As the other form, with the {@link GatewayRecords} in the first {@code recordBytes} of {@code
   * records}. They need at least one step.
   */
  public int encodeSteps(
      StepBatch steps,
      int fromIndex,
      int stepCount,
      LongUnaryOperator timestampToMicros,
      DirectBuffer records,
      int recordBytes,
      MutableDirectBuffer buffer,
      int offset) {
    Ranges.checkRange(
        "recordBytes", recordBytes, 0, stepCount == 0 ? 0 : GatewayRecords.MAX_SECTION_BYTES);
    if (cursor.getEpoch() == 0) {
      throw new IllegalStateException("the first block must be an epoch-start block");
    }
    if (stepCount < 0 || stepCount > maxStepCount) {
      throw new IllegalArgumentException(
          "stepCount must be from 0 to " + maxStepCount + ", but is " + stepCount);
    }
    writeHeaderFields(BlockHeader.KIND_STEPS, cursor.getEpoch(), stepCount, buffer, offset);
    if (stepCount == 0) {
      return sealBlock(BlockHeader.CONTENT_OFFSET, cursor.getLastTimeMicros(), buffer, offset);
    }
    if (recordBytes > 0) {
      buffer.putByte(offset + BlockHeader.VERSION_OFFSET, (byte) BlockHeader.VERSION);
      buffer.putInt(offset + BlockHeader.RECORD_BYTES_OFFSET, recordBytes, LITTLE_ENDIAN);
      buffer.putBytes(offset + BlockHeader.RECORDS_OFFSET, records, 0, recordBytes);
    }
    digests.computeSalt(saltKey, buffer, offset, hash);
    buffer.putBytes(offset + BlockHeader.CONTENT_OFFSET, hash, 0, BlockHeader.SALT_BYTES);
    stepEncoder.encodeSteps(steps.getWords(), fromIndex, stepCount);
    long lastTimeMicros =
        stepEncoder.encodeTimes(
            steps.getWords(), fromIndex, stepCount, timestampToMicros, cursor.getLastTimeMicros());
    int bodyOffset = header.wrap(buffer, offset).getBodyOffset();
    int bodyBytes = stepEncoder.copyColumns(buffer, offset + bodyOffset);
    return sealBlock(bodyOffset + bodyBytes, lastTimeMicros, buffer, offset);
  }

  private void writeHeaderFields(
      int kind, int epoch, int stepCount, MutableDirectBuffer buffer, int offset) {
    buffer.putByte(offset + BlockHeader.VERSION_OFFSET, (byte) BlockHeader.VERSION_WITHOUT_RECORDS);
    buffer.putByte(offset + BlockHeader.KIND_OFFSET, (byte) kind);
    buffer.putShort(offset + BlockHeader.STEP_COUNT_OFFSET, (short) stepCount, LITTLE_ENDIAN);
    buffer.putInt(offset + BlockHeader.EPOCH_OFFSET, epoch, LITTLE_ENDIAN);
    buffer.putLong(
        offset + BlockHeader.BLOCK_INDEX_OFFSET, cursor.getBlockIndex() + 1, LITTLE_ENDIAN);
    buffer.putLong(offset + BlockHeader.FIRST_STEP_OFFSET, cursor.getLastStep() + 1, LITTLE_ENDIAN);
    for (int wordIndex = 0; wordIndex < BlockHash.BYTES / Long.BYTES; wordIndex++) {
      buffer.putLong(
          offset + BlockHeader.PREVIOUS_HASH_OFFSET + wordIndex * Long.BYTES,
          cursor.getHashWord(wordIndex),
          BIG_ENDIAN);
    }
  }

  private int sealBlock(int length, long lastTimeMicros, MutableDirectBuffer buffer, int offset) {
    buffer.putInt(offset + BlockHeader.LENGTH_OFFSET, length, LITTLE_ENDIAN);
    buffer.putLong(offset + BlockHeader.TIME_OFFSET, lastTimeMicros, LITTLE_ENDIAN);
    digests.computePayloadHash(buffer, offset, length, hash);
    buffer.putBytes(offset + BlockHeader.PAYLOAD_HASH_OFFSET, hash);
    digests.computeHeaderHash(buffer, offset, hash);
    buffer.putBytes(offset + BlockHeader.HASH_OFFSET, hash);
    buffer.putInt(
        offset + BlockHeader.CHECKSUM_OFFSET,
        digests.computeChecksum(buffer, offset, length),
        LITTLE_ENDIAN);
    cursor.advanceTo(header.wrap(buffer, offset));
    return length;
  }
}

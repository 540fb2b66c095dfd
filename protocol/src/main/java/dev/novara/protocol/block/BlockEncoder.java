package dev.novara.protocol.block;

import static java.nio.ByteOrder.BIG_ENDIAN;
import static java.nio.ByteOrder.LITTLE_ENDIAN;

import dev.novara.protocol.Limits;
import dev.novara.protocol.StepBatch;
import dev.novara.protocol.VenueSettings;
import org.agrona.MutableDirectBuffer;

/**
 * Encodes a chain of blocks without allocating. One thread uses an instance. The destination needs
 * {@link BlockHeader#getMaxBlockBytes} bytes. A target, price or quantity that a step's type does
 * not use is dropped.
 */
public final class BlockEncoder {
  static final int EPOCH_START_PAYLOAD_BYTES = 12;

  private final ChainCursor cursor = new ChainCursor();
  private final BlockHeader header = new BlockHeader();
  private final BlockDigests digests = new BlockDigests();
  private final byte[] hash = new byte[BlockHash.BYTES];
  private final StepEncoder stepEncoder;
  private final int maxStepCount;

  /** Creates an encoder for steps in no particular order of lanes. */
  public BlockEncoder(int maxStepCount) {
    this(maxStepCount, 1);
  }

  /**
   * Starts at {@link LogPosition#START}. Memory is in proportion to {@code maxStepCount}. Steps
   * that are grouped by {@code firm % laneCount}, in ascending order, take fewer bytes.
   */
  public BlockEncoder(int maxStepCount, int laneCount) {
    if (laneCount < 1 || laneCount > Limits.MAX_LANES) {
      throw new IllegalArgumentException(
          "laneCount must be from 1 to " + Limits.MAX_LANES + ", but is " + laneCount);
    }
    if (maxStepCount < 1 || maxStepCount > BlockHeader.MAX_STEPS) {
      throw new IllegalArgumentException(
          "maxStepCount must be from 1 to " + BlockHeader.MAX_STEPS + ", but is " + maxStepCount);
    }
    this.maxStepCount = maxStepCount;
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

    int payloadOffset = offset + BlockHeader.BYTES;
    buffer.putInt(payloadOffset, venue.laneCount(), LITTLE_ENDIAN);
    buffer.putInt(payloadOffset + 4, venue.firmCount(), LITTLE_ENDIAN);
    buffer.putInt(payloadOffset + 8, venue.bookCapacity(), LITTLE_ENDIAN);
    buffer.putInt(payloadOffset + EPOCH_START_PAYLOAD_BYTES, epochId, LITTLE_ENDIAN);
    int payloadBytes = EPOCH_START_PAYLOAD_BYTES + (epochId == 0 ? 0 : Integer.BYTES);
    return sealBlock(BlockHeader.KIND_EPOCH_START, epoch, 0, payloadBytes, buffer, offset);
  }

  /** Encodes {@code stepCount} steps, possibly 0, and returns the block's length. */
  public int encodeSteps(
      StepBatch steps, int fromIndex, int stepCount, MutableDirectBuffer buffer, int offset) {
    if (cursor.getEpoch() == 0) {
      throw new IllegalStateException("the first block must be an epoch-start block");
    }
    if (stepCount < 0 || stepCount > maxStepCount) {
      throw new IllegalArgumentException(
          "stepCount must be from 0 to " + maxStepCount + ", but is " + stepCount);
    }
    int payloadBytes =
        stepCount == 0
            ? 0
            : stepEncoder.encode(
                steps.getWords(), fromIndex, stepCount, buffer, offset + BlockHeader.BYTES);
    return sealBlock(
        BlockHeader.KIND_STEPS, cursor.getEpoch(), stepCount, payloadBytes, buffer, offset);
  }

  private int sealBlock(
      int kind,
      int epoch,
      int stepCount,
      int payloadBytes,
      MutableDirectBuffer buffer,
      int offset) {
    int length = BlockHeader.BYTES + payloadBytes;
    buffer.putInt(offset + BlockHeader.LENGTH_OFFSET, length, LITTLE_ENDIAN);
    buffer.putByte(offset + BlockHeader.VERSION_OFFSET, (byte) BlockHeader.VERSION);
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

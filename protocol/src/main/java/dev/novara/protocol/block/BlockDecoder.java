package dev.novara.protocol.block;

import static java.nio.ByteOrder.LITTLE_ENDIAN;

import dev.novara.protocol.MalformedDataException;
import dev.novara.protocol.NovaraException;
import dev.novara.protocol.StepBatch;
import dev.novara.protocol.VenueSettings;
import org.agrona.BitUtil;
import org.jspecify.annotations.Nullable;

/**
 * Decodes the payloads of blocks that passed {@link BlockValidator#validate}. One thread uses an
 * instance. It allocates only when a block has more steps than any before it.
 */
public final class BlockDecoder {
  private @Nullable StepDecoder stepDecoder;
  private StepBatch ownSteps = new StepBatch(0);

  /** As the other form, into a batch that grows as needed and is valid until the next call. */
  public StepBatch decodeSteps(BlockHeader block) {
    if (block.getStepCount() > ownSteps.getCapacity()) {
      ownSteps = new StepBatch(BitUtil.findNextPositivePowerOfTwo(block.getStepCount()));
    }
    decodeSteps(block, ownSteps);
    return ownSteps;
  }

  /**
   * Replaces the content of {@code steps} with the block's steps, of which there may be none.
   * Fields that a type does not use are 0. Every firm is below {@code Limits.MAX_FIRMS}, and every
   * type and flag is a defined one.
   *
   * @throws MalformedDataException if the payload is invalid or exceeds the capacity of {@code
   *     steps}
   */
  public void decodeSteps(BlockHeader block, StepBatch steps) {
    int stepCount = block.getStepCount();
    steps.setCount(0);
    if (stepCount > steps.getCapacity()) {
      throw new MalformedDataException(
          "block has " + stepCount + " steps, but the capacity is " + steps.getCapacity());
    }
    if (stepCount == 0) {
      return;
    }
    if (stepDecoder == null || stepCount > stepDecoder.getCapacity()) {
      stepDecoder = new StepDecoder(Math.min(steps.getCapacity(), BlockHeader.MAX_STEPS));
    }
    stepDecoder.decode(
        block.getBuffer(),
        block.getOffset() + BlockHeader.BYTES,
        block.getLength() - BlockHeader.BYTES,
        stepCount,
        steps.getWords());
    steps.setCount(stepCount);
  }

  /** Returns the settings that an epoch-start block records. */
  public static VenueSettings decodeVenueSettings(BlockHeader block) {
    int idBytes = block.getLength() - BlockHeader.BYTES - BlockEncoder.EPOCH_START_PAYLOAD_BYTES;
    if (!block.isEpochStart() || (idBytes != 0 && idBytes != Integer.BYTES)) {
      throw new MalformedDataException(
          "block " + block.getBlockIndex() + " holds no venue settings");
    }
    int offset = block.getOffset() + BlockHeader.BYTES;
    try {
      return new VenueSettings(
          block.getBuffer().getInt(offset, LITTLE_ENDIAN),
          block.getBuffer().getInt(offset + 4, LITTLE_ENDIAN),
          block.getBuffer().getInt(offset + 8, LITTLE_ENDIAN));
    } catch (NovaraException exception) {
      throw new MalformedDataException(
          "block " + block.getBlockIndex() + ": " + exception.getMessage());
    }
  }
}

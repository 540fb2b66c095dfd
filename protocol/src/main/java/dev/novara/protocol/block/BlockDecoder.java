package dev.novara.protocol.block;

import static java.nio.ByteOrder.LITTLE_ENDIAN;
import static java.util.Objects.requireNonNull;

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
    decodeSteps(block, reserveOwnSteps(block));
    return ownSteps;
  }

  /**
   * Replaces the content of {@code steps} with the block's steps, of which there may be none.
   * Fields that a type does not use are 0. Every firm is below {@code Limits.MAX_FIRMS}, and every
   * type is a defined one. The times are neither read nor checked.
   *
   * @throws MalformedDataException if the payload is invalid or exceeds the capacity of {@code
   *     steps}
   */
  public void decodeSteps(BlockHeader block, StepBatch steps) {
    int stepCount = block.getStepCount();
    steps.setCount(0);
    steps.claimTimesMicros(0);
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
    stepDecoder.decode(block, steps.getWords());
    steps.setCount(stepCount);
  }

  /** As {@code decodeSteps}, and also provides {@link StepBatch#getTimeMicros}. */
  public StepBatch decodeTimedSteps(BlockHeader block) {
    decodeTimedSteps(block, reserveOwnSteps(block));
    return ownSteps;
  }

  /** As {@code decodeSteps}, and also provides {@link StepBatch#getTimeMicros}. */
  public void decodeTimedSteps(BlockHeader block, StepBatch steps) {
    decodeSteps(block, steps);
    decodeTimes(block, steps);
  }

  /** Adds the times to {@code steps}. Call it at most once, directly after decoding them. */
  public void decodeTimes(BlockHeader block, StepBatch steps) {
    if (steps.getCount() > 0) {
      requireNonNull(stepDecoder).decodeTimes(block, steps.claimTimesMicros(steps.getCount()));
    }
  }

  private StepBatch reserveOwnSteps(BlockHeader block) {
    if (block.getStepCount() > ownSteps.getCapacity()) {
      ownSteps = new StepBatch(BitUtil.findNextPositivePowerOfTwo(block.getStepCount()));
    }
    return ownSteps;
  }

  /** Returns the settings that an epoch-start block records. */
  public static VenueSettings decodeVenueSettings(BlockHeader block) {
    int bodyBytes = BlockEncoder.VENUE_SETTINGS_BYTES + (block.hasTimes() ? Integer.BYTES : 0);
    if (!block.isEpochStart() || block.getLength() != block.getBodyOffset() + bodyBytes) {
      throw new MalformedDataException(
          "block " + block.getBlockIndex() + " holds no venue settings");
    }
    int offset = block.getOffset() + block.getBodyOffset();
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

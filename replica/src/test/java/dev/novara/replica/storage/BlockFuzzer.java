package dev.novara.replica.storage;

import static java.nio.ByteOrder.LITTLE_ENDIAN;
import static org.assertj.core.api.Assertions.assertThat;

import dev.novara.protocol.MalformedDataException;
import dev.novara.protocol.StepBatch;
import dev.novara.protocol.UnsupportedVersionException;
import dev.novara.protocol.block.BlockDecoder;
import dev.novara.protocol.block.BlockEncoder;
import dev.novara.protocol.block.BlockHeader;
import dev.novara.protocol.block.BlockValidator;
import dev.novara.replica.storage.log.LogReader;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.agrona.concurrent.UnsafeBuffer;

/** A Jazzer target: any block is refused, or decodes to steps that survive a round trip. */
public final class BlockFuzzer {
  private static final BlockValidator VALIDATOR = new BlockValidator();
  private static final BlockDecoder DECODER = new BlockDecoder();
  private static final BlockEncoder ENCODER = new BlockEncoder(BlockHeader.MAX_STEPS, 7);
  private static final StepBatch STEPS = new StepBatch(BlockHeader.MAX_STEPS);
  private static final UnsafeBuffer BUFFER =
      new UnsafeBuffer(new byte[BlockHeader.MAX_BLOCK_BYTES]);

  static {
    ENCODER.encodeEpochStart(1, BlockChain.VENUE, BUFFER, 0);
  }

  private BlockFuzzer() {}

  /** Returns the blocks of the stored fixture, and blocks of the current version. */
  public static List<byte[]> createSeeds() {
    var seeds = new ArrayList<byte[]>();
    try (LogReader reader =
        ReplicaDirectory.readLog(StoredBytes.createDisk(StoredBytes.readFixture()))) {
      for (BlockHeader block = reader.readFinalBlock();
          block != null;
          block = reader.readFinalBlock()) {
        seeds.add(new byte[block.getLength()]);
        block.getBuffer().getBytes(block.getOffset(), seeds.getLast());
      }
    }
    var trace = new StepBatch(300);
    for (int index = 0; index < trace.getCapacity(); index++) {
      trace.add(index % 9, index % 12, index % 16, index / 7, index * 31 % 50, index % 5, index);
      trace.getWords()[index * StepBatch.WORDS_PER_STEP] |=
          (long) (index * index / 900) << StepBatch.TIMESTAMP_SHIFT;
    }
    for (int stepCount : new int[] {1, 60, 300}) {
      seeds.add(
          new byte
              [ENCODER.encodeSteps(
                  trace, 0, stepCount, timestamp -> timestamp + 100L * stepCount, BUFFER, 0)]);
      BUFFER.getBytes(0, seeds.getLast());
    }
    return seeds;
  }

  public static void fuzzerTestOneInput(byte[] input) {
    checkBlock(input);
  }

  /** Returns whether the input, with its length and checksum corrected, is a valid block. */
  static boolean checkBlock(byte[] input) {
    var buffer = new UnsafeBuffer(input.clone());
    if (input.length >= BlockHeader.BYTES) {
      buffer.putInt(BlockHeader.LENGTH_OFFSET, input.length, LITTLE_ENDIAN);
      StoredBytes.updateChecksum(buffer, 0, 4, input.length - 4);
    }
    try {
      BlockHeader block = VALIDATOR.validate(buffer, 0, input.length);
      if (block.isEpochStart()) {
        BlockDecoder.decodeVenueSettings(block);
      }
      // A decoder of the least capacity is the most likely to access out of bounds.
      new BlockDecoder().decodeTimedSteps(block, new StepBatch(block.getStepCount()));
      DECODER.decodeSteps(block, STEPS);
    } catch (MalformedDataException | UnsupportedVersionException exception) {
      return false;
    }
    long[] expected = Arrays.copyOf(STEPS.getWords(), STEPS.getCount() * StepBatch.WORDS_PER_STEP);
    DECODER.decodeSteps(
        VALIDATOR.validate(BUFFER, 0, ENCODER.encodeSteps(STEPS, 0, STEPS.getCount(), BUFFER, 0)),
        STEPS);
    assertThat(Arrays.mismatch(expected, 0, expected.length, STEPS.getWords(), 0, expected.length))
        .isEqualTo(-1);
    return true;
  }
}

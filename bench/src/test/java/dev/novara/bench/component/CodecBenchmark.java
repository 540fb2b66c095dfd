package dev.novara.bench.component;

import dev.novara.protocol.StepBatch;
import dev.novara.protocol.VenueSettings;
import dev.novara.protocol.block.BlockDecoder;
import dev.novara.protocol.block.BlockEncoder;
import dev.novara.protocol.block.BlockHeader;
import dev.novara.protocol.block.BlockValidator;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.function.LongUnaryOperator;
import org.agrona.concurrent.UnsafeBuffer;

/** Prints the size and the speed of the block codec. docs/protocol/storage.md has the command. */
final class CodecBenchmark {
  private static final int STEP_COUNT = 1 << 20;
  private static final int PASS_COUNT = 15;

  private CodecBenchmark() {}

  public static void main(String[] arguments) {
    StepBatch open = StepTrace.generateSteps(STEP_COUNT, 1, 0);
    for (int blockSteps : new int[] {8192, 4096, 2048, 1024, 256, 16}) {
      System.out.println(measureCodec("open", open, blockSteps));
    }
    for (int blockSteps : new int[] {8192, 4096}) {
      System.out.println(
          measureCodec("open, half BUSY", StepTrace.generateSteps(STEP_COUNT, 1, 0.5), blockSteps));
      System.out.println(
          measureCodec("id gap 1,000", StepTrace.generateSteps(STEP_COUNT, 1000, 0), blockSteps));
      System.out.println(
          measureCodec(
              "id gap 1,000,000", StepTrace.generateSteps(STEP_COUNT, 1_000_000, 0), blockSteps));
    }
  }

  /**
   * Reports the median pass. Encoding includes both hashes and the checksum; decoding includes
   * validation.
   */
  static String measureCodec(String name, StepBatch trace, int blockSteps) {
    var encoder = new BlockEncoder(blockSteps, StepTrace.LANE_COUNT);
    var validator = new BlockValidator();
    var decoder = new BlockDecoder();
    var steps = new StepBatch(blockSteps);
    var buffer =
        new UnsafeBuffer(ByteBuffer.allocateDirect(BlockHeader.getMaxBlockBytes(blockSteps)));
    encoder.encodeEpochStart(1, new VenueSettings(2, 10, 100), buffer, 0);
    int stepCount = trace.getCount() / blockSteps * blockSteps;
    long[] encodeNanos = new long[PASS_COUNT];
    long[] decodeNanos = new long[PASS_COUNT];
    long byteCount = 0;
    for (int pass = 0; pass < PASS_COUNT; pass++) {
      long passMicros = encoder.getCursor().getLastTimeMicros();
      LongUnaryOperator clock =
          timestamp -> passMicros + (timestamp << StepBatch.TIMESTAMP_UNIT_SHIFT) / 1000;
      for (int from = 0; from < stepCount; from += blockSteps) {
        System.arraycopy(
            trace.getWords(),
            from * StepBatch.WORDS_PER_STEP,
            steps.getWords(),
            0,
            steps.getWords().length);
        long startNanos = System.nanoTime();
        int length = encoder.encodeSteps(steps, 0, blockSteps, clock, buffer, 0);
        long encodedNanos = System.nanoTime();
        decoder.decodeSteps(validator.validate(buffer, 0, length), steps);
        decodeNanos[pass] += System.nanoTime() - encodedNanos;
        encodeNanos[pass] += encodedNanos - startNanos;
        byteCount += length;
      }
    }
    Arrays.sort(encodeNanos);
    Arrays.sort(decodeNanos);
    return "%-18s %5d steps/block %6.2f B/step  encode %6.1f ns  decode %6.1f ns"
        .formatted(
            name,
            blockSteps,
            (double) byteCount / PASS_COUNT / stepCount,
            (double) encodeNanos[PASS_COUNT / 2] / stepCount,
            (double) decodeNanos[PASS_COUNT / 2] / stepCount);
  }
}

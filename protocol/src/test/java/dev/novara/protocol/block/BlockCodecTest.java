package dev.novara.protocol.block;

import static dev.novara.protocol.runtime.AllocationAssertions.assertSteadyStateAllocatesNothing;
import static java.nio.ByteOrder.LITTLE_ENDIAN;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.novara.protocol.Limits;
import dev.novara.protocol.MalformedDataException;
import dev.novara.protocol.OrderFlags;
import dev.novara.protocol.OrderType;
import dev.novara.protocol.StepBatch;
import dev.novara.protocol.UnsupportedVersionException;
import dev.novara.protocol.VenueSettings;
import java.util.Arrays;
import java.util.Set;
import java.util.SplittableRandom;
import org.agrona.concurrent.UnsafeBuffer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class BlockCodecTest {
  private static final VenueSettings VENUE = new VenueSettings(49, 300, 1000);
  private static final Set<Integer> TARGET_TYPES =
      Set.of(OrderType.CANCEL, OrderType.REDUCE, OrderType.REPLACE, OrderType.CONTROL);
  private static final Set<Integer> PRICE_TYPES =
      Set.of(
          OrderType.LIMIT,
          OrderType.IOC,
          OrderType.FOK,
          OrderType.POST_ONLY,
          OrderType.REPLACE,
          OrderType.CONTROL);
  private static final Set<Integer> NO_QUANTITY_TYPES =
      Set.of(OrderType.CANCEL, OrderType.MASS_CANCEL, OrderType.DISCONNECT_CANCEL);

  private final UnsafeBuffer buffer = new UnsafeBuffer(new byte[BlockHeader.MAX_BLOCK_BYTES]);
  private BlockEncoder encoder = new BlockEncoder(BlockHeader.MAX_STEPS, VENUE.laneCount());
  private final BlockValidator validator = new BlockValidator();
  private final BlockDecoder decoder = new BlockDecoder();
  private final StepBatch steps = new StepBatch(BlockHeader.MAX_STEPS);
  private final StepBatch decoded = new StepBatch(BlockHeader.MAX_STEPS);

  BlockCodecTest() {
    encoder.encodeEpochStart(1, VENUE, buffer, 0);
  }

  @Test
  void preservesEveryUsedFieldForEveryWidthAndBlockSize() {
    for (int seed = 0; seed < 1500; seed++) {
      var random = new SplittableRandom(seed);
      int laneCount = random.nextInt(1, Limits.MAX_LANES + 1);
      encoder = new BlockEncoder(BlockHeader.MAX_STEPS, laneCount);
      encoder.encodeEpochStart(1, VENUE, buffer, 0);
      addRandomSteps(random, 1 + random.nextInt(1 << random.nextInt(14)), laneCount);
      assertRoundTrip(random.nextInt(2) * random.nextInt(steps.getCount()));
    }
  }

  @Test
  void preservesExtremeValues() {
    long[] longs = {0, 1, -1, 7, 8, -8, -9, Long.MAX_VALUE, Long.MIN_VALUE, Long.MIN_VALUE + 1};
    int[] ints = {0, 1, -1, Integer.MAX_VALUE, Integer.MIN_VALUE};
    for (long id : longs) {
      for (long target : longs) {
        for (int price : ints) {
          for (int quantity : ints) {
            steps.add(
                Limits.MAX_FIRMS - 1,
                OrderType.REPLACE,
                steps.getCount() % 4,
                id,
                price,
                quantity,
                target);
          }
        }
      }
    }
    assertRoundTrip(0);
  }

  @Test
  void incompressibleStepsStayWithinTheLengthBound() {
    var random = new SplittableRandom(1);
    for (int count : new int[] {1, 2, 5, 16, 31, 32, 64, 200, 1000, BlockHeader.MAX_STEPS}) {
      steps.setCount(0);
      encoder.getCursor().setPosition(new LogPosition(1, 0, 1, BlockHash.ZERO, 0));
      long timestamp = 0;
      for (int index = 0; index < count; index++) {
        steps.add(
            index * 2897 % Limits.MAX_FIRMS,
            OrderType.REPLACE,
            index % 16,
            random.nextLong(),
            random.nextInt(),
            random.nextInt(),
            random.nextLong());
        timestamp += random.nextLong(1, 1 + (1L << 39) / count);
        steps.getWords()[index * StepBatch.WORDS_PER_STEP] |=
            timestamp << StepBatch.TIMESTAMP_SHIFT;
      }
      assertThat(assertRoundTrip(0)).isLessThanOrEqualTo(BlockHeader.getMaxBlockBytes(count));
    }
  }

  @Test
  void limitsCodeLengthsForFibonacciFrequencies() {
    for (int firm = 0, count = 1, next = 1;
        firm < 18;
        firm++, next += count, count = next - count) {
      for (int index = 0; index < count; index++) {
        steps.add(firm, OrderType.LIMIT, 0, index + 1, 5, 1 << firm, 0);
      }
    }
    assertRoundTrip(0);
  }

  @Test
  void loneStepMakesSmallBlock() {
    steps.add(299, OrderType.LIMIT, OrderFlags.SELL, 1_000_000, 100_000, 500, 0);
    assertThat(assertRoundTrip(0)).isLessThanOrEqualTo(BlockHeader.BYTES + 56);
  }

  @Test
  void controlStepLeavesTheIdsOfItsFirmAlone() {
    for (int index = 0; index < 1000; index++) {
      steps.add(7, OrderType.LIMIT, 0, (1L << 60) + index, 5, 1, 0);
      steps.add(7, OrderType.CONTROL, 0, 0, 5, 1, 0);
    }
    assertThat(assertRoundTrip(0)).isLessThan(steps.getCount() * 3);
  }

  @Test
  void timeNeverDecreasesAcrossEpochsAndEmptyBlocks() {
    steps.add(0, OrderType.LIMIT, 0, 1, 1, 1, 0);
    encoder.encodeSteps(steps, 0, 1, _ -> 5000, buffer, 0);
    encoder.encodeSteps(steps, 0, 0, _ -> 1, buffer, 0);
    int length = encoder.encodeEpochStart(2, VENUE, buffer, 0);
    var successor = new BlockEncoder(1);
    successor.getCursor().setPosition(validator.validate(buffer, 0, length).getPosition());
    length = successor.encodeSteps(steps, 0, 1, _ -> 4000, buffer, 0);
    assertThat(decoder.decodeTimedSteps(validator.validate(buffer, 0, length)).getTimeMicros(0))
        .isEqualTo(5000);
    assertThatThrownBy(
            () ->
                decoder
                    .decodeSteps(validator.validate(buffer, 0, buffer.capacity()))
                    .getTimeMicros(0))
        .isInstanceOf(IndexOutOfBoundsException.class);
  }

  @Test
  void knownStepAndPredecessorDoNotDetermineTheHash() {
    steps.add(3, OrderType.LIMIT, 0, 1, 100, 1, 0);
    var guesser = new BlockEncoder(1, VENUE.laneCount());
    guesser.getCursor().setPosition(encoder.getCursor().getPosition());
    encoder.encodeSteps(steps, 0, 1, buffer, 0);
    long firstSaltWord = buffer.getLong(BlockHeader.CONTENT_OFFSET);
    guesser.encodeSteps(steps, 0, 1, buffer, 0);
    assertThat(guesser.getCursor().getPosition().hash())
        .isNotEqualTo(encoder.getCursor().getPosition().hash());
    encoder.encodeSteps(steps, 0, 1, buffer, 0);
    assertThat(buffer.getLong(BlockHeader.CONTENT_OFFSET)).isNotEqualTo(firstSaltWord);
  }

  @Test
  void chainsBlocksByHash() {
    var cursor = new ChainCursor();
    BlockHeader start = validator.validate(buffer, 0, buffer.capacity());
    assertThat(BlockDecoder.decodeVenueSettings(start)).isEqualTo(VENUE);
    assertThat(cursor.isFollowedBy(start)).isTrue();
    cursor.advanceTo(start);

    BlockHeader empty = validator.validate(buffer, 0, encoder.encodeSteps(steps, 0, 0, buffer, 0));
    assertThat(empty.getPosition()).isEqualTo(new LogPosition(2, 0, 1, empty.getHash(), 0));
    assertThat(cursor.isFollowedBy(empty)).isTrue();
    cursor.setPosition(new LogPosition(1, 0, 1, BlockHash.ZERO, 0));
    assertThat(cursor.isFollowedBy(empty)).isFalse();
  }

  @Test
  void detectsEveryFlippedBit() {
    addRandomSteps(new SplittableRandom(2), 40, 49);
    int length = assertRoundTrip(0);
    for (int bit = 0; bit < length * Byte.SIZE; bit++) {
      buffer.byteArray()[bit / 8] ^= (byte) (1 << bit % 8);
      assertThatThrownBy(() -> validator.validate(buffer, 0, length))
          .isInstanceOf(MalformedDataException.class);
      if (bit >= BlockHeader.VERSION_OFFSET * Byte.SIZE) {
        assertThat(validator.isHashValid(new BlockHeader().wrap(buffer, 0))).isFalse();
      }
      buffer.byteArray()[bit / 8] ^= (byte) (1 << bit % 8);
    }
  }

  @Test
  void refusesUnknownVersionNamingBoth() {
    int length = encoder.encodeSteps(steps, 0, 0, buffer, 0);
    buffer.putByte(BlockHeader.VERSION_OFFSET, (byte) 4);
    buffer.putInt(
        BlockHeader.CHECKSUM_OFFSET,
        new BlockDigests().computeChecksum(buffer, 0, length),
        LITTLE_ENDIAN);
    assertThatThrownBy(() -> validator.validate(buffer, 0, length))
        .isInstanceOf(UnsupportedVersionException.class)
        .hasMessageContainingAll("version 4", "version 3");
  }

  @ParameterizedTest
  @ValueSource(longs = {Limits.MAX_FIRMS, 12 << 16})
  void encoderRefusesUndefinedHeaderAndStaysUsable(long header) {
    steps.add(0, OrderType.LIMIT, 0, 5, 1, 1, 0);
    steps.getWords()[0] = header;
    assertThatThrownBy(() -> encoder.encodeSteps(steps, 0, 1, buffer, 0))
        .isInstanceOf(IllegalArgumentException.class);
    steps.getWords()[0] = StepBatch.packHeader(0, OrderType.LIMIT, 0);
    assertRoundTrip(0);
  }

  @Test
  void allocatesNothingInSteadyState() {
    addRandomSteps(new SplittableRandom(3), 500, 49);
    assertRoundTrip(0);
    assertSteadyStateAllocatesNothing(
        () ->
            decoder.decodeSteps(
                validator.validate(buffer, 0, encoder.encodeSteps(steps, 0, 500, buffer, 0)),
                decoded));
  }

  private void addRandomSteps(SplittableRandom random, int count, int laneCount) {
    int firmCount = 1 + random.nextInt(1 << random.nextInt(13));
    int maxBits = random.nextInt(1, 65);
    boolean isGrouped = random.nextBoolean();
    long[] ids = new long[Limits.MAX_FIRMS];
    int firm = 0;
    int roundSteps = 1 << random.nextInt(7);
    long timestamp = (1L << 35) - 1;
    steps.setCount(0);
    for (int index = 0; index < count; index++) {
      firm =
          isGrouped
              ? (firm + random.nextInt(3) + laneCount * random.nextInt(64)) % Limits.MAX_FIRMS
              : random.nextInt(firmCount);
      ids[firm] += random.nextBoolean() ? 1 : drawValue(random, maxBits);
      steps.add(
          firm,
          random.nextInt(12),
          random.nextInt(16),
          ids[firm],
          (int) drawValue(random, maxBits),
          (int) drawValue(random, maxBits),
          ids[firm] - drawValue(random, maxBits));
      // The low bits make each round's timestamp unique, also where it is earlier than the last.
      if (random.nextInt(roundSteps) == 0) {
        timestamp = ((timestamp >> 13) + drawValue(random, 8) + 2) << 13 | index;
      }
      steps.getWords()[index * StepBatch.WORDS_PER_STEP] |= timestamp << StepBatch.TIMESTAMP_SHIFT;
    }
  }

  private static long drawValue(SplittableRandom random, int maxBits) {
    return random.nextLong() >> (Long.SIZE - random.nextInt(1, maxBits + 1));
  }

  private int assertRoundTrip(int fromIndex) {
    int count = steps.getCount() - fromIndex;
    long expectedMicros = encoder.getCursor().getLastTimeMicros();
    int length = encoder.encodeSteps(steps, fromIndex, count, timestamp -> timestamp, buffer, 0);
    BlockHeader block = validator.validate(buffer, 0, length);
    decoder.decodeTimedSteps(block, decoded);
    var expected = new StepBatch(count);
    for (int index = fromIndex; index < steps.getCount(); index++) {
      long header = steps.getWords()[index * StepBatch.WORDS_PER_STEP];
      expectedMicros = Math.max(expectedMicros, header >>> StepBatch.TIMESTAMP_SHIFT);
      assertThat(decoded.getTimeMicros(index - fromIndex)).isEqualTo(expectedMicros);
      int type = steps.getType(index);
      expected.add(
          steps.getFirm(index),
          type,
          steps.getFlags(index),
          steps.getClientOrderId(index),
          PRICE_TYPES.contains(type) ? steps.getPrice(index) : 0,
          NO_QUANTITY_TYPES.contains(type) ? 0 : steps.getQuantity(index),
          TARGET_TYPES.contains(type) ? steps.getTargetOrderId(index) : 0);
    }
    assertThat(validator.isHashValid(block)).isTrue();
    assertThat(
            Arrays.mismatch(
                Arrays.copyOf(decoded.getWords(), decoded.getCount() * StepBatch.WORDS_PER_STEP),
                expected.getWords()))
        .isEqualTo(-1);
    return length;
  }
}

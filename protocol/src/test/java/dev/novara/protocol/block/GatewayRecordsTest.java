package dev.novara.protocol.block;

import static java.nio.ByteOrder.LITTLE_ENDIAN;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.novara.protocol.Limits;
import dev.novara.protocol.MalformedDataException;
import dev.novara.protocol.OrderType;
import dev.novara.protocol.StepBatch;
import dev.novara.protocol.VenueSettings;
import java.util.List;
import java.util.Random;
import org.agrona.concurrent.UnsafeBuffer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class GatewayRecordsTest {
  private final BlockEncoder encoder = new BlockEncoder(4);
  private final UnsafeBuffer buffer = new UnsafeBuffer(new byte[BlockHeader.MAX_BLOCK_BYTES]);
  private final UnsafeBuffer records = new UnsafeBuffer(new byte[GatewayRecords.MAX_SECTION_BYTES]);
  private final StepBatch steps = new StepBatch(4);
  private final BlockValidator validator = new BlockValidator();

  GatewayRecordsTest() {
    encoder.encodeEpochStart(1, new VenueSettings(1, 4, 16), buffer, 0);
    steps.add(2, OrderType.LIMIT, 0, 7, 100, 5, 0);
    records.putInt(0, GatewayRecords.packHeader(3, 1), LITTLE_ENDIAN);
    records.putByte(4, (byte) 9);
    records.putInt(5, GatewayRecords.packHeader(1, GatewayRecords.MAX_RECORD_BYTES), LITTLE_ENDIAN);
  }

  @Test
  void blockKeepsItsRecordsAndSteps() {
    BlockHeader block =
        validator.validate(buffer, 0, encodeBlock(9 + GatewayRecords.MAX_RECORD_BYTES));
    GatewayRecords cursor = new GatewayRecords().wrap(block);

    assertThat(block.getVersion()).isEqualTo(3);
    assertThat(validator.isHashValid(block)).isTrue();
    assertThat(cursor.tryAdvance()).isTrue();
    assertThat(
            List.of(cursor.getFirm(), cursor.getLength(), (int) buffer.getByte(cursor.getOffset())))
        .containsExactly(3, 1, 9);
    assertThat(cursor.tryAdvance()).isTrue();
    assertThat(List.of(cursor.getFirm(), cursor.getLength()))
        .containsExactly(1, GatewayRecords.MAX_RECORD_BYTES);
    assertThat(cursor.tryAdvance()).isFalse();
    StepBatch decoded = new BlockDecoder().decodeTimedSteps(block);
    assertThat(List.of(decoded.getClientOrderId(0), decoded.getTimeMicros(0)))
        .containsExactly(7L, 1000L);
  }

  @Test
  void blockWithoutRecordsKeepsVersionTwo() {
    BlockHeader block = validator.validate(buffer, 0, encodeBlock(0));

    assertThat(block.getVersion()).isEqualTo(2);
    assertThat(new GatewayRecords().wrap(block).tryAdvance()).isFalse();
  }

  @Test
  void recordsNeedAStep() {
    steps.setCount(0);

    assertThatThrownBy(() -> encodeBlock(5)).hasMessageContaining("recordBytes");
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 4, 6, 9, 8 + GatewayRecords.MAX_RECORD_BYTES})
  void truncatedRecordIsRefused(int recordBytes) {
    int length = encodeBlock(recordBytes);

    assertThatThrownBy(() -> validator.validate(buffer, 0, length))
        .isInstanceOf(MalformedDataException.class);
  }

  @Test
  void mutatedBlockIsRefusedOrItsRecordsLieWithinIt() {
    var random = new Random(1);
    var digests = new BlockDigests();
    for (int count = 0; count < 20_000; count++) {
      int length = encodeBlock(5);
      buffer.putByte(
          BlockHeader.RECORD_BYTES_OFFSET + random.nextInt(8),
          (byte) random.nextInt(random.nextBoolean() ? 32 : 256));
      buffer.putInt(0, digests.computeChecksum(buffer, 0, length), LITTLE_ENDIAN);
      BlockHeader block;
      try {
        block = validator.validate(buffer, 0, length);
      } catch (MalformedDataException _) {
        continue;
      }
      for (GatewayRecords cursor = new GatewayRecords().wrap(block); cursor.tryAdvance(); ) {
        assertThat(cursor.getOffset() + cursor.getLength()).isLessThanOrEqualTo(length);
        assertThat(cursor.getFirm()).isLessThan(Limits.MAX_FIRMS);
      }
    }
  }

  private int encodeBlock(int recordBytes) {
    return encoder.encodeSteps(
        steps, 0, steps.getCount(), _ -> 1000, records, recordBytes, buffer, 0);
  }
}

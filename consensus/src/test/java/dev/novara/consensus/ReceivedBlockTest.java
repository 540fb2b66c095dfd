package dev.novara.consensus;

import static java.nio.ByteOrder.LITTLE_ENDIAN;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.novara.consensus.codec.AppendDecoder;
import dev.novara.consensus.codec.AppendEncoder;
import dev.novara.consensus.codec.MessageHeaderEncoder;
import dev.novara.consensus.messages.MessageReader;
import dev.novara.protocol.MalformedDataException;
import dev.novara.protocol.OrderType;
import dev.novara.protocol.StepBatch;
import dev.novara.protocol.VenueSettings;
import dev.novara.protocol.block.BlockEncoder;
import dev.novara.protocol.block.BlockHeader;
import java.util.Arrays;
import java.util.zip.CRC32C;
import org.agrona.concurrent.UnsafeBuffer;
import org.junit.jupiter.api.Test;

/** Replicas and standbys get every block through {@link MessageReader#readBlock}. */
class ReceivedBlockTest {
  @Test
  void refusesABlockWithAnyChangedByteAndACorrectChecksum() {
    byte[] block = encodeOrder(777);
    assertThat(receiveBlock(block).getLastStep()).isEqualTo(1);
    for (int index = BlockHeader.EPOCH_OFFSET; index < block.length; index++) {
      byte[] changed = block.clone();
      changed[index] ^= 4;
      assertThatThrownBy(() -> receiveBlock(changed)).isInstanceOf(MalformedDataException.class);
    }
  }

  @Test
  void refusesAnotherPriceUnderTheOriginalHash() {
    byte[] changed = encodeOrder(1);
    System.arraycopy(
        encodeOrder(777), BlockHeader.HASH_OFFSET, changed, BlockHeader.HASH_OFFSET, 32);
    assertThatThrownBy(() -> receiveBlock(changed)).hasMessageContaining("hashes of block 2");
  }

  private static byte[] encodeOrder(int price) {
    var encoder = new BlockEncoder(1);
    var buffer = new UnsafeBuffer(new byte[BlockHeader.getMaxBlockBytes(1)]);
    encoder.encodeEpochStart(1, new VenueSettings(1, 1, 1), buffer, 0);
    var steps = new StepBatch(1);
    steps.add(0, OrderType.LIMIT, 0, 1, price, 5, 0);
    return Arrays.copyOf(buffer.byteArray(), encoder.encodeSteps(steps, 0, 1, buffer, 0));
  }

  /** Corrects the block's checksum, and reads the block from an append message. */
  private static BlockHeader receiveBlock(byte[] block) {
    var checksum = new CRC32C();
    checksum.update(block, BlockHeader.LENGTH_OFFSET, block.length - BlockHeader.LENGTH_OFFSET);
    new UnsafeBuffer(block)
        .putInt(BlockHeader.CHECKSUM_OFFSET, (int) checksum.getValue(), LITTLE_ENDIAN);
    var frame = new UnsafeBuffer(new byte[block.length + 256]);
    AppendEncoder append =
        new AppendEncoder()
            .wrapAndApplyHeader(frame, 0, new MessageHeaderEncoder())
            .putBlocks(block, 0, block.length);
    var reader = new MessageReader();
    reader.wrap(frame, 0, append.limit());
    reader.readFields(new AppendDecoder());
    reader.beginData();
    return reader.readBlock();
  }
}

package dev.novara.protocol.block;

import dev.novara.protocol.MalformedDataException;
import dev.novara.protocol.UnsupportedVersionException;
import org.agrona.DirectBuffer;

/** Checks untrusted blocks without decoding their steps. One thread uses an instance. */
public final class BlockValidator {
  /** The greatest block index and first step. It keeps arithmetic on them far from overflow. */
  public static final long MAX_POSITION = 1L << 62;

  private final BlockHeader header = new BlockHeader();
  private final BlockDigests digests = new BlockDigests();
  private final GatewayRecords records = new GatewayRecords();
  private final byte[] hash = new byte[BlockHash.BYTES];

  /**
   * Checks the length, checksum and header fields of the block at {@code offset}, and returns a
   * flyweight that is valid until the next call. The block may be shorter than {@code
   * availableBytes}.
   *
   * @throws MalformedDataException if a check fails
   * @throws UnsupportedVersionException if an intact block has another version
   */
  public BlockHeader validate(DirectBuffer buffer, int offset, int availableBytes) {
    if (availableBytes < BlockHeader.BYTES) {
      throw new MalformedDataException("block header is truncated to " + availableBytes + " bytes");
    }
    int length = header.wrap(buffer, offset).getLength();
    if (length < BlockHeader.BYTES
        || length > Math.min(availableBytes, BlockHeader.MAX_BLOCK_BYTES)) {
      throw new MalformedDataException(
          "block length " + length + " is invalid with " + availableBytes + " bytes available");
    }
    if (digests.computeChecksum(buffer, offset, length) != header.getChecksum()) {
      throw new MalformedDataException("block checksum does not match");
    }
    if (header.getVersion() < BlockHeader.OLDEST_VERSION
        || header.getVersion() > BlockHeader.VERSION) {
      throw new UnsupportedVersionException("block", header.getVersion(), BlockHeader.VERSION);
    }
    checkField("kind", header.getKind(), BlockHeader.KIND_STEPS, BlockHeader.KIND_EPOCH_START);
    checkField(
        "step count", header.getStepCount(), 0, header.isEpochStart() ? 0 : BlockHeader.MAX_STEPS);
    if (header.hasRecords()) {
      checkRecords(length);
    }
    checkField(
        "length",
        length,
        header.getBodyOffset(),
        BlockHeader.getMaxBlockBytes(header.getStepCount()) + header.getRecordBytes());
    checkField("epoch", header.getEpoch(), 1, Integer.MAX_VALUE);
    checkField("index", header.getBlockIndex(), 1, MAX_POSITION);
    checkField("first step", header.getFirstStep(), 1, MAX_POSITION);
    checkField("time", header.getLastTimeMicros(), 0, BlockHeader.MAX_TIME_MICROS);
    return header;
  }

  private void checkRecords(int length) {
    checkField("step count", header.getStepCount(), 1, BlockHeader.MAX_STEPS);
    checkField("length", length, BlockHeader.RECORDS_OFFSET, BlockHeader.MAX_BLOCK_BYTES);
    checkField(
        "record bytes",
        header.getRecordBytes(),
        1,
        Math.min(length - BlockHeader.RECORDS_OFFSET, GatewayRecords.MAX_SECTION_BYTES));
    records.wrap(header);
    while (records.tryAdvance()) {
      // The cursor checks each record's header.
    }
  }

  /** Returns whether the hash matches the header. Reads only the header's bytes. */
  private boolean isHeaderHashValid(BlockHeader block) {
    digests.computeHeaderHash(block.getBuffer(), block.getOffset(), hash);
    return isHashStoredAt(block, BlockHeader.HASH_OFFSET);
  }

  /** Returns whether both hashes of a validated block match its header and payload. */
  public boolean isHashValid(BlockHeader block) {
    digests.computePayloadHash(block.getBuffer(), block.getOffset(), block.getLength(), hash);
    return isHashStoredAt(block, BlockHeader.PAYLOAD_HASH_OFFSET) && isHeaderHashValid(block);
  }

  private boolean isHashStoredAt(BlockHeader block, int fieldOffset) {
    for (int index = 0; index < hash.length; index++) {
      if (block.getBuffer().getByte(block.getOffset() + fieldOffset + index) != hash[index]) {
        return false;
      }
    }
    return true;
  }

  private static void checkField(String name, long value, long minimum, long maximum) {
    if (value < minimum || value > maximum) {
      throw new MalformedDataException(
          "block " + name + " must be from " + minimum + " to " + maximum + ", but is " + value);
    }
  }
}

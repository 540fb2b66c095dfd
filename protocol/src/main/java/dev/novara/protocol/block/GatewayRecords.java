package dev.novara.protocol.block;

import static java.nio.ByteOrder.LITTLE_ENDIAN;

import dev.novara.protocol.Limits;
import dev.novara.protocol.MalformedDataException;
import org.agrona.DirectBuffer;
import org.agrona.concurrent.UnsafeBuffer;

/**
 * A cursor over the gateway records of a block. Sequencers and replicas do not interpret them. They
 * belong to the block's first step, and precede it. Each is a little-endian u16 firm, a u16 length
 * and that many bytes.
 */
public final class GatewayRecords {
  public static final int HEADER_BYTES = 2 * Short.BYTES;
  public static final int MAX_RECORD_BYTES = 4096;

  /** The limit of all records of one block, with their headers. */
  public static final int MAX_SECTION_BYTES = 64 << 10;

  private DirectBuffer buffer = new UnsafeBuffer(new byte[0]);
  private int nextOffset;
  private int endOffset;
  private int header;

  public static int packHeader(int firm, int length) {
    return length << Short.SIZE | firm;
  }

  public static int unpackLength(int header) {
    return header >>> Short.SIZE;
  }

  /** Moves before the first record of {@code block}, which need not have any. */
  public GatewayRecords wrap(BlockHeader block) {
    buffer = block.getBuffer();
    nextOffset = block.getOffset() + BlockHeader.RECORDS_OFFSET;
    endOffset = nextOffset + block.getRecordBytes();
    return this;
  }

  /**
   * Moves to the next record, and returns false if there is none.
   *
   * @throws MalformedDataException if the record's firm or length is invalid
   */
  public boolean tryAdvance() {
    if (nextOffset == endOffset) {
      return false;
    }
    int availableBytes = endOffset - nextOffset - HEADER_BYTES;
    header = availableBytes > 0 ? buffer.getInt(nextOffset, LITTLE_ENDIAN) : 0;
    if (getFirm() >= Limits.MAX_FIRMS
        || getLength() < 1
        || getLength() > Math.min(availableBytes, MAX_RECORD_BYTES)) {
      throw new MalformedDataException(
          "invalid gateway record: firm %d, length %d, %d bytes available"
              .formatted(getFirm(), getLength(), availableBytes));
    }
    nextOffset += HEADER_BYTES + getLength();
    return true;
  }

  public int getFirm() {
    return header & 0xFFFF;
  }

  public DirectBuffer getBuffer() {
    return buffer;
  }

  public int getOffset() {
    return nextOffset - getLength();
  }

  public int getLength() {
    return unpackLength(header);
  }
}

package dev.novara.replica.feed;

import static java.nio.ByteOrder.LITTLE_ENDIAN;

import dev.novara.protocol.block.BlockHeader;
import dev.novara.protocol.block.GatewayRecords;
import dev.novara.protocol.feed.RecordChunks;
import org.agrona.concurrent.UnsafeBuffer;

/** Appends the gateway records of a block to a ring, as {@link RecordChunks}. */
final class ChunkWriter {
  private final FeedRecordRing ring;
  private final GatewayRecords records = new GatewayRecords();
  private final UnsafeBuffer data = new UnsafeBuffer(new byte[RecordChunks.DATA_BYTES]);
  private int remainingBytes;
  private int chunkIndex;

  ChunkWriter(FeedRecordRing ring) {
    this.ring = ring;
  }

  void beginBlock(BlockHeader block) {
    records.wrap(block);
    remainingBytes = 0;
    chunkIndex = 0;
  }

  /** Returns false if the block has no further chunk. The arguments are of its first step. */
  boolean tryAppendChunk(long step, long timeMicros) {
    if (remainingBytes == 0) {
      if (!records.tryAdvance()) {
        return false;
      }
      remainingBytes = records.getLength();
    }
    int byteCount = Math.min(remainingBytes, RecordChunks.DATA_BYTES);
    data.setMemory(0, RecordChunks.DATA_BYTES, (byte) 0);
    data.putBytes(
        0,
        records.getBuffer(),
        records.getOffset() + records.getLength() - remainingBytes,
        byteCount);
    remainingBytes -= byteCount;
    ring.append(
        step,
        RecordChunks.packHeader(records.getFirm(), records.getLength(), chunkIndex++),
        getDataWord(0),
        getDataWord(1),
        getDataWord(2),
        getDataWord(3),
        getDataWord(4),
        timeMicros);
    return true;
  }

  private long getDataWord(int index) {
    return data.getLong(index * Long.BYTES, LITTLE_ENDIAN);
  }
}

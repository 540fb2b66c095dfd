package dev.novara.client.feed;

import static java.nio.ByteOrder.LITTLE_ENDIAN;

import dev.novara.protocol.MalformedDataException;
import dev.novara.protocol.StepBatch;
import dev.novara.protocol.block.GatewayRecords;
import dev.novara.protocol.feed.FeedRecord;
import dev.novara.protocol.feed.RecordChunks;
import org.agrona.DirectBuffer;
import org.agrona.ExpandableArrayBuffer;

/** Joins the {@link RecordChunks} of one subscription into gateway records. */
final class ChunkAssembler {
  private final ExpandableArrayBuffer record = new ExpandableArrayBuffer();
  private int receivedBytes;

  /** The length and firm of the incomplete record. */
  private int recordHeader;

  void reset() {
    receivedBytes = 0;
  }

  /** Checks the chunks among a message's records, from {@code offset} up to {@code endOffset}. */
  void validateChunks(DirectBuffer buffer, int offset, int endOffset) {
    int byteCount = receivedBytes;
    int expectedHeader = recordHeader;
    for (int position = offset; position < endOffset; position += FeedRecord.BYTES) {
      long header = getWord(buffer, position, FeedRecord.HEADER_WORD);
      boolean isChunk = FeedRecord.unpackKind(header) == RecordChunks.KIND;
      int length = RecordChunks.unpackRecordBytes(header);
      if ((byteCount > 0 && (!isChunk || (int) header != expectedHeader))
          || (isChunk && (length < 1 || length > GatewayRecords.MAX_RECORD_BYTES))) {
        throw new MalformedDataException(
            "the feed record with header %x cannot follow %d bytes of a gateway record"
                .formatted(header, byteCount));
      }
      expectedHeader = (int) header;
      byteCount =
          isChunk && byteCount + RecordChunks.DATA_BYTES < length
              ? byteCount + RecordChunks.DATA_BYTES
              : 0;
    }
  }

  /** If the listener throws, the same chunk can be delivered again. */
  void deliverChunk(DirectBuffer buffer, int offset, FeedListener listener) {
    long header = getWord(buffer, offset, FeedRecord.HEADER_WORD);
    int length = RecordChunks.unpackRecordBytes(header);
    recordHeader = (int) header;
    record.putBytes(
        receivedBytes, buffer, offset + RecordChunks.DATA_OFFSET, RecordChunks.DATA_BYTES);
    if (receivedBytes + RecordChunks.DATA_BYTES < length) {
      receivedBytes += RecordChunks.DATA_BYTES;
      return;
    }
    listener.onGatewayRecord(
        getWord(buffer, offset, FeedRecord.STEP_WORD),
        getWord(buffer, offset, FeedRecord.TIME_WORD),
        StepBatch.unpackFirm(header),
        record,
        0,
        length);
    receivedBytes = 0;
  }

  private static long getWord(DirectBuffer buffer, int offset, int wordIndex) {
    return buffer.getLong(offset + wordIndex * Long.BYTES, LITTLE_ENDIAN);
  }
}

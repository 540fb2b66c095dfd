package dev.novara.consensus.catchup;

import static java.nio.ByteOrder.LITTLE_ENDIAN;

import dev.novara.protocol.EpochHistory;
import dev.novara.protocol.MalformedDataException;
import dev.novara.protocol.block.LogPosition;
import java.io.ByteArrayInputStream;
import java.io.InputStream;
import java.io.SequenceInputStream;
import java.util.Collections;
import java.util.List;
import org.agrona.ExpandableArrayBuffer;
import org.agrona.concurrent.UnsafeBuffer;

/** The book after a final log prefix, in the chunks in which a replica sent it. */
public record BookSnapshot(LogPosition position, EpochHistory history, List<byte[]> chunks) {
  /** The book before the first block. It has no content. */
  public static final BookSnapshot INITIAL =
      new BookSnapshot(LogPosition.START, EpochHistory.EMPTY, List.of());

  private static final int HISTORY_OFFSET = Integer.BYTES + LogPosition.BYTES;

  /**
   * Returns the bytes that precede the content in a transfer: a length, the position and the
   * history.
   */
  public static byte[] encodePrefix(LogPosition position, EpochHistory history) {
    var buffer = new UnsafeBuffer(new byte[HISTORY_OFFSET + history.getEncodedLength()]);
    buffer.putInt(0, buffer.capacity(), LITTLE_ENDIAN);
    position.encode(buffer, Integer.BYTES);
    history.encode(buffer, HISTORY_OFFSET);
    return buffer.byteArray();
  }

  /** Returns the last block of the snapshot whose transfer begins with {@code firstChunk}. */
  static long decodeBlockIndex(byte[] firstChunk) {
    if (firstChunk.length < HISTORY_OFFSET) {
      throw new MalformedDataException(
          "snapshot chunk of " + firstChunk.length + " bytes has no complete position");
    }
    return LogPosition.decode(new UnsafeBuffer(firstChunk), Integer.BYTES).blockIndex();
  }

  /** Decodes the chunks of a transfer. No chunk holds bytes of both the prefix and the content. */
  public static BookSnapshot decode(List<byte[]> chunks) {
    var prefix = new ExpandableArrayBuffer();
    int prefixBytes = 0;
    int chunkCount = 0;
    while (prefixBytes < HISTORY_OFFSET || prefixBytes != prefix.getInt(0, LITTLE_ENDIAN)) {
      if (chunkCount == chunks.size()) {
        throw new MalformedDataException(
            "snapshot of " + prefixBytes + " bytes has no complete prefix");
      }
      byte[] chunk = chunks.get(chunkCount++);
      prefix.putBytes(prefixBytes, chunk);
      prefixBytes += chunk.length;
    }
    return new BookSnapshot(
        LogPosition.decode(prefix, Integer.BYTES),
        EpochHistory.decode(prefix, HISTORY_OFFSET, prefixBytes - HISTORY_OFFSET),
        List.copyOf(chunks.subList(chunkCount, chunks.size())));
  }

  public InputStream openContent() {
    return new SequenceInputStream(
        Collections.enumeration(chunks.stream().map(ByteArrayInputStream::new).toList()));
  }
}

package dev.novara.client.remote;

import dev.novara.client.remote.codec.MessageHeaderEncoder;
import java.io.IOException;
import java.nio.ByteBuffer;
import org.agrona.concurrent.UnsafeBuffer;
import org.agrona.sbe.MessageEncoderFlyweight;

/** A queue of encoded messages. It grows as needed, so its owner limits {@link #getByteCount}. */
public final class MessageWriter {
  private static final int HEADER_BYTES = MessageHeaderEncoder.ENCODED_LENGTH;
  private static final int INITIAL_BYTES = 1024;

  private final MessageHeaderEncoder header = new MessageHeaderEncoder();
  private ByteBuffer bytes = ByteBuffer.allocate(INITIAL_BYTES);
  private final UnsafeBuffer buffer = new UnsafeBuffer(bytes);
  private int startOffset;
  private int endOffset;
  private boolean isFlushed = true;

  /** Appends a message, whose fields the caller sets through {@code encoder} at once. */
  public <T extends MessageEncoderFlyweight> T append(T encoder) {
    int blockLength = encoder.sbeBlockLength();
    int offset = claimBytes(HEADER_BYTES + blockLength);
    header
        .wrap(buffer, offset)
        .blockLength(blockLength)
        .templateId(encoder.sbeTemplateId())
        .schemaId(MessageHeaderEncoder.SCHEMA_ID)
        .version(MessageHeaderEncoder.SCHEMA_VERSION);
    encoder.wrap(buffer, offset + HEADER_BYTES);
    return encoder;
  }

  /** Appends a copy of the messages of {@code other}. */
  public void appendAll(MessageWriter other) {
    int offset = claimBytes(other.getByteCount());
    buffer.putBytes(offset, other.buffer, other.startOffset, other.getByteCount());
  }

  public int getByteCount() {
    return endOffset - startOffset;
  }

  /** Writes what {@code stream} takes, and returns whether that was all. */
  public boolean writeTo(ByteStream stream) throws IOException {
    if (!isFlushed) {
      isFlushed = stream.write(bytes.limit(endOffset).position(startOffset));
      startOffset = bytes.position();
      if (startOffset == endOffset) {
        startOffset = 0;
        endOffset = 0;
      }
    }
    return isFlushed;
  }

  private int claimBytes(int length) {
    if (endOffset + length > bytes.capacity()) {
      int byteCount = getByteCount();
      ByteBuffer source = bytes;
      // With half of the capacity free, moving the rest costs constant time per message.
      if (2 * (byteCount + length) > bytes.capacity()) {
        bytes = ByteBuffer.allocate(2 * (byteCount + length));
        buffer.wrap(bytes);
      }
      bytes.clear().put(0, source.clear(), startOffset, byteCount);
      startOffset = 0;
      endOffset = byteCount;
    }
    isFlushed = false;
    endOffset += length;
    return endOffset - length;
  }
}

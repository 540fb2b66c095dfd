package dev.novara.client.remote;

import dev.novara.client.remote.codec.Flag;
import dev.novara.client.remote.codec.MessageHeaderDecoder;
import java.io.IOException;
import java.net.ProtocolException;
import java.nio.ByteBuffer;
import org.agrona.DirectBuffer;
import org.agrona.concurrent.UnsafeBuffer;
import org.agrona.sbe.MessageDecoderFlyweight;

/** Splits a stream into messages. A message stays current until {@link #consumeMessage}. */
public final class MessageReader {
  public static final int MAX_BLOCK_BYTES = 1024;

  private static final int HEADER_BYTES = MessageHeaderDecoder.ENCODED_LENGTH;

  private final ByteBuffer bytes =
      ByteBuffer.allocate(ByteStream.MIN_READ_BYTES + HEADER_BYTES + MAX_BLOCK_BYTES);
  private final UnsafeBuffer buffer = new UnsafeBuffer(bytes);
  private final MessageHeaderDecoder header = new MessageHeaderDecoder();
  private int offset;
  private int blockLength;

  /** Reads once, unless a complete message is left. Returns the count of new bytes. */
  public int readFrom(ByteStream stream) throws IOException {
    if (hasMessage()) {
      return 0;
    }
    if (offset > 0) {
      bytes.flip().position(offset).compact();
      offset = 0;
    }
    return stream.read(bytes);
  }

  /** Reads from a blocking {@code stream} until a message is current, and returns its type. */
  public int waitForMessage(ByteStream stream) throws IOException {
    while (!hasMessage()) {
      readFrom(stream);
    }
    return getTemplateId();
  }

  /** Returns whether the next message is complete, and makes it current. */
  public boolean hasMessage() throws ProtocolException {
    int byteCount = bytes.position() - offset;
    if (byteCount < HEADER_BYTES) {
      return false;
    }
    blockLength = header.wrap(buffer, offset).blockLength();
    if (header.schemaId() != MessageHeaderDecoder.SCHEMA_ID || blockLength > MAX_BLOCK_BYTES) {
      throw new ProtocolException(
          "expected schemaId %d and a blockLength up to %d, but got %d and %d"
              .formatted(
                  MessageHeaderDecoder.SCHEMA_ID, MAX_BLOCK_BYTES, header.schemaId(), blockLength));
    }
    return byteCount >= HEADER_BYTES + blockLength;
  }

  public int getTemplateId() {
    return header.templateId();
  }

  /** Wraps the current message. A later version may have appended fields, which are ignored. */
  public <T extends MessageDecoderFlyweight> T decode(T decoder) throws ProtocolException {
    if (getTemplateId() != decoder.sbeTemplateId() || blockLength < decoder.sbeBlockLength()) {
      throw new ProtocolException(
          "expected templateId %d with a blockLength of %d, but got %d with %d"
              .formatted(
                  decoder.sbeTemplateId(), decoder.sbeBlockLength(), getTemplateId(), blockLength));
    }
    decoder.wrap(buffer, getBodyOffset(), blockLength, MessageHeaderDecoder.SCHEMA_VERSION);
    return decoder;
  }

  /** Returns false if the current message is of an earlier version, which had fewer fields. */
  public boolean hasFieldsOf(MessageDecoderFlyweight decoder) {
    return blockLength >= decoder.sbeBlockLength();
  }

  public void consumeMessage() {
    offset += HEADER_BYTES + blockLength;
  }

  DirectBuffer getBuffer() {
    return buffer;
  }

  int getBodyOffset() {
    return offset + HEADER_BYTES;
  }

  /** Takes the raw value, because the generated accessor throws for an unknown one. */
  static boolean isSet(short flag) {
    return flag != Flag.FALSE.value();
  }
}

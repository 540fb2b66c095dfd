package dev.novara.protocol.feed;

import static java.nio.ByteOrder.LITTLE_ENDIAN;

import dev.novara.protocol.MalformedDataException;
import dev.novara.protocol.UnsupportedVersionException;
import java.nio.BufferUnderflowException;
import java.nio.ByteBuffer;
import java.util.function.Function;
import org.agrona.DirectBuffer;
import org.agrona.MutableDirectBuffer;

/**
 * The header of every feed message, and the layouts of the messages that a replica sends.
 *
 * <pre>
 * 0  u8   version
 * 1  u8   type
 * 2  u16  option
 * 4  u32  request id, which every response repeats
 * </pre>
 */
public final class FeedMessages {
  public static final int VERSION = 2;
  public static final int HEADER_BYTES = 8;

  /** The longest message that a replica sends. */
  public static final int MAX_MESSAGE_BYTES = 64 << 10;

  /** The option is a {@link FeedError}. It ends the subscription or query. */
  public static final int ERROR = 64;

  /** The next entry of the final epoch history: first step i64, first block i64, epoch i32. */
  public static final int EPOCH = 65;

  /** The final step, i64. The option is 1 while the replica follows a sequencer. */
  public static final int FINALITY = 66;

  /** The last step whose records are complete after this message, i64, then the records. */
  public static final int RECORDS = 67;

  /** A part of a query's result. The option is 1 if more parts follow. */
  public static final int RESULT = 68;

  public static final int STEP_OFFSET = HEADER_BYTES;
  public static final int FINALITY_BYTES = 16;
  public static final int RECORDS_OFFSET = 16;
  public static final int EPOCH_BLOCK_OFFSET = 16;
  public static final int EPOCH_NUMBER_OFFSET = 24;
  public static final int EPOCH_ID_OFFSET = 28;
  public static final int EPOCH_BYTES = 32;

  private FeedMessages() {}

  public static void putHeader(MutableDirectBuffer buffer, int type, int option, int requestId) {
    buffer.putByte(0, (byte) VERSION);
    buffer.putByte(1, (byte) type);
    buffer.putShort(2, (short) option, LITTLE_ENDIAN);
    buffer.putInt(4, requestId, LITTLE_ENDIAN);
  }

  /** Checks the header of an untrusted message and returns its type. */
  public static int decodeType(DirectBuffer buffer, int offset, int length) {
    checkLength(length >= HEADER_BYTES, length);
    int version = Byte.toUnsignedInt(buffer.getByte(offset));
    if (version != VERSION) {
      throw new UnsupportedVersionException("feed message", version, VERSION);
    }
    return Byte.toUnsignedInt(buffer.getByte(offset + 1));
  }

  public static int getOption(DirectBuffer buffer, int offset) {
    return buffer.getChar(offset + 2, LITTLE_ENDIAN);
  }

  public static int getRequestId(DirectBuffer buffer, int offset) {
    return buffer.getInt(offset + 4, LITTLE_ENDIAN);
  }

  public static void checkLength(boolean isValid, int length) {
    if (!isValid) {
      throw new MalformedDataException("feed message has the invalid length " + length);
    }
  }

  @SuppressWarnings("EnumOrdinal") // The declaration order is the specified wire code.
  public static int encodeEnum(Enum<?> value) {
    return value.ordinal();
  }

  public static <E extends Enum<E>> E decodeEnum(Class<E> type, int code) {
    E[] values = type.getEnumConstants();
    if (code < 0 || code >= values.length) {
      throw new MalformedDataException(type.getSimpleName() + " has no code " + code);
    }
    return values[code];
  }

  /** Returns a little-endian view, for encoders and decoders outside the hot path. */
  public static ByteBuffer wrapBytes(byte[] bytes) {
    return ByteBuffer.wrap(bytes).order(LITTLE_ENDIAN);
  }

  /** Runs {@code decoder} on untrusted input, which it must consume exactly. */
  public static <T> T decodeFully(String subject, byte[] bytes, Function<ByteBuffer, T> decoder) {
    ByteBuffer buffer = wrapBytes(bytes);
    try {
      T value = decoder.apply(buffer);
      if (buffer.hasRemaining()) {
        throw new MalformedDataException(subject + " has " + buffer.remaining() + " extra bytes");
      }
      return value;
    } catch (BufferUnderflowException exception) {
      throw new MalformedDataException(subject + " is truncated at " + bytes.length + " bytes");
    }
  }
}

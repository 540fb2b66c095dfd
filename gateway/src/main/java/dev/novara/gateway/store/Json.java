package dev.novara.gateway.store;

import com.fasterxml.jackson.annotation.JsonAutoDetect;
import com.fasterxml.jackson.annotation.PropertyAccessor;
import com.fasterxml.jackson.databind.ObjectMapper;
import dev.novara.protocol.MalformedDataException;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import org.jspecify.annotations.Nullable;

/** Encodes stored values as JSON objects of their fields. */
public final class Json {
  private static final ObjectMapper MAPPER =
      new ObjectMapper()
          .setVisibility(PropertyAccessor.GETTER, JsonAutoDetect.Visibility.NONE)
          .setVisibility(PropertyAccessor.IS_GETTER, JsonAutoDetect.Visibility.NONE)
          .setVisibility(PropertyAccessor.FIELD, JsonAutoDetect.Visibility.ANY);

  private static final char FIX_SEPARATOR = 1;
  private static final byte[] SEPARATOR_ESCAPE = {'\\', 'u', '0', '0', '0', '1'};

  private Json() {}

  public static byte[] encodeValue(Object value) {
    if (value instanceof Long number) {
      // Most values are counters.
      return number.toString().getBytes(StandardCharsets.US_ASCII);
    }
    byte[] bytes = value instanceof String text ? tryEncodeText(text) : null;
    if (bytes != null) {
      return bytes;
    }
    try {
      return MAPPER.writeValueAsBytes(value);
    } catch (IOException exception) {
      throw new UncheckedIOException(exception);
    }
  }

  /** Throws {@link MalformedDataException} if {@code bytes} are no value of {@code type}. */
  public static <T> T decodeValue(byte[] bytes, Class<T> type) {
    try {
      return MAPPER.readValue(bytes, type);
    } catch (IOException exception) {
      throw new MalformedDataException(
          "a stored %s is invalid: %s".formatted(type.getSimpleName(), exception.getMessage()));
    }
  }

  /** Most bytes are those of FIX messages. Returns null if another character needs an escape. */
  private static byte @Nullable [] tryEncodeText(String text) {
    int separatorCount = 0;
    for (int index = 0; index < text.length(); index++) {
      char value = text.charAt(index);
      if (value == FIX_SEPARATOR) {
        separatorCount++;
      } else if (value < ' ' || value > '~' || value == '"' || value == '\\') {
        return null;
      }
    }
    byte[] bytes = new byte[text.length() + separatorCount * (SEPARATOR_ESCAPE.length - 1) + 2];
    int offset = 0;
    bytes[offset++] = '"';
    for (byte value : text.getBytes(StandardCharsets.ISO_8859_1)) {
      if (value == FIX_SEPARATOR) {
        System.arraycopy(SEPARATOR_ESCAPE, 0, bytes, offset, SEPARATOR_ESCAPE.length);
        offset += SEPARATOR_ESCAPE.length;
      } else {
        bytes[offset++] = value;
      }
    }
    bytes[offset] = '"';
    return bytes;
  }
}

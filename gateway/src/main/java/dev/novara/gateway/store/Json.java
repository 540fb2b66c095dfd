package dev.novara.gateway.store;

import com.fasterxml.jackson.annotation.JsonAutoDetect;
import com.fasterxml.jackson.annotation.PropertyAccessor;
import com.fasterxml.jackson.databind.ObjectMapper;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;

/** Encodes stored values as JSON objects of their fields. */
public final class Json {
  private static final ObjectMapper MAPPER =
      new ObjectMapper()
          .setVisibility(PropertyAccessor.GETTER, JsonAutoDetect.Visibility.NONE)
          .setVisibility(PropertyAccessor.IS_GETTER, JsonAutoDetect.Visibility.NONE)
          .setVisibility(PropertyAccessor.FIELD, JsonAutoDetect.Visibility.ANY);

  private Json() {}

  public static byte[] encodeValue(Object value) {
    if (value instanceof Long number) {
      // Most values are counters.
      return number.toString().getBytes(StandardCharsets.US_ASCII);
    }
    try {
      return MAPPER.writeValueAsBytes(value);
    } catch (IOException exception) {
      throw new UncheckedIOException(exception);
    }
  }

  public static <T> T decodeValue(byte[] bytes, Class<T> type) {
    try {
      return MAPPER.readValue(bytes, type);
    } catch (IOException exception) {
      throw new UncheckedIOException(exception);
    }
  }
}

package dev.novara.cluster.command;

import com.fasterxml.jackson.core.JsonGenerator;
import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.databind.JsonSerializer;
import com.fasterxml.jackson.databind.PropertyNamingStrategies;
import com.fasterxml.jackson.databind.SerializerProvider;
import com.fasterxml.jackson.databind.cfg.EnumFeature;
import com.fasterxml.jackson.databind.json.JsonMapper;
import com.fasterxml.jackson.databind.module.SimpleModule;
import java.io.IOException;

/**
 * Prints the components of a record as one line of JSON, with keys in snake case. An integer that
 * readers such as jq and JavaScript would round is a string of digits (RFC 7493, section 2.2).
 */
public final class JsonOutput {
  private static final long MAX_SAFE_INTEGER = (1L << 53) - 1;

  private static final JsonMapper MAPPER =
      JsonMapper.builder()
          .propertyNamingStrategy(PropertyNamingStrategies.SNAKE_CASE)
          .enable(EnumFeature.WRITE_ENUMS_TO_LOWERCASE)
          .addModule(
              new SimpleModule()
                  .addSerializer(Long.class, new SafeLongSerializer())
                  .addSerializer(long.class, new SafeLongSerializer()))
          .build();

  private static final class SafeLongSerializer extends JsonSerializer<Long> {
    @Override
    public void serialize(Long value, JsonGenerator generator, SerializerProvider provider)
        throws IOException {
      if (value >= -MAX_SAFE_INTEGER && value <= MAX_SAFE_INTEGER) {
        generator.writeNumber(value);
      } else {
        generator.writeString(value.toString());
      }
    }
  }

  private JsonOutput() {}

  public static JsonMapper getMapper() {
    return MAPPER;
  }

  public static void print(Record value) throws JsonProcessingException {
    System.out.println(MAPPER.writeValueAsString(value));
  }
}

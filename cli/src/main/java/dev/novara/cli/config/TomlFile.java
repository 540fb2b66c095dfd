package dev.novara.cli.config;

import com.fasterxml.jackson.core.JacksonException;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.PropertyNamingStrategies.SnakeCaseStrategy;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.fasterxml.jackson.dataformat.toml.TomlMapper;
import dev.novara.protocol.IoErrors;
import dev.novara.protocol.NovaraException;
import java.io.IOException;
import java.lang.reflect.InvocationTargetException;
import java.lang.reflect.ParameterizedType;
import java.lang.reflect.RecordComponent;
import java.lang.reflect.Type;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.InvalidPathException;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Reads a TOML file into a record. A component's key is its name in snake case, in any letter case,
 * and is required unless the component is {@link Nullable}. Components may be integers, doubles,
 * booleans, strings, enums, paths, records and lists of those. A relative path is resolved against
 * the file's directory. Any file may declare {@code version = 1}.
 */
public final class TomlFile {
  public static final int FORMAT_VERSION = 1;

  private static final String VERSION_KEY = "version";
  private static final int MAX_FILE_BYTES = 1 << 20;

  private final Path directory;

  private TomlFile(Path directory) {
    this.directory = directory;
  }

  /** Every error, including one from a record's constructor, names the file and the key. */
  public static <T extends Record> T read(Path file, Class<T> type) {
    try {
      Map<String, JsonNode> entries = normalizeKeys(parseFile(file), "");
      JsonNode version = entries.remove(VERSION_KEY);
      if (version != null) {
        checkType(version.isInt(), version, VERSION_KEY, "an integer");
      }
      if (version != null && version.intValue() != FORMAT_VERSION) {
        throw new NovaraException(
            "version " + version + " is not supported; this build reads version " + FORMAT_VERSION);
      }
      var reader = new TomlFile(file.toAbsolutePath().resolveSibling(""));
      return type.cast(reader.createRecord(entries, type, ""));
    } catch (NovaraException exception) {
      throw new NovaraException(file + ": " + exception.getMessage(), exception);
    }
  }

  private static JsonNode parseFile(Path file) {
    try (var input = Files.newInputStream(file)) {
      byte[] bytes = input.readNBytes(MAX_FILE_BYTES + 1);
      if (bytes.length > MAX_FILE_BYTES) {
        throw new NovaraException("the file exceeds the limit of " + MAX_FILE_BYTES + " bytes");
      }
      String text = new String(bytes, StandardCharsets.UTF_8);
      return new TomlMapper().readTree(text.replaceFirst("^\uFEFF", ""));
    } catch (JacksonException exception) {
      var location = exception.getLocation();
      String line = location == null ? "" : "line " + location.getLineNr() + ": ";
      throw new NovaraException(
          line + "not valid TOML in UTF-8: " + exception.getOriginalMessage(), exception);
    } catch (NoSuchFileException exception) {
      throw new NovaraException("no such file", exception);
    } catch (IOException exception) {
      throw IoErrors.createException("cannot read the file", exception);
    }
  }

  private static Map<String, JsonNode> normalizeKeys(JsonNode table, String prefix) {
    Map<String, JsonNode> entries = new LinkedHashMap<>();
    for (var entry : table.properties()) {
      String key = entry.getKey().toLowerCase(Locale.ROOT);
      if (entries.put(key, entry.getValue()) != null) {
        throw new NovaraException(
            "key " + prefix + key + " appears twice, in different letter case");
      }
    }
    return entries;
  }

  private Object createRecord(Map<String, JsonNode> entries, Class<?> type, String prefix) {
    RecordComponent[] components = type.getRecordComponents();
    List<String> keys =
        Arrays.stream(components)
            .map(component -> SnakeCaseStrategy.INSTANCE.translate(component.getName()))
            .toList();
    for (String key : entries.keySet()) {
      if (!keys.contains(key)) {
        throw new NovaraException(
            "unknown key " + prefix + key + "; expected one of " + String.join(", ", keys));
      }
    }
    Object[] values = new Object[components.length];
    for (int index = 0; index < components.length; index++) {
      String key = keys.get(index);
      JsonNode node = entries.get(key);
      if (node != null) {
        values[index] = convertValue(node, components[index].getGenericType(), prefix + key);
      } else if (!components[index].getAnnotatedType().isAnnotationPresent(Nullable.class)) {
        throw new NovaraException("missing key " + prefix + key);
      }
    }
    return invokeConstructor(type, values, prefix);
  }

  private static Object invokeConstructor(Class<?> type, Object[] values, String prefix) {
    try {
      var constructor =
          type.getDeclaredConstructor(
              Arrays.stream(type.getRecordComponents())
                  .map(RecordComponent::getType)
                  .toArray(Class<?>[]::new));
      constructor.setAccessible(true);
      return constructor.newInstance(values);
    } catch (ReflectiveOperationException exception) {
      if (exception instanceof InvocationTargetException
          && exception.getCause() instanceof NovaraException cause) {
        throw new NovaraException(prefix.replaceFirst("\\.$", ": ") + cause.getMessage(), cause);
      }
      throw new IllegalStateException("cannot construct " + type, exception);
    }
  }

  private Object convertValue(JsonNode node, Type genericType, String key) {
    if (genericType instanceof ParameterizedType listType) {
      checkType(node.isArray(), node, key, "an array");
      List<Object> elements = new ArrayList<>();
      for (JsonNode element : node) {
        String elementKey = key + "[" + elements.size() + "]";
        elements.add(convertValue(element, listType.getActualTypeArguments()[0], elementKey));
      }
      return List.copyOf(elements);
    }
    Class<?> type = (Class<?>) genericType;
    if (type.isRecord()) {
      checkType(node instanceof ObjectNode, node, key, "a table");
      return createRecord(normalizeKeys(node, key + "."), type, key + ".");
    }
    if (type == int.class || type == Integer.class) {
      checkType(
          node.canConvertToExactIntegral() && node.canConvertToInt(),
          node,
          key,
          "a 32-bit integer");
      return node.intValue();
    }
    if (type == long.class || type == Long.class) {
      checkType(
          node.canConvertToExactIntegral() && node.canConvertToLong(),
          node,
          key,
          "a 64-bit integer");
      return node.longValue();
    }
    if (type == double.class || type == Double.class) {
      checkType(
          node.isNumber() && Double.isFinite(node.doubleValue()), node, key, "a finite number");
      return node.doubleValue();
    }
    if (type == boolean.class || type == Boolean.class) {
      checkType(node.isBoolean(), node, key, "true or false");
      return node.booleanValue();
    }
    checkType(node.isTextual() && !node.textValue().isBlank(), node, key, "a non-empty string");
    return convertText(node.textValue().strip(), type, key);
  }

  private Object convertText(String text, Class<?> type, String key) {
    if (type.isEnum()) {
      Object[] constants = type.getEnumConstants();
      for (Object constant : constants) {
        if (constant.toString().equalsIgnoreCase(text)) {
          return constant;
        }
      }
      String names = Arrays.toString(constants).toLowerCase(Locale.ROOT);
      throw new NovaraException(key + " must be one of " + names + ", but is \"" + text + "\"");
    }
    try {
      return type == Path.class ? directory.resolve(text).normalize() : text;
    } catch (InvalidPathException exception) {
      throw new NovaraException(key + " is not a valid path: " + exception.getReason(), exception);
    }
  }

  private static void checkType(boolean isValid, JsonNode node, String key, String expected) {
    if (!isValid) {
      String actual = node.isObject() ? "a table" : node.isArray() ? "an array" : node.toString();
      throw new NovaraException(key + " must be " + expected + ", but is " + actual);
    }
  }
}

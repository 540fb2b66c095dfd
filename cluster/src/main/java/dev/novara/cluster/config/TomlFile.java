package dev.novara.cluster.config;

import com.fasterxml.jackson.databind.PropertyNamingStrategies.SnakeCaseStrategy;
import dev.novara.protocol.IoErrors;
import dev.novara.protocol.NovaraException;
import java.io.IOException;
import java.lang.reflect.InvocationTargetException;
import java.lang.reflect.ParameterizedType;
import java.lang.reflect.RecordComponent;
import java.lang.reflect.Type;
import java.nio.ByteBuffer;
import java.nio.charset.CharacterCodingException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import org.tomlj.Toml;
import org.tomlj.TomlArray;
import org.tomlj.TomlParseError;
import org.tomlj.TomlParseResult;
import org.tomlj.TomlPosition;
import org.tomlj.TomlTable;
import org.tomlj.TomlValue;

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

  /** Every integer of a smaller magnitude is exact in a double. */
  private static final double MAX_EXACT_DOUBLE = 0x1p53;

  /** In many locales, 100.000 is a hundred thousand. */
  private static final Pattern GROUPED_NUMBER =
      Pattern.compile("[+-]?[1-9][0-9]{0,2}\\.[0-9]{3}(?![0-9_eE])");

  private final Path directory;
  private final List<String> lines;

  private TomlFile(Path directory, String text) {
    this.directory = directory;
    lines = text.lines().toList();
  }

  /** Every error, including one from a record's constructor, names the file and the key. */
  public static <T extends Record> T read(Path file, Class<T> type) {
    try {
      String text = readText(file);
      var reader = new TomlFile(file.toAbsolutePath().resolveSibling(""), text);
      Map<String, TomlValue> entries = normalizeKeys(parseText(text), "");
      reader.checkVersion(entries.remove(VERSION_KEY));
      return type.cast(reader.createRecord(entries, type, ""));
    } catch (NovaraException exception) {
      throw new NovaraException(file + ": " + exception.getMessage(), exception);
    }
  }

  private static String readText(Path file) {
    try (var input = Files.newInputStream(file)) {
      byte[] bytes = input.readNBytes(MAX_FILE_BYTES + 1);
      if (bytes.length > MAX_FILE_BYTES) {
        throw new NovaraException("the file exceeds the limit of " + MAX_FILE_BYTES + " bytes");
      }
      String text = StandardCharsets.UTF_8.newDecoder().decode(ByteBuffer.wrap(bytes)).toString();
      return text.replaceFirst("^\uFEFF", "");
    } catch (CharacterCodingException exception) {
      throw new NovaraException("the text is not UTF-8; save the file as UTF-8", exception);
    } catch (NoSuchFileException exception) {
      throw new NovaraException("no such file", exception);
    } catch (IOException exception) {
      throw IoErrors.createException("cannot read the file", exception);
    }
  }

  private static TomlTable parseText(String text) {
    TomlParseResult result = Toml.parse(text);
    if (result.hasErrors()) {
      TomlParseError error = result.errors().getFirst();
      throw new NovaraException(
          "line " + error.position().line() + ": not valid TOML: " + error.getMessage(), error);
    }
    return result;
  }

  private static Map<String, TomlValue> normalizeKeys(TomlTable table, String prefix) {
    Map<String, TomlValue> entries = new LinkedHashMap<>();
    for (String name : table.keySet()) {
      String key = name.toLowerCase(Locale.ROOT);
      if (entries.put(key, Objects.requireNonNull(table.entry(List.of(name))).value()) != null) {
        throw new NovaraException(
            "key " + prefix + key + " appears twice, in different letter case");
      }
    }
    return entries;
  }

  private void checkVersion(@Nullable TomlValue node) {
    if (node != null) {
      checkType(node.get() instanceof Long, node, VERSION_KEY, "an integer");
      if (node.getLong() != FORMAT_VERSION) {
        throw new NovaraException(
            "version %d is not supported; this build reads version %d"
                .formatted(node.getLong(), FORMAT_VERSION));
      }
    }
  }

  private Object createRecord(Map<String, TomlValue> entries, Class<?> type, String prefix) {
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
      TomlValue node = entries.get(key);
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

  private Object convertValue(TomlValue node, Type genericType, String key) {
    Object value = node.get();
    if (genericType instanceof ParameterizedType listType) {
      checkType(value instanceof TomlArray, node, key, "an array");
      Type elementType = listType.getActualTypeArguments()[0];
      List<Object> elements = new ArrayList<>();
      for (int index = 0; index < node.getArray().size(); index++) {
        TomlValue element = node.getArray().entry(index).value();
        elements.add(convertValue(element, elementType, key + "[" + index + "]"));
      }
      return List.copyOf(elements);
    }
    Class<?> type = (Class<?>) genericType;
    if (type.isRecord()) {
      checkType(value instanceof TomlTable, node, key, "a table");
      return createRecord(normalizeKeys(node.getTable(), key + "."), type, key + ".");
    }
    if (type == int.class || type == Integer.class) {
      long integer = convertInteger(node, key, "a 32-bit integer");
      checkType(integer == (int) integer, node, key, "a 32-bit integer");
      return (int) integer;
    }
    if (type == long.class || type == Long.class) {
      return convertInteger(node, key, "a 64-bit integer");
    }
    if (type == double.class || type == Double.class) {
      double number = value instanceof Number parsed ? parsed.doubleValue() : Double.NaN;
      checkType(Double.isFinite(number), node, key, "a finite number");
      return number;
    }
    if (type == boolean.class || type == Boolean.class) {
      checkType(value instanceof Boolean, node, key, "true or false");
      return value;
    }
    checkType(value instanceof String text && !text.isBlank(), node, key, "a non-empty string");
    return convertText(node.getString().strip(), type, key);
  }

  /** Also accepts a float that is exactly an integer, such as 5.0 or 1e6. */
  private long convertInteger(TomlValue node, String key, String expected) {
    if (node.get() instanceof Double number) {
      TomlPosition position = Objects.requireNonNull(node.position());
      String line = lines.get(position.line() - 1);
      var matcher =
          GROUPED_NUMBER.matcher(line.substring(line.offsetByCodePoints(0, position.column() - 1)));
      if (matcher.lookingAt()) {
        throw new NovaraException(
            "%s = %s is ambiguous; write %s or %d"
                .formatted(
                    key, matcher.group(), matcher.group().replace('.', '_'), number.longValue()));
      }
      checkType(number % 1 == 0 && Math.abs(number) < MAX_EXACT_DOUBLE, node, key, expected);
      return number.longValue();
    }
    checkType(node.get() instanceof Long, node, key, expected);
    return node.getLong();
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
    return type == Path.class
        ? directory.resolve(UserPaths.parsePath(key, text)).normalize()
        : text;
  }

  private static void checkType(boolean isValid, TomlValue node, String key, String expected) {
    if (!isValid) {
      String actual =
          switch (node.get()) {
            case TomlTable _ -> "a table";
            case TomlArray _ -> "an array";
            case String text -> "\"" + Toml.tomlEscape(text) + "\"";
            case Object other -> other.toString();
          };
      throw new NovaraException(key + " must be " + expected + ", but is " + actual);
    }
  }
}

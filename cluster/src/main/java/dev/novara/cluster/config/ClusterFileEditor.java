package dev.novara.cluster.config;

import com.fasterxml.jackson.databind.node.TextNode;
import dev.novara.cluster.command.EnumNames;
import dev.novara.protocol.ClusterConfig;
import dev.novara.protocol.IoErrors;
import dev.novara.protocol.NovaraException;
import dev.novara.protocol.runtime.AtomicFiles;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Changes single values of a cluster file, and keeps its comments and layout. */
public final class ClusterFileEditor {
  private static final Pattern TABLE_HEADER = Pattern.compile("\\s*\\[.*");

  private final Path file;
  private final List<String> lines;
  private boolean isChanged;

  public ClusterFileEditor(Path file) {
    this.file = file;
    try {
      lines = new ArrayList<>(Files.readAllLines(file));
    } catch (IOException exception) {
      throw IoErrors.createException("cannot read " + file, exception);
    }
  }

  /** Replaces a string or an integer in the table of {@code member}. */
  public void setValue(Member member, String key, Object value) {
    Pattern entry =
        Pattern.compile("(?i)(\\s*" + key + "\\s*=\\s*)(\"[^\"]*\"|'[^']*'|[^\\s#]+)(.*)");
    for (int index = findTable(member) + 1;
        index < lines.size() && !TABLE_HEADER.matcher(lines.get(index)).matches();
        index++) {
      Matcher matcher = entry.matcher(lines.get(index));
      if (matcher.matches()) {
        lines.set(index, matcher.group(1) + formatValue(value) + matcher.group(3));
        isChanged = true;
        return;
      }
    }
    throw new NovaraException(
        "%s has no line '%s = ...' in the table of %s".formatted(file, key, member.getName()));
  }

  /**
   * Appends a table. Its values are strings, numbers or lists of numbers, and an empty one is
   * omitted.
   */
  public void appendTable(Role role, List<Map.Entry<String, Object>> entries) {
    lines.addAll(List.of("", "[[" + EnumNames.toLowerCase(role) + "]]"));
    entries.stream()
        .filter(entry -> !List.of("", List.of()).contains(entry.getValue()))
        .forEach(entry -> lines.add(entry.getKey() + " = " + formatValue(entry.getValue())));
    isChanged = true;
  }

  /** Returns {@code path} as this file would name it. */
  public String formatPath(Path path) {
    Path directory = file.toAbsolutePath().normalize().resolveSibling("");
    return UserPaths.formatPath(path.startsWith(directory) ? directory.relativize(path) : path);
  }

  /** Returns the changed content, and refuses it if it is invalid or cannot be written. */
  public ClusterConfig validateChanges() {
    if (!isChanged) {
      return ClusterFile.read(file);
    }
    try {
      Path draft = Files.createTempFile(file.toAbsolutePath().resolveSibling(""), ".", ".tmp");
      try {
        return ClusterFile.read(Files.write(draft, lines));
      } catch (NovaraException exception) {
        throw new NovaraException(
            String.valueOf(exception.getMessage())
                .replace(draft.toString(), "after this change, " + file),
            exception);
      } finally {
        Files.delete(draft);
      }
    } catch (IOException exception) {
      throw IoErrors.createException("cannot change " + file, exception);
    }
  }

  /** Replaces the file atomically, with its permissions. */
  public void writeChanges() {
    try {
      if (isChanged) {
        AtomicFiles.replaceDurably(
            file.toRealPath(),
            draft ->
                Files.write(
                    Files.copy(
                        file,
                        draft,
                        StandardCopyOption.REPLACE_EXISTING,
                        StandardCopyOption.COPY_ATTRIBUTES),
                    lines));
      }
    } catch (IOException exception) {
      throw IoErrors.createException("cannot change " + file, exception);
    }
  }

  private int findTable(Member member) {
    String role = EnumNames.toLowerCase(member.role());
    Pattern header = Pattern.compile("(?i)\\s*\\[\\[\\s*" + role + "\\s*]]\\s*(#.*)?");
    for (int index = 0, count = 0; index < lines.size(); index++) {
      if (header.matcher(lines.get(index)).matches() && count++ == member.index()) {
        return index;
      }
    }
    throw new NovaraException(
        "%s must have a line [[%s]] for each such table".formatted(file, role));
  }

  /** A JSON string is also a TOML basic string. */
  private static String formatValue(Object value) {
    return (value instanceof String text ? new TextNode(text) : value).toString();
  }
}

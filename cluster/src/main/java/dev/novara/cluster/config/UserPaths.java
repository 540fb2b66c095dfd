package dev.novara.cluster.config;

import dev.novara.protocol.NovaraException;
import java.nio.file.InvalidPathException;
import java.nio.file.Path;
import java.util.regex.Pattern;

/** Converts the paths in files and arguments, and refuses those that would name a wrong file. */
public final class UserPaths {
  /** Several users read one cluster file, so each would expand these to another directory. */
  private static final Pattern SHELL_EXPANSION = Pattern.compile("^[~$]");

  /** In a TOML basic string, "data\new" holds a line feed. U+FFFD replaces an undecodable byte. */
  private static final Pattern INVALID_CHARACTER = Pattern.compile("[\\p{Cc}\\uFFFD]");

  private UserPaths() {}

  /** {@code name} is for error messages. */
  public static Path parsePath(String name, String text) {
    if (INVALID_CHARACTER.matcher(text).find()) {
      throw new NovaraException(name + " has a control character, or bytes that are not UTF-8");
    }
    if (SHELL_EXPANSION.matcher(text).find()) {
      throw new NovaraException(
          "%s is %s, but ~ and variables are not expanded; write the full path, or start with ./ for a literal name"
              .formatted(name, text));
    }
    try {
      return Path.of(text);
    } catch (InvalidPathException exception) {
      throw new NovaraException(name + " is not a valid path: " + exception.getReason(), exception);
    }
  }

  /** Returns text that {@link #parsePath} reads as {@code path}. */
  static String formatPath(Path path) {
    String text = path.toString();
    return SHELL_EXPANSION.matcher(text).find() ? "./" + text : text;
  }
}

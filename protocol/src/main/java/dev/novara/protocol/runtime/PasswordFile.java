package dev.novara.protocol.runtime;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;

import dev.novara.protocol.NovaraException;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.regex.Pattern;

/** Reads a firm's password, for the gateways and for that firm's client. */
public final class PasswordFile {
  private static final Pattern LEADING_UTF_8_MARKS = Pattern.compile("^(\\xEF\\xBB\\xBF)+");

  /** UTF-16 and UTF-32 have a zero byte in each ASCII character. */
  private static final Pattern WIDE_ENCODING = Pattern.compile("\\x00|^\\xFF\\xFE|^\\xFE\\xFF");

  private static final Pattern VISIBLE_CHARACTER =
      Pattern.compile("[\\p{L}\\p{N}\\p{P}\\p{S}&&[^\\uFFFD]]");

  private PasswordFile() {}

  /**
   * Returns one character for each byte of the password, without a byte-order mark or surrounding
   * white space. The result is empty if {@code file} has no visible character.
   *
   * @throws NovaraException if {@code file} is in UTF-16 or UTF-32
   */
  public static String readPassword(Path file) throws IOException {
    byte[] bytes = Files.readAllBytes(file);
    if (!VISIBLE_CHARACTER.matcher(new String(bytes, UTF_8)).find()) {
      return "";
    }
    String text = new String(bytes, ISO_8859_1);
    if (WIDE_ENCODING.matcher(text).find()) {
      throw new NovaraException(file + " is in UTF-16 or has a zero byte; save it as UTF-8");
    }
    return LEADING_UTF_8_MARKS.matcher(text).replaceFirst("").strip();
  }
}

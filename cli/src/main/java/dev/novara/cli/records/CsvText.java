package dev.novara.cli.records;

import java.util.HexFormat;
import java.util.regex.Pattern;

/** Writes a firm's text as a CSV cell that no spreadsheet evaluates and no terminal obeys. */
final class CsvText {
  private static final Pattern CONTROL_CHARACTER = Pattern.compile("\\p{Cc}");
  private static final Pattern FORMULA_START = Pattern.compile("'|\\h*[=+@-]");
  private static final Pattern SEPARATOR = Pattern.compile("[,;\"]");

  private CsvText() {}

  /** {@code text} is ISO 8859-1, which lacks the brackets, so different texts stay different. */
  static String formatCell(String text) {
    if (text.isEmpty()) {
      return text;
    }
    String cell =
        CONTROL_CHARACTER
            .matcher(text)
            .replaceAll(
                match -> "‹" + HexFormat.of().toHexDigits((byte) match.group().charAt(0)) + "›");
    if (FORMULA_START.matcher(cell).lookingAt()) {
      cell = "'" + cell;
    }
    return SEPARATOR.matcher(cell).find() ? '"' + cell.replace("\"", "\"\"") + '"' : cell;
  }
}

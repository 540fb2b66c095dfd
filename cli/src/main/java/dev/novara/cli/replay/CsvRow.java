package dev.novara.cli.replay;

import de.siegmar.fastcsv.reader.CsvCallbackHandler;
import de.siegmar.fastcsv.reader.CsvReader;
import de.siegmar.fastcsv.reader.FieldMismatchStrategy;
import de.siegmar.fastcsv.reader.RecordType;
import java.util.Arrays;
import java.util.Iterator;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * The current row of a CSV reader, reused for every row. Cells are stripped of white space, and
 * those beyond the last are empty. Rows without a non-empty cell are skipped.
 */
final class CsvRow extends CsvCallbackHandler<CsvRow> {
  static final String SYNTAX_ERROR =
      "a quoted cell must end with a closing quote, followed by a separator or a line end";

  private static final int INITIAL_LENGTH = 64;
  private static final int MAX_LONG_DIGITS = 19;

  private char[] text = new char[INITIAL_LENGTH];

  /** Cell i is the text from boundary i to boundary i + 1. */
  private int[] boundaries = new int[INITIAL_LENGTH];

  private int cellCount;
  private long lineNumber = 1;
  private int innerLineEndCount;

  /** Returns an iterator that loads each row of {@code content} into this object. */
  Iterator<CsvRow> readRows(String content, char separator) {
    return CsvReader.builder()
        .fieldSeparator(separator)
        // This option selects a slower parser.
        .trimWhitespacesAroundQuotes(content.indexOf('"') >= 0)
        .allowUnclosedQuote(false)
        .extraFieldStrategy(FieldMismatchStrategy.IGNORE)
        .missingFieldStrategy(FieldMismatchStrategy.IGNORE)
        .build(this, content)
        .iterator();
  }

  /** Returns the line, from 1, on which the row ends. */
  long getLastLineNumber() {
    return lineNumber + innerLineEndCount;
  }

  /** Returns the line, from 1, on which the row starts. */
  long getLineNumber() {
    return lineNumber;
  }

  @Override
  protected int getFieldCount() {
    return cellCount;
  }

  String getCell(int index) {
    return index < cellCount ? new String(text, boundaries[index], getLength(index)) : "";
  }

  List<String> getCells() {
    return IntStream.range(0, cellCount).mapToObj(this::getCell).toList();
  }

  int getLength(int index) {
    return index < cellCount ? boundaries[index + 1] - boundaries[index] : 0;
  }

  boolean isCellEqual(int index, char[] expected) {
    if (getLength(index) != expected.length) {
      return false;
    }
    return expected.length == 0
        || Arrays.equals(
            text, boundaries[index], boundaries[index + 1], expected, 0, expected.length);
  }

  /** Returns a negative number unless the cell has 1 to 19 digits alone, and fits in a long. */
  long parseDigits(int index) {
    int length = getLength(index);
    if (length == 0 || length > MAX_LONG_DIGITS) {
      return -1;
    }
    long value = 0;
    for (int offset = boundaries[index]; offset < boundaries[index + 1]; offset++) {
      int digit = text[offset] - '0';
      if (digit < 0 || digit > 9) {
        return -1;
      }
      // 19 digits are below 2^64, so an overflow ends in the sign bit.
      value = 10 * value + digit;
    }
    return value;
  }

  @Override
  protected void beginRecord(long startingLineNumber) {
    lineNumber = startingLineNumber;
    cellCount = 0;
    innerLineEndCount = 0;
  }

  @Override
  protected void addField(char[] buffer, int offset, int length, boolean isQuoted) {
    if (isQuoted) {
      innerLineEndCount += OrderChunk.countLineEnds(new String(buffer, offset, length));
    }
    int start = offset;
    int end = offset + length;
    while (start < end && isSpace(buffer[start])) {
      start++;
    }
    while (start < end && isSpace(buffer[end - 1])) {
      end--;
    }
    int boundary = boundaries[cellCount];
    if (boundary + length > text.length || cellCount + 1 == boundaries.length) {
      text = Arrays.copyOf(text, 2 * (boundary + length) + INITIAL_LENGTH);
      boundaries = Arrays.copyOf(boundaries, 2 * cellCount + INITIAL_LENGTH);
    }
    System.arraycopy(buffer, start, text, boundary, end - start);
    boundaries[++cellCount] = boundary + end - start;
  }

  @Override
  protected @Nullable CsvRow buildRecord() {
    return boundaries[cellCount] == 0 ? null : this;
  }

  @Override
  protected RecordType getRecordType() {
    return RecordType.DATA;
  }

  @Override
  protected void setComment(char[] buffer, int offset, int length) {}

  @Override
  protected void setEmpty() {}

  private static boolean isSpace(char character) {
    return character <= ' ' || (character > '~' && Character.isSpaceChar(character));
  }
}

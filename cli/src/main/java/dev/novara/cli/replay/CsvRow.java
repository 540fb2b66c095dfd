package dev.novara.cli.replay;

import de.siegmar.fastcsv.reader.CsvCallbackHandler;
import de.siegmar.fastcsv.reader.CsvParseException;
import de.siegmar.fastcsv.reader.CsvReader;
import de.siegmar.fastcsv.reader.FieldMismatchStrategy;
import de.siegmar.fastcsv.reader.RecordType;
import dev.novara.protocol.NovaraException;
import java.io.Reader;
import java.util.Arrays;
import java.util.Iterator;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * The current row of a CSV reader. Cells are stripped of white space, and those beyond the last are
 * empty. Rows without a non-empty cell are skipped.
 */
final class CsvRow extends CsvCallbackHandler<CsvRow> {
  private static final int MAX_LENGTH = 1 << 20;
  private static final int MAX_LONG_DIGITS = 19;

  private final Iterator<CsvRow> rows;

  /** Cell i is the text from boundary i to boundary i + 1. */
  private final char[] text = new char[MAX_LENGTH];

  private final int[] boundaries = new int[MAX_LENGTH + 2];
  private int cellCount;
  private long lineNumber = 1;

  CsvRow(Reader reader, char separator) {
    rows =
        CsvReader.builder()
            .fieldSeparator(separator)
            .trimWhitespacesAroundQuotes(true)
            .allowUnclosedQuote(false)
            .maxBufferSize(MAX_LENGTH)
            .extraFieldStrategy(FieldMismatchStrategy.IGNORE)
            .missingFieldStrategy(FieldMismatchStrategy.IGNORE)
            .build(this, reader)
            .iterator();
  }

  /** Loads the next row, or returns false at the end of the input. */
  boolean readNextRow() {
    try {
      return rows.hasNext() && rows.next() == this;
    } catch (CsvParseException exception) {
      if (exception.getCause() instanceof NovaraException cause) {
        throw cause;
      }
      throw new NovaraException(
          "a quoted cell must end with a closing quote, followed by a separator or a line end, and a cell has at most %d characters"
              .formatted(MAX_LENGTH),
          exception);
    }
  }

  /** Returns the line, from 1, on which the row starts. */
  long getLineNumber() {
    return lineNumber;
  }

  String getCell(int index) {
    return getLength(index) == 0 ? "" : new String(text, boundaries[index], getLength(index));
  }

  List<String> getCells() {
    return IntStream.range(0, cellCount).mapToObj(this::getCell).toList();
  }

  int getLength(int index) {
    return index < cellCount ? boundaries[index + 1] - boundaries[index] : 0;
  }

  boolean isCellEqual(int index, char[] expected) {
    return getLength(index) == expected.length
        && (expected.length == 0
            || Arrays.equals(
                text, boundaries[index], boundaries[index + 1], expected, 0, expected.length));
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

  boolean startsWithDigitOrSign(int index) {
    return getLength(index) > 0 && text[boundaries[index]] <= '9';
  }

  @Override
  protected int getFieldCount() {
    return cellCount;
  }

  @Override
  protected void beginRecord(long startingLineNumber) {
    lineNumber = startingLineNumber;
    cellCount = 0;
  }

  @Override
  protected void addField(char[] buffer, int offset, int length, boolean isQuoted) {
    int boundary = boundaries[cellCount];
    if (boundary + length + cellCount > MAX_LENGTH) {
      throw new NovaraException("a line has more than " + MAX_LENGTH + " characters");
    }
    int start = offset;
    int end = offset + length;
    while (start < end && isSpace(buffer[start])) {
      start++;
    }
    while (start < end && isSpace(buffer[end - 1])) {
      end--;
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

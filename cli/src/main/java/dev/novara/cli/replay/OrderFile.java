package dev.novara.cli.replay;

import static java.nio.charset.StandardCharsets.UTF_16;
import static java.nio.charset.StandardCharsets.UTF_8;

import de.siegmar.fastcsv.reader.CsvParseException;
import dev.novara.protocol.IoErrors;
import dev.novara.protocol.NovaraException;
import java.io.IOException;
import java.io.InputStream;
import java.io.InputStreamReader;
import java.io.PushbackInputStream;
import java.io.Reader;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Iterator;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * Reads an order file in one pass and in constant memory. Data row {@code n} is step {@code n}.
 *
 * <p>Chunks of whole lines are parsed in parallel, on the assumption that each starts a row. If one
 * ends within a quoted cell, its last row is parsed again together with the next chunk.
 */
final class OrderFile {
  static final int CHUNK_LENGTH = 1 << 16;

  private static final int MAX_ROW_LENGTH = 1 << 20;
  private static final char[] SEPARATORS = {',', ';', '\t', '|'};
  private static final Pattern LINE_END = Pattern.compile("\r\n|\r|\n");

  private final Reader reader;
  private final StepFile steps;
  private final char separator;
  private final OrderHeader header;

  // The reading thread's state: characters that are in no chunk yet.
  private final char[] buffer = new char[MAX_ROW_LENGTH];
  private int bufferLength;

  // The consumer's state: the text of a row that has not ended, and the count of lines before it.
  private String openRow;
  private long lineCount;

  private OrderFile(Reader reader, StepFile steps) throws IOException {
    this.reader = reader;
    this.steps = steps;
    String text = readChunk().replaceFirst("^\uFEFF", "");
    separator = findSeparator(text);
    var row = new CsvRow();
    header = new OrderHeader(readHeaderCells(row, text, separator));
    lineCount = row.getLastLineNumber();
    openRow = skipLines(text, lineCount);
  }

  /** Appends every row of {@code path}, which may be a pipe, and returns the header. */
  static OrderHeader readSteps(Path path, StepFile steps) {
    try (InputStream input = Files.newInputStream(path)) {
      var file = new OrderFile(openReader(input), steps);
      file.readRows();
      steps.markComplete();
      return file.header;
    } catch (IOException exception) {
      throw IoErrors.createException(path.toString(), exception);
    } catch (NovaraException exception) {
      throw new NovaraException(path + ": " + exception.getMessage(), exception);
    }
  }

  private void readRows() throws IOException {
    var executor = new OrderedExecutor<OrderChunk>(chunk -> appendChunk(chunk, false));
    try {
      for (String next = readChunk(); !next.isEmpty(); next = readChunk()) {
        String text = next;
        executor.submitTask(() -> OrderChunk.parseRows(text, separator, header));
      }
    } finally {
      executor.waitUntilConsumed();
    }
    appendChunk(OrderChunk.parseRows("", separator, header), true);
  }

  private void appendChunk(OrderChunk assumedChunk, boolean isLast) {
    OrderChunk chunk =
        openRow.isEmpty()
            ? assumedChunk
            : OrderChunk.parseRows(openRow + assumedChunk.text(), separator, header);
    long row = steps.getStepCount() + 1;
    if (chunk.firstStep() != 0 && chunk.firstStep() != row) {
      throw new NovaraException(
          "row " + row + ": " + ExportRowParser.describeGap(chunk.firstStep(), row));
    }
    steps.appendSteps(chunk.steps());
    lineCount += chunk.lineCount();
    OrderChunk.Failure failure = chunk.failure();
    openRow = failure == null ? "" : skipLines(chunk.text(), chunk.lineCount());
    if (failure != null
        && (isLast || !failure.isSyntaxError() || openRow.length() > MAX_ROW_LENGTH)) {
      throw new NovaraException(
          "row %d (line %d): %s"
              .formatted(steps.getStepCount() + 1, lineCount + 1, failure.message()));
    }
  }

  /** Returns whole lines, or the empty string at the end of the file. */
  private String readChunk() throws IOException {
    while (true) {
      int readCount =
          reader.read(buffer, bufferLength, Math.min(CHUNK_LENGTH, buffer.length - bufferLength));
      bufferLength += Math.max(readCount, 0);
      int end = readCount < 0 ? bufferLength : bufferLength < CHUNK_LENGTH ? 0 : findLastLineEnd();
      if (end > 0 || readCount < 0) {
        var text = new String(buffer, 0, end);
        bufferLength -= end;
        System.arraycopy(buffer, end, buffer, 0, bufferLength);
        return text;
      }
      if (bufferLength == buffer.length) {
        throw new NovaraException("a line has more than " + MAX_ROW_LENGTH + " characters");
      }
    }
  }

  /** A carriage return at the end of the buffer may be half of a line end. */
  private int findLastLineEnd() {
    int end = bufferLength;
    while (end > 0 && buffer[end - 1] != '\n' && (buffer[end - 1] != '\r' || end == bufferLength)) {
      end--;
    }
    return end;
  }

  /** Both byte-order marks of UTF-16 start with a byte that UTF-8 never has. */
  private static Reader openReader(InputStream input) throws IOException {
    var bytes = new PushbackInputStream(input);
    int firstByte = bytes.read();
    if (firstByte >= 0) {
      bytes.unread(firstByte);
    }
    return new InputStreamReader(bytes, firstByte >= 0xFE ? UTF_16 : UTF_8);
  }

  /** Returns the separator with which the header has a firm column, or else a comma. */
  private static char findSeparator(String text) {
    for (char separator : SEPARATORS) {
      try {
        if (readHeaderCells(new CsvRow(), text, separator).stream()
            .anyMatch(name -> OrderHeader.findColumn(name) == OrderColumn.FIRM)) {
          return separator;
        }
      } catch (NovaraException _) {
        // A quoted header is a syntax error with every separator but its own.
      }
    }
    return SEPARATORS[0];
  }

  private static List<String> readHeaderCells(CsvRow row, String text, char separator) {
    try {
      Iterator<CsvRow> rows = row.readRows(text, separator);
      if (!rows.hasNext()) {
        throw new NovaraException("the file is empty");
      }
      return rows.next().getCells();
    } catch (CsvParseException exception) {
      throw new NovaraException("the header: " + CsvRow.SYNTAX_ERROR, exception);
    }
  }

  private static String skipLines(String text, long count) {
    Matcher matcher = LINE_END.matcher(text);
    for (long line = 0; line < count; line++) {
      if (!matcher.find()) {
        return "";
      }
    }
    return count == 0 ? text : text.substring(matcher.end());
  }
}

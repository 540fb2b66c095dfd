package dev.novara.cli.replay;

import static java.nio.charset.StandardCharsets.UTF_16;
import static java.nio.charset.StandardCharsets.UTF_8;

import dev.novara.protocol.IoErrors;
import dev.novara.protocol.NovaraException;
import dev.novara.protocol.StepBatch;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStream;
import java.io.InputStreamReader;
import java.io.PushbackInputStream;
import java.io.StringReader;
import java.io.UncheckedIOException;
import java.nio.CharBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Objects;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Reads an order file in one pass and in constant memory. Data row {@code n} is step {@code n}. */
final class OrderFile {
  private static final int HEADER_SEARCH_LENGTH = 1 << 16;
  private static final char[] SEPARATORS = {',', ';', '\t', '|'};

  private final CsvRow row;
  private final OrderHeader header;
  private final OrderCells cells;
  private long rowNumber = 1;
  private long firstShortRowNumber;

  /** The position and the value of the first number that its row does not use. */
  private @Nullable String firstUnreadNumber;

  /** The position and the cells of the first such number that a thousands separator explains. */
  private @Nullable String firstSplitNumber;

  /**
   * Whether the file can have a split number: it has commas, and fills no unused cell but with 0.
   */
  private boolean mayHaveSplitNumber;

  private OrderFile(BufferedReader reader) throws IOException {
    char separator = findSeparator(reader);
    mayHaveSplitNumber = separator == ',';
    row = new CsvRow(reader, separator);
    header = new OrderHeader(readHeaderCells(row));
    cells = new OrderCells(header, row);
  }

  /** Appends every row of {@code path}, which may be a pipe, and returns the header. */
  static OrderHeader readSteps(Path path, StepFile steps) {
    try (InputStream input = Files.newInputStream(path)) {
      var file = new OrderFile(openReader(input));
      file.readRows(steps);
      return file.header;
    } catch (IOException exception) {
      throw IoErrors.createException(path.toString(), exception);
    } catch (UncheckedIOException exception) {
      throw IoErrors.createException(path.toString(), Objects.requireNonNull(exception.getCause()));
    } catch (NovaraException exception) {
      throw new NovaraException(path + ": " + exception.getMessage(), exception);
    }
  }

  private void readRows(StepFile steps) {
    Consumer<StepBatch> parser =
        header.isExport()
            ? new ExportRowParser(cells)::addStep
            : new OrderRowParser(cells, false)::addStep;
    var page = new StepBatch(StepFile.PAGE_STEP_COUNT);
    for (; parseNextRow(parser, page); rowNumber++) {
      if (!header.isExport()) {
        checkForShiftedCells();
      }
      if (page.getCount() == StepFile.PAGE_STEP_COUNT) {
        steps.appendPage(page);
        page.setCount(0);
      }
    }
    if (mayHaveSplitNumber && firstSplitNumber != null) {
      throw new NovaraException(
          firstSplitNumber
              + ", since a cell that this row does not use has a number; remove the thousands separator, or empty that cell");
    }
    steps.appendPage(page);
  }

  private boolean parseNextRow(Consumer<StepBatch> parser, StepBatch page) {
    try {
      if (!row.readNextRow()) {
        return false;
      }
      header.checkCellCount(row);
      parser.accept(page);
      return true;
    } catch (NovaraException exception) {
      throw new NovaraException(formatPosition() + exception.getMessage(), exception);
    }
  }

  /**
   * In a file whose rows omit cells, a row's cell count does not reveal an extra or a missing
   * separator. A number in a cell that takes none does.
   */
  private void checkForShiftedCells() {
    if (firstShortRowNumber == 0 && row.getFieldCount() < header.getColumnCount()) {
      firstShortRowNumber = rowNumber;
    }
    int index = firstUnreadNumber == null || mayHaveSplitNumber ? cells.findUnreadNumber() : -1;
    if (index >= 0 && firstUnreadNumber == null) {
      firstUnreadNumber =
          formatPosition() + "cell %d is %s".formatted(index + 1, row.getCell(index));
    }
    if (index >= 0 && !cells.isZero(index)) {
      recordSplitNumber(cells.findSplitNumber(index));
    }
    if (firstShortRowNumber != 0 && firstUnreadNumber != null) {
      throw new NovaraException(
          "%s, but this row uses no number there, and row %d is shorter than the header, so the cells may be shifted; remove thousands separators, and give every row all %d cells"
              .formatted(firstUnreadNumber, firstShortRowNumber, header.getColumnCount()));
    }
  }

  /** A row with a thousands separator that omits its last cell has the header's cell count. */
  private void recordSplitNumber(int index) {
    mayHaveSplitNumber &= index >= 0;
    if (index >= 0 && firstSplitNumber == null) {
      firstSplitNumber =
          formatPosition()
              + "cells %d and %d can be the one number %s"
                  .formatted(index + 1, index + 2, cells.joinCells(index));
    }
  }

  private String formatPosition() {
    return "row %d (line %d): ".formatted(rowNumber, row.getLineNumber());
  }

  /** Both byte-order marks of UTF-16 start with a byte that UTF-8 never has. */
  private static BufferedReader openReader(InputStream input) throws IOException {
    var bytes = new PushbackInputStream(input);
    int firstByte = bytes.read();
    if (firstByte >= 0) {
      bytes.unread(firstByte);
    }
    var reader =
        new BufferedReader(new InputStreamReader(bytes, firstByte >= 0xFE ? UTF_16 : UTF_8));
    reader.mark(1);
    if (reader.read() != '\uFEFF') {
      reader.reset();
    }
    return reader;
  }

  /** Returns the separator with which the header has a firm column, or else a comma. */
  private static char findSeparator(BufferedReader reader) throws IOException {
    var start = CharBuffer.allocate(HEADER_SEARCH_LENGTH);
    reader.mark(HEADER_SEARCH_LENGTH + 1);
    for (int count = 0; count >= 0 && start.hasRemaining(); ) {
      count = reader.read(start);
    }
    reader.reset();
    String text = start.flip().toString();
    for (char separator : SEPARATORS) {
      try {
        if (readHeaderCells(new CsvRow(new StringReader(text), separator)).stream()
            .anyMatch(name -> OrderHeader.findColumn(name) == OrderColumn.FIRM)) {
          return separator;
        }
      } catch (NovaraException _) {
        // A quoted header is a syntax error with every separator but its own.
      }
    }
    return SEPARATORS[0];
  }

  private static List<String> readHeaderCells(CsvRow row) {
    try {
      if (row.readNextRow()) {
        return row.getCells();
      }
    } catch (NovaraException exception) {
      throw new NovaraException("the header: " + exception.getMessage(), exception);
    }
    throw new NovaraException("the file is empty");
  }
}

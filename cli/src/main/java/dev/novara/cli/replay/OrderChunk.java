package dev.novara.cli.replay;

import de.siegmar.fastcsv.reader.CsvParseException;
import dev.novara.protocol.NovaraException;
import dev.novara.protocol.StepBatch;
import java.util.Iterator;
import java.util.Objects;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;

/**
 * The result of parsing some lines of an order file, up to the first failure.
 *
 * @param firstStep the step number in the first row of an export, or else 0
 * @param lineCount the lines before the row that failed, or else all lines
 */
record OrderChunk(
    String text, StepBatch steps, long firstStep, long lineCount, @Nullable Failure failure) {
  /** No valid row is shorter than "0,cancel,1,1". */
  private static final int MIN_ROW_LENGTH = 12;

  /** A syntax error may be a quoted cell that continues in the next chunk. */
  record Failure(String message, boolean isSyntaxError) {}

  static OrderChunk parseRows(String text, char separator, OrderHeader header) {
    var steps = new StepBatch(text.length() / MIN_ROW_LENGTH + 1);
    var exportParser = header.isExport() ? new ExportRowParser(header) : null;
    BiConsumer<CsvRow, StepBatch> parser =
        exportParser != null ? exportParser::addStep : new OrderRowParser(header)::addStep;
    var row = new CsvRow();
    Failure failure = null;
    try {
      for (Iterator<CsvRow> rows = row.readRows(text, separator); rows.hasNext(); ) {
        header.checkCellCount(rows.next());
        parser.accept(row, steps);
      }
    } catch (CsvParseException exception) {
      failure = new Failure(CsvRow.SYNTAX_ERROR, true);
    } catch (NovaraException exception) {
      failure = new Failure(Objects.requireNonNull(exception.getMessage()), false);
    }
    long firstStep = exportParser != null ? exportParser.getFirstStep() : 0;
    long lineCount = failure == null ? countLineEnds(text) : row.getLineNumber() - 1;
    return new OrderChunk(text, steps, firstStep, lineCount, failure);
  }

  static int countLineEnds(String text) {
    int count = 0;
    for (int index = text.indexOf('\n'); index >= 0; index = text.indexOf('\n', index + 1)) {
      count++;
    }
    for (int index = text.indexOf('\r'); index >= 0; index = text.indexOf('\r', index + 1)) {
      count += text.startsWith("\n", index + 1) ? 0 : 1;
    }
    return count;
  }
}

package dev.novara.cli.replay;

import static dev.novara.cli.replay.OrderColumn.CLIENT_ORDER_ID;
import static dev.novara.cli.replay.OrderColumn.FIRM;
import static dev.novara.cli.replay.OrderColumn.TYPE;

import dev.novara.protocol.NovaraException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** The header row of an order file: the index of each column. */
@SuppressWarnings("EnumOrdinal") // The ordinals only index an array of this object.
final class OrderHeader {
  /** The index of a column that the file lacks. Its cells are empty. */
  private static final int ABSENT = Integer.MAX_VALUE;

  private static final Pattern WORD_SEPARATORS = Pattern.compile("(?<=\\p{L})[\\h_-]+(?=\\p{L})");
  private static final int MAX_QUOTED_LENGTH = 40;

  private final int[] indexes = new int[OrderColumn.values().length];
  private final List<String> unknownColumns = new ArrayList<>();
  private final int columnCount;
  private final boolean isExport;

  OrderHeader(List<String> names) {
    Arrays.fill(indexes, ABSENT);
    columnCount = names.size();
    isExport =
        names.stream()
            .map(OrderHeader::findColumn)
            .toList()
            .containsAll(List.of(OrderColumn.STEP, OrderColumn.EPOCH));
    for (int index = 0; index < columnCount; index++) {
      String name = names.get(index);
      OrderColumn column = findColumn(name);
      if (column != null && (isExport || !column.isExportOnly())) {
        if (getIndex(column) != ABSENT) {
          throw new NovaraException("the header has two columns named " + column);
        }
        indexes[column.ordinal()] = index;
      } else if (!name.isEmpty()) {
        unknownColumns.add(quoteValue(name));
      }
    }
    if (isExport && getIndex(OrderColumn.RESULT) == ABSENT) {
      throw new NovaraException(
          "an export needs its column named result, which alone shows book_full; remove the step column to replay these rows on an empty book");
    }
    for (OrderColumn column : List.of(FIRM, TYPE, CLIENT_ORDER_ID)) {
      if (getIndex(column) == ABSENT) {
        throw new NovaraException(
            "the first row must be a header with a column named %s, but is %s"
                .formatted(column, quoteValue(String.join(",", names))));
      }
    }
  }

  static @Nullable OrderColumn findColumn(String name) {
    String normalizedName = normalizeName(name);
    return Arrays.stream(OrderColumn.values())
        .filter(column -> normalizeName(column.name()).equals(normalizedName))
        .findFirst()
        .orElse(null);
  }

  /** Makes "Post Only", "post-only" and "postOnly" equal to "post_only". */
  static String normalizeName(String name) {
    return WORD_SEPARATORS.matcher(name).replaceAll("").toLowerCase(Locale.ROOT);
  }

  boolean isExport() {
    return isExport;
  }

  int getColumnCount() {
    return columnCount;
  }

  int getIndex(OrderColumn column) {
    return indexes[column.ordinal()];
  }

  /** Returns the quoted names of the columns that are not read. */
  List<String> getUnknownColumns() {
    return unknownColumns;
  }

  /** An extra cell is an error even if it is empty: a separator in 1,500 shifts the later cells. */
  void checkCellCount(CsvRow row) {
    if (row.getFieldCount() > columnCount) {
      throw new NovaraException(
          "it has %d cells, but the header has %d; remove thousands separators and extra separators"
              .formatted(row.getFieldCount(), columnCount));
    }
  }

  NovaraException createValueException(CsvRow row, OrderColumn column, String expected) {
    if (getIndex(column) == ABSENT) {
      return new NovaraException("its type needs a column named " + column + " in the header");
    }
    String cell = row.getCell(getIndex(column));
    return new NovaraException(
        "%s must be %s, but is %s"
            .formatted(column, expected, cell.isEmpty() ? "empty" : quoteValue(cell)));
  }

  /** Returns the start of {@code value} in quotes, on one line. */
  private static String quoteValue(String value) {
    String start =
        value.length() > MAX_QUOTED_LENGTH ? value.substring(0, MAX_QUOTED_LENGTH) + "..." : value;
    return "'" + start.replaceAll("\\p{Cc}", "?") + "'";
  }
}

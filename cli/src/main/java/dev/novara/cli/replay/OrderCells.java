package dev.novara.cli.replay;

import dev.novara.protocol.NovaraException;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.util.Arrays;
import java.util.regex.Pattern;

/** Reads the cells of an order file's current row by column. */
final class OrderCells {
  /** A data frame saves a column with empty cells as decimals. 15 digits are exact in a double. */
  private static final Pattern INTEGER = Pattern.compile("[+-]?(?:[0-9]{1,100}|[0-9]{1,15}\\.00?)");

  private static final Pattern ZERO = Pattern.compile("0(?:\\.00?)?");
  private static final Pattern SPLIT_NUMBER =
      Pattern.compile("[+-]?[1-9][0-9]{0,2},[0-9]{3}(?:\\.[0-9]+)?");

  private final OrderHeader header;
  private final CsvRow row;

  /** The cells that were read as integers since {@link #findUnreadNumber} last ran. */
  private final boolean[] isReadAsInteger;

  OrderCells(OrderHeader header, CsvRow row) {
    this.header = header;
    this.row = row;
    isReadAsInteger = new boolean[header.getColumnCount()];
  }

  String getCell(OrderColumn column) {
    return row.getCell(header.getIndex(column));
  }

  boolean isCellEqual(OrderColumn column, char[] expected) {
    return row.isCellEqual(header.getIndex(column), expected);
  }

  long parseBoundedInteger(OrderColumn column, long minimum, long maximum) {
    long value = parseInteger(column);
    if (value < minimum || value > maximum) {
      throw createValueException(column, "from " + minimum + " to " + maximum);
    }
    return value;
  }

  /** Returns 0, which the book rejects, unless the value is from 1 to {@code maximum}. */
  long parsePositiveOrZero(OrderColumn column, long maximum) {
    long value = parseInteger(column);
    return value > 0 && value <= maximum ? value : 0;
  }

  /**
   * Returns the index of a number that was not read as an integer, or -1. Call it once for each
   * row, after parsing. A valid type shows that the cells up to it are not shifted.
   */
  int findUnreadNumber() {
    int index = header.getIndex(OrderColumn.TYPE) + 1;
    while (index < row.getFieldCount()
        && (isReadAsInteger[index] || !(isInteger(index) || endsSplitDecimal(index)))) {
      index++;
    }
    Arrays.fill(isReadAsInteger, false);
    return index < row.getFieldCount() ? index : -1;
  }

  /**
   * Returns the index of the first of two cells that can be one number with a thousands separator,
   * or -1. Only numbers are between them and {@code unreadIndex}, which the separator would shift.
   */
  int findSplitNumber(int unreadIndex) {
    int splitIndex = -1;
    for (int index = unreadIndex - 1; index >= 0 && isInteger(index); index--) {
      if (SPLIT_NUMBER.matcher(joinCells(index)).matches()) {
        splitIndex = index;
      }
    }
    return splitIndex;
  }

  boolean isZero(int index) {
    return ZERO.matcher(row.getCell(index)).matches();
  }

  /** Returns the cell at {@code index} and the next one, with a comma between them. */
  String joinCells(int index) {
    return row.getCell(index) + "," + row.getCell(index + 1);
  }

  NovaraException createValueException(OrderColumn column, String expected) {
    return header.createValueException(row, column, expected);
  }

  /** Returns {@link Long#MIN_VALUE} for an integer that does not fit in a long. */
  long parseInteger(OrderColumn column) {
    int index = header.getIndex(column);
    long value = row.parseDigits(index);
    if (value < 0) {
      if (!isInteger(index)) {
        throw createValueException(column, "an integer in plain digits");
      }
      BigInteger integer = new BigDecimal(row.getCell(index)).toBigInteger();
      value = integer.bitLength() < Long.SIZE ? integer.longValue() : Long.MIN_VALUE;
    }
    isReadAsInteger[index] = true;
    return value;
  }

  /** A decimal in an unknown column is ordinary, so only those in the known ones count. */
  private boolean endsSplitDecimal(int index) {
    return row.startsWithDigitOrSign(index)
        && Arrays.stream(OrderColumn.values()).anyMatch(column -> header.getIndex(column) == index)
        && SPLIT_NUMBER.matcher(joinCells(index - 1)).matches();
  }

  private boolean isInteger(int index) {
    return row.startsWithDigitOrSign(index) && INTEGER.matcher(row.getCell(index)).matches();
  }
}

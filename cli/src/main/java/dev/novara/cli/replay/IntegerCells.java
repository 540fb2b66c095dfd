package dev.novara.cli.replay;

import java.math.BigDecimal;
import java.math.BigInteger;
import java.util.regex.Pattern;

/** Reads the integer cells of an order file's rows. */
final class IntegerCells {
  /** A data frame saves a column with empty cells as decimals. 15 digits are exact in a double. */
  private static final Pattern INTEGER = Pattern.compile("[+-]?(?:[0-9]{1,100}|[0-9]{1,15}\\.00?)");

  private final OrderHeader header;

  IntegerCells(OrderHeader header) {
    this.header = header;
  }

  long parseBoundedInteger(CsvRow row, OrderColumn column, long minimum, long maximum) {
    long value = parseInteger(row, column);
    if (value < minimum || value > maximum) {
      throw header.createValueException(row, column, "from " + minimum + " to " + maximum);
    }
    return value;
  }

  /** Returns 0, which the book rejects, unless the value is from 1 to {@code maximum}. */
  long parsePositiveOrZero(CsvRow row, OrderColumn column, long maximum) {
    long value = parseInteger(row, column);
    return value > 0 && value <= maximum ? value : 0;
  }

  /** Returns {@link Long#MIN_VALUE} for an integer that does not fit in a long. */
  private long parseInteger(CsvRow row, OrderColumn column) {
    long value = row.parseDigits(header.getIndex(column));
    if (value >= 0) {
      return value;
    }
    String cell = row.getCell(header.getIndex(column));
    if (!INTEGER.matcher(cell).matches()) {
      throw header.createValueException(row, column, "an integer in plain digits");
    }
    BigInteger integer = new BigDecimal(cell).toBigInteger();
    return integer.bitLength() < Long.SIZE ? integer.longValue() : Long.MIN_VALUE;
  }
}

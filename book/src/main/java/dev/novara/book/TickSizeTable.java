package dev.novara.book;

import dev.novara.protocol.Limits;
import dev.novara.protocol.NovaraException;
import dev.novara.protocol.TickSizeCodes;
import dev.novara.protocol.feed.TickSizeHistory;
import java.io.DataInput;
import java.io.DataOutput;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;

/**
 * The changes of the tick size, with the orders that rested at each. It changes no result. Only the
 * book's thread uses it, and it allocates only for a change.
 */
final class TickSizeTable {
  private static final int NO_FIRM = -1;

  /**
   * With {@link #NO_FIRM}, {@code value} is the code of a new size. Otherwise it is the last
   * applied id of a firm that had resting orders at that change, or 0 for a later reset of its ids.
   */
  private record Row(long step, int firm, long value) {}

  private final List<Row> rows = new ArrayList<>();
  private int committedCount;

  void addSize(long step, long sizeCode) {
    rows.add(new Row(step, NO_FIRM, sizeCode));
  }

  /** Call it after {@link #addSize}. */
  void addRestingOrders(long step, int firm, long lastOrderId) {
    rows.add(new Row(step, firm, lastOrderId));
  }

  /** Only the first reset after a change with resting orders needs a row. */
  void addReset(long step, int firm) {
    int index = rows.size() - 1;
    while (index >= 0 && rows.get(index).firm != firm) {
      index--;
    }
    if (index >= 0 && rows.get(index).value != 0) {
      rows.add(new Row(step, firm, 0));
    }
  }

  List<TickSizeHistory.Entry> listEntries(int firm) {
    List<TickSizeHistory.Entry> entries = new ArrayList<>();
    for (Row row : rows) {
      if (row.firm == NO_FIRM || (row.firm == firm && row.value == 0)) {
        entries.add(new TickSizeHistory.Entry(row.step, row.value, 0));
      } else if (row.firm == firm) {
        long sizeCode = entries.removeLast().sizeCode();
        entries.add(new TickSizeHistory.Entry(row.step, sizeCode, row.value));
      }
    }
    return entries;
  }

  void commit() {
    committedCount = rows.size();
  }

  void rollback() {
    while (rows.size() > committedCount) {
      rows.removeLast();
    }
  }

  void reset() {
    rows.clear();
    committedCount = 0;
  }

  /** Returns 0 without a row. */
  long computeHash() {
    long hash = 0;
    for (int index = 0; index < rows.size(); index++) {
      Row row = rows.get(index);
      hash = (hash + row.step * Limits.MAX_FIRMS + row.firm) * 0x9E3779B97F4A7C15L + row.value;
    }
    return hash;
  }

  /** Writes the int count of rows, and the long step, int firm and long value of each. */
  void writeRows(DataOutput output) throws IOException {
    output.writeInt(rows.size());
    for (Row row : rows) {
      output.writeLong(row.step);
      output.writeInt(row.firm);
      output.writeLong(row.value);
    }
  }

  void readRows(DataInput input) throws IOException {
    for (int count = input.readInt(); count > 0; count--) {
      var row = new Row(input.readLong(), input.readInt(), input.readLong());
      boolean isValid =
          row.firm == NO_FIRM
              ? TickSizeCodes.isValidCode(row.value)
              : !rows.isEmpty() && row.firm >= 0 && row.firm < Limits.MAX_FIRMS;
      if (!isValid) {
        throw new NovaraException("invalid book snapshot: the tick sizes have " + row);
      }
      rows.add(row);
    }
  }
}

package dev.novara.cli.replay;

import java.util.Map;

/** Converts a column's keywords to codes. It caches their spellings, so a row allocates nothing. */
final class KeywordColumn {
  static final int UNKNOWN = -1;

  private static final int MAX_SPELLING_COUNT = 32;

  private final OrderCells cells;
  private final OrderColumn column;
  private final Map<String, Integer> codesByName;
  private final String expected;
  private final char[][] spellings = new char[MAX_SPELLING_COUNT][];
  private final int[] codes = new int[MAX_SPELLING_COUNT];
  private int spellingCount;

  /**
   * @param codesByName has the keys that {@link OrderHeader#normalizeName} returns
   * @param expected describes the keywords in an error message
   */
  KeywordColumn(
      OrderCells cells, OrderColumn column, Map<String, Integer> codesByName, String expected) {
    this.cells = cells;
    this.column = column;
    this.codesByName = codesByName;
    this.expected = expected;
  }

  int parseCode() {
    int code = findCode();
    if (code == UNKNOWN) {
      throw cells.createValueException(column, expected);
    }
    return code;
  }

  /** Returns {@link #UNKNOWN} if the cell is no keyword. */
  int findCode() {
    for (int entry = 0; entry < spellingCount; entry++) {
      if (cells.isCellEqual(column, spellings[entry])) {
        return codes[entry];
      }
    }
    String cell = cells.getCell(column);
    int code = codesByName.getOrDefault(OrderHeader.normalizeName(cell), UNKNOWN);
    if (spellingCount < MAX_SPELLING_COUNT) {
      spellings[spellingCount] = cell.toCharArray();
      codes[spellingCount++] = code;
    }
    return code;
  }
}

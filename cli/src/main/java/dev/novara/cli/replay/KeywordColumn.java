package dev.novara.cli.replay;

import java.util.Map;

/** Converts a column's keywords to codes. It caches their spellings, so a row allocates nothing. */
final class KeywordColumn {
  private static final int MAX_SPELLING_COUNT = 32;

  private final OrderHeader header;
  private final OrderColumn column;
  private final int index;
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
      OrderHeader header, OrderColumn column, Map<String, Integer> codesByName, String expected) {
    this.header = header;
    this.column = column;
    this.codesByName = codesByName;
    this.expected = expected;
    index = header.getIndex(column);
  }

  int parseCode(CsvRow row) {
    for (int entry = 0; entry < spellingCount; entry++) {
      if (row.isCellEqual(index, spellings[entry])) {
        return codes[entry];
      }
    }
    String cell = row.getCell(index);
    Integer code = codesByName.get(OrderHeader.normalizeName(cell));
    if (code == null) {
      throw header.createValueException(row, column, expected);
    }
    if (spellingCount < MAX_SPELLING_COUNT) {
      spellings[spellingCount] = cell.toCharArray();
      codes[spellingCount++] = code;
    }
    return code;
  }
}

package dev.novara.cli.replay;

import dev.novara.cluster.command.EnumNames;

/** The columns of an order file. */
enum OrderColumn {
  FIRM,
  TYPE,
  CLIENT_ORDER_ID,
  SIDE,
  PRICE,
  QUANTITY,
  TARGET_ORDER_ID,
  SELF_TRADE_PREVENTION,
  POST_ONLY,
  KEEP_QUANTITY,
  STEP,
  EPOCH,
  TIME,
  RESULT,
  REMOVED,
  TRADED,
  RESTING,
  DAY;

  /** Returns true for a column that has no meaning in other files than those of {@code export}. */
  boolean isExportOnly() {
    return compareTo(STEP) >= 0;
  }

  /** Returns the name in the header row. */
  @Override
  public String toString() {
    return EnumNames.toLowerCase(this);
  }
}

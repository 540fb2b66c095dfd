package dev.novara.cli.replay;

/**
 * Chooses the next row of a replay, in which row N must become step N. Rows are numbered from 1.
 *
 * <p>With {@code sendsBeforeFinality}, a row waits only for the first response to the row before.
 * After a BUSY or a revocation, which are the signs of a failover, every open result is resolved
 * first, and the replay continues after the last final row. A row can still reach the next epoch
 * before any such sign, and overtake revoked rows. Without it, that is impossible.
 */
final class RowCursor {
  static final long NO_ROW = 0;

  private final boolean sendsBeforeFinality;
  private long sentRow;
  private long finalRow;
  private int unresolvedCount;
  private boolean isUnanswered;
  private boolean isDraining;
  private boolean isReordered;

  RowCursor(boolean sendsBeforeFinality) {
    this.sendsBeforeFinality = sendsBeforeFinality;
  }

  /** Returns the row to send now, which may be beyond the last, or {@link #NO_ROW}. */
  long getNextRow() {
    if (unresolvedCount == 0) {
      return finalRow + 1;
    }
    return sendsBeforeFinality && !isUnanswered && !isDraining ? sentRow + 1 : NO_ROW;
  }

  long getFinalRow() {
    return finalRow;
  }

  /** Returns true if every row that was sent is final, revoked or BUSY. */
  boolean isSettled() {
    return unresolvedCount == 0;
  }

  /** Returns whether a row was applied as another step than its own. The replay is then invalid. */
  boolean isReordered() {
    return isReordered;
  }

  /** Records that the row of {@link #getNextRow} is enqueued. */
  void onSent() {
    sentRow = getNextRow();
    unresolvedCount++;
    isUnanswered = true;
    isDraining = false;
  }

  void onBusy() {
    isUnanswered = false;
    onRevoked();
  }

  void onApplied(long step) {
    isUnanswered = false;
    isReordered |= step != sentRow;
  }

  void onFinal() {
    unresolvedCount--;
    finalRow++;
  }

  void onRevoked() {
    unresolvedCount--;
    isDraining = true;
  }
}

package dev.novara.book;

import static dev.novara.book.BookMemory.UNDO_END;
import static dev.novara.book.BookMemory.UNDO_START;
import static dev.novara.book.BookMemory.getReference;
import static dev.novara.book.BookMemory.putReference;
import static org.agrona.UnsafeApi.getLong;
import static org.agrona.UnsafeApi.putLong;

/**
 * The changes that {@link StepRules} made since the last commit. A change is one word: its kind in
 * bits 0-1, an order's offset in bits 2-31, and a quantity in bits 32-63. {@link PassiveSteps}
 * makes no entries.
 */
final class UndoLog {
  /** A step makes a change for each unit of work, and a replace also removes and adds an order. */
  static final int MAX_CHANGES_PER_ROUND =
      OrderBook.MAX_STEPS_PER_ROUND * (Matcher.WORK_BUDGET + 2);

  private static final int ADD = 0;
  private static final int REMOVE = 1;
  private static final int REDUCE = 2;
  private static final int KIND_MASK = 3;

  private final int region;

  UndoLog(BookMemory.Layout layout, int orderCapacity) {
    // A step writes one word for an add and one for a partial fill. Each other
    // word removes an order that rested at the last commit or that a step added.
    int stepCount = OrderBook.MAX_STEPS_PER_ROUND;
    int wordCount = 2 * stepCount + Math.min(MAX_CHANGES_PER_ROUND, orderCapacity + stepCount);
    region = layout.reserveRegion(wordCount, Long.BYTES);
  }

  void initialize(long base) {
    putReference(base, UNDO_START, region);
    clear(base);
  }

  static void recordAdd(long base, long order) {
    pushWord(base, order | ADD);
  }

  static void recordRemove(long base, long order) {
    pushWord(base, order | REMOVE);
  }

  static void recordReduce(long base, long order, int quantity) {
    pushWord(base, (long) quantity << 32 | order | REDUCE);
  }

  static void clear(long base) {
    putReference(base, UNDO_END, getReference(base, UNDO_START));
  }

  static long getEnd(long base) {
    return getReference(base, UNDO_END);
  }

  /** Reverts the changes after {@code earlierEnd}, newest first. */
  static void undoChanges(long base, long earlierEnd) {
    while (getEnd(base) != earlierEnd) {
      long word = popWord(base);
      int operand = (int) word & ~KIND_MASK;
      switch ((int) word & KIND_MASK) {
        case ADD -> OrderStore.undoAdd(base, operand);
        case REMOVE -> OrderStore.undoRemove(base, operand);
        default -> OrderStore.undoReduce(base, operand, (int) (word >>> 32));
      }
    }
  }

  private static void pushWord(long base, long word) {
    long end = getReference(base, UNDO_END);
    putLong(base + end, word);
    putReference(base, UNDO_END, end + Long.BYTES);
  }

  private static long popWord(long base) {
    long end = getReference(base, UNDO_END) - Long.BYTES;
    putReference(base, UNDO_END, end);
    return getLong(base + end);
  }
}

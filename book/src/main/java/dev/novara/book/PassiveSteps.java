package dev.novara.book;

import static dev.novara.book.BookMemory.NULL;

import dev.novara.protocol.OrderFlags;
import dev.novara.protocol.OrderType;
import dev.novara.protocol.ResultCode;
import dev.novara.protocol.StepBatch;

/**
 * Applies the steps that make up nearly all traffic: valid cancels, and limit orders and replaces
 * that join a level in the {@link LevelCache}. {@link StepRules} gives the same results, but this
 * loop makes no call and has few live values, so the compiler keeps them in registers. See
 * journal/book-loop.md.
 */
final class PassiveSteps {
  private static final int TYPE_MASK =
      (int) StepBatch.packHeader(0, 0xF, OrderFlags.REPLACE_OPTIONS);
  private static final int LIMIT_TYPE = (int) StepBatch.packHeader(0, OrderType.LIMIT, 0);
  private static final int CANCEL_TYPE = (int) StepBatch.packHeader(0, OrderType.CANCEL, 0);
  private static final int REPLACE_TYPE = (int) StepBatch.packHeader(0, OrderType.REPLACE, 0);

  /** Marks a record that the loop applied, and that emptied its target's level. */
  private static final long EMPTIED_LEVEL = 1;

  private PassiveSteps() {}

  /** Returns how many steps {@link #applySteps} may apply without checking a capacity. */
  static int getMaxStepCount(long base) {
    return Math.min(BookState.getFreeOrderCount(base), UnlinkQueue.getFreeCount(base));
  }

  /** Applies the records before {@code end}, and returns the first that it did not apply. */
  static long applySteps(long base, long first, long end) {
    long record = runLoop(base, first, end);
    while ((record & EMPTIED_LEVEL) != 0) {
      record -= EMPTIED_LEVEL;
      PriceTrie.markEmpty(base, OrderStore.getLevel(base, StepRecords.getTarget(record)));
      record = runLoop(base, record + StepRecords.RECORD_BYTES, end);
    }
    return record;
  }

  private static long runLoop(long base, long first, long end) {
    long record = first;
    for (; record != end; record += StepRecords.RECORD_BYTES) {
      long header = StepRecords.getHeader(record);
      long firm = header & OrderStore.FIRM_MASK;
      long lastId = OrderStore.getLastId(base, firm);
      StepRecords.setEarlierId(record, lastId);
      if (StepRecords.getOrderId(record) <= lastId) {
        break;
      }
      int type = (int) header & TYPE_MASK;
      if (type == LIMIT_TYPE) {
        long level = findLevel(base, record, header);
        if (level == NULL) {
          break;
        }
        StepRecords.setDetail(record, 0);
        addOrder(base, record, firm, header & OrderStore.OWNER_MASK, level);
      } else if (type == CANCEL_TYPE) {
        long link = findTargetLink(base, record, firm);
        long target = BookMemory.getReference(base, link);
        if (target == NULL) {
          break;
        }
        OrderStore.setLastId(base, firm, StepRecords.getOrderId(record));
        StepRecords.setResult(record, ResultCode.ACCEPTED, NULL);
        if (cancelOrder(base, record, target, link)) {
          return record + EMPTIED_LEVEL;
        }
      } else if (type == REPLACE_TYPE) {
        long link = findTargetLink(base, record, firm);
        long target = BookMemory.getReference(base, link);
        long owner = OrderStore.getOwner(base, target);
        long level = findLevel(base, record, owner);
        if (target == NULL || level == NULL) {
          break;
        }
        boolean isEmpty = cancelOrder(base, record, target, link);
        addOrder(base, record, owner & OrderStore.FIRM_MASK, owner, level);
        if (isEmpty && level != OrderStore.getLevel(base, StepRecords.getTarget(record))) {
          return record + EMPTIED_LEVEL;
        }
      } else {
        break;
      }
    }
    return record;
  }

  /** Returns the cached level of the step's order, or NULL if it has none or is invalid. */
  private static long findLevel(long base, long record, long owner) {
    return StepRecords.getQuantity(record) > 0
        ? LevelCache.findLevel(base, OrderStore.unpackSide(owner), StepRecords.getPrice(record))
        : NULL;
  }

  private static long findTargetLink(long base, long record, long firm) {
    return OrderStore.findLink(
        base, StepRecords.getTargetBucket(record), firm, StepRecords.getTargetId(record));
  }

  private static void addOrder(long base, long record, long firm, long owner, long level) {
    long id = StepRecords.getOrderId(record);
    int quantity = StepRecords.getQuantity(record);
    OrderStore.setLastId(base, firm, id);
    long order = OrderStore.add(base, StepRecords.getBucket(record), owner, id, level, quantity);
    StepRecords.setResult(record, ResultCode.RESTING, order);
    PriceTrie.addToTotals(base, level, quantity);
  }

  /** Returns true if the order was the last of its level. */
  private static boolean cancelOrder(long base, long record, long target, long link) {
    long quantity = OrderStore.getQuantity(base, target);
    StepRecords.setRemoved(record, target, quantity);
    UnlinkQueue.add(base, target);
    OrderStore.makeTombstone(base, target, link);
    return PriceTrie.addToTotals(base, OrderStore.getLevel(base, target), -quantity);
  }
}

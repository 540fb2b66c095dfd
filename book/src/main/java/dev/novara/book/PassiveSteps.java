package dev.novara.book;

import static dev.novara.book.BookMemory.NULL;

import dev.novara.protocol.OrderType;
import dev.novara.protocol.ResultCode;
import dev.novara.protocol.StepBatch;

/**
 * Applies the steps that make up nearly all traffic: valid cancels, and limit orders and replaces
 * that do not trade. {@link StepRules} gives the same results, but this loop makes no call, so the
 * compiler keeps its values in registers. {@code conf/jvm/common.options} controls its inlining.
 */
final class PassiveSteps {
  private static final long TYPE_MASK = StepBatch.packHeader(0, 0xF, 0);
  private static final long LIMIT_TYPE = StepBatch.packHeader(0, OrderType.LIMIT, 0);
  private static final long CANCEL_TYPE = StepBatch.packHeader(0, OrderType.CANCEL, 0);
  private static final long REPLACE_TYPE = StepBatch.packHeader(0, OrderType.REPLACE, 0);

  private PassiveSteps() {}

  /** Returns how many steps the loop may apply without checking a capacity. */
  static int getMaxStepCount(long base) {
    return Math.min(BookState.getFreeOrderCount(base), UnlinkQueue.getFreeCount(base));
  }

  /** Applies the records before {@code end}, and returns the first that it did not apply. */
  static long applySteps(long base, long first, long end) {
    long record = first;
    for (; record != end; record += StepRecords.RECORD_BYTES) {
      long header = StepRecords.getHeader(record);
      long firm = header & OrderStore.FIRM_MASK;
      long lastId = OrderStore.getLastId(base, firm);
      StepRecords.setEarlierId(record, lastId);
      if (StepRecords.getOrderId(record) <= lastId) {
        break;
      }
      long type = header & TYPE_MASK;
      if (type == LIMIT_TYPE) {
        long level = findLevel(base, record, header);
        if (level == NULL) {
          break;
        }
        StepRecords.setDetail(record, 0);
        addOrder(base, record, header & OrderStore.OWNER_MASK, level);
        continue;
      }
      if (type != CANCEL_TYPE && type != REPLACE_TYPE) {
        break;
      }
      long link =
          OrderStore.findLink(
              base, StepRecords.getTargetBucket(record), firm, StepRecords.getTargetId(record));
      long target = BookMemory.getReference(base, link);
      if (target == NULL) {
        break;
      }
      if (type == CANCEL_TYPE) {
        OrderStore.setLastId(base, firm, StepRecords.getOrderId(record));
        StepRecords.setResultCode(record, ResultCode.ACCEPTED);
        cancelOrder(base, record, target, link);
        continue;
      }
      long level = findLevel(base, record, OrderStore.getOwner(base, target));
      if (level == NULL) {
        break;
      }
      cancelOrder(base, record, target, link);
      addOrder(base, record, OrderStore.getOwner(base, target) & OrderStore.OWNER_MASK, level);
    }
    return record;
  }

  /** Returns the level at which the step's order rests, or NULL if it is invalid or may trade. */
  private static long findLevel(long base, long record, long owner) {
    int price = StepRecords.getPrice(record);
    if (price <= 0
        || StepRecords.getQuantity(record) <= 0
        || !BookState.tryRaiseBound(base, OrderStore.unpackSide(owner), price)) {
      return NULL;
    }
    return PriceTrie.findOrCreateLevel(base, price);
  }

  private static void addOrder(long base, long record, long owner, long level) {
    long id = StepRecords.getOrderId(record);
    StepRecords.setResultCode(record, ResultCode.RESTING);
    OrderStore.setLastId(base, owner & OrderStore.FIRM_MASK, id);
    BookState.addOrder(
        base, StepRecords.getBucket(record), owner, id, level, StepRecords.getQuantity(record));
  }

  private static void cancelOrder(long base, long record, long target, long link) {
    StepRecords.setRemoved(record, target, OrderStore.getQuantity(base, target));
    BookState.makeTombstone(base, target, link);
  }
}

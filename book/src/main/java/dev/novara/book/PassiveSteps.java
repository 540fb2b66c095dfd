package dev.novara.book;

import static dev.novara.book.BookMemory.MAX_PASSIVE_PRICE;
import static dev.novara.book.BookMemory.MIN_PASSIVE_PRICE;
import static dev.novara.book.BookMemory.NULL;
import static org.agrona.UnsafeApi.getInt;

import dev.novara.protocol.Limits;
import dev.novara.protocol.OrderFlags;
import dev.novara.protocol.OrderType;
import dev.novara.protocol.ResultCode;
import dev.novara.protocol.StepBatch;

/**
 * Applies the steps that make up nearly all traffic: valid cancels, and orders and replaces that
 * rest without trading and that no limit rejects. {@link StepRules} gives the same results, but
 * this loop makes no call and has few live values, so the compiler keeps them in registers. See
 * journal/book-loop.md.
 */
final class PassiveSteps {
  /** The type, and the bits that send a step to {@link StepRules}. */
  private static final int OPERATION_MASK =
      (int) StepBatch.packHeader(0xFFFF & -Limits.MAX_FIRMS, 0xF, OrderFlags.KEEP_QUANTITY);

  private static final int LIMIT = (int) StepBatch.packHeader(0, OrderType.LIMIT, 0);
  private static final int POST_ONLY = (int) StepBatch.packHeader(0, OrderType.POST_ONLY, 0);
  private static final int CANCEL = (int) StepBatch.packHeader(0, OrderType.CANCEL, 0);
  private static final int REPLACE = (int) StepBatch.packHeader(0, OrderType.REPLACE, 0);

  private PassiveSteps() {}

  /**
   * Applies the records before {@code end}, and returns the first that it did not apply. The book
   * must have capacity for an order of each.
   */
  static long applySteps(long base, long first, long end) {
    long record = first;
    for (; record != end; record += StepRecords.RECORD_BYTES) {
      int header = (int) StepRecords.getHeader(record);
      long firm = FirmTable.getRecord(base, header);
      long lastId = FirmTable.getLastId(firm);
      StepRecords.setEarlierId(record, lastId);
      if (StepRecords.getOrderId(record) <= lastId) {
        break;
      }
      int operation = header & OPERATION_MASK;
      if (operation == CANCEL) {
        long target = findTarget(base, record, header);
        if (target == NULL) {
          break;
        }
        FirmTable.setLastId(firm, StepRecords.getOrderId(record));
        StepRecords.setResultCode(record, ResultCode.ACCEPTED);
        StepRecords.setRemoved(record, target, OrderStore.removeOrder(base, target));
        continue;
      }
      int owner = header & OrderStore.OWNER_MASK;
      if (operation == LIMIT || operation == POST_ONLY) {
        if (!isPassive(base, record, firm, owner)) {
          break;
        }
        StepRecords.setDetail(record, 0);
      } else if (operation == REPLACE) {
        long target = findTarget(base, record, header);
        owner = OrderStore.getOwner(base, target);
        if (target == NULL || !isPassive(base, record, firm, owner)) {
          break;
        }
        StepRecords.setRemoved(record, target, OrderStore.removeOrder(base, target));
      } else {
        break;
      }
      long id = StepRecords.getOrderId(record);
      FirmTable.setLastId(FirmTable.getRecord(base, owner), id);
      StepRecords.setResultCode(record, ResultCode.RESTING);
      BookState.addOrder(base, owner, id, StepRecords.getPriceQuantity(record));
    }
    return record;
  }

  private static boolean isPassive(long base, long record, long firm, int owner) {
    int price = StepRecords.getPrice(record);
    return price >= getInt(base + MIN_PASSIVE_PRICE)
        && price <= getInt(base + MAX_PASSIVE_PRICE)
        && FirmTable.admitsOrder(firm, price, StepRecords.getQuantity(record))
        && !BookState.mayCross(base, OrderStore.unpackSide(owner), price);
  }

  /** Does not find an order that this round added. */
  private static long findTarget(long base, long record, int header) {
    return OrderStore.findInChain(
        base,
        StepRecords.getTarget(record),
        header & OrderStore.FIRM_MASK,
        StepRecords.getTargetId(record));
  }
}

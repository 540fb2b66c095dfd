package dev.novara.book;

import static dev.novara.book.BookMemory.MAX_PASSIVE_PRICE;
import static dev.novara.book.BookMemory.MIN_PASSIVE_PRICE;
import static org.agrona.UnsafeApi.getInt;

import dev.novara.protocol.Limits;
import dev.novara.protocol.OrderFlags;
import dev.novara.protocol.OrderType;
import dev.novara.protocol.ResultCode;
import dev.novara.protocol.ResultDetail;
import dev.novara.protocol.StepBatch;

/**
 * Applies the steps that make up nearly all traffic: valid cancels, and orders and replaces that
 * rest without trading and that no limit rejects. {@link StepRules} gives the same results, but
 * this loop makes no call. The sequencer and the replicas all run it. See journal/book-loop.md.
 */
final class PassiveSteps {
  /** The type, and the bits that only some types may have. */
  private static final int OPERATION_MASK =
      (int) StepBatch.packHeader(0xFFFF & -Limits.MAX_FIRMS, 0xF, OrderFlags.REPLACE_OPTIONS);

  private static final int LIMIT = (int) StepBatch.packHeader(0, OrderType.LIMIT, 0);
  private static final int POST_ONLY = (int) StepBatch.packHeader(0, OrderType.POST_ONLY, 0);
  private static final int CANCEL = (int) StepBatch.packHeader(0, OrderType.CANCEL, 0);
  private static final int REPLACE = (int) StepBatch.packHeader(0, OrderType.REPLACE, 0);
  private static final int POST_ONLY_FLAG = (int) StepBatch.packHeader(0, 0, OrderFlags.POST_ONLY);

  private PassiveSteps() {}

  /** Applies staged records before {@code end}, and returns the first that it did not apply. */
  static long applySteps(long base, long first, long end) {
    long record = first;
    for (; record != end; record += StepRecords.RECORD_BYTES) {
      int header = (int) StepRecords.getHeader(record);
      int operation = header & OPERATION_MASK;
      long firm = FirmTable.getRecord(base, header);
      long lastId = FirmTable.getLastId(firm);
      StepRecords.setEarlierId(record, lastId);
      if (StepRecords.getOrderId(record) <= lastId) {
        break;
      }
      if (operation == CANCEL) {
        long target = StepRecords.getTarget(record);
        if (!isTarget(base, record, header, target)) {
          break;
        }
        FirmTable.setLastId(firm, StepRecords.getOrderId(record));
        StepRecords.setResultCode(record, ResultCode.ACCEPTED);
        StepRecords.setDetail(record, removeOrder(base, target, firm));
      } else if (operation == LIMIT || operation == POST_ONLY) {
        if (!admitOrder(base, record, firm, header)) {
          break;
        }
        StepRecords.setDetail(record, addOrder(base, record, firm, header & OrderStore.OWNER_MASK));
      } else {
        long target = StepRecords.getTarget(record);
        int owner = OrderStore.getOwner(base, target);
        if ((operation & ~POST_ONLY_FLAG) != REPLACE
            || !isTarget(base, record, header, target)
            || !admitOrder(base, record, firm, owner)) {
          break;
        }
        long removed = removeOrder(base, target, firm);
        StepRecords.setDetail(record, removed | addOrder(base, record, firm, owner));
      }
    }
    return record;
  }

  private static long removeOrder(long base, long order, long firm) {
    return (long) OrderStore.removeOrder(base, order, firm) << Integer.SIZE;
  }

  private static boolean admitOrder(long base, long record, long firm, int owner) {
    int price = StepRecords.getPrice(record);
    return price >= getInt(base + MIN_PASSIVE_PRICE)
        && price <= getInt(base + MAX_PASSIVE_PRICE)
        && FirmTable.admitsOrder(firm, price, StepRecords.getQuantity(record))
        && BookState.tryExtendBound(base, OrderStore.unpackSide(owner), price);
  }

  private static long addOrder(long base, long record, long firm, int owner) {
    long id = StepRecords.getOrderId(record);
    FirmTable.setLastId(firm, id);
    StepRecords.setResultCode(record, ResultCode.RESTING);
    return ResultDetail.packHandle(
        OrderStore.addOrder(base, firm, owner, id, StepRecords.getPriceQuantity(record)));
  }

  private static boolean isTarget(long base, long record, int header, long order) {
    return OrderStore.isOrder(
        base, order, header & OrderStore.FIRM_MASK, StepRecords.getTargetId(record));
  }
}

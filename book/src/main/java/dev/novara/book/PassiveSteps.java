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
 * this code makes no call, so it is compiled into its caller's loop. See journal/book-loop.md.
 *
 * <p>{@code base} is {@link OrderBook#getBaseAddress}.
 */
public final class PassiveSteps {
  /** What {@link #tryApply} returns for a step that it leaves to {@link OrderBook#applyRecord}. */
  public static final long NOT_PASSIVE = -1;

  /** The type, and the bits that only some types may have. */
  private static final int OPERATION_MASK =
      (int) StepBatch.packHeader(0xFFFF & -Limits.MAX_FIRMS, 0xF, OrderFlags.REPLACE_OPTIONS);

  private static final int LIMIT = (int) StepBatch.packHeader(0, OrderType.LIMIT, 0);
  private static final int POST_ONLY = (int) StepBatch.packHeader(0, OrderType.POST_ONLY, 0);
  private static final int CANCEL = (int) StepBatch.packHeader(0, OrderType.CANCEL, 0);
  private static final int REPLACE = (int) StepBatch.packHeader(0, OrderType.REPLACE, 0);
  private static final int POST_ONLY_FLAG = (int) StepBatch.packHeader(0, 0, OrderFlags.POST_ONLY);

  private PassiveSteps() {}

  /** Returns the order record that {@code handle} names, or some other if it names none. */
  public static long resolveHandle(long base, int handle) {
    return OrderStore.resolveHandle(base, handle);
  }

  /**
   * Returns the argument of {@link #touchLines} for a step. {@code id} is that of its target if it
   * has one, and otherwise its own.
   */
  public static long locateLines(long base, long header, long id) {
    return BucketTable.getBucket(base, StepBatch.unpackFirm(header), id) << Integer.SIZE
        | FirmTable.getLinks(header);
  }

  /** Loads what a step and its commit will read, and returns a meaningless value. */
  public static long touchLines(long base, long target, long lines) {
    return OrderIndex.touchOrder(base, target)
        + getInt(base + (lines >>> Integer.SIZE))
        + getInt(base + (int) lines);
  }

  /**
   * Applies the input of {@code record}, which is the round's next, and returns its {@link
   * ResultDetail} or {@link #NOT_PASSIVE}. The input need not be valid. The caller observes {@link
   * OrderBook#getMaxPassiveCount}, and then calls {@link OrderBook#countPassiveSteps}.
   *
   * @param target an order record, which is used only if it is the step's target
   */
  public static long tryApply(long base, long record, int header, long target) {
    long firm = FirmTable.getRecord(base, header);
    long lastId = FirmTable.getLastId(firm);
    StepRecords.setEarlierId(record, lastId);
    if (StepRecords.getOrderId(record) <= lastId) {
      return NOT_PASSIVE;
    }
    int operation = header & OPERATION_MASK;
    if (operation == CANCEL) {
      if (!isTarget(base, record, header, target)) {
        return NOT_PASSIVE;
      }
      FirmTable.setLastId(firm, StepRecords.getOrderId(record));
      return (long) OrderStore.removeOrder(base, target, firm) << Integer.SIZE;
    }
    if (operation == LIMIT || operation == POST_ONLY) {
      return admitOrder(base, record, firm, header)
          ? addOrder(base, record, firm, header & OrderStore.OWNER_MASK)
          : NOT_PASSIVE;
    }
    if ((operation & ~POST_ONLY_FLAG) != REPLACE
        || !isTarget(base, record, header, target)
        || !admitOrder(base, record, firm, OrderStore.getOwner(base, target))) {
      return NOT_PASSIVE;
    }
    long removed = (long) OrderStore.removeOrder(base, target, firm) << Integer.SIZE;
    return removed | addOrder(base, record, firm, OrderStore.getOwner(base, target));
  }

  /** Returns the {@link ResultCode} that goes with a detail from {@link #tryApply}. */
  public static int getResultCode(long detail) {
    return ResultCode.ACCEPTED + ((int) detail >>> 31) * (ResultCode.RESTING - ResultCode.ACCEPTED);
  }

  /** Applies staged records before {@code end}, and returns the first that it did not apply. */
  static long applySteps(long base, long first, long end) {
    long record = first;
    for (; record != end; record += StepRecords.RECORD_BYTES) {
      long detail =
          tryApply(
              base, record, (int) StepRecords.getHeader(record), StepRecords.getTarget(record));
      if (detail < 0) {
        break;
      }
      StepRecords.setDetail(record, detail);
      StepRecords.setResultCode(record, getResultCode(detail));
    }
    return record;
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
    return ResultDetail.packHandle(
        OrderStore.addOrder(base, firm, owner, id, StepRecords.getPriceQuantity(record)));
  }

  private static boolean isTarget(long base, long record, int header, long order) {
    return OrderStore.isOrder(
        base, order, header & OrderStore.FIRM_MASK, StepRecords.getTargetId(record));
  }
}

package dev.novara.book;

import static dev.novara.book.BookMemory.getLong;
import static dev.novara.book.BookMemory.getUnsignedByte;
import static dev.novara.book.BookMemory.getUnsignedInt;
import static dev.novara.book.BookMemory.getUnsignedShort;
import static dev.novara.book.BookMemory.putInt;
import static dev.novara.book.BookMemory.putLong;
import static dev.novara.book.BookMemory.putShort;
import static dev.novara.book.Layout.ADD_LIST;
import static dev.novara.book.Layout.CHAIN;
import static dev.novara.book.Layout.DECODED_END_STEP;
import static dev.novara.book.Layout.FIRM_MULTIPLIER;
import static dev.novara.book.Layout.GENERAL_LIST;
import static dev.novara.book.Layout.ID_MULTIPLIER;
import static dev.novara.book.Layout.INTERVAL_BYTES;
import static dev.novara.book.Layout.ITEM_BYTES;
import static dev.novara.book.Layout.KEY;
import static dev.novara.book.Layout.NEAR_COUNT;
import static dev.novara.book.Layout.NEAR_INTERVAL;
import static dev.novara.book.Layout.NEAR_LIST;
import static dev.novara.book.Layout.NURSERY;
import static dev.novara.book.Layout.NURSERY_PRICES;
import static dev.novara.book.Layout.OPERATIONS;
import static dev.novara.book.Layout.ORDER_BYTES;
import static dev.novara.book.Layout.OWNER;
import static dev.novara.book.Layout.QUANTITY;
import static dev.novara.book.Layout.REMOVE_LIST;
import static dev.novara.book.Layout.SIDE_INTERVALS;
import static dev.novara.book.Layout.VENUE_INTERVAL;

import dev.novara.protocol.Limits;
import dev.novara.protocol.OrderFlags;
import dev.novara.protocol.OrderType;
import dev.novara.protocol.ResultCode;

/**
 * Checks a batch's ids, partitions its steps into lists, presets its results, and admits its new
 * orders into the nursery. No loop branches on the type of an ordinary request.
 */
final class BatchDecoder {
  // Three columns of 8 bytes, with a row for each operation byte, which is type | flags << 4.
  private static final int INCREMENTS = OPERATIONS;
  private static final int COLUMN_BYTES = 256 * Long.BYTES;
  private static final int OWNER_BITS = INCREMENTS + COLUMN_BYTES;

  /** The prices at which the order is passive. It is empty for rare operations. */
  private static final int INTERVALS = OWNER_BITS + COLUMN_BYTES;

  static final int TABLE_BYTES = 3 * COLUMN_BYTES;

  // The increments of the packed list sizes, and the preset result code.
  private static final long ADD_INCREMENT = ITEM_BYTES | (long) ResultCode.RESTING << 48;
  private static final long REMOVE_INCREMENT = ITEM_BYTES << 16;
  private static final long GENERAL_INCREMENT = (long) ITEM_BYTES << 32;
  private static final long SIZES_MASK = 0xFFFF_FFFF_FFFFL;

  private BatchDecoder() {}

  static void initializeTable(long base) {
    for (int operation = 0; operation < 256; operation++) {
      int type = operation & 0xF;
      int flags = operation >>> 4;
      boolean hasOwnSide = type == OrderType.LIMIT || type == OrderType.POST_ONLY;
      // A replace gets its side and its day flag in the side pass.
      int side = hasOwnSide ? flags & OrderFlags.SELL : 0;

      long increments = computeIncrements(type, flags);
      long row = (long) operation * Long.BYTES;
      putLong(base, row + INCREMENTS, increments);

      putLong(
          base,
          row + OWNER_BITS,
          Orders.packOwner(0, side, hasOwnSide ? flags & OrderFlags.DAY : 0));
    }
  }

  /** Copies the intervals of {@link PassiveLimits} into the rows whose flags are below 8. */
  static void copyIntervals(long base) {
    long buyInterval = getLong(base, SIDE_INTERVALS);
    long sellInterval = getLong(base, SIDE_INTERVALS + INTERVAL_BYTES);
    long venueInterval = getLong(base, VENUE_INTERVAL);
    for (int flags = 0; flags < OrderFlags.KEEP_QUANTITY; flags++) {
      long interval = (flags & OrderFlags.SELL) == 0 ? buyInterval : sellInterval;
      long column = INTERVALS + ((long) flags << 4) * Long.BYTES;
      putLong(base, column + OrderType.LIMIT * Long.BYTES, interval);
      putLong(base, column + OrderType.POST_ONLY * Long.BYTES, interval);
      putLong(base, column + OrderType.REPLACE * Long.BYTES, venueInterval);
    }
  }

  /** Returns 0 for a type that uses no id. */
  private static long computeIncrements(int type, int flags) {
    boolean keepsQuantity = (flags & OrderFlags.KEEP_QUANTITY) != 0;
    return switch (type) {
      case OrderType.LIMIT, OrderType.POST_ONLY -> ADD_INCREMENT;
      case OrderType.CANCEL -> REMOVE_INCREMENT | (long) ResultCode.ACCEPTED << 48;
      case OrderType.REPLACE ->
          ADD_INCREMENT | REMOVE_INCREMENT | (keepsQuantity ? GENERAL_INCREMENT : 0);
      case OrderType.AMEND -> ADD_INCREMENT | REMOVE_INCREMENT | GENERAL_INCREMENT;
      case OrderType.REDUCE -> REMOVE_INCREMENT | GENERAL_INCREMENT;
      case OrderType.IOC, OrderType.MARKET, OrderType.FOK, OrderType.MASS_CANCEL ->
          GENERAL_INCREMENT;
      default -> 0;
    };
  }

  /**
   * Returns the sizes of the add, remove and general list, 16 bits each. It stops before a control
   * step that is not the first, and then stores that step in {@link Layout#DECODED_END_STEP}.
   */
  static long runPartitionPass(long base, long record, long endRecord) {
    long sizes = 0;
    for (; record != endRecord; record += StepRecords.RECORD_BYTES) {
      long firm = getUnsignedShort(record, 0);
      long firmRecord = FirmTable.getRecord(firm);
      long id = StepRecords.getOrderId(record);
      long lastId = FirmTable.getLastId(base, firmRecord);
      long increments = getLong(base, getRow(record) + INCREMENTS);
      if (id > lastId && increments != 0 && firm < Limits.MAX_FIRMS) {
        FirmTable.setLastId(base, firmRecord, id);
      } else if (StepRecords.getType(record) != OrderType.CONTROL
          || record == StepRecords.getRecordOfStep(base, 0)) {
        increments = GENERAL_INCREMENT;
      } else {
        putInt(base, DECODED_END_STEP, record - StepRecords.getRecordOfStep(base, 0));
        break;
      }
      putLong(base, (sizes & 0xFFFF) + ADD_LIST, record);
      putLong(base, ((sizes & 0xFFFF_FFFFL) >>> 16) + REMOVE_LIST, record);
      putLong(base, (sizes >>> 32) + GENERAL_LIST, record);
      sizes += increments;
      putLong(record, StepRecords.DETAIL, 0);
      putLong(record, StepRecords.SIZES_AND_CODE, sizes);
      putLong(record, StepRecords.EARLIER_ID, lastId);
      sizes &= SIZES_MASK;
    }
    return sizes;
  }

  /**
   * Writes and indexes the new orders. {@code entry} is the first one's value in the index. The
   * pass is separate from the next, because together their values exceed the registers.
   */
  static void runAllocationPass(long base, long endItem, long entry) {
    long idMultiplier = getLong(base, ID_MULTIPLIER);
    long firmMultiplier = getLong(base, FIRM_MULTIPLIER);
    for (long item = base; item != base + endItem; item += ITEM_BYTES, entry += ORDER_BYTES / 8) {
      long record = getLong(item, ADD_LIST);
      long firm = getUnsignedShort(record, 0);
      long key = StepRecords.getOrderId(record) * idMultiplier + firm * firmMultiplier;
      long indexEntry = Nursery.getIndexEntry(key);
      long order = base + entry * 8 + NURSERY;
      putLong(order, KEY, key);
      putShort(order, CHAIN, getUnsignedShort(base, indexEntry));
      putShort(base, indexEntry, entry);
      putShort(order, OWNER, firm | getLong(base, getRow(record) + OWNER_BITS));
      putInt(order, QUANTITY, StepRecords.getQuantity(record));
      putInt(base, entry * 2 + NURSERY_PRICES, StepRecords.getPrice(record));
    }
  }

  /**
   * Lists the near ones among the new orders, and counts all for their firms. It stops at an order
   * that is not certain to be passive, before it counts that.
   */
  static long runAdmissionPass(long base, long firstItem, long endItem, long firstOrder) {
    long nearCount = getUnsignedInt(base, NEAR_COUNT);
    long order = firstOrder + firstItem * (ORDER_BYTES / ITEM_BYTES);
    long item = base + firstItem;
    for (; item != base + endItem; item += ITEM_BYTES, order += ORDER_BYTES) {
      long record = getLong(item, ADD_LIST);
      int price = StepRecords.getPrice(record);
      putInt(base, nearCount * Integer.BYTES + NEAR_LIST, order);
      nearCount += PassiveLimits.countPrice(base, NEAR_INTERVAL, price);
      long firmRecord = FirmTable.getRecordOfFirm(getUnsignedShort(record, 0));
      if (!PassiveLimits.containsPrice(base, getRow(record) + INTERVALS, price)
          || !FirmTable.admitsQuantity(base, firmRecord, price, StepRecords.getQuantity(record))
          || !FirmTable.tryCountOrder(base, firmRecord)) {
        break;
      }
    }
    putInt(base, NEAR_COUNT, nearCount);
    return item - base;
  }

  /** Returns whether the step of {@code record} is in the general list. */
  static boolean isGeneral(long base, long record) {
    return (getLong(base, getRow(record) + INCREMENTS) & GENERAL_INCREMENT) != 0;
  }

  private static long getRow(long record) {
    return getUnsignedByte(record, StepRecords.OPERATION) * Long.BYTES;
  }
}

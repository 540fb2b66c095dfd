package dev.novara.book;

import static dev.novara.book.BookMemory.addToInt;
import static dev.novara.book.BookMemory.getInt;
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
import static dev.novara.book.Layout.ID_MULTIPLIER;
import static dev.novara.book.Layout.INTERVAL_BYTES;
import static dev.novara.book.Layout.ITEM_BYTES;
import static dev.novara.book.Layout.KEY;
import static dev.novara.book.Layout.NEAR_COUNT;
import static dev.novara.book.Layout.NEAR_LIST;
import static dev.novara.book.Layout.NURSERY;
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
  /** The increments of each operation byte, which is type | flags << 4. */
  private static final int INCREMENTS = OPERATIONS;

  // A row for each operation. It repeats values of the whole book, because the admission pass has
  // no register left for them.
  private static final int ROW_BYTES = 64;
  private static final int OWNER_BITS = INCREMENTS + 256 * Long.BYTES;
  private static final int ROW_ID_MULTIPLIER = OWNER_BITS + 8;
  private static final int ROW_FIRM_MULTIPLIER = OWNER_BITS + 16;

  /** The prices at which the order is passive. It is empty for rare operations. */
  private static final int PASSIVE_INTERVAL = OWNER_BITS + 24;

  // The prices between the horizons of OrderLinker.
  private static final int MIN_NEAR_PRICE = OWNER_BITS + 32;
  private static final int NEAR_PRICE_COUNT = OWNER_BITS + 40;

  static final int TABLE_BYTES = 256 * (Long.BYTES + ROW_BYTES);

  // The increments of the packed list sizes, and the preset result code.
  private static final long ADD_INCREMENT = ITEM_BYTES | (long) ResultCode.RESTING << 48;
  private static final long REMOVE_INCREMENT = ITEM_BYTES << 16;
  private static final long GENERAL_FLAG = Long.MIN_VALUE;
  private static final long SIZES_MASK = 0xFFFF_FFFFL;

  private static final int[] ADDING_TYPES = {
    OrderType.LIMIT, OrderType.POST_ONLY, OrderType.REPLACE, OrderType.AMEND
  };

  private BatchDecoder() {}

  /** Follows the choice of the multipliers. */
  static void initializeTable(long base) {
    for (int operation = 0; operation < 256; operation++) {
      int type = operation & 0xF;
      int flags = operation >>> 4;
      // A replace gets its side and its day flag in the side pass.
      int ownFlags = type == OrderType.LIMIT || type == OrderType.POST_ONLY ? flags : 0;
      putLong(base, (long) operation * Long.BYTES + INCREMENTS, computeIncrements(type, flags));
      long row = getRow(base, type, flags);
      putLong(
          row,
          OWNER_BITS,
          Orders.packOwner(0, ownFlags & OrderFlags.SELL, ownFlags & OrderFlags.DAY));
      putLong(row, ROW_ID_MULTIPLIER, getLong(base, ID_MULTIPLIER));
      putLong(row, ROW_FIRM_MULTIPLIER, getLong(base, FIRM_MULTIPLIER));
      PassiveLimits.setInterval(row, PASSIVE_INTERVAL, 1, 0);
    }
  }

  /** Copies the intervals of {@link PassiveLimits} into the rows whose flags are below 8. */
  static void copyIntervals(long base) {
    for (int flags = 0; flags < OrderFlags.KEEP_QUANTITY; flags++) {
      long side = flags & OrderFlags.SELL;
      long interval = getLong(base, SIDE_INTERVALS + side * INTERVAL_BYTES);
      putLong(getRow(base, OrderType.LIMIT, flags), PASSIVE_INTERVAL, interval);
      putLong(getRow(base, OrderType.POST_ONLY, flags), PASSIVE_INTERVAL, interval);
      putLong(
          getRow(base, OrderType.REPLACE, flags), PASSIVE_INTERVAL, getLong(base, VENUE_INTERVAL));
    }
  }

  /** Makes the admission pass list the orders from {@code minPrice} to {@code maxPrice}. */
  static void setNearPrices(long base, int minPrice, int maxPrice) {
    long priceCount = Math.max(0, (long) maxPrice - minPrice + 1);
    for (int flags = 0; flags < 16; flags++) {
      for (int type : ADDING_TYPES) {
        putInt(getRow(base, type, flags), MIN_NEAR_PRICE, minPrice);
        putLong(getRow(base, type, flags), NEAR_PRICE_COUNT, priceCount);
      }
    }
  }

  /** Returns 0 for a type that uses no id. */
  private static long computeIncrements(int type, int flags) {
    boolean keepsQuantity = (flags & OrderFlags.KEEP_QUANTITY) != 0;
    return switch (type) {
      case OrderType.LIMIT, OrderType.POST_ONLY -> ADD_INCREMENT;
      case OrderType.CANCEL -> REMOVE_INCREMENT | (long) ResultCode.ACCEPTED << 48;
      case OrderType.REPLACE ->
          ADD_INCREMENT | REMOVE_INCREMENT | (keepsQuantity ? GENERAL_FLAG : 0);
      case OrderType.AMEND -> ADD_INCREMENT | REMOVE_INCREMENT | GENERAL_FLAG;
      case OrderType.REDUCE -> REMOVE_INCREMENT | GENERAL_FLAG;
      case OrderType.IOC, OrderType.MARKET, OrderType.FOK, OrderType.MASS_CANCEL -> GENERAL_FLAG;
      default -> 0;
    };
  }

  /**
   * Returns the sizes of the add and the remove list, 16 bits each, and marks the general steps. It
   * stops before a control step that is not the first, and then stores that step in {@link
   * Layout#DECODED_END_STEP}.
   */
  static long runPartitionPass(long base, long record, long endRecord) {
    long sizes = 0;
    for (; record != endRecord; record += StepRecords.RECORD_BYTES) {
      long firm = getUnsignedShort(record, 0);
      long increments = getIncrements(base, record);
      long id = StepRecords.getOrderId(record);
      long lastId;
      if (firm < Limits.MAX_FIRMS
          && increments > 0
          && id > (lastId = FirmTable.getLastId(base, FirmTable.getRecordOfFirm(firm)))) {
        FirmTable.setLastId(base, FirmTable.getRecordOfFirm(firm), id);
        putLong(record, StepRecords.EARLIER_ID, lastId);
      } else if (StepRecords.getType(record) != OrderType.CONTROL
          || record == StepRecords.getRecordOfStep(base, 0)) {
        increments = decodeGeneralStep(base, record);
      } else {
        putInt(base, DECODED_END_STEP, record - StepRecords.getRecordOfStep(base, 0));
        break;
      }
      putLong(base, (sizes & 0xFFFF) + ADD_LIST, record);
      putLong(base, (sizes >>> 16) + REMOVE_LIST, record);
      sizes += increments;
      putLong(record, StepRecords.DETAIL, 0);
      putLong(record, StepRecords.SIZES_AND_CODE, sizes);
      sizes &= SIZES_MASK;
    }
    return sizes;
  }

  /** Marks the step, uses its id if that is valid, and returns its increments. */
  private static long decodeGeneralStep(long base, long record) {
    GeneralSteps.addRecord(base, record);
    long firmRecord = FirmTable.getRecord(StepRecords.getHeader(record));
    long lastId = FirmTable.getLastId(base, firmRecord);
    putLong(record, StepRecords.EARLIER_ID, lastId);
    long increments = getIncrements(base, record);
    long id = StepRecords.getOrderId(record);
    if (increments == 0 || id <= lastId || StepRecords.getFirm(record) >= Limits.MAX_FIRMS) {
      return 0;
    }
    FirmTable.setLastId(base, firmRecord, id);
    return increments & ~GENERAL_FLAG;
  }

  /**
   * Counts the new orders for their firms and allocates them, from {@code firstItem} on. It stops
   * before an order that is not certain to be passive, as the last item of the add list must be.
   *
   * @param order the nursery record of {@code firstItem}
   */
  static long runAdmissionPass(long base, long firstItem, long order) {
    long nearCount = getUnsignedInt(base, NEAR_COUNT);
    long item = firstItem;
    for (; ; item += ITEM_BYTES, order += ORDER_BYTES) {
      long record = getLong(base, item + ADD_LIST);
      long row = getRow(base, record);
      int price = StepRecords.getPrice(record);
      if (!PassiveLimits.containsPrice(row, PASSIVE_INTERVAL, price)) {
        break;
      }
      putInt(base, Orders.getNurseryPriceField(order), price);
      putInt(base, nearCount * Integer.BYTES + NEAR_LIST, order);
      int quantity = StepRecords.getQuantity(record);
      long firm = getUnsignedShort(record, 0);
      long firmRecord = FirmTable.getRecordOfFirm(firm);
      if (!FirmTable.admitsQuantity(base, firmRecord, price, quantity)
          || !FirmTable.tryCountOrder(base, firmRecord)) {
        break;
      }
      nearCount += countNearPrice(row, price);
      writeOrder(base, record, row, firm, quantity, order);
    }
    putInt(base, NEAR_COUNT, nearCount);
    return item;
  }

  /** Allocates {@code order} for a step before which the admission pass has stopped. */
  static void allocateOrder(long base, long record, long order) {
    long row = getRow(base, record);
    int price = StepRecords.getPrice(record);
    putInt(base, Orders.getNurseryPriceField(order), price);
    putInt(base, getUnsignedInt(base, NEAR_COUNT) * Integer.BYTES + NEAR_LIST, order);
    addToInt(base, NEAR_COUNT, (int) countNearPrice(row, price));
    writeOrder(
        base, record, row, getUnsignedShort(record, 0), StepRecords.getQuantity(record), order);
  }

  /** Returns 1 if {@code price} is between the horizons, and otherwise 0, without a branch. */
  private static long countNearPrice(long row, int price) {
    long index = Integer.toUnsignedLong(price - getInt(row, MIN_NEAR_PRICE));
    return (index - getLong(row, NEAR_PRICE_COUNT)) >>> 63;
  }

  private static void writeOrder(
      long base, long record, long row, long firm, int quantity, long order) {
    putInt(base, order + QUANTITY, quantity);
    putShort(base, order + OWNER, (int) firm | getInt(row, OWNER_BITS));
    long key =
        StepRecords.getOrderId(record) * getLong(row, ROW_ID_MULTIPLIER)
            + firm * getLong(row, ROW_FIRM_MULTIPLIER);
    putLong(base, order + KEY, key);
    long indexEntry = Nursery.getIndexEntry(key);
    putShort(base, order + CHAIN, getUnsignedShort(base, indexEntry));
    putShort(base, indexEntry, (order - NURSERY) >>> 3);
  }

  /** Returns whether the operation of {@code record} makes it a general step. */
  static boolean isGeneral(long base, long record) {
    return getIncrements(base, record) < 0;
  }

  private static long getIncrements(long base, long record) {
    return getLong(base, getUnsignedByte(record, StepRecords.OPERATION) * Long.BYTES + INCREMENTS);
  }

  private static long getRow(long base, long record) {
    return base + getUnsignedByte(record, StepRecords.OPERATION) * ROW_BYTES;
  }

  /** Returns the address to which the offset of a row's field is added. */
  private static long getRow(long base, int type, int flags) {
    return base + (long) (type | flags << 4) * ROW_BYTES;
  }
}

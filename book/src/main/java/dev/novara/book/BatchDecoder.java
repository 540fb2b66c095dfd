package dev.novara.book;

import static dev.novara.book.BookMemory.getLong;
import static dev.novara.book.BookMemory.getUnsignedByte;
import static dev.novara.book.BookMemory.getUnsignedInt;
import static dev.novara.book.BookMemory.putInt;
import static dev.novara.book.BookMemory.putLong;
import static dev.novara.book.BookMemory.putShort;
import static dev.novara.book.Layout.ADD_LIST;
import static dev.novara.book.Layout.CHAIN;
import static dev.novara.book.Layout.DAY_BIT;
import static dev.novara.book.Layout.DECODED_END_STEP;
import static dev.novara.book.Layout.FIRM_MULTIPLIER;
import static dev.novara.book.Layout.GENERAL_LIST;
import static dev.novara.book.Layout.ID_MULTIPLIER;
import static dev.novara.book.Layout.ITEM_BYTES;
import static dev.novara.book.Layout.KEY;
import static dev.novara.book.Layout.OPERATIONS;
import static dev.novara.book.Layout.ORDER_BYTES;
import static dev.novara.book.Layout.RANK;
import static dev.novara.book.Layout.REMOVE_LIST;
import static dev.novara.book.Layout.REPLACE_LIST;
import static dev.novara.book.Layout.TARGET_FIRMS;
import static dev.novara.book.Layout.TARGET_KEYS;

import dev.novara.protocol.Limits;
import dev.novara.protocol.OrderFlags;
import dev.novara.protocol.OrderType;
import dev.novara.protocol.ResultCode;
import dev.novara.protocol.StepBatch;
import org.agrona.UnsafeApi;

/**
 * Checks a batch's ids, partitions its steps into lists, presets its results, writes its new orders
 * into the nursery and hashes its targets. No loop branches on the type of an ordinary request.
 */
final class BatchDecoder {
  // A table entry for each operation byte, which is type | flags << 4.
  private static final int INCREMENTS = 0;
  private static final int RANK_MASK = 8;
  private static final int DAY_MASK = 12;
  private static final int ENTRY_BYTES = 16;
  static final int TABLE_BYTES = 256 * ENTRY_BYTES;

  // The increments of the packed list sizes, and the preset result code.
  private static final long ADD_INCREMENT = ITEM_BYTES | (long) ResultCode.RESTING << 48;
  private static final long REMOVE_INCREMENT = ITEM_BYTES << 16;
  private static final long GENERAL_INCREMENT = (long) ITEM_BYTES << 32;

  private static final int FIRM_OVERFLOW_BITS = 0xFFFF & -Limits.MAX_FIRMS;

  private BatchDecoder() {}

  static void initializeTable(long base) {
    for (int operation = 0; operation < 256; operation++) {
      int type = operation & 0xF;
      int flags = operation >>> 4;
      boolean hasOwnSide = type == OrderType.LIMIT || type == OrderType.POST_ONLY;
      long entry = OPERATIONS + (long) operation * ENTRY_BYTES;
      putLong(base, entry + INCREMENTS, computeIncrements(type, flags));
      // A replace starts as a buy order. The side pass inverts its rank if its target sells.
      putInt(
          base, entry + RANK_MASK, PriceTrie.toRank(0, hasOwnSide ? flags & OrderFlags.SELL : 0));
      putInt(
          base, entry + DAY_MASK, hasOwnSide && (flags & OrderFlags.DAY) != 0 ? DAY_BIT << 16 : 0);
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
  static long runPartitionPass(long base, long endStep) {
    long sizes = 0;
    for (long step = 0; step != endStep; step += StepRecords.RECORD_BYTES) {
      long record = StepRecords.getRecordOfStep(base, step);
      long header = StepRecords.getHeader(record);
      long firmRecord = FirmTable.getRecord(header);
      long id = StepRecords.getOrderId(record);
      long lastId = FirmTable.getLastId(base, firmRecord);
      long increments = getLong(base, getEntry(record) + INCREMENTS);
      if (id > lastId && increments != 0 && (header & FIRM_OVERFLOW_BITS) == 0) {
        FirmTable.setLastId(base, firmRecord, id);
      } else if (StepBatch.unpackType(header) != OrderType.CONTROL || step == 0) {
        increments = GENERAL_INCREMENT;
      } else {
        putInt(base, DECODED_END_STEP, step);
        break;
      }
      UnsafeApi.putLong(record + StepRecords.DETAIL, 0);
      UnsafeApi.putLong(record + StepRecords.CODE_WORD, increments);
      UnsafeApi.putLong(record + StepRecords.EARLIER_ID, lastId);
      UnsafeApi.putLong(record + StepRecords.LIST_SIZES, sizes);
      putLong(base, (sizes & 0xFFFF) + ADD_LIST, step);
      putLong(base, ((sizes & 0xFFFF_FFFFL) >>> 16) + REMOVE_LIST, step);
      putLong(base, (Long.rotateRight(sizes, 32) & 0xFFFF) + GENERAL_LIST, step);
      sizes += increments;
    }
    return sizes & 0xFFFF_FFFF_FFFFL;
  }

  /**
   * Writes the new orders, and returns the size of the replace list. The order of a
   * general step gets the quantity 0, at which the link pass stops.
   */
  static long runAllocationPass(long base, long endItem, long firstOrder) {
    long idMultiplier = getLong(base, ID_MULTIPLIER);
    long firmMultiplier = getLong(base, FIRM_MULTIPLIER);
    long replaceBytes = 0;
    long order = firstOrder;
    for (long item = 0; item != endItem; item += ITEM_BYTES, order += ORDER_BYTES) {
      long step = getLong(base, item + ADD_LIST);
      long record = StepRecords.getRecordOfStep(base, step);
      long firm = StepRecords.getFirm(record);
      long key = StepRecords.getOrderId(record) * idMultiplier + firm * firmMultiplier;
      long entry = getEntry(record);
      long ownerBits = firm << 16 | getUnsignedInt(base, entry + DAY_MASK);
      long priceQuantity = UnsafeApi.getLong(record + StepRecords.PRICE);
      long rankQuantity = priceQuantity ^ getUnsignedInt(base, entry + RANK_MASK);
      // A negative price would invert the side.
      if ((int) priceQuantity < 0 || getUnsignedByte(base, entry + INCREMENTS + 4) != 0) {
        rankQuantity = 0;
      }
      putLong(base, order + RANK, rankQuantity);
      putLong(base, order + KEY, key);
      putLong(base, order + CHAIN, ownerBits);
      putLong(base, replaceBytes + REPLACE_LIST, step);
      // REPLACE equals ITEM_BYTES. Of the add list's other types, only AMEND has that bit.
      replaceBytes += getUnsignedByte(record, 2) & OrderType.REPLACE;
    }
    return replaceBytes;
  }

  /** Hashes the targets. */
  static void runKeyPass(long base, long endItem) {
    long idMultiplier = getLong(base, ID_MULTIPLIER);
    long firmMultiplier = getLong(base, FIRM_MULTIPLIER);
    for (long item = 0; item != endItem; item += ITEM_BYTES) {
      long record = StepRecords.getRecordOfStep(base, getLong(base, item + REMOVE_LIST));
      long firm = StepRecords.getFirm(record);
      long targetId = StepRecords.getTargetId(record);
      // Ids increase, so such a target can only be an order of this or a later step.
      if (targetId >= StepRecords.getOrderId(record)) {
        targetId = 0;
      }
      long key = targetId * idMultiplier + firm * firmMultiplier;
      putLong(base, item + TARGET_KEYS, key);
      putShort(base, item + TARGET_FIRMS, firm);
    }
  }

  private static long getEntry(long record) {
    return getUnsignedByte(record, 2) * ENTRY_BYTES + OPERATIONS;
  }
}

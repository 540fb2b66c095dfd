package dev.novara.protocol.block;

import dev.novara.protocol.Limits;
import dev.novara.protocol.OrderType;

/**
 * The payload of a block with steps: a bit string, most significant bit first, padded with zeros.
 *
 * <pre>
 * gamma     lane modulus L; 1 if the steps are not grouped by lane
 * 32 bits   reference price
 * symbols   firm: (firm - firm % L) + (firm % L - previous firm % L) mod L
 * symbols   operation: type, flags << 4, and bit 8 if the id is not the firm's previous id + 1
 * 4 times   gamma(entry count + 1), then the value column unless it is empty:
 *           id - the firm's previous id in this block, or 0, for the operations with bit 8
 *           id - target id
 *           price - reference price, wrapped to 32 bits; for a sell, its bitwise complement
 *           quantity
 * </pre>
 *
 * <p>A firm's control steps have a previous id of their own. Version 1 has no control steps and
 * only two flags, and its bit 6 is what bit 8 is here.
 */
public final class StepFormat {
  static final int FIRM_SYMBOL_COUNT = Limits.MAX_FIRMS + Limits.MAX_LANES;
  static final int OPERATION_SYMBOL_COUNT = 512;
  static final int SELL_BIT = 4;
  static final int ID_GAP_BIT = 8;
  static final int VERSION_1_ID_GAP_BIT = 6;

  static final int ID_INDEX_COUNT = 2 * Limits.MAX_FIRMS;

  // The operations that use each optional field, as bit sets by the operation's low six bits.
  static final long TARGET_OPERATIONS =
      selectOperations(OrderType.CANCEL, OrderType.REDUCE, OrderType.REPLACE, OrderType.CONTROL);
  static final long PRICE_OPERATIONS =
      selectOperations(
          OrderType.LIMIT,
          OrderType.IOC,
          OrderType.FOK,
          OrderType.POST_ONLY,
          OrderType.REPLACE,
          OrderType.CONTROL);
  static final long QUANTITY_OPERATIONS =
      PRICE_OPERATIONS | selectOperations(OrderType.MARKET, OrderType.REDUCE, OrderType.MALFORMED);

  static final int MAX_TYPE = OrderType.CONTROL;

  private StepFormat() {}

  /** Returns whether a block stores the target order id of a step of this type. */
  public static boolean hasTarget(int type) {
    return (TARGET_OPERATIONS >>> type & 1) != 0;
  }

  /** Returns whether a block stores the price of a step of this type. */
  public static boolean hasPrice(int type) {
    return (PRICE_OPERATIONS >>> type & 1) != 0;
  }

  /** Returns whether a block stores the quantity of a step of this type. */
  public static boolean hasQuantity(int type) {
    return (QUANTITY_OPERATIONS >>> type & 1) != 0;
  }

  /** Returns the index of the previous id against which a step's id is stored. */
  static int getIdIndex(int firm, int type) {
    return type == OrderType.CONTROL ? Limits.MAX_FIRMS + firm : firm;
  }

  /** Complements {@code distance} if the operation's side is SELL. */
  static int orientBySide(int distance, int operation) {
    return distance ^ (operation << (31 - SELL_BIT) >> 31);
  }

  private static long selectOperations(int... types) {
    long operations = 0;
    for (int type : types) {
      operations |= 0x0001_0001_0001_0001L << type;
    }
    return operations;
  }
}

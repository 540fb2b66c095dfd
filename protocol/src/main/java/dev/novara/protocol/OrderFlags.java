package dev.novara.protocol;

/** Bits of a request's flags field. All other bits must be zero. */
public final class OrderFlags {
  public static final int BUY = 0;
  public static final int SELL = 1;

  /** Cancels the firm's own resting order instead of trading with it. */
  public static final int SELF_TRADE_PREVENTION = 2;

  /** Rejects a replace that would trade, and leaves its target in the book. */
  public static final int POST_ONLY = 4;

  /**
   * Limits a replace's quantity to the quantity that its target still has. A reduce with it has the
   * quantity 0, and gives its target its own {@link #DAY} bit.
   */
  public static final int KEEP_QUANTITY = 8;

  /**
   * Makes a limit or post-only order expire at the next {@link ControlKind#CLOSE}. A replace passes
   * it on from its target, and uses this bit for {@link #POST_ONLY}.
   */
  public static final int DAY = 4;

  /** The flags that are valid for all types. */
  public static final int ALL = SELL | SELF_TRADE_PREVENTION;

  /** The flags that are options of an {@link OrderType#REPLACE}. */
  public static final int REPLACE_OPTIONS = POST_ONLY | KEEP_QUANTITY;

  private OrderFlags() {}

  /** Returns the flags that a request of {@code type} may have. */
  public static int getValidFlags(int type) {
    return switch (type) {
      case OrderType.LIMIT, OrderType.POST_ONLY -> ALL | DAY;
      case OrderType.REPLACE -> ALL | REPLACE_OPTIONS;
      case OrderType.REDUCE -> ALL | DAY | KEEP_QUANTITY;
      case OrderType.AMEND -> ALL | POST_ONLY;
      default -> ALL;
    };
  }

  public static boolean isDayOrder(int type, int flags) {
    return (type == OrderType.LIMIT || type == OrderType.POST_ONLY || setsDayFlag(type, flags))
        && (flags & DAY) != 0;
  }

  /** Returns whether the request only sets or clears the {@link #DAY} flag of its target. */
  public static boolean setsDayFlag(int type, int flags) {
    return type == OrderType.REDUCE && (flags & KEEP_QUANTITY) != 0;
  }

  public static boolean isPostOnlyReplace(int type, int flags) {
    return type == OrderType.REPLACE && (flags & POST_ONLY) != 0;
  }

  /** Returns the quantity of the order that a request with {@code flags} creates. */
  public static int getOrderQuantity(int flags, int requestedQuantity, int removedQuantity) {
    return (flags & KEEP_QUANTITY) == 0
        ? requestedQuantity
        : Math.min(requestedQuantity, removedQuantity);
  }
}

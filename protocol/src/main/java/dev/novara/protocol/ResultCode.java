package dev.novara.protocol;

/** The outcome of a step, as the first response reports it. Codes from 8 up are rejections. */
public final class ResultCode {
  /** Applied, and nothing of this request rests in the book. */
  public static final int ACCEPTED = 1;

  /** Applied, and the quantity that did not trade rests in the book. */
  public static final int RESTING = 2;

  /** Traded in full. */
  public static final int FILLED = 3;

  /** Applied as a long order: the quantities are partial, and a completion event follows. */
  public static final int PENDING = 4;

  public static final int DUPLICATE_ID = 8;
  public static final int INVALID_PRICE = 9;
  public static final int INVALID_QUANTITY = 10;
  public static final int UNKNOWN_ORDER = 11;
  public static final int WOULD_CROSS = 12;
  public static final int BOOK_FULL = 13;
  public static final int INVALID_TYPE = 14;
  public static final int INVALID_FLAGS = 15;
  public static final int INVALID_ID = 16;
  public static final int INVALID_FIRM = 17;
  public static final int HALTED = 18;
  public static final int FIRM_SUSPENDED = 19;
  public static final int QUANTITY_LIMIT = 20;
  public static final int NOTIONAL_LIMIT = 21;
  public static final int RESTING_ORDER_LIMIT = 22;
  public static final int RATE_LIMIT = 23;
  public static final int PRICE_BAND = 24;

  private ResultCode() {}

  /** Returns whether {@code code} is in the range of the codes above. */
  public static boolean isValid(int code) {
    return (code >= ACCEPTED && code <= PENDING) || (code >= DUPLICATE_ID && code <= PRICE_BAND);
  }

  /** Returns whether the log holds only {@code code}, and not the request that got it. */
  public static boolean isLoggedWithoutFirm(int code) {
    return code == RATE_LIMIT || (code >= INVALID_TYPE && code <= INVALID_FIRM);
  }

  public static boolean isRejection(int code) {
    return code >= DUPLICATE_ID;
  }
}

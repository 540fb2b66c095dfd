package dev.novara.client;

import dev.novara.protocol.OrderType;

/** What a request asks for. */
public enum RequestType {
  /** Trades, then rests. */
  LIMIT(OrderType.LIMIT),
  /** Trades up to its price; the remainder expires. */
  IOC(OrderType.IOC),
  /** Trades at any price; the remainder expires. */
  MARKET(OrderType.MARKET),
  /** Trades in full or expires in full. */
  FOK(OrderType.FOK),
  /** Rests, or is rejected with {@link RejectReason#WOULD_CROSS}. */
  POST_ONLY(OrderType.POST_ONLY),
  /** Removes the target. */
  CANCEL(OrderType.CANCEL),
  /** Removes up to the quantity from the target, which keeps its priority. */
  REDUCE(OrderType.REDUCE),
  /** Cancels the target, then acts as a limit order on its side. */
  REPLACE(OrderType.REPLACE),
  /** Removes every resting order of the firm. */
  MASS_CANCEL(OrderType.MASS_CANCEL),
  /** Any other code. The venue rejects it with {@link RejectReason#INVALID_TYPE}. */
  INVALID(OrderType.MALFORMED);

  private static final RequestType[] VALUES = values();

  private final int code;

  RequestType(int code) {
    this.code = code;
  }

  /** Returns the type with the {@link OrderType} {@code code}. An amend is a replace. */
  public static RequestType fromCode(int code) {
    if (code == OrderType.AMEND) {
      return REPLACE;
    }
    return code >= OrderType.LIMIT && code <= OrderType.MASS_CANCEL
        ? VALUES[code - OrderType.LIMIT]
        : INVALID;
  }

  /** Returns the {@link OrderType} code. */
  public int getCode() {
    return code;
  }
}

package dev.novara.gateway;

import dev.novara.client.RequestType;
import org.jspecify.annotations.Nullable;

/**
 * What a firm asked for in one FIX message. Fields that its kind does not use are empty or 0.
 *
 * @param side the FIX Side
 * @param type the order type of a new order or of a replacement
 * @param quantity the FIX OrderQty, which for a replacement includes the filled quantity
 * @param rejection why the command is invalid, or null
 */
record Command(
    Kind kind,
    String clOrdId,
    String origClOrdId,
    String account,
    String symbol,
    char side,
    RequestType type,
    int price,
    int quantity,
    boolean preventsSelfTrade,
    char massCancelType,
    @Nullable Rejection rejection) {

  /** The mass cancel that follows the end of a session with cancel on disconnect. */
  static final Command DISCONNECT_CANCEL =
      new Command(
          Kind.DISCONNECT_CANCEL, "", "", "", "", '1', RequestType.LIMIT, 0, 0, false, '7', null);

  enum Kind {
    NEW,
    CANCEL,
    REPLACE,
    MASS_CANCEL,
    DISCONNECT_CANCEL,
    STATUS
  }
}

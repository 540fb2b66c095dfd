package dev.novara.gateway.orders;

import dev.novara.client.RequestType;
import java.time.Duration;
import org.jspecify.annotations.Nullable;
import quickfix.field.TimeInForce;

/**
 * What a firm asked for in one FIX message. Fields that its kind does not use are empty or 0.
 *
 * @param side the FIX Side
 * @param type the order type of a new order or of a replacement
 * @param timeInForce the FIX TimeInForce, or 0 for a replacement that names none
 * @param quantity the FIX OrderQty, which for a replacement includes the filled quantity
 * @param isPossibleResend whether the firm says that it may have sent the command before
 * @param rejection why the command is invalid, or null
 */
public record Command(
    Kind kind,
    String clOrdId,
    String origClOrdId,
    String account,
    String symbol,
    char side,
    RequestType type,
    char timeInForce,
    int price,
    int quantity,
    boolean preventsSelfTrade,
    char massCancelType,
    @Nullable String statusRequestId,
    boolean isPossibleResend,
    @Nullable Rejection rejection) {

  /** An order or a replacement that is older than this is not executed. */
  public static final Duration MAX_AGE = Duration.ofSeconds(5);

  /** The mass cancel that follows the end of a session with cancel on disconnect. */
  public static final Command DISCONNECT_CANCEL = createInternal(Kind.DISCONNECT_CANCEL, '\0');

  /** The cancel of one of the {@link UpgradedOrders} after a close. */
  public static final Command EXPIRY = createInternal(Kind.EXPIRY, '\0');

  /** Makes one of them a day order in the book. */
  static final Command SET_DAY_FLAG = createInternal(Kind.DAY_FLAG, TimeInForce.DAY);

  static final Command CLEAR_DAY_FLAG = createInternal(Kind.DAY_FLAG, TimeInForce.GOOD_TILL_CANCEL);

  public enum Kind {
    NEW,
    CANCEL,
    REPLACE,
    MASS_CANCEL,
    DISCONNECT_CANCEL,
    EXPIRY,
    DAY_FLAG,
    STATUS
  }

  private static Command createInternal(Kind kind, char timeInForce) {
    return new Command(
        kind,
        "",
        "",
        "",
        "",
        '1',
        RequestType.LIMIT,
        timeInForce,
        0,
        0,
        false,
        '7',
        null,
        false,
        null);
  }
}

package dev.novara.cli.replay;

import static dev.novara.cli.replay.OrderColumn.CLIENT_ORDER_ID;
import static dev.novara.cli.replay.OrderColumn.FIRM;
import static dev.novara.cli.replay.OrderColumn.KEEP_QUANTITY;
import static dev.novara.cli.replay.OrderColumn.POST_ONLY;
import static dev.novara.cli.replay.OrderColumn.PRICE;
import static dev.novara.cli.replay.OrderColumn.QUANTITY;
import static dev.novara.cli.replay.OrderColumn.SELF_TRADE_PREVENTION;
import static dev.novara.cli.replay.OrderColumn.SIDE;
import static dev.novara.cli.replay.OrderColumn.TARGET_ORDER_ID;
import static dev.novara.cli.replay.OrderColumn.TYPE;

import dev.novara.client.RequestType;
import dev.novara.protocol.Limits;
import dev.novara.protocol.OrderFlags;
import dev.novara.protocol.OrderType;
import dev.novara.protocol.StepBatch;
import java.util.EnumSet;
import java.util.Map;
import java.util.stream.Collectors;

/** Converts the rows of an order file to steps. */
final class OrderRowParser {
  private static final Map<String, Integer> TYPE_CODES =
      EnumSet.complementOf(EnumSet.of(RequestType.INVALID)).stream()
          .collect(
              Collectors.toMap(
                  type -> OrderHeader.normalizeName(type.name()), RequestType::getCode));

  private final OrderCells cells;
  private final boolean isExport;
  private final KeywordColumn types;
  private final KeywordColumn sides;
  private final KeywordColumn selfTradePrevention;
  private final KeywordColumn postOnly;
  private final KeywordColumn keepQuantity;
  private final KeywordColumn day;

  /** An export can have requests that are errors in an order file. */
  OrderRowParser(OrderCells cells, boolean isExport) {
    this.cells = cells;
    this.isExport = isExport;
    types =
        new KeywordColumn(
            cells,
            TYPE,
            TYPE_CODES,
            "limit, ioc, market, fok, post_only, cancel, reduce, replace or mass_cancel");
    sides =
        new KeywordColumn(
            cells, SIDE, Map.of("buy", OrderFlags.BUY, "sell", OrderFlags.SELL), "buy or sell");
    selfTradePrevention = createFlagColumn(SELF_TRADE_PREVENTION, OrderFlags.SELF_TRADE_PREVENTION);
    postOnly = createFlagColumn(POST_ONLY, OrderFlags.POST_ONLY);
    keepQuantity = createFlagColumn(KEEP_QUANTITY, OrderFlags.KEEP_QUANTITY);
    day = createFlagColumn(OrderColumn.DAY, OrderFlags.DAY);
  }

  /** Appends the current row's step. */
  void addStep(StepBatch steps) {
    int firm = (int) cells.parseBoundedInteger(FIRM, 0, Limits.MAX_FIRMS - 1);
    int type = types.parseCode();
    long orderId = cells.parseBoundedInteger(CLIENT_ORDER_ID, 1, Long.MAX_VALUE);
    boolean isNewOrder = type <= OrderType.POST_ONLY;
    boolean canTrade = isNewOrder || type == OrderType.REPLACE;
    boolean hasPrice = canTrade && type != OrderType.MARKET;
    boolean hasQuantity = canTrade || type == OrderType.REDUCE;
    boolean hasTarget = !isNewOrder && type != OrderType.MASS_CANCEL;
    int flags = isNewOrder ? sides.parseCode() : 0;
    if (type == OrderType.REPLACE) {
      flags |= postOnly.parseCode() | keepQuantity.parseCode();
    } else {
      if (type != OrderType.POST_ONLY && mayBeSet(postOnly, canTrade)) {
        throw cells.createValueException(
            POST_ONLY, "false or empty unless type is replace or post_only");
      }
      if (mayBeSet(keepQuantity, canTrade)) {
        if (type != OrderType.REDUCE || (!isExport && cells.parseInteger(QUANTITY) != 0)) {
          throw cells.createValueException(
              KEEP_QUANTITY, "false or empty unless type is replace, or reduce with quantity 0");
        }
        flags |= OrderFlags.KEEP_QUANTITY;
      }
    }
    flags |= canTrade ? selfTradePrevention.parseCode() : 0;
    flags |= OrderFlags.isDayOrder(type, flags | OrderFlags.DAY) ? day.parseCode() : 0;
    steps.add(
        firm,
        type,
        flags,
        orderId,
        hasPrice ? (int) cells.parsePositiveOrZero(PRICE, Integer.MAX_VALUE) : 0,
        hasQuantity ? parseQuantity(type, flags) : 0,
        hasTarget ? cells.parsePositiveOrZero(TARGET_ORDER_ID, Long.MAX_VALUE) : 0);
  }

  /** A request that sets the day flag is valid with 0, so 0 cannot replace its invalid values. */
  private int parseQuantity(int type, int flags) {
    return (int)
        (OrderFlags.setsDayFlag(type, flags)
            ? cells.parseBoundedInteger(QUANTITY, Integer.MIN_VALUE, Integer.MAX_VALUE)
            : cells.parsePositiveOrZero(QUANTITY, Integer.MAX_VALUE));
  }

  /** Unknown text may mean true, which matters only in a row that can trade. */
  private static boolean mayBeSet(KeywordColumn option, boolean canTrade) {
    int code = option.findCode();
    return code == KeywordColumn.UNKNOWN ? canTrade : code != 0;
  }

  private KeywordColumn createFlagColumn(OrderColumn column, int flag) {
    return new KeywordColumn(
        cells,
        column,
        Map.of("", 0, "false", 0, "no", 0, "0", 0, "true", flag, "yes", flag, "1", flag),
        "true, false or empty");
  }
}

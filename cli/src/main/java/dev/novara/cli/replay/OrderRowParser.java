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

  private final OrderHeader header;
  private final IntegerCells integers;
  private final KeywordColumn types;
  private final KeywordColumn sides;
  private final KeywordColumn selfTradePrevention;
  private final KeywordColumn postOnly;
  private final KeywordColumn keepQuantity;

  OrderRowParser(OrderHeader header) {
    this.header = header;
    integers = new IntegerCells(header);
    types =
        new KeywordColumn(
            header,
            TYPE,
            TYPE_CODES,
            "limit, ioc, market, fok, post_only, cancel, reduce, replace or mass_cancel");
    sides =
        new KeywordColumn(
            header, SIDE, Map.of("buy", OrderFlags.BUY, "sell", OrderFlags.SELL), "buy or sell");
    selfTradePrevention = createFlagColumn(SELF_TRADE_PREVENTION, OrderFlags.SELF_TRADE_PREVENTION);
    postOnly = createFlagColumn(POST_ONLY, OrderFlags.POST_ONLY);
    keepQuantity = createFlagColumn(KEEP_QUANTITY, OrderFlags.KEEP_QUANTITY);
  }

  /** Appends the row's step. Cells that its type does not use are not read. */
  void addStep(CsvRow row, StepBatch steps) {
    int firm = (int) integers.parseBoundedInteger(row, FIRM, 0, Limits.MAX_FIRMS - 1);
    int type = types.parseCode(row);
    long orderId = integers.parseBoundedInteger(row, CLIENT_ORDER_ID, 1, Long.MAX_VALUE);
    boolean isNewOrder = type <= OrderType.POST_ONLY;
    boolean canTrade = isNewOrder || type == OrderType.REPLACE;
    boolean hasPrice = canTrade && type != OrderType.MARKET;
    boolean hasQuantity = canTrade || type == OrderType.REDUCE;
    boolean hasTarget = !isNewOrder && type != OrderType.MASS_CANCEL;
    int flags = 0;
    if (canTrade) {
      flags =
          isNewOrder ? sides.parseCode(row) : postOnly.parseCode(row) | keepQuantity.parseCode(row);
      flags |= selfTradePrevention.parseCode(row);
    }
    steps.add(
        firm,
        type,
        flags,
        orderId,
        hasPrice ? (int) integers.parsePositiveOrZero(row, PRICE, Integer.MAX_VALUE) : 0,
        hasQuantity ? (int) integers.parsePositiveOrZero(row, QUANTITY, Integer.MAX_VALUE) : 0,
        hasTarget ? integers.parsePositiveOrZero(row, TARGET_ORDER_ID, Long.MAX_VALUE) : 0);
  }

  private KeywordColumn createFlagColumn(OrderColumn column, int flag) {
    return new KeywordColumn(
        header,
        column,
        Map.of("", 0, "false", 0, "no", 0, "0", 0, "true", flag, "yes", flag, "1", flag),
        "true, false or empty");
  }
}

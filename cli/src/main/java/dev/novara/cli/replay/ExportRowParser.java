package dev.novara.cli.replay;

import static dev.novara.cli.replay.OrderColumn.CLIENT_ORDER_ID;
import static dev.novara.cli.replay.OrderColumn.FIRM;
import static dev.novara.cli.replay.OrderColumn.PRICE;
import static dev.novara.cli.replay.OrderColumn.QUANTITY;
import static dev.novara.cli.replay.OrderColumn.RESULT;
import static dev.novara.cli.replay.OrderColumn.STEP;
import static dev.novara.cli.replay.OrderColumn.TARGET_ORDER_ID;
import static dev.novara.cli.replay.OrderColumn.TYPE;

import dev.novara.client.RejectReason;
import dev.novara.protocol.ControlKind;
import dev.novara.protocol.ControlStep;
import dev.novara.protocol.Limits;
import dev.novara.protocol.NovaraException;
import dev.novara.protocol.OrderType;
import dev.novara.protocol.ResultCode;
import dev.novara.protocol.StepBatch;
import dev.novara.protocol.VenueLimit;
import java.util.Map;
import java.util.Objects;

/**
 * Converts the rows of {@code novara export} to steps that give the venue's events in a book of any
 * capacity and firm count. A MALFORMED step keeps its firm and id, for its line of output.
 */
final class ExportRowParser {
  /** Firm 0 always exists. */
  static final ControlStep NO_EFFECT = ControlStep.create(ControlKind.ADD_FIRM, 0);

  /**
   * The first two depend on the venue's size, which an export lacks. They use an id up without the
   * book's knowledge, so the third is not derived either.
   */
  private static final Map<String, Integer> RECORDED_REJECTIONS =
      Map.of(
          "book_full", ResultCode.BOOK_FULL,
          "invalid_firm", ResultCode.INVALID_FIRM,
          "duplicate_id", ResultCode.DUPLICATE_ID);

  private static final int MAX_REJECTION =
      ResultCode.DUPLICATE_ID + RejectReason.values().length - 2;

  private final OrderCells cells;
  private final OrderRowParser requests;
  private long lastStep;

  ExportRowParser(OrderCells cells) {
    this.cells = cells;
    requests = new OrderRowParser(cells, true);
  }

  void addStep(StepBatch steps) {
    long step = cells.parseBoundedInteger(STEP, 1, Long.MAX_VALUE);
    if (step != lastStep + 1) {
      throw new NovaraException(
          "step is %d, not %d; an export gives its results only from step 1 and without gaps. Remove the step column to replay these rows on an empty book"
              .formatted(step, lastStep + 1));
    }
    lastStep = step;
    int firm = (int) cells.parseBoundedInteger(FIRM, 0, Limits.MAX_FIRMS - 1);
    Integer rejection = RECORDED_REJECTIONS.get(cells.getCell(RESULT));
    if (rejection != null) {
      addRejection(firm, rejection, steps);
      return;
    }
    switch (cells.getCell(TYPE)) {
      case "invalid" -> {
        long code = cells.parseBoundedInteger(QUANTITY, ResultCode.DUPLICATE_ID, MAX_REJECTION);
        addRejection(firm, (int) code, steps);
      }
      case "disconnect_cancel" ->
          addControl(ControlStep.create(ControlKind.CANCEL_ALL, firm), steps);
      case "control" -> {
        // The substitute for a control without an effect is never rejected.
        if (cells.getCell(RESULT).equals("invalid_quantity")) {
          addRejection(firm, ResultCode.INVALID_QUANTITY, steps);
        } else {
          addControl(parseControl(firm), steps);
        }
      }
      default -> requests.addStep(steps);
    }
  }

  private void addRejection(int firm, int resultCode, StepBatch steps) {
    long orderId = cells.parsePositiveOrZero(CLIENT_ORDER_ID, Long.MAX_VALUE);
    steps.add(firm, OrderType.MALFORMED, 0, orderId, 0, resultCode, 0);
  }

  /** A control without an effect on the book could hinder the replay's own client. */
  private ControlStep parseControl(int firm) {
    long kindCode = cells.parseBoundedInteger(PRICE, 1, ControlKind.values().length);
    ControlKind kind = Objects.requireNonNull(ControlKind.findByCode((int) kindCode));
    int operand = (int) cells.parseBoundedInteger(QUANTITY, Integer.MIN_VALUE, Integer.MAX_VALUE);
    long value = cells.parseInteger(TARGET_ORDER_ID);
    if (kind == ControlKind.SET_PRICE_BAND) {
      // The export has the band's moves, so the replay's sequencer must log none of its own.
      return new ControlStep(kind, firm, Math.min(operand, 0), value);
    }
    boolean hasEffect =
        switch (kind) {
          case SET_CANCEL_ON_DISCONNECT,
              REVOKE_FIRM_KEY,
              REVOKE_LANE_KEY,
              GRANT_LANE,
              END_LANE_GRANT,
              NO_OP,
              START_VERSION,
              SET_TICK_SIZE ->
              false;
          case SET_FIRM_LIMIT, SET_VENUE_LIMIT ->
              operand != VenueLimit.MAX_REQUEST_RATE.getCode()
                  && operand != VenueLimit.BOOK_RESERVE_PERCENT.getCode();
          default -> true;
        };
    return hasEffect ? new ControlStep(kind, firm, operand, value) : NO_EFFECT;
  }

  private static void addControl(ControlStep control, StepBatch steps) {
    steps.add(
        control.firm(),
        OrderType.CONTROL,
        0,
        0,
        control.kind().getCode(),
        control.operand(),
        control.value());
  }
}

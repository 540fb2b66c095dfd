package dev.novara.cli.replay;

import dev.novara.cli.EnumNames;
import dev.novara.client.RejectReason;
import dev.novara.protocol.EventBatch;
import dev.novara.protocol.OrderType;
import dev.novara.protocol.ResultCode;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.io.Writer;

/** Prints steps and their events as the lines of {@code replay}. No value needs quoting. */
final class EventCsvWriter {
  private static final String HEADER =
      "row,event,firm,client_order_id,price,quantity,maker_firm,maker_order_id,reason\n";

  /** The fields of a step that its lines show. */
  record Request(
      long row, int firm, int type, long orderId, long targetId, int price, int quantity) {}

  private final Writer output;
  private Request request = new Request(0, 0, OrderType.MALFORMED, 0, 0, 0, 0);

  /** The request's quantity that has not traded yet. Its line follows the request's events. */
  private int remainingQuantity;

  EventCsvWriter(Writer output) {
    this.output = output;
    writeText(HEADER);
  }

  /** Ends the previous step and starts the next one. */
  void writeStep(Request nextRequest, int resultCode, int removedPrice, int removedQuantity) {
    endStep();
    request = nextRequest;
    if (ResultCode.isRejection(resultCode)) {
      String reason = EnumNames.toLowerCase(RejectReason.fromCode(resultCode));
      writeLine("reject", request.orderId(), ",,,," + reason);
      return;
    }
    if (removedQuantity > 0) {
      writeLine("cancel", request.targetId(), removedPrice + "," + removedQuantity + ",,,");
    }
    boolean canTrade = request.type() <= OrderType.POST_ONLY || request.type() == OrderType.REPLACE;
    remainingQuantity = canTrade ? request.quantity() : 0;
  }

  /** Prints an event of the current step. {@code kind} is one of {@link EventBatch}. */
  void writeEvent(int kind, int makerFirm, long makerOrderId, int price, int quantity) {
    if (kind == EventBatch.TRADE) {
      remainingQuantity -= quantity;
      writeLine(
          "trade",
          request.orderId(),
          price + "," + quantity + "," + makerFirm + "," + makerOrderId + ",");
    } else if (kind == EventBatch.CANCEL) {
      writeLine("cancel", makerOrderId, price + "," + quantity + ",,,");
    }
  }

  /** Ends the last step and flushes the output. */
  void finish() throws IOException {
    endStep();
    output.flush();
  }

  static boolean canRest(int type) {
    return type == OrderType.LIMIT || type == OrderType.POST_ONLY || type == OrderType.REPLACE;
  }

  private void endStep() {
    if (remainingQuantity > 0 && canRest(request.type())) {
      writeLine("rest", request.orderId(), request.price() + "," + remainingQuantity + ",,,");
    } else if (remainingQuantity > 0) {
      writeLine("expire", request.orderId(), "," + remainingQuantity + ",,,");
    }
    remainingQuantity = 0;
  }

  private void writeLine(String event, long orderId, String lastCells) {
    writeText(
        request.row()
            + ","
            + event
            + ","
            + request.firm()
            + ","
            + orderId
            + ","
            + lastCells
            + "\n");
  }

  private void writeText(String text) {
    try {
      output.write(text);
    } catch (IOException exception) {
      throw new UncheckedIOException(exception);
    }
  }
}

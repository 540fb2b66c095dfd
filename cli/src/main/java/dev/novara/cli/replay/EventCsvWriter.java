package dev.novara.cli.replay;

import dev.novara.client.RejectReason;
import dev.novara.cluster.command.EnumNames;
import dev.novara.protocol.EventBatch;
import dev.novara.protocol.OrderFlags;
import dev.novara.protocol.OrderType;
import dev.novara.protocol.ResultCode;
import java.io.IOException;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import org.agrona.concurrent.UnsafeBuffer;

/** Converts steps and their events to the lines of {@code replay}, and prints them. */
final class EventCsvWriter {
  private static final String HEADER =
      "row,event,firm,client_order_id,price,quantity,maker_firm,maker_order_id,reason\n";
  private static final int BUFFER_BYTES = 1 << 16;
  private static final int MAX_LINE_BYTES = 128;

  /** Represents an empty cell. */
  private static final int EMPTY = -1;

  private final OutputStream output;

  /** The lines that are not written yet. No value needs quoting. */
  private final byte[] bytes = new byte[BUFFER_BYTES];

  private final UnsafeBuffer buffer = new UnsafeBuffer(bytes);
  private int length;

  // The current step.
  private long row;
  private int firm;
  private int type;
  private int flags;
  private long orderId;
  private long targetId;
  private int price;

  /** The step's quantity that has not traded yet. Its line follows the step's events. */
  private int remainingQuantity;

  EventCsvWriter(OutputStream output) {
    this.output = output;
    appendText(HEADER);
  }

  /** Ends the previous step and starts the next row. {@link #writeResult} must follow. */
  void beginStep(
      int firm, int type, int flags, long orderId, int price, int quantity, long targetId) {
    endStep();
    row++;
    this.firm = firm;
    this.type = type;
    this.flags = flags;
    this.orderId = orderId;
    this.targetId = targetId;
    this.price = price;
    remainingQuantity = type <= OrderType.POST_ONLY || type == OrderType.REPLACE ? quantity : 0;
  }

  void writeResult(int resultCode, int removedPrice, int removedQuantity) {
    if (ResultCode.isRejection(resultCode)) {
      remainingQuantity = 0;
      beginLine("reject", firm, orderId, EMPTY, EMPTY);
      appendText(",," + EnumNames.toLowerCase(RejectReason.fromCode(resultCode)) + "\n");
    } else if (removedQuantity > 0) {
      addLine("cancel", targetId, removedPrice, removedQuantity);
      if ((flags & OrderFlags.KEEP_QUANTITY) != 0) {
        remainingQuantity = Math.min(remainingQuantity, removedQuantity);
      }
    }
  }

  /** Prints an event of the current step. {@code kind} is one of {@link EventBatch}. */
  void writeEvent(int kind, int makerFirm, long makerOrderId, int makerPrice, int quantity) {
    if (kind == EventBatch.TRADE) {
      remainingQuantity -= quantity;
      beginLine("trade", firm, orderId, makerPrice, quantity);
      appendCell(makerFirm);
      appendCell(makerOrderId);
      appendText("\n");
    } else if (kind == EventBatch.CANCEL) {
      // A close removes the orders of other firms than the step's.
      beginLine("cancel", makerFirm, makerOrderId, makerPrice, quantity);
      appendText(",,\n");
    }
  }

  /** Ends the last step and writes the buffered lines. */
  void finish() {
    endStep();
    flushLines();
  }

  static boolean canRest(int type) {
    return type == OrderType.LIMIT || type == OrderType.POST_ONLY || type == OrderType.REPLACE;
  }

  private void endStep() {
    if (remainingQuantity > 0 && canRest(type)) {
      addLine("rest", orderId, price, remainingQuantity);
    } else if (remainingQuantity > 0) {
      addLine("expire", orderId, EMPTY, remainingQuantity);
    }
    remainingQuantity = 0;
  }

  private void addLine(String event, long id, int linePrice, int quantity) {
    beginLine(event, firm, id, linePrice, quantity);
    appendText(",,\n");
  }

  /** Appends the cells up to the quantity, and its separator. */
  private void beginLine(String event, int lineFirm, long id, int linePrice, int quantity) {
    if (length > BUFFER_BYTES - MAX_LINE_BYTES) {
      flushLines();
    }
    appendCell(row);
    appendText(event);
    appendCell(EMPTY);
    appendCell(lineFirm);
    appendCell(id);
    appendCell(linePrice);
    appendCell(quantity);
  }

  private void appendCell(long value) {
    if (value != EMPTY) {
      length += buffer.putNaturalLongAscii(length, value);
    }
    bytes[length++] = ',';
  }

  private void appendText(String text) {
    length += buffer.putStringWithoutLengthAscii(length, text);
  }

  private void flushLines() {
    try {
      output.write(bytes, 0, length);
    } catch (IOException exception) {
      throw new UncheckedIOException(exception);
    }
    length = 0;
  }
}

package dev.novara.cli.replay;

import static dev.novara.cli.replay.EventLines.EMPTY;
import static java.nio.charset.StandardCharsets.US_ASCII;

import dev.novara.cli.replay.EventLines.Event;
import dev.novara.client.RejectReason;
import dev.novara.protocol.EventBatch;
import dev.novara.protocol.OrderFlags;
import dev.novara.protocol.OrderType;
import dev.novara.protocol.ResultCode;
import java.io.IOException;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;

/** Converts steps and their events to the lines of {@code replay}, and prints them. */
final class EventCsvWriter {
  private final OrderedExecutor<ByteBuffer> executor;
  private EventLines lines = new EventLines();
  private boolean hasHeader;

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
    executor = new OrderedExecutor<>(text -> writeText(output, text));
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
      addLine(Event.REJECT, orderId, EMPTY, EMPTY);
      lines.setReason(RejectReason.fromCode(resultCode));
    } else if (removedQuantity > 0) {
      addLine(Event.CANCEL, targetId, removedPrice, removedQuantity);
      if ((flags & OrderFlags.KEEP_QUANTITY) != 0) {
        remainingQuantity = Math.min(remainingQuantity, removedQuantity);
      }
    }
  }

  /** Prints an event of the current step. {@code kind} is one of {@link EventBatch}. */
  void writeEvent(int kind, int makerFirm, long makerOrderId, int makerPrice, int quantity) {
    if (kind == EventBatch.TRADE) {
      remainingQuantity -= quantity;
      addLine(Event.TRADE, orderId, makerPrice, quantity);
      lines.setMaker(makerFirm, makerOrderId);
    } else if (kind == EventBatch.CANCEL) {
      addLine(Event.CANCEL, makerOrderId, makerPrice, quantity);
    }
  }

  /** Ends the last step and writes the buffered lines. */
  void finish() {
    endStep();
    submitLines();
    executor.waitUntilConsumed();
  }

  static boolean canRest(int type) {
    return type == OrderType.LIMIT || type == OrderType.POST_ONLY || type == OrderType.REPLACE;
  }

  private void endStep() {
    if (remainingQuantity > 0 && canRest(type)) {
      addLine(Event.REST, orderId, price, remainingQuantity);
    } else if (remainingQuantity > 0) {
      addLine(Event.EXPIRE, orderId, EMPTY, remainingQuantity);
    }
    remainingQuantity = 0;
  }

  private void addLine(Event event, long id, int linePrice, int quantity) {
    if (lines.isFull()) {
      submitLines();
    }
    lines.addLine(row, event, firm, id, linePrice, quantity);
  }

  private void submitLines() {
    if (!hasHeader) {
      executor.submitTask(() -> ByteBuffer.wrap(EventLines.HEADER.getBytes(US_ASCII)));
      hasHeader = true;
    }
    executor.submitTask(lines::formatLines);
    lines = new EventLines();
  }

  private static void writeText(OutputStream output, ByteBuffer text) {
    try {
      output.write(text.array(), text.arrayOffset(), text.limit());
    } catch (IOException exception) {
      throw new UncheckedIOException(exception);
    }
  }
}

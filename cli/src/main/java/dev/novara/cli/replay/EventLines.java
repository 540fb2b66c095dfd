package dev.novara.cli.replay;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static java.util.Objects.requireNonNull;

import dev.novara.client.RejectReason;
import dev.novara.cluster.command.EnumNames;
import java.nio.ByteBuffer;
import java.util.EnumMap;
import java.util.Map;
import org.agrona.concurrent.UnsafeBuffer;

/** A batch of the lines of {@code replay}, which one thread adds and another formats. */
final class EventLines {
  static final String HEADER =
      "row,event,firm,client_order_id,price,quantity,maker_firm,maker_order_id,reason\n";

  /** Represents an empty cell. */
  static final int EMPTY = -1;

  enum Event {
    TRADE,
    REST,
    EXPIRE,
    CANCEL,
    REJECT
  }

  private static final int CAPACITY = 4096;
  private static final int MAX_LINE_BYTES = 128;
  private static final Map<Event, byte[]> EVENT_CELLS = encodeNames(Event.class, ",");
  private static final Map<RejectReason, byte[]> REASON_CELLS =
      encodeNames(RejectReason.class, "\n");
  private static final byte[] NO_REASON = {'\n'};

  private final long[] rows = new long[CAPACITY];
  private final Event[] events = new Event[CAPACITY];
  private final int[] firms = new int[CAPACITY];
  private final long[] orderIds = new long[CAPACITY];
  private final int[] prices = new int[CAPACITY];
  private final int[] quantities = new int[CAPACITY];
  private final int[] makerFirms = new int[CAPACITY];
  private final long[] makerOrderIds = new long[CAPACITY];
  private final RejectReason[] reasons = new RejectReason[CAPACITY];
  private int lineCount;

  boolean isFull() {
    return lineCount == CAPACITY;
  }

  void addLine(long row, Event event, int firm, long orderId, int price, int quantity) {
    rows[lineCount] = row;
    events[lineCount] = event;
    firms[lineCount] = firm;
    orderIds[lineCount] = orderId;
    prices[lineCount] = price;
    quantities[lineCount++] = quantity;
  }

  /** Completes the last line, which is a trade. */
  void setMaker(int makerFirm, long makerOrderId) {
    makerFirms[lineCount - 1] = makerFirm;
    makerOrderIds[lineCount - 1] = makerOrderId;
  }

  /** Completes the last line, which is a rejection. */
  void setReason(RejectReason reason) {
    reasons[lineCount - 1] = reason;
  }

  /** No value needs quoting. */
  ByteBuffer formatLines() {
    var text = new UnsafeBuffer(new byte[lineCount * MAX_LINE_BYTES]);
    int length = 0;
    for (int line = 0; line < lineCount; line++) {
      Event event = events[line];
      length = putNumber(text, length, rows[line]);
      length = putText(text, length, requireNonNull(EVENT_CELLS.get(event)));
      length = putNumber(text, length, firms[line]);
      length = putNumber(text, length, orderIds[line]);
      length = putNumber(text, length, prices[line]);
      length = putNumber(text, length, quantities[line]);
      length = putNumber(text, length, event == Event.TRADE ? makerFirms[line] : EMPTY);
      length = putNumber(text, length, event == Event.TRADE ? makerOrderIds[line] : EMPTY);
      length =
          putText(
              text,
              length,
              event == Event.REJECT ? requireNonNull(REASON_CELLS.get(reasons[line])) : NO_REASON);
    }
    return ByteBuffer.wrap(text.byteArray(), 0, length);
  }

  private static <E extends Enum<E>> Map<E, byte[]> encodeNames(Class<E> type, String suffix) {
    Map<E, byte[]> cells = new EnumMap<>(type);
    for (E constant : type.getEnumConstants()) {
      cells.put(constant, (EnumNames.toLowerCase(constant) + suffix).getBytes(US_ASCII));
    }
    return cells;
  }

  /** Writes a cell and its separator, and returns the offset after them. */
  private static int putNumber(UnsafeBuffer text, int offset, long value) {
    int end = value == EMPTY ? offset : offset + text.putNaturalLongAscii(offset, value);
    text.byteArray()[end] = ',';
    return end + 1;
  }

  private static int putText(UnsafeBuffer text, int offset, byte[] cell) {
    System.arraycopy(cell, 0, text.byteArray(), offset, cell.length);
    return offset + cell.length;
  }
}

package dev.novara.audit.check;

import dev.novara.audit.record.Request;
import java.util.List;

/** A final step, as the feed reports it. */
record LogStep(long step, int epoch, long timeMicros, Request request, Outcome outcome) {
  /** Creates a step without a time, as release 0.1.0 logged it. */
  LogStep(long step, int epoch, Request request, Outcome outcome) {
    this(step, epoch, 0, request, outcome);
  }

  /** The result of a step. {@code detail} is the word at offset 40 of its feed record. */
  record Outcome(int resultCode, long detail, int removedPrice, List<Event> events) {}

  /** A completion has its traded total as the price, and its resting quantity as the quantity. */
  record Event(
      int kind,
      int takerFirm,
      long takerOrderId,
      int makerFirm,
      long makerOrderId,
      int makerSide,
      int price,
      int quantity) {
    static final int TRADE = 1;
    static final int REMOVAL = 2;
    static final int COMPLETION = 3;
  }
}

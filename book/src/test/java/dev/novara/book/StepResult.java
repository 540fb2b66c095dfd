package dev.novara.book;

import dev.novara.protocol.EventBatch;
import dev.novara.protocol.OrderFlags;
import dev.novara.protocol.ResultCode;
import java.util.ArrayList;
import java.util.List;

/** The complete outcome of a step, whether or not it ran as a long order. */
record StepResult(int code, long detail, int removedPrice, List<Event> events) {
  /** An entry of an {@link EventBatch}. */
  record Event(int kind, long step, int takerFirm, long takerId, RestingOrder maker) {}

  /** Returns the book's events, and resets their count. */
  static List<Event> drainEvents(OrderBook book) {
    EventBatch batch = book.getEvents();
    List<Event> events = new ArrayList<>();
    for (int index = 0; index < batch.getCount(); index++) {
      var maker =
          new RestingOrder(
              batch.getMakerFirm(index),
              batch.getMakerOrderId(index),
              batch.getMakerSide(index),
              batch.getPrice(index),
              batch.getQuantity(index));
      events.add(
          new Event(
              batch.getKind(index),
              batch.getStep(index),
              batch.getTakerFirm(index),
              batch.getTakerOrderId(index),
              maker));
    }
    batch.setCount(0);
    return events;
  }

  /** Applies the step, and returns its first response and the events so far. */
  static StepResult startStep(OrderBook book, Step step) {
    int code = step.applyTo(book);
    boolean hasRemoved = code != ResultCode.DUPLICATE_ID && book.getRemovedQuantity() > 0;
    int removedPrice = hasRemoved ? book.getRemovedPrice() : 0;
    return new StepResult(code, book.getResultDetail(), removedPrice, drainEvents(book));
  }

  /** Commits and ends a long order, and returns the result as if it had needed only one call. */
  StepResult completeStep(OrderBook book, Step step) {
    if (code != ResultCode.PENDING) {
      return this;
    }
    book.commit();
    List<Event> allEvents = new ArrayList<>(events);
    while (book.isPending()) {
      book.resume();
      if (book.getEvents().getCount() > OrderBook.MAX_EVENTS_PER_CALL) {
        throw new AssertionError("resume added " + book.getEvents().getCount() + " events");
      }
      allEvents.addAll(drainEvents(book));
    }
    Event completion = allEvents.removeLast();
    if (completion.kind() != EventBatch.COMPLETE || completion.step() != book.getLastStep()) {
      throw new AssertionError("the last event of a long order is " + completion);
    }
    int traded = completion.maker().price();
    int resting = completion.maker().quantity();
    int quantity =
        OrderFlags.getOrderQuantity(step.flags(), step.quantity(), (int) (detail >>> 32));
    if (resting != 0 && traded + resting != quantity) {
      throw new AssertionError(completion + " does not add up to the quantity of " + step);
    }
    int finalCode =
        resting > 0
            ? ResultCode.RESTING
            : traded > 0 && traded == quantity ? ResultCode.FILLED : ResultCode.ACCEPTED;
    return new StepResult(finalCode, detail >>> 32 << 32 | traded, removedPrice, allEvents);
  }
}

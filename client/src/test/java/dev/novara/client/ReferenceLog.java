package dev.novara.client;

import dev.novara.book.OrderBook;
import dev.novara.protocol.EventBatch;
import dev.novara.protocol.ResultCode;
import dev.novara.protocol.StepBatch;
import dev.novara.protocol.VenueSettings;
import dev.novara.protocol.lane.EventWords;
import java.util.ArrayList;
import java.util.List;

/** The replicated steps, with the results and events that a replica derives from them. */
final class ReferenceLog implements AutoCloseable {
  record Event(long header, long step, long orderId, long priceQuantity) {
    int getFirm() {
      return EventWords.unpackFirm(header);
    }
  }

  record Result(
      int epoch,
      long step,
      long header,
      long orderId,
      long targetId,
      long priceQuantity,
      int code,
      long detail) {
    int getFirm() {
      return StepBatch.unpackFirm(header);
    }
  }

  private static final int STEP_HEADER_MASK = 0xFF_FFFF;

  private final List<Result> results = new ArrayList<>();
  private final List<List<Event>> eventsByStep = new ArrayList<>();
  private final OrderBook book;

  ReferenceLog(VenueSettings venue) {
    book = new OrderBook(venue);
  }

  void append(int epoch, StepBatch steps) {
    long[] words = steps.getWords();
    for (int index = 0; index < steps.getCount(); index++) {
      int offset = index * StepBatch.WORDS_PER_STEP;
      long header = words[offset] & STEP_HEADER_MASK;
      long orderId = words[offset + StepBatch.CLIENT_ORDER_ID_WORD];
      long targetId = words[offset + StepBatch.TARGET_ORDER_ID_WORD];
      long priceQuantity = words[offset + StepBatch.PRICE_QUANTITY_WORD];
      int code = book.apply(header, orderId, targetId, priceQuantity);
      long detail = book.getResultDetail();
      book.commit();
      results.add(
          new Result(
              epoch, book.getLastStep(), header, orderId, targetId, priceQuantity, code, detail));
      List<Event> events = new ArrayList<>();
      moveEvents(epoch, events);
      for (boolean isComplete = code != ResultCode.PENDING; !isComplete; ) {
        isComplete = book.resume();
        moveEvents(epoch, events);
      }
      eventsByStep.add(events);
    }
  }

  void truncate(long lastStep) {
    results.subList((int) lastStep, results.size()).clear();
    eventsByStep.subList((int) lastStep, eventsByStep.size()).clear();
    book.reset();
    book.applyAll(getSteps());
  }

  long getLastStep() {
    return results.size();
  }

  Result getResult(long step) {
    return results.get((int) step - 1);
  }

  List<Result> getResults() {
    return results;
  }

  List<Event> getEvents(long step) {
    return eventsByStep.get((int) step - 1);
  }

  List<Event> getEvents() {
    return eventsByStep.stream().flatMap(List::stream).toList();
  }

  int getRestingOrderCount() {
    return book.getRestingOrderCount();
  }

  StepBatch getSteps() {
    var steps = new StepBatch(results.size());
    for (Result result : results) {
      steps.add(
          result.getFirm(),
          StepBatch.unpackType(result.header),
          StepBatch.unpackFlags(result.header),
          result.orderId,
          (int) result.priceQuantity,
          (int) (result.priceQuantity >>> 32),
          result.targetId);
    }
    return steps;
  }

  @Override
  public void close() {
    book.close();
  }

  private void moveEvents(int epoch, List<Event> target) {
    EventBatch events = book.getEvents();
    for (int index = 0; index < events.getCount(); index++) {
      EventWords.split(
          epoch,
          events,
          index,
          (header, step, orderId, priceQuantity) ->
              target.add(new Event(header, step, orderId, priceQuantity)));
    }
    events.setCount(0);
  }
}

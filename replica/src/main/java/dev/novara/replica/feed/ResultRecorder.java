package dev.novara.replica.feed;

import dev.novara.book.BatchListener;
import dev.novara.book.OrderBook;
import dev.novara.book.StepRecords;
import dev.novara.protocol.EventBatch;
import dev.novara.protocol.feed.FeedRecord;
import org.jspecify.annotations.Nullable;

/** Counts a book's trades, and passes its results and events to a sink if there is one. */
final class ResultRecorder implements BatchListener {
  private final OrderBook book;
  private final int[] removedLevels = new int[OrderBook.MAX_STEPS_PER_ROUND];
  private @Nullable ResultSink sink;
  private long tradeCount;
  private long tradedQuantity;

  ResultRecorder(OrderBook book, @Nullable ResultSink sink) {
    this.book = book;
    this.sink = sink;
  }

  /** Sets the counts to 0, and replaces the sink. */
  void reset(@Nullable ResultSink nextSink) {
    sink = nextSink;
    tradeCount = 0;
    tradedQuantity = 0;
  }

  long getTradeCount() {
    return tradeCount;
  }

  long getTradedQuantity() {
    return tradedQuantity;
  }

  @Override
  public void onBatch(int firstIndex, int stepCount) {
    EventBatch events = book.getEvents();
    int reportedCount = 0;
    if (sink != null) {
      loadRemovedLevels(stepCount);
    }
    long stepBeforeBatch = book.getLastStep() - stepCount;
    for (int eventIndex = 0; eventIndex < events.getCount(); eventIndex++) {
      int endCount = (int) (events.getStep(eventIndex) - stepBeforeBatch);
      reportSteps(firstIndex, reportedCount, endCount);
      reportedCount = endCount;
      reportEvent(events.getWords(), eventIndex * EventBatch.WORDS_PER_EVENT);
    }
    reportSteps(firstIndex, reportedCount, stepCount);
  }

  @Override
  public void onResume(int index) {
    EventBatch events = book.getEvents();
    for (int eventIndex = 0; eventIndex < events.getCount(); eventIndex++) {
      reportEvent(events.getWords(), eventIndex * EventBatch.WORDS_PER_EVENT);
    }
  }

  /** In a loop of their own, the cache misses of the targets overlap. */
  private void loadRemovedLevels(int stepCount) {
    StepRecords records = book.getRecords();
    for (int index = 0; index < stepCount; index++) {
      removedLevels[index] = book.getRemovedLevel(records.getRecord(index));
    }
  }

  private void reportSteps(int firstIndex, int fromCount, int toCount) {
    ResultSink target = sink;
    if (target == null) {
      return;
    }
    StepRecords records = book.getRecords();
    for (int index = fromCount; index < toCount; index++) {
      long record = records.getRecord(index);
      target.addStep(
          firstIndex + index,
          StepRecords.getResultCode(record),
          StepRecords.getDetail(record),
          removedLevels[index]);
    }
  }

  private void reportEvent(long[] words, int offset) {
    if (FeedRecord.unpackKind(words[offset + EventBatch.HEADER_WORD]) == EventBatch.TRADE) {
      tradeCount++;
      tradedQuantity += words[offset + EventBatch.PRICE_QUANTITY_WORD] >>> Integer.SIZE;
    }
    if (sink != null) {
      sink.addEvent(
          words[offset + EventBatch.HEADER_WORD],
          words[offset + EventBatch.TAKER_ORDER_ID_WORD],
          words[offset + EventBatch.MAKER_ORDER_ID_WORD],
          words[offset + EventBatch.PRICE_QUANTITY_WORD]);
    }
  }
}

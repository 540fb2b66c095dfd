package dev.novara.replica.feed;

import dev.novara.book.OrderBook;
import dev.novara.book.StepListener;
import dev.novara.protocol.EventBatch;
import dev.novara.protocol.feed.FeedRecord;
import org.jspecify.annotations.Nullable;

/** Counts a book's trades, and passes its results and events to a sink if there is one. */
final class ResultRecorder implements StepListener {
  private final OrderBook book;
  private final @Nullable ResultSink sink;
  private long tradeCount;
  private long tradedQuantity;

  ResultRecorder(OrderBook book, @Nullable ResultSink sink) {
    this.book = book;
    this.sink = sink;
  }

  long getTradeCount() {
    return tradeCount;
  }

  long getTradedQuantity() {
    return tradedQuantity;
  }

  @Override
  public void onStep(int index, int resultCode, long resultDetail) {
    if (sink != null) {
      int removedPrice = book.getRemovedPrice();
      int removedLevel =
          removedPrice == 0 ? 0 : FeedRecord.packLevel(book.getRemovedSide(), removedPrice);
      sink.addStep(index, resultCode, resultDetail, removedLevel);
    }
    onResume(index);
  }

  @Override
  public void onResume(int index) {
    long[] words = book.getEvents().getWords();
    int endOffset = book.getEvents().getCount() * EventBatch.WORDS_PER_EVENT;
    for (int offset = 0; offset < endOffset; offset += EventBatch.WORDS_PER_EVENT) {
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
}

package dev.novara.cli.replay;

import dev.novara.book.OrderBook;
import dev.novara.book.StepListener;
import dev.novara.protocol.EventBatch;
import dev.novara.protocol.ResultCode;
import dev.novara.protocol.StepBatch;

/** Replays steps through a book in this process. */
final class OfflineReplay implements StepListener {
  private static final int INITIAL_CAPACITY = 1 << 16;
  private static final int GROWTH_FACTOR = 4;

  private final OrderBook book;
  private final StepBatch steps;
  private final EventCsvWriter writer;

  private OfflineReplay(OrderBook book, StepBatch steps, EventCsvWriter writer) {
    this.book = book;
    this.steps = steps;
    this.writer = writer;
  }

  static void replaySteps(int capacity, StepFile file, EventCsvWriter writer) {
    var unused = replayPages(capacity, false, file, 0, writer);
  }

  /**
   * Lets every order rest, in a book that is sized for the orders that really rest. Before that
   * book can fill, a larger one repeats the steps so far without output.
   */
  static void replayInGrowingBook(StepFile file, EventCsvWriter writer) {
    int maxCapacity = file.getSufficientCapacity();
    long pageIndex = 0;
    for (int size = INITIAL_CAPACITY; pageIndex < file.getPageCount(); size *= GROWTH_FACTOR) {
      pageIndex =
          replayPages(Math.min(size, maxCapacity), size < maxCapacity, file, pageIndex, writer);
    }
  }

  /** Prints the pages from {@code firstPageIndex} on, and returns the first that it did not. */
  private static long replayPages(
      int capacity,
      boolean stopsBeforeFull,
      StepFile file,
      long firstPageIndex,
      EventCsvWriter writer) {
    try (var book = new OrderBook(ReplayCommand.createVenue(capacity))) {
      long pageIndex = 0;
      for (; pageIndex < file.getPageCount(); pageIndex++) {
        StepBatch page = file.readPage(pageIndex);
        if (pageIndex < firstPageIndex) {
          book.applyAll(page);
        } else if (stopsBeforeFull && book.getRestingOrderCount() + page.getCount() > capacity) {
          break;
        } else {
          book.applyAll(page, new OfflineReplay(book, page, writer));
        }
      }
      return pageIndex;
    }
  }

  @Override
  public void onStep(int index, int resultCode, long resultDetail) {
    writer.beginStep(
        steps.getFirm(index),
        steps.getType(index),
        steps.getFlags(index),
        steps.getClientOrderId(index),
        steps.getPrice(index),
        steps.getQuantity(index),
        steps.getTargetOrderId(index));
    int removedQuantity = ResultCode.isRejection(resultCode) ? 0 : book.getRemovedQuantity();
    writer.writeResult(
        resultCode, removedQuantity > 0 ? book.getRemovedPrice() : 0, removedQuantity);
    writeEvents();
  }

  @Override
  public void onResume(int index) {
    writeEvents();
  }

  private void writeEvents() {
    EventBatch events = book.getEvents();
    for (int index = 0; index < events.getCount(); index++) {
      writer.writeEvent(
          events.getKind(index),
          events.getMakerFirm(index),
          events.getMakerOrderId(index),
          events.getPrice(index),
          events.getQuantity(index));
    }
  }
}

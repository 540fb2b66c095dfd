package dev.novara.cli.replay;

import dev.novara.protocol.Limits;
import dev.novara.protocol.StepBatch;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.file.Path;

/**
 * The steps of an order file, in a temporary file. One thread may append while another reads pages.
 * Every page but the last has {@link #PAGE_STEP_COUNT} steps.
 */
final class StepFile implements AutoCloseable {
  static final int PAGE_STEP_COUNT = 4096;

  private static final int STEP_BYTES = StepBatch.WORDS_PER_STEP * Long.BYTES;
  private static final int PAGE_BYTES = PAGE_STEP_COUNT * STEP_BYTES;

  private final TemporaryFile file;
  private final ByteBuffer writeBuffer = allocateBuffer();
  private final ByteBuffer readBuffer = allocateBuffer();
  private final StepBatch page = new StepBatch(PAGE_STEP_COUNT);
  private long loadedPageIndex = -1;

  // Guarded by this object's monitor.
  private long stepCount;
  private long restingTypeCount;
  private boolean isComplete;

  StepFile(Path directory) {
    file = new TemporaryFile(directory);
  }

  synchronized long getStepCount() {
    return stepCount;
  }

  /** Returns a book capacity with capacity for every step, those still to be appended included. */
  synchronized int getSufficientCapacity() {
    return Math.clamp(isComplete ? restingTypeCount : Long.MAX_VALUE, 1, Limits.MAX_BOOK_CAPACITY);
  }

  void appendSteps(StepBatch steps) {
    for (int first = 0; first < steps.getCount(); first += PAGE_STEP_COUNT) {
      int count = Math.min(PAGE_STEP_COUNT, steps.getCount() - first);
      writeBuffer.clear().limit(count * STEP_BYTES);
      writeBuffer
          .asLongBuffer()
          .put(
              steps.getWords(), first * StepBatch.WORDS_PER_STEP, count * StepBatch.WORDS_PER_STEP);
      file.appendBytes(writeBuffer);
    }
    int restingCount = 0;
    for (int index = 0; index < steps.getCount(); index++) {
      restingCount += EventCsvWriter.canRest(steps.getType(index)) ? 1 : 0;
    }
    synchronized (this) {
      stepCount += steps.getCount();
      restingTypeCount += restingCount;
      notifyAll();
    }
  }

  /** Says that no step follows. */
  synchronized void markComplete() {
    isComplete = true;
    notifyAll();
  }

  /** Returns true once the page can be read, or false if the file ends before it. */
  synchronized boolean waitForPage(long pageIndex) {
    try {
      while (!isComplete && stepCount < (pageIndex + 1) * PAGE_STEP_COUNT) {
        wait();
      }
    } catch (InterruptedException exception) {
      Thread.currentThread().interrupt();
      throw new IllegalStateException("interrupted before page " + pageIndex, exception);
    }
    return stepCount > pageIndex * PAGE_STEP_COUNT;
  }

  /** Returns the page that holds {@code row}, at {@link #getIndexInPage}. Rows count from 1. */
  StepBatch readPageOfRow(long row) {
    return readPage((row - 1) / PAGE_STEP_COUNT);
  }

  static int getIndexInPage(long row) {
    return (int) ((row - 1) % PAGE_STEP_COUNT);
  }

  /** Returns a batch that is valid until the next call. */
  StepBatch readPage(long pageIndex) {
    if (pageIndex != loadedPageIndex) {
      int count = (int) Math.min(PAGE_STEP_COUNT, getStepCount() - pageIndex * PAGE_STEP_COUNT);
      file.readBytes(pageIndex * PAGE_BYTES, readBuffer.clear().limit(count * STEP_BYTES));
      readBuffer.flip().asLongBuffer().get(page.getWords(), 0, count * StepBatch.WORDS_PER_STEP);
      page.setCount(count);
      loadedPageIndex = pageIndex;
    }
    return page;
  }

  /** A thread that still reads pages ends, or fails. */
  @Override
  public void close() throws IOException {
    file.close();
    markComplete();
  }

  private static ByteBuffer allocateBuffer() {
    return ByteBuffer.allocateDirect(PAGE_BYTES).order(ByteOrder.nativeOrder());
  }
}

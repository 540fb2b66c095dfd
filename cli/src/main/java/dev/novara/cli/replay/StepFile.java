package dev.novara.cli.replay;

import static java.nio.file.StandardOpenOption.DELETE_ON_CLOSE;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;

import dev.novara.protocol.IoErrors;
import dev.novara.protocol.Limits;
import dev.novara.protocol.NovaraException;
import dev.novara.protocol.StepBatch;
import java.io.EOFException;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;

/**
 * The steps of an order file, so that all rows of a pipe are checked before the first is applied.
 * The file is unlinked from the start, and no exit leaves it behind.
 */
final class StepFile implements AutoCloseable {
  static final int PAGE_STEP_COUNT = 4096;

  private static final int STEP_BYTES = StepBatch.WORDS_PER_STEP * Long.BYTES;
  private static final int PAGE_BYTES = PAGE_STEP_COUNT * STEP_BYTES;

  private final Path directory;
  private final FileChannel channel;
  private final ByteBuffer buffer =
      ByteBuffer.allocateDirect(PAGE_BYTES).order(ByteOrder.nativeOrder());
  private final StepBatch page = new StepBatch(PAGE_STEP_COUNT);
  private long loadedPageIndex = -1;
  private long stepCount;
  private long restingTypeCount;

  StepFile(Path directory) {
    this.directory = directory;
    try {
      Path path = Files.createTempFile(directory, "novara-replay-", ".tmp");
      channel = FileChannel.open(path, READ, WRITE, DELETE_ON_CLOSE);
    } catch (IOException exception) {
      throw createException(exception);
    }
  }

  long getStepCount() {
    return stepCount;
  }

  long getPageCount() {
    return Math.ceilDiv(stepCount, PAGE_STEP_COUNT);
  }

  /** Returns a book capacity with which every step can rest. */
  int getSufficientCapacity() {
    return Math.clamp(restingTypeCount, 1, Limits.MAX_BOOK_CAPACITY);
  }

  /** Every page but the last must have {@link #PAGE_STEP_COUNT} steps. */
  void appendPage(StepBatch steps) {
    int count = steps.getCount();
    buffer.clear().limit(count * STEP_BYTES);
    buffer.asLongBuffer().put(steps.getWords(), 0, count * StepBatch.WORDS_PER_STEP);
    try {
      while (buffer.hasRemaining()) {
        channel.write(buffer);
      }
    } catch (IOException exception) {
      throw createException(exception);
    }
    stepCount += count;
    for (int index = 0; index < count; index++) {
      restingTypeCount += EventCsvWriter.canRest(steps.getType(index)) ? 1 : 0;
    }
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
      int count = (int) Math.min(PAGE_STEP_COUNT, stepCount - pageIndex * PAGE_STEP_COUNT);
      buffer.clear().limit(count * STEP_BYTES);
      try {
        while (buffer.hasRemaining()) {
          if (channel.read(buffer, pageIndex * PAGE_BYTES + buffer.position()) < 0) {
            throw new EOFException("the file ends within page " + pageIndex);
          }
        }
      } catch (IOException exception) {
        throw createException(exception);
      }
      buffer.flip().asLongBuffer().get(page.getWords(), 0, count * StepBatch.WORDS_PER_STEP);
      page.setCount(count);
      loadedPageIndex = pageIndex;
    }
    return page;
  }

  @Override
  public void close() throws IOException {
    channel.close();
  }

  private NovaraException createException(IOException cause) {
    return IoErrors.createException(
        "cannot use a temporary file in " + directory + " (TMPDIR sets the directory)", cause);
  }
}

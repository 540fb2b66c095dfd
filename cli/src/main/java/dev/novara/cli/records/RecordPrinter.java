package dev.novara.cli.records;

import dev.novara.cli.FeedAccess;
import dev.novara.client.feed.FeedClient;
import dev.novara.client.feed.FeedListener;
import dev.novara.protocol.NovaraException;
import dev.novara.protocol.feed.FeedEvent;
import dev.novara.protocol.feed.FeedFilter;
import dev.novara.protocol.feed.FeedRecord;
import dev.novara.protocol.feed.FeedStep;
import dev.novara.replica.feed.StoredFeed;
import dev.novara.replica.storage.StoredLog;
import java.nio.charset.StandardCharsets;
import java.util.function.Consumer;
import java.util.function.LongConsumer;
import java.util.function.Predicate;

/** Prints the records of a range of steps as CSV, from a feed or from files. */
abstract class RecordPrinter implements FeedListener {
  static final String CLOSED_OUTPUT_MESSAGE =
      "cannot write to standard output, so the rows are incomplete";

  private static final long WAIT_NANOS = 100_000_000;
  private static final int FLUSH_CHARS = 1 << 16;

  final StringBuilder rows = new StringBuilder();
  final StepTimeFormat timeFormat = new StepTimeFormat();
  final long firstStep;
  final long lastStep;

  /** Takes rows, and returns false if the output is closed. */
  private Predicate<CharSequence> rowSink = RecordPrinter::writeRows;

  RecordPrinter(String header, long firstStep, long lastStep) {
    this.firstStep = firstStep;
    this.lastStep = lastStep;
    rows.append(header).append('\n');
  }

  static String formatFirm(int firm) {
    return firm == FeedRecord.HIDDEN_FIRM ? "" : Integer.toString(firm);
  }

  static String formatNonzero(long value) {
    return value == 0 ? "" : Long.toString(value);
  }

  /** The encoding of {@code System.out} depends on the locale. */
  private static boolean writeRows(CharSequence text) {
    System.out.writeBytes(text.toString().getBytes(StandardCharsets.UTF_8));
    return !System.out.checkError();
  }

  /** The subscription may also deliver records after {@link #lastStep}. */
  final void printSubscription(
      FeedAccess access, FeedFilter filter, boolean isRetrying, LongConsumer stepCounter) {
    int maxFailureCount = 2 * access.config().replicas().size();
    try (FeedClient client = access.openClient(this)) {
      client.subscribe(firstStep, filter, FeedClient.ANY_INCARNATION);
      boolean hasWarned = false;
      while (flushRows() && client.getCompleteStep() < lastStep) {
        long previousStep = client.getCompleteStep();
        client.poll(WAIT_NANOS);
        stepCounter.accept(client.getCompleteStep() - previousStep);
        boolean isUnavailable = client.getFailureCount() >= maxFailureCount;
        if (isUnavailable && !hasWarned) {
          String message =
              "no replica serves step %d: %s"
                  .formatted(client.getCompleteStep() + 1, client.getLastFailure());
          if (!isRetrying) {
            throw new NovaraException(message);
          }
          System.err.println("novara: " + message + "; retrying");
        }
        hasWarned = isUnavailable;
      }
    }
  }

  /** Call it before the first row. */
  final void redirectRows(Predicate<CharSequence> sink, boolean hasHeader) {
    rowSink = sink;
    if (!hasHeader) {
      rows.setLength(0);
    }
  }

  /** Returns false if only events have rows. */
  boolean printsSteps() {
    return true;
  }

  /** Is called before {@code feed} reads the range from {@code log}. */
  void prepareFeed(StoredLog log, StoredFeed feed) {}

  final void printStoredRecords(
      StoredLog log, ProgressReporter progress, Consumer<String> defectListener) {
    try (var feed = new StoredFeed(log, printsSteps(), progress::addProgress)) {
      prepareFeed(log, feed);
      feed.readRecords(firstStep, lastStep, this::printRecord, defectListener);
    } finally {
      flushRows();
    }
  }

  /** Fails if any row could not be written, as on a full disk. */
  final void checkOutput() {
    if (!flushRows()) {
      throw new NovaraException(CLOSED_OUTPUT_MESSAGE);
    }
  }

  private boolean printRecord(FeedRecord feedRecord) {
    switch (feedRecord) {
      case FeedStep step -> onStep(step);
      case FeedEvent event -> onEvent(event);
    }
    return rows.length() < FLUSH_CHARS || flushRows();
  }

  /** Returns false if the output is closed. */
  private boolean flushRows() {
    boolean isOpen = rowSink.test(rows);
    rows.setLength(0);
    return isOpen;
  }
}

package dev.novara.cli.replay;

import dev.novara.client.LaneClient;
import dev.novara.client.LaneListener;
import dev.novara.client.OfferResult;
import dev.novara.client.OrderRequest;
import dev.novara.client.Response;
import dev.novara.protocol.NovaraException;
import dev.novara.protocol.StepBatch;
import java.nio.file.Path;
import java.time.Duration;
import org.agrona.concurrent.BackoffIdleStrategy;
import org.agrona.concurrent.IdleStrategy;

/** Sends rows on lane 0 of a new cluster, in the order that a {@link RowCursor} chooses. */
final class RowSender implements LaneListener {
  private static final Duration PROGRESS_TIMEOUT = Duration.ofSeconds(30);
  private static final Duration REPORT_INTERVAL = Duration.ofSeconds(2);

  private final StepFile steps;
  private final OrderRequest request = new OrderRequest();
  private final RowCursor cursor;

  RowSender(StepFile steps, boolean isPipelined) {
    this.steps = steps;
    cursor = new RowCursor(isPipelined);
  }

  /** Returns true once every row is final, or false if a failover has reordered the rows. */
  boolean sendRows(Path laneDirectory) {
    try (LaneClient client = LaneClient.open(laneDirectory, 0, this)) {
      IdleStrategy idleStrategy = new BackoffIdleStrategy();
      long progressNanos = System.nanoTime();
      long reportNanos = progressNanos;
      while (cursor.getFinalRow() < steps.getStepCount() && !cursor.isReordered()) {
        long earlierFinalRow = cursor.getFinalRow();
        idleStrategy.idle(client.poll() + offerNextRow(client));
        long nowNanos = System.nanoTime();
        if (cursor.getFinalRow() > earlierFinalRow) {
          progressNanos = nowNanos;
        } else if (nowNanos - progressNanos > PROGRESS_TIMEOUT.toNanos()) {
          throw new NovaraException(
              "row %d is not final after %d s"
                  .formatted(cursor.getFinalRow() + 1, PROGRESS_TIMEOUT.toSeconds()));
        }
        if (nowNanos - reportNanos > REPORT_INTERVAL.toNanos()) {
          reportNanos = nowNanos;
          System.err.println(
              cursor.getFinalRow() + " of " + steps.getStepCount() + " rows are final");
        }
      }
      return !cursor.isReordered();
    }
  }

  @Override
  public void onResponse(Response response) {
    if (response.isBusy()) {
      cursor.onBusy();
    } else {
      cursor.onApplied(response.getStep());
    }
  }

  @Override
  public void onFinal(Response response) {
    cursor.onFinal();
  }

  @Override
  public void onRevoked(Response response) {
    cursor.onRevoked();
  }

  /** The events are read from the replicas afterward. */
  @Override
  public void onEventGap(long firstStep, long lastStep) {}

  /** Returns 1 if a row is enqueued, and otherwise 0. */
  private int offerNextRow(LaneClient client) {
    long row = cursor.getNextRow();
    if (row == RowCursor.NO_ROW || row > steps.getStepCount()) {
      return 0;
    }
    long[] words = steps.readPage((row - 1) / StepFile.PAGE_STEP_COUNT).getWords();
    int offset = (int) ((row - 1) % StepFile.PAGE_STEP_COUNT) * StepBatch.WORDS_PER_STEP;
    request.setWords(
        words[offset],
        words[offset + StepBatch.CLIENT_ORDER_ID_WORD],
        words[offset + StepBatch.TARGET_ORDER_ID_WORD],
        words[offset + StepBatch.PRICE_QUANTITY_WORD]);
    if (client.offer(request) != OfferResult.ENQUEUED) {
      return 0;
    }
    cursor.onSent();
    return 1;
  }
}

package dev.novara.cli.replay;

import dev.novara.client.LaneClient;
import dev.novara.client.LaneListener;
import dev.novara.client.OfferResult;
import dev.novara.client.OrderRequest;
import dev.novara.client.Response;
import dev.novara.cluster.command.ControlSender;
import dev.novara.protocol.ClusterConfig;
import dev.novara.protocol.ControlStep;
import dev.novara.protocol.NovaraException;
import dev.novara.protocol.OrderType;
import dev.novara.protocol.StepBatch;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Objects;
import org.agrona.concurrent.BackoffIdleStrategy;
import org.agrona.concurrent.IdleStrategy;

/**
 * Sends rows to a new cluster, in the order that a {@link RowCursor} chooses: requests on lane 0,
 * and the venue's steps of an export as the operator.
 */
final class RowSender implements LaneListener {
  /** The steps before the first row. A new venue without limits logs only its protocol version. */
  static final int INITIAL_STEP_COUNT = 1;

  private static final Duration PROGRESS_TIMEOUT = Duration.ofSeconds(30);
  private static final Duration REPORT_INTERVAL = Duration.ofSeconds(2);

  private final StepFile steps;
  private final OrderRequest request = new OrderRequest();
  private final RowCursor cursor;

  RowSender(StepFile steps, boolean sendsBeforeFinality) {
    this.steps = steps;
    cursor = new RowCursor(sendsBeforeFinality);
  }

  /** Returns true once every row is final, or false if a failover has reordered the rows. */
  boolean sendRows(ClusterConfig config) {
    Path laneDirectory = config.sequencers().getFirst().laneDirectory();
    try (LaneClient client = LaneClient.open(laneDirectory, 0, this);
        var operator = new ControlSender(config, (int) PROGRESS_TIMEOUT.toSeconds())) {
      IdleStrategy idleStrategy = new BackoffIdleStrategy();
      long progressNanos = System.nanoTime();
      long reportNanos = progressNanos;
      while (cursor.getFinalRow() < steps.getStepCount() && !cursor.isReordered()) {
        long earlierFinalRow = cursor.getFinalRow();
        idleStrategy.idle(client.poll() + offerNextRow(client, operator));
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
      cursor.onApplied(response.getStep() - INITIAL_STEP_COUNT);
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
  private int offerNextRow(LaneClient client, ControlSender operator) {
    long row = cursor.getNextRow();
    if (row == RowCursor.NO_ROW || row > steps.getStepCount()) {
      return 0;
    }
    long[] words = steps.readPageOfRow(row).getWords();
    int offset = StepFile.getIndexInPage(row) * StepBatch.WORDS_PER_STEP;
    int type = StepBatch.unpackType(words[offset]);
    if (type == OrderType.CONTROL || type == OrderType.MALFORMED) {
      ControlStep control =
          ControlStep.decode(
              words[offset],
              words[offset + StepBatch.TARGET_ORDER_ID_WORD],
              words[offset + StepBatch.PRICE_QUANTITY_WORD]);
      return sendControl(operator, Objects.requireNonNullElse(control, ExportRowParser.NO_EFFECT));
    }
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

  /** Returns 0 while an earlier row is open, because a control does not pass through the lane. */
  private int sendControl(ControlSender operator, ControlStep control) {
    if (!cursor.isSettled()) {
      return 0;
    }
    cursor.onSent();
    cursor.onApplied(operator.sendControl(control).step() - INITIAL_STEP_COUNT);
    cursor.onFinal();
    return 1;
  }
}

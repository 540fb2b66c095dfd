package dev.novara.cli.records;

import dev.novara.client.feed.FeedListener;
import dev.novara.cluster.command.OrderLabels;
import dev.novara.cluster.command.OrderLabels.Label;
import dev.novara.protocol.NovaraException;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import org.agrona.DirectBuffer;
import org.jspecify.annotations.Nullable;

/**
 * Finds the Account and ClOrdID of the orders that trade in a range of steps. It follows the
 * range's gateway records, and reads ever more of the earlier ones if an order can be older.
 */
final class LabelFinder implements FeedListener {
  private static final long MIN_LOOKBACK_STEPS = 1 << 20;
  private static final int LOOKBACK_FACTOR = 8;

  /** The id of a FIX order is the gateway's UTC time in microseconds, which is after 2020. */
  private static final long MIN_ORDER_ID = 1_600_000_000_000_000L;

  private static final long MAX_CLOCK_ERROR_MICROS = TimeUnit.HOURS.toMicros(1);

  /** The log around the range. */
  interface Source {
    /** Returns a step that precedes the firm's gateway records, or 0 if it has none so far. */
    long findFirstRecordStep(int firm);

    /** Passes the gateway records of those steps to {@code listener}. */
    void readRecords(long firstStep, long lastStep, FeedListener listener);
  }

  private final Supplier<OrderLabels> factory;
  private final Source source;
  private OrderLabels labels;

  /** It has the records from this step on. */
  private long firstStep;

  private long firstTimeMicros = Long.MAX_VALUE;
  private boolean hasFailed;

  LabelFinder(Supplier<OrderLabels> factory, Source source, long firstStep) {
    this.factory = factory;
    this.source = source;
    this.firstStep = firstStep;
    labels = factory.get();
  }

  @Override
  public void onGatewayRecord(
      long step, long timeMicros, int firm, DirectBuffer buffer, int offset, int length) {
    byte[] record = new byte[length];
    buffer.getBytes(offset, record);
    labels.addRecord(firm, record);
    firstTimeMicros = Math.min(firstTimeMicros, timeMicros);
  }

  /** It must have all records through {@code step}, in which the order trades. */
  @Nullable Label findLabel(int firm, long orderId, long step) {
    Label label = labels.findLabel(firm, orderId);
    while (label == null && mayPrecedeRecords(firm, orderId)) {
      long stepCount = Math.max(MIN_LOOKBACK_STEPS, LOOKBACK_FACTOR * (step - firstStep));
      readFrom(Math.max(source.findFirstRecordStep(firm), step - stepCount), step);
      label = labels.findLabel(firm, orderId);
    }
    return label;
  }

  private boolean mayPrecedeRecords(int firm, long orderId) {
    if (hasFailed || orderId < MIN_ORDER_ID || orderId - MAX_CLOCK_ERROR_MICROS > firstTimeMicros) {
      return false;
    }
    long firstRecordStep = source.findFirstRecordStep(firm);
    return firstRecordStep > 0 && firstRecordStep < firstStep;
  }

  private void readFrom(long newFirstStep, long lastStep) {
    var longer = new LabelFinder(factory, source, newFirstStep);
    try {
      source.readRecords(newFirstStep, lastStep, longer);
      labels = longer.labels;
      firstStep = newFirstStep;
      firstTimeMicros = longer.firstTimeMicros;
    } catch (NovaraException exception) {
      hasFailed = true;
      System.err.println(
          "novara: orders from before step %d lack their Account and ClOrdID: %s"
              .formatted(firstStep, exception.getMessage()));
    }
  }
}

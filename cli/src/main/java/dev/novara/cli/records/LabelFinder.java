package dev.novara.cli.records;

import dev.novara.client.feed.FeedListener;
import dev.novara.cluster.command.OrderLabels;
import dev.novara.cluster.command.OrderLabels.Label;
import dev.novara.protocol.NovaraException;
import dev.novara.protocol.feed.FeedStep;
import java.util.function.Supplier;
import org.agrona.DirectBuffer;
import org.jspecify.annotations.Nullable;

/**
 * Finds the Account and ClOrdID of the orders that trade in a range of steps. It follows the range,
 * and reads ever more of the earlier steps while a label depends on them.
 */
final class LabelFinder implements FeedListener {
  private static final long MIN_LOOKBACK_STEPS = 1 << 20;
  private static final int LOOKBACK_FACTOR = 8;

  /** The log around the range. */
  interface Source {
    /** Returns a step that precedes the firm's gateway records, or 0 if it has none so far. */
    long findFirstRecordStep(int firm);

    /**
     * Passes those steps and their gateway records to {@code listener}.
     *
     * @throws NovaraException if a step is missing
     */
    void readRecords(long firstStep, long lastStep, FeedListener listener);
  }

  private final Supplier<OrderLabels> factory;
  private final Source source;
  private OrderLabels labels;

  /** It has the records from this step on. */
  private long firstStep;

  /** The highest step from which a read has failed, or 0. */
  private long unreadableStep;

  private @Nullable NovaraException readFailure;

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
  }

  @Override
  public void onStep(FeedStep step) {
    labels.addStep(step);
  }

  /**
   * It must have all records through {@code step}, in which the order trades.
   *
   * @throws NovaraException if the label depends on steps that are missing
   */
  Label findLabel(int firm, long orderId, long step) {
    long firstRecordStep = source.findFirstRecordStep(firm);
    if (firstRecordStep == 0) {
      return Label.NONE;
    }
    while (true) {
      Label label = labels.findLabel(firm, orderId, firstStep <= firstRecordStep);
      if (label != null) {
        return label;
      }
      if (readFailure != null && unreadableStep + 1 == firstStep) {
        throw new NovaraException(
            "the Account and ClOrdID of order %d of firm %d, which trades in step %d, depend on steps before %d: %s; --no-labels prints the trades without them"
                .formatted(orderId, firm, step, firstStep, readFailure.getMessage()),
            readFailure);
      }
      long stepCount = Math.max(MIN_LOOKBACK_STEPS, LOOKBACK_FACTOR * (step - firstStep));
      long newFirstStep = Math.max(firstRecordStep, step - stepCount);
      readFrom(
          newFirstStep > unreadableStep ? newFirstStep : (unreadableStep + firstStep) / 2, step);
    }
  }

  private void readFrom(long newFirstStep, long lastStep) {
    var longer = new LabelFinder(factory, source, newFirstStep);
    try {
      source.readRecords(newFirstStep, lastStep, longer);
      labels = longer.labels;
      firstStep = newFirstStep;
    } catch (NovaraException exception) {
      unreadableStep = newFirstStep;
      readFailure = exception;
    }
  }
}

package dev.novara.client.events;

import dev.novara.client.ReplicaFeed;
import dev.novara.client.recovery.ForeignRequestFinder;
import dev.novara.client.recovery.RequestRecovery;
import dev.novara.protocol.EpochHistory;
import dev.novara.protocol.feed.FeedRecord;
import dev.novara.protocol.feed.FeedStep;
import dev.novara.protocol.lane.EventWords;
import java.nio.ByteOrder;
import java.util.ArrayDeque;
import org.agrona.collections.LongArrayList;
import org.agrona.concurrent.UnsafeBuffer;
import org.jspecify.annotations.Nullable;

/** Reads the replicas' feed: to refill a gap, or only to learn finality that the seats do not. */
final class FeedEventSource implements EventSource, ReplicaFeed.Handler {
  private enum Mode {
    IDLE,
    FINALITY_ONLY,
    REFILL
  }

  private final ReplicaFeed feed;
  private final FinalityView finality;
  private final RevokedStepsReporter revokedSteps;
  private final @Nullable ForeignRequestFinder finder;

  /** The steps of a recovery that wait for the revoked steps of earlier epochs to be reported. */
  private final ArrayDeque<FeedStep> deferredSteps = new ArrayDeque<>();

  private final LongArrayList bufferedWords = new LongArrayList();

  private int readOffset;
  private Mode mode = Mode.IDLE;
  private long firstStep;
  private long skipCount;
  private long progressStep;
  private long lastBufferedStep;
  private @Nullable RequestRecovery recovery;

  FeedEventSource(
      ReplicaFeed feed,
      FinalityView finality,
      RevokedStepsReporter revokedSteps,
      @Nullable ForeignRequestFinder finder) {
    this.revokedSteps = revokedSteps;
    this.finder = finder;
    this.feed = feed;
    this.finality = finality;
  }

  boolean isSubscribed() {
    return mode != Mode.IDLE;
  }

  boolean isRefilling() {
    return mode == Mode.REFILL;
  }

  /** Passes the lane's steps to {@code recovery} while refilling. */
  void setRecovery(@Nullable RequestRecovery recovery) {
    this.recovery = recovery;
  }

  /** Starts to receive events at event {@code eventIndex} of {@code step}. */
  void startRefill(long step, long eventIndex) {
    mode = Mode.REFILL;
    firstStep = step;
    skipCount = eventIndex;
    progressStep = 0;
    lastBufferedStep = 0;
    clearBuffer();
    if (recovery != null && recovery.needsRejections()) {
      feed.subscribeWithRejections(step, this);
    } else {
      feed.subscribe(step, this);
    }
  }

  /** Starts or stops following finality. It has no effect during a refill. */
  void setFinalityNeeded(boolean isNeeded) {
    if (isNeeded && mode == Mode.IDLE) {
      mode = Mode.FINALITY_ONLY;
      feed.subscribeToFinality(this);
    } else if (!isNeeded && mode == Mode.FINALITY_ONLY) {
      unsubscribe();
    }
  }

  void unsubscribe() {
    mode = Mode.IDLE;
    clearBuffer();
    feed.unsubscribe();
  }

  /** Leaves records in the socket while others are buffered, unless those lack their finality. */
  void pollFeed() {
    if (mode == Mode.IDLE) {
      return;
    }
    while (!deferredSteps.isEmpty() && !isDeferred(deferredSteps.getFirst())) {
      deliverStep(deferredSteps.getFirst());
      deferredSteps.removeFirst();
    }
    if (readOffset == bufferedWords.size() && deferredSteps.isEmpty()) {
      clearBuffer();
    } else if (lastBufferedStep <= finality.getFinalStep()) {
      return;
    }
    try {
      feed.poll();
      if (!finality.isCurrent() && feed.isCurrent()) {
        finality.acceptCurrentPosition();
      }
    } catch (RuntimeException exception) {
      // The failed poll may have dropped records, so the next one subscribes again.
      unsubscribe();
      throw exception;
    }
  }

  @Override
  public boolean peekEvent(long[] words) {
    if (readOffset == bufferedWords.size()
        || (!deferredSteps.isEmpty()
            && bufferedWords.getLong(readOffset + EventWords.STEP)
                >= deferredSteps.getFirst().getStep())) {
      return false;
    }
    for (int word = 0; word < EventWords.WORD_COUNT; word++) {
      words[word] = bufferedWords.getLong(readOffset + word);
    }
    return true;
  }

  @Override
  public void consumeEvent() {
    readOffset += EventWords.WORD_COUNT;
  }

  @Override
  public long getDrainedStep(long finalStep) {
    return Math.min(
        finalStep, deferredSteps.isEmpty() ? progressStep : deferredSteps.getFirst().getStep() - 1);
  }

  @Override
  public void onFinality(long finalStep, EpochHistory finalHistory) {
    finality.addFinality(finalStep, finalHistory);
  }

  @Override
  public void onStep(FeedStep step) {
    if (deferredSteps.isEmpty() && !isDeferred(step)) {
      deliverStep(step);
    } else {
      lastBufferedStep = step.getStep();
      deferredSteps.add(copyStep(step));
    }
  }

  private static FeedStep copyStep(FeedStep step) {
    var buffer = new UnsafeBuffer(new byte[FeedRecord.BYTES]);
    for (int word = 0; word < FeedRecord.WORD_COUNT; word++) {
      buffer.putLong(word * Long.BYTES, step.getWord(word), ByteOrder.LITTLE_ENDIAN);
    }
    var copy = new FeedStep();
    copy.wrap(buffer, 0);
    return copy;
  }

  private boolean isDeferred(FeedStep step) {
    return recovery != null && step.getEpoch() > revokedSteps.getReportedEpoch();
  }

  private void deliverStep(FeedStep step) {
    if (recovery != null) {
      recovery.matchStep(step);
    } else if (finder != null) {
      finder.addStep(step);
    }
  }

  @Override
  public void onEvent(long header, long step, long orderId, long priceQuantity) {
    if (step != firstStep || skipCount-- <= 0) {
      lastBufferedStep = step;
      bufferedWords.addLong(header);
      bufferedWords.addLong(step);
      bufferedWords.addLong(orderId);
      bufferedWords.addLong(priceQuantity);
    }
  }

  @Override
  public void onProgress(long step) {
    progressStep = step;
  }

  private void clearBuffer() {
    bufferedWords.clear();
    deferredSteps.clear();
    readOffset = 0;
  }
}

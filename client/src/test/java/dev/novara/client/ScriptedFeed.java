package dev.novara.client;

import dev.novara.client.ReferenceLog.Event;
import dev.novara.client.ReferenceLog.Result;
import dev.novara.protocol.OrderType;
import dev.novara.protocol.RejectionTag;
import dev.novara.protocol.StepBatch;
import dev.novara.protocol.feed.FeedRecord;
import dev.novara.protocol.feed.FeedStep;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.function.IntSupplier;
import org.agrona.concurrent.UnsafeBuffer;

/** Serves a {@link ScriptedVenue}'s final steps. A poll may end in the middle of a step. */
final class ScriptedFeed implements ReplicaFeed {
  private final ScriptedVenue venue;
  private final int lane;
  private final IntSupplier recordLimits;
  private Handler handler;
  private long nextStep;
  private int nextRecordIndex;
  private int refillCount;
  private boolean includesRejections;
  private boolean isReachable = true;
  private boolean isCurrent;

  /** {@code recordLimits} gives the most records of each poll. */
  ScriptedFeed(ScriptedVenue venue, int lane, IntSupplier recordLimits) {
    this.venue = venue;
    this.lane = lane;
    this.recordLimits = recordLimits;
  }

  void setReachable(boolean isReachable) {
    this.isReachable = isReachable;
  }

  int getRefillCount() {
    return refillCount;
  }

  boolean isSubscribed() {
    return handler != null;
  }

  @Override
  public void subscribe(long firstStep, Handler handler) {
    this.handler = handler;
    nextStep = firstStep;
    nextRecordIndex = 0;
    refillCount++;
    includesRejections = false;
  }

  @Override
  public void subscribeWithRejections(long firstStep, Handler handler) {
    subscribe(firstStep, handler);
    includesRejections = true;
  }

  @Override
  public void subscribeToFinality(Handler handler) {
    this.handler = handler;
    nextStep = Long.MAX_VALUE;
  }

  @Override
  public void unsubscribe() {
    handler = null;
  }

  @Override
  public void poll() {
    int limit = isReachable ? recordLimits.getAsInt() : 0;
    for (int count = 0; count < limit && nextStep <= venue.getFinalStep(); count++) {
      deliverRecord();
    }
    // Finality trails the records on some polls, as it may on a real connection.
    isCurrent = limit % 2 == 1;
    if (isCurrent) {
      handler.onFinality(venue.getFinalStep(), venue.getHistory());
    }
  }

  @Override
  public boolean isCurrent() {
    return isCurrent;
  }

  @Override
  public void close() {
    unsubscribe();
  }

  private static FeedStep encodeStep(Result result) {
    var words = new long[FeedRecord.WORD_COUNT];
    words[FeedRecord.STEP_WORD] = result.step();
    words[FeedRecord.HEADER_WORD] = FeedRecord.packStepHeader(result.header(), result.code());
    words[FeedRecord.ORDER_ID_WORD] = result.orderId();
    words[FeedRecord.OTHER_ORDER_ID_WORD] = result.targetId();
    words[FeedRecord.PRICE_QUANTITY_WORD] = result.priceQuantity();
    words[FeedRecord.DETAIL_WORD] = result.detail();
    words[FeedRecord.EPOCH_WORD] = result.epoch();
    ByteBuffer bytes = ByteBuffer.allocate(FeedRecord.BYTES).order(ByteOrder.LITTLE_ENDIAN);
    bytes.asLongBuffer().put(words);
    var step = new FeedStep();
    step.wrap(new UnsafeBuffer(bytes), 0);
    return step;
  }

  private void deliverRecord() {
    int index = nextRecordIndex++;
    if (index == 0) {
      Result result = venue.log.getResult(nextStep);
      if (StepBatch.unpackType(result.header()) == OrderType.MALFORMED
          ? includesRejections && RejectionTag.getLane(result.orderId()) == lane
          : ScriptedVenue.VENUE.getLane(result.getFirm()) == lane) {
        handler.onStep(encodeStep(result));
      }
    } else if (index <= venue.log.getEvents(nextStep).size()) {
      Event event = venue.log.getEvents(nextStep).get(index - 1);
      if (ScriptedVenue.VENUE.getLane(event.getFirm()) == lane) {
        handler.onEvent(event.header(), event.step(), event.orderId(), event.priceQuantity());
      }
    } else {
      nextRecordIndex = 0;
      handler.onProgress(nextStep++);
    }
  }
}

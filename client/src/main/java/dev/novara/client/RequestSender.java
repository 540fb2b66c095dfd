package dev.novara.client;

import dev.novara.client.lane.DisconnectRegistration;
import dev.novara.client.recovery.ClientState;
import dev.novara.client.recovery.OpenQueue;
import dev.novara.protocol.StepBatch;
import dev.novara.protocol.lane.RequestChannel;
import dev.novara.protocol.lane.SessionRecord;
import org.agrona.concurrent.NanoClock;

/** Stages each request in the lane and in the state file, while both have space for its answer. */
final class RequestSender {
  private final ClientState state;
  private final RequestChannel channel;
  private final DisconnectRegistration registration;
  private final SessionRecord record;
  private final int ringCapacity;
  private long nextSequence;

  /** Stays true after a discard, so that a publish without requests warms the same code. */
  private boolean isPublishDue;

  /** Requests are refused from this sequence number on, with {@link #refusal}. */
  private long sequenceLimit;

  /** The limit of the first staged request's timestamp, which {@link #publishNow} renews. */
  private long latestTimestampNanos;

  private OfferResult refusal = OfferResult.DISCONNECTED;

  RequestSender(
      ClientState state,
      RequestChannel channel,
      DisconnectRegistration registration,
      SessionRecord record,
      int laneRingCapacity) {
    this.record = record;
    this.registration = registration;
    this.state = state;
    this.channel = channel;
    ringCapacity = Math.min(laneRingCapacity, state.requestCapacity);
    nextSequence = state.getPublishedEnd();
  }

  OfferResult stage(OrderRequest request, long nowNanos) {
    long sequence = nextSequence;
    if (sequence >= sequenceLimit) {
      return refusal;
    }
    long header = request.header;
    if (registration.hasBlockedFirm(nowNanos) && registration.isRequestBlocked(header, nowNanos)) {
      return OfferResult.DISCONNECTED;
    }
    limitTimestamp(nowNanos);
    long orderId = request.clientOrderId;
    long targetId = request.targetOrderId;
    long priceQuantity = request.priceQuantity;
    long laneSequence =
        channel.stage(nowNanos, header, orderId, targetId, priceQuantity, request.slackNanos);
    if (laneSequence < 0) {
      return reportRefusal(laneSequence, nowNanos);
    }
    state.saveRequest(sequence, nowNanos, header, orderId, targetId, priceQuantity);
    nextSequence = sequence + 1;
    isPublishDue = true;
    return OfferResult.ENQUEUED;
  }

  /** Stages the first requests of {@code batch} that are not refused, and returns their count. */
  int stageBatch(StepBatch batch, long nowNanos) {
    long[] words = batch.getWords();
    int maxCount = Math.min(batch.getCount(), getFreeSlotCount());
    if (registration.hasBlockedFirm(nowNanos)) {
      maxCount = countUnblockedRequests(words, maxCount, nowNanos);
    }
    if (maxCount == 0) {
      // The lane of a closed client is no longer mapped.
      return 0;
    }
    limitTimestamp(nowNanos);
    int count = (int) channel.stageBatch(nowNanos, words, maxCount);
    if (count < 0) {
      reportRefusal(count, nowNanos);
      return 0;
    }
    state.saveRequests(nextSequence, nowNanos, words, count);
    nextSequence += count;
    isPublishDue |= count > 0;
    return count;
  }

  private OfferResult reportRefusal(long channelResult, long nowNanos) {
    if (channelResult != RequestChannel.CLOSED_INTERVAL) {
      return OfferResult.RING_FULL;
    }
    record.publishSendAttempt(nowNanos);
    return OfferResult.CLOSED_INTERVAL;
  }

  private void limitTimestamp(long nowNanos) {
    if (!hasStagedRequests()) {
      latestTimestampNanos = registration.getLatestTimestamp(nowNanos);
    }
  }

  private int countUnblockedRequests(long[] words, int maxCount, long nowNanos) {
    int count = 0;
    while (count < maxCount
        && !registration.isRequestBlocked(words[count * StepBatch.WORDS_PER_STEP], nowNanos)) {
      count++;
    }
    return count;
  }

  void discardStaged() {
    nextSequence = state.getPublishedEnd();
    channel.discardStaged();
    isPublishDue = true;
  }

  void publish() {
    if (isPublishDue) {
      isPublishDue = false;
      state.storePublishedEnd(nextSequence);
      channel.publish();
    }
  }

  /** Returns the timestamp of the staged requests, or the time if there are none. */
  long publishNow(NanoClock clock) {
    if (!hasStagedRequests()) {
      return clock.nanoTime();
    }
    isPublishDue = false;
    state.storePublishedEnd(nextSequence);
    return channel.publishNow(clock, latestTimestampNanos);
  }

  private boolean hasStagedRequests() {
    return nextSequence != state.getPublishedEnd();
  }

  long getNextSequence() {
    return nextSequence;
  }

  int getFreeSlotCount() {
    return (int) Math.max(0, sequenceLimit - nextSequence);
  }

  /** Call it only on committed cursors, so an offer never overwrites what a restart would read. */
  void updateSequenceLimit(boolean isConnected) {
    if (!isConnected) {
      sequenceLimit = Long.MIN_VALUE / 2;
      refusal = OfferResult.DISCONNECTED;
      return;
    }
    OpenQueue results = state.results;
    long freeResultCount = results.getCapacity() - (results.deliveredEnd - results.head);
    sequenceLimit = state.answeredEnd + Math.min(freeResultCount, ringCapacity);
    refusal =
        freeResultCount < ringCapacity ? OfferResult.OPEN_RESULTS_FULL : OfferResult.RING_FULL;
  }
}

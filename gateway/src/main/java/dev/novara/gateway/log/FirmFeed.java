package dev.novara.gateway.log;

import dev.novara.client.feed.FeedClient;
import dev.novara.client.feed.FeedListener;
import dev.novara.protocol.EpochHistory;
import dev.novara.protocol.EventBatch;
import dev.novara.protocol.Limits;
import dev.novara.protocol.RejectionTag;
import dev.novara.protocol.feed.FeedEvent;
import dev.novara.protocol.feed.FeedFilter;
import dev.novara.protocol.feed.FeedRecord;
import dev.novara.protocol.feed.FeedStep;
import java.util.function.Function;

/** A subscription that passes each request and event on once for each firm that it concerns. */
final class FirmFeed implements FeedListener, AutoCloseable {
  interface Sink {
    void addRecord(int firm, FeedRecord record);
  }

  final FeedClient client;

  /** Names the epochs through {@link #finalStep}. */
  EpochHistory history = EpochHistory.EMPTY;

  /** The last final step that a replica has reported, or -1. */
  long finalStep = -1;

  /** Every record from the subscription's first step through this one has been passed on. */
  long completeStep = -1;

  /** No record of a later step has been passed on. */
  long lastStep;

  private final Sink sink;

  FirmFeed(Function<FeedListener, FeedClient> clientFactory, Sink sink) {
    this.sink = sink;
    client = clientFactory.apply(this);
  }

  void subscribe(long firstStep) {
    completeStep = firstStep - 1;
    lastStep = completeStep;
    // Each client checks the history against its own.
    client.subscribe(firstStep, FeedFilter.OWN_LANE_AND_REJECTIONS, FeedClient.ANY_INCARNATION);
  }

  /** Returns whether every replica has failed since one last served this feed. */
  boolean isUnserved() {
    return client.getFailureCount() >= Limits.REPLICA_COUNT;
  }

  @Override
  public void onStep(FeedStep step) {
    lastStep = step.getStep();
    if (Replay.isRequest(step)) {
      addRecord(step.getFirm(), step);
    } else if (RejectionTag.getFirm(step.getRejectionTag()) >= 0) {
      addRecord(RejectionTag.getFirm(step.getRejectionTag()), step);
    }
  }

  @Override
  public void onEvent(FeedEvent event) {
    lastStep = event.getStep();
    addRecord(event.getTakerFirm(), event);
    if (event.getKind() != EventBatch.COMPLETE && event.getMakerFirm() != event.getTakerFirm()) {
      addRecord(event.getMakerFirm(), event);
    }
  }

  @Override
  public void onProgress(long step) {
    completeStep = step;
    lastStep = Math.max(lastStep, step);
  }

  @Override
  public void onFinality(long newFinalStep, EpochHistory newHistory) {
    finalStep = newFinalStep;
    history = newHistory;
  }

  @Override
  public void close() {
    client.close();
  }

  private void addRecord(int firm, FeedRecord record) {
    if (firm < Limits.MAX_FIRMS) {
      sink.addRecord(firm, record);
    }
  }
}

package dev.novara.audit.record;

import dev.novara.audit.record.Entry.Kind;
import dev.novara.client.BusyResponses;
import dev.novara.client.OrderEvent;
import dev.novara.client.RejectReason;
import dev.novara.client.Response;
import dev.novara.client.RevokedSteps;
import dev.novara.client.Side;
import dev.novara.client.TradingListener;
import dev.novara.protocol.feed.FeedStep;

/** Appends every callback to the record, with a clock reading that is taken inside the callback. */
// The ordinals are stored codes, and the checker decodes them with the same enums.
@SuppressWarnings("EnumOrdinal")
final class RecordingListener implements TradingListener {
  private final RecordFile record;
  private final RequestGenerator generator;
  private final boolean recordsBusyRanges;
  private boolean isCrashRequested;
  private long lastAppliedNanos;
  private long lastFinalSequence = -1;

  RecordingListener(RecordFile record, RequestGenerator generator, boolean recordsBusyRanges) {
    this.recordsBusyRanges = recordsBusyRanges;
    this.record = record;
    this.generator = generator;
  }

  /** Makes about every 16th callback halt the process, after it is recorded. */
  void requestCrash() {
    isCrashRequested = true;
  }

  /** A client without a state file counts from 0 again. */
  void resetLastFinalSequence() {
    lastFinalSequence = -1;
  }

  long getLastAppliedNanos() {
    return lastAppliedNanos;
  }

  long getLastFinalSequence() {
    return lastFinalSequence;
  }

  /** With a feed, only steps before the record can be missing. The checker finds any other. */
  @Override
  public void onEventGap(long firstStep, long lastStep) {}

  @Override
  public void onResponse(Response response) {
    long nowNanos = appendResult(Kind.RESPONSE, response);
    if (!response.isBusy()) {
      lastAppliedNanos = nowNanos;
      if (response.getRestingQuantity() > 0) {
        generator.addTarget(response.getFirm(), response.getClientOrderId());
      }
    }
  }

  @Override
  public void onBusyResponses(BusyResponses responses) {
    if (recordsBusyRanges) {
      appendEntry(
          Entry.createBusyRange(
              System.nanoTime(), responses.getFirstSequence(), responses.getCount()));
    } else {
      TradingListener.super.onBusyResponses(responses);
    }
  }

  @Override
  public void onFinal(Response response) {
    appendResult(Kind.FINAL, response);
    lastFinalSequence = response.getSequence();
  }

  @Override
  public void onFinalityDelayed(Response response) {
    appendResult(Kind.DELAYED, response);
  }

  @Override
  public void onRevoked(Response response) {
    appendResult(Kind.REVOKED, response);
  }

  @Override
  public void onEvent(OrderEvent event) {
    appendEvent(Kind.EVENT, event);
  }

  @Override
  public void onEventFinal(OrderEvent event) {
    appendEvent(Kind.EVENT_FINAL, event);
  }

  @Override
  public void onEventFinalityDelayed(OrderEvent event) {
    appendEvent(Kind.EVENT_DELAYED, event);
  }

  @Override
  public void onEventRevoked(OrderEvent event) {
    appendEvent(Kind.EVENT_REVOKED, event);
  }

  @Override
  public void onStepsRevoked(RevokedSteps steps) {
    appendEntry(
        Entry.createStepsRevoked(
            System.nanoTime(), steps.getEpoch(), steps.getFirstStep(), steps.getNextEpoch()));
  }

  @Override
  public void onReplayedStep(FeedStep step) {
    lastAppliedNanos = System.nanoTime();
    appendEntry(Entry.createReplayed(lastAppliedNanos, step));
  }

  private void appendEntry(Entry entry) {
    record.add(entry);
    if (isCrashRequested && record.size() % 16 == 0) {
      Runtime.getRuntime().halt(RecordCommand.CRASH_EXIT_CODE);
    }
  }

  private long appendResult(Kind kind, Response response) {
    long nowNanos = System.nanoTime();
    long detail =
        response.getRejectReason() == RejectReason.DUPLICATE_ID
            ? response.getLastAppliedId()
            : response.getTradedQuantity() | (long) response.getRemovedQuantity() << 32;
    appendEntry(
        new Entry(
            kind,
            nowNanos,
            response.getSequence(),
            response.getFirm(),
            response.getStatus().ordinal(),
            response.getResultCode(),
            response.getClientOrderId(),
            detail,
            response.getPrice(),
            response.getQuantity(),
            response.getRestingQuantity(),
            response.getEpoch(),
            response.getStep()));
    return nowNanos;
  }

  private void appendEvent(Kind kind, OrderEvent event) {
    appendEntry(
        new Entry(
            kind,
            System.nanoTime(),
            event.getSequence(),
            event.getFirm(),
            event.getKind().ordinal(),
            event.getSide() == Side.SELL ? 1 : 0,
            event.getClientOrderId(),
            0,
            event.getPrice(),
            event.getQuantity(),
            event.getRestingQuantity(),
            event.getEpoch(),
            event.getStep()));
  }
}

package dev.novara.client.recovery;

import dev.novara.client.RequestType;
import dev.novara.client.events.CallbackDispatcher;
import dev.novara.client.events.FinalityView;
import dev.novara.client.events.FinalityView.Outcome;
import dev.novara.protocol.NovaraException;
import dev.novara.protocol.OrderType;
import dev.novara.protocol.RejectionTag;
import dev.novara.protocol.StepBatch;
import dev.novara.protocol.block.StepFormat;
import dev.novara.protocol.feed.FeedStep;
import dev.novara.protocol.lane.RequestChannel;

/**
 * Answers, from the final log, the requests that were left unanswered on another lane directory.
 *
 * <p>A request that is not in the log yet could still appear in it. So a probe, which the venue
 * rejects, is sent on the new lane. The old requests' deadlines passed before it was sent, so once
 * the probe is final, an old request that does not precede it was never applied, or was revoked.
 * For the same reason, a replay is complete at the probe.
 */
public final class RequestRecovery {
  private final ClientState state;
  private final FinalityView finality;
  private final RequestChannel channel;
  private final CallbackDispatcher dispatcher;
  private final RequestChannel.ResponseHandler probeHandler;
  private final int lane;

  /** The time of an old request can be of another clock, and so later than this. */
  private final long startNanos;

  /** The first step of this client's replay. Another program's requests can follow the probe. */
  private final long firstReplayStep;

  private final long probeHeader;
  private final long retryIntervalNanos;
  private long lastProbeNanos;
  private int probeEpoch;
  private long probeStep;

  public RequestRecovery(
      ClientState state,
      FinalityView finality,
      RequestChannel channel,
      CallbackDispatcher dispatcher,
      int lane,
      long retryIntervalNanos,
      long nowNanos) {
    this.state = state;
    this.lane = lane;
    startNanos = nowNanos;
    firstReplayStep = state.replayStep;
    this.finality = finality;
    this.channel = channel;
    this.dispatcher = dispatcher;
    this.retryIntervalNanos = retryIntervalNanos;
    lastProbeNanos = nowNanos - retryIntervalNanos;
    probeHeader = StepBatch.packHeader(lane, OrderType.CANCEL, 0);
    probeHandler =
        (_, _, epoch, step, _) -> {
          probeEpoch = epoch;
          probeStep = step;
        };
  }

  /** Returns whether {@link #matchStep} needs the malformed and rate-limited requests. */
  public boolean needsRejections() {
    return state.answeredEnd != state.getPublishedEnd();
  }

  /** Returns REVOKED until a probe has a result. */
  public Outcome getProbeOutcome() {
    return probeEpoch == 0 ? Outcome.REVOKED : finality.getOutcome(probeEpoch, probeStep);
  }

  /** Returns true when every old request is answered and no probe is in flight. */
  public boolean poll(long nowNanos) {
    channel.poll(nowNanos, probeHandler, 1);
    if (channel.getFirstUndelivered() != channel.getNextSequence()) {
      return false;
    }
    Outcome outcome = getProbeOutcome();
    if (outcome == Outcome.FINAL && probeStep < firstReplayStep) {
      throw new NovaraException(
          "cannot resume from step %d, because the venue's log ended at step %d"
              .formatted(firstReplayStep, probeStep - 1));
    }
    boolean isPastProbe =
        outcome == Outcome.FINAL && state.hasReceivedEvents(probeEpoch, probeStep);
    if (isPastProbe) {
      dispatcher.receiveBusyResponses(state.getPublishedEnd());
    }
    OpenQueue results = state.results;
    if (state.answeredEnd == state.getPublishedEnd()
        && (isPastProbe || state.replayStep == 0)
        && (results.head == results.deliveredEnd || !results.isMarked(results.head))) {
      state.completeReplay();
      return true;
    }
    if (outcome == Outcome.REVOKED && nowNanos - lastProbeNanos >= retryIntervalNanos) {
      lastProbeNanos = nowNanos;
      channel.stage(nowNanos, probeHeader, 0, 0, 0, 0);
      channel.publish();
    }
    return false;
  }

  /**
   * Answers the oldest open request that equals this final step, and all before it with BUSY. In a
   * replay, it passes on a step that the state does not know.
   */
  public void matchStep(FeedStep step) {
    if (state.isAnswered(step.getEpoch(), step.getStep())) {
      return;
    }
    for (long sequence = state.answeredEnd; sequence < state.getPublishedEnd(); sequence++) {
      if (isRequestOf(step, sequence)) {
        dispatcher.receiveBusyResponses(sequence);
        dispatcher.receiveResponse(
            sequence,
            Math.min(startNanos, state.getRequestWord(sequence, ClientState.REQUEST_TIME_WORD)),
            step.getResultCode(),
            step.getEpoch(),
            step.getStep(),
            step.getResultDetail());
        return;
      }
    }
    if (state.replayStep != 0
        && step.getStep() >= state.replayStep
        && RequestType.fromCode(step.getType()) != RequestType.INVALID) {
      state.raiseDeferredFloor();
      dispatcher.deliverReplayedStep(step);
    }
  }

  private boolean isRequestOf(FeedStep step, long sequence) {
    long header = state.getRequestWord(sequence, 0);
    long priceQuantity = state.getRequestWord(sequence, 3);
    long orderId = state.getRequestWord(sequence, 1);
    long targetId = state.getRequestWord(sequence, 2);
    if (step.getType() == OrderType.MALFORMED) {
      return step.getRejectionTag() == RejectionTag.computeTag(lane, header, orderId, targetId);
    }
    return isRequestOf(step, header, orderId, targetId, priceQuantity);
  }

  /** Returns whether a request with these words is logged as {@code step}, which names a firm. */
  public static boolean isRequestOf(
      FeedStep step, long header, long orderId, long targetId, long priceQuantity) {
    int type = step.getType();
    int quantity = (int) (priceQuantity >> Integer.SIZE);
    boolean isAmend = StepBatch.unpackType(header) == OrderType.AMEND;
    // The log holds 0 for a field that the type does not use.
    if (StepBatch.unpackFirm(header) != step.getFirm()
        || orderId != step.getClientOrderId()
        || (StepFormat.hasTarget(type) && targetId != step.getTargetOrderId())
        || (StepFormat.hasPrice(type) && (int) priceQuantity != step.getPrice())) {
      return false;
    }
    boolean hasSameFlags = StepBatch.unpackFlags(header) == step.getFlags();
    if (isAmend) {
      // It is logged as a replace with the resulting quantity, or as a cancel if none remains.
      return type == OrderType.CANCEL
          ? quantity < 0 && step.getFlags() == 0
          : type == OrderType.REPLACE && hasSameFlags;
    }
    return StepBatch.unpackType(header) == type
        && hasSameFlags
        && (!StepFormat.hasQuantity(type) || quantity == step.getQuantity());
  }
}

package dev.novara.gateway.binary;

import dev.novara.client.remote.codec.BindDecoder;
import dev.novara.client.remote.codec.UnboundCause;
import dev.novara.gateway.log.Replay;
import dev.novara.protocol.EpochHistory;
import dev.novara.protocol.ingress.IngressMessages;
import dev.novara.protocol.ingress.IngressSession;
import dev.novara.protocol.ingress.UnbindCause;
import org.agrona.DirectBuffer;
import org.jspecify.annotations.Nullable;

/** One Bind of a connection, until its Unbound: the fence, the replay, and then live output. */
final class Binding implements IngressSession.Listener {
  /**
   * A client with more unread output is unbound, and reads it as a replay. More held events are
   * dropped, and extend the running replay.
   */
  static final int MAX_LIVE_BYTES = 1 << 20;

  /** A replay pauses while this much output is unread. */
  private static final int MAX_REPLAY_BYTES = 128 << 10;

  private final BinarySession owner;
  private final Venue venue;
  private final SessionOutput output;
  private final long clientId;
  private final long challenge;
  private final long resumeStep;
  private final long timeoutNanos;

  /** Until then, the bind waits for an election instead of failing. */
  private final long sequencerDeadlineNanos;

  private @Nullable IngressSession ingress;
  private @Nullable Replay replay;
  private Replay.@Nullable Chunk chunk;

  /** The live messages that must follow the replay; null once Bound has been sent. */
  private @Nullable SessionOutput heldOutput = new SessionOutput();

  /** Each bind sends all epochs, because a client discards the messages of one that it abandons. */
  private EpochHistory sentHistory = EpochHistory.EMPTY;

  private long token;

  /** The events through this step are part of the replay. */
  private long fenceStep;

  private long reportedStep;

  Binding(BinarySession owner, Venue venue, BindDecoder message, long sequencerDeadlineNanos) {
    this.owner = owner;
    this.venue = venue;
    this.sequencerDeadlineNanos = sequencerDeadlineNanos;
    output = owner.output;
    clientId = message.clientId();
    challenge = message.challenge();
    resumeStep = message.resumeStep();
    timeoutNanos = message.disconnectTimeoutNanos();
  }

  boolean isBound() {
    return heldOutput == null;
  }

  /** Returns whether {@link #poll} must be called without a message or callback. */
  boolean isWaiting() {
    return ingress == null || replay != null;
  }

  void poll(long nowNanos) {
    if (ingress == null && venue.hasSequencer()) {
      ingress = venue.bind(owner.firm, clientId, challenge, timeoutNanos, this);
    } else if (ingress == null && nowNanos - sequencerDeadlineNanos > 0) {
      owner.unbind(UnboundCause.NO_SEQUENCER, 0);
    }
    while (replay != null && output.writer.getByteCount() < MAX_REPLAY_BYTES) {
      chunk = chunk == null ? replay.pollChunk() : chunk;
      if (chunk == null) {
        return;
      }
      if (!tryAppendEpoch(chunk.history())) {
        appendChunk(chunk);
        chunk = null;
      }
    }
  }

  /** Takes request records that the client has sent after this bind's Bound. */
  void sendRequests(DirectBuffer buffer, int count) {
    if (ingress != null) {
      ingress.sendRequests(token, buffer, 0, count);
    }
  }

  /** Reports the final step, if it has advanced. */
  void appendFinality() {
    if (ingress != null && isBound() && ingress.getFinalStep() > reportedStep) {
      reportedStep = ingress.getFinalStep();
      output.appendFinality(reportedStep);
    }
  }

  /** Ends it. If it has had its fence, the owner keeps its reservation. */
  void close() {
    if (ingress != null && token != 0) {
      ingress.release();
      owner.keepReservation(ingress);
    } else if (ingress != null) {
      ingress.close();
    }
    if (replay != null) {
      replay.cancel();
      replay = null;
    }
  }

  @Override
  public void onBound(long newToken, long newFenceStep) {
    token = newToken;
    fenceStep = newFenceStep;
    startReplay(resumeStep);
    owner.schedulePoll();
  }

  @Override
  public void onUnbound(UnbindCause cause, long newChallenge) {
    switch (cause) {
      case UNKNOWN_FIRM -> owner.logOut(true, "firm " + owner.firm + " does not exist");
      case NOT_A_NETWORK_FIRM ->
          owner.logOut(
              true, "the sequencer's cluster file lacks the firm's lane in the gateways' lanes");
      case INVALID_TIMEOUT ->
          owner.logOut(true, "disconnectTimeoutNanos must be 0, or at least the finality bound");
      case TOO_MANY_REQUESTS ->
          owner.logOut(false, "over " + IngressMessages.MAX_OPEN_REQUESTS + " unanswered requests");
      default -> owner.unbind(UnboundCause.valueOf(cause.name()), newChallenge);
    }
  }

  @Override
  public void onResponses(DirectBuffer buffer, int offset, int count) {
    output.appendResponses(buffer, offset, count);
    owner.recordResponses(count);
    checkLiveBytes();
  }

  @Override
  public void onEvents(DirectBuffer buffer, int offset, int count) {
    SessionOutput target = heldOutput == null ? output : heldOutput;
    long lastStep = target.appendEventsAfter(fenceStep, buffer, offset, count);
    if (replay != null && target.writer.getByteCount() > MAX_LIVE_BYTES) {
      // A new bind would make the replica start at its snapshot again, and overflow likewise.
      fenceStep = lastStep;
      heldOutput = new SessionOutput();
      replay.requestExtension(fenceStep);
    }
    checkLiveBytes();
  }

  @Override
  public void onFinality(long finalStep) {
    owner.scheduleNotice();
  }

  private void startReplay(long firstStep) {
    replay = new Replay(owner.firm, firstStep, IngressMessages.getEpoch(token), fenceStep);
    venue.startReplay(replay);
  }

  private void checkLiveBytes() {
    if (isBound() && output.writer.getByteCount() > MAX_LIVE_BYTES) {
      owner.unbind(UnboundCause.EVENTS_LOST, 0);
    }
    owner.schedulePoll();
  }

  /** Sends the first entry of {@code history} that this bind has not sent, if there is one. */
  private boolean tryAppendEpoch(EpochHistory history) {
    int index = sentHistory.countCommonEntries(history);
    if (index == history.entries().size()) {
      return false;
    }
    output.appendEpoch(index, history.entries().get(index));
    sentHistory = history.getFirstEntries(index + 1);
    return true;
  }

  private void appendChunk(Replay.Chunk next) {
    output.writer.appendAll(next.messages());
    switch (next.status()) {
      case RUNNING -> {}
      case COMPLETE -> {
        if (next.fenceStep() < fenceStep) {
          startReplay(next.fenceStep() + 1);
        } else {
          completeBind();
        }
      }
      case STALLED -> owner.unbind(UnboundCause.NO_REPLICA, 0);
      case FAILED -> owner.logOut(true, next.failure());
    }
  }

  private void completeBind() {
    reportedStep = fenceStep;
    output.appendBound(IngressMessages.getEpoch(token), fenceStep);
    if (heldOutput != null) {
      output.writer.appendAll(heldOutput.writer);
    }
    heldOutput = null;
    replay = null;
  }
}

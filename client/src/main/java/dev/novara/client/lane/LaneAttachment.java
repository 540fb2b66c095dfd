package dev.novara.client.lane;

import dev.novara.client.LaneMemory;
import dev.novara.client.recovery.ClientState;
import dev.novara.protocol.lane.ControlBlock;
import dev.novara.protocol.lane.DecisionReader;
import dev.novara.protocol.lane.LaneLayout;
import dev.novara.protocol.lane.RequestChannel;
import java.util.stream.LongStream;

/** Relates the sequence numbers of a state file, new or used, to those of the lane it opens. */
public final class LaneAttachment {
  private final ClientState state;
  private final long generation;
  private final RequestChannel channel;
  private final boolean needsRecovery;

  public LaneAttachment(ClientState state, LaneMemory memory) {
    this.state = state;
    generation = memory.control().getGeneration();
    RequestChannel newChannel = createChannel(memory, -1);
    long unreceivedCount = state.getPublishedEnd() - state.getReceivedEnd();
    // If another client has sent requests since, this state's slots may be overwritten.
    boolean isResuming =
        state.getCommitCount() > 0
            && state.generation == generation
            && ((state.getPublishedEnd() - state.sequenceOffset - newChannel.getNextSequence())
                    & LaneLayout.TAG_MASK)
                <= unreceivedCount;
    RequestChannel resumedChannel =
        isResuming ? createChannel(memory, state.getReceivedEnd() - state.sequenceOffset) : null;
    if (resumedChannel != null && holdsUnreceivedRequests(resumedChannel)) {
      channel = resumedChannel;
    } else {
      channel = newChannel;
      isResuming = false;
      state.markLaneUntracked();
    }
    needsRecovery = !isResuming && state.getCommitCount() > 0 && unreceivedCount != 0;
    if (isResuming) {
      completeInterruptedPublish(memory.control());
    } else if (state.getCommitCount() == 0) {
      state.generation = generation;
      state.answeredEnd = channel.getNextSequence();
      state.storePublishedEnd(state.answeredEnd);
      state.storeReceivedEnd(state.answeredEnd);
    } else if (!needsRecovery) {
      bindStateToLane();
    }
  }

  public RequestChannel getChannel() {
    return channel;
  }

  /** Returns true if the state file was opened with requests that this lane cannot answer. */
  public boolean needsRecovery() {
    return needsRecovery;
  }

  /** Makes the state's next request the lane's next. All earlier ones must have a response. */
  public void bindStateToLane() {
    state.skipRequestSequences();
    state.generation = generation;
    state.sequenceOffset = state.getPublishedEnd() - channel.getNextSequence();
  }

  private boolean holdsUnreceivedRequests(RequestChannel lane) {
    return LongStream.range(state.getReceivedEnd(), state.getPublishedEnd())
        .allMatch(
            sequence ->
                lane.holdsRequest(
                    sequence - state.sequenceOffset,
                    state.getRequestWord(sequence, 0),
                    state.getRequestWord(sequence, 1),
                    state.getRequestWord(sequence, 2),
                    state.getRequestWord(sequence, 3)));
  }

  private static RequestChannel createChannel(LaneMemory memory, long firstUndelivered) {
    return new RequestChannel(
        memory.control(), memory.lane(), memory.laneAddress(), firstUndelivered);
  }

  /**
   * Fills the slots of requests that the state records, but a crash kept from the lane. Their
   * timestamps precede the cutoff, so they are answered BUSY.
   */
  private void completeInterruptedPublish(ControlBlock control) {
    long timestampNanos = new DecisionReader(control).getCutoffNanos();
    while (channel.getNextSequence() + state.sequenceOffset < state.getPublishedEnd()) {
      long orderId = state.getRequestWord(channel.getNextSequence() + state.sequenceOffset, 1);
      if (channel.stage(timestampNanos, 0, orderId, 0, 0, 0) == RequestChannel.CLOSED_INTERVAL) {
        timestampNanos -= control.getSettings().boundNanos();
      }
    }
    channel.publish();
  }
}

package dev.novara.client.lane;

import dev.novara.client.BusyCause;
import dev.novara.client.BusyCauseSource;
import dev.novara.client.events.FinalityView;
import dev.novara.client.recovery.ClientState;
import dev.novara.protocol.lane.ControlBlock;
import dev.novara.protocol.lane.DecisionWord;
import dev.novara.protocol.lane.SheddingCause;

/** Derives a {@link BusyCause} when it is asked for, from cache lines that clients read anyway. */
public final class BusyCauseReader implements BusyCauseSource {
  private final ControlBlock control;
  private final FinalityView finality;
  private final long firstOwnSequence;

  public BusyCauseReader(ControlBlock control, FinalityView finality, ClientState state) {
    this.control = control;
    this.finality = finality;
    firstOwnSequence = state.getPublishedEnd();
  }

  @Override
  public BusyCause readCause(long sequence, long enqueueNanos) {
    if (sequence < firstOwnSequence) {
      return BusyCause.UNKNOWN;
    }
    int seat = DecisionWord.getSeat(control.readNotification());
    if (seat == DecisionWord.NO_SEAT) {
      return BusyCause.NO_SEQUENCER;
    }
    if (control.readSweepNanos() < enqueueNanos - control.getSettings().boundNanos()) {
      // The last round with requests is too old to have seen it. A sequencer that died stays named
      // until its successor.
      long timeoutNanos = control.getSettings().finalityBoundNanos();
      return finality.hasHeartbeat(seat, enqueueNanos, timeoutNanos)
          ? BusyCause.DEADLINE
          : BusyCause.NO_SEQUENCER;
    }
    return switch (control.readSheddingCause()) {
      case SheddingCause.OVERLOAD -> BusyCause.OVERLOAD;
      case SheddingCause.FINALITY -> BusyCause.FINALITY;
      default -> BusyCause.DEADLINE;
    };
  }
}

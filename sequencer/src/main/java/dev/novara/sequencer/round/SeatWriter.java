package dev.novara.sequencer.round;

import dev.novara.protocol.lane.ControlBlock;
import dev.novara.protocol.lane.DecisionWord;
import org.agrona.concurrent.NanoClock;

/** A sequencer's writes to the control block: it takes the lanes, commits, and releases them. */
final class SeatWriter {
  private final ControlBlock control;
  private final int seat;

  private final DecisionWriter decision;
  private final NanoClock clock;
  private int epoch;
  private long baseStep;
  private long sweepNanos;
  private int sheddingCause;

  SeatWriter(ControlBlock control, int seat, DecisionWriter decision, NanoClock clock) {
    this.control = control;
    this.seat = seat;
    this.decision = decision;
    this.clock = clock;
  }

  int getEpoch() {
    return epoch;
  }

  /** Returns whether the last known decision word names this seat. */
  boolean isOwner() {
    return DecisionWord.getSeat(decision.getWord()) == seat;
  }

  /** Records the epoch that follows {@code lastStep}. Returns false if the seat has had it. */
  boolean tryStartEpoch(int newEpoch, long lastStep) {
    // A crashed process can leave the word naming this seat, whose record must then not change.
    releaseLanes();
    if (control.readSeatEpoch(seat) >= newEpoch) {
      return false;
    }
    epoch = newEpoch;
    baseStep = lastStep;
    control.writeSeatBaseStep(seat, baseStep);
    control.writeSeatEpoch(seat, epoch);
    return true;
  }

  /** Names this seat in the decision word. Returns false if another seat has a higher epoch. */
  boolean tryTakeLanes() {
    while (!isSuperseded()) {
      if (tryChangeSeat(seat)) {
        return true;
      }
    }
    return false;
  }

  void releaseLanes() {
    decision.reload();
    while (isOwner()) {
      tryChangeSeat(DecisionWord.NO_SEAT);
    }
  }

  /** Sets what the next commits tell the clients beside the decision. */
  void setHints(long newSweepNanos, int newSheddingCause) {
    sweepNanos = newSweepNanos;
    sheddingCause = newSheddingCause;
  }

  /**
   * Commits the {@code stepCount} steps that end at {@code step}, and returns whether that won.
   *
   * @param pastNanos a recent clock read
   */
  boolean tryCommit(long proposedCutoffNanos, long pastNanos, long step, int stepCount) {
    long stepAndSeat = DecisionWord.pack(0, step, seat);
    if (!decision.tryCommit(stepAndSeat, stepCount, proposedCutoffNanos, pastNanos)) {
      return false;
    }
    control.writeHints(sweepNanos, sheddingCause);
    decision.announce(step, epoch);
    if (step - baseStep > DecisionWord.STEP_RANGE / 2) {
      baseStep = step;
      control.writeSeatBaseStep(seat, step);
    }
    return true;
  }

  private boolean isSuperseded() {
    for (int otherSeat = 0; otherSeat < control.getSettings().seatCount(); otherSeat++) {
      if (control.readSeatEpoch(otherSeat) > epoch) {
        return true;
      }
    }
    return false;
  }

  private boolean tryChangeSeat(int newSeat) {
    long nowNanos = clock.nanoTime();
    boolean isWon =
        decision.tryCommit(DecisionWord.pack(0, baseStep, newSeat), 0, nowNanos, nowNanos);
    if (isWon) {
      decision.announce(0, 0);
    }
    return isWon;
  }
}

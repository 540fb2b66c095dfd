package dev.novara.protocol.lane;

/** One thread's view of the newest decision that it has read, with its step and epoch in full. */
public final class DecisionReader {
  private final ControlBlock control;
  private long notification;
  private int seat;
  private int epoch;
  private long cutoffNanos;
  private long committedStep;

  public DecisionReader(ControlBlock control) {
    this.control = control;
    readDecision();
  }

  /** Advances the view if the notification is newer, and returns whether it did. */
  public boolean pollNotification() {
    long word = control.readNotification();
    if (word == notification) {
      return false;
    }
    notification = word;
    long advanceNanos =
        DecisionWord.getEarliestCutoffNanos(word, cutoffNanos - DecisionWord.STEP_RANGE)
            - cutoffNanos;
    if (advanceNanos <= 0) {
      return false;
    }
    // The step advances no faster than the cutoff. A seat's epoch changes with each takeover.
    // A later base time shows that the cutoff has wrapped since the last read.
    if (advanceNanos < DecisionWord.STEP_RANGE
        && control.readBaseNanos() - cutoffNanos <= advanceNanos
        && DecisionWord.getSeat(word) == seat
        && (seat == DecisionWord.NO_SEAT || control.readSeatEpoch(seat) == epoch)) {
      cutoffNanos += advanceNanos;
      committedStep = DecisionWord.getStep(word, committedStep);
    } else {
      readDecision();
    }
    return true;
  }

  /** Reads the decision word itself, which takes its cache line from the sequencer. */
  public void readDecision() {
    long baseNanos = control.readBaseNanos();
    long word = control.readDecision();
    while (true) {
      int namedSeat = DecisionWord.getSeat(word);
      if (namedSeat == DecisionWord.NO_SEAT) {
        adopt(word, Integer.MAX_VALUE, 0, baseNanos);
        return;
      }
      int seatEpoch = control.readSeatEpoch(namedSeat);
      long baseStep = control.readSeatBaseStep(namedSeat);
      word = control.readDecision();
      if (DecisionWord.getSeat(word) == namedSeat
          && control.readSeatBaseStep(namedSeat) == baseStep
          && control.readSeatEpoch(namedSeat) == seatEpoch) {
        adopt(word, seatEpoch, baseStep, baseNanos);
        return;
      }
    }
  }

  public long getCutoffNanos() {
    return cutoffNanos;
  }

  /** Returns the active sequencer's seat, or {@link DecisionWord#NO_SEAT}. */
  public int getSeat() {
    return seat;
  }

  /** Returns the active sequencer's epoch, or {@code Integer.MAX_VALUE} if there is none. */
  public int getEpoch() {
    return epoch;
  }

  public long getCommittedStep() {
    return committedStep;
  }

  private void adopt(long word, int seatEpoch, long baseStep, long baseNanos) {
    seat = DecisionWord.getSeat(word);
    epoch = seatEpoch;
    cutoffNanos = DecisionWord.getEarliestCutoffNanos(word, baseNanos);
    committedStep = DecisionWord.getStep(word, baseStep);
  }
}

package dev.novara.client.recovery;

import dev.novara.client.ResumePoint;
import dev.novara.client.feed.HistoryDivergedException;
import dev.novara.protocol.Incarnations;
import org.agrona.UnsafeApi;

/**
 * Checks a resume step that came without a history. The steps before it must be those of the
 * incarnation in which the firm saw them, so no later incarnation may begin among them.
 *
 * <pre>
 * offset 0   the step at which the state started without a position, or 0; its complement
 *            from {@link #beginResume} to {@link #completeResume}
 * offset 8   the resume step, or 0 if it came with a history
 * offset 16  its incarnation; with a low half of 0, any incarnation of that generation
 * </pre>
 */
public final class ResumeCheck {
  private static final int STEP_OFFSET = 8;
  private static final int INCARNATION_OFFSET = 16;

  private final long address;
  private final KnownHistory history;

  ResumeCheck(long address, KnownHistory history) {
    this.address = address;
    this.history = history;
  }

  /** Records that the firm has not had the steps before {@code step} from this state. */
  void storeStartStep(long step) {
    UnsafeApi.putLongRelease(null, address, step);
  }

  /**
   * Replaces the history with what {@code point} implies. A bare step is of the incarnation in
   * which this state has delivered it, or else of the first.
   *
   * @param eventStep the step of the state's position, or 0 if it has none
   */
  void beginResume(ResumePoint point, long eventStep) {
    long step = point.getStep();
    long startStep =
        isResumeIncomplete() ? ~UnsafeApi.getLong(address) : UnsafeApi.getLong(address);
    storeStartStep(~startStep);
    if (point.history.length > 0) {
      history.load(point.history);
      storeExpectation(0, 0);
    } else {
      int generation = history.findGeneration(step - 1);
      boolean isBare = point.incarnation == ResumePoint.UNKNOWN_INCARNATION;
      boolean isDelivered = eventStep != 0 && step >= startStep && step - 1 <= eventStep;
      if (isBare && (generation == 0 || isDelivered)) {
        storeExpectation(step, (long) generation << Integer.SIZE);
      } else if (isBare) {
        // A mistaken step must not cost the state the restores that it has followed.
        throw createEarlierRestore(
            step, history.findFirstRestoredStep(), history.findIncarnation(generation));
      } else {
        storeExpectation(step, point.incarnation);
        history.truncate(0);
      }
    }
    history.truncate(step - 1);
  }

  /** Records that the committed cursors are those of the point of {@link #beginResume}. */
  void completeResume() {
    storeStartStep(0);
  }

  /** Returns true if the history can be that of a resume point, and the cursors of another. */
  boolean isResumeIncomplete() {
    return UnsafeApi.getLong(address) < 0;
  }

  /** Returns the point of {@code step}. It repeats the expectation until the history has met it. */
  ResumePoint createPoint(long step, long clusterId) {
    boolean isVerified =
        history.getFinalStep() >= getStep() - 1
            && history.findGeneration(Long.MAX_VALUE) >= getGeneration(getIncarnation());
    return isVerified
        ? new ResumePoint(step, clusterId, history.encode())
        : new ResumePoint(step, clusterId, getIncarnation());
  }

  /** Checks an incarnation that the known history lacks, before its first epoch is added. */
  public void verifyIncarnation(long previousIncarnation, long incarnation, long firstStep) {
    long expected = getIncarnation();
    if (getGeneration(previousIncarnation) >= getGeneration(expected)) {
      if (firstStep < getStep() && firstStep > history.getFinalStep()) {
        throw createEarlierRestore(getStep(), firstStep, incarnation);
      }
    } else if (getGeneration(incarnation) >= getGeneration(expected)
        && (int) expected != 0
        && incarnation != expected) {
      throw createUnknownIncarnation();
    }
  }

  /** Checks the incarnation of the running venue. */
  public void verifyLastIncarnation(long incarnation) {
    if (getGeneration(incarnation) < getGeneration(getIncarnation())) {
      throw createUnknownIncarnation();
    }
  }

  private static HistoryDivergedException createEarlierRestore(
      long resumeStep, long firstStep, long incarnation) {
    return new HistoryDivergedException(
        ("the venue was restored or lost data after step %d, so the steps before the resume step"
                + " %d may have been replaced. Discard every result after step %1$d, and resume"
                + " from step %d; or, if they are of incarnation %d, pass that to setResumeStep")
            .formatted(firstStep - 1, resumeStep, firstStep, incarnation),
        firstStep - 1,
        resumeStep - 1);
  }

  private HistoryDivergedException createUnknownIncarnation() {
    return new HistoryDivergedException(
        ("the venue's history lacks incarnation %d of the resume step %d, so no step is known to be"
                + " common. Discard every result, and resume from step 1")
            .formatted(getIncarnation(), getStep()),
        0,
        getStep() - 1);
  }

  private void storeExpectation(long step, long incarnation) {
    // Step 1 has no predecessor that could have been replaced.
    UnsafeApi.putLong(address + INCARNATION_OFFSET, step > 1 ? incarnation : 0);
    UnsafeApi.putLongRelease(null, address + STEP_OFFSET, step);
  }

  private long getStep() {
    return UnsafeApi.getLong(address + STEP_OFFSET);
  }

  private long getIncarnation() {
    return UnsafeApi.getLong(address + INCARNATION_OFFSET);
  }

  /** Inverts {@link Incarnations#getId}. */
  private static int getGeneration(long incarnation) {
    return (int) (incarnation >>> Integer.SIZE);
  }
}

package dev.novara.client.feed;

import dev.novara.protocol.EpochHistory;
import dev.novara.protocol.Incarnations;
import dev.novara.protocol.NovaraException;

/**
 * Checks that the steps before a subscription are those of the incarnation in which the program saw
 * them.
 *
 * @hidden
 */
@SuppressWarnings("InvalidBlockTag") // Error Prone does not know the tag @hidden.
public record StartCheck(long fromStep, long incarnation) {
  /** Step 1 has no predecessor that could have been replaced. */
  public static final StartCheck NONE = new StartCheck(1, 0);

  /** Checks the first {@code entry} of the incarnation that follows {@code previousEpoch}. */
  public void verifyIncarnation(int previousEpoch, EpochHistory.Entry entry) {
    long id = Incarnations.getId(entry.epoch(), entry.id());
    if (hasReached(previousEpoch) && entry.firstStep() < fromStep) {
      throw new HistoryDivergedException(
          ("the venue was restored or lost data after step %d, so the steps before fromStep %d may"
                  + " have been replaced. Discard every record after step %1$d, and resume from step"
                  + " %d; or pass their incarnation to subscribe, such as %d, or ANY_INCARNATION")
              .formatted(entry.firstStep() - 1, fromStep, entry.firstStep(), id),
          entry.firstStep() - 1,
          fromStep - 1);
    }
    if (!hasReached(previousEpoch) && hasReached(entry.epoch()) && id != incarnation) {
      throw new HistoryDivergedException(
          describeAbsence()
              + ", so no step is known to be common. Discard every record, and resume from step 1",
          0,
          fromStep - 1);
    }
  }

  /** Refuses a replica that has passed {@link #fromStep} in {@code history}, an earlier one. */
  public void verifyHistory(EpochHistory history, long step) {
    if (step >= fromStep && !hasReached(history.getLastEpoch())) {
      throw new NovaraException(describeAbsence());
    }
  }

  /** Returns whether {@code epoch} is of the expected generation or a later one. */
  boolean hasReached(int epoch) {
    return Incarnations.getGeneration(epoch) >= incarnation >>> Integer.SIZE;
  }

  private String describeAbsence() {
    return "the venue's history lacks incarnation %d of fromStep %d"
        .formatted(incarnation, fromStep);
  }
}

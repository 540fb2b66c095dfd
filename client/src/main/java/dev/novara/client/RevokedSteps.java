package dev.novara.client;

/** The steps that the start of an epoch has revoked. It is valid only during its callback. */
public interface RevokedSteps {
  /** Returns the epoch that has ended, or 0 before the first epoch of the final log. */
  int getEpoch();

  /** Returns the first revoked step of {@link #getEpoch}. All its later steps are revoked too. */
  long getFirstStep();

  /** Returns the next epoch of the final log. Every step of an epoch between the two is revoked. */
  int getNextEpoch();

  /**
   * Returns whether an earlier client can have had results or events among these steps that get no
   * {@code onRevoked} or {@code onEventRevoked}, because its state file may lack them. That is so
   * after a resume, which can follow a run with another file, and after a crash of the host.
   */
  boolean mayIncludeUnreportedOutcomes();

  /** Returns whether a result or event of {@code epoch} and {@code step} is among these steps. */
  default boolean containsStep(int epoch, long step) {
    return epoch == getEpoch()
        ? step >= getFirstStep()
        : epoch > getEpoch() && epoch < getNextEpoch();
  }
}

package dev.novara.client.feed;

import dev.novara.protocol.NovaraException;

/**
 * The venue's log contradicts what this client was told to be final, because an operator restored a
 * backup or accepted data loss. Later step and epoch numbers now name other steps.
 */
public final class HistoryDivergedException extends NovaraException {
  private static final long serialVersionUID = 1;

  private final long lastCommonStep;
  private final long knownFinalStep;

  /** {@code knownFinalStep} is the last step that the client knew to be final. */
  public HistoryDivergedException(long lastCommonStep, long knownFinalStep) {
    this(
        ("the venue's history differs from this client's, which was final up to step %d: the last"
                + " common step is %d. The venue was restored from a backup or lost data. Discard"
                + " every result after step %d, and resume from step %d")
            .formatted(knownFinalStep, lastCommonStep, lastCommonStep, lastCommonStep + 1),
        lastCommonStep,
        knownFinalStep);
  }

  /** As the other constructor, with a {@code message} that names a more specific cause. */
  public HistoryDivergedException(String message, long lastCommonStep, long knownFinalStep) {
    super(message);
    this.lastCommonStep = lastCommonStep;
    this.knownFinalStep = knownFinalStep;
  }

  /**
   * Returns this error for a client that has delivered only the steps up to {@code deliveredStep}.
   */
  public HistoryDivergedException limitTo(long deliveredStep) {
    return deliveredStep < lastCommonStep
        ? new HistoryDivergedException(deliveredStep, knownFinalStep)
        : this;
  }

  /** Returns the last step that is the same in both histories and was delivered, or 0. */
  public long getLastCommonStep() {
    return lastCommonStep;
  }
}

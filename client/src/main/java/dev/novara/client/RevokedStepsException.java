package dev.novara.client;

/** What {@link LaneListener#onStepsRevoked} throws unless it is overridden. */
public final class RevokedStepsException extends IllegalStateException {
  private static final long serialVersionUID = 1;

  RevokedStepsException(RevokedSteps steps) {
    super(
        ("the steps of epoch %d from step %d on, and all steps of later epochs before epoch %d, were"
                + " revoked, and this client's state may lack an earlier client's results and events among them:"
                + " override onStepsRevoked, and revert those that your own data has open")
            .formatted(steps.getEpoch(), steps.getFirstStep(), steps.getNextEpoch()));
  }
}

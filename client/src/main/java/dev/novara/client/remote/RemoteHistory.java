package dev.novara.client.remote;

import dev.novara.client.HistoryVerifier;
import dev.novara.client.ResumePoint;
import dev.novara.client.RevokedSteps;
import dev.novara.client.feed.StartCheck;
import dev.novara.client.recovery.KnownHistory;
import dev.novara.protocol.EpochHistory;
import dev.novara.protocol.Incarnations;
import dev.novara.protocol.MalformedDataException;
import dev.novara.protocol.NovaraException;
import java.net.ProtocolException;

/** The final epochs that the gateways have named, checked against all that was known. */
final class RemoteHistory {
  private record EndedEpoch(
      int getEpoch, long getFirstStep, int getNextEpoch, boolean mayIncludeUnreportedOutcomes)
      implements RevokedSteps {}

  private final ResumePoint initialPoint;
  private final HistoryVerifier verifier;
  private final StartCheck startCheck;
  private long clusterId;
  private EpochHistory history = EpochHistory.EMPTY;

  /** Whether a history that includes the step of {@link #initialPoint} has passed all checks. */
  private boolean isVerified;

  RemoteHistory(ResumePoint point) {
    initialPoint = point;
    verifier = new HistoryVerifier(point, point.getStep() - 1);
    clusterId = point.clusterId;
    // A history without epochs contradicts no restore.
    startCheck =
        point.history.length > KnownHistory.encodeEmpty().length || point.getStep() == 1
            ? StartCheck.NONE
            : new StartCheck(point.getStep(), Math.max(0, point.incarnation));
  }

  void verifyCluster(long gatewayClusterId) {
    if (clusterId != 0 && clusterId != gatewayClusterId) {
      throw new NovaraException(
          "the client's position is of cluster %016x, but the gateway serves cluster %016x"
              .formatted(clusterId, gatewayClusterId));
    }
    clusterId = gatewayClusterId;
  }

  /** Makes {@code entry} the last one, at {@code index}, unless it is known. */
  void putEntry(int index, EpochHistory.Entry entry) throws ProtocolException {
    if (index < 0 || index > history.entries().size()) {
      throw new ProtocolException(
          "historyIndex is " + index + " after " + history.entries().size() + " epochs");
    }
    if (index < history.entries().size() && history.entries().get(index).equals(entry)) {
      return;
    }
    EpochHistory prefix = history.getFirstEntries(index);
    if (Incarnations.getGeneration(entry.epoch())
        != Incarnations.getGeneration(prefix.getLastEpoch())) {
      startCheck.verifyIncarnation(prefix.getLastEpoch(), entry);
    }
    try {
      history = prefix.withEntry(entry);
    } catch (MalformedDataException exception) {
      throw new ProtocolException(exception.getMessage());
    }
  }

  /** Checks the epochs before anything of {@code finalStep} is delivered, and returns its epoch. */
  int verifyStep(long finalStep) throws ProtocolException {
    if (finalStep > 0 && history.entries().isEmpty()) {
      throw new ProtocolException("step " + finalStep + " precedes the first epoch");
    }
    verifier.verifyFinality(finalStep, history);
    startCheck.verifyHistory(history, finalStep);
    isVerified |= finalStep >= initialPoint.getStep();
    return history.getEpochOfStep(finalStep);
  }

  EpochHistory getEpochs() {
    return history;
  }

  /**
   * Returns the steps that the start of entry {@code index} has revoked.
   *
   * @param isResuming whether they can be those of an earlier client
   */
  RevokedSteps getRevokedSteps(int index, boolean isResuming) {
    EpochHistory.Entry entry = history.entries().get(index);
    return new EndedEpoch(
        history.getFirstEntries(index).getLastEpoch(),
        entry.firstStep(),
        entry.epoch(),
        isResuming && index > 0 && entry.firstStep() >= initialPoint.getStep());
  }

  /** Returns the initial point until it is verified, so that the next client checks it again. */
  ResumePoint getResumePoint(long step) {
    return isVerified
        ? new ResumePoint(step, clusterId, verifier.getResumePoint(step).history)
        : initialPoint;
  }
}

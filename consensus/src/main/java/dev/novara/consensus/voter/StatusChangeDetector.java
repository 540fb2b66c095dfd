package dev.novara.consensus.voter;

import dev.novara.consensus.codec.ReplicaState;
import dev.novara.consensus.election.IncarnationSelector;
import dev.novara.consensus.session.ReplicaSession;
import dev.novara.protocol.EpochHistory;
import dev.novara.protocol.Incarnations;
import dev.novara.protocol.net.Network.Connection;
import org.jspecify.annotations.Nullable;

/**
 * Tells whether a replica's status differs in a value that {@link IncarnationSelector} reads. The
 * selection allocates, so it must not run for the periodic statuses of a serving cluster.
 */
public final class StatusChangeDetector {
  private final ReplicaSession session;
  private @Nullable Connection connection;
  private @Nullable EpochHistory history;
  private @Nullable ReplicaState state;
  private int promisedEpoch;
  private long restoreId;

  /** The first step of the promised generation. */
  private long firstStep;

  private boolean hasSteps;

  public StatusChangeDetector(ReplicaSession session) {
    this.session = session;
  }

  /** Returns whether there is a change since the last call. */
  @SuppressWarnings("ReferenceEquality")
  public // The history is immutable, and equals is linear.
  boolean pollChange() {
    if (connection == session.getConnection()
        && history == session.getHistory()
        && state == session.getReportedState()
        && promisedEpoch == session.getPromisedEpoch()
        && restoreId == session.getRestoreId()
        && hasSteps == session.getLastStep() >= firstStep) {
      return false;
    }
    connection = session.getConnection();
    history = session.getHistory();
    state = session.getReportedState();
    promisedEpoch = session.getPromisedEpoch();
    restoreId = session.getRestoreId();
    EpochHistory.Entry first = history.findFirstEntry(Incarnations.getGeneration(promisedEpoch));
    firstStep = first == null ? Long.MAX_VALUE : first.firstStep();
    hasSteps = session.getLastStep() >= firstStep;
    return true;
  }
}

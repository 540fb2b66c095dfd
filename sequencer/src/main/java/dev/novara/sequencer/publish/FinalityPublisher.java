package dev.novara.sequencer.publish;

import dev.novara.protocol.EpochHistory;
import dev.novara.protocol.NovaraException;
import dev.novara.protocol.lane.EventFiles;
import dev.novara.protocol.lane.FinalityRecord;
import java.util.List;

/** Writes the finality record of one seat, active or standby. One thread uses it. */
public final class FinalityPublisher {
  /** Clients poll the heartbeat's cache line, so it is not written on every duty cycle. */
  private static final long HEARTBEAT_INTERVAL_NANOS = 100_000;

  private final EventFiles files;
  private final FinalityRecord record;
  private int epochCount;
  private int verifiedEpochCount;
  private long finalStep;
  private long heartbeatNanos;

  /** Continues the record that earlier processes left on {@code seat}. */
  public FinalityPublisher(EventFiles files, int seat) {
    this.files = files;
    record = files.getFinalityRecord(seat);
    finalStep = record.getFinalStep();
    epochCount = record.getEpochCount();
  }

  /**
   * Marks the lane directory as that of {@code clusterId}, so that neither it nor a client's state
   * is used with another cluster's steps. Call it before any other method.
   */
  public void bindCluster(long clusterId) {
    for (int seat = 0; seat < files.getSettings().seatCount(); seat++) {
      long boundId = files.getFinalityRecord(seat).getClusterId();
      if (boundId != 0 && boundId != clusterId) {
        throw new NovaraException(
            "the lane directory belongs to cluster %x, not to %x: stop its processes and delete it"
                .formatted(boundId, clusterId));
      }
    }
    record.publishClusterId(clusterId);
  }

  /**
   * Publishes a final position. One that is behind the record, as after a restart, changes nothing.
   *
   * @param finalHistory the epochs whose start block is final, and no others
   * @throws NovaraException if {@code finalHistory} contradicts the record
   */
  public void publish(long newFinalStep, EpochHistory finalHistory) {
    List<EpochHistory.Entry> entries = finalHistory.entries();
    for (; verifiedEpochCount < entries.size(); verifiedEpochCount++) {
      EpochHistory.Entry entry = entries.get(verifiedEpochCount);
      if (verifiedEpochCount < epochCount) {
        verifyEpoch(verifiedEpochCount, entry);
      } else {
        appendEpoch(entry);
      }
    }
    if (newFinalStep > finalStep) {
      finalStep = newFinalStep;
      record.publishFinalStep(finalStep);
    }
  }

  /**
   * Shows clients that this sequencer runs. Call it on every duty cycle, after {@link #publish}.
   *
   * @param isCurrent whether the published position is that of the running venue; a new client
   *     starts only at such a position
   */
  public void publishHeartbeat(long nowNanos, boolean isCurrent) {
    if (heartbeatNanos == 0 || nowNanos - heartbeatNanos >= HEARTBEAT_INTERVAL_NANOS) {
      heartbeatNanos = nowNanos;
      record.publishHeartbeat(nowNanos, isCurrent);
    }
  }

  private void verifyEpoch(int index, EpochHistory.Entry entry) {
    if (record.getEpochWord(index) != FinalityRecord.packEpoch(entry)
        || record.getFirstStep(index) != entry.firstStep()) {
      throw createConflict(
          "epoch %d from step %d".formatted(record.getEpoch(index), record.getFirstStep(index)),
          entry);
    }
  }

  private void appendEpoch(EpochHistory.Entry entry) {
    if (entry.firstStep() <= finalStep) {
      throw createConflict("step " + finalStep + " in an earlier epoch", entry);
    }

    record.appendEpoch(epochCount++, FinalityRecord.packEpoch(entry), entry.firstStep());
  }

  private static NovaraException createConflict(String published, EpochHistory.Entry entry) {
    return new NovaraException(
        ("the lane directory announced %s as final, but the log has another epoch %d from step %d:"
                + " after a restore or a data loss, stop the directory's processes and delete it")
            .formatted(published, entry.epoch(), entry.firstStep()));
  }
}

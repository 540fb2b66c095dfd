package dev.novara.audit.check;

import dev.novara.audit.fix.FixRecord;
import dev.novara.protocol.ControlStep;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;

/** What happened to a cluster besides the requests of its recorders. */
public final class RunHistory {
  /** A restore that ended at {@code timeNanos}, and kept the steps up to {@code lastStep}. */
  record Restore(long timeNanos, long lastStep) {}

  public final List<Outage> outages = new ArrayList<>();
  public final List<ControlStep> confirmedControls = new CopyOnWriteArrayList<>();

  /** Closed before the check. */
  public final List<FeedObserver> observers = new ArrayList<>();

  public final List<FixRecord> fixRecords = new ArrayList<>();

  final List<Restore> restores = new ArrayList<>();

  /** A lane whose files were damaged or that a gateway owns, so that it has no valid record. */
  public int uncheckedLane = ClusterCheck.NO_LANE;

  /** The last epoch of a release before 0.3.0, or 0. */
  public int lastLegacyEpoch;

  public boolean isPruned;

  /** Call it while the observers are closed, and before any process of the new cluster starts. */
  public void addRestore(long timeNanos, long lastStep) {
    restores.add(new Restore(timeNanos, lastStep));
    observers.forEach(
        observer -> observer.getDigests().forEach(digest -> digest.truncate(lastStep)));
  }

  /** Returns whether a restore between the two times removed {@code step}. */
  boolean isLost(long step, long resultNanos, long nowNanos) {
    for (Restore restore : restores) {
      if (step > restore.lastStep()
          && resultNanos < restore.timeNanos()
          && restore.timeNanos() < nowNanos) {
        return true;
      }
    }
    return false;
  }

  /** Returns whether a restore before {@code nowNanos} kept {@code step}. */
  boolean isRestored(long step, long nowNanos) {
    return restores.stream()
        .anyMatch(restore -> restore.timeNanos() < nowNanos && step <= restore.lastStep());
  }
}

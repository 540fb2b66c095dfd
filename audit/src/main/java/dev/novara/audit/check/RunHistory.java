package dev.novara.audit.check;

import dev.novara.audit.fix.BinaryTrader;
import dev.novara.audit.fix.DropCopyRecord;
import dev.novara.audit.fix.FixMessage;
import dev.novara.audit.fix.FixRecord;
import dev.novara.audit.record.Entry;
import dev.novara.protocol.ControlStep;
import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CopyOnWriteArrayList;

/** What happened to a cluster besides the requests of its recorders. */
public final class RunHistory {
  /**
   * A restore that ended at {@code timeNanos}, and kept the steps up to {@code lastStep}. The old
   * lane directories had announced those up to {@code oldFinalStep} as final.
   */
  record Restore(long timeNanos, long lastStep, long oldFinalStep) {}

  /**
   * The sessions between two restores. Their firms had no order before {@code firstStep}, and the
   * first {@code restoreCount} restores precede them.
   */
  record FixPeriod(List<FixRecord> records, long firstStep, int restoreCount) {}

  /** The times in which three or more replicas could not flush. */
  public final List<Outage> outages = new ArrayList<>();

  /** By lane, the times in which its recorder was stopped or paused. */
  public final Map<Integer, List<Outage>> clientOutages = new HashMap<>();

  /** By gateway, the times in which it was stopped or paused. */
  public final List<List<Outage>> gatewayOutages = new ArrayList<>();

  /** By FIX firm, the times in which the gateway of its last session was stopped or paused. */
  private final Map<Integer, List<Outage>> sessionOutages = new HashMap<>();

  public final List<ControlStep> confirmedControls = new CopyOnWriteArrayList<>();

  /** Closed before the check. */
  public final List<FeedObserver> observers = new ArrayList<>();

  /** By FIX firm that also uses the binary protocol, the final results of its binary client. */
  public final Map<Integer, List<BinaryTrader.Result>> binaryResults = new HashMap<>();

  public final List<DropCopyRecord> dropCopies = new ArrayList<>();

  /** The gateways' tick sizes before that of the cluster file. No trade has one of them. */
  public final List<BigDecimal> earlierTickSizes = new ArrayList<>();

  public final List<MemberChecker.Change> memberChanges = new ArrayList<>();

  final List<FixPeriod> fixPeriods = new ArrayList<>();

  final List<Restore> restores = new ArrayList<>();

  /** A lane whose files were damaged or that a gateway owns, so that it has no valid record. */
  public int uncheckedLane = ClusterCheck.NO_LANE;

  /** The last epoch of a release before 0.3.0, or 0. */
  public int lastLegacyEpoch;

  /** The last epoch of a release before 0.6.0, whose gateway used a lane and no bind, or 0. */
  public int lastLaneGatewayEpoch;

  /** The last epoch of any earlier release, or 0. */
  public int lastOldReleaseEpoch;

  /** When this release was started, or the greatest long if the records have several clocks. */
  public long releaseStartNanos = Long.MAX_VALUE;

  public boolean isPruned;
  public boolean hasMemberCommands;

  /** Call it before the restore that ends the sessions is added. */
  public void addFixRecords(List<FixRecord> records, long firstStep) {
    if (!records.isEmpty()) {
      fixPeriods.add(new FixPeriod(records, firstStep, restores.size()));
    }
    if (!gatewayOutages.isEmpty()) {
      records.forEach(this::addSessionOutages);
    }
  }

  public List<FixRecord> listFixRecords() {
    return fixPeriods.stream().flatMap(period -> period.records().stream()).toList();
  }

  /** Returns the times in which the program or the gateway of {@code firm} could not run. */
  List<Outage> getFirmOutages(int firm, int clientIndex) {
    return sessionOutages.getOrDefault(firm, clientOutages.getOrDefault(clientIndex, List.of()));
  }

  /** A session depends on its gateway from its Logon's reply until the next Logon's request. */
  private void addSessionOutages(FixRecord record) {
    List<Outage> firmOutages =
        sessionOutages.computeIfAbsent(record.firm(), _ -> new ArrayList<>());
    // The outages that follow the record are not listed yet.
    long endNanos = Long.MAX_VALUE;
    for (FixMessage logon : record.requests().reversed()) {
      if (FixRecord.isLogon(logon)) {
        var session = new Outage(FixRecord.getLogonNanos(logon), endNanos);
        gatewayOutages.get(FixRecord.getLogonGatewayIndex(logon)).stream()
            .flatMap(outage -> outage.intersect(session).stream())
            .forEach(firmOutages::add);
        endNanos = FixRecord.getLogonRequestNanos(logon);
      }
    }
  }

  /** Returns the last step that the restores before {@code period} kept. There must be one. */
  long getRestoredStep(FixPeriod period) {
    return restores.get(period.restoreCount() - 1).lastStep();
  }

  /** Returns the records of {@code firm} from the periods before {@code period}. */
  List<FixRecord> listEarlierRecords(FixPeriod period, int firm) {
    return fixPeriods.stream()
        .filter(earlier -> earlier.restoreCount() < period.restoreCount())
        .flatMap(earlier -> earlier.records().stream())
        .filter(record -> record.firm() == firm)
        .toList();
  }

  /** Returns the last step of {@code period} that every later restore kept. */
  long getLastKeptStep(FixPeriod period) {
    return restores.stream()
        .skip(period.restoreCount())
        .mapToLong(Restore::lastStep)
        .min()
        .orElse(Long.MAX_VALUE);
  }

  /**
   * Returns a history with only the restores, each at the time at which it reached the lane of
   * {@code entries}. A client that was stalled still delivers what its old lane directory holds, so
   * that is when it next has nothing to deliver, is opened, discards steps, or reports a final step
   * that the directory had not announced.
   */
  RunHistory delayRestores(List<Entry> entries) {
    var delayed = new RunHistory();
    for (Restore restore : restores) {
      long timeNanos =
          entries.stream()
              .filter(entry -> entry.timeNanos() >= restore.timeNanos())
              .filter(
                  entry ->
                      switch (entry.kind()) {
                        case IDLE_POLL, OPEN, RESUMED, DIVERGED -> true;
                        case FINAL, EVENT_FINAL -> entry.step() > restore.oldFinalStep();
                        default -> false;
                      })
              .mapToLong(entry -> entry.timeNanos() - 1)
              .findFirst()
              .orElse(restore.timeNanos());
      delayed.addRestore(timeNanos, restore.lastStep(), restore.oldFinalStep());
    }
    return delayed;
  }

  /** Call it while the observers are closed, and before any process of the new cluster starts. */
  public void addRestore(long timeNanos, long lastStep, long oldFinalStep) {
    restores.add(new Restore(timeNanos, lastStep, oldFinalStep));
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

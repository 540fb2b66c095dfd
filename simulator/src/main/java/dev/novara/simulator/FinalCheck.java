package dev.novara.simulator;

import dev.novara.protocol.Incarnations;
import dev.novara.protocol.Limits;
import dev.novara.protocol.OrderType;
import dev.novara.protocol.StepBatch;
import dev.novara.protocol.feed.ReplicaState;
import dev.novara.simulator.FinalLog.Step;
import dev.novara.simulator.Violation.Kind;
import java.util.BitSet;

/** Demands progress of a cluster whose faults have ended, drains it and compares all histories. */
final class FinalCheck {
  private static final int OVERRIDE_DELAY_CHECKS = 10;
  private static final int OLD_DISK_DELAY_CHECKS = 300;

  private final Cluster cluster;
  private final FinalLog log;
  private int waitingCount;
  private int leaderlessCount;
  private boolean hasOverridden;

  FinalCheck(Cluster cluster) {
    this.cluster = cluster;
    log = cluster.finalLog;
  }

  /** Each of {@code phases} starts on a drained cluster, and must leave no fault in force. */
  void run(Runnable... phases) {
    Coverage coverage = cluster.environment.coverage();
    try {
      waitForNewFinalResults();
      drain();
      for (Runnable phase : phases) {
        phase.run();
        drain();
      }
    } finally {
      // A broken promise explains a lack of progress better than the timeout does.
      cluster.clients.forEach(client -> client.getHistory().checkReportedOutcomes(log));
      cluster.feedObserver.checkSteps(log);
    }
    var claimedSteps = new BitSet();
    cluster.clients.forEach(
        client -> client.getHistory().checkDrained(log, claimedSteps, coverage));
    for (int step = claimedSteps.nextClearBit((int) log.getInheritedStep() + 1);
        step <= log.getLastStep();
        step = claimedSteps.nextClearBit(step + 1)) {
      checkUnclaimedStep(log.getStep(step));
    }
    cluster.operator.checkLog(log, coverage);
    cluster.replicas.forEach(ReplicaService::checkDrained);
    cluster.sequencers.forEach(sequencer -> sequencer.checkDrained(log));
    coverage.add(Coverage.Event.FINAL_EPOCHS, log.getEpochCount());
  }

  /** Waits until every lane has had a request that was sent from now on applied and finalized. */
  void waitForNewFinalResults() {
    waitForNewFinalResults(cluster, this::actAsOperator, "");
  }

  /** Runs {@code operator} before each check. {@code suffix} ends the message of a timeout. */
  static void waitForNewFinalResults(Cluster cluster, Runnable operator, String suffix) {
    cluster.clients.forEach(client -> client.setOffering(true));
    int[] requestCounts =
        cluster.clients.stream()
            .mapToInt(client -> client.getHistory().getRequestCount())
            .toArray();
    for (int lane = 0; lane < requestCounts.length; lane++) {
      ClientHistory clientHistory = cluster.clients.get(lane).getHistory();
      int firstSequence = requestCounts[lane];
      cluster.waitUntil(
          "a new request of lane " + lane + " is final" + suffix,
          () -> {
            operator.run();
            return clientHistory.getLastFinalSequence() >= firstSequence;
          });
    }
  }

  private void drain() {
    cluster.clients.forEach(client -> client.setOffering(false));
    cluster.waitUntil(
        "all processes have reached the end of the log",
        () -> {
          actAsOperator();
          return isDrained();
        });
  }

  private boolean isDrained() {
    cluster.replicas.forEach(ReplicaService::recordFinalBlocks);
    long lastStep = log.getLastStep();
    return cluster.operator.isIdle()
        && cluster.clients.stream().allMatch(client -> client.isDrained(lastStep))
        && cluster.replicas.stream().allMatch(replica -> replica.isDrained(lastStep))
        && cluster.sequencers.stream().allMatch(sequencer -> sequencer.isDrained(log))
        && cluster.feedObserver.getLastStep() == lastStep;
  }

  /**
   * Moves the clients, empties a disk of another incarnation, and overrides the election rule if it
   * makes the cluster wait. At most two replicas have lost data, so an election among all five
   * loses nothing.
   */
  private void actAsOperator() {
    cluster.moveClientsToActiveHost();
    // A replica that misses a forced election refuses it if it has later steps, even unfinalized.
    cluster.replicas.stream()
        .filter(ReplicaService::isRefused)
        .filter(
            replica -> replica.hasOldDisk() || (hasOverridden && replica.hasStepOutsideFinalLog()))
        .forEach(ReplicaService::wipeDisk);
    // Only the operator knows whether a disk with other steps is from an earlier restore, and acts
    // only if a sequencer names those steps.
    leaderlessCount = cluster.findActiveSequencer().isEmpty() ? leaderlessCount + 1 : 0;
    if (leaderlessCount >= OLD_DISK_DELAY_CHECKS) {
      cluster.replicas.stream()
          .filter(ReplicaService::hasDiskOfEarlierRestore)
          .filter(replica -> !hasSyncedQuorumWithout(replica))
          .filter(
              replica ->
                  cluster.sequencers.stream()
                      .anyMatch(sequencer -> sequencer.isWaitingBecauseOf(replica)))
          .forEach(ReplicaService::wipeDisk);
    }
    boolean isWaiting =
        cluster.findActiveSequencer().isEmpty()
            && cluster.services.stream().allMatch(Service::isRunning)
            && countLostReplicas()
                    + (cluster.replicas.stream().anyMatch(ReplicaService::isUnverified) ? 1 : 0)
                > 2;
    waitingCount = isWaiting ? waitingCount + 1 : 0;
    if (waitingCount == OVERRIDE_DELAY_CHECKS) {
      cluster.environment.trace("the operator accepts data loss");
      cluster.environment.coverage().increment(Coverage.Event.OPERATOR_OVERRIDES);
      // An operator may not know of an old disk, so the first attempt must be safe with it. Before
      // an incarnation's first step, however, another restore's disk is as good as its own.
      if (hasOverridden || log.getLastStep() == log.getInheritedStep()) {
        cluster.replicas.stream()
            .filter(ReplicaService::hasOldDisk)
            .forEach(ReplicaService::wipeDisk);
      }
      if (cluster.replicas.stream().anyMatch(ReplicaService::hasOldDisk)) {
        waitingCount = 0;
      }
      hasOverridden = true;
      cluster.sequencers.getFirst().restartWithOverride();
    }
  }

  /** Three synced replicas must elect beside any disk. */
  private boolean hasSyncedQuorumWithout(ReplicaService replica) {
    return cluster.replicas.stream()
            .filter(other -> other != replica && other.hasState(ReplicaState.SYNCED))
            .count()
        >= Limits.QUORUM_SIZE;
  }

  /**
   * Counts the replicas that a fault has emptied, the old disks, and the directories that missed
   * the first election.
   */
  private long countLostReplicas() {
    boolean hasStarted = cluster.replicas.stream().anyMatch(ReplicaService::hasStartedIncarnation);
    boolean isRestored =
        cluster.replicas.stream()
            .anyMatch(
                replica ->
                    replica.isReady()
                        && Incarnations.getGeneration(replica.getPromisedEpoch()) > 0);
    return cluster.replicas.stream()
        .filter(
            replica ->
                (replica.hasState(ReplicaState.EMPTY) && replica.isSuspect())
                    || replica.hasOldDisk()
                    || (replica.isUnused()
                        && (hasStarted || (isRestored && replica.getPromisedEpoch() == 0))))
        .count();
  }

  /** Only the venue's own steps and the probes of moved clients belong to no request. */
  private void checkUnclaimedStep(Step step) {
    int type = StepBatch.unpackType(step.input().header());
    Profile profile = cluster.environment.profile();
    // A RemoteFirm checks the steps of its firm.
    if (profile.venue().getLane(StepBatch.unpackFirm(step.input().header()))
            >= profile.getLocalLaneCount()
        || type == OrderType.MALFORMED
        || type == OrderType.DISCONNECT_CANCEL
        || type == OrderType.CONTROL) {
      return;
    }
    boolean wasBusy =
        cluster.clients.stream()
            .anyMatch(client -> client.getHistory().wasAnsweredBusy(step.input()));
    throw wasBusy
        ? new Violation(Kind.BUSY_APPLIED, step + " is final, but its request was answered BUSY")
        : new Violation(
            Kind.DIVERGENCE, step + " is final, but no client has a final result for it");
  }
}

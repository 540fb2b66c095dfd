package dev.novara.simulator;

import static dev.novara.simulator.Profile.ELECTION_TIMEOUT_NANOS;
import static dev.novara.simulator.Profile.MILLISECOND;

import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;

/**
 * Demands progress, without an operator, during a fault that the cluster tolerates and that does
 * not end by itself. Processes restart meanwhile, and two replicas may first need a snapshot.
 */
final class PersistentFaultCheck {
  private static final long PRUNE_TIMEOUT_NANOS = 100 * MILLISECOND;
  private static final long MAX_RESTART_GAP_NANOS = 4 * MILLISECOND;

  /** The sequencer's memory holds about this many blocks that a replica's log no longer has. */
  private static final int MIN_PRUNED_LEAD_BLOCKS = 10;

  private final Cluster cluster;
  private final Environment environment;
  private final List<ReplicaService> replicas;
  private final int suspectCount;
  private final List<String> faults = new ArrayList<>();
  private final List<Runnable> repairs = new ArrayList<>();

  /** All replicas of {@code cluster} are synced. */
  PersistentFaultCheck(Cluster cluster) {
    this.cluster = cluster;
    environment = cluster.environment;
    replicas = new ArrayList<>(cluster.replicas);
    Collections.shuffle(replicas, environment.random());
    // Damage that a restart reveals would be a further lost replica, so those are lost first.
    replicas.sort(Comparator.comparing(replica -> !replica.isSuspect()));
    suspectCount = (int) replicas.stream().filter(ReplicaService::isSuspect).count();
  }

  void run() {
    cluster.clients.forEach(client -> client.setOffering(true));
    if (environment.drawChance(0.12)) {
      slowDownFlushes();
    } else {
      loseReplicas();
    }
    FinalCheck.waitForNewFinalResults(
        cluster, cluster::moveClientsToActiveHost, ", despite " + faults);
    environment.trace("the persistent faults end");
    repairs.forEach(Runnable::run);
  }

  /** Each flush of a quorum outlasts the first timeout of an election, which is ten of these. */
  private void slowDownFlushes() {
    environment.coverage().increment(Coverage.Event.PERSISTENT_SLOW_FLUSHES);
    for (ReplicaService replica : replicas.subList(0, environment.random().nextInt(3, 6))) {
      replica.setExtraFlushNanos(
          10 * ELECTION_TIMEOUT_NANOS + environment.drawNanos(3 * ELECTION_TIMEOUT_NANOS));
      addFault(replica, "flushes slowly", () -> replica.setExtraFlushNanos(0));
    }
    restartAtRandom(cluster.sequencers, 0.8);
  }

  /** Three synced replicas must serve, and so must four whose hosts have not rebooted. */
  private void loseReplicas() {
    boolean isLagging = environment.drawChance(0.5);
    List<Host> laggingHosts = replicas.subList(3, 5).stream().map(Service::getHost).toList();
    if (isLagging) {
      cluster.setPartitioned(laggingHosts, true);
      pruneBeyondLaggingReplicas();
    }
    int lostCount = Math.max(suspectCount, environment.drawChance(0.2) ? 2 : 1);
    replicas.subList(0, lostCount).forEach(this::loseReplica);
    if (lostCount == 1) {
      // After two restarts, the lost replica decides whether three seem to be synced.
      int restartCount = environment.drawChance(0.4) ? 2 : environment.random().nextInt(1, 5);
      restartAtRandom(replicas.subList(5 - restartCount, 5), 1);
    }
    restartAtRandom(cluster.sequencers, environment.drawChance(0.6) ? 0 : 0.8);
    if (isLagging) {
      laggingHosts.forEach(cluster.network::resetConnections);
      cluster.setPartitioned(laggingHosts, false);
    }
  }

  /** It stops at the timeout, since a profile may have no snapshots or too little load. */
  private void pruneBeyondLaggingReplicas() {
    long endNanos = environment.scheduler().getNowNanos() + PRUNE_TIMEOUT_NANOS;
    long laggingIndex = cluster.finalLog.getLastBlockIndex() + MIN_PRUNED_LEAD_BLOCKS;
    List<ReplicaService> unpruned = new ArrayList<>(replicas.subList(0, 3));
    while (!unpruned.isEmpty()
        && environment.profile().snapshotIntervalSteps() < 1000
        && environment.scheduler().getNowNanos() < endNanos) {
      cluster.moveClientsToActiveHost();
      cluster.runFor(MILLISECOND);
      unpruned.removeIf(
          replica ->
              replica.tryPruneLog(Integer.MAX_VALUE)
                  && replica.getLog().getFirstBlockIndex() > laggingIndex);
    }
  }

  private void loseReplica(ReplicaService replica) {
    if (environment.drawChance(0.5)) {
      environment.coverage().increment(Coverage.Event.PERSISTENT_HUNG_DISKS);
      replica.hangDisk();
      addFault(replica, "has a hung disk", replica::resumeDisk);
      return;
    }
    environment.coverage().increment(Coverage.Event.PERSISTENT_SILENT_REPLICAS);
    if (environment.drawChance(0.5)) {
      replica.setPaused(true);
      addFault(replica, "is silent", () -> replica.setPaused(false));
    } else {
      cluster.cutPower(replica.getHost());
      addFault(replica, "is silent", () -> cluster.restorePower(replica.getHost()));
    }
  }

  private void addFault(ReplicaService replica, String description, Runnable repair) {
    faults.add(replica.getName() + " " + description);
    environment.trace("persistent fault: " + faults.getLast());
    repairs.add(repair);
  }

  private void restartAtRandom(List<? extends Service> services, double probability) {
    for (Service service : services) {
      if (environment.drawChance(probability)) {
        cluster.runFor(environment.drawSkewedNanos(MAX_RESTART_GAP_NANOS));
        service.runUntilSuspended();
        service.kill();
      }
    }
  }
}

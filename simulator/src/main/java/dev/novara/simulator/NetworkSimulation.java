package dev.novara.simulator;

import static dev.novara.simulator.Profile.MILLISECOND;

import java.util.List;
import java.util.SplittableRandom;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Runs a seed on a cluster that also has network lanes. The faults of gateways, ingress threads and
 * remote firms overlap those of {@link SimulatedFaultInjector}.
 */
final class NetworkSimulation {
  /** From this seed on, the cluster is then lost, and its backup is restored twice. */
  static final long FIRST_RESTORE_SEED = 1_000_000;

  private static final int RESTORE_COUNT = 2;
  private static final long FAULT_PHASE_NANOS = 120 * MILLISECOND;
  private static final long MAX_FAULT_NANOS = 60 * MILLISECOND;

  private final Cluster cluster;
  private final Environment environment;
  private final RemoteTrading remote;
  private final long maxGapNanos;
  private boolean isInjecting = true;
  private int openFaultCount;

  private NetworkSimulation(Cluster cluster) {
    this.cluster = cluster;
    environment = cluster.environment;
    int shardCount = 1 + environment.random().nextInt(environment.profile().networkLaneCount());
    long timeoutNanos =
        choose(List.of(RemoteTrading.TIMEOUT_NANOS, RemoteTrading.TIMEOUT_NANOS / 4));
    remote =
        new RemoteTrading(
            cluster, shardCount, timeoutNanos + 2L * environment.profile().boundNanos());
    maxGapNanos = choose(List.of(6, 15, 40)) * MILLISECOND;
  }

  /**
   * Runs one seed, and passes each fault and state change to {@code traceSink}.
   *
   * @throws Violation if a promise is broken
   */
  static Coverage runSeed(long seed, @Nullable Consumer<String> traceSink) {
    return runSeed(seed, false, traceSink);
  }

  /** As the other form. With {@code hasRecords}, the remote firms also send gateway records. */
  static Coverage runSeed(long seed, boolean hasRecords, @Nullable Consumer<String> traceSink) {
    var random = new SplittableRandom(~seed);
    var coverage = new Coverage();
    Profile profile = Profile.draw(random, 1 + random.nextInt(2));
    // The smallest tails leave a block no room for records.
    while (hasRecords && profile.skipsShortLogs() && profile.maxBlockSteps() > 4) {
      profile = Profile.draw(random, profile.networkLaneCount());
    }
    BackupStore backups = seed >= FIRST_RESTORE_SEED ? new BackupStore() : null;
    int runCount = 0;
    do {
      runCluster(
          new Environment(new Scheduler(), random, profile, coverage, traceSink),
          hasRecords,
          backups);
    } while (backups != null && backups.hasBackup() && runCount++ < RESTORE_COUNT);
    return coverage;
  }

  /** Runs a new cluster, or one that is restored if {@code backups} has a backup. */
  private static void runCluster(
      Environment environment, boolean hasRecords, @Nullable BackupStore backups) {
    environment.trace(environment.profile().toString());
    try (var cluster = new Cluster(environment)) {
      if (backups != null && backups.hasBackup()) {
        backups.restoreCluster(cluster);
      }
      var simulation = new NetworkSimulation(cluster);
      if (hasRecords) {
        simulation.remote.enableRecords();
      }
      simulation.run(backups);
      if (backups != null) {
        backups.retireCluster(cluster);
      }
    } catch (RuntimeException exception) {
      throw new Violation(Violation.Kind.EXCEPTION, exception.toString(), exception);
    }
  }

  private void run(@Nullable BackupStore backups) {
    try {
      remote.waitForNewFinalResults();
      injectFault();
      if (backups != null || environment.drawChance(0.7)) {
        new SimulatedFaultInjector(cluster, backups).run(FAULT_PHASE_NANOS);
      } else {
        cluster.runFor(FAULT_PHASE_NANOS);
      }
      isInjecting = false;
      cluster.waitUntil("the network faults have ended", () -> openFaultCount == 0);
      environment.trace("all faults have ended");
      new FinalCheck(cluster).waitForNewFinalResults();
      remote.waitForNewFinalResults();
      cluster.runFor(RemoteTrading.TIMEOUT_NANOS / 4);
      remote.disconnectFirm(this::failAtRandom);
      remote.drain();
      new FinalCheck(cluster).run();
      remote.drain();
    } finally {
      // A broken promise explains a lack of progress better than the timeout does.
      remote.checkLog();
    }
    remote.firms.forEach(firm -> firm.getHistory().addCoverage(environment.coverage()));
    remote.recordHistories.forEach(
        records ->
            environment.coverage().add(Coverage.Event.FINAL_GATEWAY_RECORDS, records.checkLog()));
  }

  private void failAtRandom() {
    if (environment.drawChance(0.5)) {
      cluster.findActiveSequencer().ifPresent(Service::kill);
    }
    if (environment.drawChance(0.5)) {
      choose(remote.gateways).kill();
    }
  }

  private void injectFault() {
    if (!isInjecting) {
      return;
    }
    environment
        .scheduler()
        .scheduleAction(environment.drawSkewedNanos(maxGapNanos), this::injectFault);
    GatewayService gateway = choose(remote.gateways);
    SequencerService sequencer = cluster.findActiveSequencer().orElse(choose(cluster.sequencers));
    RemoteFirm firm = choose(remote.firms);
    switch (environment.random().nextInt(8)) {
      case 0 -> runFault("kill of " + gateway.getName(), gateway::disable, gateway::enable);
      case 1, 2 -> runFault("pause", () -> gateway.setPaused(true), () -> gateway.setPaused(false));
      case 3 ->
          runFault(
              "power loss",
              () -> cluster.cutPower(gateway.getHost()),
              () -> cluster.restorePower(gateway.getHost()));
      case 4 ->
          runFault(
              "partition of " + sequencer.getName() + " from " + gateway.getName(),
              () -> setBlocked(sequencer.getHost(), gateway.getHost(), true),
              () -> setBlocked(sequencer.getHost(), gateway.getHost(), false));
      case 5 ->
          runFault(
              "stall of the ingress threads of " + sequencer.getName(),
              () -> sequencer.setIngressStalled(true),
              () -> sequencer.setIngressStalled(false));
      case 6 ->
          runFault(
              "stall of a remote firm", () -> firm.setPolling(false), () -> firm.setPolling(true));
      default -> runFault("restart of a remote firm", firm::restart, () -> {});
    }
  }

  private void setBlocked(Host first, Host second, boolean isBlocked) {
    cluster.network.setBlocked(first, second, isBlocked);
    cluster.network.setBlocked(second, first, isBlocked);
  }

  private void runFault(String description, Runnable start, Runnable end) {
    environment.trace("network fault: " + description);
    start.run();
    openFaultCount++;
    environment
        .scheduler()
        .scheduleAction(
            environment.drawSkewedNanos(MAX_FAULT_NANOS),
            () -> {
              openFaultCount--;
              end.run();
            });
  }

  private <T> T choose(List<T> choices) {
    return choices.get(environment.random().nextInt(choices.size()));
  }
}

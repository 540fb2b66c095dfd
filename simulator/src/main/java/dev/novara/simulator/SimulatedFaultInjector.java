package dev.novara.simulator;

import static dev.novara.simulator.Profile.MILLISECOND;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Objects;
import java.util.SplittableRandom;
import org.jspecify.annotations.Nullable;

/**
 * Injects overlapping faults, each of which ends by itself. A run uses a random subset of the
 * kinds, because some bugs need many faults of one kind and none of another.
 */
final class SimulatedFaultInjector {
  private static final long MAX_FAULT_NANOS = 60 * MILLISECOND;

  /** Jumps last from about 1 ms to 200 days. */
  private static final int MIN_JUMP_BITS = 21;

  private static final int MIN_LONG_JUMP_BITS = 44;
  private static final int MAX_JUMP_BITS = 53;

  /** Divergent logs need several of these in a row, and no other outage. */
  private static final List<Fault> ELECTION_FAULTS =
      List.of(
          Fault.KILL_SEQUENCER,
          Fault.PAUSE_SEQUENCER,
          Fault.FALSE_SUSPICION,
          Fault.REPLICA_POWER_LOSS,
          Fault.WIPE_DISK,
          Fault.ROLL_BACK_DISK,
          Fault.ONE_WAY_PARTITION,
          Fault.ISOLATE_WITH_MINORITY,
          Fault.ISOLATE_EACH_WINNER,
          Fault.SWAP_MAJORITY);

  /** Snapshot transfers and repairs need a log that keeps growing. */
  private static final List<Fault> STORAGE_FAULTS =
      List.of(
          Fault.KILL_SEQUENCER,
          Fault.KILL_REPLICA,
          Fault.REPLICA_POWER_LOSS,
          Fault.WIPE_DISK,
          Fault.ROLL_BACK_DISK,
          Fault.FLIP_BIT,
          Fault.FILL_DISK,
          Fault.PRUNE_LOG,
          Fault.PAUSE_CLIENT);

  private static final List<Fault> ALL_FAULTS = List.of(Fault.values());

  private final Cluster cluster;
  private final Environment environment;
  private final SplittableRandom random;
  private final List<Fault> faults = new ArrayList<>();
  private final DiskFaultInjector diskFaults;
  private final @Nullable BackupStore backups;
  private int openFaultCount;

  /** {@code backups} is null in a seed without a restore. */
  SimulatedFaultInjector(Cluster cluster, @Nullable BackupStore backups) {
    this.backups = backups;
    this.cluster = cluster;
    environment = cluster.environment;
    random = environment.random();
    List<Fault> candidates =
        choose(
            List.of(
                ALL_FAULTS,
                ALL_FAULTS,
                ALL_FAULTS,
                ELECTION_FAULTS,
                ELECTION_FAULTS,
                STORAGE_FAULTS));
    while (faults.isEmpty()) {
      double share = choose(List.of(0.2, 0.4, 0.7, 1.0));
      candidates.stream().filter(_ -> environment.drawChance(share)).forEach(faults::add);
    }
    if (environment.profile().hasLargeRounds()) {
      faults.addAll(Collections.nCopies(1 + faults.size() / 4, Fault.SLOW_STEPS));
    }
    if (backups != null && backups.getRestoredGeneration() > 0) {
      faults.addAll(Collections.nCopies(1 + faults.size() / 4, Fault.RETURN_OLD_DISK));
    }
    environment.trace("faults: " + faults);
    diskFaults = new DiskFaultInjector(cluster, faults.contains(Fault.PRUNE_LOG));
  }

  /** Injects faults for {@code durationNanos}, and then waits until all have ended. */
  void run(long durationNanos) {
    long endNanos = environment.scheduler().getNowNanos() + durationNanos;
    long maxGapNanos = choose(List.of(6, 15, 40)) * MILLISECOND;
    double electionTargetProbability = choose(List.of(0.0, 0.3, 0.8));
    while (environment.scheduler().getNowNanos() < endNanos) {
      if (environment.drawChance(electionTargetProbability)) {
        runUntilElection(maxGapNanos);
      } else {
        cluster.runFor(environment.drawSkewedNanos(maxGapNanos));
      }
      diskFaults.saveRandomImage();
      if (backups != null) {
        backups.sampleReplica(cluster);
      }
      Fault fault = choose(faults);
      environment.trace("fault: " + fault);
      if (inject(fault)) {
        environment.coverage().increment(fault);
      }
      if (environment.drawChance(0.5)) {
        cluster.moveClientsToActiveHost();
      }
    }
    cluster.waitUntil("the faults have ended", () -> openFaultCount == 0);
    cluster.network.healLinks();
    cluster.replicas.forEach(ReplicaService::repairDisk);
  }

  /** Returns false if the fault would exceed the fault model. */
  private boolean inject(Fault fault) {
    ReplicaService replica = choose(cluster.replicas);
    Host laneHost = chooseSequencer().getHost();
    switch (fault) {
      case KILL_SEQUENCER -> {
        kill(chooseSequencer());
        if (random.nextBoolean()) {
          cluster.sequencers.forEach(SequencerService::suspectActiveSequencer);
        }
      }
      case FALSE_SUSPICION -> choose(cluster.sequencers).suspectActiveSequencer();
      case PAUSE_SEQUENCER -> pause(chooseSequencer());
      case HAND_OVER -> chooseSequencer().requestHandover();
      case KILL_GUARD -> kill(choose(cluster.guards));
      case PAUSE_GUARD -> pause(choose(cluster.guards));
      case KILL_CLIENT -> kill(choose(cluster.clients));
      case PAUSE_CLIENT -> pause(choose(cluster.clients));
      case MOVE_CLIENT -> choose(cluster.clients).moveTo(choose(cluster.laneHosts));
      case SEQUENCER_HOST_POWER_LOSS -> cutPower(laneHost);
      case SEQUENCER_HOST_FREEZE -> freeze(cluster.getServices(laneHost));
      case KILL_REPLICA -> kill(replica);
      case PAUSE_REPLICA -> pause(replica);
      case REPLICA_POWER_LOSS -> {
        replica.runUntilSuspended();
        cutPower(replica.getHost());
      }
      case TOTAL_POWER_LOSS -> cluster.hosts.forEach(this::cutPower);
      case RETURN_OLD_DISK -> {
        if (backups == null || !diskFaults.tryReturnOldDisk(replica, backups)) {
          return false;
        }
        if (random.nextBoolean()) {
          cluster.sequencers.forEach(Service::kill);
        }
      }
      case WIPE_DISK, ROLL_BACK_DISK, FORMAT_DISK, FLIP_BIT -> {
        return diskFaults.tryLoseData(fault, replica);
      }
      case FILL_DISK -> {
        replica.fillDisk(random.nextInt(8));
        scheduleEnd(replica::repairDisk);
      }
      case FAIL_FLUSH -> replica.failNextFlush();
      case SLOW_DISK -> {
        replica.setExtraFlushNanos(environment.drawSkewedNanos(10 * MILLISECOND));
        scheduleEnd(() -> replica.setExtraFlushNanos(0));
      }
      case HANG_DISK -> {
        replica.hangDisk();
        scheduleEnd(replica::resumeDisk);
      }
      case PRUNE_LOG -> {
        return diskFaults.tryPruneLogs();
      }
      case PARTITION -> partition(chooseHosts(cluster.hosts, 1 + random.nextInt(3)));
      case ISOLATE_WITH_MINORITY -> partition(chooseMinoritySide(laneHost));
      case ISOLATE_EACH_WINNER -> isolateEachWinner(chooseSequencer());
      case ONE_WAY_PARTITION -> blockOneWay(random.nextBoolean() ? laneHost : replica.getHost());
      case SWAP_MAJORITY -> swapMajority(chooseSequencer());
      case SLOW_LINK -> slowLink(laneHost, replica.getHost());
      case RESET_CONNECTION -> cluster.network.resetRandomConnection();
      case CLOCK_JUMP -> jumpClock(choose(cluster.services));
      case LONG_STOP -> stopResponders();
      case SLOW_STEPS -> {
        return SlowStepInjector.tryInject(cluster, choose(cluster.clients));
      }
    }
    return true;
  }

  private void kill(Service service) {
    service.runUntilSuspended();
    service.disable();
    scheduleEnd(service::enable);
  }

  private void pause(Service service) {
    service.runUntilSuspended();
    freeze(List.of(service));
  }

  private void freeze(List<Service> services) {
    services.forEach(service -> service.setPaused(true));
    scheduleEnd(() -> services.forEach(service -> service.setPaused(false)));
  }

  /** Time passes on a host while one of its threads is in the middle of a duty cycle. */
  private void jumpClock(Service service) {
    service.runUntilSuspended();
    service.getHost().skipTime(drawJumpNanos());
  }

  /** Stops all sequencers and guards for a night or for months, and keeps the lane directories. */
  private void stopResponders() {
    cluster.sequencers.forEach(this::kill);
    cluster.guards.forEach(this::kill);
    if (random.nextBoolean()) {
      cluster.clients.forEach(this::kill);
    }
    long durationNanos = drawJumpNanos();
    cluster.hosts.forEach(host -> host.skipTime(durationNanos));
  }

  /** Half of the jumps end near a power of two, where a truncated time field wraps. */
  private long drawJumpNanos() {
    long powerNanos =
        1L
            << random.nextInt(
                random.nextBoolean() ? MIN_JUMP_BITS : MIN_LONG_JUMP_BITS, MAX_JUMP_BITS + 1);
    return powerNanos
        + (random.nextBoolean()
            ? random.nextLong(powerNanos)
            : random.nextLong(-MILLISECOND, MILLISECOND));
  }

  private void cutPower(Host host) {
    cluster.cutPower(host);
    scheduleEnd(() -> cluster.restorePower(host));
  }

  private void partition(List<Host> side) {
    cluster.setPartitioned(side, true);
    scheduleEnd(() -> cluster.setPartitioned(side, false));
  }

  /**
   * Lets three replicas run ahead of the other two, and then cuts off some of the three. Those that
   * stay in contact may lose their data.
   */
  private void swapMajority(SequencerService sequencer) {
    List<ReplicaService> order = new ArrayList<>(cluster.replicas);
    Collections.shuffle(order, random);
    List<Host> hosts = order.stream().map(Service::getHost).toList();
    cluster.setPartitioned(hosts.subList(0, 2), true);
    cluster.runFor(environment.drawSkewedNanos(20 * MILLISECOND));
    boolean isSequencerCutOff = cluster.laneHosts.size() > 1 && random.nextBoolean();
    // A standby that knows the final position would refuse to adopt a shorter log.
    cluster.sequencers.stream()
        .filter(other -> other != sequencer || !isSequencerCutOff)
        .forEach(Service::kill);
    // Frames that wait on the blocked links must not repair the two replicas.
    hosts.subList(0, 2).forEach(cluster.network::resetConnections);
    cluster.setPartitioned(hosts.subList(0, 2), false);
    int firstCutOffIndex = environment.drawChance(0.6) ? 3 : 4;
    var side = new ArrayList<>(hosts.subList(firstCutOffIndex, 5));
    if (isSequencerCutOff) {
      side.add(sequencer.getHost());
    }
    partition(side);
    if (environment.drawChance(0.8)) {
      // With only one of the three cut off, the other two can both lose their data.
      for (ReplicaService replica : order.subList(2, firstCutOffIndex)) {
        diskFaults.tryLoseData(
            choose(List.of(Fault.WIPE_DISK, Fault.ROLL_BACK_DISK, Fault.FORMAT_DISK)), replica);
      }
    }
    cluster.runFor(environment.drawSkewedNanos(20 * MILLISECOND));
  }

  /** Cuts off several sequencers in a row as each wins, so that their logs diverge. */
  private void isolateEachWinner(SequencerService first) {
    SequencerService winner = first;
    for (int count = 2 + random.nextInt(3); count > 0; count--) {
      List<Host> side = chooseMinoritySide(winner.getHost());
      cluster.setPartitioned(side, true);
      cluster.runFor(environment.drawNanos(4 * MILLISECOND));
      if (random.nextBoolean()) {
        cluster.sequencers.stream()
            .filter(other -> side.contains(other.getHost()))
            .forEach(Service::kill);
      }
      SequencerService previous = winner;
      environment.scheduler().runUntil(() -> findOtherWinner(previous) != null, 15 * MILLISECOND);
      winner = Objects.requireNonNullElse(findOtherWinner(previous), previous);
      cluster.runFor(environment.drawSkewedNanos(4 * MILLISECOND));
      side.forEach(cluster.network::resetConnections);
      cluster.setPartitioned(side, false);
    }
  }

  private @Nullable SequencerService findOtherWinner(SequencerService previous) {
    for (SequencerService sequencer : cluster.sequencers) {
      if (sequencer != previous && sequencer.hasWonEpoch()) {
        return sequencer;
      }
    }
    return null;
  }

  private List<Host> chooseMinoritySide(Host laneHost) {
    List<Host> side =
        chooseHosts(cluster.replicas.stream().map(Service::getHost).toList(), random.nextInt(3));
    side.add(laneHost);
    return side;
  }

  private void blockOneWay(Host host) {
    boolean isOutbound = random.nextBoolean();
    for (Host other : chooseHosts(cluster.hosts, 1 + random.nextInt(cluster.hosts.size()))) {
      Host source = isOutbound ? host : other;
      Host destination = isOutbound ? other : host;
      environment.trace(
          "host " + source.getIndex() + " cannot reach host " + destination.getIndex());
      cluster.network.setBlocked(source, destination, true);
      scheduleEnd(() -> cluster.network.setBlocked(source, destination, false));
    }
  }

  private void slowLink(Host first, Host second) {
    Host source = random.nextBoolean() ? first : second;
    Host destination = source == first ? second : first;
    cluster.network.setExtraDelay(
        source, destination, environment.drawSkewedNanos(10 * MILLISECOND));
    scheduleEnd(() -> cluster.network.setExtraDelay(source, destination, 0));
  }

  /** Makes the next fault occur during an election or just after it. */
  private void runUntilElection(long timeoutNanos) {
    environment.scheduler().runUntil(this::isElectionOpen, timeoutNanos);
    cluster.runFor(environment.drawSkewedNanos(4 * MILLISECOND));
  }

  private boolean isElectionOpen() {
    for (SequencerService sequencer : cluster.sequencers) {
      if (sequencer.holdsEpoch() && !sequencer.isServing()) {
        return true;
      }
    }
    return false;
  }

  private void scheduleEnd(Runnable action) {
    openFaultCount++;
    environment
        .scheduler()
        .scheduleAction(
            environment.drawSkewedNanos(MAX_FAULT_NANOS),
            () -> {
              openFaultCount--;
              action.run();
            });
  }

  /** Prefers a sequencer that holds an epoch or is a candidate for one. */
  private SequencerService chooseSequencer() {
    List<SequencerService> preferred =
        cluster.sequencers.stream().filter(SequencerService::holdsEpoch).toList();
    return choose(
        preferred.isEmpty() || environment.drawChance(0.2) ? cluster.sequencers : preferred);
  }

  private List<Host> chooseHosts(List<Host> hosts, int count) {
    var shuffled = new ArrayList<>(hosts);
    Collections.shuffle(shuffled, random);
    return new ArrayList<>(shuffled.subList(0, count));
  }

  private <T> T choose(List<T> choices) {
    return choices.get(random.nextInt(choices.size()));
  }
}

package dev.novara.simulator;

import dev.novara.consensus.ConsensusSettings;
import dev.novara.protocol.Limits;
import dev.novara.simulator.Violation.Kind;
import java.net.InetSocketAddress;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.function.BooleanSupplier;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** Five replica hosts, the lane hosts with their sequencers and guards, and one client per lane. */
final class Cluster implements AutoCloseable {
  /** Many times the longest timeout of the protocol. */
  static final long PROGRESS_TIMEOUT_NANOS = 2000 * Profile.MILLISECOND;

  private static final long OBSERVATION_INTERVAL_NANOS = Profile.MILLISECOND;

  final Environment environment;
  final SimulatedNetwork network;
  final FinalLog finalLog;
  final List<Host> hosts = new ArrayList<>();
  final List<LaneHost> laneHosts = new ArrayList<>();
  final List<ReplicaService> replicas = new ArrayList<>();
  final List<SequencerService> sequencers = new ArrayList<>();
  final List<GuardService> guards = new ArrayList<>();
  final List<ClientService> clients = new ArrayList<>();
  final List<Service> services = new ArrayList<>();
  final FeedObserver feedObserver;
  final OperatorService operator;
  final QuorumCheck quorumCheck =
      new QuorumCheck(() -> replicas.forEach(ReplicaService::recordFlush));
  private final NativeMemory memory = new NativeMemory();

  Cluster(Environment environment) {
    this.environment = environment;
    Profile profile = environment.profile();
    int hostCount = Limits.REPLICA_COUNT + profile.getLaneHostCount() + profile.getGatewayCount();
    IntStream.range(0, hostCount).forEach(index -> hosts.add(new Host(environment, index)));
    network = new SimulatedNetwork(environment, hostCount);
    finalLog = new FinalLog(profile.venue(), profile.maxBlockSteps());
    List<Host> replicaHosts = hosts.subList(0, Limits.REPLICA_COUNT);
    List<InetSocketAddress> feedAddresses =
        replicaHosts.stream().map(network::allocateAddress).toList();
    ConsensusSettings settings =
        profile.createConsensusSettings(
            replicaHosts.stream().map(network::allocateAddress).toList());
    for (Host host : replicaHosts) {
      replicas.add(
          new ReplicaService(
              environment,
              network,
              host,
              settings,
              feedAddresses.get(host.getIndex()),
              finalLog,
              quorumCheck));
    }
    for (int hostIndex = 0; hostIndex < profile.getLaneHostCount(); hostIndex++) {
      addLaneHost(hostIndex, settings);
    }
    for (int lane = 0; lane < profile.getLocalLaneCount(); lane++) {
      clients.add(
          new ClientService(
              environment, network, memory, lane, laneHosts.getFirst(), feedAddresses));
    }
    feedObserver = new FeedObserver(environment, network, hosts.getLast(), feedAddresses);
    operator = new OperatorService(environment, network, hosts.getFirst(), settings);
    List.of(replicas, sequencers, guards, clients, List.of(feedObserver)).forEach(services::addAll);
    services.forEach(Service::start);
    observeReplicas();
  }

  /** Starts the operator's process, unless it runs. */
  OperatorService startOperator() {
    if (!services.contains(operator)) {
      services.add(operator);
      operator.start();
    }
    return operator;
  }

  void runFor(long durationNanos) {
    environment.scheduler().runFor(durationNanos);
  }

  /** Runs until {@code condition} holds, or reports that {@code expectation} was not met. */
  void waitUntil(String expectation, BooleanSupplier condition) {
    long deadlineNanos = environment.scheduler().getNowNanos() + PROGRESS_TIMEOUT_NANOS;
    while (!condition.getAsBoolean()) {
      if (environment.scheduler().getNowNanos() > deadlineNanos) {
        throw new Violation(
            Kind.NO_PROGRESS, "timeout while waiting until " + expectation + describeState());
      }
      runFor(OBSERVATION_INTERVAL_NANOS);
    }
  }

  /** Returns the running sequencer that serves the highest epoch. */
  Optional<SequencerService> findActiveSequencer() {
    return sequencers.stream()
        .filter(sequencer -> sequencer.isRunning() && sequencer.isServing())
        .max(Comparator.comparingInt(SequencerService::getEpoch));
  }

  /** Moves every client to the host of the active sequencer, as its firm would. */
  void moveClientsToActiveHost() {
    findActiveSequencer()
        .ifPresent(active -> clients.forEach(client -> client.moveTo(active.getLaneHost())));
  }

  /** Blocks or heals the links in both directions between {@code side} and all other hosts. */
  void setPartitioned(List<Host> side, boolean isPartitioned) {
    environment.trace(
        (isPartitioned ? "partition of hosts " : "end of the partition of hosts ")
            + side.stream().map(Host::getIndex).toList());
    for (Host other : hosts) {
      if (!side.contains(other)) {
        side.forEach(host -> network.setBlocked(host, other, isPartitioned));
        side.forEach(host -> network.setBlocked(other, host, isPartitioned));
      }
    }
  }

  List<Service> getServices(Host host) {
    return services.stream().filter(service -> service.getHost() == host).toList();
  }

  void cutPower(Host host) {
    environment.trace("host " + host.getIndex() + " loses power");
    host.setPowered(false);
    getServices(host).forEach(Service::kill);
    if (host.getIndex() < Limits.REPLICA_COUNT) {
      replicas.get(host.getIndex()).losePower();
    }
  }

  void restorePower(Host host) {
    if (!host.isPowered()) {
      host.setPowered(true);
      laneHosts.stream()
          .filter(laneHost -> laneHost.getHost() == host)
          .forEach(LaneHost::replaceDirectory);
      getServices(host).forEach(Service::start);
    }
  }

  @Override
  public void close() {
    services.forEach(Service::stop);
    finalLog.close();
    memory.close();
  }

  private void addLaneHost(int hostIndex, ConsensusSettings settings) {
    Profile profile = environment.profile();
    int seatCount = Collections.frequency(profile.sequencerHosts(), hostIndex);
    var laneHost =
        new LaneHost(environment, memory, hosts.get(Limits.REPLICA_COUNT + hostIndex), seatCount);
    laneHosts.add(laneHost);
    for (int seat = 0; seat < seatCount; seat++) {
      sequencers.add(
          new SequencerService(
              environment, network, sequencers.size(), laneHost, seat, settings, quorumCheck));
    }
    for (int slot = 0; slot < profile.guardsPerHost(); slot++) {
      guards.add(new GuardService(environment, network, guards.size(), laneHost, slot));
    }
  }

  private void observeReplicas() {
    replicas.forEach(ReplicaService::recordFinalBlocks);
    environment.scheduler().scheduleAction(OBSERVATION_INTERVAL_NANOS, this::observeReplicas);
  }

  private String describeState() {
    return services.stream()
        .map(
            service ->
                "\n  "
                    + service.getName()
                    + ": "
                    + (service.isReady() ? service.describeState() : "not running"))
        .collect(Collectors.joining("", "\n  final step " + finalLog.getLastStep(), ""));
  }
}

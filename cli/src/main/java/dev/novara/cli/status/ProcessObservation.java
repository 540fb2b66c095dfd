package dev.novara.cli.status;

import dev.novara.cluster.config.Member;
import dev.novara.cluster.config.Members;
import dev.novara.cluster.config.Role;
import dev.novara.cluster.launch.CounterNames;
import dev.novara.platform.process.Counters;
import dev.novara.platform.process.ProcessStat;
import dev.novara.protocol.ClusterConfig;
import dev.novara.protocol.NovaraException;
import dev.novara.protocol.ingress.GatewayFault;
import dev.novara.protocol.lane.LaneDirectory;
import java.net.InetAddress;
import java.net.UnknownHostException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.BiFunction;
import java.util.function.Predicate;
import java.util.stream.Stream;

/**
 * The state and counters of one process at one moment.
 *
 * @param counters empty unless the process exists, so that no stale value is taken as current
 */
public record ProcessObservation(
    Member member, String host, ProcessState state, Map<String, Long> counters) {

  public static ProcessObservation read(ClusterConfig config, Member member) {
    return read(config, member, other -> isLocal(config, other));
  }

  /** Looks up no host name. {@code isLocal} tells whether a member belongs to this host. */
  static ProcessObservation read(ClusterConfig config, Member member, Predicate<Member> isLocal) {
    Path path = config.getCountersPath(member.getName());
    String host = Members.getHost(config, member);
    if (Files.exists(path)) {
      Counters.Snapshot snapshot = Counters.read(path);
      Optional<ProcessStat> stat = snapshot.findProcess();
      if (stat.isPresent()
          || snapshot.heartbeat().isRunningInOtherNamespace(System.currentTimeMillis())) {
        ProcessState state =
            snapshot.getValue(Counters.READY) == 1 ? ProcessState.RUNNING : ProcessState.STARTING;
        // A process in a frozen cgroup has the state of a sleeping one.
        boolean isPaused =
            stat.filter(ProcessStat::isPaused).isPresent()
                || snapshot.heartbeat().isStalled(() -> Counters.read(path).heartbeat());
        return new ProcessObservation(
            member, host, isPaused ? ProcessState.PAUSED : state, snapshot.values());
      }
    } else if (!Files.notExists(path)) {
      throw new NovaraException(
          "cannot access " + path + "; run this command as the cluster's user");
    }
    return new ProcessObservation(
        member, host, isLocal.test(member) ? ProcessState.STOPPED : ProcessState.REMOTE, Map.of());
  }

  /** A wildcard address names no host. A gateway runs on the host of a sequencer. */
  static boolean isLocal(ClusterConfig config, Member member) {
    String host = Members.getHost(config, member);
    if (!isWildcard(host)) {
      return Members.isLocalHost(host);
    }
    return Files.exists(config.getCountersPath(member.getName()))
        || config.sequencers().stream().allMatch(other -> Members.isLocalHost(other.host()));
  }

  private static boolean isWildcard(String host) {
    try {
      return InetAddress.getByName(host).isAnyLocalAddress();
    } catch (UnknownHostException _) {
      return false;
    }
  }

  /**
   * Sets the state of another host's gateway from a probe of its port. One on the wildcard address
   * can be on any sequencer host, so it has the best state that a probe of those finds.
   *
   * @param portProbe returns REMOTE, PAUSED or STOPPED for a host and port
   */
  ProcessObservation checkRemoteGateway(
      ClusterConfig config, BiFunction<String, Integer, ProcessState> portProbe) {
    if (member.role() != Role.GATEWAY || state != ProcessState.REMOTE) {
      return this;
    }
    ClusterConfig.Gateway gateway = config.gateways().get(member.index());
    int port = gateway.port();
    Stream<String> hosts =
        isWildcard(host)
            ? config.sequencers().stream()
                .map(ClusterConfig.Sequencer::host)
                .distinct()
                .filter(other -> !Members.isLocalHost(other))
            : Stream.of(host);
    List<ProcessState> states = hosts.map(other -> portProbe.apply(other, port)).toList();
    return withState(
        Stream.of(ProcessState.REMOTE, ProcessState.PAUSED)
            .filter(states::contains)
            .findFirst()
            .orElse(ProcessState.STOPPED));
  }

  /** Marks a running local sequencer or guard whose lane directory was deleted or replaced. */
  ProcessObservation checkLaneDirectory(ClusterConfig config) {
    Path laneDirectory =
        switch (member.role()) {
          case SEQUENCER -> config.sequencers().get(member.index()).laneDirectory();
          case GUARD -> config.guards().get(member.index()).laneDirectory();
          default -> null;
        };
    if (laneDirectory == null || state != ProcessState.RUNNING || isMapped(laneDirectory)) {
      return this;
    }
    return withFlag(RelayedObservations.FILES_DELETED);
  }

  /** Returns a copy in which the counter {@code name} is 1. */
  ProcessObservation withFlag(String name) {
    var marked = new LinkedHashMap<>(counters);
    marked.put(name, 1L);
    return new ProcessObservation(member, host, state, marked);
  }

  private boolean isMapped(Path laneDirectory) {
    long directoryId = getCounter(CounterNames.LANE_DIRECTORY_ID);
    try (LaneDirectory lanes = LaneDirectory.openAsClient(laneDirectory)) {
      return directoryId == 0 || directoryId == lanes.getControl().getGeneration();
    } catch (NovaraException _) {
      // A file that this user cannot open is not deleted.
      return !Files.notExists(LaneDirectory.getControlPath(laneDirectory));
    }
  }

  ProcessObservation withState(ProcessState newState) {
    return new ProcessObservation(member, host, newState, counters);
  }

  boolean hasFault(GatewayFault fault) {
    return getCounter(fault.getCounterName()) != 0;
  }

  public long getCounter(String name) {
    return counters.getOrDefault(name, 0L);
  }

  /** Returns the counters named {@code name}, by the value of their only label. */
  public Map<String, Long> getCountersByLabel(String name) {
    Map<String, Long> values = new LinkedHashMap<>();
    counters.forEach(
        (text, value) -> {
          LabelledName counterName = LabelledName.parse(text);
          if (counterName.name().equals(name)) {
            values.put(String.join(",", counterName.labels().values()), value);
          }
        });
    return values;
  }
}

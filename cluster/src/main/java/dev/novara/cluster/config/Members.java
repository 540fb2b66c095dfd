package dev.novara.cluster.config;

import dev.novara.cluster.command.EnumNames;
import dev.novara.platform.thread.CpuAffinity;
import dev.novara.protocol.ClusterConfig;
import dev.novara.protocol.NovaraException;
import dev.novara.protocol.Ranges;
import dev.novara.protocol.net.KeyDirectory;
import dev.novara.protocol.net.MemberList;
import java.io.IOException;
import java.net.InetAddress;
import java.net.NetworkInterface;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Views the replicas, sequencers, guards and gateways of a configuration as one list of processes.
 */
public final class Members {
  private Members() {}

  public static List<Member> listAll(ClusterConfig config) {
    return Arrays.stream(Role.values()).flatMap(role -> listByRole(config, role).stream()).toList();
  }

  /**
   * Omits those that the operator has removed, and the guards of lanes that no sequencer serves any
   * more.
   */
  public static List<Member> listCurrent(ClusterConfig config) {
    MemberList list = KeyDirectory.readMembers(config.keyDirectory());
    Predicate<Member> hasKey = member -> !list.getEntry(member.toPrincipal()).isRemoved();
    return listAll(config).stream()
        .filter(
            member ->
                member.role() == Role.GUARD
                    ? listLaneResponders(config, member).stream()
                        .anyMatch(other -> other.role() == Role.SEQUENCER && hasKey.test(other))
                    : hasKey.test(member))
        .toList();
  }

  /**
   * Returns the sequencers and guards that use the lanes of the sequencer or guard {@code member}.
   */
  public static List<Member> listLaneResponders(ClusterConfig config, Member member) {
    Function<Member, Path> laneDirectory =
        responder ->
            responder.role() == Role.GUARD
                ? config.guards().get(responder.index()).laneDirectory()
                : config.sequencers().get(responder.index()).laneDirectory();
    return Stream.of(Role.SEQUENCER, Role.GUARD)
        .flatMap(role -> listByRole(config, role).stream())
        .filter(
            other ->
                getHost(config, other).equals(getHost(config, member))
                    && laneDirectory.apply(other).equals(laneDirectory.apply(member)))
        .toList();
  }

  public static List<Member> listByRole(ClusterConfig config, Role role) {
    int count =
        switch (role) {
          case REPLICA -> config.replicas().size();
          case SEQUENCER -> config.sequencers().size();
          case GUARD -> config.guards().size();
          case GATEWAY -> config.gateways().size();
        };
    return IntStream.range(0, count).mapToObj(index -> new Member(role, index)).toList();
  }

  /** Refuses a {@code name}, such as {@code replica0}, for which the cluster file has no table. */
  public static Member getMember(ClusterConfig config, String name) {
    List<Member> members = listAll(config);
    return members.stream()
        .filter(member -> member.getName().equals(name))
        .findFirst()
        .orElseThrow(
            () ->
                new NovaraException(
                    "the cluster file has no %s, but only %s"
                        .formatted(
                            name,
                            String.join(", ", members.stream().map(Member::getName).toList()))));
  }

  /** Refuses an {@code index} for which the cluster file has no table. */
  public static Member getMember(ClusterConfig config, Role role, int index) {
    List<Member> members = listByRole(config, role);
    if (members.isEmpty()) {
      throw new NovaraException(
          "the cluster file has no [[" + EnumNames.toLowerCase(role) + "]] table");
    }
    Ranges.checkRange(
        "the " + EnumNames.toLowerCase(role) + " index", index, 0, members.size() - 1);
    return members.get(index);
  }

  public static String getHost(ClusterConfig config, Member member) {
    return switch (member.role()) {
      case REPLICA -> config.replicas().get(member.index()).host();
      case SEQUENCER -> config.sequencers().get(member.index()).host();
      case GUARD -> config.guards().get(member.index()).host();
      case GATEWAY -> config.gateways().get(member.index()).host();
    };
  }

  /**
   * Returns the CPUs of the member's unpinned threads. Unless they are configured, they are those
   * of {@code allowedCpus} to which no thread on the member's host is pinned.
   */
  public static List<Integer> getBackgroundCpus(
      ClusterConfig config, Member member, List<Integer> allowedCpus) {
    List<Integer> configuredCpus =
        switch (member.role()) {
          case REPLICA -> config.replicas().get(member.index()).cpus();
          case GATEWAY -> config.gateways().get(member.index()).cpus();
          case SEQUENCER, GUARD -> config.backgroundCpus();
        };
    if (!configuredCpus.isEmpty()) {
      return configuredCpus;
    }
    // One machine can have several addresses and names, and a gateway may listen on all of them.
    String host = getHost(config, member);
    boolean isLocal = member.role() == Role.GATEWAY || isLocalHost(host);
    Set<Integer> pinnedCpus = new HashSet<>();
    for (Member other : listAll(config)) {
      String otherHost = getHost(config, other);
      if (!getPinnedCpus(config, other).isEmpty()
          && (otherHost.equals(host) || (isLocal && isLocalHost(otherHost)))) {
        pinnedCpus.addAll(getPinnedCpus(config, other));
      }
    }
    return allowedCpus.stream().filter(cpu -> !pinnedCpus.contains(cpu)).toList();
  }

  /** Returns true if {@code host} resolves to an address of this machine. */
  public static boolean isLocalHost(String host) {
    try {
      InetAddress address = InetAddress.getByName(host);
      return address.isLoopbackAddress() || NetworkInterface.getByInetAddress(address) != null;
    } catch (IOException _) {
      return false;
    }
  }

  public static List<Path> listLocalLaneDirectories(ClusterConfig config) {
    return config.sequencers().stream()
        .filter(sequencer -> isLocalHost(sequencer.host()))
        .map(ClusterConfig.Sequencer::laneDirectory)
        .distinct()
        .toList();
  }

  /** Moves this process off the CPUs that any responder is pinned to, if it may use others. */
  public static void leavePinnedCpus(ClusterConfig config) {
    List<Integer> cpus = new ArrayList<>(CpuAffinity.getAllowedCpus());
    listAll(config).forEach(member -> cpus.removeAll(getPinnedCpus(config, member)));
    CpuAffinity.restrictProcess(cpus);
  }

  /** Returns the CPUs to which single threads of the member are pinned. */
  public static List<Integer> getPinnedCpus(ClusterConfig config, Member member) {
    return switch (member.role()) {
      case REPLICA, GATEWAY -> List.of();
      case SEQUENCER -> {
        ClusterConfig.Sequencer sequencer = config.sequencers().get(member.index());
        yield Stream.concat(sequencer.cpus().stream(), sequencer.ingressCpus().stream()).toList();
      }
      case GUARD -> {
        int cpu = config.guards().get(member.index()).cpu();
        yield cpu == CpuAffinity.UNPINNED ? List.of() : List.of(cpu);
      }
    };
  }
}

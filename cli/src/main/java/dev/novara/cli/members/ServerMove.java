package dev.novara.cli.members;

import dev.novara.cluster.config.ClusterFileEditor;
import dev.novara.cluster.config.Member;
import dev.novara.cluster.config.Members;
import dev.novara.cluster.config.Role;
import dev.novara.consensus.messages.SequencerReport;
import dev.novara.protocol.ClusterConfig;
import dev.novara.protocol.NovaraException;
import dev.novara.protocol.net.MemberEntry;
import dev.novara.protocol.net.MemberEntry.Address;
import java.net.InetSocketAddress;
import java.util.List;
import java.util.Optional;
import java.util.function.Supplier;
import java.util.stream.Stream;

/** The change of one server's address, in the cluster file and in the member list. */
final class ServerMove {
  private final Member member;
  private final Address oldAddress;
  private final Address newAddress;
  private final boolean isAddressGiven;

  /** The processes that share a moving sequencer's lanes, and so its host. */
  private final List<Member> companions;

  /** Edits {@code clusterFile}, but does not write it. */
  ServerMove(
      ClusterConfig config, Member member, AddressOptions options, ClusterFileEditor clusterFile) {
    this.member = member;
    options.checkAppliesTo(member);
    oldAddress = getAddress(config, member);
    String host = options.host;
    isAddressGiven = host != null || options.port != null || options.feedPort != null;
    companions =
        member.role() == Role.SEQUENCER && host != null && !host.equals(oldAddress.host())
            ? Members.listLaneResponders(config, member).stream()
                .filter(other -> !other.equals(member))
                .toList()
            : List.of();
    if (host != null) {
      Stream.concat(Stream.of(member), companions.stream())
          .forEach(moved -> clusterFile.setValue(moved, "host", host));
    }
    if (options.port != null) {
      clusterFile.setValue(member, "port", options.port);
    }
    if (options.feedPort != null) {
      clusterFile.setValue(member, "feed_port", options.feedPort);
    }
    ClusterConfig newConfig = clusterFile.validateChanges();
    checkOthersKeepTheirAddresses(config, newConfig, member);
    if (member.role() == Role.SEQUENCER
        && !Members.getHost(newConfig, member).equals(oldAddress.host())) {
      checkLaneDirectoryIsUnused(newConfig);
    }
    newAddress = getAddress(newConfig, member);
  }

  /** A gateway's default ingress port is the next one that the cluster file does not use. */
  static void checkOthersKeepTheirAddresses(
      ClusterConfig config, ClusterConfig newConfig, Member changed) {
    for (Member gateway : Members.listByRole(config, Role.GATEWAY)) {
      if (!gateway.equals(changed)
          && !getAddress(config, gateway).equals(getAddress(newConfig, gateway))) {
        throw new NovaraException(
            "this would change the default ingress port of %s; first add ingress_ports = %s to its table"
                .formatted(gateway.getName(), getAddress(config, gateway).ports()));
      }
    }
  }

  String getNewHost() {
    return newAddress.host();
  }

  /** Returns the addresses that {@code entry} must get, which are none if it has the new one. */
  List<Address> listAddresses(MemberEntry entry) {
    Address current = entry.addresses().isEmpty() ? oldAddress : entry.addresses().getLast();
    if (current.equals(newAddress)) {
      return List.of();
    }
    if (newAddress.equals(oldAddress) && !isAddressGiven) {
      throw new NovaraException(
          "%s has moved to %s %s, so this host's cluster file is outdated; copy the current one, or pass the address"
              .formatted(member.getName(), current.host(), current.ports()));
    }
    List<Address> formerAddresses =
        Stream.concat(entry.addresses().stream(), Stream.of(oldAddress)).toList();
    formerAddresses.forEach(this::checkPortsKeepTheirRoles);
    return List.of(oldAddress, newAddress);
  }

  /** Returns where the old server listens, if it listens at all. */
  Optional<InetSocketAddress> findFormerAddress() {
    return oldAddress.ports().stream()
        .findFirst()
        .map(port -> new InetSocketAddress(oldAddress.host(), port));
  }

  void checkOtherSequencersAreStopped(Supplier<List<SequencerReport>> reportSource) {
    for (SequencerReport report :
        companions.isEmpty() ? List.<SequencerReport>of() : reportSource.get()) {
      var other = new Member(Role.SEQUENCER, report.getSequencerIndex());
      if (companions.contains(other)) {
        throw new NovaraException(
            "%s shares its lanes with %s, so both move to %s; stop %s first"
                .formatted(member.getName(), other.getName(), newAddress.host(), other.getName()));
      }
    }
  }

  /** A lane directory has a fixed count of sequencers, so none can join an existing one. */
  private void checkLaneDirectoryIsUnused(ClusterConfig newConfig) {
    for (Member other : Members.listLaneResponders(newConfig, member)) {
      if (!other.equals(member) && !companions.contains(other)) {
        throw new NovaraException(
            "%s already uses %s on %s; first give %s and its guards another lane_directory, and CPUs that are free on that host"
                .formatted(
                    other.getName(),
                    newConfig.sequencers().get(member.index()).laneDirectory(),
                    Members.getHost(newConfig, member),
                    member.getName()));
      }
    }
  }

  /** A peer with an old cluster file knows a port only by its number. */
  private void checkPortsKeepTheirRoles(Address former) {
    for (int port : newAddress.ports()) {
      if (former.host().equals(newAddress.host())
          && former.ports().contains(port)
          && former.ports().indexOf(port) != newAddress.ports().indexOf(port)) {
        throw new NovaraException(
            "%s has used port %d for another purpose; choose another"
                .formatted(member.getName(), port));
      }
    }
  }

  static Address getAddress(ClusterConfig config, Member member) {
    return new Address(
        Members.getHost(config, member),
        switch (member.role()) {
          case REPLICA ->
              List.of(
                  config.replicas().get(member.index()).port(),
                  config.replicas().get(member.index()).feedPort());
          case GATEWAY -> config.gateways().get(member.index()).ingressPorts();
          default -> List.of();
        });
  }
}

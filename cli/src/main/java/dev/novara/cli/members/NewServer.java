package dev.novara.cli.members;

import static java.util.Objects.requireNonNullElse;

import dev.novara.cluster.config.ClusterFileEditor;
import dev.novara.cluster.config.Member;
import dev.novara.cluster.config.Members;
import dev.novara.cluster.config.Role;
import dev.novara.cluster.launch.FreePorts;
import dev.novara.protocol.ClusterConfig;
import dev.novara.protocol.NovaraException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Appends the tables of an added server to the cluster file. They follow those of the first server
 * of its role.
 */
final class NewServer {
  private NewServer() {}

  /** Returns the changed content of {@code clusterFile}, which is not written yet. */
  static ClusterConfig appendTables(
      ClusterConfig config, Member member, AddressOptions options, ClusterFileEditor clusterFile) {
    options.checkAppliesTo(member);
    if (member.index() == 0) {
      throw new NovaraException(
          "the first gateway changes which lanes are local; add its table to the cluster file, and restart the sequencers");
    }
    String host =
        requireNonNullElse(options.host, Members.getHost(config, new Member(member.role(), 0)));
    boolean isSharedHost =
        Members.listByRole(config, member.role()).stream()
            .anyMatch(other -> Members.getHost(config, other).equals(host));
    if (member.role() == Role.SEQUENCER) {
      appendSequencer(config, host, isSharedHost, clusterFile);
    } else {
      appendGateway(config, host, isSharedHost, options, clusterFile);
    }
    return clusterFile.validateChanges();
  }

  /** A lane directory has a fixed count of sequencers, so the new one gets its own. */
  private static void appendSequencer(
      ClusterConfig config, String host, boolean isSharedHost, ClusterFileEditor clusterFile) {
    ClusterConfig.Sequencer first = config.sequencers().getFirst();
    String directory =
        clusterFile.formatPath(
            isSharedHost
                ? addSuffix(first.laneDirectory(), config.sequencers().size())
                : first.laneDirectory());
    clusterFile.appendTable(
        Role.SEQUENCER,
        List.of(
            Map.entry("host", host),
            Map.entry("lane_directory", directory),
            Map.entry("cpus", isSharedHost ? List.of() : first.cpus()),
            Map.entry("ingress_cpus", isSharedHost ? List.of() : first.ingressCpus())));
    Members.listLaneResponders(config, new Member(Role.SEQUENCER, 0)).stream()
        .filter(responder -> responder.role() == Role.GUARD)
        .limit(isSharedHost ? 1 : Long.MAX_VALUE)
        .map(
            guard ->
                isSharedHost ? ClusterConfig.UNPINNED : config.guards().get(guard.index()).cpu())
        .forEach(
            cpu ->
                clusterFile.appendTable(
                    Role.GUARD,
                    List.of(
                        Map.entry("host", host),
                        Map.entry("lane_directory", directory),
                        Map.entry("cpu", cpu == ClusterConfig.UNPINNED ? "" : cpu))));
  }

  private static void appendGateway(
      ClusterConfig config,
      String host,
      boolean isSharedHost,
      AddressOptions options,
      ClusterFileEditor clusterFile) {
    ClusterConfig.Gateway first = config.gateways().getFirst();
    List<Integer> ports =
        Stream.concat(Stream.of(first.port(), first.binaryPort()), first.ingressPorts().stream())
            .toList();
    if (options.port != null) {
      ports = IntStream.range(options.port, options.port + ports.size()).boxed().toList();
    } else if (isSharedHost && Members.isLocalHost(host)) {
      ports = FreePorts.findPorts(ports.size());
    }
    clusterFile.appendTable(
        Role.GATEWAY,
        List.of(
            Map.entry("host", host),
            Map.entry("port", ports.getFirst()),
            Map.entry("binary_port", first.binaryPort() == 0 ? "" : ports.get(1)),
            Map.entry("ingress_ports", ports.subList(2, ports.size())),
            Map.entry(
                "directory",
                clusterFile.formatPath(
                    isSharedHost
                        ? addSuffix(first.directory(), config.gateways().size())
                        : first.directory())),
            Map.entry("symbol", first.symbol()),
            Map.entry("currency", first.currency()),
            Map.entry("tick_size", first.tickSize())));
  }

  private static Path addSuffix(Path path, int index) {
    return path.resolveSibling(path.getFileName() + "-" + index);
  }
}

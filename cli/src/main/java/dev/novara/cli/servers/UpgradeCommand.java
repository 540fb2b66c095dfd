package dev.novara.cli.servers;

import dev.novara.cli.FeedAccess;
import dev.novara.cli.control.ControlOptions;
import dev.novara.client.feed.FeedQueries;
import dev.novara.cluster.command.ControlSender;
import dev.novara.consensus.messages.SequencerReport;
import dev.novara.protocol.ClusterConfig;
import dev.novara.protocol.ControlStep;
import dev.novara.protocol.NovaraException;
import dev.novara.protocol.net.MemberList;
import dev.novara.protocol.net.Principal;
import dev.novara.protocol.net.ServerProbe;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Collectors;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;

@Command(name = "upgrade", description = "Shows or finishes a rolling upgrade.")
public final class UpgradeCommand {
  private static final Duration PROBE_TIMEOUT = Duration.ofSeconds(5);

  /** {@code maxVersion} is 0 if the server has not answered, and {@code failure} then says why. */
  private record Server(Principal principal, int maxVersion, String failure) {
    String describe() {
      return principal.getName()
          + (maxVersion == 0
              ? " does not answer: " + failure
              : " supports versions up to " + maxVersion);
    }
  }

  @Command(
      name = "status",
      description = "Prints the cluster's protocol version, and those that its servers support.")
  void printStatus(@Mixin ControlOptions control) {
    FeedAccess access =
        FeedAccess.load(control.readConfig(), Principal.OPERATOR, control.getTimeout());
    System.out.printf("The cluster uses protocol version %d.%n", queryVersion(access));
    probeServers(access, control.getTimeout())
        .forEach(server -> System.out.println(server.describe()));
  }

  @Command(
      name = "finish",
      description = {
        "Starts the newest protocol version, if every server runs and supports it.",
        "After that, no server can return to a release that lacks this version."
      })
  void finishUpgrade(@Mixin ControlOptions control) {
    FeedAccess access =
        FeedAccess.load(control.readConfig(), Principal.OPERATOR, control.getTimeout());
    long currentVersion = queryVersion(access);
    List<Server> servers = probeServers(access, control.getTimeout());
    int version = servers.stream().mapToInt(Server::maxVersion).max().orElseThrow();
    List<Server> blockers =
        servers.stream().filter(server -> server.maxVersion < Math.max(version, 1)).toList();
    if (!blockers.isEmpty()) {
      throw new NovaraException(
          "the cluster stays at protocol version %d, because %s"
              .formatted(
                  currentVersion,
                  blockers.stream().map(Server::describe).collect(Collectors.joining("; "))));
    }
    if (version <= currentVersion) {
      System.out.printf("The cluster already uses protocol version %d.%n", currentVersion);
    } else {
      System.out.printf(
          "The cluster uses protocol version %d from step %d.%n",
          version, control.submitControl(ControlStep.createVersionStart(version)));
    }
  }

  private static long queryVersion(FeedAccess access) {
    try (FeedQueries queries = access.openQueries()) {
      return queries.getProtocolVersion();
    }
  }

  /** Guards are omitted, because they depend on no stored format. */
  private static List<Server> probeServers(FeedAccess access, Duration timeout) {
    ClusterConfig config = access.config();
    List<Server> servers = new ArrayList<>();
    for (int index = 0; index < config.replicas().size(); index++) {
      servers.add(
          probeServer(
              access, Principal.ofReplica(index), config.replicas().get(index).getAddress()));
    }
    try (var sender = new ControlSender(config, (int) timeout.toSeconds())) {
      List<SequencerReport> reports = sender.readReports();
      for (int index = 0; index < config.sequencers().size(); index++) {
        Principal sequencer = Principal.ofSequencer(index);
        int maxVersion =
            reports.stream()
                .filter(report -> report.getSequencerIndex() == sequencer.index())
                .mapToInt(SequencerReport::getMaxProtocolVersion)
                .min()
                .orElse(0);
        servers.add(new Server(sequencer, maxVersion, "no replica has its report"));
      }
    }
    for (int index = 0; index < config.gateways().size(); index++) {
      ClusterConfig.Gateway gateway = config.gateways().get(index);
      servers.add(probeServer(access, Principal.ofGateway(index), gateway.getIngressAddress(0)));
    }
    MemberList members = access.credentials().getMembers();
    servers.removeIf(server -> members.getEntry(server.principal).isRemoved());
    members.getEntries().stream()
        .filter(
            entry ->
                !entry.isRemoved()
                    && entry.principal().role() != Principal.Role.OPERATOR
                    && servers.stream()
                        .noneMatch(server -> server.principal.equals(entry.principal())))
        .toList()
        .forEach(
            entry ->
                servers.add(new Server(entry.principal(), 0, "this host's cluster file lacks it")));
    return servers;
  }

  private static Server probeServer(
      FeedAccess access, Principal server, InetSocketAddress address) {
    try {
      return new Server(
          server,
          ServerProbe.run(access.credentials(), address, server, PROBE_TIMEOUT).versions().max(),
          "");
    } catch (IOException exception) {
      return new Server(server, 0, String.valueOf(exception.getMessage()));
    }
  }
}

package dev.novara.gateway.status;

import static dev.novara.cli.CommandResult.runProcess;
import static java.nio.file.StandardOpenOption.WRITE;

import dev.novara.audit.fault.ProxyNetwork;
import dev.novara.audit.fault.ProxyNetwork.Route;
import dev.novara.cluster.config.Member;
import dev.novara.cluster.config.Role;
import dev.novara.cluster.launch.CpuLayout;
import dev.novara.cluster.launch.LocalCluster;
import dev.novara.cluster.launch.LocalClusterOptions;
import dev.novara.cluster.launch.ServerCommands;
import dev.novara.protocol.ClusterConfig;
import dev.novara.protocol.VenueSettings;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;

/**
 * A local cluster with the audit's proxies and disk faults. Lane 0 is local, and one gateway serves
 * lanes 1 and 2.
 */
final class FaultyCluster implements AutoCloseable {
  /** The indexes of the control words of faults.c. */
  static final int FLUSH_BLOCKED = 1;

  static final int DISK_FULL = 2;
  private static final int CONTROL_BYTES = 4 * Long.BYTES;

  final LocalCluster cluster;
  private final ProxyNetwork network = new ProxyNetwork();
  private final Path directory;

  FaultyCluster(Path directory) {
    this.directory = directory;
    Path source = Path.of(System.getProperty("novara.home"), "audit/src/main/c/faults.c");
    String library = directory.resolve("faults.so").toString();
    runProcess(
            new ProcessBuilder("cc", "-shared", "-fPIC", "-o", library, source.toString(), "-ldl"))
        .assertSuccess();
    cluster =
        LocalCluster.start(
            new LocalClusterOptions(new VenueSettings(3, 150, 1_000), CpuLayout.createSleeping())
                .setGatewayLanes(List.of(1, 2), 1)
                .setElectionTimeoutNanos(400_000_000)
                .setServerCommands(this::createCommand));
  }

  /** Holds what each of {@code sources} sends to the members of {@code role}. Returns the undo. */
  Runnable partition(List<Member> sources, Role role) {
    List<Route> routes =
        sources.stream()
            .flatMap(
                source ->
                    Stream.of(
                        new Route(source.getName(), role.name()),
                        new Route(role.name(), source.getName())))
            .toList();
    network.block(routes);
    return () -> network.unblock(routes);
  }

  /** Sets the control word {@code index} of {@code replicas} to 1. Returns the undo. */
  Runnable failDisks(List<Member> replicas, int index) {
    replicas.forEach(replica -> writeControlWord(replica, index, 1));
    return () -> replicas.forEach(replica -> writeControlWord(replica, index, 0));
  }

  @Override
  public void close() {
    cluster.close();
    network.close();
  }

  private void writeControlWord(Member replica, int index, long value) {
    var bytes = ByteBuffer.allocate(CONTROL_BYTES).order(ByteOrder.nativeOrder());
    try {
      Files.write(getControlFile(replica), bytes.putLong(index * Long.BYTES, value).array(), WRITE);
    } catch (IOException exception) {
      throw new UncheckedIOException(exception);
    }
  }

  private Path getControlFile(Member replica) {
    return directory.resolve(replica.getName() + ".faults");
  }

  private List<String> createCommand(ClusterConfig config, Member member, List<String> options) {
    List<String> command = new ArrayList<>();
    List<String> ownOptions = new ArrayList<>(options);
    try {
      if (member.role() == Role.REPLICA) {
        Files.write(getControlFile(member), new byte[CONTROL_BYTES]);
        command.add("env");
        command.add("LD_PRELOAD=" + directory.resolve("faults.so"));
        command.add("AUDIT_FAULT_FILE=" + getControlFile(member));
        command.add("AUDIT_FAULT_DIRECTORY=" + config.replicas().get(member.index()).directory());
      } else if (member.role() != Role.GUARD) {
        ownOptions.set(1, writeProxiedFile(config, member, Path.of(options.get(1))).toString());
      }
    } catch (IOException exception) {
      throw new UncheckedIOException(exception);
    }
    command.addAll(ServerCommands.PRODUCTION.createCommand(config, member, ownOptions));
    return command;
  }

  private Path writeProxiedFile(ClusterConfig config, Member member, Path file) throws IOException {
    String text = Files.readString(file);
    boolean isGateway = member.role() == Role.GATEWAY;
    for (ClusterConfig.Replica replica : config.replicas()) {
      int port = isGateway ? replica.feedPort() : replica.port();
      int proxyPort = network.addLink(new Route(member.getName(), Role.REPLICA.name()), port);
      text = text.replace("port = " + port + "\n", "port = " + proxyPort + "\n");
    }
    if (!isGateway) {
      int port = config.gateways().getFirst().ingressPorts().getFirst();
      int proxyPort = network.addLink(new Route(member.getName(), Role.GATEWAY.name()), port);
      text = text.replace("[" + port + "]", "[" + proxyPort + "]");
    }
    return Files.writeString(file.resolveSibling(member.getName() + ".toml"), text);
  }
}

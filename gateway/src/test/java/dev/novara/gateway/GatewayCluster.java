package dev.novara.gateway;

import static java.util.stream.Collectors.toMap;
import static org.awaitility.Awaitility.await;

import dev.novara.cli.CommandResult;
import dev.novara.client.feed.FeedQueries;
import dev.novara.cluster.config.ClusterFileWriter;
import dev.novara.cluster.config.Member;
import dev.novara.cluster.config.Members;
import dev.novara.cluster.config.Role;
import dev.novara.cluster.launch.CpuLayout;
import dev.novara.cluster.launch.LocalCluster;
import dev.novara.cluster.launch.LocalClusterOptions;
import dev.novara.platform.process.Counters;
import dev.novara.protocol.ClusterConfig;
import dev.novara.protocol.VenueSettings;
import dev.novara.protocol.net.KeyDirectory;
import dev.novara.protocol.net.Principal;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.stream.Stream;
import org.agrona.IoUtil;
import org.assertj.core.api.ThrowingConsumer;
import org.junit.jupiter.api.extension.ExtensionContext;
import org.junit.jupiter.api.extension.ParameterContext;
import org.junit.jupiter.api.extension.ParameterResolver;

/** A local cluster whose gateway owns lanes 1 and 2 of 3. */
public final class GatewayCluster implements AutoCloseable {
  public static final Member GATEWAY = new Member(Role.GATEWAY, 0);

  public final LocalCluster cluster;
  public final ClusterConfig config;

  private int lastFirm;

  public GatewayCluster() {
    this(LocalCluster.start(createOptions()));
  }

  public GatewayCluster(LocalCluster cluster) {
    this.cluster = cluster;
    config = cluster.getConfig();
  }

  /** Gives the tests in which no process fails one cluster, as a constructor parameter. */
  public static final class Shared implements ParameterResolver {
    @Override
    public boolean supportsParameter(ParameterContext parameter, ExtensionContext context) {
      return parameter.getParameter().getType() == GatewayCluster.class;
    }

    @Override
    public Object resolveParameter(ParameterContext parameter, ExtensionContext context) {
      return context
          .getRoot()
          .getStore(ExtensionContext.Namespace.GLOBAL)
          .getOrComputeIfAbsent(GatewayCluster.class, _ -> new GatewayCluster());
    }
  }

  public static LocalClusterOptions createOptions() {
    return new LocalClusterOptions(new VenueSettings(3, 90, 100_000), CpuLayout.createSleeping())
        .setGatewayLanes(List.of(1, 2), 1);
  }

  /** Writes a cluster file in which sequencer 1 and guard 1 have a lane directory of their own. */
  public static Path writeTwoHosts(LocalClusterOptions options, Path directory) throws IOException {
    Path file = directory.resolve("cluster.toml");
    ClusterFileWriter.write(file, options.createConfig(directory, directory));
    String text = Files.readString(file);
    for (String table : List.of("[[sequencer]]", "[[guard]]")) {
      int index = text.indexOf("lanes\"", text.lastIndexOf(table));
      text = text.substring(0, index) + "other-" + text.substring(index);
    }
    return Files.writeString(file, text);
  }

  public static void waitUntil(Callable<Boolean> condition) {
    await().atMost(Duration.ofMinutes(1)).pollInterval(Duration.ofMillis(20)).until(condition);
  }

  /** Returns a client of a firm that no test has used, on the gateway's lanes in turn. */
  public FixClient createClient() {
    lastFirm += lastFirm % 3 == 2 ? 2 : 1;
    return createClient(lastFirm);
  }

  public FixClient createClient(int firm) {
    ClusterConfig.Gateway gateway = config.gateways().getFirst();
    return new FixClient(gateway.host(), gateway.port(), gateway.directory(), firm);
  }

  /** Runs a command of the operator that must succeed, and returns its output. */
  public String runCommand(Object... arguments) {
    Object[] allArguments =
        Stream.concat(Stream.of(arguments), Stream.of("-c", cluster.getConfigFile())).toArray();
    return CommandResult.runNovara(allArguments).assertSuccess();
  }

  /** Returns the rows of {@code novara trades} for {@code firm}, each by column name. */
  List<Map<String, String>> readTrades(int firm) {
    List<String> lines = runCommand("trades", "--firm", firm).lines().toList();
    List<String> columns = List.of(lines.getFirst().split(",", -1));
    return lines.stream()
        .skip(1)
        .map(line -> line.split(",", -1))
        .map(
            cells ->
                columns.stream().collect(toMap(name -> name, name -> cells[columns.indexOf(name)])))
        .toList();
  }

  public String readGatewayLog() throws IOException {
    return Files.readString(cluster.getDirectory().resolve("gateway0.log"));
  }

  long readGatewayCounter(String name) {
    return cluster.readCounters(GATEWAY).map(counters -> counters.getValue(name)).orElse(-1L);
  }

  public void restartGateway() {
    cluster.restart(GATEWAY);
    waitUntil(() -> readGatewayCounter(Counters.READY) == 1);
  }

  /**
   * Prunes a halted venue's log, deletes the archives, and restarts the replicas, which empties
   * their rings.
   */
  public void pruneWithoutArchive() {
    pruneAndChangeArchives(archive -> IoUtil.delete(archive.toFile(), false));
  }

  /** As {@link #pruneWithoutArchive}, with {@code archiveAction} instead of the deletion. */
  public void pruneAndChangeArchives(ThrowingConsumer<Path> archiveAction) {
    List.of("snapshot", "prune").forEach(this::runCommand);
    List<Member> replicas = Members.listByRole(config, Role.REPLICA);
    replicas.forEach(cluster::kill);
    config
        .replicas()
        .forEach(replica -> archiveAction.accept(replica.directory().resolve("archive")));
    replicas.forEach(cluster::restart);
    waitUntil(
        () -> CommandResult.runNovara("resume", "-c", cluster.getConfigFile()).exitCode() == 0);
  }

  public int countRestingOrders(int firm) {
    var credentials = KeyDirectory.open(config.keyDirectory()).loadCredentials(Principal.OPERATOR);
    try (var queries =
        FeedQueries.create(credentials, config.getFeedAddresses(), Duration.ofMinutes(1))) {
      return queries.getOpenOrders(firm, 0, 0).orders().size();
    }
  }

  @Override
  public void close() {
    if (!cluster.getProcess(GATEWAY).isAlive()) {
      System.err.println(cluster.getProcess(GATEWAY).describeExit());
    }
    cluster.close();
  }
}

package dev.novara.cli;

import static dev.novara.cli.CommandResult.runNovara;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.json.JsonMapper;
import dev.novara.cli.status.ClusterStatus;
import dev.novara.cli.status.ClusterStatus.Health;
import dev.novara.cli.status.CountersCollector;
import dev.novara.cli.status.StatusReader;
import dev.novara.cluster.config.Member;
import dev.novara.cluster.config.Role;
import dev.novara.cluster.launch.ChildProcess;
import dev.novara.cluster.launch.CpuLayout;
import dev.novara.cluster.launch.FreePorts;
import dev.novara.cluster.launch.JvmRole;
import dev.novara.cluster.launch.LocalCluster;
import dev.novara.cluster.launch.LocalClusterOptions;
import dev.novara.consensus.ConsensusSettings;
import dev.novara.consensus.codec.SequencerState;
import dev.novara.consensus.session.ClusterObserver;
import dev.novara.protocol.ClusterConfig;
import dev.novara.protocol.Limits;
import dev.novara.protocol.VenueSettings;
import dev.novara.protocol.net.Credentials;
import dev.novara.protocol.net.KeyDirectory;
import dev.novara.protocol.net.Principal;
import dev.novara.protocol.net.TcpNetwork;
import dev.novara.protocol.net.TcpSettings;
import io.prometheus.metrics.model.snapshots.MetricSnapshot;
import java.io.IOException;
import java.io.InputStream;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URI;
import java.nio.channels.ServerSocketChannel;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.function.Predicate;
import java.util.regex.Pattern;
import org.agrona.IoUtil;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Compares what the operator's commands report with what is done to a real cluster. */
class OperationsTest {
  private static final Duration TIMEOUT = Duration.ofMinutes(1);

  private static LocalCluster cluster;
  private static StatusReader reader;

  @BeforeAll
  static void startCluster() {
    cluster =
        LocalCluster.start(
            new LocalClusterOptions(new VenueSettings(2, 4, 1_000), CpuLayout.createSleeping()));
    reader = new StatusReader(cluster.getConfig(), Duration.ofMillis(500));
  }

  @AfterAll
  static void stopCluster() {
    cluster.close();
    reader.close();
    assertThat(cluster.getDirectory()).doesNotExist();
    assertThat(cluster.getConfig().countersDirectory().getParent()).doesNotExist();
  }

  @BeforeEach
  void waitUntilHealthy() {
    waitForStatus(status -> status.health() == Health.HEALTHY);
  }

  @Test
  void statusFollowsTheLossAndReturnOfTheQuorum() throws IOException {
    JsonNode healthy =
        new JsonMapper().readTree(runStatus("--json", "--timeout-ms=60000").assertSuccess());
    assertThat(healthy.at("/leader").asText()).isEqualTo(getLeader().getName());
    assertThat(healthy.at("/replicas").findValuesAsText("state")).hasSize(5).containsOnly("synced");

    cluster.kill(new Member(Role.REPLICA, 0));
    cluster.pause(new Member(Role.REPLICA, 1));
    CommandResult degraded = runStatus();
    assertThat(degraded.output())
        .startsWith("DEGRADED")
        .contains("replica0 is stopped", "replica1 is paused");
    assertThat(degraded.exitCode()).isEqualTo(1);

    cluster.pause(new Member(Role.REPLICA, 2));
    CommandResult unavailable = runStatus();
    assertThat(unavailable.output()).startsWith("UNAVAILABLE").contains("no quorum");
    assertThat(unavailable.exitCode()).isEqualTo(3);

    cluster.resume(new Member(Role.REPLICA, 1));
    cluster.resume(new Member(Role.REPLICA, 2));
    cluster.restart(new Member(Role.REPLICA, 0));
    waitUntilHealthy();
  }

  @Test
  void aPausedOrDeadSequencerIsNeverShownAsTheLeader() {
    Member first = getLeader();
    cluster.pause(first);
    assertThat(reader.readStatus().leader()).isNotEqualTo(first.getName());
    List<String> expectedProblems = List.of(first.getName() + " is paused");
    ClusterStatus status =
        waitForStatus(candidate -> candidate.problems().equals(expectedProblems));
    assertThat(status.health()).isEqualTo(Health.DEGRADED);

    Member second = new Member(Role.SEQUENCER, 1 - first.index());
    assertThat(status.leader()).isEqualTo(second.getName());
    cluster.kill(second);
    status = reader.readStatus();
    assertThat(status.leader()).isNull();
    assertThat(status.problems())
        .contains("no sequencer is active", second.getName() + " is stopped");

    cluster.resume(first);
    cluster.restart(second);
    waitUntilHealthy();
  }

  @Test
  void theReplicasRelayEachSequencersReport() {
    ClusterConfig config = cluster.getConfig();
    Credentials credentials =
        KeyDirectory.open(config.keyDirectory()).loadCredentials(Principal.OPERATOR);
    try (var network = new TcpNetwork(credentials, TcpSettings.REPLICATION)) {
      await()
          .atMost(TIMEOUT)
          .pollInSameThread()
          .untilAsserted(
              () -> {
                var view =
                    ClusterObserver.readView(
                        ConsensusSettings.from(config),
                        network,
                        System::nanoTime,
                        List.of(0, 3),
                        TIMEOUT);
                assertThat(view.answerCount()).isEqualTo(2);
                assertThat(view.faults()).isEmpty();
                assertThat(view.reports().values())
                    .extracting(ClusterObserver.Report::state)
                    .containsExactlyInAnyOrder(SequencerState.ACTIVE, SequencerState.READY);
              });
    }
  }

  @Test
  void statusAsksAgainIfNoReplicationPortAnswersInTime() throws IOException {
    String text = Files.readString(cluster.getConfigFile());
    List<Integer> closedPorts = FreePorts.findPorts(Limits.REPLICA_COUNT);
    try (var silentServer = ServerSocketChannel.open()) {
      silentServer
          .bind(new InetSocketAddress(InetAddress.ofLiteral("127.0.0.1"), 0))
          .configureBlocking(false);
      for (int index = 0; index < Limits.REPLICA_COUNT; index++) {
        int port = index == 0 ? silentServer.socket().getLocalPort() : closedPorts.get(index);
        text =
            text.replace(
                "port = " + cluster.getConfig().replicas().get(index).port() + "\n",
                "port = " + port + "\n");
      }
      Path file = Files.writeString(cluster.getDirectory().resolve("silent-port.toml"), text);

      // On a loaded host, a feed port can also be late.
      await()
          .atMost(TIMEOUT.multipliedBy(3))
          .until(
              () -> {
                CommandResult.runNovara("status", "--config", file);
                int connectionCount = 0;
                for (var socket = silentServer.accept();
                    socket != null;
                    socket = silentServer.accept()) {
                  socket.close();
                  connectionCount++;
                }
                return connectionCount == 2;
              });
    }
  }

  @Test
  void handoverMovesTheLeadToTheStandby() {
    String standby = "sequencer" + (1 - getLeader().index());

    assertThat(runNovara("handover", "--config", cluster.getConfigFile()).assertSuccess())
        .startsWith(standby + " took over");

    waitForStatus(status -> standby.equals(status.leader()));
  }

  @Test
  void aSecondProcessWithTheSameIndexIsRefusedAndDisturbsNothing() {
    for (String role : List.of("sequencer", "replica", "guard")) {
      runNovara(role, "--config", cluster.getConfigFile(), "--index", 0)
          .assertUserError("is in use");
    }
    try (var longTimeoutReader = new StatusReader(cluster.getConfig(), TIMEOUT)) {
      assertThat(longTimeoutReader.readStatus().health()).isEqualTo(Health.HEALTHY);
    }
  }

  @Test
  void aReplacementDiskIsNotFormattedAndJoinsEmpty() {
    var replica = new Member(Role.REPLICA, 4);
    Path directory = cluster.getConfig().replicas().get(replica.index()).directory();
    runNovara("format", "--config", cluster.getConfigFile(), "--replica", replica.index())
        .assertUserError("is not empty");
    cluster.kill(replica);
    IoUtil.delete(directory.toFile(), false);

    CommandResult result =
        runNovara("format", "--config", cluster.getConfigFile(), "--replica", replica.index());
    boolean isCreated = Files.exists(directory);
    cluster.restart(replica);

    result.assertUserError("the cluster is not new", "'novara replica --index 4'");
    assertThat(isCreated).isFalse();
    waitUntilHealthy();
  }

  @Test
  void metricsServeEveryNameThatTheAlertRulesUse() throws IOException {
    Path logFile = cluster.getDirectory().resolve("metrics.log");
    List<String> command =
        CommandResult.createCommand("metrics", "--config", cluster.getConfigFile(), "--port", 0);
    ChildProcess exporter = cluster.getSupervisor().start("metrics", command, List.of(), logFile);
    String log =
        await()
            .atMost(TIMEOUT)
            .until(() -> Files.readString(logFile), text -> text.endsWith("/metrics\n"));
    URI uri = URI.create(log.substring(log.indexOf("http://127.0.0.1:")).strip());
    cluster.pause(new Member(Role.GUARD, 1));

    String firstMetrics;
    String metrics;
    try {
      firstMetrics = readText(uri);
      // Only the result of status is computed in the background.
      metrics =
          await()
              .atMost(Duration.ofMinutes(1))
              .pollInSameThread()
              .until(() -> readText(uri), text -> text.contains("novara_health"));
    } finally {
      cluster.resume(new Member(Role.GUARD, 1));
      exporter.kill();
    }

    assertThat(metrics).doesNotContain("lane=", "firm=", "nanos");
    assertThat(firstMetrics)
        .contains(
            "novara_active{process=\"" + getLeader().getName() + "\"} 1.0",
            "novara_process_up{process=\"guard0\"} 1.0",
            "novara_process_up{process=\"guard1\"} 0.0",
            "novara_requests_total{process=\"sequencer0\"} ")
        .contains("# TYPE novara_flush_seconds_total counter", "novara_trades_total{process=")
        .doesNotContain("lane=", "firm=", "nanos");
    assertThat(metrics.lines().filter(line -> line.startsWith("# TYPE ")))
        .as("each counter has a line in metric-help.properties")
        .allMatch(line -> metrics.contains("# HELP " + line.split(" ", -1)[2] + " "));
    assertThat(new CountersCollector(cluster::getConfig, true).collect().stream())
        .flatMap(MetricSnapshot::getDataPoints)
        .anyMatch(point -> "1".equals(point.getLabels().get("lane")));
    String rules =
        Files.readString(JvmRole.getInstallationDirectory().resolve("conf/prometheus/alerts.yml"));
    assertThat(metrics)
        .contains(
            Pattern.compile("novara_\\w+")
                .matcher(rules)
                .results()
                .map(match -> "\n" + match.group() + "{")
                .toList());
  }

  private static String readText(URI uri) throws IOException {
    try (InputStream input = uri.toURL().openStream()) {
      return new String(input.readAllBytes(), StandardCharsets.UTF_8);
    }
  }

  private static Member getLeader() {
    return new Member(Role.SEQUENCER, cluster.findActiveSequencer().orElseThrow());
  }

  private static CommandResult runStatus(String... options) {
    List<String> command =
        CommandResult.createCommand("status", "--config", cluster.getConfigFile());
    command.addAll(List.of(options));
    return CommandResult.runProcess(new ProcessBuilder(command));
  }

  private static ClusterStatus waitForStatus(Predicate<ClusterStatus> condition) {
    return await().atMost(TIMEOUT).pollInSameThread().until(reader::readStatus, condition);
  }
}

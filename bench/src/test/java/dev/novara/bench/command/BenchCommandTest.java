package dev.novara.bench.command;

import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import dev.novara.cli.CommandResult;
import dev.novara.client.feed.FeedQueries;
import dev.novara.cluster.config.ClusterFile;
import dev.novara.cluster.config.ClusterFileWriter;
import dev.novara.cluster.config.Member;
import dev.novara.cluster.config.Role;
import dev.novara.cluster.launch.CpuLayout;
import dev.novara.cluster.launch.LocalCluster;
import dev.novara.cluster.launch.LocalClusterOptions;
import dev.novara.cluster.launch.TestingMarker;
import dev.novara.platform.thread.CpuAffinity;
import dev.novara.protocol.VenueSettings;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Runs the command against real processes, on too few CPUs for any thread to spin. */
class BenchCommandTest {
  private static final String WORKLOAD =
      """
      name = "<small>"
      seed = 1
      lanes = 4
      firms = 10
      firm_zipf = 1.1
      [book]
      mid_price = 1000
      resting_orders = 2000
      price_spread_ticks = 5
      drift_ticks_per_s = 1
      max_quantity = 100
      [mix]
      limit = 0.48
      cancel = 0.42
      replace = 0.07
      ioc = 0.027
      market = 0.003
      sweep_orders = 2
      cancel_recent = 0.9
      """;

  private static final String PHASE =
      "[[phase]]\nduration_ms = %d\nrate = 10000\narrivals = \"poisson\"\n";

  private static final List<String> REQUIRED_KEYS =
      List.of(
          """
          offered offered_per_s generator_lag_max_us applied busy refused unanswered rejected
          finalized revoked goodput_per_s bound_us response_p50_ns response_p99_ns response_max_ns
          late_responses late_host_freeze late_sender_stall late_other observed_p50_ns
          observed_p99_ns observed_max_ns finality_p50_us finality_p99_us finality_max_us
          late_finality lane_busy_share quiet_lane_busy_share cancel_busy_share order_busy_share failover_ms
          bytes_per_step final_depth max_unfinalized_steps"""
              .split("\\s", -1));

  @TempDir Path directory;
  private Path workloadFile;

  @BeforeEach
  void writeWorkload() throws IOException {
    workloadFile =
        Files.writeString(directory.resolve("workload.toml"), WORKLOAD + PHASE.formatted(300));
  }

  @Test
  void theHistoryHoldsThroughGatewaysThatFail() throws IOException {
    Files.writeString(workloadFile, WORKLOAD + PHASE.formatted(4000));

    JsonNode report =
        runBenchmark(
            "--via=binary",
            "--gateways=2",
            "--ingress-threads=2",
            "--fault=pause:gateway0@0+1000",
            "--fault=kill:gateway1@1500",
            "--sequencer-hosts=2",
            "--fault=kill:host@2000");

    assertThat(report.get("elections").asInt()).isPositive();
    assertThat(report.get("lane_busy_share")).hasSize(4);
  }

  @Test
  void fixSessionsMoveToAnotherGatewayWithTheirHistory() throws IOException {
    Files.writeString(workloadFile, WORKLOAD + PHASE.formatted(3000));

    JsonNode report =
        runBenchmark(
            "--via=fix",
            "--gateways=2",
            "--rate-scale=0.2",
            "--fault=kill:gateway1@500",
            "--fault=kill:sequencer@1500");

    assertThat(report.get("elections").asInt()).isPositive();
  }

  @Test
  void laneClientsRestartWithTheirHost() throws IOException {
    Files.writeString(workloadFile, WORKLOAD + PHASE.formatted(1000));

    JsonNode report = runBenchmark("--sequencer-hosts=2", "--fault=kill:host@500+100");

    assertThat(report.get("elections").asInt()).isPositive();
  }

  @Test
  void refusesOptionsOfTheOtherInterface() {
    runCommand("--gateways=2").assertUserError("need --via binary");
    runCommand("--fault=kill:gateway0@1").assertUserError("the run has 0 gateway processes");
    runCommand("--via=binary", "--fault=kill:client0@1").assertUserError("needs --via lanes");
  }

  @Test
  void theHistoryHoldsUnderEveryFaultAction() throws IOException {
    Files.writeString(workloadFile, WORKLOAD + PHASE.formatted(1500) + PHASE.formatted(3500));
    Path page = directory.resolve("report.html");

    JsonNode report =
        runBenchmark(
            "--report=" + page,
            "--bound-us=20000",
            // The recording wraps, so the analysis has to follow it.
            "--recording-mb=0.01",
            "--fault=pause:guard0@0+200",
            "--fault=slow-disk:replica3@0+400",
            "--fault=partition:replica4@200+300",
            "--fault=kill:sequencer@700",
            "--fault=kill:client0@4000",
            "--fault=wipe:replica0@4500",
            "--fault=rollback:replica1@4600",
            "--fault=corrupt:replica0@4400+50");

    assertThat(report.get("phases"))
        .hasSize(2)
        .allSatisfy(BenchCommandTest::assertConsistentTotals);
    assertThat(report.get("failover_ms").asDouble()).isPositive();
    assertThat(report.get("elections").asInt()).isPositive();
    assertThat(report.get("flush_max_us").asDouble()).isGreaterThan(50_000);
    assertThat(report.get("notes").toString())
        .contains("analyzed during the run")
        .doesNotContain("failed by itself", "did not catch up");
    assertThat(page)
        .content()
        .contains("&lt;small>", "<svg", "kill:sequencer@700")
        .doesNotContain("NaN", "http", "<script");
  }

  @Test
  void aRunningClusterKeepsItsIdsAndDepthAcrossRuns() throws IOException {
    var options =
        new LocalClusterOptions(new VenueSettings(4, 10, 10_000), CpuLayout.createSleeping());
    try (LocalCluster cluster = LocalCluster.start(options.setParentDirectory(directory))) {
      String configOption = "--config=" + cluster.getConfigFile();
      assertThat(runBenchmark(configOption).get("final_depth").asInt()).isBetween(1500, 2500);

      long finalStep = getFinalStep(cluster);
      runCommand(configOption).assertUserError("has traded", "--allow-trading");
      assertThat(getFinalStep(cluster)).isEqualTo(finalStep);

      // Without all five logs on this host, the check reads the feed.
      cluster.kill(new Member(Role.REPLICA, 4));
      JsonNode report = runBenchmark(configOption, "--allow-trading");

      assertThat(report.get("notes").toString()).contains("through its feed");
      assertThat(report.get("rejected_share").asDouble()).isLessThan(0.1);
      assertThat(report.get("final_depth").asInt()).isBetween(1500, 2500);
    }
  }

  @Test
  void aClusterThatWasNotCreatedForTestingIsRefused() throws IOException {
    Path venueFile = createClusterFile("venue");
    CommandResult.runNovara("format", "--config", venueFile).assertSuccess();
    try (LocalCluster cluster = LocalCluster.start(venueFile, directory.resolve("logs"))) {
      runCommand("--config=" + venueFile)
          .assertUserError("not created for testing", "--allow-trading");
      // The first step starts the protocol version.
      assertThat(getFinalStep(cluster)).isLessThanOrEqualTo(1);
    }

    Path testFile = createClusterFile("test");
    CommandResult.runNovara("format", "--config", testFile, "--testing").assertSuccess();
    assertThat(TestingMarker.exists(ClusterFile.read(testFile))).isTrue();
  }

  @Test
  void aRunThatCannotWorkIsRefusedBeforeAnyProcessStarts() {
    runCommand("--fault=kill:replica0@300").assertUserError("starts after the phases");
    runCommand("--json=" + directory.resolve("absent/report.json")).assertUserError("cannot write");
    runCommand("--rate-scale=0").assertUserError("--rate-scale must be above 0");
  }

  private Path createClusterFile(String name) throws IOException {
    Path file = Files.createDirectory(directory.resolve(name)).resolve("cluster.toml");
    var options =
        new LocalClusterOptions(new VenueSettings(4, 10, 10_000), CpuLayout.createSleeping());
    ClusterFileWriter.write(
        file, options.createConfig(file.resolveSibling("data"), file.resolveSibling("memory")));
    return file;
  }

  private static long getFinalStep(LocalCluster cluster) {
    try (FeedQueries queries = ReplicaProbe.createQueries(cluster.getConfig())) {
      return queries.getFinalStep();
    }
  }

  private JsonNode runBenchmark(String... options) throws IOException {
    Path jsonFile = directory.resolve("report.json");
    List<String> arguments = new ArrayList<>(List.of(options));
    arguments.addAll(
        List.of(
            "--json=" + jsonFile,
            "--directory=" + directory,
            "--warm-up-ms=100",
            "--client-processes=1"));

    assertThat(runCommand(arguments.toArray(String[]::new)).assertSuccess())
        .contains("History ok", "On-time goodput");

    JsonNode report = new ObjectMapper().readTree(jsonFile.toFile());
    assertThat(report.get("history_ok").asBoolean()).isTrue();
    assertThat(report.get("applied").asLong()).isPositive();
    assertConsistentTotals(report);
    return report;
  }

  private CommandResult runCommand(String... options) {
    String cpus =
        CpuAffinity.getAllowedCpus().stream()
            .limit(CpuLayout.MIN_LOCAL_CLUSTER_CPUS / 2)
            .map(String::valueOf)
            .collect(joining(","));
    List<String> command = new ArrayList<>(List.of("taskset", "-c", cpus));
    command.addAll(CommandResult.createCommand("bench", "--workload", workloadFile));
    command.addAll(List.of(options));
    return CommandResult.runProcess(new ProcessBuilder(command));
  }

  private static void assertConsistentTotals(JsonNode metrics) {
    assertThat(metrics.fieldNames()).toIterable().containsAll(REQUIRED_KEYS);
    assertThat(metrics.get("unanswered").asLong()).isZero();
    assertThat(sumKeys(metrics, "applied", "busy", "refused"))
        .isEqualTo(sumKeys(metrics, "offered"));
    assertThat(sumKeys(metrics, "finalized", "revoked")).isEqualTo(sumKeys(metrics, "applied"));
    assertThat(sumKeys(metrics, "late_host_freeze", "late_sender_stall", "late_other"))
        .isEqualTo(sumKeys(metrics, "late_responses"));
  }

  private static long sumKeys(JsonNode metrics, String... keys) {
    return List.of(keys).stream().mapToLong(key -> metrics.get(key).asLong()).sum();
  }
}

package dev.novara.gateway.status;

import static dev.novara.cli.status.ClusterStatus.Health.DEGRADED;
import static dev.novara.cli.status.ClusterStatus.Health.HEALTHY;
import static dev.novara.cli.status.ClusterStatus.Health.UNAVAILABLE;
import static dev.novara.gateway.status.ProbeOrders.Interface.BINARY;
import static dev.novara.gateway.status.ProbeOrders.Interface.FIX;
import static dev.novara.gateway.status.ProbeOrders.Interface.LANE;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import dev.novara.cli.CommandResult;
import dev.novara.cli.status.ClusterStatus;
import dev.novara.cli.status.ClusterStatus.Health;
import dev.novara.cli.status.StatusReader;
import dev.novara.cluster.config.ClusterFile;
import dev.novara.cluster.config.Member;
import dev.novara.cluster.config.Members;
import dev.novara.cluster.config.Role;
import dev.novara.cluster.launch.LocalCluster;
import dev.novara.gateway.status.ProbeOrders.Interface;
import dev.novara.protocol.ClusterConfig;
import dev.novara.protocol.lane.LaneDirectory;
import dev.novara.sequencer.lanefile.LaneFileMappings;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.agrona.IoUtil;
import org.awaitility.core.ConditionFactory;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/**
 * Under each fault, the probe orders that become final agree with {@code status} on the cluster's
 * host and on another, and with the critical alerts.
 */
final class StatusAgreementTest {
  private static final Set<Interface> ALL = Set.of(LANE, BINARY, FIX);
  private static final Set<Interface> NONE = Set.of();
  private static final Member GATEWAY = new Member(Role.GATEWAY, 0);
  private static final Duration STATUS_TIMEOUT = Duration.ofMillis(500);

  @TempDir private Path directory;
  private FaultyCluster faults;
  private LocalCluster cluster;
  private ClusterConfig config;
  private ClusterConfig otherHostConfig;
  private CriticalAlerts alerts;
  private int probeCount;

  @Test
  void probeOrdersAgreeWithStatusOnEachHostAndWithTheAlerts() throws Exception {
    assumeTrue(
        CommandResult.runProcess(new ProcessBuilder("sh", "-c", "command -v promtool")).exitCode()
            == 0,
        "promtool is not installed");
    try (var startedCluster = new FaultyCluster(directory)) {
      attachToCluster(startedCluster);
      List<Member> sequencers = Members.listByRole(config, Role.SEQUENCER);
      List<Member> replicas = Members.listByRole(config, Role.REPLICA);
      List<Member> twoReplicas = replicas.subList(0, 2);
      List<Member> threeReplicas = replicas.subList(0, 3);

      checkFault(() -> pause(listActiveSequencer()), ALL, "NovaraNoStandby");
      checkFault(() -> pause(sequencers), NONE, "NovaraNoLeader");
      checkFault(() -> pause(threeReplicas), NONE, "NovaraNoQuorum");
      checkFault(() -> pause(List.of(GATEWAY)), Set.of(LANE), "NovaraNoGateway");
      checkFault(
          () -> faults.partition(listActiveSequencer(), Role.REPLICA), ALL, "NovaraNoStandby");
      checkFault(() -> faults.partition(sequencers, Role.REPLICA), NONE, "NovaraNoQuorum");
      checkFault(
          () -> faults.partition(listActiveSequencer(), Role.GATEWAY),
          ALL,
          "NovaraStandbyWithoutGateway");
      checkFault(
          () -> faults.partition(sequencers, Role.GATEWAY),
          Set.of(LANE),
          "NovaraLeaderWithoutGateway");
      checkFault(
          () -> faults.partition(List.of(GATEWAY), Role.REPLICA),
          Set.of(LANE),
          "NovaraGatewayWithoutFeed");
      checkFault(
          () -> faults.failDisks(twoReplicas, FaultyCluster.FLUSH_BLOCKED),
          ALL,
          "NovaraNoSpareReplica");
      checkFault(
          () -> faults.failDisks(threeReplicas, FaultyCluster.FLUSH_BLOCKED),
          NONE,
          "NovaraNoQuorum");
      checkFault(
          () -> faults.failDisks(threeReplicas, FaultyCluster.DISK_FULL), NONE, "NovaraDiskFull");
      checkFault(this::detachLane, Set.of(BINARY, FIX), "NovaraLaneDetached");
      checkFault(this::killOneOfEachServer, Set.of(LANE), "NovaraNoGateway");
    }
  }

  private void attachToCluster(FaultyCluster startedCluster) throws IOException {
    faults = startedCluster;
    cluster = faults.cluster;
    config = cluster.getConfig();
    alerts = new CriticalAlerts(config, directory);
    String text =
        Files.readString(cluster.getConfigFile())
            .replaceFirst("counters_directory = .*", "counters_directory = \"no-counters\"");
    otherHostConfig =
        ClusterFile.read(Files.writeString(cluster.getDirectory().resolve("other.toml"), text));
  }

  /** {@code fault} returns its undo. Only {@code servedInterfaces} can trade until then. */
  private void checkFault(
      Supplier<Runnable> fault, Set<Interface> servedInterfaces, String expectedAlert) {
    long startNanos = System.nanoTime();
    Runnable undo = fault.get();
    String name = "fault " + probeCount;
    try (var probes = new ProbeOrders(config, probeCount++, directory)) {
      createWait(name)
          .untilAsserted(
              () ->
                  assertThat(probes.getFinalInterfaces())
                      .as("%s", probes)
                      .containsAll(servedInterfaces));
      createWait(name)
          .untilAsserted(() -> assertHealth(servedInterfaces.isEmpty() ? UNAVAILABLE : DEGRADED));
      createWait(name)
          .untilAsserted(() -> assertThat(alerts.listFiringAlerts()).contains(expectedAlert));
      assertThat(probes.getFinalInterfaces()).as(name).isEqualTo(servedInterfaces);
      long undoNanos = System.nanoTime();

      undo.run();

      String undoName = "after " + name;
      createWait(undoName)
          .untilAsserted(
              () -> assertThat(probes.getFinalInterfaces()).as("%s", probes).isEqualTo(ALL));
      createWait(undoName).untilAsserted(() -> assertHealth(HEALTHY));
      createWait(undoName).untilAsserted(() -> assertThat(alerts.listFiringAlerts()).isEmpty());
      System.out.printf(
          "%s took %d ms, and its recovery %d ms%n",
          name, (undoNanos - startNanos) / 1_000_000, (System.nanoTime() - undoNanos) / 1_000_000);
    }
  }

  private static ConditionFactory createWait(String name) {
    return await(name).atMost(Duration.ofMinutes(2)).pollInterval(Duration.ofMillis(50));
  }

  private void assertHealth(Health expectedHealth) {
    var otherHostStatus =
        CompletableFuture.supplyAsync(() -> readStatus(otherHostConfig, _ -> false));
    ClusterStatus status = readStatus(config, _ -> true);
    assertThat(List.of(status, otherHostStatus.join()))
        .allSatisfy(
            each -> assertThat(each.health()).as("%s", each.problems()).isEqualTo(expectedHealth));
  }

  private static ClusterStatus readStatus(ClusterConfig hostConfig, Predicate<Member> isLocal) {
    try (var reader = new StatusReader(hostConfig, STATUS_TIMEOUT, isLocal)) {
      return reader.readStatus();
    }
  }

  private List<Member> listActiveSequencer() {
    int index =
        createWait("a leader")
            .until(cluster::findActiveSequencer, found -> found.isPresent())
            .getAsInt();
    return List.of(new Member(Role.SEQUENCER, index));
  }

  private Runnable pause(List<Member> members) {
    members.forEach(cluster::pause);
    return () -> members.forEach(cluster::resume);
  }

  /** The replica also loses its disk. */
  private Runnable killOneOfEachServer() {
    List<Member> members =
        List.of(
            listActiveSequencer().getFirst(),
            new Member(Role.REPLICA, 4),
            new Member(Role.GUARD, 0),
            GATEWAY);
    members.forEach(cluster::kill);
    IoUtil.delete(config.replicas().get(4).directory().toFile(), false);
    return () -> members.forEach(cluster::restart);
  }

  /** Truncates lane 0's request file until the undo. */
  private Runnable detachLane() {
    Path file =
        LaneDirectory.getLanePath(config.sequencers().getFirst().laneDirectory(), 0, "requests");
    var executor =
        Executors.newSingleThreadScheduledExecutor(Thread.ofPlatform().daemon().factory());
    var unused =
        executor.scheduleWithFixedDelay(() -> truncateFile(file), 0, 20, TimeUnit.MILLISECONDS);
    String counterName = LaneFileMappings.DETACHED + "{lane=\"0\"}";
    createWait("a detached lane")
        .until(
            () ->
                Members.listByRole(config, Role.SEQUENCER).stream()
                    .allMatch(
                        member ->
                            cluster.readCounters(member).orElseThrow().getValue(counterName) == 1));
    return executor::close;
  }

  private static void truncateFile(Path file) {
    try {
      Files.write(file, new byte[0], StandardOpenOption.TRUNCATE_EXISTING);
    } catch (IOException exception) {
      throw new UncheckedIOException(exception);
    }
  }
}

package dev.novara.gateway.binary;

import static dev.novara.cli.CommandResult.runNovara;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import dev.novara.cli.CommandResult;
import dev.novara.client.LaneClientOptions;
import dev.novara.client.OrderRequest;
import dev.novara.client.RemoteClient;
import dev.novara.client.RequestType;
import dev.novara.client.Side;
import dev.novara.cluster.config.ClusterFile;
import dev.novara.cluster.config.ClusterFileEditor;
import dev.novara.cluster.config.Member;
import dev.novara.cluster.config.Members;
import dev.novara.cluster.config.RemoteConfigs;
import dev.novara.cluster.config.Role;
import dev.novara.cluster.launch.ChildProcess;
import dev.novara.cluster.launch.CpuLayout;
import dev.novara.cluster.launch.FreePorts;
import dev.novara.cluster.launch.LocalCluster;
import dev.novara.cluster.launch.LocalClusterOptions;
import dev.novara.cluster.launch.ServerCommands;
import dev.novara.platform.thread.CpuAffinity;
import dev.novara.protocol.VenueSettings;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** Changes the gateways of a running cluster. */
final class GatewayMembersTest {
  private static final Duration TIMEOUT = Duration.ofMinutes(3);
  private static final Member ADDED = new Member(Role.GATEWAY, 1);

  private long lastOrderId;

  @Test
  void firmTradesThroughAGatewayThatIsAddedRotatedAndReplaced() throws InterruptedException {
    try (var cluster = LocalCluster.start(createOptions(1))) {
      runMemberCommand(cluster, "remove", "gateway0").assertUserError("last gateway");
      runMemberCommand(cluster, "add", "gateway").assertSuccess();
      ChildProcess gateway = startAddedGateway(cluster);
      runMemberCommand(cluster, "remove", "gateway0").assertSuccess();
      assertStops(cluster.getProcess(new Member(Role.GATEWAY, 0)));
      sendOrderUntilFinal(cluster);

      runMemberCommand(cluster, "rotate-key", "gateway1").assertSuccess();
      sendOrderUntilFinal(cluster);

      runMemberCommand(cluster, "replace", "gateway1").assertSuccess();
      assertStops(gateway);
      startAddedGateway(cluster);
      sendOrderUntilFinal(cluster);
    }
  }

  /** The sequencers have the cluster file of an addition, but not its member list. */
  @Test
  void sequencerWithoutTheKeyOfTheLastGatewayServesTheFirst() throws IOException {
    try (var cluster = LocalCluster.start(createOptions(1))) {
      List<Integer> ports = FreePorts.findPorts(2);
      var clusterFile = new ClusterFileEditor(cluster.getConfigFile());
      clusterFile.appendTable(
          Role.GATEWAY,
          List.of(
              Map.entry("host", cluster.getConfig().gateways().getFirst().host()),
              Map.entry("port", ports.getFirst()),
              Map.entry("ingress_ports", ports.subList(1, 2)),
              Map.entry("directory", "gateway-1")));
      // On a single host, a starting server would create the missing key. Nothing connects to a
      // sequencer.
      for (Role role : List.of(Role.SEQUENCER, Role.GUARD)) {
        clusterFile.appendTable(
            role, List.of(Map.entry("host", "192.0.2.1"), Map.entry("lane_directory", "lanes-2")));
      }
      cluster.stopSequencers();
      clusterFile.writeChanges();

      Members.listByRole(cluster.getConfig(), Role.SEQUENCER).forEach(cluster::restart);

      sendOrderUntilFinal(cluster);
      assertThat(cluster.getConfig().keyDirectory().resolve("gateway1.key")).doesNotExist();
    }
  }

  @Test
  void gatewayStopsIfOnlyAReplicaTellsItOfItsRemoval() throws IOException, InterruptedException {
    try (var cluster = LocalCluster.start(createOptions(2))) {
      cluster.stopSequencers();
      // With another ingress port in its cluster file, the command does not reach the gateway.
      Path file = cluster.getConfigFile();
      int port = cluster.getConfig().gateways().getLast().ingressPorts().getFirst();
      String text = Files.readString(file);
      String changedText = text.replace("[" + port + "]", FreePorts.findPorts(1).toString());
      assertThat(changedText).isNotEqualTo(text);
      Files.writeString(file, changedText);

      runMemberCommand(cluster, "remove", "gateway1").assertSuccess();

      assertStops(cluster.getProcess(new Member(Role.GATEWAY, 1)));
    }
  }

  private static LocalClusterOptions createOptions(int gatewayCount) {
    return new LocalClusterOptions(new VenueSettings(1, 1, 1_000), CpuLayout.createSleeping())
        .setGatewayLanes(List.of(0), gatewayCount);
  }

  private static CommandResult runMemberCommand(LocalCluster cluster, String action, String name) {
    return runNovara("member", action, name, "--timeout=120", "-c", cluster.getConfigFile());
  }

  private static ChildProcess startAddedGateway(LocalCluster cluster) {
    List<String> options = List.of("--config", cluster.getConfigFile().toString(), "--index", "1");
    ChildProcess gateway =
        cluster
            .getSupervisor()
            .start(
                ADDED.getName(),
                ServerCommands.PRODUCTION.createCommand(cluster.getConfig(), ADDED, options),
                CpuAffinity.getAllowedCpus(),
                cluster.getDirectory().resolve(LocalCluster.createUniqueName()));
    await()
        .atMost(TIMEOUT)
        .pollInSameThread()
        .untilAsserted(
            () ->
                runNovara("status", "--timeout-ms=20000", "-c", cluster.getConfigFile())
                    .assertSuccess());
    return gateway;
  }

  private static void assertStops(ChildProcess gateway) throws InterruptedException {
    assertThat(gateway.getProcess().waitFor(TIMEOUT)).isTrue();
    assertThat(gateway.describeExit()).contains("has replaced or removed");
  }

  private void sendOrderUntilFinal(LocalCluster cluster) {
    var checker = new CallbackChecker();
    try (var client =
        RemoteClient.open(
            RemoteConfigs.read(ClusterFile.read(cluster.getConfigFile()), 0),
            checker,
            new LaneClientOptions())) {
      await()
          .atMost(TIMEOUT)
          .pollInterval(Duration.ofMillis(1))
          .pollInSameThread()
          .until(
              () -> {
                client.poll();
                if (checker.finalRequests.isEmpty()
                    && !client.hasOpenResults()
                    && client.getFreeSlotCount() > 0) {
                  client.offer(
                      new OrderRequest()
                          .setOrder(0, ++lastOrderId, RequestType.IOC, Side.BUY, 100, 1));
                }
                return !checker.finalRequests.isEmpty();
              });
    }
  }
}

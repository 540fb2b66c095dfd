package dev.novara.gateway;

import static org.awaitility.Awaitility.await;

import dev.novara.client.feed.FeedQueries;
import dev.novara.cluster.config.Member;
import dev.novara.cluster.config.Role;
import dev.novara.cluster.launch.CpuLayout;
import dev.novara.cluster.launch.LocalCluster;
import dev.novara.cluster.launch.LocalClusterOptions;
import dev.novara.protocol.ClusterConfig;
import dev.novara.protocol.VenueSettings;
import dev.novara.protocol.net.KeyDirectory;
import dev.novara.protocol.net.Principal;
import dev.novara.protocol.runtime.Counters;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.Callable;

/** A local cluster whose gateway owns lanes 1 and 2 of 3. */
final class GatewayCluster implements AutoCloseable {
  static final Member GATEWAY = new Member(Role.GATEWAY, 0);

  final LocalCluster cluster =
      LocalCluster.start(
          new LocalClusterOptions(new VenueSettings(3, 90, 100_000), CpuLayout.createSleeping())
              .setGatewayLanes(List.of(1, 2)));
  final ClusterConfig config = cluster.getConfig();

  private int lastFirm;

  static void waitUntil(Callable<Boolean> condition) {
    await().atMost(Duration.ofMinutes(1)).pollInterval(Duration.ofMillis(20)).until(condition);
  }

  /** Returns a client of a firm that no test has used, on the gateway's lanes in turn. */
  FixClient createClient() {
    lastFirm += lastFirm % 3 == 2 ? 2 : 1;
    return createClient(lastFirm);
  }

  FixClient createClient(int firm) {
    return new FixClient(config.gateways().getFirst(), firm);
  }

  long readGatewayCounter(String name) {
    return cluster.readCounters(GATEWAY).map(counters -> counters.getValue(name)).orElse(-1L);
  }

  void restartGateway() {
    cluster.restart(GATEWAY);
    waitUntil(() -> readGatewayCounter(Counters.READY) == 1);
  }

  int countRestingOrders(int firm) {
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

package dev.novara.gateway;

import static dev.novara.gateway.FixMessages.getValue;
import static dev.novara.gateway.GatewayCluster.GATEWAY;
import static dev.novara.gateway.GatewayCluster.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import dev.novara.cluster.config.ClusterFile;
import dev.novara.cluster.config.Member;
import dev.novara.cluster.config.Members;
import dev.novara.cluster.config.Role;
import dev.novara.cluster.launch.ClusterFormatter;
import dev.novara.cluster.launch.LocalCluster;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.atomic.AtomicInteger;
import org.agrona.IoUtil;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import quickfix.Message;

/** Real processes whose hosts and disks are lost. {@code TakeoverTest} has the other cases. */
final class GatewayLossTest {
  private static final String ORDER = "35=D 54=2 44=100 38=11 ";

  @TempDir private Path directory;

  @Test
  void aFirmContinuesAtAnotherGatewayAfterTheLossOfTheLeadersHost() throws Exception {
    Path file =
        GatewayCluster.writeTwoHosts(
            GatewayCluster.createOptions().setGatewayLanes(List.of(1, 2), 2), directory);
    ClusterFormatter.formatCluster(ClusterFile.read(file));
    try (var venue = new GatewayCluster(LocalCluster.start(file, directory));
        var client = venue.createClient(1).logOn("");
        var buyer =
            venue.createClient(2).selectGateway(venue.config.gateways().getLast()).logOn("")) {
      sendUntilAccepted(client, ORDER, "a");
      venue.cluster.kill(GATEWAY);
      venue.cluster.kill(
          new Member(Role.SEQUENCER, venue.cluster.findActiveSequencer().orElseThrow()));

      sendUntilAccepted(buyer, "35=D 54=1 44=100 38=2 ", "x");
      buyer.expect("150=F 11=x 32=2 97=");
      client.selectGateway(venue.config.gateways().getLast()).logOn("");
      client.expect("150=F 11=a 32=2 151=9 97=");
      client.exchange(ORDER + "11=a", "150=8 103=6");
      sendUntilAccepted(client, ORDER, "b");
      expectNoFurtherReport(client);
      expectNoFurtherReport(buyer);
      assertThat(venue.countRestingOrders(client.firm)).isEqualTo(2);
      assertThat(venue.readTrades(buyer.firm)).hasSize(1);
    }
  }

  @Test
  void aGatewayRebuildsALostOrDamagedCacheFromAPrunedLog() throws Exception {
    try (var venue = new GatewayCluster();
        var client = venue.createClient(1).logOn("")) {
      Path cache = venue.config.gateways().getFirst().directory().resolve("cache");
      sendUntilAccepted(client, ORDER, "a");
      buyQuantity(venue, 1);
      client.expect("150=F 151=10");
      venue.cluster.kill(GATEWAY);
      IoUtil.delete(cache.toFile(), false);
      buyQuantity(venue, 2);
      venue.runCommand("halt");
      venue.pruneAndChangeArchives(_ -> {});

      venue.restartGateway();
      client.logOn("").expect("150=F 11=a 32=2 39=1 151=8 14=3 97=");
      venue.cluster.kill(GATEWAY);
      Files.writeString(cache.resolve("00000000.jdb"), "damage".repeat(1000));
      venue.restartGateway();
      buyQuantity(venue, 8);
      client.logOn("").expect("150=F 11=a 32=8 39=2 97=");
      expectNoFurtherReport(client);
    }
  }

  @Test
  void aRestoreReturnsTheSessionsToTheBackup() throws Exception {
    try (var venue = new GatewayCluster();
        var client = venue.createClient(1).logOn("")) {
      sendUntilAccepted(client, ORDER, "a");
      client.logOut();
      venue.runCommand("snapshot");
      venue.runCommand(
          "backup",
          venue.config.replicas().getFirst().directory(),
          "-o",
          directory.resolve("backup"));
      client.logOn("").exchange("35=F 11=b 41=a 54=2", "150=4");
      venue.cluster.getProcess(GATEWAY).getProcess().destroy();
      waitUntil(() -> !venue.cluster.getProcess(GATEWAY).isAlive());
      List<Member> members = Members.listAll(venue.config);
      members.forEach(venue.cluster::kill);

      venue
          .config
          .replicas()
          .forEach(replica -> IoUtil.delete(replica.directory().toFile(), false));
      IoUtil.delete(venue.config.sequencers().getFirst().laneDirectory().toFile(), false);
      venue.runCommand("restore", directory.resolve("backup"));
      members.forEach(venue.cluster::restart);
      venue.runCommand("resume");
      venue.runCommand("key", "confirm");
      waitUntil(() -> venue.readGatewayLog().contains("rebuilding the FIX cache"));
      venue.cluster.waitUntilReady();

      client.logOn(" 141=Y").send("35=H 11=a 54=2");
      Message report = client.receive();
      // The Logout waits only briefly for the confirmation of the earlier reports.
      Set<String> execIds = new HashSet<>();
      while (!getValue(report, 150).equals("I")) {
        FixMessages.assertFields(report, "11=a 97=Y");
        assertThat(getValue(report, 150)).isIn("0", "8");
        assertThat(execIds.add(getValue(report, 17))).as("a new ExecID").isTrue();
        report = client.receive();
      }
      FixMessages.assertFields(report, "11=a 39=0 151=11");
    }
  }

  @Test
  void aFeedLeavesAPausedReplicaBeforeItsTimeout() throws Exception {
    try (var venue = new GatewayCluster();
        var client = venue.createClient(1).logOn("")) {
      var attemptCount = new AtomicInteger();
      waitUntil(
          () -> {
            int index = attemptCount.incrementAndGet();
            var replica = new Member(Role.REPLICA, index % venue.config.replicas().size());
            venue.cluster.pause(replica);
            client.exchange(ORDER + "11=" + index, "11=" + index);
            venue.cluster.resume(replica);
            return venue.readGatewayLog().contains("the FIX feed changes its replica");
          });

      Members.listByRole(venue.config, Role.REPLICA).forEach(venue.cluster::kill);
      waitUntil(() -> venue.readGatewayCounter("fix_lanes_without_feed") == 2);
    }
  }

  private static void buyQuantity(GatewayCluster venue, int quantity) {
    venue.runCommand(
        "order", "--side=buy", "--price=100", "--quantity=" + quantity, "--timeout-ms=60000");
  }

  /** Each attempt must get one answer, which is no repetition: {@code busy} or the acceptance. */
  private static void sendUntilAccepted(FixClient client, String fields, String clOrdId) {
    waitUntil(
        () -> {
          client.send(fields + "11=" + clOrdId);
          Message report = client.expect("35=8 97= 11=" + clOrdId);
          boolean isAccepted = getValue(report, 150).equals("0");
          FixMessages.assertFields(report, isAccepted ? "39=0" : "150=8 58=busy");
          return isAccepted;
        });
  }

  /** The answer to a status request follows every earlier report. */
  private static void expectNoFurtherReport(FixClient client) throws Exception {
    client.exchange("35=H 11=none 54=1", "150=I 11=none");
  }
}

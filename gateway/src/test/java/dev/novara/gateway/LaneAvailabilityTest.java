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
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.OptionalInt;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicInteger;
import org.agrona.IoUtil;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import quickfix.Message;

/** What happens to one lane of a gateway does not stop the others. */
final class LaneAvailabilityTest {
  private static final String ORDER = "35=D 54=2 44=100 38=5 ";

  @Test
  void aRevokedOrMissingKeyStopsOnlyItsLaneUntilItIsReplaced() throws Exception {
    try (var venue = new GatewayCluster();
        var bystander = venue.createClient(1).logOn("");
        var client = venue.createClient(2).logOn("")) {
      client.exchange(ORDER + "11=a", "150=0");
      venue.runCommand("key", "revoke", "--lane=2");
      client.expect("35=5");
      bystander.exchange("35=D 11=a 54=1 44=100 38=1", "150=0", "150=F");
      waitUntil(() -> venue.readGatewayCounter("fix_lanes_without_feed") == 1);
      venue.runCommand("key", "replace", "--lane=2");
      client.logOn("").expect("150=F 11=a 14=1");
      client.exchange(ORDER + "11=b", "150=0");
      waitUntil(() -> venue.readGatewayCounter("fix_lanes_without_feed") == 0);

      venue.cluster.kill(GATEWAY);
      Path keyFile = venue.config.keyDirectory().resolve("lane2.key");
      Path movedFile = Files.move(keyFile, keyFile.resolveSibling("moved"));
      venue.restartGateway();
      bystander.logOn("").exchange("35=D 11=b 54=1 44=100 38=1", "150=0", "150=F");
      Files.move(movedFile, keyFile);
      client.logOn("").expect("150=F 11=a 14=2");

      Members.listByRole(venue.config, Role.REPLICA).forEach(venue.cluster::kill);
      waitUntil(() -> venue.readGatewayCounter("fix_lanes_without_feed") == 2);
    }
  }

  @Test
  void aFirstLogonOutlastsAFailedQueryOfTheReplicas() throws Exception {
    try (var venue = new GatewayCluster();
        var client = venue.createClient(2);
        var executor = Executors.newSingleThreadExecutor()) {
      Path keyFile = venue.config.keyDirectory().resolve("lane2.key");
      Path movedFile = Files.move(keyFile, keyFile.resolveSibling("moved"));
      var logon = executor.submit(() -> client.logOn(""));
      waitUntil(() -> venue.readGatewayLog().contains("cannot query the firms of lane 2"));
      Files.move(movedFile, keyFile);
      logon.get().exchange(ORDER + "11=a", "150=0");
    }
  }

  @Test
  void aNewStoreExecutesNoResentOrderAfterAResetOfIds() throws Exception {
    try (var venue = new GatewayCluster();
        var client = venue.createClient(4).logOn("");
        var idleClient = venue.createClient(7)) {
      client.exchange(ORDER + "11=a", "150=0");
      venue.cluster.kill(GATEWAY);
      venue.runCommand("firm", "reset-ids", "--firm", client.firm);
      deleteStore(venue);
      venue.restartGateway();

      client.logOn(" 141=Y").expect("150=4 58=canceled_by_operator 97=Y");
      client.exchange(ORDER + "11=a 97=Y", "35=j 58=forgotten_cl_ord_id");
      idleClient.logOn("").exchange(ORDER + "11=a 97=Y", "150=0");
    }
  }

  @Test
  void aLaneReturnsFromAnotherGateway() throws Exception {
    try (var venue = new GatewayCluster();
        var bystander = venue.createClient(1).logOn("");
        var client = venue.createClient(2).logOn("")) {
      String text = Files.readString(venue.cluster.getConfigFile());
      client.exchange(ORDER + "11=a", "150=0");
      client.logOut();
      restartGateway(venue, text.replace("lanes = [1, 2]", "lanes = [1]"));
      bystander.logOn("").logOut();

      restartGateway(
          venue, text.replace("lanes = [1, 2]", "lanes = [2]").replace("gateway0", "other"));
      var otherGateway = ClusterFile.read(venue.cluster.getConfigFile()).gateways().getFirst();
      try (var moved = new FixClient(otherGateway, 2).logOn("")) {
        moved.exchange(ORDER + "11=b", "150=0");
        venue.runCommand("order", "--side=buy", "--price=100", "--quantity=6");
        Message fill = moved.expect("150=F 11= 32=5");
        moved.expect("150=F 11=b");
        String step = getValue(fill, 17).split("-", -1)[0];
        waitUntil(() -> venue.runCommand("tail", "--from", step).contains(",cancel,"));

        // After a reboot, the store could be a copy from before an earlier return of the lane.
        venue.cluster.kill(GATEWAY);
        Files.writeString(venue.cluster.getConfigFile(), text);
        Files.delete(venue.config.countersDirectory().resolve("gateway0.commit-marker"));
        for (int attempt = 0; attempt < 2; attempt++) {
          venue.cluster.restart(GATEWAY);
          waitUntil(() -> !venue.cluster.getProcess(GATEWAY).isAlive());
          assertThat(venue.cluster.getProcess(GATEWAY).describeExit())
              .contains("is an old copy", "start it once without that lane");
        }

        restartGateway(venue, text.replace("lanes = [1, 2]", "lanes = [1]"));
        bystander.logOn("").logOut();
        restartGateway(venue, text);
        client.logOn(" 141=Y").expect("150=F 11=a 39=2 97=Y 17=" + getValue(fill, 17));
      }
      client.exchange(ORDER + "11=b 97=Y", "35=j 58=forgotten_cl_ord_id");
      bystander.logOn("").exchange("35=D 11=a 54=1 44=100 38=1", "150=0", "150=F");
      client.expect("150=F 11= 32=1 97=");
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
            return venue.readGatewayLog().contains("lane 1 changes its replica");
          });
    }
  }

  /** Lane 1 reads from replica 1 first, which the other host's sequencer does not reach. */
  @Test
  void aNewStoreRepeatsAReportThatACutOffReplicaLacksWithPossResend(@TempDir Path directory)
      throws Exception {
    Path file = GatewayCluster.writeTwoHosts(GatewayCluster.createOptions(), directory);
    ClusterFormatter.formatCluster(ClusterFile.read(file));
    var localSequencer = new Member(Role.SEQUENCER, 0);
    var remoteSequencer = new Member(Role.SEQUENCER, 1);
    try (var venue = new GatewayCluster(LocalCluster.start(file, directory));
        var client = venue.createClient(1).logOn("")) {
      venue.cluster.kill(remoteSequencer);
      sendUntilAccepted(client, "a");
      moveLeadWithoutReplica1(venue);
      venue.runCommand("firm", "cancel-all", "--firm", client.firm);
      client.expect("150=4 11=a");
      client.logOut();

      venue.cluster.kill(GATEWAY);
      deleteStore(venue);
      venue.restartGateway();
      // The cancel follows the last marker, so the new store cannot know that it was reported.
      client.logOn(" 141=Y").expect("150=4 97=Y");
      venue.cluster.restart(localSequencer);

      sendUntilAccepted(client, "b");
    }
  }

  /** The stopped sequencer's position counts as current for 100 finality bounds. */
  @Test
  void aRestartReadsTheStepsThatItsSequencerAndItsReplicaLack(@TempDir Path directory)
      throws Exception {
    Path file = GatewayCluster.writeTwoHosts(GatewayCluster.createOptions(), directory);
    Files.writeString(
        file,
        Files.readString(file)
            .replaceFirst("finality_bound_ms = \\d+", "finality_bound_ms = 1000"));
    ClusterFormatter.formatCluster(ClusterFile.read(file));
    var remoteSequencer = new Member(Role.SEQUENCER, 1);
    try (var venue = new GatewayCluster(LocalCluster.start(file, directory));
        var client = venue.createClient(1).logOn("")) {
      venue.cluster.kill(remoteSequencer);
      sendUntilAccepted(client, "a");
      client.logOut();
      venue.cluster.kill(GATEWAY);
      moveLeadWithoutReplica1(venue);
      venue.runCommand("firm", "cancel-all", "--firm", client.firm);

      // Without this file, the reports that are due at the start need PossResend.
      Files.delete(venue.config.countersDirectory().resolve("gateway0.commit-marker"));
      venue.restartGateway();

      client.logOn("").exchange("35=H 11=a 54=2", "150=4 11=a 97=Y", "150=I 39=4");
    }
  }

  /** Kills sequencer 0, and starts sequencer 1 with an unreachable port for replica 1. */
  private static void moveLeadWithoutReplica1(GatewayCluster venue) throws IOException {
    Path file = venue.cluster.getConfigFile();
    venue.cluster.kill(new Member(Role.SEQUENCER, 0));
    String portLine = "\nport = " + venue.config.replicas().get(1).port() + "\n";
    Files.writeString(file, Files.readString(file).replace(portLine, "\nport = 1\n"));
    venue.cluster.restart(new Member(Role.SEQUENCER, 1));
    waitUntil(() -> venue.cluster.findActiveSequencer().equals(OptionalInt.of(1)));
  }

  /** Each report until then must be about this order. */
  private static void sendUntilAccepted(FixClient client, String clOrdId) {
    waitUntil(
        () -> {
          client.send(ORDER + "11=" + clOrdId);
          return getValue(client.expect("11=" + clOrdId), 150).equals("0");
        });
  }

  private static void deleteStore(GatewayCluster venue) throws IOException {
    Path gatewayDirectory = venue.config.gateways().getFirst().directory();
    IoUtil.delete(gatewayDirectory.resolve("store").toFile(), false);
    Files.delete(gatewayDirectory.resolve("commit-marker"));
    Files.delete(venue.config.countersDirectory().resolve("gateway0.commit-marker"));
  }

  private static void restartGateway(GatewayCluster venue, String clusterText) throws Exception {
    venue.cluster.kill(GATEWAY);
    Files.writeString(venue.cluster.getConfigFile(), clusterText);
    venue.restartGateway();
  }
}

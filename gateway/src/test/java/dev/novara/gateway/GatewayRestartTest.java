package dev.novara.gateway;

import static dev.novara.gateway.FixMessages.getValue;
import static dev.novara.gateway.GatewayCluster.GATEWAY;
import static dev.novara.gateway.GatewayCluster.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;

import dev.novara.cli.CommandResult;
import dev.novara.client.LaneClient;
import dev.novara.client.LaneClientOptions;
import dev.novara.client.LaneListener;
import dev.novara.client.OrderRequest;
import dev.novara.client.RequestType;
import dev.novara.client.Response;
import dev.novara.client.ResumePoint;
import dev.novara.client.Side;
import dev.novara.cluster.config.ClusterFile;
import dev.novara.cluster.config.Member;
import dev.novara.cluster.config.Members;
import dev.novara.cluster.config.Role;
import dev.novara.cluster.launch.ClusterFormatter;
import dev.novara.cluster.launch.CpuLayout;
import dev.novara.cluster.launch.LocalCluster;
import dev.novara.cluster.launch.LocalClusterOptions;
import dev.novara.gateway.lane.LaneAgent;
import dev.novara.gateway.lane.LaneLink;
import dev.novara.gateway.orders.Command;
import dev.novara.gateway.orders.CommandHandler;
import dev.novara.gateway.orders.DisconnectState.Change;
import dev.novara.gateway.orders.DisconnectState.Mode;
import dev.novara.gateway.orders.Order;
import dev.novara.gateway.orders.OrderTable;
import dev.novara.gateway.orders.PendingRequests;
import dev.novara.gateway.orders.Reports;
import dev.novara.gateway.orders.UpgradedOrders;
import dev.novara.gateway.store.Store;
import dev.novara.gateway.store.Store.Table;
import dev.novara.platform.process.Counters;
import dev.novara.protocol.ClusterConfig;
import dev.novara.protocol.ExpectedToFail;
import dev.novara.protocol.VenueSettings;
import dev.novara.protocol.lane.EventFiles;
import dev.novara.protocol.lane.SessionRecord;
import dev.novara.protocol.net.KeyDirectory;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.OptionalInt;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.agrona.CloseHelper;
import org.agrona.IoUtil;
import org.agrona.concurrent.CachedNanoClock;
import org.agrona.concurrent.HighResolutionClock;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A gateway that starts with an upgraded store, with an old one, or away from the leader. */
final class GatewayRestartTest {
  private static final LaneListener IDLE_LISTENER =
      new LaneListener() {
        @Override
        public void onResponse(Response response) {}

        @Override
        public void onEventGap(long firstStep, long lastStep) {}
      };

  @TempDir private Path directory;

  @Test
  void upgradedOrdersExpireAtACloseWithoutTheGateway() throws Exception {
    int orderCount = UpgradedOrders.CANCEL_WINDOW_SIZE + 10;
    try (var venue = new GatewayCluster();
        var client = venue.createClient().logOn("")) {
      for (int index = 0; index <= orderCount; index++) {
        client.exchange("35=D 54=2 44=100 38=1 59=1 11=" + index, "150=0");
      }
      venue.cluster.kill(GATEWAY);
      eraseTimeInForce(venue.config, client.firm);
      venue.restartGateway();
      client.logOn("").exchange("35=G 11=kept 41=0 54=2 44=101 38=1 59=1", "150=5");
      // The flags beyond the first window follow earlier results, and so precede the second order.
      client.exchange("35=D 11=ioc 54=1 44=1 38=1 59=3", "150=0", "150=4");
      client.exchange("35=D 11=new 54=2 44=102 38=1 59=1", "150=0");
      venue.runCommand("halt");
      venue.runCommand("resume");
      client.exchange("35=H 11=1 54=2", "150=I 39=0");

      venue.cluster.kill(GATEWAY);
      venue.runCommand("close");
      waitUntil(() -> venue.countRestingOrders(client.firm) == 2);
      venue.restartGateway();
      client.logOn("");
      for (int index = 0; index < orderCount; index++) {
        client.expect("150=C 39=C 151=0 58=end_of_day");
      }
      client.exchange("35=H 11=kept 54=2", "150=I 39=0");
    }
  }

  @Test
  void upgradedOrdersExpireAtAFirstStartThatFollowsTheClose() throws Exception {
    int orderCount = UpgradedOrders.CANCEL_WINDOW_SIZE + 10;
    try (var venue = new GatewayCluster();
        var client = venue.createClient().logOn("")) {
      closeBeforeUpgrade(venue, client, orderCount);
      venue.restartGateway();
      client.logOn("");
      for (int index = 0; index < orderCount; index++) {
        client.expect("150=C 39=C 151=0 58=end_of_day");
      }
      waitUntil(() -> venue.countRestingOrders(client.firm) == 0);
    }
  }

  @Test
  @ExpectedToFail(
      value = "only the upgraded gateway knows that it is a day order",
      failure = "resting orders")
  void anUpgradedOrderDoesNotOutliveACloseAndAResumeBeforeTheFirstStart() throws Exception {
    try (var venue = new GatewayCluster();
        var client = venue.createClient().logOn("")) {
      closeBeforeUpgrade(venue, client, 1);
      venue.runCommand("resume");
      assertThat(venue.countRestingOrders(client.firm)).as("resting orders").isZero();
    }
  }

  @Test
  @ExpectedToFail(
      value = "no marker is logged while this host does not lead",
      failure = "97=Y.* 150=F.* expected: .I.")
  void anOldCopyRepeatsNoFillThatWasReportedWithoutASequencer() throws Exception {
    try (var venue = new GatewayCluster();
        var client = venue.createClient().logOn("")) {
      Path gatewayDirectory = venue.config.gateways().getFirst().directory();
      client.exchange("35=D 11=a 54=2 44=100 38=5", "150=0");
      client.logOut();
      venue.cluster.kill(GATEWAY);
      copyDirectory(gatewayDirectory, directory.resolve("copy"));
      venue.runCommand("order", "--side=buy", "--price=100", "--quantity=5");
      waitUntil(() -> venue.countRestingOrders(client.firm) == 0);
      venue.cluster.stopSequencers();
      venue.restartGateway();
      client.logOn("").expect("150=F");
      client.logOut();
      venue.cluster.kill(GATEWAY);

      IoUtil.delete(gatewayDirectory.toFile(), false);
      copyDirectory(directory.resolve("copy"), gatewayDirectory);
      Files.delete(venue.config.countersDirectory().resolve("gateway0.commit-marker"));
      venue.restartGateway();
      client.logOn(" 141=Y").exchange("35=H 11=a 54=2", "150=I");
    }
  }

  private void closeBeforeUpgrade(GatewayCluster venue, FixClient client, int orderCount)
      throws Exception {
    for (int index = 0; index < orderCount; index++) {
      client.exchange("35=D 54=2 44=100 38=1 59=1 11=" + index, "150=0");
    }
    venue.cluster.kill(GATEWAY);
    eraseTimeInForce(venue.config, client.firm);
    venue.runCommand("close");
  }

  @Test
  void theLogExposesAnOldCopyOfTheWholeDirectory() throws Exception {
    try (var venue = new GatewayCluster();
        var client = venue.createClient().logOn("")) {
      Path gatewayDirectory = venue.config.gateways().getFirst().directory();
      client.exchange("35=D 11=a 54=2 44=100 38=5", "150=0");
      venue.cluster.kill(GATEWAY);
      copyDirectory(gatewayDirectory, directory.resolve("copy"));
      venue.runCommand("order", "--side=buy", "--price=100", "--quantity=1");
      venue.restartGateway();
      client.logOn("").expect("150=F 11=a");
      client.exchange("35=D 11=b 54=2 44=100 38=5", "150=0");

      venue.cluster.kill(GATEWAY);
      IoUtil.delete(gatewayDirectory.toFile(), false);
      copyDirectory(directory.resolve("copy"), gatewayDirectory);
      Files.delete(venue.config.countersDirectory().resolve("gateway0.commit-marker"));
      // The first refusal must not bring the copy up to date.
      for (int attempt = 0; attempt < 2; attempt++) {
        venue.cluster.restart(GATEWAY);
        waitUntil(() -> !venue.cluster.getProcess(GATEWAY).isAlive());
        assertThat(venue.cluster.getProcess(GATEWAY).describeExit()).contains("is an old copy");
      }

      IoUtil.delete(gatewayDirectory.resolve("store").toFile(), false);
      Files.delete(gatewayDirectory.resolve("commit-marker"));
      Files.delete(venue.config.countersDirectory().resolve("gateway0.commit-marker"));
      venue.restartGateway();
      client.logOn(" 141=Y").exchange("35=D 11=c 54=2 44=100 38=5", "150=0");
      client.exchange("35=D 11=a 54=2 44=100 38=5 97=Y", "35=j 58=forgotten_cl_ord_id");
    }
  }

  @Test
  void servesFirmsWhileAnotherHostLeadsAndThenGetsTheLead() throws Exception {
    var isSending = new AtomicBoolean(true);
    try (var venue = startTwoHosts();
        var client = venue.createClient().logOn("");
        var executor = Executors.newSingleThreadExecutor()) {
      try {
        sendUntilAccepted(client, "35=D 11=a 54=2 44=100 38=5");
        venue.cluster.kill(GATEWAY);
        var unused = executor.submit(() -> buyUntilStopped(venue.config, isSending));
        waitUntil(() -> venue.countRestingOrders(client.firm) == 0);
        venue.restartGateway();

        client.logOn("").expect("150=F 11=a 39=2");
        client.exchange("35=D 11=b 54=2 44=200 38=5", "150=8 58=busy");
        assertThat(venue.cluster.findActiveSequencer()).isEqualTo(OptionalInt.of(1));
      } finally {
        isSending.set(false);
      }
      sendUntilAccepted(client, "35=D 11=b 54=2 44=200 38=5");
    }
  }

  @Test
  void aReturnOfTheLeadNeedsNoStepThatWasAlreadyReported() throws Exception {
    try (var venue = startTwoHosts();
        var client = venue.createClient().logOn("")) {
      sendUntilAccepted(client, "35=D 11=a 54=2 44=100 38=5");
      client.logOut();
      venue.cluster.kill(GATEWAY);
      venue.cluster.kill(new Member(Role.SEQUENCER, 0));
      venue.runCommand("resume");
      venue.restartGateway();
      client.logOn("");
      venue.runCommand("close");
      client.expect("150=C 11=a");
      venue.pruneWithoutArchive();

      returnLead(venue);

      sendUntilAccepted(client, "35=D 11=b 54=2 44=100 38=5");
    }
  }

  @Test
  void theLogExposesACopyThatLacksOnlyAFill() throws Exception {
    try (var venue = new GatewayCluster();
        var client = venue.createClient().logOn("")) {
      Path gatewayDirectory = venue.config.gateways().getFirst().directory();
      long orderMillis = System.currentTimeMillis();
      client.exchange("35=D 11=a 54=2 44=100 38=5", "150=0");
      waitForMarker(venue, orderMillis);
      venue.cluster.pause(GATEWAY);
      copyDirectory(gatewayDirectory, directory.resolve("copy"));
      venue.cluster.resume(GATEWAY);
      long copyMillis = System.currentTimeMillis();
      venue.runCommand("order", "--side=buy", "--price=100", "--quantity=1");
      client.expect("150=F");
      waitForMarker(venue, copyMillis);
      venue.cluster.kill(GATEWAY);

      IoUtil.delete(gatewayDirectory.toFile(), false);
      copyDirectory(directory.resolve("copy"), gatewayDirectory);
      Files.delete(venue.config.countersDirectory().resolve("gateway0.commit-marker"));
      venue.cluster.restart(GATEWAY);
      waitUntil(() -> !venue.cluster.getProcess(GATEWAY).isAlive());
      assertThat(venue.cluster.getProcess(GATEWAY).describeExit()).contains("is an old copy");
    }
  }

  @Test
  void theLogExposesACopyFromBeforeTheFirstLogonOfOneLane() throws Exception {
    try (var venue = new GatewayCluster();
        var client = venue.createClient(2)) {
      venue.createClient(1).logOn("").logOut();
      copyGatewayDirectory(venue);
      long copyMillis = System.currentTimeMillis();
      client.logOn("").exchange("35=D 11=a 54=2 44=100 38=5", "150=0");
      waitForMarker(venue, copyMillis);

      restoreGatewayDirectory(venue);
      venue.cluster.restart(GATEWAY);

      waitUntil(() -> !venue.cluster.getProcess(GATEWAY).isAlive());
      assertThat(venue.cluster.getProcess(GATEWAY).describeExit()).contains("is an old copy");
    }
  }

  @Test
  void theLogExposesACopyFromBeforeAnyLogon() throws Exception {
    try (var venue = new GatewayCluster();
        var client = venue.createClient()) {
      Path gatewayDirectory = venue.config.gateways().getFirst().directory();
      enterFirstOrderAfterCopy(venue, client);
      copyDirectory(gatewayDirectory, directory.resolve("latest"));

      restoreGatewayDirectory(venue);
      // The first refusal must not bring the copy up to date.
      for (int attempt = 0; attempt < 2; attempt++) {
        venue.cluster.restart(GATEWAY);
        waitUntil(() -> !venue.cluster.getProcess(GATEWAY).isAlive());
        assertThat(venue.cluster.getProcess(GATEWAY).describeExit()).contains("is an old copy");
      }

      IoUtil.delete(gatewayDirectory.toFile(), false);
      copyDirectory(directory.resolve("latest"), gatewayDirectory);
      venue.restartGateway();
      client.logOn("").exchange("35=H 11=a 54=2", "150=I 39=0");
    }
  }

  @Test
  @ExpectedToFail(
      value = "without the markers, the copy equals a latest store that has had no Logon",
      failure = "cannot check lane . for the markers.* to contain: .*old copy")
  void aCopyFromBeforeAnyLogonIsRefusedWithoutAnArchive() throws Exception {
    try (var venue = new GatewayCluster();
        var client = venue.createClient()) {
      enterFirstOrderAfterCopy(venue, client);
      venue.runCommand("halt");
      venue.pruneWithoutArchive();

      restoreGatewayDirectory(venue);
      venue.cluster.restart(GATEWAY);

      var process = venue.cluster.getProcess(GATEWAY);
      waitUntil(() -> !process.isAlive() || venue.readGatewayLog().contains("cannot check lane 1"));
      assertThat(venue.readGatewayLog()).contains("is an old copy");
    }
  }

  /** Kills the gateway after the order's marker. */
  private void enterFirstOrderAfterCopy(GatewayCluster venue, FixClient client) throws Exception {
    waitUntil(venue::hasGatewayCommit);
    copyGatewayDirectory(venue);
    long copyMillis = System.currentTimeMillis();
    client.logOn("").exchange("35=D 11=a 54=2 44=100 38=5", "150=0");
    waitForMarker(venue, copyMillis);
    venue.cluster.kill(GATEWAY);
  }

  /** The missing key delays the lane that exposes the copy, as a slow replica does. */
  @Test
  void aRefusedOldCopyDoesNotBlockTheLatestStore() throws Exception {
    try (var venue = new GatewayCluster();
        var client = venue.createClient(1).logOn("");
        var idleClient = venue.createClient(2).logOn("")) {
      Path gatewayDirectory = venue.config.gateways().getFirst().directory();
      // Lane 2 must log no marker after the copy. After a restart, an idle lane logs exactly one.
      venue.cluster.kill(GATEWAY);
      long restartMillis = System.currentTimeMillis();
      venue.restartGateway();
      waitForMarker(venue, 2, restartMillis);
      client.logOn("");
      copyGatewayDirectory(venue);
      long copyMillis = System.currentTimeMillis();
      client.exchange("35=D 11=a 54=2 44=100 38=5", "150=0");
      waitForMarker(venue, copyMillis);
      venue.cluster.kill(GATEWAY);
      copyDirectory(gatewayDirectory, directory.resolve("latest"));

      restoreGatewayDirectory(venue);
      Path keyFile = venue.config.keyDirectory().resolve("lane1.key");
      Path movedFile = Files.move(keyFile, keyFile.resolveSibling("moved"));
      for (int attempt = 0; attempt < 2; attempt++) {
        venue.cluster.kill(GATEWAY);
        venue.restartGateway();
        sendUntilAccepted(idleClient.logOn(" 141=Y"), "35=D 54=2 44=100 38=5 11=" + attempt);
        // The copy gets more commits than the latest store has.
        for (int index = 0; index < 50; index++) {
          idleClient.exchange("35=H 11=unknown 54=2", "150=I");
        }
        idleClient.logOut();
      }
      Files.move(movedFile, keyFile);
      waitUntil(() -> !venue.cluster.getProcess(GATEWAY).isAlive());
      assertThat(venue.cluster.getProcess(GATEWAY).describeExit()).contains("is an old copy");

      IoUtil.delete(gatewayDirectory.toFile(), false);
      copyDirectory(directory.resolve("latest"), gatewayDirectory);
      long startMillis = System.currentTimeMillis();
      venue.restartGateway();
      idleClient.logOn(" 141=Y");
      client.logOn("").exchange("35=H 11=a 54=2", "150=I 39=0");
      waitForMarker(venue, startMillis);
    }
  }

  @Test
  void aRefusedCopyFromBeforeAnyLogonDoesNotBlockTheLatestStore() throws Exception {
    try (var venue = new GatewayCluster();
        var client = venue.createClient(1);
        var otherClient = venue.createClient(2)) {
      enterFirstOrderAfterCopy(venue, client);
      runOldCopyAndRestoreLatest(venue, otherClient);

      venue.restartGateway();
      otherClient.logOn(" 141=Y");
      client.logOn("").exchange("35=H 11=a 54=2", "150=I 39=0");
    }
  }

  @Test
  void aRefusedCopyDoesNotBlockALatestStoreWithAnUnmarkedLane() throws Exception {
    try (var venue = new GatewayCluster();
        var client = venue.createClient(1)) {
      enterFirstOrderAfterCopy(venue, client);
      assertStoreWithUnmarkedLaneIsAccepted(venue);
    }
  }

  @Test
  @ExpectedToFail(
      value = "during a search, the copy and the latest store log markers with equal times",
      failure = "the latest store is accepted")
  void aRefusedCopyDoesNotBlockALatestStoreWithAPendingSearch() throws Exception {
    var options =
        new LocalClusterOptions(new VenueSettings(4, 4, 1000), CpuLayout.createSleeping())
            .setGatewayLanes(List.of(1, 2, 3));
    try (var venue = new GatewayCluster(LocalCluster.start(options))) {
      enterFirstOrderDuringSearch(venue, 3);
      assertStoreWithUnmarkedLaneIsAccepted(venue);
    }
  }

  @Test
  void aMarkerFromDuringASearchExposesACopyFromDuringThatSearch() throws Exception {
    try (var venue = new GatewayCluster()) {
      enterFirstOrderDuringSearch(venue, 2);

      restoreGatewayDirectory(venue);
      venue.cluster.restart(GATEWAY);

      assertOldCopyIsRefused(venue);
    }
  }

  /** Reboots without the key of {@code searchedLane}, copies the store, and then uses lane 1. */
  private void enterFirstOrderDuringSearch(GatewayCluster venue, int searchedLane)
      throws Exception {
    waitUntil(venue::hasGatewayCommit);
    venue.cluster.kill(GATEWAY);
    Files.delete(venue.config.countersDirectory().resolve("gateway0.commit-marker"));
    Files.delete(venue.config.keyDirectory().resolve("lane" + searchedLane + ".key"));
    venue.restartGateway();
    copyGatewayDirectory(venue);
    try (var client = venue.createClient(1).logOn("")) {
      client.exchange("35=D 11=a 54=2 44=100 38=5", "150=0");
      waitForMarker(venue, 0);
      venue.cluster.kill(GATEWAY);
    }
  }

  /** The latest store holds lane 2 without a sequencer, and then the copy logs markers on it. */
  private void assertStoreWithUnmarkedLaneIsAccepted(GatewayCluster venue) throws Exception {
    try (var otherClient = venue.createClient(2)) {
      venue.cluster.kill(new Member(Role.SEQUENCER, 1));
      venue.cluster.kill(new Member(Role.SEQUENCER, 0));
      venue.restartGateway();
      otherClient.logOn("");
      venue.cluster.kill(GATEWAY);
      returnLead(venue);
      runOldCopyAndRestoreLatest(venue, otherClient);

      long startMillis = System.currentTimeMillis();
      venue.cluster.restart(GATEWAY);

      var process = venue.cluster.getProcess(GATEWAY);
      waitUntil(() -> !process.isAlive() || hasMarker(venue, 2, startMillis));
      assertThat(process.isAlive()).as("the latest store is accepted").isTrue();
    }
  }

  /** The copy serves {@code otherClient} on lane 2 before the search of lane 1 exposes it. */
  private void runOldCopyAndRestoreLatest(GatewayCluster venue, FixClient otherClient)
      throws Exception {
    Path gatewayDirectory = venue.config.gateways().getFirst().directory();
    copyDirectory(gatewayDirectory, directory.resolve("latest"));

    restoreGatewayDirectory(venue);
    Path keyFile = venue.config.keyDirectory().resolve("lane1.key");
    Path movedFile = Files.move(keyFile, keyFile.resolveSibling("moved"));
    venue.restartGateway();
    sendUntilAccepted(otherClient.logOn(""), "35=D 11=b 54=2 44=100 38=5");
    // The copy gets more commits than the latest store has.
    for (int index = 0; index < 50; index++) {
      otherClient.exchange("35=H 11=unknown 54=2", "150=I");
    }
    waitForMarker(venue, 2, 0);
    Files.move(movedFile, keyFile);
    assertOldCopyIsRefused(venue);

    IoUtil.delete(gatewayDirectory.toFile(), false);
    copyDirectory(directory.resolve("latest"), gatewayDirectory);
  }

  @Test
  void aMarkerThatFollowsDeletedStepsExposesACopyFromBeforeAnyLogon() throws Exception {
    try (var venue = new GatewayCluster();
        var client = venue.createClient(1)) {
      waitUntil(venue::hasGatewayCommit);
      copyGatewayDirectory(venue);
      venue.runCommand("halt");
      venue.pruneWithoutArchive();
      sendUntilAccepted(client.logOn(""), "35=D 11=a 54=2 44=100 38=5");
      venue.waitForMarkerOfLastOrder();

      restoreGatewayDirectory(venue);
      venue.cluster.restart(GATEWAY);

      assertOldCopyIsRefused(venue);
    }
  }

  @Test
  void searchForMarkersWaitsForAnUnavailableArchive() throws Exception {
    try (var venue = new GatewayCluster();
        var client = venue.createClient()) {
      enterFirstOrderAfterCopy(venue, client);
      venue.runCommand("halt");
      venue.pruneAndChangeArchives(
          archive -> {
            Files.move(
                archive,
                archive.getParent().resolveSibling(archive.getParent().getFileName() + "-volume"));
            Files.createSymbolicLink(archive, archive.getParent().resolveSibling("mount"));
          });
      restoreGatewayDirectory(venue);
      venue.cluster.restart(GATEWAY);
      waitUntil(() -> venue.readGatewayLog().contains("lane 1 waits for an archive"));

      Path replica = venue.config.replicas().getFirst().directory();
      Files.move(
          replica.resolveSibling(replica.getFileName() + "-volume"),
          replica.resolveSibling("mount"));

      assertOldCopyIsRefused(venue);
    }
  }

  @Test
  void theLogExposesAnUnusedCopyFromBeforeALaneWasAdded() throws Exception {
    var options = GatewayCluster.createOptions().setGatewayLanes(List.of(2));
    try (var venue = new GatewayCluster(LocalCluster.start(options))) {
      assertCopyWithoutLane1IsRefused(venue, Files.readString(venue.cluster.getConfigFile()));
    }
  }

  @Test
  @ExpectedToFail(
      value = "a marker names no store, so those of the lane's former gateway are equal",
      failure = "to contain: .is an old copy")
  void theLogExposesAnUnusedCopyFromBeforeALaneWasMoved() throws Exception {
    var options = GatewayCluster.createOptions().setGatewayLanes(List.of(2));
    try (var venue = new GatewayCluster(LocalCluster.start(options))) {
      ClusterConfig.Gateway gateway = venue.config.gateways().getFirst();
      String text = Files.readString(venue.cluster.getConfigFile());
      venue.cluster.kill(GATEWAY);
      IoUtil.delete(gateway.directory().toFile(), false);
      venue.addGatewayTable(1);
      venue.restartGateway();

      assertCopyWithoutLane1IsRefused(venue, text);
    }
  }

  /**
   * Copies the store, adds lane 1 to {@code clusterText}, uses that lane, and restores the copy.
   */
  private void assertCopyWithoutLane1IsRefused(GatewayCluster venue, String clusterText)
      throws Exception {
    waitUntil(venue::hasGatewayCommit);
    copyGatewayDirectory(venue);
    venue.cluster.kill(GATEWAY);
    Files.writeString(
        venue.cluster.getConfigFile(), clusterText.replace("lanes = [2]", "lanes = [1, 2]"));
    venue.restartGateway();
    try (var client = venue.createClient(1)) {
      client.logOn("").exchange("35=D 11=a 54=2 44=100 38=5", "150=0");
      waitForMarker(venue, 0);

      restoreGatewayDirectory(venue);
      venue.cluster.restart(GATEWAY);

      var process = venue.cluster.getProcess(GATEWAY);
      waitUntil(() -> !process.isAlive() || catchThrowable(() -> client.logOn(" 141=Y")) == null);
      assertThat(venue.readGatewayLog()).contains("is an old copy");
    }
  }

  /** Release 0.4.0 stored no position for an unheld lane, and 0.3.0 no marker time either. */
  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void theLogExposesAnEarlierReleasesCopyFromBeforeAnyLogon(boolean hasMarkerTime)
      throws Exception {
    try (var venue = new GatewayCluster();
        var client = venue.createClient(1)) {
      enterFirstOrderAfterCopy(venue, client);
      restoreGatewayDirectory(venue);
      try (var store = openStore(venue.config)) {
        for (int lane = 0; lane < venue.config.venue().laneCount(); lane++) {
          store.deleteValue(Table.UNHELD_LANE, lane, 0L);
          if (!hasMarkerTime) {
            store.deleteValue(Table.LOG_MARKER, lane, 0L);
          }
        }
        store.commit(() -> {}).join();
      }

      venue.cluster.restart(GATEWAY);

      assertOldCopyIsRefused(venue);
    }
  }

  private static void assertOldCopyIsRefused(GatewayCluster venue) {
    waitUntil(() -> !venue.cluster.getProcess(GATEWAY).isAlive());
    assertThat(venue.cluster.getProcess(GATEWAY).describeExit()).contains("is an old copy");
  }

  private void copyGatewayDirectory(GatewayCluster venue) throws IOException {
    venue.cluster.pause(GATEWAY);
    copyDirectory(venue.config.gateways().getFirst().directory(), directory.resolve("copy"));
    venue.cluster.resume(GATEWAY);
  }

  /** Kills the gateway, and leaves its files as a reboot and a restore do. */
  private void restoreGatewayDirectory(GatewayCluster venue) throws IOException {
    Path gatewayDirectory = venue.config.gateways().getFirst().directory();
    venue.cluster.kill(GATEWAY);
    IoUtil.delete(gatewayDirectory.toFile(), false);
    copyDirectory(directory.resolve("copy"), gatewayDirectory);
    Files.delete(venue.config.countersDirectory().resolve("gateway0.commit-marker"));
  }

  /** The marker of the first order is too recent for the second to have one at once. */
  @Test
  void aMarkerFollowsTheLastOrder() throws Exception {
    var options =
        new LocalClusterOptions(new VenueSettings(2, 1, 1000), CpuLayout.createSleeping())
            .setGatewayLanes(List.of(1));
    try (var venue = new GatewayCluster(LocalCluster.start(options));
        var client = venue.createClient(1)) {
      venue.runCommand("firm", "add", "--firm", client.firm);
      Files.writeString(client.getPasswordFile(), "secret");
      client.logOn("");
      client.exchange("35=D 11=a 54=2 44=100 38=5", "150=0");
      long orderMillis = System.currentTimeMillis();
      client.exchange("35=D 11=b 54=2 44=100 38=5", "150=0");
      waitForMarker(venue, orderMillis);
    }
  }

  @Test
  void answersAndReportsWithoutASequencerOnItsHost() throws Exception {
    try (var venue = startTwoHosts();
        var client = venue.createClient().logOn("")) {
      sendUntilAccepted(client, "35=D 11=a 54=2 44=100 38=5");
      venue.cluster.kill(GATEWAY);
      venue.cluster.kill(new Member(Role.SEQUENCER, 0));
      venue.cluster.kill(new Member(Role.GUARD, 0));
      IoUtil.delete(venue.config.gateways().getFirst().laneDirectory().toFile(), false);
      storePendingOrder(venue.config, client.firm);
      waitUntil(() -> venue.cluster.findActiveSequencer().equals(OptionalInt.of(1)));
      venue.restartGateway();

      client.logOn("").expect("150=8 11=pending 58=busy");
      venue.runCommand("firm", "cancel-all", "--firm", client.firm);
      client.expect("150=4 11=a");
      client.logOut();
      client.connect().exchangeRaw(client.getLogonFields() + " 34=1 141=Y 7001=Y", "35=5");
    }
  }

  /** A wait of 1 s for each lane's registrations would exceed the 30 s that a Logon may take. */
  @Test
  void aRestartAwayFromTheLeaderWaitsForNoRegistration() throws Exception {
    int laneCount = 36;
    var options =
        new LocalClusterOptions(
                new VenueSettings(laneCount, laneCount, 1000), CpuLayout.createSleeping())
            .setGatewayLanes(IntStream.range(0, laneCount).boxed().toList());
    try (var venue = startTwoHosts(options)) {
      for (int firm = 0; firm < laneCount; firm++) {
        venue.createClient(firm).logOn("").logOut();
      }
      venue.cluster.kill(GATEWAY);
      venue.cluster.kill(new Member(Role.SEQUENCER, 0));
      venue.runCommand("resume");

      // With a standby on the gateway's host, its lanes are connected but confirm no registration.
      var isSending = new AtomicBoolean(true);
      try (var executor = Executors.newSingleThreadExecutor();
          var client = venue.createClient(laneCount - 1)) {
        try {
          var unused = executor.submit(() -> buyUntilStopped(venue.config, isSending));
          var standby = new Member(Role.SEQUENCER, 0);
          venue.cluster.restart(standby);
          waitUntilReady(venue, standby);
          venue.restartGateway();
          client.logOn(" 141=Y").exchange("35=H 11=a 54=1", "150=I 58=unknown_order");
        } finally {
          isSending.set(false);
        }
      }
    }
  }

  @Test
  @ExpectedToFail(
      value = "a gateway reaches only a sequencer on its own host",
      failure = "58=busy.* expected: .0.")
  void anOrderIsAcceptedWhileAnotherHostLeads() throws Exception {
    try (var venue = startTwoHosts();
        var client = venue.createClient().logOn("")) {
      venue.cluster.kill(new Member(Role.SEQUENCER, 0));
      waitUntil(() -> venue.cluster.findActiveSequencer().equals(OptionalInt.of(1)));
      client.exchange("35=D 11=a 54=2 44=100 38=5", "150=0");
    }
  }

  @Test
  @ExpectedToFail(
      value = "store version 1 has no TimeInForce",
      failure = "58=end_of_day.* expected: .r.")
  void anUpgradedGoodTillCancelOrderOutlivesAClose() throws Exception {
    try (var venue = new GatewayCluster();
        var client = venue.createClient().logOn("")) {
      closeBeforeUpgrade(venue, client, 1);
      venue.restartGateway();
      client.logOn("").exchange("35=q 11=all 530=7", "35=r 533=1");
    }
  }

  /** The resume point can be behind the firms' reports, as it is while one firm has a backlog. */
  @Test
  void exitsIfTheVenueHasLostAReportedStepAboveTheResumePoint() throws Exception {
    try (var venue = new GatewayCluster();
        var client = venue.createClient().logOn("")) {
      int lane = venue.config.venue().getLane(client.firm);
      client.exchange("35=D 11=a 54=2 44=100 38=5", "150=0");
      Path replicaDirectory = venue.config.replicas().getFirst().directory();
      venue.runCommand("backup", replicaDirectory, "-o", directory.resolve("backup"));
      client.exchange("35=F 11=b 41=a 54=2", "150=4");

      List<Member> members = Members.listAll(venue.config);
      members.forEach(venue.cluster::kill);
      try (var store = openStore(venue.config)) {
        var point = ResumePoint.decode(store.findValue(Table.RESUME_POINT, lane, 0L, byte[].class));
        store.putValue(Table.RESUME_POINT, lane, 0L, point.withStep(1).encode());
        store.commit(() -> {}).join();
      }
      venue
          .config
          .replicas()
          .forEach(replica -> IoUtil.delete(replica.directory().toFile(), false));
      IoUtil.delete(venue.config.gateways().getFirst().laneDirectory().toFile(), false);
      venue.runCommand("restore", directory.resolve("backup"));
      members.forEach(venue.cluster::restart);
      venue.runCommand("resume");
      venue.runCommand("key", "confirm");

      waitUntil(() -> !venue.cluster.getProcess(GATEWAY).isAlive());
      assertThat(venue.cluster.getProcess(GATEWAY).describeExit())
          .contains("the venue has lost the steps after");
    }
  }

  @Test
  void anEndedSessionThatTheVenueHasCanceledRemovesNoLaterOrder() throws Exception {
    try (var venue = new GatewayCluster();
        var client = venue.createClient().logOn(" 7001=Y")) {
      client.exchange("35=D 11=a 54=2 44=100 38=5", "150=0");
      venue.cluster.kill(GATEWAY);
      waitUntil(() -> venue.countRestingOrders(client.firm) == 0);
      venue.runCommand(
          "order", "--firm", client.firm, "--side=sell", "--price=101", "--quantity=1");

      venue.restartGateway();
      client.logOn(" 7001=Y").expect("150=4 11=a 58=cancel_on_disconnect");
      client.exchange("35=D 11=b 54=2 44=100 38=5", "150=0");
      waitUntil(() -> venue.countRestingOrders(client.firm) == 2);

      // The venue's cancel does not stand in for that of the next session.
      client.logOut();
      client.logOn("").expect("150=4 58=cancel_on_disconnect");
      waitUntil(() -> venue.countRestingOrders(client.firm) == 0);
    }
  }

  @Test
  void aSessionThatEndsAfterTheVenuesCancelHasNoSecondOne() throws Exception {
    try (var venue = startTwoHosts();
        var client = venue.createClient().logOn(" 7001=Y")) {
      sendUntilAccepted(client, "35=D 11=a 54=2 44=100 38=5");
      List<Member> members = List.of(new Member(Role.SEQUENCER, 0), new Member(Role.GUARD, 0));
      members.forEach(venue.cluster::kill);
      client.expect("150=4 11=a 58=cancel_on_disconnect");
      client.logOut();
      client.connect().exchangeRaw(client.getLogonFields() + " 34=1 141=Y 7001=Y", "35=5");

      // Neither the ended session nor the refused Logon keeps another program's registration alive.
      var options =
          new LaneClientOptions().setCancelOnDisconnect(Duration.ofSeconds(3), client.firm);
      Path otherLanes = venue.config.sequencers().getLast().laneDirectory();
      try (var laneClient = LaneClient.open(otherLanes, client.firm, IDLE_LISTENER, options)) {
        waitUntil(
            () -> laneClient.poll() >= 0 && !laneClient.isCancelOnDisconnectPending(client.firm));
      }
      waitUntil(
          () ->
              venue
                      .runCommand("tail", "--from", 1)
                      .lines()
                      .filter(line -> line.contains(",disconnect_cancel,"))
                      .count()
                  == 2);

      members.forEach(venue.cluster::restart);
      sendUntilAccepted(client.logOn(" 141=Y"), "35=D 11=b 54=2 44=100 38=5");
      assertThat(venue.runCommand("tail", "--from", 1)).doesNotContain(",mass_cancel,");
    }
  }

  /** No other program follows, whose registration would also make the gateway drop its cancel. */
  @Test
  void aVenueCancelDuringTheSessionAloneDropsTheGatewaysCancel() throws Exception {
    try (var venue = startTwoHosts();
        var client = venue.createClient().logOn(" 7001=Y")) {
      logOutAfterVenueCancel(venue, client);

      venue.cluster.restart(new Member(Role.GUARD, 0));
      returnLead(venue);

      sendUntilAccepted(client.logOn(" 141=Y"), "35=D 11=b 54=2 44=100 38=5");
      assertThat(countLoggedSteps(venue, "mass_cancel")).isZero();
    }
  }

  /** The guard reports each firm that the gateway names as polling. */
  @Test
  void anEndedSessionKeepsNoLaterRegistrationAlive() throws Exception {
    try (var venue = startTwoHosts();
        var client = venue.createClient().logOn(" 7001=Y")) {
      logOutAfterVenueCancel(venue, client);
      var guard = new Member(Role.GUARD, 0);
      venue.cluster.restart(guard);
      waitUntilReady(venue, guard);

      var options =
          new LaneClientOptions().setCancelOnDisconnect(Duration.ofSeconds(3), client.firm);
      Path otherLanes = venue.config.sequencers().getLast().laneDirectory();
      try (var laneClient = LaneClient.open(otherLanes, client.firm, IDLE_LISTENER, options)) {
        waitUntil(
            () -> laneClient.poll() >= 0 && !laneClient.isCancelOnDisconnectPending(client.firm));
      }

      waitUntil(() -> countLoggedSteps(venue, "disconnect_cancel") == 2);
    }
  }

  private static void logOutAfterVenueCancel(GatewayCluster venue, FixClient client)
      throws Exception {
    sendUntilAccepted(client, "35=D 11=a 54=2 44=100 38=5");
    List.of(new Member(Role.SEQUENCER, 0), new Member(Role.GUARD, 0)).forEach(venue.cluster::kill);
    client.expect("150=4 11=a 58=cancel_on_disconnect");
    client.logOut();
  }

  private static void waitUntilReady(GatewayCluster venue, Member member) {
    waitUntil(
        () ->
            venue
                .cluster
                .readCounters(member)
                .map(counters -> counters.getValue(Counters.READY) == 1)
                .orElse(false));
  }

  /** A lane whose tail word moves counts as a sender, and can take the lead from a real one. */
  @Test
  void aRestartAwayFromTheLeaderSendsNothingForASessionThatTheVenueHasCanceled() throws Exception {
    try (var venue = startTwoHosts();
        var client = venue.createClient(1).logOn(" 7001=Y")) {
      loseGatewayAndSequencer(venue, client);
      Path laneFile = venue.config.gateways().getFirst().laneDirectory().resolve("lane-1.requests");
      long tailWord = readTailWord(laneFile);

      venue.restartGateway();

      client.logOn("").expect("150=4 11=a 58=cancel_on_disconnect");
      client.exchange("35=H 11=a 54=2", "150=I");
      client.logOut();
      assertThat(readTailWord(laneFile)).isEqualTo(tailWord);
    }
  }

  @Test
  void aStartOnTheLeadingHostKeepsAnotherProgramsRegistration() throws Exception {
    try (var venue = startTwoHosts();
        var client = venue.createClient(1).logOn(" 7001=Y")) {
      loseGatewayAndSequencer(venue, client);
      takeOverFirm(venue, client.firm);
      returnLead(venue);
      long changeCount = countLoggedSteps(venue, "set_cancel_on_disconnect");

      venue.restartGateway();

      // The gateway sends no order of the firm before its change of the registration is final.
      client.logOn("").expect("150=4 11=a 58=cancel_on_disconnect");
      sendUntilAccepted(client, "35=D 11=b 54=2 44=100 38=5");
      waitUntil(() -> venue.countRestingOrders(client.firm) == 2);
      assertThat(countLoggedSteps(venue, "set_cancel_on_disconnect")).isEqualTo(changeCount);
    }
  }

  /** The program polls no more, but a start of the gateway can take longer than its timeout. */
  @Test
  void aStartKeepsALocalProgramsRegistrationOfThreeSeconds() throws Exception {
    try (var venue = new GatewayCluster();
        var client = venue.createClient(1).logOn(" 7001=Y")) {
      client.exchange("35=D 11=a 54=2 44=100 38=5", "150=0");
      venue.cluster.kill(GATEWAY);
      waitUntil(() -> countLoggedSteps(venue, "disconnect_cancel") == 1);
      var options =
          new LaneClientOptions().setCancelOnDisconnect(Duration.ofSeconds(3), client.firm);
      Path laneDirectory = venue.config.gateways().getFirst().laneDirectory();
      try (var laneClient = LaneClient.open(laneDirectory, 1, IDLE_LISTENER, options)) {
        waitUntil(
            () -> laneClient.poll() >= 0 && !laneClient.isCancelOnDisconnectPending(client.firm));
      }

      // A sequencer does not count its own pause towards the timeout.
      List<Member> sequencers = Members.listByRole(venue.config, Role.SEQUENCER);
      sequencers.forEach(venue.cluster::pause);
      venue.restartGateway();
      client.logOn("");
      sequencers.forEach(venue.cluster::resume);

      waitUntil(() -> countLoggedSteps(venue, "disconnect_cancel") == 2);
    }
  }

  @Test
  void aLogonThatEndsTheSessionsRegistrationKeepsAnotherPrograms() throws Exception {
    try (var venue = startTwoHosts();
        var client = venue.createClient(1).logOn(" 7001=Y")) {
      venue.cluster.kill(new Member(Role.SEQUENCER, 0));
      takeOverFirm(venue, client.firm);
      long changeCount = countLoggedSteps(venue, "set_cancel_on_disconnect");

      client.exchangeRaw(client.getLogonFields() + " 34=1 141=Y");
      // Each stall of the gateway without a sequencer causes a TestRequest.
      String type = "1";
      while (type.equals("1")) {
        type = getValue(client.readMessage(), 35);
      }
      assertThat(type).isEqualTo("A");
      returnLead(venue);

      CloseHelper.close(client);
      waitUntil(() -> venue.readGatewayCounter("fix_sessions") == 0);
      sendUntilAccepted(client.logOn(" 141=Y"), "35=D 11=b 54=2 44=100 38=5");
      assertThat(countLoggedSteps(venue, "set_cancel_on_disconnect")).isEqualTo(changeCount);
      assertThat(countLoggedSteps(venue, "mass_cancel")).isZero();
    }
  }

  @Test
  void aRestartDoesNotReviveTheCancelOfAFirmThatWasTakenOver() throws Exception {
    try (var venue = startTwoHosts();
        var client = venue.createClient(1).logOn(" 7001=Y")) {
      sendUntilAccepted(client, "35=D 11=a 54=2 44=100 38=5");
      venue.cluster.kill(new Member(Role.SEQUENCER, 0));
      takeOverFirm(venue, client.firm);
      long changeCount = countLoggedSteps(venue, "set_cancel_on_disconnect");
      // This report shows that the gateway has stored its position after the takeover.
      venue.runCommand("firm", "cancel-all", "--firm", client.firm);
      client.expect("150=4");
      client.expect("150=4 58=canceled_by_operator");

      venue.cluster.kill(GATEWAY);
      venue.restartGateway();
      returnLead(venue);

      client.logOn("");
      sendUntilAccepted(client, "35=D 11=b 54=2 44=100 38=5");
      assertThat(countLoggedSteps(venue, "mass_cancel")).isZero();
      assertThat(countLoggedSteps(venue, "set_cancel_on_disconnect")).isEqualTo(changeCount);
    }
  }

  @Test
  void aReturnOfTheLeadKeepsTheOrdersOfAProgramThatTookTheFirmOver() throws Exception {
    try (var venue = startTwoHosts();
        var client = venue.createClient(1).logOn(" 7001=Y")) {
      sendUntilAccepted(client, "35=D 11=a 54=2 44=100 38=5");
      venue.cluster.kill(new Member(Role.SEQUENCER, 0));
      takeOverFirm(venue, client.firm);
      long changeCount = countLoggedSteps(venue, "set_cancel_on_disconnect");
      CloseHelper.close(client);
      waitUntil(() -> venue.readGatewayCounter("fix_sessions") == 0);

      returnLead(venue);

      sendUntilAccepted(client.logOn(""), "35=D 11=b 54=2 44=100 38=5");
      assertThat(countLoggedSteps(venue, "mass_cancel")).isZero();
      assertThat(countLoggedSteps(venue, "set_cancel_on_disconnect")).isEqualTo(changeCount);
    }
  }

  /** The test polls the link in place of the lane thread, and omits the polls during the stall. */
  @Test
  void aSessionsCancelWaitsForTheFeedAfterAStall() throws Exception {
    try (var venue = startTwoHosts();
        var subject = new InProcessFirm(directory.resolve("firm"), InProcessFirm.INSTRUMENT)) {
      venue.cluster.kill(GATEWAY);
      int firm = InProcessFirm.NUMBER;
      ClusterConfig.Gateway gateway = venue.config.gateways().getFirst();
      var sessions =
          new SessionAgent(
              venue.config, gateway, subject.store, new LaneAgent(), Counters.createInMemory());
      try (var link = new LaneLink(venue.config, gateway, 1, null, 0, 0, sessions)) {
        takeOverFirmDuringStall(venue, subject, sessions, link);

        subject.firm.onCommand(Command.DISCONNECT_CANCEL, Duration.ZERO, false);
        link.setOptions(firm, new Firm.Options(new Change(Mode.RELEASED, 2), false));
        link.submitRequest(subject.requests.getLast(), System.nanoTime());
        for (int pollCount = 0; pollCount < 1000; pollCount++) {
          Thread.sleep(10);
          link.poll();
        }
        assertThat(countLoggedSteps(venue, "mass_cancel")).as("mass_cancel steps").isZero();
      }
    }
  }

  @Test
  void aStallWithinTheTimeoutChangesNoRegistrationOfAnotherProgram() throws Exception {
    try (var venue = startTwoHosts();
        var subject = new InProcessFirm(directory.resolve("firm"), InProcessFirm.INSTRUMENT)) {
      venue.cluster.kill(GATEWAY);
      ClusterConfig.Gateway gateway = venue.config.gateways().getFirst();
      var sessions =
          new SessionAgent(
              venue.config, gateway, subject.store, new LaneAgent(), Counters.createInMemory());
      var clock = new CachedNanoClock();
      try (var link = new LaneLink(venue.config, gateway, 1, null, 0, 0, sessions, clock);
          var files = EventFiles.openLane(gateway.laneDirectory(), 1)) {
        takeOverFirmDuringStall(venue, subject, sessions, link);
        long changeCount = countLoggedSteps(venue, "set_cancel_on_disconnect");
        SessionRecord record = files.getSessionRecord(1);

        // The link measures a stall of 2 s, however long the two failovers took.
        clock.advance(Duration.ofSeconds(2).toNanos());
        for (int pollCount = 0; pollCount < 1000; pollCount++) {
          link.poll();
          assertThat(record.getDisconnectTimeoutNanos(InProcessFirm.NUMBER))
              .as("the requested timeout after poll %d", pollCount)
              .isZero();
          clock.advance(Duration.ofMillis(10).toNanos());
          Thread.sleep(10);
        }

        assertThat(record.isHeartbeatForFirm(InProcessFirm.NUMBER)).isTrue();
        assertThat(countLoggedSteps(venue, "set_cancel_on_disconnect")).isEqualTo(changeCount);
      }
    }
  }

  /** The session thread never runs, as if a flush delayed it, so the session's end is unread. */
  @Test
  void aRenewalAfterATakeoverWaitsForTheSessionsConfirmation() throws Exception {
    try (var venue = startTwoHosts();
        var subject = new InProcessFirm(directory.resolve("firm"), InProcessFirm.INSTRUMENT)) {
      venue.cluster.kill(GATEWAY);
      int firm = InProcessFirm.NUMBER;
      ClusterConfig.Gateway gateway = venue.config.gateways().getFirst();
      var sessions =
          new SessionAgent(
              venue.config, gateway, subject.store, new LaneAgent(), Counters.createInMemory());
      var clock = new CachedNanoClock();
      try (var link = new LaneLink(venue.config, gateway, 1, null, 0, 0, sessions, clock);
          var files = EventFiles.openLane(gateway.laneDirectory(), 1)) {
        takeOverFirmDuringStall(venue, subject, link);
        long changeCount = countLoggedSteps(venue, "set_cancel_on_disconnect");
        SessionRecord record = files.getSessionRecord(1);

        clock.advance(Duration.ofSeconds(10).toNanos());
        for (int pollCount = 0; pollCount < 500; pollCount++) {
          link.poll();
          assertThat(record.getDisconnectTimeoutNanos(firm))
              .as("the requested timeout after poll %d", pollCount)
              .isZero();
          clock.advance(Duration.ofMillis(100).toNanos());
          Thread.sleep(10);
        }
        assertThat(countLoggedSteps(venue, "set_cancel_on_disconnect")).isEqualTo(changeCount);

        link.confirmSession(firm, 1);
        waitUntil(
            () ->
                link.poll() >= 0
                    && countLoggedSteps(venue, "set_cancel_on_disconnect") == changeCount + 1);
      }
    }
  }

  private static void takeOverFirmDuringStall(
      GatewayCluster venue, InProcessFirm subject, SessionAgent sessions, LaneLink link)
      throws Exception {
    takeOverFirmDuringStall(venue, subject, link);
    // A full backlog keeps the link's feed behind, as a change of its replica does.
    while (!sessions.isBacklogFull(1)) {
      sessions.postResult(InProcessFirm.NUMBER, _ -> true);
    }
  }

  private static void takeOverFirmDuringStall(
      GatewayCluster venue, InProcessFirm subject, LaneLink link) throws Exception {
    int firm = InProcessFirm.NUMBER;
    link.claimLane(0);
    link.setOptions(firm, new Firm.Options(new Change(Mode.REGISTERED, 1), false));
    subject.exchange("35=D 11=a 54=2 44=100 38=5");
    waitUntil(
        () -> {
          link.submitRequest(subject.requests.getFirst(), System.nanoTime());
          link.poll();
          return venue.countRestingOrders(firm) == 1;
        });

    waitUntil(() -> venue.countRestingOrders(firm) == 0);
    venue.cluster.kill(new Member(Role.SEQUENCER, 0));
    takeOverFirm(venue, firm);
    returnLead(venue);
  }

  @Test
  void aResumedGatewayRenewsTheRegistrationOfARunningSessionAfterATakeover() throws Exception {
    try (var venue = startTwoHosts();
        var client = venue.createClient(1).logOn(" 7001=Y")) {
      sendUntilAccepted(client, "35=D 11=a 54=2 44=100 38=5");
      venue.cluster.pause(GATEWAY);
      waitUntil(() -> venue.countRestingOrders(client.firm) == 0);
      venue.cluster.kill(new Member(Role.SEQUENCER, 0));
      takeOverFirm(venue, client.firm);
      returnLead(venue);

      venue.cluster.resume(GATEWAY);

      client.expect("150=4 11=a 58=cancel_on_disconnect");
      sendUntilAccepted(client, "35=D 11=b 54=2 44=100 38=5");
      CloseHelper.close(client);
      waitUntil(() -> venue.countRestingOrders(client.firm) == 0);
    }
  }

  @Test
  void aResumedGatewayRenewsNoRegistrationOfAnEndedSession() throws Exception {
    try (var venue = startTwoHosts();
        var client = venue.createClient(1).logOn(" 7001=Y")) {
      sendUntilAccepted(client, "35=D 11=a 54=2 44=100 38=5");
      venue.cluster.pause(GATEWAY);
      CloseHelper.close(client);
      waitUntil(() -> venue.countRestingOrders(client.firm) == 0);
      venue.cluster.kill(new Member(Role.SEQUENCER, 0));
      takeOverFirm(venue, client.firm);
      returnLead(venue);
      long changeCount = countLoggedSteps(venue, "set_cancel_on_disconnect");

      venue.cluster.resume(GATEWAY);

      sendUntilAccepted(client.logOn(""), "35=D 11=b 54=2 44=100 38=5");
      assertThat(countLoggedSteps(venue, "set_cancel_on_disconnect")).isEqualTo(changeCount);
      assertThat(venue.countRestingOrders(client.firm)).isEqualTo(2);
    }
  }

  /** Registers {@code firm} on the second host for an hour, and enters an order there. */
  private static void takeOverFirm(GatewayCluster venue, int firm) {
    var options = new LaneClientOptions().setCancelOnDisconnect(Duration.ofHours(1), firm);
    Path otherLanes = venue.config.sequencers().getLast().laneDirectory();
    long id = HighResolutionClock.epochMicros();
    var order = new OrderRequest().setOrder(firm, id, RequestType.POST_ONLY, Side.SELL, 200, 1);
    try (var laneClient = LaneClient.open(otherLanes, firm, IDLE_LISTENER, options)) {
      waitUntil(() -> laneClient.poll() >= 0 && !laneClient.isCancelOnDisconnectPending(firm));
      waitUntil(
          () -> {
            laneClient.poll();
            var unused = laneClient.offer(order);
            return countLoggedSteps(venue, "post_only") > 0;
          });
    }
  }

  private static void returnLead(GatewayCluster venue) {
    venue.cluster.kill(new Member(Role.SEQUENCER, 1));
    venue.cluster.restart(new Member(Role.SEQUENCER, 0));
    waitUntil(
        () ->
            CommandResult.runNovara("resume", "-c", venue.cluster.getConfigFile()).exitCode() == 0);
  }

  private static void loseGatewayAndSequencer(GatewayCluster venue, FixClient client)
      throws Exception {
    sendUntilAccepted(client, "35=D 11=a 54=2 44=100 38=5");
    venue.cluster.kill(GATEWAY);
    venue.cluster.kill(new Member(Role.SEQUENCER, 0));
    venue.runCommand("resume");
    waitUntil(() -> countLoggedSteps(venue, "disconnect_cancel") > 0);
  }

  private static long countLoggedSteps(GatewayCluster venue, String type) {
    return venue
        .runCommand("tail", "--from", 1)
        .lines()
        .filter(line -> line.contains("," + type))
        .count();
  }

  @Test
  void aRestartAwayFromTheLeaderSendsNothingUntilAFirmDoes() throws Exception {
    try (var venue = startTwoHosts();
        var client = venue.createClient(1).logOn("")) {
      venue.cluster.kill(GATEWAY);
      venue.cluster.kill(new Member(Role.SEQUENCER, 0));
      venue.runCommand("resume");
      Path laneFile = venue.config.gateways().getFirst().laneDirectory().resolve("lane-1.requests");
      long tailWord = readTailWord(laneFile);

      venue.restartGateway();
      client.logOn("").exchange("35=H 11=a 54=1", "150=I");
      assertThat(readTailWord(laneFile)).isEqualTo(tailWord);

      client.exchange("35=D 11=a 54=2 44=100 38=5", "150=8 58=busy");
      waitUntil(() -> readTailWord(laneFile) != tailWord);
    }
  }

  private static long readTailWord(Path fileOfLane1) throws IOException {
    return ByteBuffer.wrap(Files.readAllBytes(fileOfLane1)).getLong(64);
  }

  private static void waitForMarker(GatewayCluster venue, long minMillis) {
    waitForMarker(venue, 1, minMillis);
  }

  /** Waits until {@code lane} has a marker whose time is {@code minMillis} or later. */
  private static void waitForMarker(GatewayCluster venue, int lane, long minMillis) {
    waitUntil(() -> hasMarker(venue, lane, minMillis));
  }

  private static boolean hasMarker(GatewayCluster venue, int lane, long minMillis) {
    return venue
        .runCommand("tail", "--from", 1)
        .lines()
        .map(line -> line.split(",", -1))
        .filter(
            cells ->
                cells[2].equals("cancel")
                    && cells[3].equals(Integer.toString(lane))
                    && cells[4].equals("1"))
        .anyMatch(cells -> (Long.parseLong(cells[8]) & ((1L << 48) - 1)) >= minMillis);
  }

  private void storePendingOrder(ClusterConfig config, int firm) throws Exception {
    try (var store = openStore(config)) {
      var orders = new OrderTable(store, firm);
      var requests =
          new PendingRequests(store, firm, orders, HighResolutionClock::epochMicros, _ -> {});
      new CommandHandler(
              firm, orders, requests, new Reports(_ -> InProcessFirm.INSTRUMENT, () -> 0), _ -> {})
          .executeCommand(InProcessFirm.parseCommand("35=D 11=pending 54=1 44=1 38=1"));
      store.commit(() -> {}).join();
    }
  }

  private Store openStore(ClusterConfig config) {
    return new Store(
        config.gateways().getFirst().directory().resolve("store"),
        KeyDirectory.open(config.keyDirectory()).getClusterId(),
        directory.resolve("disk-marker"),
        directory.resolve("memory-marker"));
  }

  private GatewayCluster startTwoHosts() throws IOException {
    return startTwoHosts(GatewayCluster.createOptions());
  }

  private GatewayCluster startTwoHosts(LocalClusterOptions options) throws IOException {
    Path file = GatewayCluster.writeTwoHosts(options, directory);
    ClusterFormatter.formatCluster(ClusterFile.read(file));
    return new GatewayCluster(LocalCluster.start(file, directory));
  }

  private static void sendUntilAccepted(FixClient client, String fields) {
    waitUntil(
        () -> {
          client.send(fields);
          return getValue(client.receive(), 150).equals("0");
        });
  }

  /** Keeps the lead on the second host. */
  private static Void buyUntilStopped(ClusterConfig config, AtomicBoolean isSending)
      throws InterruptedException {
    Path laneDirectory = config.sequencers().getLast().laneDirectory();
    try (var laneClient = LaneClient.open(laneDirectory, 0, IDLE_LISTENER)) {
      for (long id = 1; isSending.get(); id++) {
        var unused =
            laneClient.offer(new OrderRequest().setOrder(0, id, RequestType.IOC, Side.BUY, 100, 5));
        laneClient.poll();
        Thread.sleep(10);
      }
    }
    return null;
  }

  /** Gives the firm's open orders the form that they have in store version 1. */
  private void eraseTimeInForce(ClusterConfig config, int firm) throws IOException {
    try (var store = openStore(config)) {
      for (Order order : store.listValues(Table.OPEN_ORDER, firm, Order.class)) {
        order.timeInForce = 0;
        store.putValue(Table.OPEN_ORDER, firm, order.orderId, order);
      }
      store.commit(() -> {}).join();
    }
  }

  private static void copyDirectory(Path source, Path target) throws IOException {
    try (Stream<Path> paths = Files.walk(source)) {
      for (Path path : paths.toList()) {
        Files.copy(path, target.resolve(source.relativize(path)));
      }
    }
  }
}

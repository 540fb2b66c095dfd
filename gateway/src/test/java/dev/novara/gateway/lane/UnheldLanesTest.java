package dev.novara.gateway.lane;

import static dev.novara.gateway.GatewayCluster.GATEWAY;
import static dev.novara.gateway.GatewayCluster.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;

import dev.novara.cluster.config.ClusterFile;
import dev.novara.cluster.launch.LocalCluster;
import dev.novara.gateway.FixClient;
import dev.novara.gateway.GatewayCluster;
import dev.novara.gateway.InProcessFirm;
import dev.novara.gateway.store.Store;
import dev.novara.protocol.ClusterConfig;
import dev.novara.protocol.ExpectedToFail;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.agrona.IoUtil;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The search for the markers of a later store does not stop the latest one. */
final class UnheldLanesTest {
  private static final String ORDER = "35=D 11=a 54=2 44=100 38=5";

  @Test
  void theLatestStoreNeedsNeitherAnArchiveNorTheKeyOfAnotherLane() throws Exception {
    try (var venue = new GatewayCluster();
        var client = venue.createClient(1)) {
      waitUntil(venue::hasGatewayCommit);
      venue.cluster.kill(GATEWAY);
      venue.runCommand("order", "--firm=1", "--side=buy", "--price=99", "--quantity=1");
      venue.runCommand("halt");
      venue.pruneWithoutArchive();
      Files.delete(venue.config.keyDirectory().resolve("lane2.key"));

      rebootGateway(venue);

      client.logOn("").exchange(ORDER, "150=0");
      assertThat(venue.readGatewayLog()).contains("cannot check lane 1");
      venue.waitForMarkerOfLastOrder();
    }
  }

  @Test
  void theMarkersOfALostStoreDoNotStopItsSuccessor() throws Exception {
    try (var venue = new GatewayCluster();
        var client = venue.createClient(1).logOn("")) {
      venue.waitForMarkerAsLastStep();
      var leaders = new LeaderLocation(venue.config, venue.config.gateways().getFirst());
      long startStep = leaders.queryFinalStep(1);
      client.exchange(ORDER, "150=0");
      waitUntil(() -> venue.runCommand("tail", "--from", startStep + 1).contains(",cancel,"));
      venue.cluster.kill(GATEWAY);
      IoUtil.delete(venue.config.gateways().getFirst().directory().toFile(), false);
      rebootGateway(venue);
      waitUntil(venue::hasGatewayCommit);

      rebootGateway(venue);

      client.logOn(" 141=Y").exchange(ORDER, "150=0");
    }
  }

  @Test
  @ExpectedToFail(
      value = "a marker names no store, so the store equals a copy from before an added lane",
      failure = "is an old copy, without the commit of")
  void theLatestStoreGetsARetiredGatewaysLaneAtAReboot() throws Exception {
    var options = GatewayCluster.createOptions().setGatewayLanes(List.of(2));
    try (var venue = new GatewayCluster(LocalCluster.start(options));
        var client = venue.createClient(1)) {
      Path file = venue.cluster.getConfigFile();
      String text = Files.readString(file);
      waitUntil(venue::hasGatewayCommit);
      venue.cluster.kill(GATEWAY);
      Files.writeString(
          file, text.replace("lanes = [2]", "lanes = [1]").replace("gateway0", "other"));
      venue.restartGateway();
      try (var otherClient = new FixClient(ClusterFile.read(file).gateways().getFirst(), 1)) {
        otherClient.logOn("").exchange(ORDER, "150=0");
        waitUntil(() -> venue.runCommand("tail", "--from", 1).contains(",cancel,1,1,"));
      }
      Files.writeString(file, text.replace("lanes = [2]", "lanes = [1, 2]"));
      venue.cluster.kill(GATEWAY);
      Files.delete(venue.config.countersDirectory().resolve("gateway0.commit-marker"));

      venue.cluster.restart(GATEWAY);

      var process = venue.cluster.getProcess(GATEWAY);
      waitUntil(() -> !process.isAlive() || catchThrowable(() -> client.logOn(" 141=Y")) == null);
      assertThat(venue.readGatewayLog()).doesNotContain("is an old copy");
    }
  }

  @Test
  @ExpectedToFail(
      value = "the only gateway's store equals a copy from before an added lane",
      failure = "lane is searched")
  void aStoreOfRelease4SearchesNoLaneThatItNeverHad(@TempDir Path directory) throws Exception {
    assertThat(isNewLaneSearchedAfterUpgrade(directory, false)).as("lane is searched").isFalse();
  }

  @Test
  void aStoreOfRelease4SearchesNoNewLaneBesideAnotherGateway(@TempDir Path directory)
      throws Exception {
    assertThat(isNewLaneSearchedAfterUpgrade(directory, true)).isFalse();
  }

  @Test
  void theOnlyGatewaysStoreOfRelease4SearchesEveryLane(@TempDir Path directory) throws Exception {
    assertThat(isNewLaneSearchedAfterUpgrade(directory, false)).isTrue();
  }

  private static boolean isNewLaneSearchedAfterUpgrade(Path directory, boolean hasOtherGateway)
      throws Exception {
    try (var subject = new InProcessFirm(directory, InProcessFirm.INSTRUMENT)) {
      subject.store.putValue(Store.Table.LOG_MARKER, 1, 0L, 1L);
      subject.store.commit(() -> {}).join();
    }
    Files.delete(directory.resolve("memory-marker"));
    try (var venue = new GatewayCluster();
        var subject = new InProcessFirm(directory, InProcessFirm.INSTRUMENT)) {
      if (hasOtherGateway) {
        venue.addGatewayTable(0);
      }
      ClusterConfig config = ClusterFile.read(venue.cluster.getConfigFile());
      var lanes = new UnheldLanes(config, config.gateways().getFirst(), subject.store, _ -> {});

      assertThat(lanes.waitForSearch(1, 0)).isFalse();
      return !lanes.waitForSearch(2, 0);
    }
  }

  private static void rebootGateway(GatewayCluster venue) throws IOException {
    venue.cluster.kill(GATEWAY);
    Path memoryMarkerFile = venue.config.countersDirectory().resolve("gateway0.commit-marker");
    Files.delete(memoryMarkerFile);
    venue.restartGateway();
  }
}

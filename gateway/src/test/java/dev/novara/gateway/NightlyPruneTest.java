package dev.novara.gateway;

import static dev.novara.gateway.GatewayCluster.GATEWAY;
import static dev.novara.gateway.GatewayCluster.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import dev.novara.cli.CommandResult;
import dev.novara.client.ConnectionState;
import dev.novara.client.LaneClient;
import dev.novara.client.LaneClientOptions;
import dev.novara.client.OrderRequest;
import dev.novara.client.ReplicaFeed;
import dev.novara.client.RequestType;
import dev.novara.client.Side;
import dev.novara.client.TradingConfig;
import dev.novara.client.TradingListener;
import dev.novara.client.TradingSession;
import dev.novara.cluster.config.Member;
import dev.novara.cluster.config.Members;
import dev.novara.platform.process.Counters;
import dev.novara.protocol.feed.FeedStep;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.Stream;
import org.agrona.IoUtil;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Programs that start after halt, snapshot, prune and a restart. Lane 0 has the Java firms. */
@Timeout(value = 10, unit = TimeUnit.MINUTES, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
final class NightlyPruneTest implements TradingListener {
  private static final int BOT = 3;
  private static final int UNUSED_FIRM = 6;
  private static final int ADDED_FIRM = 93;
  private static final int ORDER_COUNT = 10;

  @TempDir Path directory;
  private final GatewayCluster venue = new GatewayCluster();
  private final List<Integer> replayedFirms = new ArrayList<>();

  @AfterEach
  void stopCluster() {
    venue.close();
  }

  @Test
  void newFirmsAStoppedBotAndAStoppedGatewayContinue() throws Exception {
    try (var maker = venue.createClient().logOn("")) {
      maker.exchange("35=D 11=m 54=2 44=100 38=50", "150=0");
      try (TradingSession session = openSession(BOT)) {
        for (int id = 1; id <= ORDER_COUNT; id++) {
          session.submit(
              new OrderRequest().setOrder(BOT, id, RequestType.LIMIT, Side.BUY, 100, 1),
              Duration.ofMinutes(2));
          pollUntilSettled(session);
          maker.expect("150=F 11=m 14=" + id);
        }
      }
      venue.cluster.kill(GATEWAY);
      runCommand("order --firm 0 --side buy --price 100 --quantity 7");
      runCommand("halt");
      runCommand("snapshot");
      assertThat(runCommand("prune")).doesNotContain("segments: 0");
      rebootCluster();
      runCommand("resume");

      maker.logOn("").expect("150=F 11=m 32=7 14=17");
    }
    try (TradingSession session = openSession(BOT)) {
      assertThat(session.getTracker(BOT).getFinalPosition()).isEqualTo(ORDER_COUNT);
    }
    assertThat(replayAfterAnEarlyClose()).filteredOn(firm -> firm == BOT).hasSize(ORDER_COUNT);

    // A firm without orders needs no old step.
    venue
        .config
        .replicas()
        .forEach(replica -> IoUtil.delete(replica.directory().resolve("archive").toFile(), false));
    runCommand("firm add --firm " + ADDED_FIRM);
    runCommand("order --side buy --price 100 --quantity 2 --firm " + ADDED_FIRM);
    try (TradingSession session = openSession(ADDED_FIRM)) {
      assertThat(session.getTracker(ADDED_FIRM).getFinalPosition()).isEqualTo(2);
    }
    try (TradingSession session = openSession(UNUSED_FIRM)) {
      assertThat(session.getTracker(UNUSED_FIRM).getFinalPosition()).isZero();
    }
  }

  @Override
  public void onReplayedStep(FeedStep step) {
    replayedFirms.add(step.getFirm());
  }

  /** Returns the firms of the replayed steps. */
  private List<Integer> replayAfterAnEarlyClose() {
    replayedFirms.clear();
    openClient(new LaneClientOptions().setResumeStep(1)).close();
    try (LaneClient client = openClient(new LaneClientOptions())) {
      while (client.getConnectionState() != ConnectionState.CONNECTED) {
        client.poll();
        LockSupport.parkNanos(100_000);
      }
    }
    return replayedFirms;
  }

  private LaneClient openClient(LaneClientOptions options) {
    options
        .setStateFile(directory.resolve("state"))
        .setFeed(ReplicaFeed.open(venue.config.keyDirectory(), 0, venue.config.getFeedAddresses()));
    return LaneClient.open(getLaneDirectory(), 0, this, options);
  }

  private TradingSession openSession(int firm) {
    var config =
        new TradingConfig(
            getLaneDirectory(),
            venue.config.keyDirectory(),
            venue.config.getFeedAddresses(),
            directory.resolve("checkpoint-" + firm));
    var session = TradingSession.open(config, this, new LaneClientOptions(), firm);
    pollUntilSettled(session);
    return session;
  }

  private void rebootCluster() {
    List<Member> members = Members.listAll(venue.config);
    members.forEach(venue.cluster::kill);
    IoUtil.delete(getLaneDirectory().toFile(), false);
    members.forEach(venue.cluster::restart);
    waitUntil(() -> venue.readGatewayCounter(Counters.READY) == 1);
  }

  private Path getLaneDirectory() {
    return venue.config.sequencers().getFirst().laneDirectory();
  }

  private String runCommand(String commandLine) {
    return CommandResult.runNovara(
            Stream.concat(
                    Stream.of(commandLine.split(" ", -1)),
                    Stream.of("-c", venue.cluster.getConfigFile()))
                .toArray())
        .assertSuccess();
  }

  private static void pollUntilSettled(TradingSession session) {
    while (!session.isSettled()) {
      if (session.poll() == 0) {
        LockSupport.parkNanos(100_000);
      }
    }
  }
}

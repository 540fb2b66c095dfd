package dev.novara.cli.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import dev.novara.client.OrderRequest;
import dev.novara.client.RequestType;
import dev.novara.client.Side;
import dev.novara.cluster.config.Member;
import dev.novara.cluster.config.Members;
import dev.novara.cluster.config.Role;
import dev.novara.cluster.launch.CpuLayout;
import dev.novara.cluster.launch.LocalCluster;
import dev.novara.cluster.launch.LocalClusterOptions;
import dev.novara.platform.process.Counters;
import dev.novara.protocol.VenueSettings;
import dev.novara.protocol.lane.LaneDirectory;
import dev.novara.sequencer.lanefile.LaneFileMappings;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;

/** A cluster in which lane 1 has a resting sell order and is damaged, while lane 0 buys from it. */
final class TwoLaneCluster implements AutoCloseable {
  static final Duration TIMEOUT = Duration.ofMinutes(2);

  final LocalCluster cluster =
      LocalCluster.start(
          new LocalClusterOptions(new VenueSettings(2, 2, 1000), CpuLayout.createSleeping()));
  final List<Member> sequencers = Members.listByRole(cluster.getConfig(), Role.SEQUENCER);

  private final OrderRequest request = new OrderRequest();
  private final ClusterClient taker = openClient(0);
  private long lastOrderId;

  TwoLaneCluster() {
    try (var maker = openClient(1)) {
      maker.applyRequest(
          request.setOrder(1, ++lastOrderId, RequestType.LIMIT, Side.SELL, 100, 1000));
      maker.pollUntilSettled();
    }
  }

  /** Returns a client without earlier state. */
  ClusterClient openClient(int lane) {
    Path stateFile = cluster.getDirectory().resolve(LocalCluster.createUniqueName());
    return new ClusterClient(cluster.getConfig(), 0, lane, stateFile);
  }

  /** The trade makes the sequencer access both files of lane 1. */
  void assertLane0Trades() {
    long expectedQuantity = taker.finalFilledQuantity + 1;
    taker.applyRequest(request.setOrder(0, ++lastOrderId, RequestType.MARKET, Side.BUY, 0, 1));
    taker.pollUntilSettled();
    assertThat(taker.revokedCount).isZero();
    assertThat(taker.finalFilledQuantity).isEqualTo(expectedQuantity);
  }

  void assertLane1Trades() {
    try (var maker = openClient(1)) {
      maker.applyRequest(request.setOrder(1, ++lastOrderId, RequestType.LIMIT, Side.SELL, 99, 1));
      maker.pollUntilSettled();
      assertLane0Trades();
      maker.pollUntil(() -> maker.finalFilledQuantity > 0);
      assertThat(maker.finalFilledQuantity).isEqualTo(1);
    }
  }

  void assertEveryProcessIsAlive() {
    assertThat(Members.listAll(cluster.getConfig()))
        .allMatch(member -> cluster.getProcess(member).isAlive());
  }

  /** Starts the sequencers, which must have exited, and waits until they are ready. */
  void restartSequencers() {
    sequencers.forEach(cluster::restart);
    await().atMost(TIMEOUT).until(() -> sumCounters(Counters.READY) == sequencers.size());
  }

  void waitUntilDetachedCountIs(int expectedCount) {
    await()
        .atMost(TIMEOUT)
        .until(() -> sumCounters(LaneFileMappings.DETACHED, "lane", 1) == expectedCount);
  }

  /** Returns the sum over the running sequencers. */
  long sumCounters(String name, Object... labels) {
    return sequencers.stream()
        .flatMap(sequencer -> cluster.readCounters(sequencer).stream())
        .mapToLong(counters -> counters.getValue(Counters.formatName(name, labels)))
        .sum();
  }

  Path getDamagedPath(String extension) {
    Path laneDirectory = cluster.getConfig().sequencers().getFirst().laneDirectory();
    return LaneDirectory.getLanePath(laneDirectory, 1, extension);
  }

  @Override
  public void close() {
    taker.close();
    cluster.close();
  }
}

package dev.novara.gateway.lane;

import static dev.novara.gateway.lane.LeaderLocation.findLocalSequencers;
import static org.assertj.core.api.Assertions.assertThat;

import dev.novara.cluster.config.ClusterFile;
import dev.novara.consensus.ConsensusSettings;
import dev.novara.gateway.FeedProxy;
import dev.novara.gateway.GatewayCluster;
import dev.novara.protocol.ClusterConfig;
import dev.novara.protocol.ClusterConfig.Sequencer;
import dev.novara.protocol.feed.ReplicaState;
import dev.novara.protocol.feed.ReplicaStatus;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

final class LeaderLocationTest {
  private static final Path LANES = Path.of("/lanes");

  @Test
  void withoutALocalAddressEverySequencerOfTheLaneDirectoryIsLocal() {
    var translated = new Sequencer("192.0.2.1", LANES, List.of());
    var otherDirectory = new Sequencer("127.0.0.1", Path.of("/other"), List.of());
    var local = new Sequencer("127.0.0.1", LANES, List.of());
    assertThat(findLocalSequencers(List.of(translated, otherDirectory), LANES))
        .containsExactly(true, false);
    assertThat(findLocalSequencers(List.of(translated, local), LANES)).containsExactly(false, true);
  }

  /**
   * A moved gateway has offered its requests to that sequencer, which may still send their steps.
   */
  @Test
  void aRemoteSequencerThatIsSilentDecidesNoRequest(@TempDir Path directory) throws Exception {
    ClusterConfig config =
        ClusterFile.read(GatewayCluster.writeTwoHosts(GatewayCluster.createOptions(), directory));
    var leaders = new LeaderLocation(config, config.gateways().getFirst());
    assertThat(leaders.findRemotePosition(createStatuses(true, true, true), Long.MAX_VALUE))
        .contains(new LeaderLocation.RemotePosition(2, 9));
    assertThat(leaders.findRemotePosition(createStatuses(false, false, false), Long.MAX_VALUE))
        .isEmpty();
    assertThat(
            leaders.findRemotePosition(
                createStatuses(true, true, false, false, false), Long.MAX_VALUE))
        .isEmpty();
  }

  @Test
  void heartbeatsDecideNoRequestWhileTheEncoderMayBeStalled(@TempDir Path directory)
      throws Exception {
    ClusterConfig config =
        ClusterFile.read(GatewayCluster.writeTwoHosts(GatewayCluster.createOptions(), directory));
    var leaders = new LeaderLocation(config, config.gateways().getFirst());
    long uptimeNanos =
        ConsensusSettings.from(config).getSettleNanos() + config.electionTimeoutNanos();
    assertThat(leaders.findRemotePosition(createStatuses(true, true, true), uptimeNanos)).isEmpty();
  }

  @Test
  void onlyAQuorumTellsTheFinalStep() {
    var cutOff = new ReplicaStatus(ReplicaState.SYNCED, false, false, 1, 3, 3, 3, 1, 1, 0, 0);
    ReplicaStatus current = createStatuses(true).getFirst();
    assertThat(LeaderLocation.findFinalStep(List.of(cutOff, cutOff))).isEqualTo(-1);
    assertThat(LeaderLocation.findFinalStep(List.of(cutOff, cutOff, current))).isEqualTo(8);
  }

  @Test
  void aQuorumTellsTheFinalStepOverSlowLinks() throws Exception {
    try (var venue = new GatewayCluster();
        var proxy = new FeedProxy(venue)) {
      var leaders = new LeaderLocation(proxy.config, proxy.config.gateways().getFirst());
      GatewayCluster.waitUntil(() -> leaders.queryFinalStep(1) >= 0);

      proxy.setRoundTripTime(Duration.ofMillis(700));

      assertThat(LongStream.generate(() -> leaders.queryFinalStep(1)).limit(4).max().orElseThrow())
          .isNotNegative();
    }
  }

  private static List<ReplicaStatus> createStatuses(Boolean... sequencerFlags) {
    return Stream.of(sequencerFlags)
        .map(
            hasSequencer ->
                new ReplicaStatus(ReplicaState.SYNCED, hasSequencer, false, 2, 9, 8, 8, 1, 1, 0, 0))
        .toList();
  }
}

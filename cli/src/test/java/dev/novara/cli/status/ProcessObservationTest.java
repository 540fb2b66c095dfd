package dev.novara.cli.status;

import static java.nio.ByteOrder.LITTLE_ENDIAN;
import static org.assertj.core.api.Assertions.assertThat;

import dev.novara.cluster.config.ClusterFile;
import dev.novara.cluster.config.ClusterFileWriter;
import dev.novara.cluster.config.Member;
import dev.novara.cluster.config.Role;
import dev.novara.cluster.launch.CounterNames;
import dev.novara.cluster.launch.CpuLayout;
import dev.novara.cluster.launch.LocalClusterOptions;
import dev.novara.platform.process.Counters;
import dev.novara.protocol.ClusterConfig;
import dev.novara.protocol.VenueSettings;
import dev.novara.protocol.lane.LaneDirectory;
import dev.novara.protocol.lane.LaneSettings;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.agrona.IoUtil;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

final class ProcessObservationTest {
  private static final int HEARTBEAT_TIME_OFFSET = 40;

  @Test
  void gatewayOnTheWildcardAddressIsStoppedUnlessASequencerHostMayRunIt(@TempDir Path directory)
      throws IOException {
    Path file = directory.resolve("cluster.toml");
    ClusterFileWriter.write(
        file,
        new LocalClusterOptions(new VenueSettings(2, 4, 1000), CpuLayout.createSleeping())
            .setGatewayLanes(List.of(1))
            .createConfig(directory.resolve("data"), directory.resolve("memory")));
    String text = Files.readString(file);
    int index = text.indexOf("[[gateway]]");
    Files.writeString(
        file,
        text.substring(0, index)
            + text.substring(index).replaceFirst("host = \".*\"", "host = \"0.0.0.0\""));

    ProcessObservation gateway =
        ProcessObservation.read(ClusterFile.read(file), new Member(Role.GATEWAY, 0));

    assertThat(gateway.host()).isEqualTo("0.0.0.0");
    assertThat(gateway.state()).isEqualTo(ProcessState.STOPPED);

    // The documentation address is only compared with this host's, and is not contacted.
    Files.writeString(
        file,
        Files.readString(file)
            .replaceAll("(\\[\\[(sequencer|guard)]]\\s+host = )\\S+", "$1\"192.0.2.1\""));
    ClusterConfig config = ClusterFile.read(file);
    ProcessObservation remote = ProcessObservation.read(config, gateway.member());
    assertThat(remote.checkRemoteGateway(config, (_, _) -> ProcessState.REMOTE).state())
        .isEqualTo(ProcessState.REMOTE);
    assertThat(
            remote
                .checkRemoteGateway(
                    config,
                    (host, _) ->
                        host.equals("192.0.2.1") ? ProcessState.STOPPED : ProcessState.REMOTE)
                .state())
        .isEqualTo(ProcessState.STOPPED);
  }

  @Test
  void sequencerIsMarkedIfItsLaneDirectoryIsDeletedOrReplaced(@TempDir Path directory) {
    assertDeletionIsMarked(Role.SEQUENCER, directory);
  }

  @Test
  void guardIsMarkedIfItsLaneDirectoryIsDeletedOrReplaced(@TempDir Path directory) {
    assertDeletionIsMarked(Role.GUARD, directory);
  }

  /** A copy of a counters file names a running process, and gets no heartbeats. */
  @Test
  void processWithoutHeartbeatsIsPaused(@TempDir Path directory) throws IOException {
    ClusterConfig config =
        new LocalClusterOptions(new VenueSettings(1, 4, 1000), CpuLayout.createSleeping())
            .createConfig(directory.resolve("data"), directory.resolve("memory"));
    Path runningPath = config.getCountersPath("replica0");
    Counters.create(runningPath).getCounter(Counters.READY).setRelease(1);
    ByteBuffer bytes = ByteBuffer.wrap(Files.readAllBytes(runningPath)).order(LITTLE_ENDIAN);
    bytes.putLong(HEARTBEAT_TIME_OFFSET, bytes.getLong(HEARTBEAT_TIME_OFFSET) - 5_000);
    Files.write(config.getCountersPath("replica1"), bytes.array());

    assertThat(ProcessObservation.read(config, new Member(Role.REPLICA, 0)).state())
        .isEqualTo(ProcessState.RUNNING);
    assertThat(ProcessObservation.read(config, new Member(Role.REPLICA, 1)).state())
        .isEqualTo(ProcessState.PAUSED);
  }

  private static void assertDeletionIsMarked(Role role, Path directory) {
    ClusterConfig config =
        new LocalClusterOptions(new VenueSettings(1, 4, 1000), CpuLayout.createSleeping())
            .createConfig(directory.resolve("data"), directory.resolve("memory"));
    var settings = new LaneSettings(config.venue(), 1, 5_000, 10_000_000);
    Path lanePath = config.sequencers().getFirst().laneDirectory();
    LaneDirectory.prepare(lanePath, settings);
    ProcessObservation process;
    try (LaneDirectory lanes = LaneDirectory.openAsClient(lanePath)) {
      process =
          new ProcessObservation(
              new Member(role, 0),
              "host",
              ProcessState.RUNNING,
              Map.of(CounterNames.LANE_DIRECTORY_ID, lanes.getControl().getGeneration()));
    }
    assertThat(process.checkLaneDirectory(config)).isEqualTo(process);

    IoUtil.delete(lanePath.toFile(), false);
    assertThat(process.checkLaneDirectory(config).counters())
        .containsKey(RelayedObservations.FILES_DELETED);
    LaneDirectory.prepare(lanePath, settings);
    assertThat(process.checkLaneDirectory(config).counters())
        .containsKey(RelayedObservations.FILES_DELETED);
  }
}

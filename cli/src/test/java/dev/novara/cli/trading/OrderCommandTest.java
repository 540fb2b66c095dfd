package dev.novara.cli.trading;

import static org.assertj.core.api.Assertions.assertThat;

import dev.novara.cluster.launch.ClusterFormatter;
import dev.novara.cluster.launch.CpuLayout;
import dev.novara.cluster.launch.LocalClusterOptions;
import dev.novara.protocol.ClusterConfig;
import dev.novara.protocol.VenueSettings;
import dev.novara.protocol.lane.LaneDirectory;
import dev.novara.protocol.lane.LaneSettings;
import dev.novara.protocol.net.MemberEditor;
import dev.novara.protocol.net.Principal;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

final class OrderCommandTest {
  @Test
  void laneDirectoryOfARemovedSequencerIsNotUsed(@TempDir Path directory) {
    ClusterConfig config =
        new LocalClusterOptions(new VenueSettings(1, 1, 1000), CpuLayout.createSleeping())
            .setLaneDirectoryCount(2)
            .createConfig(directory.resolve("data"), directory.resolve("memory"));
    ClusterFormatter.createKeys(config);
    List<Path> laneDirectories = config.getLaneDirectories();
    laneDirectories.forEach(
        path ->
            LaneDirectory.prepare(path, new LaneSettings(config.venue(), 1, 5_000, 10_000_000)));
    assertThat(OrderCommand.findLaneDirectory(config)).isEqualTo(laneDirectories.getFirst());

    try (var editor = MemberEditor.open(config.keyDirectory(), () -> 1)) {
      editor.startRound(List.of());
      editor.removeMember(Principal.ofSequencer(0));
      editor.mergeLists(List.of(editor.getOfferedList()));
    }

    assertThat(OrderCommand.findLaneDirectory(config)).isEqualTo(laneDirectories.getLast());
  }
}

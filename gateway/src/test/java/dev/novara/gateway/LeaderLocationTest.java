package dev.novara.gateway;

import static dev.novara.gateway.LeaderLocation.findLocalSequencers;
import static org.assertj.core.api.Assertions.assertThat;

import dev.novara.protocol.ClusterConfig.Sequencer;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;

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
}

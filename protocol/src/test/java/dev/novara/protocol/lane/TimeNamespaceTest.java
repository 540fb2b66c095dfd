package dev.novara.protocol.lane;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.novara.protocol.VenueSettings;
import dev.novara.protocol.runtime.MappedFile;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class TimeNamespaceTest {
  private static final int CLOCK_OFFSET_OFFSET = 80;

  @Test
  void clientsAndRespondersRefuseTheDirectoryOfAnotherClock(@TempDir Path parent) {
    Path directory = parent.resolve("lanes");
    LaneDirectory.prepare(directory, new LaneSettings(new VenueSettings(1, 1, 1), 1, 5000, 5000));
    try (var lanes = LaneDirectory.openAsClient(directory);
        var control = MappedFile.open(LaneDirectory.getControlPath(directory), true)) {
      assertThat(lanes.mapLane(0)).isNotZero();
      long address = control.getAddress() + CLOCK_OFFSET_OFFSET;
      SharedMemory.DIRECT.putLong(address, SharedMemory.DIRECT.getLong(address) + 15_000_000);

      assertThatThrownBy(() -> lanes.mapLane(0))
          .hasMessageContainingAll("time namespace", "-15000000 ns");
      assertThatThrownBy(() -> LaneDirectory.openAsResponder(directory))
          .hasMessageContaining("time namespace");
    }
  }
}

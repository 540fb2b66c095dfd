package dev.novara.protocol.lane;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.novara.protocol.VenueSettings;
import dev.novara.protocol.runtime.MappedFile;
import dev.novara.protocol.runtime.ProcessLock;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.stream.LongStream;
import org.agrona.UnsafeApi;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

final class LaneFormatTest {
  private static final VenueSettings VENUE = new VenueSettings(1, 1, 1);
  private static final LaneSettings SETTINGS = new LaneSettings(VENUE, 2, 5000, 10_000_000);

  @TempDir private Path directory;

  @ParameterizedTest
  @CsvSource({"2, upgrade the sequencers", "4, link it with the library"})
  void clientRefusesAnotherFormat(int version, String advice) {
    prepareDirectory(version);

    assertThatThrownBy(() -> LaneDirectory.openAsClient(directory))
        .hasMessageContainingAll("format version " + version, advice);
  }

  @Test
  void responderReplacesAnEarlierFormatOnceItsSequencersHaveStopped() throws IOException {
    prepareDirectory(2);
    Path statePath = Files.writeString(LaneDirectory.getLanePath(directory, 0, "state"), "state");
    ProcessLock seat = LaneDirectory.lockSeat(directory, 1);
    try (seat) {
      assertThatThrownBy(() -> LaneDirectory.prepare(directory, SETTINGS))
          .hasMessageContaining("stop all sequencers");
    }

    LaneDirectory.prepare(directory, SETTINGS);

    try (LaneDirectory lanes = LaneDirectory.openAsClient(directory)) {
      assertThat(lanes.getControl().getSettings()).isEqualTo(SETTINGS);
    }
    assertThat(statePath).hasContent("state");
  }

  @Test
  void responderKeepsALaterFormat() {
    prepareDirectory(4);

    assertThatThrownBy(() -> LaneDirectory.prepare(directory, SETTINGS))
        .hasMessageContaining("format version 4");
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2, 8, 1024})
  void eachLapUsesEachSlotOnce(int capacity) {
    var settings = new LaneSettings(VENUE, 1, 5000, 10_000_000, capacity);

    assertThat(
            LongStream.range(5, 5 + capacity)
                .map(sequence -> LaneLayout.getSlotOffset(settings, sequence))
                .sorted())
        .containsExactlyElementsOf(
            LongStream.range(0, capacity)
                .map(index -> index * LaneLayout.SLOT_BYTES)
                .boxed()
                .toList());
  }

  private void prepareDirectory(int formatVersion) {
    LaneDirectory.prepare(directory, SETTINGS);
    try (MappedFile file = MappedFile.open(LaneDirectory.getControlPath(directory), true)) {
      UnsafeApi.putInt(file.getAddress() + Integer.BYTES, formatVersion);
    }
  }
}

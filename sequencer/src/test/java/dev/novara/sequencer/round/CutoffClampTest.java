package dev.novara.sequencer.round;

import static org.assertj.core.api.Assertions.assertThat;

import dev.novara.platform.process.Counters;
import dev.novara.protocol.VenueSettings;
import dev.novara.protocol.lane.DecisionWord;
import dev.novara.protocol.lane.LaneSettings;
import org.junit.jupiter.api.Test;

class CutoffClampTest {
  @Test
  void aProposalFarAheadOfTheClockIsLimited() {
    long nowNanos = 1000;
    var settings = new LaneSettings(new VenueSettings(1, 1, 1), 1, 5000, 10_000_000);
    try (var lanes = new ScratchLanes(settings, 0)) {
      var writer =
          new DecisionWriter(lanes.getControl(), () -> nowNanos, Counters.createInMemory(), null);

      assertThat(writer.tryCommit(writer.getWord(), 0, nowNanos + 6_000_000, nowNanos)).isTrue();

      assertThat(writer.getCutoffNanos())
          .isBetween(nowNanos, nowNanos + DecisionWord.MAX_LEAD_NANOS);
    }
  }
}

package dev.novara.sequencer;

import static dev.novara.sequencer.StandbyLagMonitor.MAX_LAG_STEPS;
import static org.assertj.core.api.Assertions.assertThat;

import dev.novara.protocol.lane.EventFiles;
import dev.novara.protocol.lane.EventSettings;
import java.lang.foreign.Arena;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

class StandbyLagMonitorTest {
  private static final long FINAL_STEP = 10 * MAX_LAG_STEPS;

  private final Arena arena = Arena.ofConfined();
  private final EventFiles files = EventFiles.allocate(arena, new EventSettings(1, 3, 1024, 8));
  private final StandbyLagMonitor monitor = new StandbyLagMonitor(files, 0);
  private long nowNanos = 1_000_000_000_000L;

  @AfterEach
  void closeArena() {
    arena.close();
  }

  @Test
  void reportsALagUntilHalfOfTheLimitIsLeft() {
    assertThat(checkWithLag(1, MAX_LAG_STEPS)).isFalse();
    assertThat(checkWithLag(1, MAX_LAG_STEPS + 1)).isTrue();
    assertThat(checkWithLag(1, MAX_LAG_STEPS / 2 + 1)).isTrue();
    assertThat(checkWithLag(1, MAX_LAG_STEPS / 2)).isFalse();
  }

  @Test
  void oneCurrentStandbySuffices() {
    assertThat(checkWithLag(1, FINAL_STEP)).isTrue();
    assertThat(checkWithLag(2, 0)).isFalse();
  }

  @Test
  void ignoresAStoppedStandby() {
    assertThat(checkWithLag(1, FINAL_STEP)).isTrue();

    assertThat(monitor.isLagging(nowNanos + StandbyLagMonitor.HEARTBEAT_TIMEOUT_NANOS)).isFalse();
  }

  private boolean checkWithLag(int seat, long lagSteps) {
    nowNanos += StandbyLagMonitor.CHECK_INTERVAL_NANOS;
    files.getFinalityRecord(0).publishFinalStep(FINAL_STEP);
    files.getFinalityRecord(seat).publishHeartbeat(nowNanos, true);
    files.getFinalityRecord(seat).publishAppliedStep(FINAL_STEP - lagSteps);
    return monitor.isLagging(nowNanos);
  }
}

package dev.novara.sequencer;

import static org.assertj.core.api.Assertions.assertThat;

import dev.novara.protocol.lane.EventFiles;
import dev.novara.protocol.lane.EventSettings;
import dev.novara.protocol.lane.FinalityRecord;
import java.lang.foreign.Arena;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

final class LocalSequencerMonitorTest {
  private static final long MILLISECOND = 1_000_000;

  @AutoClose private final Arena arena = Arena.ofShared();
  private final FinalityRecord record =
      EventFiles.allocate(arena, new EventSettings(1, 1, 8, 8)).getFinalityRecord(0);
  private char state = 'R';
  private char roundState = 'S';
  private boolean hasRunnableThread;
  private boolean isReady = true;
  private long nowNanos = 1L << 50;
  private final LocalSequencerMonitor monitor =
      new LocalSequencerMonitor(
          record,
          () -> state,
          () -> roundState,
          () -> hasRunnableThread,
          50 * MILLISECOND,
          nowNanos);

  @Test
  void anExitIsSeenWithinAMillisecond() {
    assertThat(runMillis(5, this::publishHeartbeat)).isFalse();
    state = 'X';
    assertThat(runMillis(1, () -> {})).isTrue();
  }

  @Test
  void aStoppedProcessIsDownUntilItResumes() {
    runMillis(5, this::publishHeartbeat);
    state = 'T';
    assertThat(runMillis(2, () -> {})).isFalse();
    assertThat(runMillis(2, () -> {})).isTrue();
    assertThat(runMillis(2, this::publishHeartbeat)).isFalse();
  }

  @Test
  void aFrozenProcessIsDownAfterTwentyMilliseconds() {
    runMillis(5, this::publishHeartbeat);
    state = 'S';
    assertThat(runMillis(19, () -> {})).isFalse();
    assertThat(runMillis(3, () -> {})).isTrue();
  }

  @ParameterizedTest
  @ValueSource(chars = {'R', 'D'})
  void aThreadThatWaitsForACpuOrADiskIsNoFailure(char waitingState) {
    runMillis(5, this::publishHeartbeat);
    state = waitingState;
    assertThat(runMillis(100, () -> {})).isFalse();
  }

  @Test
  void oneThreadThatWaitsForALockIsNoFailure() {
    runMillis(5, this::publishHeartbeat);
    state = 'S';
    roundState = 'R';
    assertThat(runMillis(100, () -> {})).isFalse();
  }

  @Test
  void aSafepointWhoseCollectorWaitsForACpuIsStarvation() {
    runMillis(5, this::publishHeartbeat);
    state = 'S';
    hasRunnableThread = true;
    assertThat(runMillis(100, () -> {})).isFalse();
    assertThat(monitor.isStarved()).isTrue();

    runMillis(2, this::publishHeartbeat);
    assertThat(monitor.isStarved()).isFalse();
  }

  @ParameterizedTest
  @ValueSource(chars = {'T', 'S', 'X'})
  void aPauseOrAnExitIsNoStarvation(char failedState) {
    isReady = false;
    runMillis(5, this::publishHeartbeat);
    state = failedState;
    runMillis(100, () -> assertThat(monitor.isStarved()).isFalse());
  }

  @Test
  void aStandbyThatIsNotReadyActsOnlyOnAnExit() {
    isReady = false;
    runMillis(5, this::publishHeartbeat);
    state = 'T';
    assertThat(runMillis(100, () -> {})).isFalse();
    state = 'X';
    assertThat(runMillis(2, () -> {})).isTrue();
  }

  @Test
  void aFreezeOfTheWholeHostIsNoFailure() {
    runMillis(5, this::publishHeartbeat);
    state = 'S';
    runMillis(1, () -> {});
    nowNanos += 63L * 3_600_000 * MILLISECOND;
    assertThat(runMillis(10, () -> {})).isFalse();
  }

  private void publishHeartbeat() {
    record.publishHeartbeat(nowNanos, true);
  }

  private boolean runMillis(int duration, Runnable localSequencer) {
    boolean isDown = false;
    for (int count = 0; count < 10 * duration; count++) {
      nowNanos += MILLISECOND / 10;
      localSequencer.run();
      isDown = monitor.isDown(isReady, nowNanos);
    }
    return isDown;
  }
}

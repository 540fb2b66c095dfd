package dev.novara.sequencer.round;

import static org.assertj.core.api.Assertions.assertThat;

import org.agrona.concurrent.CachedNanoClock;
import org.junit.jupiter.api.Test;

final class ScratchEngineTest {
  private static final int ROUND_COUNT = 20_000;

  @Test
  void nearlyEveryRoundCommitsStepsWhateverTheInterval() {
    var clock = new CachedNanoClock();
    clock.update(1_000_000_000);
    int committedRoundCount = 0;
    try (var engine = new ScratchEngine(clock)) {
      for (int round = 0; round < ROUND_COUNT; round++) {
        clock.advance(round % 100 == 0 ? 50_000_000 : 6000);
        committedRoundCount += engine.runRound(clock.nanoTime()) > 0 ? 1 : 0;
      }
    }

    assertThat(committedRoundCount).isGreaterThan(ROUND_COUNT * 9 / 10);
  }
}

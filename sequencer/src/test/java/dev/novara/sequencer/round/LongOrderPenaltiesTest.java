package dev.novara.sequencer.round;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class LongOrderPenaltiesTest {
  private static final long MILLISECOND = 1_000_000;

  private final LongOrderPenalties penalties = new LongOrderPenalties(5000);

  @Test
  void penaltyDoesNotWaitForThatOfAnotherFirm() {
    penalties.chargeFirm(0, 200_000, 0);
    penalties.chargeFirm(1, 16_000, 0);

    assertThat(penalties.hasPenalty(1, 10 * MILLISECOND - 1)).isTrue();
    assertThat(penalties.hasPenalty(1, 10 * MILLISECOND)).isFalse();
    assertThat(penalties.hasPenalty(0, 239 * MILLISECOND)).isTrue();
    assertThat(penalties.hasPenalty(2, 0)).isFalse();
  }

  @Test
  void penaltyIsCapped() {
    penalties.chargeFirm(0, 16_000_000, 0);
    penalties.chargeFirm(0, 16_000_000, MILLISECOND);

    assertThat(penalties.hasPenalty(0, 500 * MILLISECOND)).isTrue();
    assertThat(penalties.hasPenalty(0, 501 * MILLISECOND)).isFalse();
    assertThat(penalties.hasUncappedPenalty(0, 501 * MILLISECOND)).isTrue();
  }

  @Test
  void debtRunsOut() {
    penalties.chargeFirm(0, 16_000, 0);
    penalties.chargeFirm(1, 16_000, 0);
    penalties.chargeFirm(1, 8_000, 40 * MILLISECOND);

    assertThat(penalties.hasPenalty(1, 40 * MILLISECOND)).isFalse();
  }
}

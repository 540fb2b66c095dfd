package dev.novara.gateway.owner;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.logging.Logger;
import java.util.stream.LongStream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Random faults, after which each firm's reports are compared with the log. */
final class FixSimulationTest {
  private static final int SEED_COUNT = Integer.getInteger("fix.seedCount", 20);
  private static final Logger GATEWAY_LOGGER = Logger.getLogger("dev.novara.gateway");

  @BeforeAll
  static void disableLogging() {
    GATEWAY_LOGGER.setLevel(java.util.logging.Level.SEVERE);
  }

  @AfterAll
  static void restoreLogging() {
    GATEWAY_LOGGER.setLevel(null);
  }

  static LongStream listSeeds() {
    return LongStream.range(0, SEED_COUNT);
  }

  @ParameterizedTest
  @MethodSource("listSeeds")
  void everyRequestHasOneAnswerAndEveryFillOneReport(long seed) {
    new RandomFixRun(seed).runAndCheck();
  }

  @ParameterizedTest
  @MethodSource("listSeeds")
  void resetsClosesAndRestoresLoseNoReportAndFlagEveryRepetition(long seed) {
    new RandomResetRun(seed).runAndCheck();
  }

  @Test
  void theCheckCatchesAFenceThatExcludesNothing() {
    assertThatThrownBy(
            () ->
                listSeeds()
                    .mapToObj(RandomFixRun::new)
                    .forEach(
                        run -> {
                          run.simulation.venue.acceptsOldTokens = true;
                          run.runAndCheck();
                        }))
        .isInstanceOfAny(AssertionError.class, IllegalStateException.class);
  }
}

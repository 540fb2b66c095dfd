package dev.novara.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import dev.novara.simulator.Coverage.Event;
import java.util.List;
import org.junit.jupiter.api.Test;

class NetworkSimulationTest {
  @Test
  void logHasAPrefixOfEachSessionsRecordsBeforeTheirSteps() {
    Simulation.Report report =
        Simulation.runSeeds(seed -> NetworkSimulation.runSeed(seed, true, null), 1, 30, 1, _ -> {});

    assertThat(report.violations()).isEmpty();
    assertThat(report.coverage().getCount(Event.FINAL_GATEWAY_RECORDS)).isGreaterThan(10_000);
  }

  @Test
  void remoteFirmsTradeAgainAfterARestore() {
    Simulation.Report report =
        Simulation.runSeeds(
            seed -> NetworkSimulation.runSeed(seed, seed % 2 == 0, null),
            NetworkSimulation.FIRST_RESTORE_SEED,
            10,
            1,
            _ -> {});

    assertThat(report.violations()).isEmpty();
    assertThat(report.coverage().getCount(Event.RESTORES)).isPositive();
  }

  @Test
  void seedsKeepEveryPromiseToRemoteFirms() {
    Simulation.Report report =
        Simulation.runSeeds(seed -> NetworkSimulation.runSeed(seed, null), 1, 60, 1, _ -> {});

    assertThat(report.violations()).isEmpty();
    assertThat(
            List.of(
                Event.BUSY_RESPONSES,
                Event.REVOKED_RESULTS,
                Event.CLIENT_MOVES,
                Event.DISCONNECT_CANCELS))
        .allMatch(event -> report.coverage().getCount(event) > 0);
  }
}

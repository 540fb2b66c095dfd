package dev.novara.gateway.owner;

import static org.assertj.core.api.Assertions.assertThat;

import dev.novara.gateway.model.FixSimulation;
import dev.novara.gateway.model.ModelVenue;
import dev.novara.gateway.model.SimulatedFirm;
import org.junit.jupiter.api.Test;

final class SecondRestoreTest {
  /** It exceeds the 4,096 epochs that a cache knows. */
  private static final int FAILOVER_COUNT = 4100;

  private final FixSimulation simulation = new FixSimulation(1);
  private final ModelVenue venue = simulation.venue;

  @Test
  void aRestoreBeforeTheOldestCachedEpochRebuildsTheCache() {
    SimulatedFirm firm = simulation.createFirm(1);
    simulation.logOn(firm, 0, "");
    int backupStep = venue.getLastStep();
    venue.restoreLog(backupStep);
    simulation.runUntil(() -> !firm.isConnected());
    simulation.runFor(2000);
    simulation.logOn(firm, 0, " 141=Y");
    for (int count = 0; count < 20; count++) {
      simulation.exchange(firm, "35=D 54=2 44=100 38=10 11=a" + count, "150=0");
    }
    firm.disconnect();
    for (int count = 0; count < FAILOVER_COUNT; count++) {
      venue.failOver(venue.getLastStep());
    }
    simulation.logOn(firm, 0, "");
    firm.disconnect();
    simulation.runFor(2000);
    venue.restoreLogAgain(backupStep);
    simulation.restartGateway(1);

    simulation.logOn(firm, 1, " 141=Y");

    assertThat(firm.isLoggedOn()).isTrue();
  }
}

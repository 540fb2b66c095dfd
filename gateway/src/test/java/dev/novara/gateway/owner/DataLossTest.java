package dev.novara.gateway.owner;

import static org.assertj.core.api.Assertions.assertThat;

import dev.novara.gateway.model.FixSimulation;
import dev.novara.gateway.model.MemoryTable;
import dev.novara.gateway.model.ModelGateway;
import dev.novara.gateway.model.ModelVenue;
import dev.novara.gateway.model.SimulatedFirm;
import org.junit.jupiter.api.Test;

/** Gateways that are started with {@code --accept-data-loss}. */
final class DataLossTest {
  private final FixSimulation simulation = new FixSimulation(1);
  private final ModelVenue venue = simulation.venue;
  private final SimulatedFirm firm = simulation.createFirm(1);

  @Test
  void aGatewayThatHasCaughtUpAcceptsNoLaterGap() {
    simulation.restartGateway(1, ModelGateway.createEmptyTables(), true);
    simulation.logOn(firm, 0, "");
    simulation.runFor(2000);
    simulation.isPaused[1] = true;
    enterOrderAndDeleteArchives();
    simulation.isPaused[1] = false;
    firm.connect(simulation.gateways[1], " 141=Y");
    simulation.runFor(3000);
    assertThat(firm.isLoggedOn()).isFalse();
    simulation.logOn(firm, 0, " 141=Y");
    simulation.exchange(firm, "35=H 11=a 54=2", "150=0 11=a 97=Y", "150=I 39=0");
  }

  @Test
  void anAcceptedLossIsStoredOnAnIdleVenue() {
    simulation.logOn(firm, 0, "");
    enterOrderAndDeleteArchives();
    simulation.restartGateway(0, ModelGateway.createEmptyTables(), true);
    simulation.runFor(5000);
    simulation.restartGateway(1, simulation.gateways[0].copyTables(), false);
    simulation.logOn(firm, 1, " 141=Y");
  }

  @Test
  void anAcceptedLossSurvivesAPowerLossRightAfterTheCatchUp() {
    simulation.logOn(firm, 0, "");
    enterOrderAndDeleteArchives();
    simulation.restartGateway(0, ModelGateway.createEmptyTables(), true);
    ModelGateway gateway = simulation.gateways[0];
    simulation.runUntil(gateway.agent.getFirstCatchUp()::isDone);
    simulation.restartGateway(
        1, gateway.tables.stream().map(MemoryTable::getFlushedCopy).toList(), false);
    simulation.logOn(firm, 1, " 141=Y");
  }

  private void enterOrderAndDeleteArchives() {
    simulation.exchange(firm, "35=D 54=2 44=100 38=10 11=a", "150=0");
    firm.disconnect();
    simulation.runFor(100);
    venue.firstStoredStep = venue.getLastStep() + 1L;
  }
}

package dev.novara.gateway.owner;

import static dev.novara.gateway.FixMessages.assertFields;
import static org.assertj.core.api.Assertions.assertThat;

import dev.novara.gateway.model.FixSimulation;
import dev.novara.gateway.model.ModelVenue;
import dev.novara.gateway.model.SimulatedFirm;
import dev.novara.protocol.ControlKind;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Steps with more events of one firm than a page of its list has. */
final class LargeCloseTest {
  private static final int ORDER_COUNT = 700;

  private final FixSimulation simulation = new FixSimulation(1);
  private final ModelVenue venue = simulation.venue;
  private final SimulatedFirm firm = simulation.createFirm(1);

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aCloseIsReportedOnceFromTheStoredStep(boolean isGatewayLost) {
    closeBetweenSessions();
    simulation.restartGateway(0);

    if (isGatewayLost) {
      int commitCount = venue.listCommitSizes(firm.number).size();
      firm.connect(simulation.gateways[1], "");
      simulation.runUntil(() -> venue.listCommitSizes(firm.number).size() > commitCount + 4);
      simulation.restartGateway(1);
      assertThat(firm.reports).isEmpty();
    }

    simulation.logOn(firm, 0, "");
    expectOrderReports("150=C");
  }

  @Test
  void aMassCancelCountsAndReportsEveryOrder() {
    enterOrders();

    firm.send("35=q 11=all 530=7");

    simulation.runUntil(() -> firm.reports.size() > ORDER_COUNT);
    assertFields(firm.reports.remove(), "35=r 533=" + ORDER_COUNT);
    expectOrderReports("150=4");
  }

  private void enterOrders() {
    simulation.logOn(firm, 0, "");
    for (int index = 0; index < ORDER_COUNT; index++) {
      firm.send("35=D 54=2 44=%d 38=10 11=%d".formatted(100 + index, index));
      simulation.tick();
    }
    expectOrderReports("150=0");
  }

  private void closeBetweenSessions() {
    enterOrders();
    firm.logOut();
    simulation.runFor(2000);
    firm.reports.clear();
    venue.addControl(0, ControlKind.CLOSE, 0);
    simulation.runFor(1000);
  }

  private void expectOrderReports(String fields) {
    simulation.expectReports(
        firm,
        IntStream.range(0, ORDER_COUNT)
            .mapToObj(index -> fields + " 11=" + index)
            .toArray(String[]::new));
  }
}

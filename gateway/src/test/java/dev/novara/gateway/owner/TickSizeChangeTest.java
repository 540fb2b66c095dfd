package dev.novara.gateway.owner;

import static dev.novara.gateway.FixMessages.getValue;
import static org.assertj.core.api.Assertions.assertThat;

import dev.novara.gateway.model.FixSimulation;
import dev.novara.gateway.model.ModelVenue;
import dev.novara.gateway.model.SimulatedFirm;
import dev.novara.protocol.ControlKind;
import dev.novara.protocol.OrderFlags;
import java.math.BigDecimal;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A firm's first Logon after a change of the tick size. */
final class TickSizeChangeTest {
  private static final String ORDER = "35=D 11=a 54=2 44=100 38=10";

  private final FixSimulation simulation = new FixSimulation(1);
  private final ModelVenue venue = simulation.venue;
  private final SimulatedFirm firm = simulation.createFirm(1);

  @Test
  void anOrderThatNeverReachedTheBookIsRejectedAtItsOwnPrice() {
    simulation.logOn(firm, 0, "");
    venue.forcedResultCode = 0;
    simulation.exchange(firm, ORDER);
    changeTickSize("0.5");
    venue.forcedResultCode = -1;

    simulation.logOn(firm, 0, "");

    simulation.expectReports(firm, "150=8 11=a 58=busy 44=100");
  }

  @Test
  void aRestingOrderRefusesTheLogonUntilItIsCanceled() {
    simulation.logOn(firm, 0, "");
    simulation.exchange(firm, ORDER, "150=0");
    changeTickSize("0.5");

    firm.connect(simulation.gateways[0], "");
    assertThat(simulation.runUntil(() -> !firm.isConnected())).isLessThan(1000);
    assertThat(getValue(firm.reports.remove(), 58)).contains("open orders were entered with 1");

    venue.addControl(firm.number, ControlKind.CANCEL_ALL, 0);
    simulation.logOn(firm, 0, "");
    simulation.expectReports(firm, "150=4 44=100");
  }

  @Test
  void theCancelOfALostSessionPrecedesTheCheck() {
    simulation.logOn(firm, 0, " 7001=Y");
    simulation.exchange(firm, ORDER, "150=0");
    changeTickSize("0.5");

    simulation.logOn(firm, 1, " 7001=Y");

    simulation.expectReports(firm, "150=4 44=100 58=cancel_on_disconnect");
  }

  @Test
  void aForeignOrderKeepsTheTickSizeOfItsStep() {
    venue.enterOrder(firm.number, 0, OrderFlags.SELL, 100, 1);
    changeTickSize("0.5");
    venue.bindOtherProgram(firm.number, 0);
    venue.enterOrder(firm.number, 0, OrderFlags.SELL, 100, 1);
    simulation.logOn(firm, 0, "");

    venue.enterOrder(0, 0, OrderFlags.BUY, 100, 2);

    simulation.expectReports(firm, "150=F 31=100 6=100", "150=F 31=50 6=50");
  }

  @Test
  void aGatewayThatIsLostInTheFirstLogonHasStoredItsTickSize() {
    venue.logsTickSizes = false;
    changeTickSize("0.01");
    long orderId = venue.getTimeMicros() - 1000;
    venue.enterOrder(firm.number, orderId, OrderFlags.SELL, 100, 1);
    simulation.runFor(10);
    firm.connect(simulation.gateways[0], "");
    int fenceStep = venue.getLastStep() + 1;
    simulation.runUntil(() -> venue.getLastStep() > fenceStep);
    simulation.restartGateway(0);
    simulation.logOn(firm, 1, " 141=Y");

    var query = simulation.gateways[1].agent.postTickSizeQuery(firm.number, -1);
    simulation.tick();

    assertThat(query.resultNow().getInstrument(venue.getLastStep(), orderId + 1).tickSize())
        .isEqualByComparingTo("0.01");
  }

  @ParameterizedTest
  @CsvSource({
    "0.5, 100, 150=I 39=2 44=100",
    "0.5, 50, 150=8 58=ambiguous_cl_ord_id",
    "3, 100, 35=j 58=ambiguous_cl_ord_id",
    "3, 101, 35=j 58=ambiguous_cl_ord_id",
    "3, 300, 150=8 58=ambiguous_cl_ord_id"
  })
  void aResendIsComparedByItsPriceAndNotByItsTicks(
      String tickSize, int price, String expectedReport) {
    simulation.logOn(firm, 0, "");
    simulation.exchange(firm, ORDER, "150=0");
    venue.enterOrder(0, 0, OrderFlags.BUY, 100, 10);
    simulation.expectReports(firm, "150=F 39=2");
    changeTickSize(tickSize);
    simulation.logOn(firm, 0, " 141=Y");
    simulation.runFor(100);
    firm.reports.clear();

    simulation.exchange(
        firm, "35=D 11=a 54=2 38=10 97=Y 60=19700101-00:00:00 44=" + price, expectedReport);
  }

  private void changeTickSize(String tickSize) {
    venue.tickSize = new BigDecimal(tickSize);
    simulation.restartGateway(0);
    simulation.restartGateway(1);
  }
}

package dev.novara.gateway.owner;

import static org.assertj.core.api.Assertions.assertThat;

import dev.novara.gateway.FixMessages;
import dev.novara.gateway.model.FixSimulation;
import dev.novara.gateway.model.SimulatedFirm;
import dev.novara.protocol.ControlKind;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** OrderMassStatusRequest and TradingSessionStatus. */
final class StatusMessagesTest {
  private final FixSimulation simulation = new FixSimulation(1);
  private final SimulatedFirm firm = simulation.createFirm(1);

  @BeforeEach
  void logOn() {
    simulation.logOn(firm, 0, "");
  }

  @Test
  void aMassStatusHasEachSelectedOpenOrder() {
    simulation.exchange(firm, "35=AF 584=x 585=7", "150=I 584=x 911=0 912=Y 37=NONE 39=8");
    simulation.exchange(firm, "35=D 11=a 54=2 44=100 38=5 1=desk", "150=0");
    simulation.exchange(firm, "35=D 11=b 54=1 44=90 38=5", "150=0");
    simulation.exchange(firm, "35=D 11=c 54=1 44=100 38=2", "150=0", "150=F", "150=F");

    simulation.exchange(
        firm, "35=AF 584=y 585=7", "150=I 584=y 11=a 39=1 151=3 911=2 912=N", "11=b 39=0 912=Y");
    simulation.exchange(firm, "35=AF 584=y 585=1 55=NOVARA 54=1", "11=b 911=1");
    simulation.exchange(firm, "35=AF 584=y 585=7 1=desk", "11=a 911=1");
  }

  @ParameterizedTest
  @CsvSource({
    "585=7 309=X, unsupported",
    "585=1 55=NOVARA 309=X, unsupported",
    "585=7 167=FUT, unsupported",
    "585=1, unknown_symbol",
    "585=3, unsupported",
    "585=7 336=1, unsupported",
    "585=1 55=OTHER, unknown_symbol"
  })
  void aMassStatusWithAnUnknownCriterionIsRejected(String fields, String reason) {
    simulation.exchange(firm, "35=AF 584=x " + fields, "35=j 372=AF 379=x 58=" + reason);
  }

  @Test
  void aLongMassStatusExcludesASecondOneAndEndsWithItsSession() {
    int orderCount = 500;
    for (int index = 0; index < orderCount; index++) {
      firm.send("35=D 54=2 44=100 38=1 11=" + index);
      simulation.runFor(3);
    }
    simulation.runUntil(() -> firm.reports.size() == orderCount);
    firm.reports.clear();
    firm.send("35=AF 584=x 585=7");
    firm.send("35=AF 584=y 585=7");
    simulation.runUntil(() -> firm.reports.size() == orderCount + 1);
    FixMessages.assertFields(firm.reports.getFirst(), "35=j 379=y 58=busy");
    FixMessages.assertFields(firm.reports.getLast(), "584=x 911=500 912=Y");

    firm.reports.clear();
    firm.send("35=AF 584=z 585=7");
    simulation.runUntil(() -> !firm.reports.isEmpty());
    firm.disconnect();
    simulation.logOn(firm, 0, "");
    simulation.runFor(100);
    assertThat(firm.reports).hasSizeLessThan(orderCount);
  }

  @Test
  void onlyASessionThatHasAskedForItGetsTheVenuesStatus() {
    simulation.venue.addControl(0, ControlKind.RESUME, 0);
    simulation.expectReports(firm);
    firm.resetNumbers(" 7006=Y");
    simulation.runUntil(firm::isLoggedOn);
    simulation.venue.addControl(0, ControlKind.HALT, 0);
    simulation.expectReports(firm, "35=h 336=1 340=1 325=Y");
    simulation.venue.addControl(0, ControlKind.RESUME, 0);
    simulation.venue.addControl(0, ControlKind.CLOSE, 0);
    simulation.expectReports(firm, "35=h 340=2", "35=h 340=3");

    firm.disconnect();
    simulation.runFor(10);
    simulation.venue.addControl(0, ControlKind.RESUME, 0);
    simulation.runFor(10);
    simulation.logOn(firm, 1, " 141=Y 7006=Y");
    simulation.expectReports(firm);
  }
}

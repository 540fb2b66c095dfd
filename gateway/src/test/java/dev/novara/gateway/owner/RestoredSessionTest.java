package dev.novara.gateway.owner;

import static dev.novara.gateway.FixMessages.getValue;
import static org.assertj.core.api.Assertions.assertThat;

import dev.novara.gateway.model.FixSimulation;
import dev.novara.gateway.model.ModelVenue;
import dev.novara.gateway.model.SimulatedFirm;
import dev.novara.protocol.OrderFlags;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A firm that has seen steps which a restore of the log has lost. */
final class RestoredSessionTest {
  private static final String ORDER = "35=D 54=2 44=100 38=10 ";

  private final FixSimulation simulation = new FixSimulation(1);
  private final ModelVenue venue = simulation.venue;
  private final SimulatedFirm firm = simulation.createFirm(1);

  @BeforeEach
  void startLog() {
    simulation.logOn(simulation.createFirm(2), 0, "");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {"35=q 530=7", "35=G 41=a 54=2 44=100 38=20", "35=F 41=a 54=2", ORDER + "59=1"})
  void noResentRequestWithAForgottenClOrdIdIsExecuted(String fields) {
    simulation.logOn(firm, 0, "");
    restoreLog(venue.getLastStep());
    simulation.logOn(firm, 0, " 141=Y");
    simulation.exchange(firm, ORDER + "11=a", "150=0");

    simulation.exchange(firm, fields + " 11=b 97=Y", "35=j 379=b 58=forgotten_cl_ord_id");

    simulation.exchange(firm, "35=H 11=a 54=2 97=Y", "150=I 39=0 38=10");
  }

  @Test
  void aFirmThatTheBackupLacksMustReset() {
    int backupStep = venue.getLastStep();
    simulation.logOn(firm, 0, "");
    simulation.exchange(firm, ORDER + "11=a", "150=0");
    restoreLog(backupStep);

    SimulatedFirm engine = simulation.createFirm(firm.number);
    engine.connect(simulation.gateways[0], " 34=3");
    simulation.runUntil(() -> !engine.reports.isEmpty() || engine.isLoggedOn());
    assertThat(engine.isLoggedOn()).isFalse();
    assertThat(getValue(engine.reports.remove(), 58)).startsWith("the venue's log was restored");

    simulation.logOn(firm, 1, " 141=Y");
    simulation.exchange(firm, ORDER + "11=a 97=Y", "35=j 58=forgotten_cl_ord_id");
  }

  @Test
  void aNewFirmOfARestoredLogStartsWithMsgSeqNum1() {
    restoreLog(venue.getLastStep());
    simulation.logOn(firm, 0, "");
    simulation.exchange(firm, ORDER + "11=a", "150=0");
    firm.disconnect();
    simulation.logOn(firm, 1, "");
  }

  @Test
  void noIdIsRepeatedAfterABinaryIdAboveTheTimeInMicroseconds() {
    venue.enterOrder(firm.number, 1000 * venue.getTimeMicros(), OrderFlags.BUY, 1, 1);
    simulation.logOn(firm, 0, "");
    simulation.exchange(firm, ORDER + "11=a", "58=busy");
    int backupStep = venue.getLastStep();
    List<String> lostIds = takeIds();
    restoreLog(backupStep);
    simulation.logOn(firm, 0, " 141=Y");
    simulation.expectReports(firm, "11=a 97=Y");

    assertThat(takeIds()).doesNotContainAnyElementsOf(lostIds);
  }

  @Test
  void noOrderIdIsRepeatedIfTheBackupPrecedesTheFirstRequestAfterALargeBinaryId() {
    venue.enterOrder(firm.number, 1000 * venue.getTimeMicros(), OrderFlags.BUY, 1, 1);
    simulation.runFor(10);
    int backupStep = venue.getLastStep();
    String lostOrderId = takeSecondOrderId();
    restoreLog(backupStep);

    assertThat(takeSecondOrderId()).as("the OrderID after the restore").isNotEqualTo(lostOrderId);
  }

  /** The clock reaches the lost id, which had continued a binary id of the lost history. */
  @ParameterizedTest
  @ValueSource(ints = {0, 1, 2, 3})
  void noOrderIdIsRepeatedThatHasContinuedALostBinaryIdAboveTheTime(int offset) {
    int backupStep = venue.getLastStep();
    venue.enterOrder(
        firm.number, venue.getTimeMicros() + 60_000_000 + offset / 2, OrderFlags.BUY, 1, 1);
    String lostOrderId = takeSecondOrderId();
    restoreLog(backupStep);
    simulation.logOn(firm, 0, " 141=Y");
    venue.utcClock = () -> Long.parseLong(lostOrderId) - 1 - offset % 2;

    firm.send(ORDER + "11=a");
    simulation.runUntil(() -> !firm.reports.isEmpty());

    assertThat(getValue(firm.reports.remove(), 37))
        .as("the OrderID after the restore")
        .isNotEqualTo(lostOrderId);
  }

  @Test
  void noExecIdIsRepeatedAfterARestoreWithAStepBackOfTheClock() {
    long timeMicros = venue.getTimeMicros();
    venue.utcClock = () -> timeMicros;
    int backupStep = venue.getLastStep();
    simulation.logOn(firm, 0, "");
    String lostExecId = takeIds().getFirst();
    restoreLog(backupStep);
    simulation.logOn(firm, 0, " 141=Y");

    assertThat(takeIds().getFirst()).isNotEqualTo(lostExecId);
  }

  /** Returns the ExecID of a rejection by the gateway, and the OrderID of an accepted order. */
  private List<String> takeIds() {
    firm.send("35=D 11=b 54=2 44=0.5 38=1");
    firm.send(ORDER + "11=c");
    simulation.runUntil(() -> firm.reports.size() == 2);
    return List.of(getValue(firm.reports.remove(), 17), getValue(firm.reports.remove(), 37));
  }

  /** The first order's id is below that of the binary order, which the gateway then learns. */
  private String takeSecondOrderId() {
    simulation.logOn(firm, 0, " 141=Y");
    simulation.exchange(firm, ORDER + "11=a", "58=busy");
    return takeIds().getLast();
  }

  private void restoreLog(int backupStep) {
    venue.restoreLog(backupStep);
    simulation.runUntil(() -> simulation.firms.stream().noneMatch(SimulatedFirm::isConnected));
    simulation.runFor(2000);
  }
}

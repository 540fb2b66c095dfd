package dev.novara.gateway.owner;

import static dev.novara.gateway.FixMessages.formatTime;
import static org.assertj.core.api.Assertions.assertThat;

import dev.novara.gateway.model.FixSimulation;
import dev.novara.gateway.model.SimulatedFirm;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A Logon that has waited in a paused gateway, which does not see the end of its connection. */
final class AbandonedLogonTest {
  private static final String ORDER = "35=D 11=a 54=2 44=100 38=10";

  private final FixSimulation simulation = new FixSimulation(1);
  private final SimulatedFirm firm = simulation.createFirm(1);

  /** It is not polled, so it neither answers nor closes its connection. */
  private final SimulatedFirm abandoned = new SimulatedFirm(simulation.venue, 1);

  @BeforeEach
  void startSessions() {
    simulation.logOn(firm, 0, "");
    firm.disconnect();
    simulation.runFor(2000);
  }

  @ParameterizedTest
  @ValueSource(ints = {0, -60})
  void itsOrdersAreNotExecutedAfterALaterSession(int laterClockOffsetSeconds) {
    simulation.isPaused[1] = true;
    abandoned.connect(simulation.gateways[1], " 141=Y");
    abandoned.send(ORDER);
    simulation.runFor(100);
    simulation.logOn(firm, 0, " 141=Y 52=" + formatTime(3 + laterClockOffsetSeconds));
    simulation.exchange(firm, ORDER + " 59=3 97=Y", "150=0", "150=4");

    resumeGateway();

    assertThat(simulation.venue.countOrders(firm.number)).isZero();
    simulation.logOn(firm, 0, "");
    simulation.expectReports(firm);
  }

  @ParameterizedTest
  @ValueSource(strings = {" 141=Y", " 34=50"})
  void itChangesNoSequenceNumberAndCancelsNothingAfterALaterSession(String fields) {
    simulation.isPaused[1] = true;
    abandoned.connect(simulation.gateways[1], fields + " 7001=Y");
    simulation.runFor(100);
    simulation.logOn(firm, 0, " 141=Y");
    simulation.exchange(firm, ORDER, "150=0");
    int expectedNumber = firm.getExpectedNumber();

    resumeGateway();

    simulation.logOn(firm, 0, "");
    simulation.runFor(4000);
    assertThat(firm.getExpectedNumber()).isEqualTo(expectedNumber + 1);
    assertThat(simulation.venue.countOrders(firm.number)).isEqualTo(1);
  }

  @Test
  void aLogonAfterAStepBackOfTheFirmsClockIsAccepted() {
    simulation.logOn(firm, 1, " 141=Y 52=" + formatTime(-60));
  }

  @Test
  void aLaterLogonIsAcceptedByAGatewayWhoseCacheIsBehind() {
    simulation.gateways[1].isFeedStalled = true;
    simulation.logOn(firm, 0, " 141=Y");
    firm.disconnect();
    simulation.runFor(10);
    firm.connect(simulation.gateways[1], " 141=Y");
    simulation.runFor(10);
    simulation.gateways[1].isFeedStalled = false;
    simulation.runUntil(firm::isLoggedOn);
  }

  private void resumeGateway() {
    firm.disconnect();
    simulation.runFor(100);
    simulation.isPaused[1] = false;
    simulation.runFor(200);
    abandoned.disconnect();
    simulation.runFor(200);
  }
}

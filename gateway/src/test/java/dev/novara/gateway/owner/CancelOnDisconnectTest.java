package dev.novara.gateway.owner;

import static dev.novara.gateway.FixMessages.formatTime;
import static dev.novara.gateway.FixMessages.getValue;
import static org.assertj.core.api.Assertions.assertThat;

import dev.novara.gateway.model.FixSimulation;
import dev.novara.gateway.model.ModelVenue;
import dev.novara.gateway.model.SimulatedFirm;
import dev.novara.gateway.orders.DisconnectState;
import dev.novara.protocol.ExpectedToFail;
import dev.novara.protocol.OrderFlags;
import dev.novara.protocol.OrderType;
import java.math.BigDecimal;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The gateway's part of cancel on disconnect. */
final class CancelOnDisconnectTest {
  private static final String ORDER = "35=D 54=2 44=100 38=1 ";
  private static final String CANCEL_REPORT = "150=4 11=a 58=cancel_on_disconnect";
  private static final long TIMEOUT_NANOS = DisconnectState.TIMEOUT.toNanos();
  private static final long HOUR_NANOS = Duration.ofHours(1).toNanos();

  /** A Logon within a session has taken its whole effect after this many ticks. */
  private static final int LOGON_TICK_COUNT = 12;

  enum Loss {
    CONNECTION,
    GATEWAY,
    /** The firm logs on to another gateway at once. */
    GATEWAY_BEFORE_LOGON
  }

  private final FixSimulation simulation = new FixSimulation(1);
  private final ModelVenue venue = simulation.venue;
  private final SimulatedFirm firm = simulation.createFirm(1);

  @Test
  void aSessionKeepsItsOrdersUntilItsEndAlsoAcrossFailovers() {
    enterFirstOrder();
    for (int count = 0; count < 3; count++) {
      simulation.runFor(2000);
      venue.failOver(0);
    }
    assertThat(venue.countOrders(firm.number)).isOne();

    firm.disconnect();
    simulation.runFor(100);
    assertThat(venue.countOrders(firm.number)).isZero();
    assertThat(venue.getTimeoutNanos(firm.number)).isZero();
    simulation.logOn(firm, 1, "");
    simulation.expectReports(firm, CANCEL_REPORT);
  }

  @ParameterizedTest
  @ValueSource(longs = {1L << 62, Long.MAX_VALUE - 1_000_000, Long.MAX_VALUE})
  void aSessionsEndCancelsTheOrdersAfterAnyIdOfAnotherProgram(long orderId) {
    venue.bindOtherProgram(firm.number, 0);
    venue.enterOrder(firm.number, orderId - venue.getLastStep() - 1, OrderFlags.SELL, 100, 1);
    simulation.logOn(firm, 0, " 7001=Y");
    assertThat(venue.countOrders(firm.number)).isOne();

    firm.disconnect();
    simulation.runFor(4000);

    assertThat(venue.countOrders(firm.number)).isZero();
    assertThat(venue.getTimeoutNanos(firm.number)).isZero();
    int lastStep = venue.getLastStep();
    simulation.runFor(1000);
    assertThat(venue.getLastStep()).isEqualTo(lastStep);
    simulation.logOn(firm, 1, " 7001=Y");
  }

  @Test
  void aLogonIsAnsweredOnlyAfterItsRegistrationIsFinal() {
    simulation.logOn(firm, 0, "");
    simulation.runFor(10);
    venue.isFinalityStalled = true;
    firm.resetNumbers(" 7001=Y");
    simulation.runFor(6000);
    assertThat(firm.isLoggedOn()).isFalse();

    venue.isFinalityStalled = false;
    expectUnconfirmedLogout();
    assertThat(firm.isConnected()).isFalse();
    assertThat(firm.getLogonReplyCount()).isOne();
    assertThat(venue.getTimeoutNanos(firm.number)).isZero();
    assertThat(venue.countSteps(OrderType.MASS_CANCEL)).isZero();
  }

  @Test
  void aLogonWithinASessionChangesIt() {
    simulation.logOn(firm, 0, "");
    for (boolean isEnabled : List.of(true, false, true)) {
      firm.resetNumbers(isEnabled ? " 7001=Y" : "");
      simulation.runUntil(firm::isLoggedOn);
      // A registration starts before the reply, and ends after it.
      assertThat(venue.getTimeoutNanos(firm.number)).isEqualTo(TIMEOUT_NANOS);
      simulation.runFor(10);
      assertThat(venue.getTimeoutNanos(firm.number)).isEqualTo(isEnabled ? TIMEOUT_NANOS : 0);
    }
    firm.disconnect();
    simulation.runFor(100);
    assertThat(venue.countSteps(OrderType.MASS_CANCEL)).isOne();
  }

  @Test
  void aRefusedLogonThatTurnsItOffCancelsTheOrders() {
    enterFirstOrder();
    firm.resetNumbers(" 52=" + formatTime(-600));
    simulation.runUntil(() -> !firm.isConnected());
    simulation.runFor(100);
    assertThat(venue.countOrders(firm.number)).isZero();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aSessionThatEndsBeforeTheEndOfItsRegistrationIsFinalCancelsTheOrders(boolean disconnects) {
    enterFirstOrder();
    simulation.runFor(10);
    venue.isFinalityStalled = true;
    firm.resetNumbers("");
    simulation.runFor(disconnects ? 500 : 6000);
    if (disconnects) {
      firm.disconnect();
      simulation.runFor(500);
    }
    assertThat(firm.isLoggedOn()).isFalse();

    venue.isFinalityStalled = false;
    simulation.runFor(1000);
    assertThat(firm.isConnected()).isFalse();
    assertThat(firm.getLogonReplyCount()).isOne();
    assertThat(venue.countOrders(firm.number)).isZero();
    if (!disconnects) {
      expectUnconfirmedLogout();
    }
  }

  @ParameterizedTest
  @MethodSource("listLossCases")
  void aLossDuringALogonThatTurnsItOffCancelsUnlessTheFirmHasTheReply(Loss loss, int tickCount) {
    enterFirstOrder();
    firm.resetNumbers("");
    simulation.runFor(tickCount);
    boolean hasReply = firm.isLoggedOn();
    if (loss == Loss.CONNECTION) {
      firm.disconnect();
    } else {
      simulation.restartGateway(0);
    }
    if (loss == Loss.GATEWAY_BEFORE_LOGON) {
      simulation.logOn(firm, 1, " 141=Y");
    }
    simulation.runFor(4000);

    assertThat(venue.getTimeoutNanos(firm.number)).isZero();
    if (!hasReply) {
      assertThat(venue.countOrders(firm.number)).isZero();
    } else if (loss == Loss.CONNECTION || tickCount == LOGON_TICK_COUNT) {
      assertThat(venue.countOrders(firm.number)).isOne();
    }
    assertThat(hasReply || tickCount < LOGON_TICK_COUNT).isTrue();
  }

  @ParameterizedTest
  @ValueSource(strings = {"35=5", ORDER + "11=b"})
  void aMessageThatFollowsALogonThatTurnsItOffIsNotCoveredByIt(String fields) {
    enterFirstOrder();
    firm.resetNumbers("");
    firm.send(fields);
    simulation.runUntil(() -> !firm.isConnected() || venue.countOrders(firm.number) == 2);
    long orderCount = venue.countOrders(firm.number);
    if (firm.isConnected()) {
      simulation.restartGateway(0);
    }
    simulation.runFor(4000);
    assertThat(venue.countOrders(firm.number)).isEqualTo(orderCount).isPositive();
  }

  @Test
  void aSessionKeepsItsRegistrationAliveUntilItHasEndedIt() {
    enterFirstOrder();
    firm.resetNumbers("");
    simulation.runUntil(firm::isLoggedOn);
    venue.closeLink(simulation.gateways[0]);
    venue.isFinalityStalled = true;
    simulation.gateways[0].isFeedStalled = true;
    simulation.runFor(4000);
    venue.isFinalityStalled = false;
    simulation.gateways[0].isFeedStalled = false;
    simulation.runFor(100);
    assertThat(venue.getTimeoutNanos(firm.number)).isZero();
    assertThat(venue.countOrders(firm.number)).isOne();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aRefusedLogonAfterTheLossOfAGatewayEndsNoRegistration(boolean hasLostEarlierSession) {
    if (hasLostEarlierSession) {
      enterFirstOrder();
      simulation.restartGateway(0);
    }
    takeOverFirm(HOUR_NANOS);
    firm.connect(simulation.gateways[0], " 141=Y 7001=Y");
    simulation.runUntil(() -> venue.getTimeoutNanos(firm.number) == TIMEOUT_NANOS);
    simulation.restartGateway(0);

    firm.connect(simulation.gateways[1], " 108=0");
    simulation.expectReports(firm, "35=5");
    assertThat(venue.getTimeoutNanos(firm.number)).isEqualTo(TIMEOUT_NANOS);
    simulation.runFor(4000);
    assertThat(venue.countOrders(firm.number)).isZero();
  }

  @ParameterizedTest
  @ValueSource(strings = {"", " 7001=Y"})
  void aLogonSoonAfterTheLossOfAGatewayCancelsTheEarlierOrdersOnly(String fields) {
    enterFirstOrder();
    simulation.restartGateway(0);
    firm.connect(simulation.gateways[1], fields);
    simulation.exchange(firm, ORDER + "11=b", CANCEL_REPORT, "150=0 11=b");
    simulation.runFor(4000);
    assertThat(venue.countOrders(firm.number)).isOne();
  }

  @Test
  void noOrderPassesAnEarlierSessionsCancel() {
    enterFirstOrder();
    simulation.restartGateway(0);
    venue.forcedResultCode = 0;
    simulation.logOn(firm, 1, "");
    simulation.exchange(firm, ORDER + "11=b", "150=8 58=busy");
    assertThat(venue.getTimeoutNanos(firm.number)).isEqualTo(TIMEOUT_NANOS);

    // The gateway keeps that registration alive no more.
    simulation.expectReports(firm, CANCEL_REPORT);
    venue.forcedResultCode = -1;
    simulation.exchange(firm, ORDER + "11=b", "150=0");
    assertThat(venue.countSteps(OrderType.MASS_CANCEL)).isZero();
  }

  @Test
  void aSessionThatOutlastsAPauseRegistersAgain() {
    enterFirstOrder();
    pauseUntilVenueCancel();
    simulation.isPaused[0] = false;
    simulation.expectReports(firm, CANCEL_REPORT);
    simulation.exchange(firm, ORDER + "11=b", "150=0");
    assertThat(venue.getTimeoutNanos(firm.number)).isEqualTo(TIMEOUT_NANOS);

    firm.disconnect();
    simulation.runFor(100);
    assertThat(venue.countOrders(firm.number)).isZero();
  }

  @Test
  void anEndedSessionsOrderDoesNotFollowTheVenuesCancel() {
    enterFirstOrder();
    pauseUntilVenueCancel();
    firm.send(ORDER + "11=b");
    simulation.isPaused[0] = false;
    simulation.tick();
    firm.disconnect();

    simulation.runFor(100);
    simulation.logOn(firm, 0, "");
    simulation.expectReports(firm, CANCEL_REPORT, "150=8 11=b 58=busy");
    assertThat(venue.countSteps(OrderType.MASS_CANCEL)).isZero();
  }

  @ParameterizedTest
  @CsvSource({
    "true,true,0",
    "true,false,0",
    "false,true,0",
    "true,true,1",
    "true,false,1",
    "false,true,1",
    "false,false,1"
  })
  void aPausedGatewayLeavesAnotherProgramsOrdersAndRegistration(
      boolean hasTimedOut, boolean hasConnectionEnded, int timeoutHours) {
    enterFirstOrder();
    simulation.isPaused[0] = true;
    simulation.runFor(hasTimedOut ? 4000 : 1500);
    takeOverFirm(timeoutHours * HOUR_NANOS);
    long orderCount = venue.countOrders(firm.number);
    long controlCount = venue.countSteps(OrderType.CONTROL);
    if (hasConnectionEnded) {
      firm.disconnect();
    }
    simulation.gateways[0].isFeedStalled = true;
    simulation.isPaused[0] = false;
    simulation.runFor(2000);
    simulation.gateways[0].isFeedStalled = false;
    simulation.runFor(4000);

    assertThat(firm.isConnected()).isFalse();
    assertThat(venue.countSteps(OrderType.CONTROL)).isEqualTo(controlCount);
    simulation.logOn(firm, 0, "");
    simulation.runFor(4000);
    assertThat(venue.countOrders(firm.number)).isEqualTo(orderCount);
  }

  @Test
  void anEndedSessionThatTheVenueHasCanceledRemovesNoLaterOrder() {
    enterFirstOrder();
    simulation.restartGateway(0);
    simulation.runUntil(() -> venue.countOrders(firm.number) == 0);
    takeOverFirm(0);
    simulation.logOn(firm, 0, " 7001=Y");
    simulation.exchange(firm, ORDER + "11=b", CANCEL_REPORT, "150=0");
    assertThat(venue.countOrders(firm.number)).isEqualTo(2);

    // The venue's cancel does not stand in for that of the next session.
    firm.disconnect();
    simulation.runFor(100);
    assertThat(venue.countOrders(firm.number)).isZero();
  }

  @ParameterizedTest
  @ValueSource(strings = {" 34=2 141=Y", " 108=0", " 789=9", " 52=20200101-00:00:00"})
  void aRefusedLogonKeepsAnotherProgramsRegistration(String fields) {
    // It precedes the first step that the gateway reads.
    takeOverFirm(HOUR_NANOS);
    firm.connect(simulation.gateways[0], " 7001=Y" + fields);
    simulation.runUntil(() -> !firm.isConnected());
    simulation.expectReports(firm, "35=5");
    simulation.runFor(4000);
    assertThat(venue.getTimeoutNanos(firm.number)).isEqualTo(HOUR_NANOS);
    assertThat(venue.countOrders(firm.number)).isOne();
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        " 108=0",
        " 34=2 141=Y",
        " 789=9",
        " 52=20200101-00:00:00",
        " 98=9",
        " 43=Y",
        " 43=Y 122=20990101-00:00:00"
      })
  void refusedLogonsDoNotPostponeAnotherProgramsCancel(String fields) {
    takeOverFirm(Duration.ofSeconds(2).toNanos());

    for (int count = 0; count < 3; count++) {
      firm.connect(simulation.gateways[0], " 7001=Y" + fields);
      simulation.runFor(700);
      assertThat(firm.isConnected()).isFalse();
    }

    assertThat(venue.countOrders(firm.number)).as("resting orders").isZero();
  }

  @ParameterizedTest
  @ValueSource(strings = {" 108=0", " 52=20200101-00:00:00"})
  void aRefusedLogonChangesAnotherProgramsTimeoutAtNoTime(String fields) {
    takeOverFirm(HOUR_NANOS);

    firm.connect(simulation.gateways[0], " 7001=Y" + fields);

    for (int count = 0; count < 100; count++) {
      simulation.tick();
      assertThat(venue.getTimeoutNanos(firm.number)).isEqualTo(HOUR_NANOS);
    }
    simulation.expectReports(firm, "35=5");
  }

  @Test
  void logonsThatTheTickSizeRefusesDoNotPostponeAnotherProgramsCancel() {
    simulation.logOn(firm, 0, "");
    simulation.exchange(firm, ORDER + "11=a", "150=0");
    venue.tickSize = new BigDecimal("0.5");
    simulation.restartGateway(0);
    takeOverFirm(Duration.ofSeconds(2).toNanos());

    for (int count = 0; count < 3; count++) {
      firm.connect(simulation.gateways[0], " 141=Y 7001=Y");
      simulation.runFor(700);
      assertThat(firm.isConnected()).isFalse();
    }

    assertThat(venue.countOrders(firm.number)).as("resting orders").isZero();
  }

  @Test
  void aLogonAtAGatewayWithAStaleCacheCancelsTheLostSessionsOrders() {
    simulation.logOn(firm, 1, "");
    firm.disconnect();
    simulation.runFor(100);
    simulation.gateways[1].isFeedStalled = true;
    enterFirstOrder();
    simulation.restartGateway(0);

    firm.connect(simulation.gateways[1], " 7001=Y");
    simulation.runFor(100);
    simulation.gateways[1].isFeedStalled = false;
    simulation.runFor(100);

    assertThat(venue.countOrders(firm.number)).isZero();
  }

  @Test
  void aGatewayThatReturnsBeforeItsFeedRegistersNoLaterSessionsOrders() {
    enterFirstOrder();
    simulation.isPaused[0] = true;
    simulation.gateways[0].isFeedStalled = true;
    venue.closeLink(simulation.gateways[0]);
    SimulatedFirm successor = simulation.createFirm(firm.number);
    simulation.logOn(successor, 1, " 141=Y");
    simulation.runFor(100);
    successor.send(ORDER + "11=b");
    simulation.runFor(100);
    successor.disconnect();
    simulation.runFor(100);

    simulation.isPaused[0] = false;
    simulation.runFor(100);
    simulation.gateways[0].isFeedStalled = false;
    simulation.runFor(4000);

    assertThat(firm.isConnected()).isFalse();
    assertThat(venue.countOrders(firm.number)).isOne();
  }

  @ParameterizedTest
  @ValueSource(strings = {"", " 141=Y"})
  void aLogonThatWaitsAtAnotherGatewayDoesNotGetTheFirmAtAFailover(String fields) {
    enterFirstOrder();
    simulation.createFirm(firm.number).connect(simulation.gateways[1], fields);

    for (int count = 0; count < 12; count++) {
      simulation.runFor(50 + count);
      venue.failOver(Integer.MAX_VALUE);
    }

    simulation.exchange(firm, "35=H 11=a 54=2", "150=I 39=0");
  }

  @Test
  void aRefusedLogonDoesNotEndTheSessionOfASilentGateway() {
    simulation.logOn(simulation.createFirm(2), 1, "");
    enterFirstOrder();
    simulation.createFirm(firm.number).connect(simulation.gateways[1], "");

    simulation.isPaused[0] = true;
    simulation.runFor(300);
    simulation.isPaused[0] = false;

    simulation.exchange(firm, "35=H 11=a 54=2", "150=I 39=0");
  }

  @Test
  void aLogonWithPossDupFlagAndAnEarlierOrigSendingTimeRegisters() {
    simulation.logOn(firm, 0, " 7001=Y 43=Y 122=20200101-00:00:00");

    assertThat(venue.getTimeoutNanos(firm.number)).isEqualTo(TIMEOUT_NANOS);
  }

  @ParameterizedTest
  @CsvSource({"1, ' 141=Y 43=Y'", "0.5, ' 141=Y'"})
  void aLogonWithInvalidPossDupOrTickSizeDoesNotEndTheSessionOfASilentGateway(
      BigDecimal tickSize, String fields) {
    enterFirstOrder();
    venue.tickSize = tickSize;
    simulation.restartGateway(1);
    simulation.logOn(simulation.createFirm(2), 1, "");
    simulation.createFirm(firm.number).connect(simulation.gateways[1], fields);

    simulation.isPaused[0] = true;
    simulation.runFor(300);
    simulation.isPaused[0] = false;

    simulation.exchange(firm, "35=H 11=a 54=2", "150=I 39=0");
  }

  @Test
  void aLogonKeepsTheOrdersOfAProgramWithTheTimeoutOfASession() {
    enterFirstOrder();
    simulation.restartGateway(0);
    takeOverFirm(TIMEOUT_NANOS);

    simulation.logOn(firm, 1, "");
    simulation.runFor(4000);

    assertThat(venue.countOrders(firm.number)).isEqualTo(2);
  }

  @Test
  void aLogonRestartsTheTimeoutOfTheRegistrationThatItFinds() {
    takeOverFirm(TIMEOUT_NANOS);
    simulation.runFor(2950);

    simulation.logOn(firm, 0, " 7001=Y");
    simulation.isPaused[0] = true;
    simulation.runFor(2900);

    assertThat(venue.countOrders(firm.number)).isOne();
  }

  @Test
  @ExpectedToFail(
      value = "no step of the log shows whether the firm has received a Logon's reply",
      failure = "resting orders")
  void aLossJustAfterTheReplyToALogonThatTurnsItOffKeepsTheOrders() {
    enterFirstOrder();
    firm.resetNumbers("");
    simulation.runUntil(firm::isLoggedOn);

    simulation.restartGateway(0);
    simulation.runFor(4000);

    assertThat(venue.countOrders(firm.number)).as("resting orders").isOne();
  }

  @Test
  @ExpectedToFail(
      value = "no step of the log shows whether the firm has received a Logon's reply",
      failure = "resting orders")
  void aLossJustBeforeTheReplyToAValidLogonKeepsAnotherProgramsTimeout() {
    takeOverFirm(HOUR_NANOS);
    firm.connect(simulation.gateways[0], " 7001=Y");
    simulation.runUntil(() -> venue.getTimeoutNanos(firm.number) == TIMEOUT_NANOS);

    simulation.restartGateway(0);
    simulation.runFor(4000);

    assertThat(venue.countOrders(firm.number)).as("resting orders").isOne();
  }

  @Test
  void aRefusedLogonCancelsNoOrder() {
    simulation.logOn(firm, 0, "");
    simulation.exchange(firm, ORDER + "11=a", "150=0");
    firm.disconnect();
    firm.connect(simulation.gateways[1], " 7001=Y 52=" + formatTime(-600));
    simulation.runFor(5000);
    assertThat(venue.getTimeoutNanos(firm.number)).isZero();
    assertThat(venue.countOrders(firm.number)).isOne();
  }

  @Test
  void anAcceptedLogonEndsAnotherProgramsRegistration() {
    simulation.logOn(simulation.createFirm(2), 0, "");
    takeOverFirm(HOUR_NANOS);
    simulation.logOn(firm, 0, "");
    simulation.exchange(firm, ORDER + "11=a", "150=0");
    assertThat(venue.getTimeoutNanos(firm.number)).isZero();
    assertThat(venue.countOrders(firm.number)).isEqualTo(2);
  }

  @Test
  void theVenueCancelsForASessionThatEndsWhileTheFeedIsStalled() {
    enterFirstOrder();
    simulation.gateways[0].isFeedStalled = true;
    for (int index = 0; index < 10; index++) {
      simulation.exchange(firm, ORDER + "11=" + index);
    }
    firm.disconnect();
    simulation.runFor(3500);
    assertThat(venue.countOrders(firm.number)).isZero();
    simulation.logOn(firm, 1, "");
  }

  static Stream<Arguments> listLossCases() {
    return Arrays.stream(Loss.values())
        .flatMap(
            loss ->
                IntStream.rangeClosed(0, LOGON_TICK_COUNT)
                    .mapToObj(tickCount -> Arguments.of(loss, tickCount)));
  }

  private void expectUnconfirmedLogout() {
    simulation.runUntil(() -> !firm.reports.isEmpty());
    assertThat(getValue(firm.reports.element(), 58)).contains("7001", "has not confirmed");
    simulation.expectReports(firm, "35=5");
  }

  private void enterFirstOrder() {
    simulation.logOn(firm, 0, " 7001=Y");
    simulation.exchange(firm, ORDER + "11=a", "150=0");
  }

  private void pauseUntilVenueCancel() {
    simulation.isPaused[0] = true;
    simulation.runUntil(() -> venue.countOrders(firm.number) == 0);
  }

  private void takeOverFirm(long timeoutNanos) {
    venue.bindOtherProgram(firm.number, timeoutNanos);
    venue.enterOrder(firm.number, venue.getTimeMicros(), OrderFlags.SELL, 200, 1);
    simulation.runFor(10);
  }
}

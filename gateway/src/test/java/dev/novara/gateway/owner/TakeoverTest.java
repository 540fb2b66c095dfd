package dev.novara.gateway.owner;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import dev.novara.gateway.cache.FirmCache;
import dev.novara.gateway.model.FixSimulation;
import dev.novara.gateway.model.MemoryTable;
import dev.novara.gateway.model.ModelGateway;
import dev.novara.gateway.model.ModelVenue;
import dev.novara.gateway.model.SimulatedFirm;
import dev.novara.protocol.ControlKind;
import dev.novara.protocol.ExpectedToFail;
import dev.novara.protocol.OrderFlags;
import dev.novara.protocol.OrderType;
import java.util.List;
import java.util.stream.IntStream;
import org.agrona.concurrent.status.AtomicCounter;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A firm whose gateway, sequencer, cache or log is lost, or which also has another program. */
final class TakeoverTest {
  private static final String ORDER = "35=D 54=2 44=100 38=10 ";
  private static final int BUYER = 0;

  private final FixSimulation simulation = new FixSimulation(1);
  private final ModelVenue venue = simulation.venue;
  private final SimulatedFirm firm = simulation.createFirm(1);

  @Test
  void anotherGatewayContinuesTheSessionOfALostHost() {
    enterFirstOrder();
    simulation.isPaused[0] = true;
    buyQuantity(2);
    firm.connect(simulation.gateways[1], "");

    assertThat(simulation.runUntil(() -> !firm.reports.isEmpty())).isLessThan(50);
    simulation.expectReports(firm, "150=F 11=a 39=1 151=8 97=");
    simulation.exchange(firm, ORDER + "11=a", "150=8 103=6");
    simulation.exchange(firm, "35=F 11=b 41=a 54=2", "150=4 14=2");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void anEmptyOrOldCacheRepeatsAndForgetsNothing(boolean isEmpty) {
    enterFirstOrder();
    simulation.runFor(1000);
    List<MemoryTable> tables =
        isEmpty ? ModelGateway.createEmptyTables() : simulation.gateways[0].copyTables();
    buyQuantity(1);
    simulation.expectReports(firm, "150=F 151=9");
    simulation.exchange(firm, "35=D 11=b 54=2 44=101 38=1", "150=0");
    simulation.restartGateway(0, tables, false);
    buyQuantity(2);

    simulation.logOn(firm, 0, "");
    simulation.expectReports(firm, "150=F 11=a 32=2 39=1 151=7 97=");
    simulation.exchange(firm, "35=H 11=b 54=2", "150=I 39=0");
  }

  @Test
  void aNoticeOfAnotherProgramsOrderHasItsStateBeforeTheFill() {
    venue.enterOrder(firm.number, 0, OrderFlags.SELL, 100, 1000);
    simulation.logOn(firm, 0, " 7002=Y");
    buyQuantity(10);
    simulation.expectReports(firm, "7004=P 54=2 39=0 151=1000", "7004=F", "150=F 151=990");
    buyQuantity(20);
    simulation.expectReports(firm, "7004=P 39=1 14=10 151=990", "7004=F", "150=F 151=970");
  }

  @Test
  void aPausedGatewayThatResumesSendsAndLogsNothing() {
    enterFirstOrder();
    firm.send(ORDER + "11=b");
    simulation.gateways[0].runCycle();
    simulation.isPaused[0] = true;
    simulation.logOn(firm, 1, "");
    simulation.expectReports(firm, "150=0 11=b");

    simulation.isPaused[0] = false;
    simulation.runFor(200);
    assertThat(venue.countOrders(firm.number)).isEqualTo(2);
    assertThat(simulation.gateways[0].counters.getCounter("fix_sessions").get()).isZero();
    simulation.exchange(firm, ORDER + "11=c", "150=0");
  }

  @Test
  void aSecondLogonAtAnotherGatewayDoesNotDisturbTheSession() {
    enterFirstOrder();
    SimulatedFirm second = simulation.createFirm(firm.number);
    second.connect(simulation.gateways[1], " 141=Y");
    simulation.runUntil(() -> !second.isConnected());
    simulation.exchange(firm, "35=H 11=a 54=2", "150=I 39=0");
  }

  @Test
  void nothingIsSentBeforeItIsFinal() {
    enterFirstOrder();
    venue.isFinalityStalled = true;
    simulation.exchange(firm, "35=H 11=a 54=2");
    simulation.exchange(firm, "35=F 11=b 41=a 54=2");
    simulation.exchange(firm, ORDER + "11=c");
    simulation.exchange(firm, "35=F 11=d 41=c 54=2");

    venue.failOver(0);
    venue.isFinalityStalled = false;
    simulation.expectReports(
        firm, "150=I", "11=b 58=busy", "11=c 58=busy", "11=d 58=unknown_order");
  }

  @Test
  void aRevokedCancelIsRepeated() {
    enterFirstOrder();
    venue.isFinalityStalled = true;
    simulation.exchange(firm, "35=F 11=b 41=a 54=2");
    venue.failOver(0);
    venue.isFinalityStalled = false;
    simulation.expectReports(firm, "150=4 11=b");
  }

  @Test
  void anOrderDuringAnOutageGetsBusyAfterIt() {
    enterFirstOrder();
    venue.failOver(Integer.MAX_VALUE);
    venue.hasSequencer = false;
    firm.send(ORDER + "11=b");
    simulation.runFor(10_000);
    venue.hasSequencer = true;
    simulation.expectReports(firm, "150=8 11=b 58=busy");
    simulation.exchange(firm, ORDER + "11=b", "150=0");
  }

  @ParameterizedTest
  @ValueSource(ints = {4900, 5100})
  void anOrderThatWaitsInTheLinkIsAppliedOnlyUntilItIsStale(int waitMillis) {
    enterFirstOrder();
    simulation.gateways[0].isLinkStalled = true;
    firm.send(ORDER + "11=b");
    firm.send("35=F 11=c 41=a 54=2");

    simulation.runFor(waitMillis);
    simulation.gateways[0].isLinkStalled = false;

    simulation.runUntil(() -> firm.reports.size() == 2);
    assertThat(venue.countOrders(firm.number)).isEqualTo(waitMillis < 5000 ? 1 : 0);
  }

  @Test
  void aLogonWaitsForASequencerUntilItsTimeout() {
    venue.hasSequencer = false;
    firm.connect(simulation.gateways[0], "");
    simulation.runFor(FirmOwner.START_TIMEOUT_NANOS / 1_000_000 - 1000);
    assertThat(firm.isConnected()).isTrue();
    simulation.runUntil(() -> !firm.isConnected());
  }

  @Test
  void aFirstLogonOutlastsFailedQueries() {
    simulation.gateways[0].areQueriesFailing = true;
    firm.connect(simulation.gateways[0], "");
    simulation.runFor(3000);
    simulation.gateways[0].areQueriesFailing = false;
    simulation.runUntil(firm::isLoggedOn);
  }

  @Test
  void aGatewayWithoutFixStateFollowsNoLog() {
    buyQuantity(1);
    simulation.runFor(3000);
    assertThat(simulation.gateways[0].tables).allMatch(table -> table.getEntryCount() == 0);
  }

  @Test
  void aRestoredLogRestoresTheSessionsOfItsTime() {
    enterFirstOrder();
    int backupStep = venue.getLastStep();
    simulation.exchange(firm, "35=F 11=b 41=a 54=2", "150=4");
    simulation.runFor(1000);
    simulation.isPaused[1] = true;
    venue.restoreLog(backupStep);
    simulation.runUntil(() -> !firm.isConnected());
    simulation.restartGateway(1);

    simulation.logOn(firm, 1, " 141=Y");
    simulation.expectReports(firm, "150=0 11=a 97=Y");
    simulation.exchange(firm, "35=F 11=b 41=a 54=2", "150=4");
  }

  @Test
  void afterARestoreAFirmGetsPossResendOnWhatItMayHaveSeen() {
    enterFirstOrder();
    firm.disconnect();
    simulation.runFor(10);
    buyQuantity(2);
    simulation.runFor(10);
    int backupStep = venue.getLastStep();
    simulation.logOn(firm, 0, "");
    simulation.exchange(firm, ORDER + "11=b", "150=F 97=", "150=0");
    venue.restoreLog(backupStep);
    simulation.runUntil(() -> !firm.isConnected());

    simulation.logOn(firm, 1, " 141=Y");
    simulation.expectReports(firm, "150=0 11=a 97=Y", "150=F 32=2 97=Y");
    simulation.exchange(firm, ORDER + "11=b 97=Y", "35=j 58=forgotten_cl_ord_id");
    buyQuantity(3);
    simulation.expectReports(firm, "150=F 32=3 97=");
    firm.disconnect();
    simulation.logOn(firm, 0, "");
  }

  @Test
  void afterARestoreTheAnswerToAPendingRequestOfTheBackupHasPossResend() {
    enterFirstOrder();
    venue.forcedResultCode = 0;
    simulation.exchange(firm, "35=F 11=b 41=a 54=2");
    int backupStep = venue.getFinalStep();
    venue.forcedResultCode = -1;
    simulation.expectReports(firm, "150=4 11=b");

    venue.restoreLog(backupStep);
    simulation.runUntil(() -> !firm.isConnected());
    simulation.logOn(firm, 1, " 141=Y");

    simulation.expectReports(firm, "150=0 11=a 97=Y", "35=9 11=b 58=busy 97=Y");
    simulation.exchange(firm, "35=F 11=b 41=a 54=2", "150=4 97=");
  }

  @Test
  void aGatewayThatHasNotReadARestoreCommitsNothingFromItsCache() {
    enterFirstOrder();
    int backupStep = venue.getLastStep();
    simulation.exchange(firm, ORDER + "11=b", "150=0");
    simulation.exchange(firm, ORDER + "11=c", "150=0");
    firm.disconnect();
    simulation.runFor(10);
    simulation.gateways[0].isFeedStalled = true;
    venue.restoreLog(backupStep);

    firm.connect(simulation.gateways[0], " 141=Y");
    simulation.runFor(100);
    simulation.gateways[0].isFeedStalled = false;
    simulation.runUntil(() -> !firm.isConnected());

    simulation.logOn(firm, 1, " 141=Y");
    simulation.expectReports(firm, "150=0 11=a 97=Y");
  }

  @Test
  void stepsThatAreInNoArchiveNeedACacheOrTheOperatorsConsent() {
    enterFirstOrder();
    simulation.runFor(1000);
    venue.firstStoredStep = venue.getLastStep() + 1L;
    simulation.restartGateway(0, ModelGateway.createEmptyTables(), false);
    firm.connect(simulation.gateways[0], " 141=Y");
    simulation.runFor(3000);
    assertThat(firm.isLoggedOn()).isFalse();
    assertThat(simulation.gateways[0].counters.getCounter("fix_lanes_without_feed").get())
        .isEqualTo(ModelVenue.LANE_COUNT);

    simulation.restartGateway(0, simulation.gateways[1].copyTables(), false);
    simulation.logOn(firm, 0, " 141=Y");
    simulation.expectReports(firm, "150=0 11=a 97=Y");

    simulation.restartGateway(0, ModelGateway.createEmptyTables(), true);
    buyQuantity(2);
    simulation.logOn(firm, 0, " 141=Y");
    simulation.exchange(firm, ORDER + "11=a 97=Y", "35=j 58=forgotten_cl_ord_id");
    buyQuantity(3);
    simulation.expectReports(firm, "150=F 11= 39=1 151=5");
    firm.disconnect();
    simulation.logOn(firm, 1, "");
    simulation.exchange(firm, "35=H 11=a 54=2", "150=I 58=unknown_order");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aRestoreOfAPrunedLogNeedsTheArchiveOrACacheFromBeforeTheBackup(boolean hasArchive) {
    enterFirstOrder();
    simulation.runFor(1000);
    List<MemoryTable> earlierTables = simulation.gateways[1].copyTables();
    int backupStep = venue.getLastStep();
    simulation.exchange(firm, "35=F 11=b 41=a 54=2", "150=4");
    venue.restoreLog(backupStep);
    venue.firstStoredStep = backupStep + 1L;
    AtomicCounter failedLaneCount =
        simulation.gateways[0].counters.getCounter("fix_lanes_without_feed");
    simulation.runUntil(() -> failedLaneCount.get() == ModelVenue.LANE_COUNT);

    if (hasArchive) {
      venue.firstStoredStep = 1;
    } else {
      simulation.restartGateway(0, earlierTables, false);
    }

    simulation.logOn(firm, 0, " 141=Y");
    simulation.exchange(firm, "35=H 11=a 54=2", "150=0 11=a 97=Y", "150=I 39=0");
  }

  @Test
  void theOrdersOfABinaryClientAreNotQueuedBeyondTheLimitAndKeepTheirQuantity() {
    fillQueueWithABinaryClientsSteps();
    int entryCount = simulation.gateways[0].tables.get(1).getEntryCount();
    for (int index = 0; index < 100; index++) {
      venue.enterOrder(firm.number, venue.getTimeMicros(), OrderFlags.SELL, 100, 10);
    }
    buyQuantity(10 + 95 * 10 + 4);
    simulation.runFor(1000);
    assertThat(simulation.gateways[0].tables.get(1).getEntryCount()).isEqualTo(entryCount);

    simulation.restartGateway(0);
    simulation.logOn(firm, 0, "");
    simulation.expectReports(firm, "150=F 11=a 39=2", "150=F 11= 32=1 39=2");
    buyQuantity(5);
    simulation.expectReports(firm, "150=F 11= 39=1 151=1");
  }

  @Test
  @ExpectedToFail(
      value = "an unlimited queue would grow by millions of steps a second",
      failure = "the reports after the Logon")
  void theNextLogonReportsTheFillsOfAnotherProgramsOrdersBeyondTheLimit() {
    fillQueueWithABinaryClientsSteps();
    buyQuantity(10);

    simulation.logOn(firm, 0, "");
    simulation.runFor(1000);

    assertThat(firm.reports).hasSizeGreaterThan(1);
    assertThat(firm.reports).as("the reports after the Logon").hasSize(3);
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1})
  void theNextLogonReportsTheFillsOfAnotherProgramsOrders(int gatewayIndex) {
    enterFirstOrder();
    firm.disconnect();
    simulation.runFor(1000);
    venue.bindOtherProgram(firm.number, 0);
    venue.enterOrder(firm.number, venue.getTimeMicros(), OrderFlags.SELL, 100, 10);
    buyQuantity(13);
    buyQuantity(2);
    simulation.restartGateway(0);

    simulation.logOn(firm, gatewayIndex, "");

    simulation.expectReports(
        firm, "150=F 11=a 39=2", "150=F 11= 54=2 32=3 39=1 151=7", "150=F 11= 14=5 151=5");
    buyQuantity(5);
    simulation.expectReports(firm, "150=F 11= 14=10 39=2");
  }

  @Test
  void theFillsOfOneOrderOfABinaryClientCountTowardsTheLimit() {
    simulation.logOn(firm, 0, "");
    firm.disconnect();
    simulation.runFor(1000);
    int entryCount = simulation.gateways[0].tables.get(1).getEntryCount();
    venue.bindOtherProgram(firm.number, 0);
    venue.enterOrder(firm.number, 0, OrderFlags.SELL, 100, 1_000_000);

    for (int index = 0; index < FirmCache.MAX_FOREIGN_PART_COUNT; index++) {
      buyQuantity(1);
    }
    simulation.runFor(2000);

    // Each fill is a step and an event.
    assertThat(simulation.gateways[0].tables.get(1).getEntryCount() - entryCount)
        .isCloseTo(FirmCache.MAX_FOREIGN_PART_COUNT / 2, within(10));
  }

  /** The order "a" and one of the binary client are filled, and another of 10 rests. */
  private void fillQueueWithABinaryClientsSteps() {
    enterFirstOrder();
    firm.disconnect();
    simulation.runFor(1000);
    venue.bindOtherProgram(firm.number, 0);
    venue.enterOrder(firm.number, venue.getTimeMicros(), OrderFlags.SELL, 100, 1);
    buyQuantity(11);
    venue.enterOrder(firm.number, venue.getTimeMicros(), OrderFlags.SELL, 100, 10);
    for (int index = 0; index < FirmCache.MAX_FOREIGN_PART_COUNT; index++) {
      venue.enterOrder(firm.number, 0, OrderFlags.SELL, 100, 1);
    }
    simulation.runFor(1000);
  }

  @Test
  void aSessionContinuesAfterAResetOfIds() {
    enterFirstOrder();
    venue.addControl(firm.number, ControlKind.RESET_IDS, 0);
    simulation.expectReports(firm, "150=4 11=a 58=canceled_by_operator");
    simulation.exchange(firm, ORDER + "11=a 97=Y", "150=I 39=4");
    simulation.exchange(firm, ORDER + "11=b", "150=0");
    simulation.restartGateway(0);
    venue.bindOtherProgram(firm.number, 0);
    venue.enterOrder(firm.number, venue.getTimeMicros(), OrderFlags.SELL, 200, 1);
    buyQuantity(2);
    simulation.logOn(firm, 1, "");
    simulation.expectReports(firm, "150=F 11=b 151=8");
  }

  @Test
  void aBinaryClientsOrdersAfterAResetOfIdsAreReportedAtTheNextLogon() {
    enterFirstOrder();
    firm.disconnect();
    simulation.runFor(10);
    venue.addControl(firm.number, ControlKind.RESET_IDS, 0);
    venue.bindOtherProgram(firm.number, 0);
    venue.enterOrder(firm.number, 0, OrderFlags.SELL, 100, 10);
    buyQuantity(2);
    simulation.logOn(firm, 1, "");
    simulation.expectReports(firm, "150=4 11=a 58=canceled_by_operator", "150=F 11= 151=8");
    buyQuantity(3);
    simulation.expectReports(firm, "150=F 11= 151=5");
  }

  @Test
  void aResetOfIdsEndsTheOrdersOfAnotherProgramThatExceedsTheLimit() {
    long orderId = 1_000_000;
    simulation.logOn(firm, 0, "");
    firm.disconnect();
    simulation.runFor(1000);
    venue.bindOtherProgram(firm.number, 0);
    venue.enterOrder(firm.number, orderId - venue.getLastStep() - 1, OrderFlags.SELL, 100, 30);
    buyQuantity(20);
    for (int index = 0; index < FirmCache.MAX_FOREIGN_PART_COUNT; index++) {
      venue.enterOrder(firm.number, orderId, OrderFlags.SELL, 200, 1);
    }
    venue.addControl(firm.number, ControlKind.RESET_IDS, 0);
    venue.enterOrder(firm.number, orderId - venue.getLastStep() - 1, OrderFlags.SELL, 100, 10);
    simulation.runFor(1000);
    simulation.logOn(firm, 0, "");
    simulation.expectReports(firm, "150=F 11= 38=30 14=20");

    buyQuantity(4);

    simulation.expectReports(firm, "150=F 11= 38=10 14=4 151=6");
  }

  @Test
  void aDiscardedSessionExecutesNoResentOrderAfterAResetOfIds() {
    enterFirstOrder();
    simulation.restartGateway(0);
    venue.addControl(firm.number, ControlKind.RESET_IDS, 0);
    simulation.runFor(10);
    venue.firstStoredStep = venue.getLastStep() + 1L;
    simulation.restartGateway(0, ModelGateway.createEmptyTables(), true);

    simulation.logOn(firm, 0, " 141=Y");
    simulation.exchange(firm, ORDER + "11=a 97=Y", "35=j 58=forgotten_cl_ord_id");
    SimulatedFirm idleFirm = simulation.createFirm(4);
    simulation.logOn(idleFirm, 0, "");
    simulation.exchange(idleFirm, ORDER + "11=a 97=Y", "150=0");
  }

  @Test
  void anEqualOrderUnderTheSameIdIsAnotherPrograms() {
    simulation.logOn(firm, 0, "");
    simulation.runFor(10);
    venue.forcedResultCode = 0;
    firm.send(ORDER + "11=a");
    simulation.tick();
    long id = venue.getTimeMicros() + 1;
    simulation.runFor(10);
    simulation.restartGateway(0);
    venue.bindOtherProgram(firm.number, 0);
    venue.enterOrder(firm.number, id - venue.getLastStep() - 1, OrderFlags.SELL, 100, 10);

    simulation.logOn(firm, 1, "");
    simulation.expectReports(firm, "150=8 11=a 58=busy");
  }

  @Test
  void theBacklogOfOneFirmDelaysNoOther() {
    SimulatedFirm other = simulation.createFirm(4);
    simulation.logOn(other, 0, "");
    simulation.logOn(firm, 0, "");
    for (int count = 1; count <= 1000; count++) {
      firm.send(ORDER + "11=" + count);
      if (count % 50 == 0) {
        simulation.runFor(10);
      }
    }
    simulation.runUntil(() -> firm.reports.size() == 1000);
    firm.reports.clear();
    long orderCount = venue.countOrders(firm.number);
    venue.addControl(firm.number, ControlKind.CANCEL_ALL, 0);
    other.send(ORDER + "11=a");

    simulation.runUntil(() -> !other.reports.isEmpty());
    assertThat((long) firm.reports.size()).isLessThan(orderCount / 2);
    simulation.runUntil(() -> firm.reports.size() == orderCount);
  }

  @Test
  void aBurstOfManyFirmsIsTakenInShortCycles() {
    List<SimulatedFirm> firms = IntStream.range(1, 41).mapToObj(simulation::createFirm).toList();
    firms.forEach(other -> simulation.logOn(other, 0, ""));
    firms.forEach(other -> IntStream.range(0, 60).forEach(id -> other.send(ORDER + "11=" + id)));
    AtomicCounter messageCount =
        simulation.gateways[0].counters.getCounter("fix_received_messages_total");
    while (firms.stream().anyMatch(other -> other.reports.size() < 60)) {
      long previousCount = messageCount.get();
      simulation.tick();
      assertThat(messageCount.get() - previousCount).isLessThanOrEqualTo(8L * firms.size());
    }
    assertThat(venue.countSteps(OrderType.LIMIT)).isEqualTo(60L * firms.size());
  }

  private void enterFirstOrder() {
    simulation.logOn(firm, 0, "");
    simulation.exchange(firm, ORDER + "11=a", "150=0");
  }

  private void buyQuantity(int quantity) {
    venue.enterOrder(BUYER, 0, OrderFlags.BUY, 100, quantity);
  }
}

package dev.novara.gateway.upgrade;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.novara.gateway.FixMessages;
import dev.novara.gateway.link.FirmBinding;
import dev.novara.gateway.model.FixSimulation;
import dev.novara.gateway.model.ModelVenue;
import dev.novara.gateway.model.SimulatedFirm;
import dev.novara.gateway.orders.DisconnectState;
import dev.novara.gateway.store.Table;
import dev.novara.protocol.OrderFlags;
import dev.novara.protocol.OrderType;
import dev.novara.protocol.feed.ControlState;
import dev.novara.protocol.ingress.BindMode;
import dev.novara.protocol.ingress.UnbindCause;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import org.agrona.CloseHelper;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Firm 1 has a resting order for 10 in a store of release 0.5.0, whose gateway has stopped. */
final class StoreImportTest {
  private static final int FIRM = 1;
  private static final int BUYER = 0;
  private static final long MARKER_MILLIS = 1000;
  private static final int HISTORY_COUNT = 3000;

  @TempDir private Path directory;
  private FixSimulation simulation = new FixSimulation(1);
  private ModelVenue venue = simulation.venue;
  private char storedTimeInForce = '1';
  private long resumeStep = 1;
  private final List<Object> storedNotices = new ArrayList<>();
  private OldStore store;
  private StoreImport storeImport;

  @AfterEach
  void closeStore() {
    CloseHelper.close(store);
  }

  /** The fills come before, during and after attempts that failovers and restarts end. */
  @Test
  void eachFillIsReportedOnceWhereverTheImportIsInterrupted() throws IOException {
    writeStore(Map.of());
    for (int seed = 1; seed <= 40; seed++) {
      simulation = new FixSimulation(seed);
      simulation.hasRandomDelays = true;
      venue = simulation.venue;
      enterStoredOrder();
      buyOne();
      startImport();
      for (int faultCount = 0; !storeImport.isComplete(); ) {
        tick();
        if (faultCount < 8 && simulation.random.nextInt(10) == 0) {
          faultCount++;
          injectFault();
        }
      }
      buyOne();
      SimulatedFirm firm = simulation.createFirm(FIRM);
      simulation.logOn(firm, 1, "");

      simulation.expectReports(
          firm,
          IntStream.rangeClosed(1, venue.listFills(FIRM).size())
              .mapToObj(count -> "150=F 11=a 97= 14=" + count)
              .toArray(String[]::new));
      simulation.exchange(
          firm, "35=D 11=id" + (HISTORY_COUNT - 1) + " 54=2 44=100 38=1", "150=8 103=6");
    }
  }

  @Test
  void aStoreThatHasReportedEveryStepIsImportedInAnIdleVenue() throws IOException {
    resumeStep = 3;
    writeStore(Map.of());
    enterStoredOrder();

    runImport();

    SimulatedFirm firm = simulation.createFirm(FIRM);
    simulation.logOn(firm, 0, "");
    simulation.exchange(firm, "35=H 11=a 54=2", "39=0");
  }

  @Test
  void aRepeatedImportKeepsWhatTheFirmHasDoneSince() throws IOException {
    writeStore(Map.of());
    enterStoredOrder();
    runImport();
    SimulatedFirm firm = simulation.createFirm(FIRM);
    simulation.logOn(firm, 1, "");
    simulation.exchange(firm, "35=F 11=b 41=a 54=2", "150=4");
    int lastStep = venue.getLastStep();

    runImport();

    assertThat(venue.getLastStep()).isEqualTo(lastStep);
    simulation.exchange(firm, "35=H 11=b 54=2", "39=4");
  }

  @Test
  void anotherGatewayRefusesTheFirmUntilItsImportIsComplete() throws IOException {
    writeStore(Map.of());
    enterStoredOrder();
    startImport();
    while (venue.countSteps(OrderType.CONTROL) < 3) {
      tick();
    }
    simulation.restartGateway(0);
    SimulatedFirm firm = simulation.createFirm(FIRM);

    firm.connect(simulation.gateways[1], "");
    simulation.runUntil(() -> !firm.isConnected());

    runImport();
    simulation.logOn(firm, 1, " 141=Y");
    simulation.exchange(firm, "35=H 11=a 54=2", "39=0");
  }

  @Test
  void anInterruptedImportIsDiscardedOnlyIfTheOperatorAcceptsItsLoss() throws IOException {
    writeStore(Map.of());
    enterStoredOrder();
    startImport();
    while (venue.countSteps(OrderType.CONTROL) < 3) {
      tick();
    }
    simulation.restartGateway(0, simulation.gateways[0].tables, true);
    SimulatedFirm firm = simulation.createFirm(FIRM);
    firm.connect(simulation.gateways[1], " 141=Y");
    simulation.runUntil(() -> !firm.isConnected());

    simulation.logOn(firm, 0, " 141=Y");

    simulation.exchange(firm, "35=D 11=a 54=2 44=100 38=1 97=Y", "35=j 58=forgotten_cl_ord_id");
    buyOne();
    simulation.expectReports(firm, "150=F 11= 151=9");
    firm.disconnect();
    simulation.logOn(firm, 1, "");
  }

  @Test
  void aFirmThatAnotherProgramHoldsWaitsAndIsRefusedUntilItIsImported() throws IOException {
    writeStore(Map.of());
    enterStoredOrder();
    FirmBinding binding =
        simulation.gateways[1].bind(FIRM, 1, 0, BindMode.TAKE_OVER, new IdleListener());
    simulation.runFor(10);
    startImport();
    assertThat(storeImport.findWaitingFirms()).isNull();
    while (storeImport.findWaitingFirms() == null) {
      tick();
    }
    assertThat(storeImport.findWaitingFirms()).containsExactly(FIRM);
    simulation.gateways[0].agent.postUnimportedFirms(storeImport.findWaitingFirms());
    binding.close();
    SimulatedFirm firm = simulation.createFirm(FIRM);
    firm.connect(simulation.gateways[0], " 141=Y");
    simulation.runUntil(() -> !firm.isConnected());

    while (!storeImport.isComplete()) {
      tick();
    }
    simulation.gateways[0].agent.postUnimportedFirms(storeImport.findWaitingFirms());
    simulation.logOn(firm, 0, " 141=Y");
    simulation.exchange(firm, "35=H 11=a 54=2", "39=0");
  }

  @Test
  void theOrdersOfASessionThatEndedWithTheOldGatewayAreCanceledWithoutALogon() throws IOException {
    writeStore(Map.of("cancel_on_disconnect", 1L));
    enterStoredOrder();
    venue.bindOtherProgram(FIRM, DisconnectState.TIMEOUT.toNanos());

    runImport();
    assertThat(venue.getTimeoutNanos(FIRM)).isEqualTo(DisconnectState.TIMEOUT.toNanos());
    simulation.gateways[0].agent.postRecovery(FIRM);

    assertThat(simulation.runUntil(() -> venue.countOrders(FIRM) == 0)).isLessThan(2000);
  }

  @Test
  void theRecoveryOfAnImportedFirmContinuesAfterAnOutage() throws IOException {
    storedTimeInForce = 0;
    writeStore(Map.of());
    enterStoredOrder();
    runImport();
    simulation.gateways[0].isLinkStalled = true;
    simulation.gateways[0].agent.postRecovery(FIRM);
    simulation.runFor(31_000);
    assertThat(venue.countSteps(OrderType.REDUCE)).isZero();

    simulation.gateways[0].isLinkStalled = false;
    simulation.runFor(1000);

    assertThat(venue.countSteps(OrderType.REDUCE)).as("requests for the day flag").isOne();
  }

  @Test
  void withoutTheMarkerInMemoryTheDueReportsArePossibleResends() throws IOException {
    writeStore(Map.of());
    Files.delete(directory.resolve("marker"));
    enterStoredOrder();
    buyOne();
    runImport();
    SimulatedFirm firm = simulation.createFirm(FIRM);

    simulation.logOn(firm, 0, "");
    simulation.expectReports(firm, "150=F 97=Y");
    buyOne();
    simulation.expectReports(firm, "150=F 97=");
  }

  @ParameterizedTest
  @CsvSource({"1,F", "2,R"})
  void anOpenNoticeEndsAsFinalOnlyIfTheLogHasItsStep(int epoch, String finality)
      throws IOException {
    String notice =
        "35=8 37=11 11=a 17=P-1-1 150=I 39=0 55=NOVARA 54=2 151=10 14=0 6=0 7004=P 7005=F";
    storedNotices.add(
        Map.of(
            "index", 0,
            "name", Map.of("epoch", epoch, "step", 3),
            "message", FixMessages.createMessage(notice).toString()));
    writeStore(Map.of());
    enterStoredOrder();
    buyOne();
    runImport();
    SimulatedFirm firm = simulation.createFirm(FIRM);

    simulation.logOn(firm, 0, " 7002=Y");

    String expectedNotice = "17=P-1-1 7005=F 97= 7004=" + finality;
    if (finality.equals("F")) {
      simulation.expectReports(firm, expectedNotice, "150=F 7004=");
    } else {
      simulation.expectReports(firm, "150=F 7004=", expectedNotice);
    }
    simulation.restartGateway(0);
    simulation.logOn(firm, 1, " 7002=Y");
    simulation.expectReports(firm);
  }

  @Test
  void aLaterMarkerInTheLogExposesAnOldCopy() throws IOException {
    writeStore(Map.of());
    enterStoredOrder();
    venue.addMarker(FIRM, MARKER_MILLIS + 1);

    assertThatThrownBy(this::runImport).hasMessageContaining("is an old copy");
    assertThat(venue.countSteps(OrderType.CONTROL)).isZero();
  }

  @Test
  void stepsThatNoArchiveHasEndTheImport() throws IOException {
    writeStore(Map.of());
    enterStoredOrder();
    venue.firstStoredStep = 3;

    assertThatThrownBy(this::runImport).hasMessageContaining("cannot read the steps that");
  }

  private void writeStore(Map<String, Long> extraCounters) throws IOException {
    Map<String, Long> counters = new HashMap<>(extraCounters);
    counters.putAll(
        Map.of(
            "next_id",
            12L,
            "applied_step",
            1L,
            "applied_part_count",
            1L,
            "retired_id_count",
            (long) HISTORY_COUNT));
    var random = new Random(1);
    try (var writer =
        new OldStoreWriter(directory.resolve("store"), 7, directory.resolve("marker"))) {
      writer.putFirm(FIRM, FIRM, resumeStep, counters);
      writer.putOrder(FIRM, 11, "a", storedTimeInForce);
      writer.putValue(OldStore.LOG_MARKER, FIRM, 0L, MARKER_MILLIS);
      storedNotices.forEach(
          notice -> writer.putValue(Table.PROVISIONAL_NOTICE.getCode(), FIRM, 0L, notice));
      // They take several commits.
      for (long index = 0; index < HISTORY_COUNT; index++) {
        var order =
            Map.of(
                "orderId",
                random.nextLong(1L << 40),
                "clOrdId",
                "id" + index,
                "side",
                "2",
                "isCanceled",
                true);
        writer.putValue(
            Table.HISTORY.getCode(), FIRM, "id" + index, Map.of("index", index, "order", order));
      }
      writer.commit();
    }
  }

  private void enterStoredOrder() {
    venue.enterOrder(FIRM, 10, OrderFlags.SELL, 100, 10);
    venue.addMarker(FIRM, MARKER_MILLIS);
    simulation.runUntil(() -> venue.getFinalStep() == 2);
  }

  private void buyOne() {
    venue.enterOrder(BUYER, 0, OrderFlags.BUY, 100, 1);
  }

  private void injectFault() {
    switch (simulation.random.nextInt(4)) {
      case 0 -> venue.failOver(simulation.chooseOpenStep());
      case 1 -> {
        simulation.restartGateway(0);
        startImport();
      }
      default -> buyOne();
    }
  }

  private void startImport() {
    CloseHelper.close(store);
    store =
        new OldStore(
            directory.resolve("store"),
            7,
            directory.resolve("absent"),
            directory.resolve("marker"));
    storeImport =
        new StoreImport(
            store,
            ModelVenue.LANE_COUNT,
            (_, _) -> true,
            simulation.gateways[0].createContext(simulation.random),
            this::queryControls);
  }

  private CompletableFuture<ControlState> queryControls() {
    simulation.runUntil(() -> venue.getFinalStep() == venue.getLastStep());
    var firm = new ControlState.Firm(FIRM, false, venue.getTimeoutNanos(FIRM), Map.of());
    return CompletableFuture.completedFuture(
        new ControlState(venue.getFinalStep(), false, Map.of(), List.of(firm)));
  }

  private void runImport() {
    startImport();
    while (!storeImport.isComplete()) {
      tick();
    }
  }

  private void tick() {
    assertThat(venue.clock.nanoTime()).isLessThan(TimeUnit.MINUTES.toNanos(1));
    simulation.tick();
    storeImport.poll();
  }

  private static final class IdleListener implements FirmBinding.Listener {
    @Override
    public void onBound(int epoch, long fenceStep) {}

    @Override
    public void onUnbound(UnbindCause cause) {}

    @Override
    public void onResponse(long id, int resultCode, long step, long detail) {}
  }
}

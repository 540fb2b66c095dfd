package dev.novara.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import dev.novara.protocol.ControlKind;
import dev.novara.protocol.ControlStep;
import dev.novara.protocol.OrderFlags;
import dev.novara.protocol.OrderType;
import dev.novara.protocol.ResultCode;
import dev.novara.protocol.StepBatch;
import dev.novara.protocol.VenueLimit;
import dev.novara.protocol.block.BlockHeader;
import dev.novara.simulator.FinalLog.Input;
import java.util.List;
import org.junit.jupiter.api.Test;

class ControlScenarioTest {
  /** Above the ids that the clients draw. */
  private long lastOrderId = 1_000_000;

  @Test
  void controlsSurviveSnapshotsAndAPowerLossEverywhere() {
    try (var scenario = new Scenario(1, Scenario.ONE_HOST, 5)) {
      Cluster cluster = scenario.cluster;
      stopLoad(scenario);
      applyControls(
          scenario,
          ControlStep.create(ControlKind.ADD_FIRM, 7),
          ControlStep.createFirmLimit(7, VenueLimit.MAX_QUANTITY, 5),
          ControlStep.create(ControlKind.SUSPEND_FIRM, 0),
          ControlStep.create(ControlKind.HALT, 0));
      for (int count = 0; count < 20; count++) {
        assertThat(scenario.applyRequest(createSellOrder(7, 5))).isEqualTo(ResultCode.HALTED);
      }
      scenario.runMillis(10);

      cluster.hosts.forEach(cluster::cutPower);
      cluster.hosts.forEach(cluster::restorePower);

      assertThat(scenario.applyRequest(createSellOrder(7, 5))).isEqualTo(ResultCode.HALTED);
      applyControls(scenario, ControlStep.create(ControlKind.RESUME, 0));
      assertThat(scenario.applyRequest(createSellOrder(0, 5))).isEqualTo(ResultCode.FIRM_SUSPENDED);
      assertThat(scenario.applyRequest(createSellOrder(7, 6))).isEqualTo(ResultCode.QUANTITY_LIMIT);
      assertThat(scenario.applyRequest(createSellOrder(7, 5))).isEqualTo(ResultCode.RESTING);
      scenario.checkPromises();
    }
  }

  @Test
  void haltThatIsRevokedIsAppliedByTheNextSequencer() {
    try (var scenario = new Scenario(1, Scenario.TWO_HOSTS)) {
      Cluster cluster = scenario.cluster;
      stopLoad(scenario);
      applyControls(scenario, ControlStep.create(ControlKind.RESUME, 0));
      SequencerService active = scenario.getActive();
      cluster.operator.addScriptedControl(ControlStep.create(ControlKind.HALT, 0));
      assertThat(
              cluster.environment.scheduler().runUntil(active::isHalted, Profile.MILLISECOND * 50))
          .isTrue();
      active.disable();

      cluster.waitUntil("the halt is final", cluster.operator::isIdle);

      assertThat(scenario.getActive().isHalted()).isTrue();
      active.enable();
      scenario.checkPromises();
    }
  }

  @Test
  void cancelOnDisconnectOutlivesTheLaneDirectory() {
    try (var scenario = createRegisteredScenario(Scenario.ONE_HOST)) {
      Cluster cluster = scenario.cluster;
      ClientService client = cluster.clients.getFirst();
      cluster.cutPower(client.getHost());
      client.disable();
      cluster.restorePower(client.getHost());

      assertOnlyFirmZeroIsCancelled(scenario);
      client.enable();
      scenario.checkPromises();
    }
  }

  @Test
  void cancelOnDisconnectOutlivesItsHost() {
    try (var scenario = createRegisteredScenario(Scenario.TWO_HOSTS)) {
      Host host = scenario.cluster.clients.getFirst().getHost();
      scenario.cluster.cutPower(host);

      assertOnlyFirmZeroIsCancelled(scenario);
      scenario.cluster.restorePower(host);
      scenario.checkPromises();
    }
  }

  @Test
  void anotherClientOfTheLaneDoesNotKeepAFirmConnected() {
    try (var scenario = createRegisteredScenario(Scenario.ONE_HOST)) {
      scenario.cluster.clients.getFirst().restartWithOptions(options -> options);

      assertOnlyFirmZeroIsCancelled(scenario);

      // That cancel has ended the registration.
      assertThat(scenario.applyRequest(createSellOrder(0, 1))).isEqualTo(ResultCode.RESTING);
      scenario.getActive().kill();
      scenario.runMillis(60);
      assertThat(scenario.cluster.finalLog.countOpenOrders(0)).isOne();
      scenario.checkPromises();
    }
  }

  @Test
  void clientCanEndItsRegistration() {
    try (var scenario = createRegisteredScenario(Scenario.ONE_HOST)) {
      ClientService client = scenario.cluster.clients.getFirst();
      client.restartWithOptions(options -> options.disableCancelOnDisconnect(0));
      assertThat(scenario.applyRequest(createSellOrder(0, 1))).isEqualTo(ResultCode.RESTING);
      client.disable();
      scenario.runMillis(60);

      assertThat(scenario.cluster.finalLog.countOpenOrders(0)).isEqualTo(2);
      client.enable();
      scenario.checkPromises();
    }
  }

  /** Firms 0 and 3 share lane 0 and have one final order each. Only firm 0 is registered. */
  private Scenario createRegisteredScenario(List<Integer> sequencerHosts) {
    var scenario =
        new Scenario(1, Profile.createSteady(sequencerHosts, Scenario.NO_SNAPSHOTS, true));
    stopLoad(scenario);
    for (int firm : new int[] {0, 3}) {
      scenario.applyRequest(
          new Input(StepBatch.packHeader(firm, OrderType.MASS_CANCEL, 0), ++lastOrderId, 0, 0));
      assertThat(scenario.applyRequest(createSellOrder(firm, 1))).isEqualTo(ResultCode.RESTING);
    }
    scenario.runMillis(20);
    assertThat(scenario.cluster.finalLog.countOpenOrders(0)).isOne();
    return scenario;
  }

  @Test
  void bandMovesAreOneIntervalOfLoggedTimeApartAfterUtcJumpsBack() {
    int intervalMillis = 300;
    try (var scenario = new Scenario(1, Scenario.ONE_HOST)) {
      stopLoad(scenario);
      for (int firm = 0; firm < 6; firm++) {
        applyControls(scenario, ControlStep.create(ControlKind.CANCEL_ALL, firm));
      }
      applyControls(scenario, new ControlStep(ControlKind.SET_PRICE_BAND, 0, intervalMillis, 1000));
      scenario.applyRequest(createSellOrder(0, 1));
      assertThat(scenario.applyRequest(createBuyOrder(1000))).isEqualTo(ResultCode.FILLED);
      // Logged time now advances at half speed.
      scenario.cluster.hosts.forEach(host -> host.advanceUtcClock(-3_000_000_000L));
      assertThat(scenario.applyRequest(createBuyOrder(1))).isEqualTo(ResultCode.RESTING);

      scenario.runMillis(2000);

      long[] timesMicros = findBandMoveTimes(scenario.cluster.finalLog);
      assertThat(timesMicros).hasSizeGreaterThan(1);
      for (int index = 1; index < timesMicros.length; index++) {
        assertThat(timesMicros[index] - timesMicros[index - 1])
            .isGreaterThanOrEqualTo(intervalMillis * 1000L);
      }
    }
  }

  private static long[] findBandMoveTimes(FinalLog log) {
    return log.getBlocks().stream()
        .filter(block -> block.getStepCount() == 1)
        .filter(block -> isBandMove(log.getStep(block.getFirstStep()).input()))
        .mapToLong(BlockHeader::getLastTimeMicros)
        .toArray();
  }

  private static boolean isBandMove(Input input) {
    ControlStep control =
        ControlStep.decode(input.header(), input.targetOrderId(), input.priceQuantity());
    return control != null && control.kind() == ControlKind.MOVE_PRICE_BAND;
  }

  private Input createBuyOrder(int price) {
    return new Input(
        StepBatch.packHeader(0, OrderType.LIMIT, OrderFlags.BUY),
        ++lastOrderId,
        0,
        StepBatch.packPriceQuantity(price, 1));
  }

  private static void assertOnlyFirmZeroIsCancelled(Scenario scenario) {
    FinalLog log = scenario.cluster.finalLog;
    scenario.cluster.waitUntil("firm 0 has no order", () -> log.countOpenOrders(0) == 0);
    scenario.runMillis(20);
    assertThat(log.countOpenOrders(3)).isOne();
  }

  private static void stopLoad(Scenario scenario) {
    scenario.setOffering(false);
    scenario.runMillis(5);
  }

  private static void applyControls(Scenario scenario, ControlStep... controls) {
    OperatorService operator = scenario.cluster.startOperator();
    List.of(controls).forEach(operator::addScriptedControl);
    scenario.cluster.waitUntil("the controls are final", operator::isIdle);
  }

  /** The price is above the drawn ones, so that the order rests. */
  private Input createSellOrder(int firm, int quantity) {
    return new Input(
        StepBatch.packHeader(firm, OrderType.LIMIT, OrderFlags.SELL),
        ++lastOrderId,
        0,
        StepBatch.packPriceQuantity(1000, quantity));
  }
}

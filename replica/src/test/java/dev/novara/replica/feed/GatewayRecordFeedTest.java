package dev.novara.replica.feed;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.novara.client.feed.FeedException;
import dev.novara.client.feed.FeedQueries;
import dev.novara.protocol.ControlKind;
import dev.novara.protocol.ControlStep;
import dev.novara.protocol.block.GatewayRecords;
import dev.novara.protocol.feed.FeedError;
import dev.novara.protocol.feed.FeedFilter;
import dev.novara.protocol.net.Principal;
import dev.novara.replica.feed.GeneratedLog.GatewayRow;
import dev.novara.replica.feed.GeneratedLog.Row;
import java.util.List;
import java.util.Random;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class GatewayRecordFeedTest extends FeedFixture {
  private static final Principal GATEWAY = Principal.ofGateway(0);

  private final Random random = new Random(1);

  @Test
  void theApplierReportsOnlyAGatewaysSubscription() {
    Applier applier = replicas.getFirst().feed.getApplier();
    log.addRestingOrders(1, 10);
    applyLog();
    runUntilComplete(subscribe(Principal.OPERATOR, 1, FeedFilter.ALL));
    assertThat(applier.hasGateway()).isFalse();

    RecordingSubscriber gateway = subscribe(GATEWAY, 1, FeedFilter.GATEWAY);
    runUntil(applier::hasGateway);
    gateway.client.unsubscribe();
    runUntil(() -> !applier.hasGateway());
  }

  @Test
  void deliversEachRecordOnceBeforeItsStepAlsoAcrossReplicas() {
    RecordingSubscriber live = subscribe(Principal.OPERATOR, 1, FeedFilter.GATEWAY);
    RecordingSubscriber moving = subscribe(Principal.OPERATOR, 1, FeedFilter.GATEWAY);
    moving.onRow =
        () -> {
          if (moving.rows.size() % 97 == 0) {
            moving.client.leaveReplica();
          }
        };
    for (int round = 0; round < 10; round++) {
      addBlocks(3);
      applyLog();
    }
    runUntilComplete(live);
    runUntilComplete(moving);

    assertThat(live.rows).isEqualTo(log.rows);
    assertThat(moving.rows).isEqualTo(log.rows);
  }

  @Test
  void replaysRecordsThatExceedTheRingFromEachStep() {
    addBlocks(20);
    long fullStep = log.getLastStep() + 1;
    for (int count = 0; count < GatewayRecords.MAX_SECTION_BYTES / 5; count++) {
      log.addGatewayRecord(count % 7, 1);
    }
    log.addRestingOrders(1, 2);
    applyLog();

    for (long step : new long[] {1, fullStep - 1, fullStep, fullStep + 1}) {
      RecordingSubscriber subscriber = subscribe(Principal.OPERATOR, step, FeedFilter.GATEWAY);
      runUntilComplete(subscriber);
      assertThat(subscriber.rows).isEqualTo(log.getRows(step));
    }
  }

  @Test
  void gatewayGetsTheRecordsOfItsSelectedLanes() {
    addBlocks(20);
    applyLog();
    RecordingSubscriber subscriber = subscribe(GATEWAY, 1, FeedFilter.GATEWAY);
    subscriber.client.selectLanes(0b101);
    runUntilComplete(subscriber);
    addBlocks(1);
    applyLog();
    runUntilComplete(subscriber);

    assertThat(selectRecords(subscriber.rows))
        .isNotEmpty()
        .isEqualTo(selectRecords(log.rows).stream().filter(row -> row.firm() % 3 != 1).toList());
  }

  @Test
  void otherFiltersPassNoRecord() {
    addBlocks(20);
    applyLog();
    for (boolean isOwnOnly : new boolean[] {false, true}) {
      RecordingSubscriber subscriber =
          subscribe(Principal.ofLane(1), 1, isOwnOnly ? FeedFilter.OWN_LANE : FeedFilter.ALL);
      runUntilComplete(subscriber);
      assertThat(subscriber.rows).isEqualTo(log.getLaneRows(1, 1, isOwnOnly));
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void keyOfAFirmOrLaneIsRefused(boolean isFirm) {
    addBlocks(1);
    applyLog();
    RecordingSubscriber subscriber =
        subscribe(isFirm ? Principal.ofFirm(1) : Principal.ofLane(1), 1, FeedFilter.GATEWAY);

    assertThatThrownBy(() -> runUntilComplete(subscriber))
        .isInstanceOf(FeedException.class)
        .hasMessageContaining(FeedError.FORBIDDEN.getDescription());
  }

  @Test
  void firstRecordStepIsTheFirstBindThatMayWriteInTheSelectedLanes() {
    log.addControlStep(ControlKind.SET_CANCEL_ON_DISCONNECT, 0, 0);
    long firstStep =
        log.addControlStep(ControlKind.SET_CANCEL_ON_DISCONNECT, 4, ControlStep.WRITES_RECORDS);
    long secondStep =
        log.addControlStep(ControlKind.SET_CANCEL_ON_DISCONNECT, 2, ControlStep.WRITES_RECORDS);
    log.addControlStep(ControlKind.SET_CANCEL_ON_DISCONNECT, 1, ControlStep.WRITES_RECORDS);
    log.addRandomBlocks(100);
    applyLog();
    // The replicas load the steps from their snapshots.
    replicas.forEach(ScriptedReplica::stop);
    replicas.forEach(ScriptedReplica::start);
    applyLog();
    FeedQueries queries = openQueries(GATEWAY);

    assertThat(
            LongStream.of(0b001, 0b010, 0b100, 0b111)
                .map(mask -> queries.getFirstRecordStep(mask, log.getLastStep())))
        .containsExactly(0L, firstStep, secondStep, firstStep);
    assertThatThrownBy(() -> openQueries(Principal.ofLane(1)).getFirstRecordStep(0b010, 0))
        .hasMessageContaining(FeedError.FORBIDDEN.getDescription());
  }

  private void addBlocks(int blockCount) {
    for (int index = 0; index < blockCount; index++) {
      for (int count = random.nextInt(8); count > 0; count--) {
        int length =
            random.nextInt(10) == 0 ? GatewayRecords.MAX_RECORD_BYTES : 1 + random.nextInt(130);
        log.addGatewayRecord(random.nextInt(7), length);
      }
      log.addRestingOrders(random.nextInt(7), 1);
      log.addRandomBlocks(1);
    }
  }

  private static List<GatewayRow> selectRecords(List<Row> rows) {
    return rows.stream().filter(GatewayRow.class::isInstance).map(GatewayRow.class::cast).toList();
  }
}

package dev.novara.client;

import static dev.novara.client.RequestType.LIMIT;
import static dev.novara.client.RequestType.MARKET;
import static dev.novara.client.ScriptedVenue.FINALITY_BOUND_NANOS;
import static dev.novara.client.ScriptedVenue.REQUEST_CAPACITY;
import static dev.novara.client.Side.BUY;
import static dev.novara.client.Side.SELL;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.novara.protocol.OrderType;
import dev.novara.protocol.StepBatch;
import dev.novara.protocol.lane.SessionRecord;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The callbacks of a running client. */
final class LaneClientTest extends MakerTakerFixture {
  @Test
  void reportsResponsesThenFillsThenFinality() {
    tradeOnce();
    assertThat(maker.takeLines()).containsExactly("ACCEPTED 1", "MAKER_FILL 1 SELL 3@100");
    assertThat(taker.takeLines()).containsExactly("FILLED 1", "TAKER_FILL 1 BUY 3@100");

    finalizeAndPoll(maker, taker);
    assertThat(maker.takeLines()).containsExactly("FINAL MAKER_FILL 1 SELL 3@100", "FINAL 1");
    assertThat(taker.takeLines()).containsExactly("FINAL TAKER_FILL 1 BUY 3@100", "FINAL 1");
    assertThat(makerFeed.getRefillCount()).isZero();
  }

  @Test
  void decodesTheQuantitiesAndReasonsOfResponses() {
    List<String> lines = new ArrayList<>();
    LaneListener listener =
        response ->
            lines.add(
                "%s %s %s traded=%d resting=%d removed=%d last=%d"
                    .formatted(
                        response.getType(),
                        response.getStatus(),
                        response.getRejectReason(),
                        response.getTradedQuantity(),
                        response.getRestingQuantity(),
                        response.getRemovedQuantity(),
                        response.getLastAppliedId()));
    LaneClientOptions options = createOptions();
    LaneClient client = venue.openClient(0, 0, venue.allocateState(options), listener, options);
    for (OrderRequest next :
        List.of(
            new OrderRequest().setOrder(0, 1, LIMIT, SELL, 100, 2),
            new OrderRequest().setOrder(2, 1, LIMIT, BUY, 100, 9),
            new OrderRequest().setReduce(2, 2, 1, 3),
            new OrderRequest().setReplace(2, 7, 1, 99, 6),
            new OrderRequest().setCancel(2, 5, 7),
            new OrderRequest().setOrder(0, 2, RequestType.POST_ONLY, SELL, 99, 1),
            new OrderRequest().setCancel(1, 1, 1))) {
      client.offer(next);
      runTicks(2);
      client.poll();
    }
    assertThat(lines)
        .containsExactly(
            "LIMIT ACCEPTED NONE traded=0 resting=2 removed=0 last=0",
            "LIMIT ACCEPTED NONE traded=2 resting=7 removed=0 last=0",
            "REDUCE ACCEPTED NONE traded=0 resting=0 removed=3 last=0",
            "REPLACE ACCEPTED NONE traded=0 resting=6 removed=4 last=0",
            "CANCEL REJECTED DUPLICATE_ID traded=0 resting=0 removed=0 last=7",
            "POST_ONLY REJECTED WOULD_CROSS traded=0 resting=0 removed=0 last=0",
            "CANCEL REJECTED INVALID_FIRM traded=0 resting=0 removed=0 last=0");
  }

  @Test
  void revokesTakerAndMakerAndAcceptsTheRevokedIdAgain() {
    tradeOnce();
    maker.takeLines();
    taker.takeLines();
    venue.failOver(0, 1, 1);
    venue.publishFinality();
    runTicks(2, maker, taker);
    assertThat(maker.takeLines()).containsExactly("REVOKED MAKER_FILL 1 SELL 3@100", "FINAL 1");
    assertThat(taker.takeLines()).containsExactly("REVOKED TAKER_FILL 1 BUY 3@100", "REVOKED 1");

    send(taker, request.setOrder(1, 1, MARKET, BUY, 0, 5));
    finalizeAndPoll(maker, taker);
    assertThat(taker.takeLines()).startsWith("FILLED 1", "TAKER_FILL 1 BUY 5@100");
    maker.verifyAgainstLog();
    taker.verifyAgainstLog();
  }

  @Test
  void currentEpochIsUnknownUntilAPollHasReadItAndWithoutASequencer() {
    tradeOnce();
    LaneClient client = maker.getClient();
    int epoch = client.getCurrentEpoch();
    assertThat(epoch).isPositive();
    venue.failOver(0, 1, 1);
    venue.publishFinality();
    assertThat(client.getCurrentEpoch()).isZero();
    runTicks(2, maker);
    assertThat(client.getCurrentEpoch()).isGreaterThan(epoch);
    venue.setHostRunning(0, false);
    runTicks(11 * BOUND_TICKS, maker);
    venue.publishCutOffHeartbeat(0);
    assertThat(client.getCurrentEpoch()).isZero();
  }

  @Test
  void reportsADelayOnceAndThenTheOutcome() {
    tradeOnce();
    taker.takeLines();
    runTicks(BOUND_TICKS - 10, taker);
    assertThat(taker.takeLines()).isEmpty();
    runTicks(2 * BOUND_TICKS, taker);
    assertThat(taker.takeLines()).containsExactly("DELAYED 1", "DELAYED TAKER_FILL 1 BUY 3@100");
    finalizeAndPoll(taker);
    assertThat(taker.takeLines()).endsWith("FINAL 1");
  }

  @Test
  void reportsADelayOrTheOutcomeInThePollThatEntersANewEpoch() {
    tradeOnce();
    finalizeAndPoll(taker);
    taker.takeLines();
    venue.failOver(0, 1, 2);
    runTicks(2, maker, taker);
    send(taker, request.setOrder(1, 2, LIMIT, BUY, 99, 1));
    assertThat(taker.takeLines()).containsExactly("ACCEPTED 2");
    venue.finalizeAll();
    runTicks(2 * BOUND_TICKS);

    runTicks(1, taker);
    List<String> lines = new ArrayList<>(taker.takeLines());
    assertThat(lines).containsAnyOf("DELAYED 2", "FINAL 2");
    runTicks(2, taker);
    lines.addAll(taker.takeLines());
    assertThat(lines).endsWith("FINAL 2").doesNotHaveDuplicates();
  }

  @Test
  void distinguishesFullRingsBusyAndDisconnection() {
    maker = new RecordedClient(venue, 0, createOptions().setOpenCapacity(2 * REQUEST_CAPACITY));
    for (int id = 1; id <= REQUEST_CAPACITY; id++) {
      assertThat(maker.offer(createOrder(id, SELL))).isEqualTo(OfferResult.ENQUEUED);
    }
    assertThat(maker.offer(createOrder(99, SELL))).isEqualTo(OfferResult.RING_FULL);
    venue.clock.advance(1_000_000);
    runTicks(12, maker);
    assertThat(maker.takeLines()).hasSize(REQUEST_CAPACITY).allMatch(l -> l.startsWith("BUSY"));

    for (int id = 100; id < 100 + 2 * REQUEST_CAPACITY; id++) {
      send(maker, createOrder(id, SELL));
    }
    assertThat(maker.offer(createOrder(200, SELL))).isEqualTo(OfferResult.OPEN_RESULTS_FULL);
    finalizeAndPoll(maker);

    venue.setHostRunning(0, false);
    runTicks(101 * BOUND_TICKS, maker);
    assertThat(maker.offer(createOrder(200, SELL))).isEqualTo(OfferResult.DISCONNECTED);
    venue.setHostRunning(0, true);
    runTicks(BOUND_TICKS, maker);
    assertThat(maker.offer(createOrder(200, SELL))).isEqualTo(OfferResult.ENQUEUED);
  }

  @Test
  void laneOfAClosedOrKilledClientHasNoEventLag() {
    lapMakerRing(100);
    var lagCounter = venue.counters.getCounter("lane_event_lag_steps", "lane", 0);
    assertThat(lagCounter.get()).isPositive();
    maker.getClient().close();
    runTicks(BOUND_TICKS);
    assertThat(lagCounter.get()).isZero();

    maker.restart(0);
    runTicks(BOUND_TICKS);
    assertThat(lagCounter.get()).isPositive();
    runTicks(101 * BOUND_TICKS);
    assertThat(lagCounter.get()).isZero();
  }

  @Test
  void refillsALappedRingWhileOtherLanesContinue() {
    lapMakerRing(100);
    assertThat(venue.counters.getCounter("lane_event_lag_steps", "lane", 0).get())
        .isGreaterThan(80);
    assertThat(venue.counters.getCounter("lane_event_lag_steps", "lane", 1).get()).isLessThan(20);
    taker.verifyAgainstLog();

    runTicks(100, maker);
    maker.verifyAgainstLog();
    assertThat(makerFeed.getRefillCount()).isOne();
    assertThat(makerFeed.isSubscribed()).isFalse();
  }

  @Test
  void reportsTheGapOfALappedRingWithoutAFeed() {
    maker = new RecordedClient(venue, 0, createOptions());
    lapMakerRing(100);
    maker.takeLines();
    runTicks(2, maker);
    assertThat(maker.takeLines()).containsExactly("DELAYED 1", "GAP 1-101", "FINAL 1");
    assertThatThrownBy(maker::verifyAgainstLog).isInstanceOf(AssertionError.class);

    send(taker, request.setOrder(1, 500, MARKET, BUY, 0, 2));
    runTicks(1, maker);
    assertThat(maker.takeLines()).containsExactly("MAKER_FILL 1 SELL 2@100");
  }

  @Test
  void receivesEventsWhileEveryRequestIsBusy() {
    send(maker, request.setOrder(0, 1, LIMIT, SELL, 100, 5));
    send(taker, request.setOrder(1, 1, MARKET, BUY, 0, 3));
    for (int id = 2; id < 40; id++) {
      maker.offer(createOrder(id, SELL).setSlackNanos(1));
      runTicks(1, maker);
      assertThat(maker.getClient().getUnansweredCount()).isPositive();
    }
    assertThat(maker.takeLines()).contains("BUSY 2", "MAKER_FILL 1 SELL 3@100");
  }

  @Test
  void learnsOutcomesFromTheFeedWhenItsHostHasNoSequencer() {
    tradeOnce();
    maker.takeLines();
    venue.setHostRunning(0, false);
    venue.failOver(1, 0, 1);
    runTicks(12 * BOUND_TICKS, maker);
    assertThat(maker.takeLines()).endsWith("REVOKED MAKER_FILL 1 SELL 3@100", "FINAL 1");
  }

  @Test
  void stagesABatchUpToTheFreeSlotsAndReportsEachRequestOfABusyRun() {
    List<String> lines = new ArrayList<>();
    LaneListener listener =
        response -> {
          lines.add(describeRequest(response));
          if (lines.size() == 3) {
            throw new IllegalStateException("the third callback fails once");
          }
        };
    LaneClientOptions options = createOptions();
    LaneClient client = venue.openClient(0, 0, venue.allocateState(options), listener, options);
    var batch = new StepBatch(REQUEST_CAPACITY + 1);
    long staleNanos = venue.clock.nanoTime() - ScriptedVenue.SETTINGS.boundNanos();
    List<String> expectedLines = new ArrayList<>();
    for (int id = 1; id <= REQUEST_CAPACITY + 1; id++) {
      batch.add(2, OrderType.REPLACE, 0, id, 200 + id, 300 + id, 100 + id);
      expectedLines.add(
          "#%d at %d: BUSY of REPLACE %d of firm 2 at epoch 0, step 0, target %d, %d@%d, detail 0"
              .formatted(id - 1, staleNanos, id, 100 + id, 300 + id, 200 + id));
    }
    expectedLines.removeLast();
    expectedLines.add(2, expectedLines.get(2));

    assertThat(client.stageBatch(batch, staleNanos)).isEqualTo(REQUEST_CAPACITY);
    assertThat(client.stageBatch(batch, staleNanos)).isZero();
    client.publish();
    runTicks(2);
    assertThatThrownBy(client::poll).hasMessageContaining("third callback");
    client.poll();

    assertThat(lines).isEqualTo(expectedLines);
    assertThat(client.hasOpenResults()).isFalse();
  }

  @Test
  void passesConsecutiveBusyResponsesToOneCallbackBetweenResults() {
    List<String> lines = new ArrayList<>();
    var listener =
        new LaneListener() {
          @Override
          public void onResponse(Response response) {
            lines.add(describeRequest(response));
          }

          @Override
          public void onBusyResponses(BusyResponses responses) {
            lines.add(responses.getCount() + " BUSY from #" + responses.getFirstSequence());
          }
        };
    LaneClientOptions options = createOptions();
    LaneClient client = venue.openClient(0, 0, venue.allocateState(options), listener, options);
    var batch = new StepBatch(3);
    for (int id = 1; id <= 3; id++) {
      batch.add(0, OrderType.LIMIT, 0, id, 100, 5, 0);
    }
    long nowNanos = venue.clock.nanoTime();
    client.stageBatch(batch, nowNanos - ScriptedVenue.SETTINGS.boundNanos());
    batch.setCount(1);
    client.stageBatch(batch, nowNanos);
    client.publish();
    runTicks(2);

    assertThat(client.poll()).isEqualTo(4);
    assertThat(lines)
        .containsExactly(
            "3 BUSY from #0",
            "#3 at %d: ACCEPTED of LIMIT 1 of firm 0 at epoch 1, step 1, target 0, 5@100, detail 0"
                .formatted(nowNanos));
  }

  @Test
  void continuesAfterACallbackThatThrows() {
    maker.checker.scheduleCrash(1);
    maker.offer(createOrder(1, SELL));
    maker.offer(createOrder(2, SELL));
    runTicks(2);
    assertThatThrownBy(maker.getClient()::poll).isInstanceOf(CallbackChecker.SimulatedCrash.class);
    maker.checker.abandonPoll();
    finalizeAndPoll(maker);
    assertThat(maker.takeLines())
        .containsExactly("ACCEPTED 1", "ACCEPTED 2", "ACCEPTED 2", "FINAL 1", "FINAL 2");
  }

  @Test
  void reportsSelfTradePreventionAndMassCancelAsEvents() {
    send(maker, createOrder(1, SELL));
    send(maker, request.setOrder(0, 2, LIMIT, BUY, 100, 4).enableSelfTradePrevention());
    send(maker, request.setMassCancel(0, 3));
    assertThat(maker.takeLines())
        .containsExactly(
            "ACCEPTED 1", "ACCEPTED 2", "CANCEL 1 SELL 1@100", "ACCEPTED 3", "CANCEL 2 BUY 4@100");
  }

  @Test
  void cancelsADisconnectedFirmAgainAfterAFailoverMidway() {
    Duration timeout = Duration.ofNanos(FINALITY_BOUND_NANOS);
    maker =
        new RecordedClient(
            venue, 0, createOptions().setFeed(makerFeed).setCancelOnDisconnect(timeout, 0));
    runTicks(BOUND_TICKS, maker);
    assertThat(venue.log.getLastStep()).as("the registration").isOne();
    assertThat(maker.getClient().getConnectionState()).isEqualTo(ConnectionState.RECOVERING);
    venue.finalizeAll();
    runTicks(BOUND_TICKS, maker);
    for (int id = 1; id <= 200; id++) {
      send(maker, createOrder(id, SELL));
    }
    send(maker, request.setOrder(2, 1, LIMIT, SELL, 100, 1));
    finalizeAndPoll(maker);
    runTicks(3 * BOUND_TICKS, maker);
    assertThat(venue.log.getRestingOrderCount()).isEqualTo(201);

    while (venue.counters.getCounter("disconnect_cancels_total").get() == 0) {
      venue.tick();
    }
    runTicks(3);
    venue.failOver(0, 1, 202);
    runTicks(5 * BOUND_TICKS);
    assertThat(venue.log.getRestingOrderCount()).as("orders of firm 2").isOne();
    assertThat(venue.log.getLastStep())
        .as("one cancel, and the end of the registration")
        .isEqualTo(204);

    venue.finalizeAll();
    runTicks(100, maker);
    maker.verifyAgainstLog();
  }

  @Test
  void runningClientChangesItsRegistrationsAndStaysConnected() {
    Duration timeout = Duration.ofNanos(FINALITY_BOUND_NANOS);
    LaneClient client = maker.getClient();
    client.setCancelOnDisconnect(timeout, 0, 2);
    confirmRegistration();
    send(maker, createOrder(1, SELL));
    send(maker, request.setOrder(2, 1, LIMIT, SELL, 100, 1));
    runTicks(BOUND_TICKS, maker);
    client.setCancelOnDisconnect(timeout, 0);
    runTicks(BOUND_TICKS, maker);
    assertThat(client.isCancelOnDisconnectPending()).isTrue();
    assertThat(client.getConnectionState()).isEqualTo(ConnectionState.CONNECTED);
    venue.finalizeAll();
    runTicks(BOUND_TICKS, maker);
    assertThat(client.isCancelOnDisconnectPending()).isFalse();

    runTicks(5 * BOUND_TICKS);

    assertThat(venue.log.getRestingOrderCount()).as("orders of firm 2").isOne();
  }

  @Test
  void refusesOnlyTheOrdersOfAFirmWhoseRegistrationIsNotFinal() {
    LaneClient client = maker.getClient();
    client.setCancelOnDisconnect(Duration.ofNanos(FINALITY_BOUND_NANOS), 0);
    runTicks(BOUND_TICKS, maker);
    var batch = new StepBatch(2);
    batch.add(2, OrderType.LIMIT, 0, 1, 100, 1, 0);
    batch.add(0, OrderType.LIMIT, 0, 1, 100, 1, 0);

    assertThat(client.stageBatch(batch, venue.clock.nanoTime())).isOne();
    client.discardStaged();
    assertThat(client.offer(createOrder(1, SELL))).isEqualTo(OfferResult.DISCONNECTED);
    send(maker, request.setMassCancel(0, 1));
    send(maker, request.setOrder(2, 1, LIMIT, SELL, 100, 1));
    confirmRegistration();
    send(maker, createOrder(2, SELL));

    assertThat(venue.log.getRestingOrderCount()).isEqualTo(2);
  }

  @Test
  void releasedFirmIsCanceledAndDisabledFirmIsNot() {
    LaneClient client = maker.getClient();
    client.setCancelOnDisconnect(Duration.ofNanos(2L * FINALITY_BOUND_NANOS), 0, 2);
    confirmRegistration();
    send(maker, createOrder(1, SELL));
    send(maker, createOrder(2, SELL));
    send(maker, request.setOrder(2, 1, LIMIT, SELL, 100, 1));

    client.releaseCancelOnDisconnect(0, 2);
    runTicks(BOUND_TICKS, maker);
    client.disableCancelOnDisconnect(2);
    assertThat(client.isCancelOnDisconnectPending(2)).isTrue();
    assertThat(client.isCancelOnDisconnectPending(0)).isFalse();
    confirmRegistration();
    runTicks(10 * BOUND_TICKS, maker);

    assertThat(venue.log.getRestingOrderCount()).as("orders of firm 2").isOne();
  }

  @Test
  void retainedFirmLogsNoStepAndKeepsItsOrdersUntilItIsReleased() {
    LaneClient client = maker.getClient();
    client.setCancelOnDisconnect(Duration.ofNanos(2L * FINALITY_BOUND_NANOS), 0);
    confirmRegistration();
    send(maker, createOrder(1, SELL));
    client.releaseCancelOnDisconnect(0);
    runTicks(BOUND_TICKS, maker);
    long lastStep = venue.log.getLastStep();

    client.retainCancelOnDisconnect(0, 2);
    runTicks(10 * BOUND_TICKS, maker);
    assertThat(venue.log.getLastStep()).isEqualTo(lastStep);
    assertThat(venue.log.getRestingOrderCount()).isOne();

    client.releaseCancelOnDisconnect(0);
    runTicks(3 * BOUND_TICKS, maker);
    assertThat(venue.log.getRestingOrderCount()).isZero();
  }

  @Test
  void retainedFirmKeepsItsOrdersAfterItsSessionRecordIsErased() {
    LaneClient client = maker.getClient();
    client.setCancelOnDisconnect(Duration.ofNanos(2L * FINALITY_BOUND_NANOS), 0);
    confirmRegistration();
    send(maker, createOrder(1, SELL));
    client.retainCancelOnDisconnect(0);
    long lastStep = venue.log.getLastStep();

    venue.getEventFiles().getSessionRecord(0).clearFirms();
    runTicks(10 * BOUND_TICKS, maker);

    assertThat(venue.log.getRestingOrderCount()).isOne();
    assertThat(venue.log.getLastStep()).isEqualTo(lastStep);
  }

  @Test
  void heartbeatWithoutAPollKeepsTheOrders() {
    maker.getClient().setCancelOnDisconnect(Duration.ofNanos(FINALITY_BOUND_NANOS), 0);
    confirmRegistration();
    send(maker, createOrder(1, SELL));

    for (int tick = 0; tick < 10 * BOUND_TICKS; tick++) {
      venue.tick();
      maker.getClient().publishHeartbeat();
    }

    assertThat(venue.log.getRestingOrderCount()).isOne();
  }

  @Test
  void closeWithdrawsAnUnconfirmedRegistration() {
    runTicks(BOUND_TICKS);
    maker.getClient().setCancelOnDisconnect(Duration.ofNanos(FINALITY_BOUND_NANOS), 0);
    maker.getClient().publishHeartbeat();
    maker.getClient().close();

    runTicks(5 * BOUND_TICKS);

    assertThat(venue.log.getLastStep()).isZero();
  }

  @ParameterizedTest
  @ValueSource(strings = {"close", "change and close", "release"})
  void timeoutCountsFromAPollThatDirectlyPrecedesClose(String ending) {
    LaneClient client = maker.getClient();
    client.setCancelOnDisconnect(Duration.ofNanos(4L * FINALITY_BOUND_NANOS), 0);
    confirmRegistration();
    send(maker, createOrder(1, SELL));
    runTicks(3 * BOUND_TICKS);

    client.poll();
    if (ending.equals("change and close")) {
      client.setCancelOnDisconnect(Duration.ofHours(1), 0);
    }
    if (ending.equals("release")) {
      client.releaseCancelOnDisconnect(0);
    } else {
      client.close();
    }

    runTicks(3 * BOUND_TICKS);
    client.publishHeartbeat();
    runTicks(BOUND_TICKS);
    assertThat(venue.log.getRestingOrderCount()).as("orders within the timeout").isOne();
    runTicks(BOUND_TICKS);
    assertThat(venue.log.getRestingOrderCount()).as("orders after the timeout").isZero();
  }

  @Test
  void stalledClientSendsNoOrderUntilItIsRegisteredAgain() {
    LaneClient client = maker.getClient();
    client.setCancelOnDisconnect(Duration.ofNanos(FINALITY_BOUND_NANOS), 0);
    confirmRegistration();
    runTicks(5 * BOUND_TICKS);

    assertThat(client.offer(createOrder(1, SELL))).isEqualTo(OfferResult.DISCONNECTED);
    client.publishHeartbeat();
    assertThat(client.offer(createOrder(1, SELL))).isEqualTo(OfferResult.DISCONNECTED);
    confirmRegistration();
    send(maker, createOrder(1, SELL));

    assertThat(venue.log.getRestingOrderCount()).isOne();
  }

  @Test
  void stallInsideAPollCountsTowardsTheTimeout() {
    LaneClient client = maker.getClient();
    client.setCancelOnDisconnect(Duration.ofNanos(4L * FINALITY_BOUND_NANOS), 0);
    confirmRegistration();
    runTicks(3 * BOUND_TICKS);

    pollWithStall(client, 3 * BOUND_TICKS);

    assertThat(venue.log.getLastStep()).as("the registration, its cancel and its end").isEqualTo(3);
    assertThat(client.offer(createOrder(1, SELL))).isEqualTo(OfferResult.DISCONNECTED);
    confirmRegistration();
    send(maker, createOrder(1, SELL));
  }

  @Test
  void consecutivePollsThatEachStallForLessThanTheTimeoutBlockNoOrder() {
    LaneClient client = maker.getClient();
    client.setCancelOnDisconnect(Duration.ofNanos(4L * FINALITY_BOUND_NANOS), 0);
    confirmRegistration();
    runTicks(BOUND_TICKS / 5);

    pollWithStall(client, 3 * BOUND_TICKS);
    pollWithStall(client, 3 * BOUND_TICKS);

    assertThat(venue.log.getLastStep()).as("the registration").isOne();
    send(maker, createOrder(1, SELL));
  }

  @Test
  void pollCountsBeforeItsSlowCallback() {
    LaneClientOptions options = createOptions();
    LaneClient client =
        venue.openClient(
            0, 0, venue.allocateState(options), _ -> runTicks(3 * BOUND_TICKS), options);
    client.setCancelOnDisconnect(Duration.ofNanos(4L * FINALITY_BOUND_NANOS), 0);
    for (int tick = 0; tick < 2 * BOUND_TICKS; tick++) {
      venue.tick();
      venue.finalizeAll();
      client.poll();
    }
    assertThat(client.offer(createOrder(1, SELL))).isEqualTo(OfferResult.ENQUEUED);
    runTicks(3 * BOUND_TICKS);

    assertThat(client.poll()).isPositive();

    assertThat(venue.log.getRestingOrderCount()).isOne();
  }

  @Test
  void orderThatWasStagedBeforeAStallIsBusy() {
    LaneClient client = maker.getClient();
    client.setCancelOnDisconnect(Duration.ofNanos(FINALITY_BOUND_NANOS), 0);
    confirmRegistration();
    assertThat(client.stage(createOrder(1, SELL), venue.clock.nanoTime()))
        .isEqualTo(OfferResult.ENQUEUED);
    runTicks(5 * BOUND_TICKS);

    client.publishNow();
    runTicks(BOUND_TICKS);

    assertThat(venue.log.getRestingOrderCount()).isZero();
  }

  @Test
  void recordOfACrashedClientDoesNotBlockOneThatLeavesItAlone() {
    SessionRecord record = venue.getEventFiles().getSessionRecord(0);
    record.publishDisconnectTimeout(FINALITY_BOUND_NANOS);
    record.setCancelOnDisconnect(0, true);
    record.publishHeartbeat(1);
    runTicks(5 * BOUND_TICKS);
    assertThat(venue.log.getLastStep()).as("the registration, its cancel and its end").isEqualTo(3);

    // Without a poll, the client writes nothing to the record.
    assertThat(maker.getClient().offer(createOrder(1, SELL))).isEqualTo(OfferResult.ENQUEUED);
    runTicks(BOUND_TICKS);

    assertThat(venue.log.getRestingOrderCount()).isOne();
  }

  @Test
  void preemptedScanCountsNoTimeInWhichTheClientPolled() {
    maker.getClient().setCancelOnDisconnect(Duration.ofNanos(FINALITY_BOUND_NANOS), 0);
    confirmRegistration();
    long scanNanos = venue.clock.nanoTime() + FINALITY_BOUND_NANOS / 10;
    venue.setSequencerStopped(true);
    runTicks(BOUND_TICKS / 2, maker);
    venue.pollController(scanNanos);
    venue.setSequencerStopped(false);

    runTicks(BOUND_TICKS - 1);
    assertThat(venue.log.getLastStep()).as("the registration").isOne();
    runTicks(BOUND_TICKS * 4 / 10);
    assertThat(venue.log.getLastStep()).as("its cancel and its end").isEqualTo(3);
  }

  private void pollWithStall(LaneClient client, int stallTicks) {
    long startNanos = venue.clock.nanoTime();
    runTicks(stallTicks);
    client.poll(startNanos, LaneClient.DEFAULT_POLL_LIMIT);
  }

  private void confirmRegistration() {
    runTicks(BOUND_TICKS, maker);
    venue.finalizeAll();
    runTicks(BOUND_TICKS, maker);
    assertThat(maker.getClient().isCancelOnDisconnectPending()).isFalse();
  }

  @Test
  void refusesCancelOnDisconnectForAnotherLanesFirm() {
    LaneClientOptions options = createOptions().setCancelOnDisconnect(Duration.ofSeconds(1), 1);
    assertThatThrownBy(() -> new RecordedClient(venue, 0, options))
        .hasMessage("firm 1 does not belong to lane 0");
  }

  private static String describeRequest(Response response) {
    return "#%d at %d: %s, target %d, %d@%d, detail %d"
        .formatted(
            response.getSequence(),
            response.getEnqueueNanos(),
            response,
            response.getTargetOrderId(),
            response.getQuantity(),
            response.getPrice(),
            response.getDetail());
  }

  /** Fills one order of the maker {@code fillCount} times while the maker does not poll. */
  private void lapMakerRing(int fillCount) {
    send(maker, request.setOrder(0, 1, LIMIT, SELL, 100, 1000));
    for (int id = 1; id <= fillCount; id++) {
      send(taker, request.setOrder(1, id, MARKET, BUY, 0, 1));
      finalizeAndPoll(taker);
    }
  }
}

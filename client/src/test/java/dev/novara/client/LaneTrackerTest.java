package dev.novara.client;

import static dev.novara.client.RequestType.LIMIT;
import static dev.novara.client.RequestType.MARKET;
import static dev.novara.client.Side.BUY;
import static dev.novara.client.Side.SELL;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.novara.client.trading.Checkpoint;
import dev.novara.protocol.ControlKind;
import dev.novara.protocol.ControlStep;
import dev.novara.protocol.ResultCode;
import dev.novara.protocol.feed.OpenOrders;
import java.lang.foreign.MemorySegment;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A session's parts for firm 0, whose order 1 sells 50 at 100 from the final step 1 on. */
final class LaneTrackerTest extends MakerTakerFixture implements TradingListener {
  private final LaneTracker tracker =
      new LaneTracker(new Checkpoint(0, ResumePoint.ofStep(1), Map.of()), 0);
  private final RequestRetrier retrier = new RequestRetrier(venue.clock, this::onTimeout);
  private final List<Runnable> queryTasks = new ArrayList<>();
  private final List<String> lines = new ArrayList<>();
  private final List<Long> revokedIds = new ArrayList<>();
  private final ScriptedFeed feed = new ScriptedFeed(venue, 0, () -> 7);
  private LaneClient client;

  @BeforeEach
  void restOrder() {
    send(maker, request.setOrder(0, 1, LIMIT, SELL, 100, 50));
    finalizeAndPoll(maker);
    var listener = new TrackingListener(tracker, retrier, this);
    client =
        venue.openClient(
            0, 0, venue.allocateState(createOptions()), listener, createOptions().setFeed(feed));
  }

  @Test
  void loadsTheOrdersWhileFillsAreOpenAndNeverWaitsForTheQuery() {
    for (int id = 1; id <= 6; id++) {
      long lastStep = venue.log.getLastStep();
      send(taker, request.setOrder(1, id, MARKET, BUY, 0, 1));
      venue.finalizeStep(Math.max(1, lastStep - 1));
      venue.publishFinality();
      if (id == 5) {
        queryTasks.removeFirst().run();
      }
      pollTracker();
      assertThat(client.hasOpenResults()).isTrue();
      assertThat(tracker.isLoaded(client)).isEqualTo(id >= 5);
    }
    assertOrders("SELL 44@100 with id 1");
    venue.failOver(0, 1, 5);
    venue.publishFinality();
    pollTracker();
    assertOrders("SELL 46@100 with id 1");
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void restoresAnOrderWhoseIdWasReusedAfterARevokedReset(boolean isReducedEarly) {
    resetAndReuseId();
    venue.failOver(0, 1, 1);
    pollTracker();
    if (isReducedEarly) {
      // Its response precedes the revocations.
      client.offer(request.setReduce(0, 2, 1, 10));
      pollTracker();
    }
    venue.finalizeAll();
    pollTracker();
    assertOrders("SELL %d@100 with id 1".formatted(isReducedEarly ? 40 : 50));
  }

  @Test
  void keepsOnlyTheNewOrderAfterAFinalReset() {
    resetAndReuseId();
    venue.finalizeAll();
    pollTracker();
    client.offer(request.setCancel(0, 2, 1));
    pollTracker();
    venue.finalizeAll();
    pollTracker();
    assertOrders();
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void followsTheRequestsOfAnotherProgramOnAnotherHost(boolean isLoadedFirst) {
    pollTracker();
    queryTasks.removeFirst().run();
    if (isLoadedFirst) {
      pollTracker();
    }
    venue.failOver(1, 0, 1);
    venue.publishFinality();
    runTicks(12);
    maker.restart(1);
    taker.restart(1);
    send(maker, request.setReduce(0, 2, 1, 10));
    send(maker, request.setOrder(0, 3, LIMIT, SELL, 99, 7));
    send(taker, request.setOrder(1, 1, MARKET, BUY, 0, 2));
    venue.finalizeAll();
    for (int count = 0; count < 10; count++) {
      client.poll();
    }
    pollTracker();
    assertOrders("SELL 40@100 with id 1", "SELL 5@99 with id 3");
    assertThat(tracker.getTracker(0).takeNextOrderId()).isEqualTo(4);
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void changesOrdersOfAnotherHostBeforeTheFeedHasDeliveredThem(boolean isRevoked) {
    pollTracker();
    queryTasks.removeFirst().run();
    pollTracker();
    feed.setReachable(false);
    venue.failOver(1, 0, 1);
    venue.publishFinality();
    runTicks(12);
    maker.restart(1);
    taker.restart(1);
    for (int id = 2; id <= 4; id++) {
      send(maker, request.setOrder(0, id, LIMIT, SELL, 95 + id, 5));
    }
    send(taker, request.setOrder(1, 1, MARKET, BUY, 0, 2));
    venue.failOver(0, 0, 5);
    venue.publishFinality();
    pollTracker();
    client.offer(request.setCancel(0, 11, 2));
    client.offer(request.setReduce(0, 12, 3, 1));
    client.offer(request.setReplace(0, 13, 4, 106, 7));
    client.offer(request.setReplace(0, 14, 13, 107, 8));
    pollTracker();
    assertThat(venue.log.getLastStep()).isEqualTo(9);
    assertOrders("SELL 50@100 with id 1");
    assertThat(tracker.hasUnknownSide()).isTrue();

    if (isRevoked) {
      venue.failOver(0, 1, 5);
    }
    venue.finalizeAll();
    feed.setReachable(true);
    pollTracker();
    assertThat(tracker.hasUnknownSide()).isFalse();
    assertThat(tracker.getTracker(0).getOpenOrders())
        .allMatch(TrackedOrder::isFinal)
        .map(String::valueOf)
        .containsExactlyInAnyOrderElementsOf(
            isRevoked
                ? List.of(
                    "SELL 50@100 with id 1",
                    "SELL 3@97 with id 2",
                    "SELL 5@98 with id 3",
                    "SELL 5@99 with id 4")
                : List.of("SELL 50@100 with id 1", "SELL 4@98 with id 3", "SELL 8@107 with id 14"));
  }

  @Test
  void keepsAnotherProgramsLongOrderUntilItsCompletion() {
    pollTracker();
    queryTasks.removeFirst().run();
    pollTracker();
    venue.failOver(1, 0, 1);
    venue.publishFinality();
    runTicks(12);
    maker.restart(1);
    taker.restart(1);
    for (int id = 1; id <= 200; id++) {
      send(taker, request.setOrder(1, id, LIMIT, SELL, 90, 1));
    }
    send(maker, request.setOrder(0, 2, LIMIT, BUY, 90, 205));
    runTicks(50);
    venue.finalizeAll();
    for (int count = 0; count < 1000; count++) {
      venue.tick();
      client.poll(venue.clock.nanoTime(), 1);
    }
    assertThat(venue.log.getResults().getLast().code()).isEqualTo(ResultCode.PENDING);
    assertOrders("SELL 50@100 with id 1", "BUY 5@90 with id 2");
  }

  @Test
  void passesBusyRunsOnAndRepeatsATimeoutThatThrew() {
    venue.setSequencerStopped(true);
    retrier.submit(createOrder(2, SELL), Duration.ofNanos(1));
    retrier.poll(client);
    pollTracker();
    assertThatThrownBy(() -> retrier.poll(client)).hasMessage("the first timeout fails");
    retrier.poll(client);
    assertThat(lines).containsExactly("BUSY RUN", "TIMEOUT 2", "TIMEOUT 2");
    assertThat(retrier.isIdle()).isTrue();
  }

  @Test
  void passesOnTheRevocationsOfAnEarlierSessionAndDoesNotRevertThem() {
    MemorySegment state = venue.allocateState(createOptions());
    client = venue.openClient(0, 0, state, _ -> {}, createOptions());
    client.offer(request.setOrder(0, 2, LIMIT, SELL, 105, 7));
    runTicks(2);
    send(taker, request.setOrder(1, 1, MARKET, BUY, 0, 1));
    client.poll();
    venue.failOver(0, 1, 1);
    LaneClientOptions options =
        createOptions().setFeed(new ScriptedFeed(venue, 0, () -> 7)).setResumeStep(2);
    client = venue.openClient(0, 0, state, new TrackingListener(tracker, retrier, this), options);
    for (int count = 0; count < 4; count++) {
      venue.finalizeAll();
      pollTracker();
    }

    assertThat(revokedIds).containsExactlyInAnyOrder(1L, 2L);
    assertThat(tracker.getTracker(0).getProvisionalPosition()).isZero();
    assertThat(queryTasks).hasSize(1);
  }

  @Override
  public void onRevoked(Response response) {
    revokedIds.add(response.getClientOrderId());
  }

  @Override
  public void onEventRevoked(OrderEvent event) {
    revokedIds.add(event.getClientOrderId());
  }

  @Override
  public void onBusyResponses(BusyResponses responses) {
    lines.add("BUSY RUN");
  }

  @Override
  public void onTimeout(OrderRequest timedOut) {
    lines.add("TIMEOUT " + timedOut.getClientOrderId());
    if (lines.size() == 2) {
      throw new IllegalStateException("the first timeout fails");
    }
  }

  private void resetAndReuseId() {
    pollTracker();
    queryTasks.removeFirst().run();
    pollTracker();
    venue.requestControlStep(ControlStep.create(ControlKind.RESET_IDS, 0));
    pollTracker();
    assertOrders();
    client.offer(request.setOrder(0, 1, LIMIT, SELL, 105, 7));
    pollTracker();
    assertOrders("SELL 7@105 with id 1");
  }

  private void pollTracker() {
    for (int tick = 0; tick < 15; tick++) {
      venue.tick();
      client.poll();
      tracker.loadOrdersIfDue(client, (_, _, _) -> queryOrders(), queryTasks::add);
    }
  }

  /** Each final step after the first has filled 1. */
  private OpenOrders queryOrders() {
    long step = venue.getFinalStep();
    var order = new OpenOrders.Order(1, SELL.getFlags(), 100, (int) (51 - step));
    return new OpenOrders(step, 1, false, List.of(order));
  }

  private void assertOrders(String... expected) {
    assertThat(tracker.getTracker(0).getOpenOrders())
        .map(String::valueOf)
        .containsExactly(expected);
  }
}

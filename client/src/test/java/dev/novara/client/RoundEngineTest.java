package dev.novara.client;

import static dev.novara.protocol.runtime.AllocationAssertions.assertSteadyStateAllocatesNothing;
import static org.assertj.core.api.Assertions.assertThat;

import dev.novara.book.OrderBook;
import dev.novara.client.LaneFixture.Answer;
import dev.novara.protocol.EventBatch;
import dev.novara.protocol.OrderFlags;
import dev.novara.protocol.OrderType;
import dev.novara.protocol.ResultCode;
import dev.novara.protocol.StepBatch;
import dev.novara.protocol.VenueSettings;
import dev.novara.protocol.lane.DecisionReader;
import dev.novara.protocol.lane.DecisionWord;
import dev.novara.protocol.lane.LaneLayout;
import dev.novara.protocol.lane.LaneSettings;
import dev.novara.protocol.lane.RequestChannel;
import dev.novara.protocol.lane.SharedMemory;
import dev.novara.protocol.lane.TailWord;
import dev.novara.sequencer.round.RoundCounters;
import java.lang.foreign.ValueLayout;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class RoundEngineTest {
  private static final int LANE_COUNT = 8;
  private static final VenueSettings VENUE = new VenueSettings(LANE_COUNT, 16, 1000);

  private final OrderBook book = new OrderBook(VENUE);
  private final LaneFixture lanes =
      new LaneFixture(
          SharedMemory.DIRECT, new LaneSettings(VENUE, 2, LaneFixture.BOUND_NANOS, 10_000_000));
  private final LaneFixture.Sequencer sequencer = lanes.new Sequencer(0, book, 4096);
  private final List<LaneFixture.Client> clients =
      IntStream.range(0, LANE_COUNT).mapToObj(lane -> lanes.new Client(lane, -1)).toList();
  private final LaneFixture.Client client = clients.getFirst();

  @BeforeEach
  void activateSequencer() {
    sequencer.engine.activate(1);
    runRound();
  }

  @AfterEach
  void closeBook() {
    book.close();
  }

  @Test
  void answersInTheSlotWithEpochStepAndQuantities() {
    client.send(OrderType.LIMIT, OrderFlags.SELL, 100, 5, 0);
    client.send(OrderType.IOC, OrderFlags.BUY, 100, 3, 0);
    runRound();

    assertThat(client.answers)
        .containsExactly(
            new Answer(1, OrderType.LIMIT, ResultCode.RESTING, 1, 1, 0),
            new Answer(2, OrderType.IOC, ResultCode.FILLED, 1, 2, 3));
  }

  @Test
  void stepTimeDoesNotPrecedeARequestThatArrivedDuringAPreemption() {
    var round = new PreemptedRound();

    round.runRound();

    var steps = new StepBatch(1);
    assertThat(round.slowSequencer.queue.drain(steps, new EventBatch(1))).isOne();
    assertThat(steps.getWords()[0] & -(1L << StepBatch.TIMESTAMP_SHIFT))
        .isEqualTo(StepBatch.packTimestamp(round.slowLanes.clock.nanoTime()));
  }

  @Test
  void onlyARequestWhoseSlackEndsDuringAPreemptionIsBusy() {
    var round = new PreemptedRound();
    round.slowLanes.clock.advance(1000);
    round.sender.send(OrderType.IOC, 0, 100, 1, 2_200_000);
    round.sender.send(OrderType.IOC, 0, 100, 1, 4_000_000);

    round.runRound();
    round.slowLanes.expireBound();

    assertThat(round.sender.poll()).map(Answer::isBusy).containsExactly(true, false, false);
    assertThat(book.getLastStep()).isEqualTo(2);
  }

  /**
   * A round that is preempted for 3 ms between its first reading of the clock and the tail word.
   * One order arrives at the end of that time.
   */
  private final class PreemptedRound {
    private final AtomicLong tailAddress = new AtomicLong();
    private final SharedMemory memory =
        new SharedMemory() {
          @Override
          public long getLong(long address) {
            if (tailAddress.compareAndSet(address, 0)) {
              slowLanes.clock.advance(3_000_000);
              sender.sendOrders(1);
            }
            return super.getLong(address);
          }
        };
    final LaneFixture slowLanes =
        new LaneFixture(memory, new LaneSettings(VENUE, 1, 20_000_000, 250_000_000));
    final LaneFixture.Sequencer slowSequencer = slowLanes.new Sequencer(0, book, 4096);
    final LaneFixture.Client sender = slowLanes.new Client(0, -1);

    PreemptedRound() {
      slowSequencer.engine.activate(1);
      slowSequencer.runDutyCycles(1);
    }

    void runRound() {
      tailAddress.set(slowLanes.laneAddresses[0]);
      slowSequencer.runDutyCycles(1);
    }
  }

  @Test
  void guardAnswersABurstWhileTheSequencerIsStalled() {
    client.sendOrders(1000);
    lanes.expireBound();

    assertThat(client.poll()).hasSize(1000).allMatch(Answer::isBusy);
    runRound();
    runRound();
    assertThat(book.getLastStep()).isZero();
  }

  @Test
  void guardLeavesTheNewestRequestsToASequencerThatResumes() {
    client.sendOrders(3);
    lanes.clock.advance(LaneFixture.BOUND_NANOS - 1000);
    client.sendOrders(2);
    lanes.clock.advance(1000);
    lanes.guard.doWork();
    lanes.guard.doWork();
    assertThat(client.poll()).hasSize(3).allMatch(Answer::isBusy);

    sequencer.engine.doWork();

    assertThat(client.countApplied()).isEqualTo(2);
  }

  @Test
  void burstOnOneLaneLeavesTheOthersTheirShare() {
    clients.forEach(each -> each.sendOrders(each == client ? 900 : 2));
    runRoundWithAllowance(20);

    assertThat(clients)
        .extracting(LaneFixture.Client::countApplied)
        .containsExactly(6L, 2L, 2L, 2L, 2L, 2L, 2L, 2L);
    assertThat(client.answers).hasSize(900);
  }

  @Test
  void favoursNoLaneIndex() {
    for (int round = 0; round < 800; round++) {
      clients.forEach(each -> each.sendOrders(1));
      runRoundWithAllowance(3);
    }

    assertThat(clients).allSatisfy(each -> assertThat(each.countApplied()).isBetween(290L, 310L));
  }

  @Test
  void heavyLaneGetsItsShareWhenTheLightOnesWouldFillTheRound() {
    for (int round = 0; round < 800; round++) {
      clients.forEach(each -> each.sendOrders(each == client ? 5 : 1));
      runRoundWithAllowance(3);
    }

    assertThat(clients).allSatisfy(each -> assertThat(each.countApplied()).isBetween(250L, 380L));
    assertThat(book.getLastStep()).isEqualTo(2400);
  }

  @Test
  void heavyLanesLeaveNoPartOfARoundUnused() {
    for (int round = 0; round < 50; round++) {
      client.sendOrders(100);
      clients.get(1).sendOrders(5);
      runRoundWithAllowance(30);
    }

    assertThat(client.countApplied()).isEqualTo(25 * 50);
    assertThat(clients.get(1).countApplied()).isEqualTo(5 * 50);
  }

  @Test
  void boundOfARequestThatIsPublishedNowRunsFromItsPublication() {
    for (int id = 1; id <= 6; id++) {
      client.channel.stage(
          lanes.clock.nanoTime(),
          StepBatch.packHeader(0, OrderType.IOC, 0),
          id,
          0,
          1L << 32 | 1,
          0);
    }
    for (int cycle = 0; cycle < 100; cycle++) {
      runRound();
    }

    assertThat(client.channel.publishNow(lanes.clock)).isEqualTo(lanes.clock.nanoTime());
    assertThat(client.poll()).isEmpty();
    runRound();
    assertThat(client.countApplied()).isEqualTo(6);
  }

  @Test
  void favoursCancelsUnderOverload() {
    client.sendOrders(5);
    client.send(OrderType.CANCEL, 0, 0, 0, 0);
    client.sendOrders(2);
    runRoundWithAllowance(1);

    assertThat(client.answers)
        .filteredOn(answer -> !answer.isBusy())
        .extracting(Answer::type)
        .containsExactly(OrderType.CANCEL);
  }

  @ParameterizedTest
  @CsvSource({"2, 41 50", "3, 10 41 50", "5, 10 41 50 59 60"})
  void shedsALanesCancelsLastAndKeepsItsOrder(int allowance, String expectedIds) {
    for (int id = 1; id <= 60; id++) {
      client.send(
          id == 10 || id == 41 || id == 50 ? OrderType.CANCEL : OrderType.IOC, 0, 100, 1, 0);
    }
    sequencer.gate.setStepLimit(allowance);
    runRound();

    assertThat(sequencer.drainOrderIds())
        .map(String::valueOf)
        .containsExactly(expectedIds.split(" "));
  }

  @Test
  void overloadedRoundReachesTheQueueBeforeTheEngineStops() {
    client.sendOrders(5);
    sequencer.gate.setStepLimit(2);
    runRound();
    sequencer.engine.deactivate();

    assertThat(sequencer.engine.isActive()).isFalse();
    assertThat(sequencer.drainOrderIds()).containsExactly(4L, 5L);
  }

  @Test
  void closedGateAnswersBusyAndReopens() {
    client.sendOrders(3);
    runRoundWithAllowance(0);
    client.sendOrders(1);
    runRound();

    assertThat(client.answers).extracting(Answer::isBusy).containsExactly(true, true, true, false);
  }

  @Test
  void shortSlackShedsOnlyItsOwnRequest() {
    client.send(OrderType.IOC, 0, 100, 1, 50);
    client.send(OrderType.IOC, 0, 100, 1, 4000);
    runRound();

    assertThat(client.answers).extracting(Answer::isBusy).containsExactly(true, false);
  }

  @Test
  void falseTimestampsGainNoPriority() {
    long header = StepBatch.packHeader(0, OrderType.IOC, 0);
    long future = lanes.clock.nanoTime() + 3000;
    long[] timestamps = {0, 1, future, future, future};
    for (int index = 0; index < timestamps.length; index++) {
      client.channel.stage(timestamps[index], header, index + 1, 0, 1L << 32 | 1, 0);
    }
    client.channel.publish();
    clients.get(1).sendOrders(4);
    runRoundWithAllowance(8);

    assertThat(clients.get(1).countApplied()).isEqualTo(4);
    assertThat(client.answers.subList(0, 2)).allMatch(Answer::isBusy);
  }

  /** The client library refuses most of these timestamps, so the test writes the lane itself. */
  @ParameterizedTest
  @ValueSource(longs = {Long.MIN_VALUE, -1, 0, LaneFixture.START_NANOS + 3000, Long.MAX_VALUE})
  void floodWithAFalseTimestampGetsAtMostItsFairShare(long timestamp) {
    long laneAddress = lanes.laneAddresses[0];
    long ringAddress = laneAddress + LaneLayout.getRingOffset(lanes.control.getSettings(), 0);
    long tailWord = 0;
    for (int sequence = 0; sequence < 16; sequence++) {
      long header = LaneLayout.packHeader(StepBatch.packHeader(0, OrderType.IOC, 0), 0, sequence);
      long slot = ringAddress + LaneLayout.getSlotOffset(lanes.control.getSettings(), sequence);
      LaneLayout.writeRequest(
          SharedMemory.DIRECT,
          slot,
          header,
          timestamp,
          sequence + 1,
          0,
          StepBatch.packPriceQuantity(1, 1));
      // The true time in the tail word keeps the sweep from skipping the lane.
      tailWord =
          TailWord.advance(
              tailWord, 1, lanes.clock.nanoTime(), TailWord.getStampShift(LaneFixture.BOUND_NANOS));
    }
    SharedMemory.DIRECT.putLongRelease(laneAddress + LaneLayout.getTailOffset(0), tailWord);
    clients.get(1).sendOrders(4);
    runRoundWithAllowance(8);

    assertThat(clients.get(1).countApplied()).isEqualTo(4);
    assertThat(book.getLastStep()).isEqualTo(timestamp > LaneFixture.START_NANOS ? 8 : 4);
  }

  @Test
  void rejectsMalformedRequestsWithoutUsingAnId() {
    long now = lanes.clock.nanoTime();
    client.channel.stage(now, StepBatch.packHeader(0, OrderType.DISCONNECT_CANCEL, 0), 5, 0, 0, 0);
    client.channel.stage(now, StepBatch.packHeader(0, OrderType.LIMIT, 8), 5, 0, 0, 0);
    client.channel.stage(now, StepBatch.packHeader(0, OrderType.LIMIT, 0), 0, 0, 0, 0);
    client.channel.stage(now, StepBatch.packHeader(1, OrderType.LIMIT, 0), 5, 0, 0, 0);
    client.channel.stage(now, StepBatch.packHeader(16, OrderType.LIMIT, 0), 5, 0, 0, 0);
    client.channel.publish();
    runRound();

    assertThat(client.answers)
        .extracting(Answer::code)
        .containsExactly(
            ResultCode.INVALID_TYPE,
            ResultCode.INVALID_FLAGS,
            ResultCode.INVALID_ID,
            ResultCode.INVALID_FIRM,
            ResultCode.INVALID_FIRM);
    assertThat(book.getLastOrderId(0) + book.getLastOrderId(1)).isZero();
  }

  @Test
  void garbageInOneLaneHarmsNoOther() {
    var random = new SplittableRandom(7);
    var garbage = lanes.laneSegments.get(1);
    for (int round = 0; round < 200; round++) {
      for (long offset = 0; offset < garbage.byteSize(); offset += Long.BYTES) {
        garbage.set(ValueLayout.JAVA_LONG, offset, random.nextLong());
      }
      client.sendOrders(3);
      runRound();
    }

    assertThat(client.countApplied()).isEqualTo(600);
    assertThat(book.getLastOrderId(0)).isEqualTo(600);
  }

  @Test
  void longOrderIsAnsweredAtOnceAndReplicatedAfterItsFills() {
    for (int index = 0; index < 200; index++) {
      clients.get(1).send(OrderType.LIMIT, OrderFlags.SELL, 100 + index, 1, 0);
      runRound();
    }
    sequencer.drainOrderIds();
    client.send(OrderType.MARKET, OrderFlags.BUY, 0, 200, 0);
    runRound();

    assertThat(client.answers).extracting(Answer::code).containsExactly(ResultCode.PENDING);
    var steps = new StepBatch(4);
    var events = new EventBatch(1000);
    while (steps.getCount() == 0) {
      lanes.expireBound();
      sequencer.engine.doWork();
      sequencer.queue.drain(steps, events);
    }
    assertThat(events.getCount()).isEqualTo(201);
    assertThat(events.getKind(200)).isEqualTo(EventBatch.COMPLETE);
  }

  @Test
  void admissionReopensAfterRepeatedStalls() {
    for (int round = 0; round < 100; round++) {
      client.sendOrders(50);
      lanes.expireBound();
      runRound();
    }
    client.answers.clear();
    client.sendOrders(10);
    runRound();

    assertThat(client.countApplied()).isEqualTo(10);
  }

  @Test
  void restartedClientGetsItsOpenResponsesAcrossATakeover() {
    client.sendOrders(2);
    sequencer.engine.doWork();
    client.sendOrders(1);
    lanes.clock.advance(100);
    assertThat(lanes.new Sequencer(1, book, 64).engine.activate(2)).isTrue();

    assertThat(lanes.new Client(0, 1).poll()).extracting(Answer::step).containsExactly(2L, 0L);
  }

  @Test
  void olderEpochCannotTakeOver() {
    assertThat(lanes.new Sequencer(1, book, 64).engine.activate(3)).isTrue();
    sequencer.engine.deactivate();

    assertThat(sequencer.engine.activate(2)).isFalse();
    assertThat(DecisionWord.getSeat(lanes.control.readDecision())).isEqualTo(1);
  }

  @Test
  void pausedClientExtendsAStepFieldThatWrapped() {
    long staleWord = lanes.control.readDecision();
    var pausedReader = new DecisionReader(lanes.control);
    clients.get(1).sendOrders(1);
    while (book.getLastStep() < 2L * DecisionWord.STEP_RANGE + 5) {
      client.sendOrders(20);
      lanes.clock.advance(400);
      sequencer.engine.doWork();
      client.poll().clear();
      sequencer.drainOrderIds();
    }
    lanes.control.writeNotification(staleWord);

    assertThat(clients.get(1).countApplied()).isEqualTo(1);
    pausedReader.readDecision();
    assertThat(pausedReader.getCommittedStep()).isEqualTo(book.getLastStep());
  }

  /** The cutoff wraps after 39 hours. */
  @ParameterizedTest
  @ValueSource(ints = {20, 39, 63, 24 * 30})
  void servesAgainAfterAllRespondersWereStopped(int hours) {
    lanes.clock.advance(hours * 3_600_000_000_000L);
    client.sendOrders(1);
    assertThat(client.lastOrderId).as("the request is refused while no responder runs").isZero();

    runRound();
    client.sendOrders(1);
    runRound();

    assertThat(client.countApplied()).isEqualTo(1);
  }

  @Test
  void closedIntervalRefusesRequests() {
    long now = lanes.clock.nanoTime();
    lanes.control.writeClosedInterval(now + 10, 20);

    assertThat(List.of(now + 9, now + 10, now + 29, now + 30))
        .extracting(
            time -> client.channel.stage(time, 0, 1, 0, 0, 0) == RequestChannel.CLOSED_INTERVAL)
        .containsExactly(false, true, true, false);
  }

  @Test
  void refusesRequestsWhileNoResponderRuns() {
    lanes.clock.advance(2 * LaneFixture.BOUND_NANOS);
    client.sendOrders(1);
    assertThat(client.lastOrderId).isZero();

    lanes.expireBound();
    client.sendOrders(1);
    assertThat(client.lastOrderId).isEqualTo(1);
  }

  @Test
  void idleWarmUpLeavesNoTraceAndIgnoresAStagedRequest() {
    client.send(OrderType.LIMIT, OrderFlags.SELL, 1, 5, 0);
    runRound();
    long stateHash = book.computeStateHash();
    client.channel.stage(
        lanes.clock.nanoTime() + 3000,
        StepBatch.packHeader(0, OrderType.IOC, 0),
        9,
        0,
        1L << 32 | 1,
        0);
    for (int cycle = 0; cycle < 2000; cycle++) {
      runRound();
    }
    client.channel.discardStaged();

    assertThat(book.computeStateHash()).isEqualTo(stateHash);
    assertThat(sequencer.drainOrderIds()).containsExactly(1L);
    client.sendOrders(1);
    runRound();
    assertThat(client.answers).extracting(Answer::step).containsExactly(1L, 2L);
  }

  @Test
  void steadyStateAllocatesNothing() {
    var steps = new StepBatch(64);
    var events = new EventBatch(64);
    RequestChannel.ResponseHandler handler = (_, _, _, _, _) -> {};
    assertSteadyStateAllocatesNothing(
        () -> {
          for (int round = 0; round < 2000; round++) {
            client.send(OrderType.LIMIT, round % 2, 100, 1, 0);
            lanes.clock.advance(round % 100 == 0 ? LaneFixture.BOUND_NANOS : 500);
            lanes.guard.doWork();
            sequencer.engine.doWork();
            client.channel.poll(lanes.clock.nanoTime(), handler, 64);
            steps.setCount(0);
            events.setCount(0);
            sequencer.queue.drain(steps, events);
          }
        });
    assertThat(book.getLastStep()).isGreaterThan(35_000);
  }

  /** A detached lane shows a tail word of 0. It returns with its old file, or with a new one. */
  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void detachmentCountsAsNoRequest(boolean isFileReplaced) {
    client.sendOrders(5);
    assertThat(publishRequestCount()).isEqualTo(5);

    SharedMemory.DIRECT.putLong(lanes.laneAddresses[0], 0);
    assertThat(publishRequestCount()).isEqualTo(5);

    (isFileReplaced ? lanes.new Client(0, -1) : client).sendOrders(2);
    assertThat(publishRequestCount()).isEqualTo(7);
  }

  private long publishRequestCount() {
    for (int cycle = 0; cycle <= LANE_COUNT; cycle++) {
      lanes.clock.advance(200_000);
      sequencer.engine.doWork();
    }
    sequencer.engine.doWork();
    return sequencer.counters.getCounter(RoundCounters.REQUESTS, "lane", 0).get();
  }

  private void runRound() {
    lanes.clock.advance(200);
    sequencer.engine.doWork();
    lanes.clock.advance(100);
    clients.forEach(LaneFixture.Client::poll);
  }

  /** Runs one round that may apply {@code stepCount} steps, then lets the cutoff pass it. */
  private void runRoundWithAllowance(int stepCount) {
    sequencer.gate.setStepLimit(book.getLastStep() + stepCount);
    runRound();
    sequencer.gate.setStepLimit(Long.MAX_VALUE);
    sequencer.drainOrderIds();
    lanes.expireBound();
    runRound();
  }
}

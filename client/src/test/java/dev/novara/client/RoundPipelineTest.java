package dev.novara.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.tuple;

import com.sun.management.ThreadMXBean;
import dev.novara.book.OrderBook;
import dev.novara.client.LaneFixture.Answer;
import dev.novara.protocol.EventBatch;
import dev.novara.protocol.OrderFlags;
import dev.novara.protocol.OrderType;
import dev.novara.protocol.ResultCode;
import dev.novara.protocol.StepBatch;
import dev.novara.protocol.VenueSettings;
import dev.novara.protocol.lane.DecisionWord;
import dev.novara.protocol.lane.LaneSettings;
import dev.novara.protocol.lane.SharedMemory;
import dev.novara.sequencer.round.PipelineSettings;
import dev.novara.sequencer.round.RoundCounters;
import java.lang.management.ManagementFactory;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class RoundPipelineTest {
  private static final VenueSettings VENUE = new VenueSettings(2, 2, 1000);

  private final OrderBook book = new OrderBook(VENUE);
  private final LaneFixture lanes =
      new LaneFixture(SharedMemory.DIRECT, new LaneSettings(VENUE, 2, 20_000, 10_000_000));
  private final LaneFixture.Sequencer sequencer = lanes.new Sequencer(0, book, 1 << 14);
  private final LaneFixture.Client client = lanes.new Client(1, -1);

  @BeforeEach
  void startPipeline() {
    sequencer.engine.activate(1);
    sequencer.startPipeline();
    runCycles(1);
  }

  @AfterEach
  void closeBook() {
    book.close();
  }

  @Test
  void answersAndQueuesTheStepsWithTheirFills() {
    client.send(OrderType.LIMIT, OrderFlags.SELL, 100, 5, 0);
    client.send(OrderType.IOC, OrderFlags.BUY, 100, 3, 0);
    runCycles(2);

    assertThat(sequencer.pipeline.isRunning()).isTrue();
    assertThat(client.answers)
        .containsExactly(
            new Answer(1, OrderType.LIMIT, ResultCode.RESTING, 1, 1, 0),
            new Answer(2, OrderType.IOC, ResultCode.FILLED, 1, 2, 3));
    var steps = new StepBatch(4);
    var events = new EventBatch(4);
    sequencer.queue.drain(steps, events);
    assertThat(steps.getCount()).isEqualTo(2);
    assertThat(events.getCount()).isEqualTo(1);
    assertThat(events.getQuantity(0)).isEqualTo(3);
  }

  @Test
  void lostRoundIsRolledBackAndVoidsTheRoundThatWasReadMeanwhile() {
    client.send(OrderType.LIMIT, OrderFlags.SELL, 100, 5, 0);
    runCycles(1);
    client.sendOrders(1);
    sequencer.pipeline.getIngressAgent().doWork();
    assertThat(book.getLastStep()).isEqualTo(1);
    lanes.expireBound();
    runCycles(3);
    client.sendOrders(1);
    runCycles(2);

    assertThat(client.answers).extracting(Answer::step).containsExactly(0L, 0L, 1L);
    assertThat(book.getRestingOrderCount()).isZero();
    assertThat(sequencer.drainOrderIds()).containsExactly(3L);
  }

  @Test
  void roundThatIsStagedDuringACommitCancelsTheOrdersOfThatCommit() {
    client.send(OrderType.LIMIT, OrderFlags.SELL, 100, 5, 0);
    runCycles(1);
    client.send(OrderType.LIMIT, OrderFlags.SELL, 101, 7, 0);
    client.send(OrderType.CANCEL, 0, 0, 0, 0);
    sequencer.pipeline.getIngressAgent().doWork();
    sequencer.engine.doWork();
    assertThat(book.getLastStep()).isEqualTo(1);
    runCycles(2);

    assertThat(client.answers)
        .extracting(Answer::code, Answer::detail)
        .containsExactly(
            tuple(ResultCode.RESTING, 0L),
            tuple(ResultCode.RESTING, 0L),
            tuple(ResultCode.ACCEPTED, 5L << 32));
    assertThat(book.getOpenOrders(1)).hasSize(1);
  }

  @Test
  void appliesNoStepBeyondTheGate() {
    sequencer.gate.setStepLimit(5);
    for (int round = 0; round < 4; round++) {
      runCycles(1);
      client.sendOrders(3);
    }
    runCycles(20);
    sequencer.gate.setStepLimit(Long.MAX_VALUE);
    runCycles(1);
    client.sendOrders(1);
    runCycles(2);

    assertThat(sequencer.drainOrderIds()).containsExactly(1L, 2L, 3L, 4L, 5L, 13L);
    assertThat(client.answers).hasSize(13);
  }

  @Test
  void longOrderIsQueuedAfterItsFillsAndNothingOvertakesIt() {
    for (int index = 0; index < 200; index++) {
      client.send(OrderType.LIMIT, OrderFlags.SELL, 100 + index, 1, 0);
      runCycles(2);
    }
    sequencer.drainOrderIds();
    client.answers.clear();
    client.send(OrderType.MARKET, OrderFlags.BUY, 0, 200, 0);
    runCycles(1);
    client.sendOrders(1);
    var steps = new StepBatch(4);
    var events = new EventBatch(1000);
    for (int cycle = 0; cycle < 100 && steps.getCount() == 0; cycle++) {
      runCycles(1);
      sequencer.queue.drain(steps, events);
    }
    runCycles(20);

    assertThat(events.getCount()).isEqualTo(201);
    assertThat(events.getKind(200)).isEqualTo(EventBatch.COMPLETE);
    assertThat(steps.getCount()).isEqualTo(1);
    assertThat(steps.getClientOrderId(0)).isEqualTo(201);
    assertThat(client.answers)
        .extracting(Answer::code)
        .containsExactly(ResultCode.PENDING, RequestChannel.BUSY);
  }

  @Test
  void stopsForADisconnectCancelAndStartsAgain() {
    client.send(OrderType.LIMIT, OrderFlags.SELL, 100, 5, 0);
    runCycles(1);
    sequencer.engine.requestVenueStep(
        StepBatch.packHeader(1, OrderType.DISCONNECT_CANCEL, 0), 0, 0, 0);
    runCycles(5);

    assertThat(book.getRestingOrderCount()).isZero();
    assertThat(sequencer.drainOrderIds()).containsExactly(1L, 0L);
    client.sendOrders(1);
    runCycles(1);
    assertThat(sequencer.pipeline.isRunning()).isTrue();
  }

  @Test
  void deactivationCommitsTheRoundInFlightBeforeItReleasesTheLanes() {
    client.sendOrders(1);
    runCycles(1);
    sequencer.engine.deactivate();
    assertThat(sequencer.engine.isActive()).isTrue();
    runCycles(3);

    assertThat(sequencer.engine.isActive()).isFalse();
    assertThat(DecisionWord.getSeat(lanes.control.readDecision())).isEqualTo(DecisionWord.NO_SEAT);
    assertThat(client.countApplied()).isEqualTo(1);
    assertThat(sequencer.drainOrderIds()).containsExactly(1L);
  }

  @Test
  void runsOnlyUnderSustainedLoadAndCountsEveryRequest() {
    sequencer.engine.deactivate();
    runCycles(3);
    sequencer.pipeline = sequencer.engine.addPipeline(PipelineSettings.DEFAULT, _ -> true);
    sequencer.engine.activate(2);
    runCycles(1);
    client.sendOrders(900);
    runCycles(20);
    assertThat(sequencer.pipeline.getRoundCount()).isZero();

    for (int round = 0; round < 200; round++) {
      client.sendOrders(100);
      runCycles(1);
      sequencer.drainOrderIds();
    }
    assertThat(sequencer.pipeline.isRunning()).isTrue();
    assertThat(getLaneCounter(RoundCounters.REQUESTS)).isGreaterThan(10_000);

    runCycles(1000);
    assertThat(sequencer.pipeline.isRunning()).isFalse();
    assertThat(getLaneCounter(RoundCounters.REQUESTS)).isEqualTo(client.answers.size());
    assertThat(getLaneCounter(RoundCounters.LANE_BUSY))
        .isEqualTo(client.answers.size() - book.getLastStep());
  }

  @Test
  void engineServesAloneWhileThePipelineIsNotPermitted() {
    sequencer.engine.deactivate();
    runCycles(3);
    long endNanos = lanes.clock.nanoTime() + 10_000;
    sequencer.pipeline =
        sequencer.engine.addPipeline(new PipelineSettings(0, 0), nowNanos -> nowNanos < endNanos);
    sequencer.engine.activate(2);
    runCycles(1);
    for (int round = 0; round < 20; round++) {
      client.sendOrders(1);
      runCycles(1);
    }
    runCycles(20);

    assertThat(sequencer.pipeline.getRoundCount()).isBetween(5L, 10L);
    assertThat(sequencer.pipeline.isRunning()).isFalse();
    assertThat(client.countApplied()).isEqualTo(20);
  }

  @Test
  void steadyStateAllocatesNothing() {
    var steps = new StepBatch(64);
    var events = new EventBatch(64);
    RequestChannel.ResponseHandler handler = (_, _, _, _, _) -> {};
    var threads = (ThreadMXBean) ManagementFactory.getThreadMXBean();
    long minAllocatedBytes = Long.MAX_VALUE;
    // Class loading, linking and compilation requests allocate in the first passes.
    for (int pass = 0; pass < 20; pass++) {
      long startBytes = threads.getCurrentThreadAllocatedBytes();
      for (int round = 0; round < 2000; round++) {
        client.send(OrderType.LIMIT, round % 2, 100, 1, 0);
        lanes.clock.advance(round % 100 == 0 ? 20_000 : 1000);
        lanes.guard.doWork();
        sequencer.runDutyCycles(1);
        client.channel.poll(lanes.clock.nanoTime(), handler, 64);
        steps.setCount(0);
        events.setCount(0);
        sequencer.queue.drain(steps, events);
      }
      minAllocatedBytes =
          Math.min(minAllocatedBytes, threads.getCurrentThreadAllocatedBytes() - startBytes);
    }

    assertThat(minAllocatedBytes).isZero();
    assertThat(book.getLastStep()).isGreaterThan(7000);
  }

  private long getLaneCounter(String name) {
    return sequencer.counters.getCounter(name, "lane", 1).get();
  }

  private void runCycles(int count) {
    for (int index = 0; index < count; index++) {
      lanes.clock.advance(1000);
      sequencer.runDutyCycles(1);
      client.poll();
    }
  }
}

package dev.novara.sequencer.ingress;

import static org.assertj.core.api.Assertions.assertThat;

import dev.novara.book.OrderBook;
import dev.novara.platform.process.Counters;
import dev.novara.protocol.EventBatch;
import dev.novara.protocol.OrderFlags;
import dev.novara.protocol.OrderType;
import dev.novara.protocol.StepBatch;
import dev.novara.protocol.VenueSettings;
import dev.novara.protocol.ingress.IngressMessages;
import dev.novara.protocol.lane.ControlBlock;
import dev.novara.protocol.lane.LaneLayout;
import dev.novara.protocol.lane.LaneSettings;
import dev.novara.protocol.lane.SharedMemory;
import dev.novara.sequencer.round.AdmissionGate;
import dev.novara.sequencer.round.RoundEngine;
import dev.novara.sequencer.round.StepQueue;
import java.lang.foreign.Arena;
import org.agrona.concurrent.CachedNanoClock;
import org.agrona.concurrent.UnsafeBuffer;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A request scheduler and a round on a manual clock. Firm 0 has a penalty and one order. */
class PenaltySchedulingTest {
  private static final VenueSettings VENUE = new VenueSettings(2, 4, 100_000);
  private static final int CYCLE_NANOS = 1000;
  private static final int SHORT_SLACK_NANOS = 1_000_000;
  private static final int LONG_SLACK_NANOS = 1_000_000_000;

  private final Arena arena = Arena.ofConfined();
  private final CachedNanoClock clock = new CachedNanoClock();
  private final OrderBook book = new OrderBook(VENUE);
  private final StepQueue stepQueue = new StepQueue(StepQueue.DEFAULT_CAPACITY);
  private final StepBatch steps = new StepBatch(OrderBook.MAX_STEPS_PER_ROUND);
  private final EventBatch events = new EventBatch(OrderBook.MAX_STEPS_PER_ROUND);
  private final IngressCounters counters = new IngressCounters(Counters.createInMemory(), 0);
  private final FirmSession penalized = new FirmSession(0);
  private final FirmSession other = new FirmSession(1);
  private RoundEngine engine;
  private RequestScheduler scheduler;
  private long lastOrderId = 1;
  private long restingOrderId;

  @BeforeEach
  void startPenalty() {
    clock.update(1_000_000_000);
    var settings = new LaneSettings(VENUE, 1, 5000, 10_000_000);
    long address = arena.allocate(ControlBlock.SIZE_BYTES, 4096).address();
    ControlBlock control =
        ControlBlock.initialize(SharedMemory.DIRECT, address, settings, 0, 0, clock.nanoTime());
    long[] lanes = LaneLayout.allocateLanes(arena, settings);
    var gate = new AdmissionGate();
    gate.setStepLimit(Long.MAX_VALUE);
    engine =
        new RoundEngine(
            control, lanes, 0, book, stepQueue, gate, clock, Counters.createInMemory(), null);
    engine.activate(1);
    scheduler = new RequestScheduler(control, lanes, 0b11, engine.getPenalties(), clock, counters);
    penalized.state = FirmSession.State.BOUND;
    other.state = FirmSession.State.BOUND;

    for (int count = 0; count < 20; count++) {
      addOrders(penalized, 1000, LONG_SLACK_NANOS);
      runUntilAnswered(penalized);
    }
    addRequest(penalized, OrderType.LIMIT, 0, 99, 1, LONG_SLACK_NANOS);
    restingOrderId = lastOrderId;
    addRequest(penalized, OrderType.IOC, 0, 100, 20_000, LONG_SLACK_NANOS);
    runUntilAnswered(penalized);
    do {
      runCycle();
    } while (!engine.getPenalties().hasPenalty(0, clock.nanoTime()) && book.isPending());
    assertThat(engine.getPenalties().hasPenalty(0, clock.nanoTime() + 5_000_000)).isTrue();
    assertThat(book.getRestingOrderCount()).isOne();
  }

  @AfterEach
  void releaseMemory() {
    book.close();
    arena.close();
  }

  @Test
  void cancelPassesMoreOrdersThanABatchHolds() {
    addOrders(penalized, 300, SHORT_SLACK_NANOS);
    addRequest(penalized, OrderType.CANCEL, restingOrderId, 0, 0, SHORT_SLACK_NANOS);

    runUntilAnswered(penalized);

    assertThat(book.getRestingOrderCount()).isZero();
    assertThat(counters.busyResponses.get()).isEqualTo(300);
  }

  @Test
  void waitingOrdersDoNotSlowAnotherFirm() {
    addOrders(other, 1000, LONG_SLACK_NANOS);
    int expectedCycleCount = runUntilAnswered(other);
    addOrders(penalized, 1000, LONG_SLACK_NANOS);
    for (int cycle = 0; cycle < 100; cycle++) {
      runCycle();
    }

    addOrders(other, 1000, LONG_SLACK_NANOS);

    assertThat(runUntilAnswered(other)).isLessThan(2 * expectedCycleCount);
  }

  @Test
  void orderWaitsForTheEndOfThePenaltyOrOfItsSlack() {
    addOrders(penalized, 1, SHORT_SLACK_NANOS);
    addOrders(penalized, 2, LONG_SLACK_NANOS);

    runUntilAnswered(penalized);

    assertThat(counters.busyResponses.get()).isOne();
    assertThat(book.getRestingOrderCount()).isEqualTo(3);
  }

  private void addOrders(FirmSession session, int orderCount, int slackNanos) {
    for (int count = 0; count < orderCount; count++) {
      addRequest(session, OrderType.LIMIT, 0, 100, 1, slackNanos);
    }
  }

  /** An {@code ioc} order sells, and each other order buys. */
  private void addRequest(
      FirmSession session, int type, long targetId, int price, int quantity, int slackNanos) {
    var request = new UnsafeBuffer(new byte[IngressMessages.REQUEST_BYTES]);
    int flags = type == OrderType.IOC ? OrderFlags.SELL : 0;
    request.putLong(0, StepBatch.packHeader(session.firm, type, flags));
    request.putLong(Long.BYTES, ++lastOrderId);
    request.putLong(2 * Long.BYTES, targetId);
    request.putLong(3 * Long.BYTES, StepBatch.packPriceQuantity(price, quantity));
    assertThat(session.queue.tryAdd(request, 0, request.capacity(), clock.nanoTime(), slackNanos))
        .isTrue();
    scheduler.schedule(session);
  }

  /** Returns the count of duty cycles. */
  private int runUntilAnswered(FirmSession session) {
    int cycleCount = 0;
    for (; session.queue.getCount() > 0; cycleCount++) {
      runCycle();
    }
    return cycleCount;
  }

  private void runCycle() {
    clock.advance(CYCLE_NANOS);
    engine.doWork();
    while (stepQueue.drain(steps, events) > 0) {
      steps.setCount(0);
      events.setCount(0);
    }
    scheduler.pollResponses(clock.nanoTime());
    if (scheduler.isBatchComplete()) {
      scheduler.sendBatch(clock.nanoTime());
    }
  }
}

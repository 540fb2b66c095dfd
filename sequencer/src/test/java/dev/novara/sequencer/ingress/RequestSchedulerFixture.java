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

/** A request scheduler and a round on a manual clock. */
abstract class RequestSchedulerFixture {
  private static final VenueSettings VENUE = new VenueSettings(2, 200, 100_000);
  static final int CYCLE_NANOS = 1000;
  static final int SHORT_SLACK_NANOS = 1_000_000;
  static final int LONG_SLACK_NANOS = 1_000_000_000;

  private final Arena arena = Arena.ofConfined();
  final CachedNanoClock clock = new CachedNanoClock();
  final OrderBook book = new OrderBook(VENUE);
  private final StepQueue stepQueue = new StepQueue(StepQueue.DEFAULT_CAPACITY);
  private final StepBatch steps = new StepBatch(OrderBook.MAX_STEPS_PER_ROUND);
  private final EventBatch events = new EventBatch(OrderBook.MAX_STEPS_PER_ROUND);
  final IngressCounters counters = new IngressCounters(Counters.createInMemory(), 0);
  final FirmSession first = new FirmSession(0);
  final FirmSession second = new FirmSession(1);
  final AdmissionGate gate = new AdmissionGate();
  RoundEngine engine;
  private RequestScheduler scheduler;
  long lastOrderId = 1;

  @BeforeEach
  void startRound() {
    clock.update(1_000_000_000);
    var settings = new LaneSettings(VENUE, 1, 5000, 10_000_000);
    long address = arena.allocate(ControlBlock.SIZE_BYTES, 4096).address();
    ControlBlock control =
        ControlBlock.initialize(SharedMemory.DIRECT, address, settings, 0, 0, clock.nanoTime());
    long[] lanes = LaneLayout.allocateLanes(arena, settings);
    gate.setStepLimit(Long.MAX_VALUE);
    engine =
        new RoundEngine(
            control, lanes, 0, book, stepQueue, gate, clock, Counters.createInMemory(), null);
    engine.activate(1);
    scheduler = new RequestScheduler(control, lanes, 0b11, engine.getPenalties(), clock, counters);
    first.state = FirmSession.State.BOUND;
    second.state = FirmSession.State.BOUND;
  }

  @AfterEach
  void releaseMemory() {
    book.close();
    arena.close();
  }

  void addOrders(FirmSession session, int orderCount, int slackNanos) {
    for (int count = 0; count < orderCount; count++) {
      addRequest(session, OrderType.LIMIT, 0, 100, 1, slackNanos);
    }
  }

  /** An {@code ioc} order sells, and each other order buys. */
  void addRequest(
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
  int runUntilAnswered(FirmSession session) {
    int cycleCount = 0;
    for (; session.queue.getCount() > 0; cycleCount++) {
      runCycle();
    }
    return cycleCount;
  }

  void runCycle() {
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

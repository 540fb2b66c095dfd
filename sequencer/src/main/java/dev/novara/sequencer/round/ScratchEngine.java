package dev.novara.sequencer.round;

import dev.novara.book.OrderBook;
import dev.novara.platform.process.Counters;
import dev.novara.protocol.EventBatch;
import dev.novara.protocol.StepBatch;
import dev.novara.protocol.VenueSettings;
import dev.novara.protocol.lane.LaneSettings;
import org.agrona.concurrent.NanoClock;

/**
 * A private engine with its own lanes, book and queue. An idle sequencer runs its rounds to keep
 * the code of a round in the caches, including the commit, which a dry run cannot execute. See
 * journal/race-after-idle.md.
 */
public final class ScratchEngine implements AutoCloseable {
  /** A real request that arrives during a longer round would miss its deadline on a slow core. */
  private static final int MAX_REQUEST_COUNT = 4;

  /** No firm has two requests in one round. */
  private static final VenueSettings VENUE = new VenueSettings(4, 12, 256);

  /** So narrow that a price has a queue of several orders, as in a real book. */
  private static final int PRICE_RANGE = 6;

  private static final int BOUND_NANOS = 5000;
  private static final int RING_CAPACITY = 16;
  private static final int QUEUE_CAPACITY = 1024;

  private final OrderBook book = new OrderBook(VENUE);
  private final IdleFlow flow = new IdleFlow(book, PRICE_RANGE);
  private final StepQueue queue = new StepQueue(QUEUE_CAPACITY);
  private final StepBatch steps = new StepBatch(QUEUE_CAPACITY);
  private final EventBatch events = new EventBatch(QUEUE_CAPACITY);
  private final ScratchLanes lanes;
  private final RoundEngine engine;
  private int requestCount;

  public ScratchEngine(NanoClock clock) {
    lanes =
        new ScratchLanes(
            new LaneSettings(VENUE, 1, BOUND_NANOS, BOUND_NANOS, RING_CAPACITY), clock.nanoTime());
    var gate = new AdmissionGate();
    gate.setStepLimit(Long.MAX_VALUE);
    engine =
        new RoundEngine(
            lanes.getControl(),
            lanes.getLaneAddresses(),
            0,
            book,
            queue,
            gate,
            clock,
            Counters.createInMemory(),
            null);
    engine.activate(1);
  }

  /** Runs one duty cycle on new requests, and returns the count of steps that it queued. */
  int runRound(long nowNanos) {
    requestCount = requestCount % MAX_REQUEST_COUNT + 1;
    for (int index = 0; index < requestCount; index++) {
      flow.generateRequest();
      lanes.enqueue(
          flow.getLane(),
          nowNanos,
          flow.getHeader(),
          flow.getClientOrderId(),
          flow.getTargetOrderId(),
          flow.getPriceQuantity());
    }
    engine.doWork();
    steps.setCount(0);
    events.setCount(0);
    queue.drain(steps, events);
    return steps.getCount();
  }

  @Override
  public void close() {
    lanes.close();
    book.close();
  }
}

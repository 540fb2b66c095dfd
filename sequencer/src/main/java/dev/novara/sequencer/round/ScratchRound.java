package dev.novara.sequencer.round;

import dev.novara.book.OrderBook;
import dev.novara.protocol.EventBatch;
import dev.novara.protocol.OrderType;
import dev.novara.protocol.StepBatch;
import dev.novara.protocol.VenueSettings;
import dev.novara.protocol.lane.LaneSettings;
import dev.novara.protocol.runtime.Counters;
import org.agrona.concurrent.SystemNanoClock;

/**
 * One round of one request, on an engine, a lane and a book of its own. An idle sequencer runs it
 * to keep the code of a round in the caches. See {@code journal/idle-caches.md}.
 */
public final class ScratchRound implements Runnable, AutoCloseable {
  private static final VenueSettings VENUE = new VenueSettings(1, 1, 16);
  private static final int BOUND_NANOS = 1_000_000_000;
  private static final int RING_CAPACITY = 4;

  private final ScratchLanes lanes =
      new ScratchLanes(
          new LaneSettings(VENUE, 1, BOUND_NANOS, BOUND_NANOS, RING_CAPACITY), System.nanoTime());
  private final OrderBook book = new OrderBook(VENUE);
  private final StepQueue queue = new StepQueue(StepQueue.MIN_CAPACITY);
  private final StepBatch steps = new StepBatch(RING_CAPACITY);
  private final EventBatch events = new EventBatch(1);
  private final RoundEngine engine;
  private long orderId;
  private int handle;

  public ScratchRound() {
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
            SystemNanoClock.INSTANCE,
            Counters.createInMemory(),
            null);
    engine.activate(1);
  }

  /** Alternates between an order and its cancel. */
  @Override
  public void run() {
    boolean isEmpty = book.getRestingOrderCount() == 0;
    long header = StepBatch.packHeader(0, isEmpty ? OrderType.LIMIT : OrderType.CANCEL, 0);
    long clientOrderId = book.getLastOrderId(0) + 1;
    orderId = isEmpty ? clientOrderId : orderId;
    long slot =
        lanes.enqueue(
            0,
            System.nanoTime(),
            header,
            clientOrderId,
            isEmpty ? 0 : orderId,
            StepBatch.packPriceQuantity(1, 1),
            handle);
    engine.doWork();
    handle = ScratchLanes.readHandle(slot);
    steps.setCount(0);
    queue.drain(steps, events);
  }

  @Override
  public void close() {
    book.close();
    lanes.close();
  }
}

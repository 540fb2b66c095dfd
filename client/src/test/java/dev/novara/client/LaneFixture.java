package dev.novara.client;

import dev.novara.book.OrderBook;
import dev.novara.platform.process.Counters;
import dev.novara.protocol.EventBatch;
import dev.novara.protocol.OrderType;
import dev.novara.protocol.StepBatch;
import dev.novara.protocol.lane.ControlBlock;
import dev.novara.protocol.lane.LaneLayout;
import dev.novara.protocol.lane.LaneSettings;
import dev.novara.protocol.lane.RequestChannel;
import dev.novara.protocol.lane.SharedMemory;
import dev.novara.sequencer.round.AdmissionGate;
import dev.novara.sequencer.round.Guard;
import dev.novara.sequencer.round.RoundEngine;
import dev.novara.sequencer.round.StepQueue;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.util.ArrayList;
import java.util.List;
import org.agrona.concurrent.CachedNanoClock;

/** Lanes in private memory, with production clients, sequencers and a guard on a manual clock. */
public final class LaneFixture {
  public static final int BOUND_NANOS = 5000;
  static final long START_NANOS = 1_000_000_000_000L;

  public final CachedNanoClock clock = new CachedNanoClock();
  public final ControlBlock control;
  final Guard guard;
  final long[] laneAddresses;
  public final List<MemorySegment> laneSegments = new ArrayList<>();
  private final MemorySegment controlSegment;

  /** A delivered first response. */
  public record Answer(long clientOrderId, int type, int code, int epoch, long step, long detail) {
    boolean isBusy() {
      return code == RequestChannel.BUSY;
    }
  }

  public LaneFixture(SharedMemory memory, LaneSettings settings) {
    Arena arena = Arena.ofAuto();
    clock.update(START_NANOS);
    controlSegment = arena.allocate(ControlBlock.SIZE_BYTES, Long.BYTES);
    control =
        ControlBlock.initialize(memory, controlSegment.address(), settings, 1, 1, clock.nanoTime());
    laneAddresses = LaneLayout.allocateLanes(arena, settings);
    for (long address : laneAddresses) {
      laneSegments.add(
          MemorySegment.ofAddress(address)
              .reinterpret(LaneLayout.getSizeBytes(settings), arena, null));
    }
    guard = new Guard(control, 0, clock, Counters.createInMemory(), null);
  }

  /** Lets the bound pass, and the guard answer. Its first attempt may only learn the last word. */
  public void expireBound() {
    clock.advance(control.getSettings().boundNanos());
    guard.doWork();
    guard.doWork();
  }

  /** A lane's client, which records its responses. */
  public final class Client {
    public final List<Answer> answers = new ArrayList<>();
    public final RequestChannel channel;
    private final int laneIndex;
    long lastOrderId;

    public Client(int laneIndex, long firstUndelivered) {
      this.laneIndex = laneIndex;
      channel = new RequestChannel(control, laneIndex, laneAddresses[laneIndex], firstUndelivered);
    }

    /** Sends a request of the lane's first firm under the next id, unless the ring is full. */
    void send(int type, int flags, int price, int quantity, int slackNanos) {
      long header = StepBatch.packHeader(laneIndex, type, flags);
      if (channel.stage(
              clock.nanoTime(),
              header,
              lastOrderId + 1,
              1,
              StepBatch.packPriceQuantity(price, quantity),
              slackNanos)
          >= 0) {
        lastOrderId++;
        channel.publish();
      }
    }

    void sendOrders(int count) {
      for (int index = 0; index < count; index++) {
        send(OrderType.IOC, 0, 100, 1, 0);
      }
    }

    public List<Answer> poll() {
      channel.poll(
          clock.nanoTime(),
          (sequence, code, epoch, step, detail) -> {
            long slot = channel.getSlotAddress(sequence);
            long header = SharedMemory.DIRECT.getLong(slot + LaneLayout.HEADER_OFFSET);
            long id = SharedMemory.DIRECT.getLong(slot + LaneLayout.CLIENT_ORDER_ID_OFFSET);
            answers.add(new Answer(id, StepBatch.unpackType(header), code, epoch, step, detail));
          },
          Integer.MAX_VALUE);
      return answers;
    }

    long countApplied() {
      return poll().stream().filter(answer -> !answer.isBusy()).count();
    }
  }

  /** A sequencer's round thread, with an open gate. */
  public final class Sequencer {
    final Counters counters = Counters.createInMemory();
    final AdmissionGate gate = new AdmissionGate();
    final StepQueue queue;
    public final RoundEngine engine;

    public Sequencer(int seat, OrderBook book, int queueCapacity) {
      queue = new StepQueue(queueCapacity);
      engine =
          new RoundEngine(control, laneAddresses, seat, book, queue, gate, clock, counters, null);
      gate.setStepLimit(Long.MAX_VALUE);
    }

    /** Runs {@code count} duty cycles of the engine. */
    void runDutyCycles(int count) {
      for (int index = 0; index < count; index++) {

        engine.doWork();
      }
    }

    /** Returns the client order ids of the steps that reached replication since the last call. */
    public List<Long> drainOrderIds() {
      var steps = new StepBatch(64);
      List<Long> orderIds = new ArrayList<>();
      while (queue.drain(steps, new EventBatch(64)) > 0) {
        for (int index = 0; index < steps.getCount(); index++) {
          orderIds.add(steps.getClientOrderId(index));
        }
        steps.setCount(0);
      }
      return orderIds;
    }
  }
}

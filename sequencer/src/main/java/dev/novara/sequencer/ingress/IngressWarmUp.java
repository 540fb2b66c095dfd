package dev.novara.sequencer.ingress;

import dev.novara.book.OrderBook;
import dev.novara.consensus.EventLog;
import dev.novara.consensus.warmup.MemoryNetwork;
import dev.novara.platform.process.Counters;
import dev.novara.protocol.EventBatch;
import dev.novara.protocol.OrderType;
import dev.novara.protocol.StepBatch;
import dev.novara.protocol.VenueSettings;
import dev.novara.protocol.block.GatewayRecords;
import dev.novara.protocol.ingress.IngressEndpoint;
import dev.novara.protocol.ingress.IngressMessages;
import dev.novara.protocol.ingress.IngressSession;
import dev.novara.protocol.ingress.IngressShards;
import dev.novara.protocol.ingress.IngressTiming;
import dev.novara.protocol.ingress.UnbindCause;
import dev.novara.protocol.lane.ControlBlock;
import dev.novara.protocol.lane.EventFiles;
import dev.novara.protocol.lane.EventSettings;
import dev.novara.protocol.lane.LaneLayout;
import dev.novara.protocol.lane.LaneSettings;
import dev.novara.protocol.lane.SharedMemory;
import dev.novara.protocol.net.Network;
import dev.novara.protocol.net.Principal;
import dev.novara.sequencer.LaneSeat;
import dev.novara.sequencer.publish.EventPublisher;
import dev.novara.sequencer.publish.RingDamage;
import dev.novara.sequencer.round.AdmissionGate;
import dev.novara.sequencer.round.RoundEngine;
import dev.novara.sequencer.round.StepQueue;
import java.lang.foreign.Arena;
import java.net.InetSocketAddress;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.agrona.DirectBuffer;
import org.agrona.concurrent.NanoClock;
import org.agrona.concurrent.SystemNanoClock;
import org.agrona.concurrent.UnsafeBuffer;
import org.jspecify.annotations.Nullable;

/**
 * Compiles the ingress on scratch objects. A standby serves no session, and interpreted code cannot
 * publish a request within the response bound, so a takeover would otherwise begin with BUSY.
 */
public final class IngressWarmUp {
  static final VenueSettings VENUE = new VenueSettings(4, 8, 10_000);

  /** Wide enough for interpreted code. */
  private static final IngressTiming TIMING =
      new IngressTiming(20_000_000, 1_000_000_000, 10_000_000_000L);

  private static final int CYCLE_COUNT = 6000;
  private static final int FIRST_REPORT_CYCLE = 10;
  private static final int CYCLES_PER_BIND = 40;
  private static final int REQUESTS_PER_MESSAGE = 3;
  private static final int PAGE_BYTES = 4096;
  private static final int EPOCH = 1;

  private final OrderBook book;
  private final AdmissionGate gate = new AdmissionGate();
  private final StepQueue queue = new StepQueue(StepQueue.DEFAULT_CAPACITY);
  private final StepBatch steps = new StepBatch(OrderBook.MAX_STEPS_PER_ROUND);
  private final EventBatch events = new EventBatch(OrderBook.MAX_STEPS_PER_ROUND);
  private final UnsafeBuffer records =
      new UnsafeBuffer(new byte[REQUESTS_PER_MESSAGE * IngressMessages.REQUEST_BYTES]);
  private final Client[] clients = new Client[VENUE.firmCount()];
  private final RoundEngine engine;
  private final EventPublisher publisher;
  private final IngressExchange exchange;
  private final IngressAgent agent;
  private final IngressEndpoint endpoint;
  private long responseCount;

  /** No bind completes before the gateway's first report, so its clock skips that interval. */
  private long gatewayOffsetNanos;

  /** {@code gatewayNetwork} listens on {@code address}. */
  IngressWarmUp(
      Arena arena,
      OrderBook book,
      Network network,
      Network gatewayNetwork,
      InetSocketAddress address) {
    this.book = book;
    NanoClock clock = SystemNanoClock.INSTANCE;
    var settings = new LaneSettings(VENUE, 1, TIMING.boundNanos(), TIMING.finalityBoundNanos());
    long controlAddress = arena.allocate(ControlBlock.SIZE_BYTES, PAGE_BYTES).address();
    EventFiles files = EventFiles.allocate(arena, new EventSettings(VENUE.laneCount(), 1, 1024, 8));
    var lanes =
        new LaneSeat(
            ControlBlock.initialize(
                SharedMemory.DIRECT, controlAddress, settings, 0, 0, clock.nanoTime()),
            LaneLayout.allocateLanes(arena, settings),
            files,
            0,
            new RingDamage(files.getFinalityRecord(0)),
            null);
    Counters counters = Counters.createInMemory();
    engine =
        new RoundEngine(
            lanes.control(), lanes.laneAddresses(), 0, book, queue, gate, clock, counters, null);
    engine.activate(EPOCH);
    publisher = new EventPublisher(files, 0);
    publisher.startEpoch(EPOCH, 1);

    endpoint =
        new IngressEndpoint(gatewayNetwork, () -> clock.nanoTime() + gatewayOffsetNanos, TIMING);
    var shards = new IngressShards(VENUE.laneCount(), (1L << VENUE.laneCount()) - 1, 1);
    exchange =
        new IngressExchange(shards, new RecordExchange(1, GatewayRecords.MAX_SECTION_BYTES, 0));
    agent =
        new IngressAgent(
            0,
            new IngressSetup(shards, TIMING, List.of(network), List.of(List.of(address))),
            exchange,
            lanes,
            book.getControls(),
            engine.getPenalties(),
            clock,
            0,
            counters,
            EventLog.DISABLED);
    Arrays.setAll(clients, Client::new);
  }

  /** Runs binds, requests and fills, and returns the count of responses. */
  public static long run() {
    Map<InetSocketAddress, MemoryNetwork> listeners = new HashMap<>();
    var address = InetSocketAddress.createUnresolved("gateway", 1);
    var gatewayNetwork = new MemoryNetwork(Principal.ofGateway(0), listeners, (_, _) -> true);
    gatewayNetwork.listen(address);
    var network = new MemoryNetwork(Principal.ofSequencer(0), listeners, (_, _) -> true);
    try (Arena arena = Arena.ofConfined();
        var book = new OrderBook(VENUE)) {
      var warmUp = new IngressWarmUp(arena, book, network, gatewayNetwork, address);
      for (int cycle = 0; cycle < CYCLE_COUNT; cycle++) {
        warmUp.runCycle(cycle, cycle / VENUE.firmCount() % CYCLES_PER_BIND == 0);
      }
      return warmUp.responseCount;
    }
  }

  long getResponseCount() {
    return responseCount;
  }

  /** Lets one firm bind or send, and runs each thread's duty cycle. */
  void runCycle(int cycle, boolean isBindDue) {
    if (cycle == FIRST_REPORT_CYCLE) {
      gatewayOffsetNanos = TIMING.getReportIntervalNanos();
    }
    clients[cycle % clients.length].sendMessage(isBindDue);
    endpoint.poll(0);
    agent.doWork();
    agent.doWork();
    // Some rounds shed a request, which is then repeated.
    gate.setStepLimit(book.getLastStep() + (cycle % 7 == 0 ? 2 : OrderBook.MAX_STEPS_PER_ROUND));
    do {
      engine.doWork();
    } while (book.isPending());
    while (queue.drain(steps, events) > 0) {
      publisher.publish(events);
      steps.setCount(0);
      events.setCount(0);
    }
    for (Fence fence; (fence = exchange.getFences().poll()) != null; ) {
      fence.setCommittedStep(book.getLastStep(), 0);
    }
    exchange.publishEpoch(EPOCH, book.getLastStep());
    agent.doWork();
  }

  private final class Client implements IngressSession.Listener {
    private final int firm;
    private @Nullable IngressSession session;
    private long token;
    private long lastOrderId;

    Client(int firm) {
      this.firm = firm;
    }

    void sendMessage(boolean isBindDue) {
      if (session == null || (isBindDue && token != 0)) {
        if (session != null) {
          session.close();
        }
        bind(0);
      } else if (token != 0) {
        for (int offset = 0; offset < records.capacity(); offset += IngressMessages.REQUEST_BYTES) {
          // The sides alternate, so each second order trades.
          records.putLong(
              offset, StepBatch.packHeader(firm, OrderType.LIMIT, (int) ++lastOrderId & 1));
          records.putLong(offset + Long.BYTES, lastOrderId + 1);
          records.putLong(offset + 3 * Long.BYTES, StepBatch.packPriceQuantity(100, 1));
        }
        session.sendRequests(token, records, 0, REQUESTS_PER_MESSAGE);
      }
    }

    private void bind(long challenge) {
      token = 0;
      session = endpoint.bind(firm, 1, challenge, 0, this);
    }

    @Override
    public void onBound(long newToken, long fenceStep) {
      token = newToken;
    }

    @Override
    public void onUnbound(UnbindCause cause, long challenge) {
      session = null;
      if (cause == UnbindCause.CHALLENGE) {
        bind(challenge);
      }
    }

    @Override
    public void onResponses(DirectBuffer buffer, int offset, int count) {
      responseCount += count;
    }

    @Override
    public void onEvents(DirectBuffer buffer, int offset, int count) {}

    @Override
    public void onFinality(long finalStep) {}
  }
}

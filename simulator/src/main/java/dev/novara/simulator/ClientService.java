package dev.novara.simulator;

import static java.util.Objects.requireNonNull;

import dev.novara.client.ConnectionState;
import dev.novara.client.LaneClient;
import dev.novara.client.LaneClientOptions;
import dev.novara.client.LaneMemory;
import dev.novara.client.OfferResult;
import dev.novara.client.OrderRequest;
import dev.novara.client.ReplicaFeed;
import dev.novara.client.feed.FeedClient;
import dev.novara.protocol.net.Network;
import dev.novara.protocol.net.Principal;
import dev.novara.simulator.FinalLog.Input;
import java.lang.foreign.Arena;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.List;
import java.util.function.LongConsumer;
import java.util.function.LongUnaryOperator;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/** A firm's program on the production client. Its state file survives kills and moves. */
final class ClientService extends Service {
  private static final int MAX_BATCH_SIZE = 6;

  private final int lane;
  private final List<InetSocketAddress> feedAddresses;
  private final ClientHistory clientHistory;
  private final RequestGenerator generator;
  private final OrderRequest request = new OrderRequest();
  private final ArrayDeque<Input> scriptedRequests = new ArrayDeque<>();
  private final long stateAddress;
  private final long stateBytes;
  private LaneHost laneHost;
  private @Nullable LaneClient client;
  private Runnable openListener = () -> {};
  private OfferResult lastOfferResult = OfferResult.DISCONNECTED;
  private boolean isOffering = true;
  private boolean isPolling = true;
  private boolean isSpinning;
  private int burstSize;
  private LongConsumer pollListener = _ -> {};
  private @Nullable UnaryOperator<LaneClientOptions> optionsFunction;
  private LongUnaryOperator timestampFunction = LongUnaryOperator.identity();

  ClientService(
      Environment environment,
      SimulatedNetwork network,
      Arena arena,
      int lane,
      LaneHost laneHost,
      List<InetSocketAddress> feedAddresses) {
    super(environment, network, "client" + lane);
    this.lane = lane;
    this.laneHost = laneHost;
    this.feedAddresses = feedAddresses;
    clientHistory = new ClientHistory(lane, environment.scheduler()::getNowNanos);
    generator =
        new RequestGenerator(
            environment.random(), environment.profile().venue(), lane, clientHistory);
    stateBytes = LaneMemory.getStateBytes(laneHost.getSettings(), createOptions());
    stateAddress = arena.allocate(stateBytes, Long.BYTES).address();
  }

  @Override
  Host getHost() {
    return laneHost.getHost();
  }

  ClientHistory getHistory() {
    return clientHistory;
  }

  void skipUsedOrderIds(FinalLog log) {
    for (long step = 1; step <= log.getInheritedStep(); step++) {
      generator.skipOrderId(log.getStep(step).input().clientOrderId());
    }
  }

  OfferResult getLastOfferResult() {
    return lastOfferResult;
  }

  void setOffering(boolean shouldOffer) {
    isOffering = shouldOffer;
  }

  /** Makes the program poll as often as a busy sequencer runs a round. */
  void setSpinning(boolean shouldSpin) {
    isSpinning = shouldSpin;
  }

  void setPolling(boolean shouldPoll) {
    isPolling = shouldPoll;
  }

  /** Makes the client send {@code function} of the time as each request's timestamp. */
  void setTimestampFunction(LongUnaryOperator function) {
    timestampFunction = function;
  }

  /** Offers {@code input} before any drawn request, until it is enqueued. */
  void addScriptedRequest(Input input) {
    scriptedRequests.add(input);
  }

  /** Offers {@code requestCount} passive orders in the next duty cycle. */
  void requestBurst(int requestCount) {
    burstSize = requestCount;
  }

  /** After each poll, {@code listener} gets the host's elapsed time at its start. */
  void setPollListener(LongConsumer listener) {
    pollListener = listener;
  }

  /** {@code listener} runs before each client is opened. */
  void setOpenListener(Runnable listener) {
    openListener = listener;
  }

  boolean isConnected() {
    return client != null && client.getConnectionState() == ConnectionState.CONNECTED;
  }

  void discardScriptedRequests() {
    scriptedRequests.clear();
  }

  /** Replaces the program with one whose options {@code function} completes. */
  void restartWithOptions(UnaryOperator<LaneClientOptions> function) {
    optionsFunction = function;
    disable();
    enable();
  }

  void moveTo(LaneHost destination) {
    if (destination != laneHost) {
      kill();
      laneHost = destination;
      environment
          .scheduler()
          .scheduleAction(environment.drawNanos(Profile.MILLISECOND), this::start);
      environment.coverage().increment(Coverage.Event.CLIENT_MOVES);
    }
  }

  /** Returns whether nothing is open, and the events up to {@code finalStep} were delivered. */
  boolean isDrained(long finalStep) {
    return isReady()
        && client != null
        && !client.hasOpenResults()
        && client.getDeliveredEventStep() >= finalStep;
  }

  @Override
  String describeState() {
    requireNonNull(client);
    return "%s on host %d, %d unanswered, %d open, final step %d, events up to step %d"
        .formatted(
            client.getConnectionState(),
            getHost().getIndex(),
            client.getUnansweredCount(),
            clientHistory.getOpenCount(),
            client.getFinalStep(),
            client.getDeliveredEventStep());
  }

  @Override
  void runMain(SimulatedProcess process) {
    openListener.run();
    ReplicaFeed feed = createFeed(process);
    var memory =
        new LaneMemory(
            laneHost.mapControl(process),
            laneHost.mapEventFiles(process),
            lane,
            laneHost.getLaneAddresses()[lane],
            stateAddress,
            stateBytes);
    var newClient = new LaneClient(memory, process, clientHistory, createOptions().setFeed(feed));
    client = newClient;
    clientHistory.onClientOpened(
        ClientHistory.toCount(newClient.getNextSequence()),
        () -> process.reachPreemptionPoint(SimulatedProcess.WRITE_WEIGHT));
    process.startDutyCycle(() -> runDutyCycle(newClient, process), SimulatedProcess.POLLING_NANOS);
  }

  ReplicaFeed createFeed(SimulatedProcess process) {
    Network network = createNetwork(process, Principal.ofLane(lane));
    return ReplicaFeed.wrapClient(
        listener ->
            new FeedClient(
                network, process, feedAddresses, lane, Profile.FEED_TIMEOUT_NANOS, listener));
  }

  private LaneClientOptions createOptions() {
    var options = new LaneClientOptions().setOpenCapacity(environment.profile().openCapacity());
    if (optionsFunction != null) {
      return optionsFunction.apply(options);
    }
    long timeoutNanos = environment.profile().disconnectTimeoutNanos();
    return lane == 0 && timeoutNanos > 0
        ? options.setCancelOnDisconnect(Duration.ofNanos(timeoutNanos), lane)
        : options;
  }

  private int runDutyCycle(LaneClient laneClient, SimulatedProcess process) {
    if (!scriptedRequests.isEmpty()) {
      if (stageRequest(laneClient, process, scriptedRequests.getFirst())) {
        scriptedRequests.removeFirst();
      }
    } else if (burstSize > 0) {
      for (; burstSize > 0; burstSize--) {
        stageRequest(laneClient, process, generator.createPassiveOrder());
      }
    } else if (isOffering && environment.drawChance(environment.profile().offerProbability())) {
      for (int count = 1 + environment.random().nextInt(MAX_BATCH_SIZE); count > 0; count--) {
        stageRequest(laneClient, process, generator.drawRequest());
      }
    }
    if (lane % 2 == 0) {
      laneClient.publish();
    } else {
      laneClient.publishNow();
    }
    clientHistory.recordPublished();
    if (isPolling) {
      long startNanos = getHost().getElapsedNanos();
      laneClient.poll(process.nanoTime(), environment.profile().pollLimit());
      clientHistory.recordPollEnd();
      pollListener.accept(startNanos);
    }
    return isSpinning ? 1 : 0;
  }

  private boolean stageRequest(LaneClient laneClient, SimulatedProcess process, Input input) {
    request.setWords(
        input.header(), input.clientOrderId(), input.targetOrderId(), input.priceQuantity());
    if (environment.drawChance(0.05)) {
      request.setSlackNanos((int) environment.drawSkewedNanos(environment.profile().boundNanos()));
    }
    lastOfferResult = laneClient.stage(request, timestampFunction.applyAsLong(process.nanoTime()));
    boolean isStaged = lastOfferResult == OfferResult.ENQUEUED;
    if (isStaged) {
      clientHistory.recordStaged(input);
    }
    return isStaged;
  }
}

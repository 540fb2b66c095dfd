package dev.novara.gateway.binary;

import static org.assertj.core.api.Assertions.assertThat;

import dev.novara.client.ConnectionState;
import dev.novara.client.LaneClientOptions;
import dev.novara.client.OfferResult;
import dev.novara.client.OrderRequest;
import dev.novara.client.RemoteClient;
import dev.novara.client.RemoteConfig;
import dev.novara.client.RequestType;
import dev.novara.client.ResumePoint;
import dev.novara.client.Side;
import dev.novara.gateway.binary.CallbackChecker.Entry;
import dev.novara.protocol.feed.FeedRecord;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;

/** A production client and two gateways, between the models of a sequencer and a replica. */
final class BinarySimulation {
  static final long TICK_NANOS = 500_000;
  static final RemoteConfig CONFIG =
      new RemoteConfig(
          Collections.nCopies(2, InetSocketAddress.createUnresolved("gateway", 1)),
          Path.of("tls.crt"),
          ModelLog.FIRM,
          "password");

  private static final class CallbackFailure extends RuntimeException {
    private static final long serialVersionUID = 1;
  }

  final ModelLog log = new ModelLog();
  final ModelSequencer sequencer;
  final SimulatedGateway[] gateways = new SimulatedGateway[2];

  /** How many more ticks each gateway, and then the client, stays paused. */
  final int[] pauseTicks = new int[3];

  CallbackChecker checker = new CallbackChecker();
  RemoteClient client;
  boolean hasFailingCallbacks;
  boolean isFinalityStalled;

  /** While it is set, the client receives nothing, and the gateways receive as usual. */
  boolean isClientInputDelayed;

  private boolean isClientPolling;

  private final Random random;
  private final List<Entry> earlierRequests = new ArrayList<>();
  private final List<Entry> earlierEvents = new ArrayList<>();
  private final Set<Long> busyIds = new HashSet<>();
  private long lastOrderId;

  BinarySimulation(long seed) {
    random = new Random(seed);
    sequencer = new ModelSequencer(log, random);
    gateways[0] = new SimulatedGateway(log, sequencer);
    gateways[1] = new SimulatedGateway(log, sequencer);
    client = createClient(new LaneClientOptions().setResumeStep(1));
  }

  void tick() {
    log.clock.advance(TICK_NANOS);
    if (!isFinalityStalled && log.finalStep < log.lastStep && random.nextInt(4) == 0) {
      log.finalStep = random.nextLong(log.finalStep, log.lastStep) + 1;
    }
    sequencer.sendOutput();
    for (int index = 0; index < gateways.length; index++) {
      if (!isPaused(index)) {
        gateways[index].poll(random.nextBoolean() ? random.nextInt(4) : 5000);
      }
    }
    try {
      if (!isPaused(gateways.length)) {
        isClientPolling = true;
        client.poll();
      }
    } catch (CallbackFailure _) {
      // The next poll repeats the callback.
    } finally {
      isClientPolling = false;
    }
    // A new connection would hide a violation of the protocol.
    if (log.clock.nanoTime() % (10 * TICK_NANOS) == 0) {
      assertThat(client.getLastFailure()).doesNotContain("historyIndex", "epoch", "Bound");
    }
  }

  /** Returns the count of ticks. */
  int runUntil(BooleanSupplier condition) {
    int tickCount = 0;
    for (; !condition.getAsBoolean(); tickCount++) {
      assertThat(tickCount).as(client.getLastFailure()).isLessThan(100_000);
      tick();
    }
    return tickCount;
  }

  int runUntilSettled() {
    return runUntil(
        () -> client.getConnectionState() == ConnectionState.CONNECTED && !client.hasOpenResults());
  }

  boolean trySendOrder() {
    var order =
        new OrderRequest()
            .setOrder(ModelLog.FIRM, ++lastOrderId, RequestType.LIMIT, Side.BUY, 9, 1);
    return client.offer(order) == OfferResult.ENQUEUED;
  }

  void restartGateway(int index) {
    gateways[index].kill();
    gateways[index] = new SimulatedGateway(log, sequencer);
    pauseTicks[index] = 0;
  }

  /** The new client repeats what follows the resume point. */
  void restartClient(LaneClientOptions options) {
    ResumePoint point = ResumePoint.decode(client.getResumePoint().encode());
    client.close();
    collectOutcomes(point.getStep());
    checker = new CallbackChecker();
    client = createClient(options.setResumePoint(point));
  }

  /** Lets everything settle, and compares the callbacks with the log. */
  void checkHistory() {
    runUntil(
        () ->
            client.getConnectionState() == ConnectionState.CONNECTED
                && !client.hasOpenResults()
                && client.getDeliveredEventStep() == log.lastStep
                && gateways[0].up.isEmpty()
                && gateways[1].up.isEmpty());
    assertThat(checker.responseCount).isEqualTo(client.getNextSequence());
    collectOutcomes(Long.MAX_VALUE);
    List<Entry> requests = listEntries(false);
    assertThat(requests).as("BUSY requests").noneMatch(entry -> busyIds.contains(entry.orderId()));
    assertThat(earlierRequests).isEqualTo(requests);
    assertThat(earlierEvents).isEqualTo(listEntries(true));
  }

  private int limitRead(int byteCount) {
    if (isClientPolling && isClientInputDelayed) {
      return 0;
    }
    return random.nextInt(3) == 0 ? random.nextInt(byteCount + 1) : byteCount;
  }

  private boolean isPaused(int index) {
    pauseTicks[index] = Math.max(0, pauseTicks[index] - 1);
    return pauseTicks[index] > 0;
  }

  private void collectOutcomes(long endStep) {
    checker.finalRequests.stream().filter(e -> e.step() < endStep).forEach(earlierRequests::add);
    checker.finalEvents.stream().filter(e -> e.step() < endStep).forEach(earlierEvents::add);
    busyIds.addAll(checker.busyIds);
  }

  private List<Entry> listEntries(boolean isEvent) {
    return log.records.stream()
        .filter(record -> ModelLog.isEvent(record) == isEvent)
        .filter(record -> record[FeedRecord.ORDER_ID_WORD] != 0)
        .map(
            record ->
                new Entry(
                    (int) record[FeedRecord.EPOCH_WORD],
                    record[FeedRecord.STEP_WORD],
                    record[FeedRecord.ORDER_ID_WORD]))
        .toList();
  }

  private RemoteClient createClient(LaneClientOptions options) {
    checker.hook =
        () -> {
          if (hasFailingCallbacks && random.nextInt(200) == 0) {
            throw new CallbackFailure();
          }
        };
    return new RemoteClient(
        CONFIG,
        checker,
        options,
        log.clock,
        index -> CompletableFuture.completedFuture(gateways[index].connect(this::limitRead)));
  }
}

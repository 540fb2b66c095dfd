package dev.novara.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.novara.book.OrderBook;
import dev.novara.client.CallbackChecker.SimulatedCrash;
import dev.novara.client.trading.Checkpoint;
import dev.novara.protocol.StepBatch;
import dev.novara.protocol.feed.OpenOrders;
import dev.novara.protocol.lane.EventWords;
import java.lang.foreign.MemorySegment;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

/** The trackers of firms 0 and 2 through seeded kills, reboots and failovers, against the log. */
final class LaneTrackerRandomTest {
  private static final int SEED_COUNT = Integer.getInteger("novara.clientSeeds", 60);
  private static final int PERIOD_COUNT = 6;
  private static final int PERIOD_ACTIONS = 700;
  private static final int PAGE_ORDERS = 3;
  private static final int[] FIRMS = {0, 2};

  private final OrderBook queryBook = new OrderBook(ScriptedVenue.VENUE);
  private long revokedCount;
  private long pendingCount;
  private long laterPageCount;

  @AfterEach
  void closeBook() {
    queryBook.close();
  }

  @Test
  void ordersPositionsAndCheckpointsEqualTheLog() {
    for (int seed = 0; seed < SEED_COUNT; seed++) {
      runSeed(seed, true);
    }
    assertThat(List.of(revokedCount, pendingCount, laterPageCount))
        .allMatch(count -> count > SEED_COUNT / 10);
  }

  @Test
  void catchesATrackerThatMissesRevocations() {
    assertThatThrownBy(
            () -> {
              for (int seed = 0; seed < SEED_COUNT; seed++) {
                runSeed(seed, false);
              }
            })
        .cause()
        .isInstanceOf(AssertionError.class);
  }

  private void runSeed(int seed, boolean reportsRevocations) {
    try (var venue = new ScriptedVenue(16 << seed % 5)) {
      new Run(venue, seed, reportsRevocations).execute();
    } catch (AssertionError | RuntimeException failure) {
      throw new AssertionError("seed " + seed + " failed", failure);
    }
  }

  private final class Run implements TradingListener {
    private final ScriptedVenue venue;
    private final SplittableRandom random;
    private final boolean reportsRevocations;
    private final List<Checkpoint> checkpoints = new ArrayList<>();
    private final OrderRequest request = new OrderRequest();
    private final List<Runnable> queryTasks = new ArrayList<>();
    private MemorySegment state;
    private LaneTracker tracker;
    private LaneClient client;
    private LaneClient otherClient;
    private long lastOtherId;
    private long checkpointStep;

    Run(ScriptedVenue venue, int seed, boolean reportsRevocations) {
      this.venue = venue;
      this.reportsRevocations = reportsRevocations;
      random = new SplittableRandom(seed);
      checkpoints.add(new Checkpoint(0, ResumePoint.ofStep(1), Map.of()));
      openAfterReboot();
    }

    void execute() {
      for (int period = 0; period < PERIOD_COUNT; period++) {
        for (int action = 0; action < PERIOD_ACTIONS; action++) {
          runVenueAction();
          runClientAction();
        }
        settle();
        verifyTrackers();
      }
    }

    @Override
    public void onResponse(Response response) {
      pendingCount += response.isPending() ? 1 : 0;
      failSometimes();
    }

    @Override
    public void onFinal(Response response) {
      assertThat(response.getStep())
          .as("the step of a result that was open at the last checkpoint, which a resume replays")
          .isGreaterThanOrEqualTo(checkpointStep);
      failSometimes();
    }

    @Override
    public void onRevoked(Response response) {
      revokedCount++;
      failSometimes();
    }

    @Override
    public void onEvent(OrderEvent event) {
      failSometimes();
    }

    @Override
    public void onEventFinal(OrderEvent event) {
      failSometimes();
    }

    private void failSometimes() {
      if (random.nextInt(50) == 0) {
        throw new SimulatedCrash();
      }
    }

    private LaneClientOptions createOptions(int lane) {
      return new LaneClientOptions()
          .setOpenCapacity(128)
          .setFeed(new ScriptedFeed(venue, lane, () -> random.nextInt(200)));
    }

    private void openAfterReboot() {
      state = venue.allocateState(createOptions(0));
      openClient();
      otherClient =
          venue.openClient(
              0, 1, venue.allocateState(createOptions(1)), new OtherFirm(), createOptions(1));
    }

    /** Any recent checkpoint may be the last one that reached the disk. */
    private void openClient() {
      Checkpoint checkpoint =
          checkpoints.get(Math.max(0, checkpoints.size() - 1 - random.nextInt(4)));
      checkpointStep = checkpoint.point().getStep();
      queryTasks.clear();
      tracker = new LaneTracker(checkpoint, FIRMS);
      LaneListener listener = new TrackingListener(tracker, new RequestRetrier(_ -> {}), this);
      client =
          venue.openClient(
              0,
              0,
              state,
              reportsRevocations ? listener : new RevocationHider(listener),
              createOptions(0).setResumePoint(checkpoint.point()));
    }

    private void runVenueAction() {
      int choice = random.nextInt(1000);
      long someStep = random.nextLong(venue.getFinalStep(), venue.log.getLastStep() + 1);
      if (choice < 400) {
        venue.tick();
      } else if (choice < 470) {
        venue.finalizeStep(someStep);
      } else if (choice < 600) {
        venue.publishFinality();
      } else if (choice < 605) {
        venue.failOver(0, random.nextInt(ScriptedVenue.SEAT_COUNT), someStep);
      } else if (choice == 605) {
        venue.reboot(someStep);
        openAfterReboot();
      } else if (choice < 700) {
        otherClient.poll();
        otherClient.offer(createOrder(1, ++lastOtherId));
      }
    }

    private void runClientAction() {
      int choice = random.nextInt(1000);
      if (choice < 300) {
        if (tracker.isLoaded(client)) {
          client.offer(createRequest(FIRMS[random.nextInt(FIRMS.length)]));
        }
      } else if (choice < 950) {
        pollClient(1 + random.nextInt(20));
      } else if (choice < 998) {
        Checkpoint checkpoint = tracker.createCheckpoint(client);
        for (int firm : FIRMS) {
          assertThat(checkpoint.positions().getOrDefault(firm, 0L))
              .isEqualTo(computePosition(firm, checkpoint.point().getStep() - 1));
        }
        checkpoints.add(checkpoint);
        checkpointStep = checkpoint.point().getStep();
      } else {
        openClient();
      }
    }

    private void pollClient(int limit) {
      try {
        client.poll(venue.clock.nanoTime(), limit);
      } catch (SimulatedCrash _) {
        // The next poll repeats the callback.
        return;
      }
      tracker.loadOrdersIfDue(client, this::queryOrders, queryTasks::add);
      if (!queryTasks.isEmpty() && random.nextInt(3) == 0) {
        queryTasks.removeFirst().run();
      }
    }

    private OrderRequest createRequest(int firm) {
      OrderTracker firmTracker = tracker.getTracker(firm);
      long id = firmTracker.takeNextOrderId();
      List<TrackedOrder> orders = firmTracker.getOpenOrders();
      int choice = random.nextInt(200);
      if (choice < 150 || orders.isEmpty()) {
        return createOrder(firm, id);
      }
      long targetId = orders.get(random.nextInt(orders.size())).getClientOrderId();
      if (choice < 180) {
        request.setReplace(firm, id, targetId, 95 + random.nextInt(11), 1 + random.nextInt(9));
        return choice < 165 ? request.enableKeepQuantity() : request;
      }
      if (choice < 190) {
        return request.setReduce(firm, id, targetId, 1 + random.nextInt(3));
      }
      return choice < 199 ? request.setCancel(firm, id, targetId) : request.setMassCancel(firm, id);
    }

    private OrderRequest createOrder(int firm, long id) {
      Side side = random.nextBoolean() ? Side.BUY : Side.SELL;
      boolean isSweep = random.nextInt(100) == 0;
      int distance = isSweep ? -20 : random.nextInt(-2, 9);
      int price = 100 + distance * (side == Side.BUY ? -1 : 1);
      request.setOrder(
          firm, id, RequestType.LIMIT, side, price, isSweep ? 400 : 1 + random.nextInt(5));
      return random.nextInt(4) == 0 ? request.enableSelfTradePrevention() : request;
    }

    /** Answers from the final log, which advances between the pages. */
    private OpenOrders queryOrders(int firm, long afterOrderId, long minStep) {
      laterPageCount += afterOrderId > 0 ? 1 : 0;
      otherClient.offer(createOrder(1, ++lastOtherId));
      venue.tick();
      venue.finalizeStep(random.nextLong(minStep, venue.log.getLastStep() + 1));
      replayLog(venue.getFinalStep());
      List<OpenOrders.Order> orders = listOrders(firm, afterOrderId);
      return new OpenOrders(
          venue.getFinalStep(),
          queryBook.getLastOrderId(firm),
          orders.size() > PAGE_ORDERS,
          orders.stream().limit(PAGE_ORDERS).toList());
    }

    private void replayLog(long lastStep) {
      StepBatch steps = venue.log.getSteps();
      steps.setCount((int) lastStep);
      queryBook.reset();
      queryBook.applyAll(steps);
    }

    private List<OpenOrders.Order> listOrders(int firm, long afterOrderId) {
      return queryBook.getOpenOrders(firm, afterOrderId, Integer.MAX_VALUE).stream()
          .map(
              order ->
                  new OpenOrders.Order(
                      order.clientOrderId(), order.side(), order.price(), order.quantity()))
          .toList();
    }

    private long computePosition(int firm, long lastStep) {
      long position = 0;
      for (ReferenceLog.Event event : venue.log.getEvents()) {
        int kind = EventWords.unpackKind(event.header());
        if (event.getFirm() == firm
            && event.step() <= lastStep
            && (kind == EventWords.MAKER_FILL || kind == EventWords.TAKER_FILL)) {
          long quantity = event.priceQuantity() >>> 32;
          position += EventWords.unpackSide(event.header()) == 0 ? quantity : -quantity;
        }
      }
      return position;
    }

    private void settle() {
      for (int tick = 0;
          tick < 100
              || !tracker.isLoaded(client)
              || client.hasOpenResults()
              || client.getDeliveredEventStep() < venue.log.getLastStep();
          tick++) {
        assertThat(tick).as("ticks until settled").isLessThan(10_000);
        venue.tick();
        venue.finalizeAll();
        pollClient(20);
      }
    }

    private void verifyTrackers() {
      replayLog(venue.log.getLastStep());
      for (int firm : FIRMS) {
        OrderTracker firmTracker = tracker.getTracker(firm);
        long expectedPosition = computePosition(firm, Long.MAX_VALUE);
        assertThat(firmTracker.getFinalPosition()).isEqualTo(expectedPosition);
        assertThat(firmTracker.getProvisionalPosition()).isEqualTo(expectedPosition);
        assertThat(firmTracker.getOpenOrders())
            .allMatch(TrackedOrder::isFinal)
            .map(
                order ->
                    new OpenOrders.Order(
                        order.getClientOrderId(),
                        order.getSide().getFlags(),
                        order.getPrice(),
                        order.getQuantity()))
            .isEqualTo(listOrders(firm, 0));
        assertThat(firmTracker.takeNextOrderId()).isGreaterThan(queryBook.getLastOrderId(firm));
      }
    }
  }

  private static final class OtherFirm implements TradingListener {
    @Override
    public void onEventGap(long firstStep, long lastStep) {}
  }

  /** A planted bug: a revoked result is reported as final. */
  private record RevocationHider(LaneListener listener) implements TradingListener {
    @Override
    public void onResponse(Response response) {
      listener.onResponse(response);
    }

    @Override
    public void onFinal(Response response) {
      listener.onFinal(response);
    }

    @Override
    public void onRevoked(Response response) {
      listener.onFinal(response);
    }

    @Override
    public void onEvent(OrderEvent event) {
      listener.onEvent(event);
    }

    @Override
    public void onEventFinal(OrderEvent event) {
      listener.onEventFinal(event);
    }

    @Override
    public void onEventRevoked(OrderEvent event) {
      listener.onEventRevoked(event);
    }
  }
}

package dev.novara.bench.load;

import dev.novara.bench.workload.ArrivalSchedule;
import dev.novara.bench.workload.OrderFlow;
import dev.novara.bench.workload.Workload;
import dev.novara.bench.workload.Workload.Phase;
import dev.novara.client.ConnectionState;
import dev.novara.client.LaneClient;
import dev.novara.client.LaneListener;
import dev.novara.client.OrderClient;
import dev.novara.client.feed.FeedQueries;
import dev.novara.protocol.OrderType;
import dev.novara.protocol.StepBatch;
import dev.novara.protocol.feed.OpenOrders;
import dev.novara.protocol.runtime.UncheckedArrays;
import java.lang.invoke.VarHandle;
import java.util.function.BiFunction;
import java.util.function.Function;

/**
 * Offers one lane's requests through its client, and records all that happens. The methods that
 * take {@code nowNanos} return it, or a later clock read if they did any work.
 */
public final class LaneDriver {
  /** Long enough for one thread to warm up all its lanes before a burst. */
  private static final long BURST_LEAD_NANOS = 150_000;

  private final Workload workload;
  private final int lane;
  private final OrderFlow flow;
  private final ArrivalSchedule schedule;
  private final LaneRecorder recorder;
  private final LoadClient sender;
  private final OrderClient client;
  private final StepBatch batch = new StepBatch(Records.MAX_BATCH_SIZE);
  private final boolean isNeverReading;
  private final long timedSkewNanos;
  private boolean isReading = true;
  private long skewNanos;
  private long maxLagNanos;
  private long lastStageNanos;
  private int sweepMakerCount;

  public LaneDriver(
      Workload workload,
      int lane,
      RecordingRing ring,
      Function<LaneListener, LoadClient> clientFactory) {
    this(
        workload,
        lane,
        ring,
        (recorder, flow) -> clientFactory.apply(new RecordingListener(recorder, flow)));
  }

  /** The client records its own results, and keeps the flow's live orders up to date. */
  public LaneDriver(
      Workload workload,
      int lane,
      RecordingRing ring,
      BiFunction<LaneRecorder, OrderFlow, LoadClient> clientFactory) {
    this.workload = workload;
    this.lane = lane;
    flow = new OrderFlow(workload, lane);
    schedule = new ArrivalSchedule(workload, lane);
    recorder = new LaneRecorder(ring);
    Workload.FaultyLanes faultyLanes = workload.faultyLanes();
    isNeverReading = faultyLanes.neverReading().contains(lane);
    timedSkewNanos = faultyLanes.skewed().contains(lane) ? faultyLanes.skewMicros() * 1_000 : 0;
    sender = clientFactory.apply(recorder, flow);
    client = sender.getOrderClient();
    recorder.recordAttach(client.getNextSequence());
  }

  /** Polls, and returns whether the client is connected and its requests all have an outcome. */
  public boolean pollAndCheckSettled() {
    long unused = pollClient(System.nanoTime());
    return client.getConnectionState() == ConnectionState.CONNECTED && !client.hasOpenResults();
  }

  /** Takes over the resting orders and last ids that the lane's firms have in the final book. */
  public void adoptOpenOrders(FeedQueries queries) {
    flow.clearLiveOrders();
    long answeredSequence = client.getNextSequence() - 1;
    for (int firm = lane; firm < workload.firmCount(); firm += workload.laneCount()) {
      long afterId = 0;
      OpenOrders page;
      do {
        page = queries.getOpenOrders(firm, afterId, client.getFinalStep());
        flow.continueIds(firm, page.lastOrderId());
        for (OpenOrders.Order order : page.orders()) {
          afterId = order.clientOrderId();
          flow.addLiveOrder(firm, afterId, order.side(), order.quantity(), answeredSequence);
        }
      } while (page.hasMore());
    }
  }

  int getLane() {
    return lane;
  }

  void startPhase(int phaseIndex, Phase phase, long startNanos) {
    boolean isTimed = phaseIndex != Records.UNTIMED_PHASE;
    recorder.recordPhase(phaseIndex);
    schedule.startPhase(phase, startNanos);
    sweepMakerCount = phase.sweep().makerCount();
    isReading = !(isTimed && isNeverReading);
    skewNanos = isTimed ? timedSkewNanos : 0;
    maxLagNanos = 0;
  }

  void setElapsedNanos(long elapsedNanos) {
    flow.setElapsedNanos(elapsedNanos);
  }

  long pollClient(long nowNanos) {
    if (!isReading || (sender.poll(nowNanos) == 0 && !recorder.hasUnobservedCallbacks())) {
      return nowNanos;
    }
    long observedNanos = System.nanoTime();
    if (recorder.hasUnobservedCallbacks()) {
      recorder.recordObserved(observedNanos);
    }
    return observedNanos;
  }

  /** Offers one batch of the requests that are due, or on a connection as many as fit. */
  long offerDueRequests(long nowNanos) {
    long lagNanos = schedule.getLagNanos(nowNanos);
    if (lagNanos < 0) {
      boolean isCold = nowNanos - lastStageNanos > LaneClient.COLD_NANOS;
      return isCold && schedule.isBurstDueWithin(nowNanos, BURST_LEAD_NANOS)
          ? stageAndDiscardRequest(nowNanos)
          : nowNanos;
    }
    if (lagNanos > maxLagNanos) {
      maxLagNanos = lagNanos;
      recorder.recordLag(lagNanos);
    }
    long publishedNanos = offerBatch(nowNanos);
    for (int count = 1;
        count < sender.getMaxBatchCount() && schedule.getLagNanos(nowNanos) >= 0;
        count++) {
      publishedNanos = offerBatch(nowNanos);
    }
    sender.flush();
    return publishedNanos;
  }

  private long offerBatch(long nowNanos) {
    recorder.reserveBatch();

    if (schedule.takeSweep(nowNanos)) {
      flow.generateSweep(batch, sweepMakerCount);
    } else {
      long sequence = client.getNextSequence();
      int count = schedule.takeArrivals(nowNanos, Records.MAX_BATCH_SIZE);
      flow.generateRequests(batch, count, sequence - client.getUnansweredCount(), sequence);
    }
    return publishBatch();
  }

  /** Offers resting orders, with at most {@code maxUnansweredCount} requests in flight. */
  long offerPreload(long nowNanos, int maxUnansweredCount) {
    int count = Math.min(flow.getDepthDeficit(), maxUnansweredCount) - client.getUnansweredCount();
    count = Math.min(count, Math.min(client.getFreeSlotCount(), Records.MAX_BATCH_SIZE));
    if (count <= 0) {
      return nowNanos;
    }
    recorder.reserveBatch();

    flow.generatePreload(batch, count);
    long publishedNanos = publishBatch();
    sender.flush();
    return publishedNanos;
  }

  boolean isLoaded() {
    return flow.getDepthDeficit() <= 0 && !client.hasOpenResults();
  }

  boolean hasOpenResults() {
    return client.hasOpenResults();
  }

  boolean hasEventsThrough(long step) {
    return client.getDeliveredEventStep() >= step;
  }

  /**
   * A cold thread would send the first request of a burst late, and then the others closer together
   * than scheduled. The venue sees nothing of this request.
   */
  private long stageAndDiscardRequest(long nowNanos) {
    lastStageNanos = nowNanos;
    recorder.reserveBatch();
    long sequence = client.getNextSequence();
    flow.generateRequests(batch, 1, sequence - client.getUnansweredCount(), sequence);
    sender.stageAndDiscardBatch(batch, nowNanos);
    return System.nanoTime();
  }

  /** Returns a bit for each cancel among the first {@code count} requests of a batch. */
  private static long findCancels(long[] words, int count) {
    long mask = 0;
    for (long offset = (count - 1L) * StepBatch.WORDS_PER_STEP;
        offset >= 0;
        offset -= StepBatch.WORDS_PER_STEP) {
      int type = StepBatch.unpackType(UncheckedArrays.getLong(words, offset));
      // A comparison would compile to a branch that is mispredicted for every second request.
      mask = 2 * mask + ((1 << OrderType.CANCEL) >>> type & 1);
    }
    return mask;
  }

  private long publishBatch() {
    int offeredCount = batch.getCount();
    long cancelMask = findCancels(batch.getWords(), offeredCount);
    skewNanos = -skewNanos;
    long stageNanos = System.nanoTime();
    lastStageNanos = stageNanos;
    int enqueuedCount = sender.stageBatch(batch, stageNanos + skewNanos);
    recorder.recordBatch(stageNanos, skewNanos, offeredCount, enqueuedCount, cancelMask);
    if (skewNanos == 0) {
      recorder.recordTimestamp(sender.publishNow());
    } else {
      client.publish();
    }
    // The fence empties the store buffer, so that the clock is read once the batch is visible.
    VarHandle.fullFence();
    long publishedNanos = System.nanoTime();
    recorder.recordPublished(publishedNanos);
    return publishedNanos;
  }
}

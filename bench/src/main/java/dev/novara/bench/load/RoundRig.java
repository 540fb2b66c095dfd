package dev.novara.bench.load;

import dev.novara.bench.command.WorkloadFile;
import dev.novara.bench.workload.Workload;
import dev.novara.bench.workload.Workload.Arrivals;
import dev.novara.bench.workload.Workload.Burst;
import dev.novara.bench.workload.Workload.Phase;
import dev.novara.bench.workload.Workload.Sweep;
import dev.novara.book.OrderBook;
import dev.novara.client.LaneClient;
import dev.novara.client.LaneClientOptions;
import dev.novara.client.LaneListener;
import dev.novara.client.LaneMemory;
import dev.novara.platform.process.Counters;
import dev.novara.protocol.EventBatch;
import dev.novara.protocol.Limits;
import dev.novara.protocol.StepBatch;
import dev.novara.protocol.lane.CommitTrace;
import dev.novara.protocol.lane.ControlBlock;
import dev.novara.protocol.lane.EventFiles;
import dev.novara.protocol.lane.EventSettings;
import dev.novara.protocol.lane.FinalityRecord;
import dev.novara.protocol.lane.LaneLayout;
import dev.novara.protocol.lane.LaneSettings;
import dev.novara.protocol.lane.SharedMemory;
import dev.novara.protocol.runtime.IdleMode;
import dev.novara.sequencer.publish.EventPublisher;
import dev.novara.sequencer.round.AdmissionGate;
import dev.novara.sequencer.round.Guard;
import dev.novara.sequencer.round.RoundCounters;
import dev.novara.sequencer.round.RoundEngine;
import dev.novara.sequencer.round.RoundWarmUp;
import dev.novara.sequencer.round.StepQueue;
import java.lang.foreign.Arena;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.BiFunction;
import java.util.function.LongFunction;
import java.util.stream.IntStream;
import org.agrona.concurrent.Agent;
import org.agrona.concurrent.NanoClock;
import org.agrona.concurrent.SystemNanoClock;
import org.jspecify.annotations.Nullable;

/**
 * One build's round, guards and clients in one process, with a consumer in place of replication.
 * {@link RoundComparison} loads one for each build, so its interface has only types of the JDK.
 */
public final class RoundRig implements BiFunction<Integer, long[], long[]>, LongFunction<String> {
  /** The round, the queue's consumer and two guards. The generators follow them. */
  static final int SERVER_THREAD_COUNT = 4;

  /** Before and after a turn's load, the clients reconnect and get their last responses. */
  static final long MARGIN_NANOS = 2_000_000;

  /** The totals that precede those of the lanes. */
  static final int TOTAL_COUNT = 4;

  private static final NanoClock CLOCK = SystemNanoClock.INSTANCE;
  private static final int FINALITY_BOUND_NANOS = 10_000_000;
  private static final int DRAIN_INTERVAL_NANOS = 31_250;
  private static final int FINALITY_INTERVAL_NANOS = 1_000_000;
  private static final int BATCH_CAPACITY = 1 << 14;
  private static final int RECORDING_WORDS = 1 << 20;
  private static final int TRACE_CAPACITY = 1 << 22;
  private static final int PRELOAD_WINDOW = 32;

  private final Counters counters = Counters.createInMemory();
  private final StepQueue queue = new StepQueue(StepQueue.DEFAULT_CAPACITY);
  private final StepBatch steps = new StepBatch(BATCH_CAPACITY);
  private final EventBatch events = new EventBatch(BATCH_CAPACITY);
  private final OrderBook book;
  private final Agent roundAgent;
  private final @Nullable RoundTimeline timeline;
  private final List<BusySampler> busySamplers = new ArrayList<>();
  private final List<Guard> guards;
  private final EventPublisher eventPublisher;
  private final FinalityRecord finality;
  private final RunPlan plan;
  private final LaneDriver[] drivers;
  private final LaneClient[] clients;
  private final RecordingRing[] recordings;
  private final long[] drainedCount = new long[1];

  /** For each generator thread, the duration of its earlier turns, in which the price drifts. */
  private final long[] loadedNanos = new long[SERVER_THREAD_COUNT + Limits.MAX_LANES];

  private volatile long stoppedTurnNanos;

  /** {@code directory} gets the recordings, which nothing analyzes. */
  public RoundRig(Path workloadFile, int boundNanos, List<Integer> generatorCpus, Path directory) {
    RoundWarmUp.run((_, _) -> {});
    Workload workload = WorkloadFile.readWorkload(workloadFile);
    plan = RunPlan.create(workload, IdleMode.SPIN, 0, generatorCpus, 1);
    var settings =
        new LaneSettings(
            workload.createVenueSettings(),
            1,
            boundNanos,
            FINALITY_BOUND_NANOS,
            LaneSettings.chooseRingCapacity(boundNanos));
    ControlBlock control =
        ControlBlock.initialize(
            SharedMemory.DIRECT, allocate(ControlBlock.SIZE_BYTES), settings, 1, 1, 0);
    long[] lanes = LaneLayout.allocateLanes(Arena.global(), settings);
    EventFiles eventFiles = EventFiles.allocate(Arena.global(), new EventSettings(settings));
    finality = eventFiles.getFinalityRecord(0);
    finality.appendEpoch(0, 1, 1);
    finality.publishHeartbeat(CLOCK.nanoTime(), true);
    eventPublisher = new EventPublisher(eventFiles, 0);
    eventPublisher.startEpoch(1, 1);

    book = new OrderBook(settings.venue());
    var gate = new AdmissionGate();
    gate.setStepLimit(Long.MAX_VALUE);
    var trace = CommitTrace.create(directory.resolve("trace"), TRACE_CAPACITY);
    timeline = Boolean.getBoolean("timeline") ? new RoundTimeline(control, book) : null;
    NanoClock roundClock = timeline == null ? CLOCK : timeline;
    var engine = new RoundEngine(control, lanes, 0, book, queue, gate, roundClock, counters, trace);
    engine.activate(1);
    roundAgent = timeline == null ? engine : timeline.wrapEngine(engine);
    guards =
        IntStream.range(0, 2)
            .mapToObj(slot -> new Guard(control, slot, CLOCK, Counters.createInMemory(), null))
            .toList();

    drivers = new LaneDriver[lanes.length];
    clients = new LaneClient[lanes.length];
    recordings = new RecordingRing[lanes.length];
    for (int index = 0; index < lanes.length; index++) {
      int lane = index;
      var options =
          new LaneClientOptions()
              .setOpenCapacity(plan.computeOpenCapacity(lane, FINALITY_BOUND_NANOS));
      long stateBytes = LaneMemory.getStateBytes(settings, options);
      var memory =
          new LaneMemory(control, eventFiles, lane, lanes[lane], allocate(stateBytes), stateBytes);
      Path recording = directory.resolve("lane" + lane);
      RecordingRing.create(recording, RECORDING_WORDS);
      recordings[lane] = RecordingRing.openForReading(recording);
      drivers[lane] =
          new LaneDriver(
              workload,
              lane,
              RecordingRing.openForWriting(recording),
              listener -> new LoadClient.Local(openClient(memory, listener, options)));
    }
  }

  /**
   * Runs thread {@code threadIndex} for one turn.
   *
   * @param turn the start and the end of its load, and the rate, or 0 to load the resting orders
   * @return this thread's running totals of steps, rounds, lost rounds and enqueued requests, and
   *     then of each lane's swept and BUSY requests
   */
  @Override
  public long[] apply(Integer threadIndex, long[] turn) {
    long[] totals = new long[TOTAL_COUNT + 2 * drivers.length];
    if (threadIndex == 0) {
      runAgent(roundAgent, turn[1]);
      totals[0] = book.getLastStep();
      totals[1] = counters.getCounter(RoundCounters.ROUNDS).get();
      totals[2] = counters.getCounter(RoundCounters.LOST_ROUNDS).get();
      for (int lane = 0, index = TOTAL_COUNT; lane < drivers.length; lane++) {
        totals[index++] = counters.getCounter(RoundCounters.REQUESTS, "lane", lane).get();
        totals[index++] = counters.getCounter(RoundCounters.LANE_BUSY, "lane", lane).get();
      }
    } else if (threadIndex == 1) {
      consumeSteps(turn[1]);
    } else if (threadIndex < SERVER_THREAD_COUNT) {
      runAgent(guards.get(threadIndex - 2), turn[1]);
    } else {
      List<Integer> lanes = plan.threads().get(threadIndex - SERVER_THREAD_COUNT).lanes();
      LaneDriver[] laneDrivers = lanes.stream().map(i -> drivers[i]).toArray(LaneDriver[]::new);
      generateLoad(laneDrivers, turn, turn[0] - loadedNanos[threadIndex]);
      loadedNanos[threadIndex] += turn[2] == 0 ? 0 : turn[1] - turn[0];
      totals[3] = lanes.stream().mapToLong(lane -> clients[lane].getNextSequence()).sum();
    }
    return totals;
  }

  /**
   * Returns the report on the {@code requestCount} requests since the last call. It is empty unless
   * the system property {@code timeline} was true.
   */
  @Override
  public String apply(long requestCount) {
    if (timeline == null) {
      return "";
    }
    long[] busyNanos =
        busySamplers.stream().flatMapToLong(BusySampler::takeTimestamps).sorted().toArray();
    return TimelineReport.formatReport(
        timeline.takeCycles(), busyNanos, requestCount / BusySampler.INTERVAL);
  }

  private LaneClient openClient(
      LaneMemory memory, LaneListener listener, LaneClientOptions options) {
    if (timeline != null) {
      busySamplers.add(new BusySampler(listener));
      listener = busySamplers.getLast();
    }
    clients[memory.lane()] = new LaneClient(memory, CLOCK, listener, options);
    return clients[memory.lane()];
  }

  private void runAgent(Agent agent, long endNanos) {
    try {
      while (stoppedTurnNanos < endNanos) {
        agent.doWork();
      }
    } catch (Exception exception) {
      throw new IllegalStateException(agent.roleName() + " failed", exception);
    }
  }

  private void consumeSteps(long endNanos) {
    long nextDrainNanos = 0;
    long nextFinalityNanos = 0;
    for (long nowNanos; (nowNanos = CLOCK.nanoTime()) < endNanos + MARGIN_NANOS; ) {
      if (nowNanos >= nextDrainNanos) {
        nextDrainNanos = nowNanos + DRAIN_INTERVAL_NANOS;
        queue.drain(steps, events);
        eventPublisher.publish(events);
        drainedCount[0] += steps.getCount();
        steps.setCount(0);
        events.setCount(0);
      }
      if (nowNanos >= nextFinalityNanos) {
        nextFinalityNanos = nowNanos + FINALITY_INTERVAL_NANOS;
        finality.publishFinalStep(drainedCount[0]);
        finality.publishHeartbeat(nowNanos, true);
        Arrays.stream(recordings).forEach(RecordingRing::discardWords);
      }
    }
    stoppedTurnNanos = endNanos;
  }

  private static void generateLoad(LaneDriver[] laneDrivers, long[] turn, long originNanos) {
    var phase = new Phase(1, (double) turn[2], Arrivals.POISSON, Burst.NONE, Sweep.NONE);
    for (LaneDriver driver : laneDrivers) {
      driver.startPhase(0, phase, turn[0]);
    }
    for (long nowNanos; (nowNanos = CLOCK.nanoTime()) < turn[1] + MARGIN_NANOS; ) {
      for (LaneDriver driver : laneDrivers) {
        driver.setElapsedNanos(turn[2] == 0 ? 0 : nowNanos - originNanos);
        nowNanos = driver.pollClient(nowNanos);
        if (nowNanos < turn[1]) {
          nowNanos =
              turn[2] == 0
                  ? driver.offerPreload(nowNanos, PRELOAD_WINDOW)
                  : driver.offerDueRequests(nowNanos);
        }
      }
    }
  }

  private static long allocate(long sizeBytes) {
    return Arena.global().allocate(sizeBytes, 4096).address();
  }
}

package dev.novara.sequencer.round;

import static dev.novara.protocol.StepBatch.WORDS_PER_STEP;

import dev.novara.book.OrderBook;
import dev.novara.protocol.EventBatch;
import java.util.function.LongPredicate;
import org.agrona.concurrent.NanoClock;

/**
 * Runs rounds on three threads while the load is high. An ingress thread reads round {@code k + 1}
 * while the round thread matches round {@code k}. An egress thread answers and commits round {@code
 * k} while the round thread prefetches for round {@code k + 1}.
 *
 * <p>No step of a round is applied before the outcome of the previous round is known. So the book
 * has one uncommitted round at most, and the round thread knows the cutoff that the next
 * compare-and-set expects. A round with a request at or before that cutoff gets no steps.
 *
 * <p>While the pipeline runs, the sweeper belongs to the ingress thread, and the decision word, the
 * step queue and the counters to the egress thread. For anything but plain rounds it stops and
 * returns them to the {@link RoundEngine}. See {@code journal/topologies.md}.
 */
public final class RoundPipeline {
  /** Longer rounds gain nothing. */
  private static final int MAX_ROUND_STEPS = 512;

  /** Steps whose lines fit in the first-level cache together. */
  private static final int STAGE_STEPS = 128;

  private static final float LOAD_WEIGHT = 1f / 16;

  private final PipelineSettings settings;
  private final LongPredicate isPermitted;
  private final OrderBook book;
  private final NanoClock clock;
  private final PipelinePlanner planner;
  private final PipelineRound[] ring = new PipelineRound[PipelineRound.RING_LENGTH];
  private final Mailbox commands = new Mailbox();
  private final Mailbox outcomes = new Mailbox();
  private final Mailbox completions = new Mailbox();
  private final IngressAgent ingressAgent;
  private final EgressAgent egressAgent;
  private final long[] results;

  // The sequence number of the last round that has reached each state.
  private long commandedSequence;
  private long plannedSequence;
  private long matchedSequence;
  private long settledSequence;

  private boolean isRunning;
  private boolean isStopping;
  private float averageRequestCount;

  // From the last outcome.
  private long decidedCutoffNanos;
  private int allowance;
  private int heldStepCount;
  private long heldSequence;

  // Of the last planned round.
  private long sweepNanos;
  private long arrivalNanos;
  private long cutoffNanos;
  private int requestCount;

  /** Steps of the planned round that the book staged while the previous round was committing. */
  private int stagedCount;

  @SuppressWarnings("UnusedVariable")
  private long prefetchSink;

  RoundPipeline(RoundComponents components, PipelineSettings settings, LongPredicate isPermitted) {
    this.settings = settings;
    this.isPermitted = isPermitted;
    book = components.book();
    clock = components.clock();
    int capacity = Math.min(components.maxRoundSteps(), MAX_ROUND_STEPS);
    planner = new PipelinePlanner(components.timing(), capacity);
    results = new long[capacity * OrderBook.WORDS_PER_RESULT];
    for (int index = 0; index < ring.length; index++) {
      var buffer =
          new RoundBuffer(
              components.control().getMemory(), book, capacity, components.appliedCounts());
      ring[index] = new PipelineRound(buffer, capacity);
    }
    ingressAgent = new IngressAgent(commands, ring, components);
    egressAgent = new EgressAgent(outcomes, completions, ring, components);
  }

  public IngressAgent getIngressAgent() {
    return ingressAgent;
  }

  public EgressAgent getEgressAgent() {
    return egressAgent;
  }

  /** Returns the count of the rounds that the pipeline has finished. Any thread may call it. */
  public long getRoundCount() {
    return completions.readSequence();
  }

  public boolean isRunning() {
    return isRunning;
  }

  /** Records a round of the engine, and returns whether the pipeline should run the next ones. */
  boolean recordEngineRound(int pendingCount, long nowNanos) {
    recordLoad(pendingCount);
    return averageRequestCount >= settings.startRequestCount() && isPermitted.test(nowNanos);
  }

  /** The engine must own the lanes and have no uncommitted or held step. */
  void start(long lastSweepNanos, long lastCutoffNanos, int stepAllowance) {
    isRunning = true;
    isStopping = false;
    heldStepCount = 0;
    sweepNanos = lastSweepNanos;
    cutoffNanos = lastCutoffNanos;
    decidedCutoffNanos = lastCutoffNanos;
    allowance = stepAllowance;
    commandRead(clock.nanoTime(), planner.getRequestLimit());
  }

  /** Starts no further sweep. The rounds in flight are finished first. */
  void requestStop() {
    isStopping = true;
  }

  /** Does the round thread's part, and returns the count of rounds that it matched. */
  int continueRounds() {
    if (plannedSequence == matchedSequence && plannedSequence != commandedSequence) {
      planRound(PipelineRound.getRound(ring, commandedSequence));
    }
    if (settledSequence != matchedSequence) {
      if (outcomes.readSequence() != matchedSequence) {
        return 0;
      }
      settleRound();
    }
    if (plannedSequence != matchedSequence) {
      matchRound(PipelineRound.getRound(ring, plannedSequence));
      return 1;
    }
    isRunning =
        matchedSequence != commandedSequence || completions.readSequence() != matchedSequence;
    return 0;
  }

  long getSweepNanos() {
    return sweepNanos;
  }

  /** Returns the count of committed steps that end in a long order and are not in the queue. */
  int getHeldStepCount() {
    return heldStepCount;
  }

  long[] getHeldWords() {
    return PipelineRound.getRound(ring, heldSequence).words;
  }

  /** If the ingress thread has read {@code round}, chooses its cutoff and commands the next one. */
  private void planRound(PipelineRound round) {
    Mailbox report = round.sweepReport;
    if (report.readSequence() != commandedSequence) {
      return;
    }
    // The previous round's count lets these loads start before the report has arrived.
    prefetchSink += CacheLines.loadLines(round.words, (long) requestCount * WORDS_PER_STEP);
    plannedSequence++;
    arrivalNanos = clock.nanoTime();
    sweepNanos = report.getField(PipelineRound.SWEEP_NANOS);
    requestCount = (int) report.getField(PipelineRound.REQUEST_COUNT);
    planner.recordRead(report.getField(PipelineRound.READ_NANOS));
    long endNanos = arrivalNanos + planner.predictMatchNanos(requestCount);
    cutoffNanos = planner.chooseCutoff(cutoffNanos, sweepNanos, endNanos, requestCount);
    recordLoad(requestCount + (int) report.getField(PipelineRound.SHED_COUNT));
    isStopping |=
        book.isPending()
            || averageRequestCount < settings.stopRequestCount()
            || !isPermitted.test(arrivalNanos);
    if (!isStopping) {
      commandRead(endNanos, requestCount);
    }
    if (settledSequence != matchedSequence && !book.isPending()) {
      stagedCount = Math.min(requestCount, STAGE_STEPS);
      book.stage(round.words, 0, stagedCount);
    }
  }

  /** Commands a round that the round thread can start at {@code startNanos}. */
  private void commandRead(long startNanos, int expectedCount) {
    long endNanos = startNanos + planner.predictMatchNanos(expectedCount);
    commands.setField(IngressAgent.START_NANOS, planner.getSweepNanos(startNanos));
    commands.setField(IngressAgent.LIMIT, planner.getRequestLimit());
    commands.setField(IngressAgent.CUTOFF_NANOS, cutoffNanos);
    commands.setField(IngressAgent.COMMIT_NANOS, planner.predictCommitNanos(endNanos));
    commands.setField(IngressAgent.PREVIOUS_SWEEP_NANOS, sweepNanos);
    commands.publishSequence(++commandedSequence);
  }

  private void settleRound() {
    settledSequence++;
    decidedCutoffNanos = outcomes.getField(EgressAgent.CUTOFF_NANOS);
    allowance = (int) outcomes.getField(EgressAgent.ALLOWANCE);
    if (outcomes.getField(EgressAgent.IS_OWNER) == 0) {
      isStopping = true;
      allowance = 0;
    }
    if (outcomes.getField(EgressAgent.IS_WON) == 0) {
      book.rollback();
      stagedCount = 0;
      return;
    }
    if (stagedCount > 0) {
      book.commitKeepingStaged();
    } else {
      book.commit();
    }
    if (book.isPending() && heldStepCount == 0) {
      heldSequence = settledSequence;
      Mailbox report = PipelineRound.getRound(ring, heldSequence).matchReport;
      heldStepCount = (int) report.getField(PipelineRound.STEP_COUNT);
    }
  }

  private void matchRound(PipelineRound round) {
    boolean isVoid =
        book.isPending()
            || round.sweepReport.getField(PipelineRound.OLDEST_NANOS) <= decidedCutoffNanos;
    int stepCount = isVoid ? 0 : applySteps(round.words, Math.min(requestCount, allowance));
    stagedCount = 0;
    // The egress thread has read these lines. In a bulk copy their misses overlap.
    book.copyResults(results);
    System.arraycopy(results, 0, round.results, 0, stepCount * OrderBook.WORDS_PER_RESULT);
    EventBatch events = book.getEvents();
    System.arraycopy(
        events.getWords(), 0, round.events, 0, events.getCount() * EventBatch.WORDS_PER_EVENT);
    Mailbox report = round.matchReport;
    report.setField(PipelineRound.LAST_STEP, book.getLastStep());
    report.setField(PipelineRound.STEP_COUNT, stepCount);
    report.setField(PipelineRound.EVENT_COUNT, events.getCount());
    report.setField(PipelineRound.CUTOFF_NANOS, cutoffNanos);
    report.setField(PipelineRound.IS_LONG_ORDER, book.isPending() ? 1 : 0);
    report.setField(PipelineRound.ALLOWANCE, allowance);
    report.publishSequence(++matchedSequence);
    events.setCount(0);
  }

  /** Applies up to {@code count} steps, as far as the deadline allows, and returns their count. */
  private int applySteps(long[] words, int count) {
    long startNanos = clock.nanoTime();
    long nowNanos = startNanos;
    int stagedEnd = Math.min(stagedCount, count);
    int stepCount = 0;
    while (stepCount < count && !book.isPending()) {
      int fittingCount = 3 * planner.getStepCapacity(decidedCutoffNanos, nowNanos) / 4;
      if (fittingCount == 0) {
        break;
      }
      if (stepCount == stagedEnd) {
        stagedEnd = Math.min(count, stepCount + STAGE_STEPS);
        book.stage(words, stepCount, stagedEnd);
      }
      stepCount = book.applyStaged(Math.min(stagedEnd, stepCount + fittingCount));
      nowNanos = clock.nanoTime();
    }
    planner.recordMatch(requestCount, stepCount, startNanos - arrivalNanos, nowNanos - startNanos);
    return stepCount;
  }

  /** One burst counts for little, so only sustained load starts the pipeline. */
  private void recordLoad(int pendingCount) {
    int sample = Math.min(pendingCount, 4 * settings.startRequestCount());
    averageRequestCount += (sample - averageRequestCount) * LOAD_WEIGHT;
  }
}

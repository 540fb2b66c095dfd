package dev.novara.sequencer.round;

import dev.novara.book.OrderBook;
import dev.novara.protocol.lane.CommitTrace;
import dev.novara.protocol.lane.ControlBlock;
import dev.novara.protocol.runtime.Counters;
import dev.novara.sequencer.round.RoundCounters.BusyCause;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.LongPredicate;
import org.agrona.concurrent.Agent;
import org.agrona.concurrent.NanoClock;
import org.jspecify.annotations.Nullable;

/**
 * Runs the active sequencer's rounds: sweep the lanes, admit what fits, match it, and commit with
 * one compare-and-set or roll back. Only {@link #requestVenueStep} may be called from a thread
 * other than the round thread.
 */
public final class RoundEngine implements Agent {
  /** A round that plans to end at its deadline loses too often to one slow cache miss. */
  private static final int RESPONSE_RESERVE_NANOS = 200;

  /** For this many steps, another clock read costs more than it saves. */
  private static final int UNCHECKED_STEPS = 8;

  private static final int WARM_UP_INTERVAL_NANOS = 20_000;
  private static final int COUNTER_INTERVAL_NANOS = 200_000;

  private final OrderBook book;
  private final StepQueue queue;
  private final AdmissionGate gate;
  private final NanoClock clock;
  private final DecisionWriter decision;
  private final SeatWriter seatWriter;
  private final LaneSweeper sweeper;
  private final RoundBuffer buffer;
  private final RoundCounters counters;
  private final RoundCostModel costs = new RoundCostModel();
  private final RoundTiming timing;
  private final RoundComponents components;
  private final int boundNanos;
  private final int maxRoundSteps;

  /** The words of the open request of {@link #requestVenueStep}. */
  private final AtomicReference<long @Nullable []> venueStep = new AtomicReference<>();

  private @Nullable RoundPipeline pipeline;
  private boolean isOwner;
  private long nextWarmUpNanos;
  private Runnable codeWarmUp = () -> {};
  private int warmedFirm;
  private long sweepNanos;
  private long nextCounterNanos;

  /**
   * Committed steps that wait in {@link #heldWords} until the last of them, a long order, has
   * ended.
   */
  private int heldStepCount;

  private long[] heldWords;

  /**
   * Committed steps of the buffer that are not in the queue yet. Under overload they wait for the
   * next round's loads of its slots, which hide the cache misses of the queue's stores.
   */
  private int unqueuedStepCount;

  /** The caller holds the lock of {@code seat}, and has mapped every lane. */
  public RoundEngine(
      ControlBlock control,
      long[] laneAddresses,
      int seat,
      OrderBook book,
      StepQueue queue,
      AdmissionGate gate,
      NanoClock clock,
      Counters counters,
      @Nullable CommitTrace trace) {
    this.book = book;
    this.queue = queue;
    this.gate = gate;
    this.clock = clock;
    this.counters = new RoundCounters(counters, laneAddresses.length);
    boundNanos = control.getSettings().boundNanos();
    timing = RoundTiming.forBound(boundNanos);
    maxRoundSteps =
        Math.min(
            OrderBook.MAX_STEPS_PER_ROUND, queue.getCapacity() / OrderBook.MAX_EVENTS_PER_CALL);
    decision = new DecisionWriter(control, clock, counters, trace);
    seatWriter = new SeatWriter(control, seat, decision, clock);
    sweeper = new LaneSweeper(control, laneAddresses, seat, maxRoundSteps);
    long[] appliedCounts = new long[laneAddresses.length];
    buffer = new RoundBuffer(control.getMemory(), book, maxRoundSteps, appliedCounts);
    heldWords = buffer.getWords();
    components =
        new RoundComponents(
            control,
            clock,
            timing,
            sweeper,
            book,
            decision,
            seatWriter,
            queue,
            gate,
            this.counters,
            appliedCounts,
            maxRoundSteps);
  }

  /**
   * Takes over the lanes, with the step after the book's last. Returns false if a sequencer of the
   * same or a higher epoch has used them. The engine must not be active.
   */
  public boolean activate(int newEpoch) {
    if (isActive()) {
      throw new IllegalStateException("epoch " + seatWriter.getEpoch() + " is still active");
    }
    if (!seatWriter.tryStartEpoch(newEpoch, book.getLastStep())) {
      return false;
    }
    book.getEvents().setCount(0);
    venueStep.set(null);
    sweeper.skipToTails();
    isOwner = seatWriter.tryTakeLanes();
    return isOwner;
  }

  /**
   * Returns whether the engine still uses the book or the queue. After {@link #deactivate} or a
   * takeover, call {@link #doWork} until it is false: a long order is completed first.
   */
  public boolean isActive() {
    return isOwner || heldStepCount > 0 || (pipeline != null && pipeline.isRunning());
  }

  /** Admits no more requests than the pipeline has in flight. The guards answer from then on. */
  public void deactivate() {
    queueCommittedSteps();
    isOwner = false;
    if (pipeline == null || !pipeline.isRunning()) {
      seatWriter.releaseLanes();
    }
  }

  /**
   * Asks for a step of the venue, which precedes all later requests of the lanes and is alone in
   * its round. Returns false while an earlier request is open. An accepted request is applied
   * unless the epoch ends first.
   */
  public boolean requestVenueStep(
      long header, long clientOrderId, long targetId, long priceQuantity) {
    return venueStep.get() == null
        && venueStep.compareAndSet(
            null, new long[] {header, clientOrderId, targetId, priceQuantity});
  }

  /** Sets what the idle engine runs to keep its code cached. Call it before the thread starts. */
  public void setCodeWarmUp(Runnable warmUp) {
    codeWarmUp = warmUp;
  }

  /**
   * Lets the engine hand its rounds to a pipeline under high load. Call it before the thread
   * starts, and run each of the pipeline's agents on another thread.
   *
   * @param isPermitted whether the pipeline may run at a given time; the round thread calls it
   */
  public RoundPipeline addPipeline(PipelineSettings settings, LongPredicate isPermitted) {
    pipeline = new RoundPipeline(components, settings, isPermitted);
    return pipeline;
  }

  @Override
  public int doWork() {
    if (pipeline != null && pipeline.isRunning()) {
      return continuePipeline(pipeline);
    }
    if (heldStepCount > 0) {
      return continueLongOrder();
    }
    if (!isOwner) {
      return 0;
    }
    long startNanos = clock.nanoTime();
    long ageNanos = startNanos - decision.getCutoffNanos();
    if (ageNanos > timing.getStallAgeNanos()) {
      recoverFromStall(startNanos);
      return 1;
    }
    if (startNanos >= nextCounterNanos) {
      nextCounterNanos = startNanos + COUNTER_INTERVAL_NANOS;
      counters.publishNext(sweeper, components.appliedCounts());
    }
    long[] stepWords = venueStep.get();
    if (stepWords != null && getStepAllowance() > 0) {
      runVenueRound(stepWords);
      return 1;
    }
    int pendingCount = sweeper.readTails() ? sweeper.findOpenLanes(decision.getCutoffNanos()) : 0;
    long previousSweepNanos = sweepNanos;
    sweepNanos = startNanos;
    if (pendingCount > 0) {
      nextWarmUpNanos = startNanos + WARM_UP_INTERVAL_NANOS;
      runRound(previousSweepNanos, startNanos, pendingCount);
      if (pipeline != null
          && pipeline.recordEngineRound(pendingCount, startNanos)
          && isOwner
          && heldStepCount == 0) {
        queueCommittedSteps();
        pipeline.start(startNanos, decision.getCutoffNanos(), getStepAllowance());
      }
      return pendingCount;
    }
    queueCommittedSteps();
    if (ageNanos > timing.getRefreshAgeNanos()) {
      commit(startNanos - timing.getIdleAgeNanos(), 0);
      if (startNanos >= nextWarmUpNanos) {
        nextWarmUpNanos = startNanos + WARM_UP_INTERVAL_NANOS;
        warmCaches();
      }
    }
    return 0;
  }

  @Override
  public String roleName() {
    return "round";
  }

  private int continuePipeline(RoundPipeline runningPipeline) {
    if (!isOwner || venueStep.get() != null) {
      runningPipeline.requestStop();
    }
    int workCount = runningPipeline.continueRounds();
    if (runningPipeline.isRunning()) {
      return workCount;
    }
    sweepNanos = runningPipeline.getSweepNanos();
    heldStepCount = runningPipeline.getHeldStepCount();
    heldWords = runningPipeline.getHeldWords();
    if (isOwner) {
      checkOwnership();
    } else {
      seatWriter.releaseLanes();
    }
    return 1;
  }

  /** After 10 ms without this, a round takes over 10 us of cache and TLB misses, and loses. */
  private void warmCaches() {
    warmedFirm = (warmedFirm + 1) % book.getSettings().firmCount();
    buffer.warmBook(warmedFirm);
    sweeper.loadNextSlot(book.getSettings().getLane(warmedFirm));
    codeWarmUp.run();
  }

  private void runRound(long previousSweepNanos, long startNanos, int pendingCount) {
    int allowance = venueStep.get() == null ? getStepAllowance() : 0;
    if (allowance <= 0) {
      queueCommittedSteps();
      counters.addBusy(BusyCause.FINALITY, pendingCount);
      commit(startNanos - timing.visibilityNanos(), 0);
      return;
    }
    long cutoffNanos = decision.getCutoffNanos();
    long deadlineNanos = cutoffNanos + timing.commitAgeNanos() - RESPONSE_RESERVE_NANOS;
    int capacity =
        costs.getRequestCapacity(Math.min(deadlineNanos - startNanos, timing.getRoundNanos()));
    int demand = 0;
    if (pendingCount > Math.min(capacity, allowance)) {
      int share = Math.ceilDiv(Math.min(capacity, allowance), sweeper.getActiveLaneCount());
      demand =
          sweeper.narrowRequests(
              timing.getOpenShare(previousSweepNanos, cutoffNanos, startNanos), share);
      capacity =
          Math.max(
              capacity, Math.min(demand, costs.getRequestCapacity(deadlineNanos - startNanos)));
    }
    int limit = Math.min(Math.min(capacity, allowance), pendingCount);
    buffer.selectRequests(sweeper, limit);
    queueCommittedSteps();
    int expiredCount =
        buffer.readRequests(cutoffNanos, startNanos + costs.predictRoundNanos(limit));
    book.stage(buffer.getWords(), 0, buffer.getRequestCount());
    long readNanos = clock.nanoTime();
    applyUntil(readNanos, deadlineNanos);
    buffer.writeResponses(seatWriter.getEpoch());
    int stepCount = buffer.getAppliedCount();
    costs.recordDemand(Math.min(demand, allowance));
    long commitNanos = Math.min(deadlineNanos, readNanos + costs.predictApplyNanos(stepCount));
    boolean isWon =
        commit(timing.chooseCutoff(startNanos, commitNanos, costs.getDemandNanos()), stepCount);
    if (isWon) {
      buffer.recordLatencies(stepCount, decision, boundNanos, counters);
    } else {
      counters.addBusy(BusyCause.ROLLBACK, stepCount);
    }
    if (demand == 0) {
      queueCommittedSteps();
    }
    int shedCount = pendingCount - expiredCount - stepCount;
    counters.recordRound(isWon);
    counters.addBusy(
        allowance < Math.min(capacity, maxRoundSteps) ? BusyCause.FINALITY : BusyCause.OVERLOAD,
        shedCount);
    costs.recordRound(
        readNanos - startNanos,
        decision.getCommitNanos() - readNanos,
        stepCount,
        shedCount > 0 && capacity <= allowance);
  }

  /** Applies the buffered requests, and reads the clock again if they might not all fit. */
  private void applyUntil(long nowNanos, long deadlineNanos) {
    int requestCount = buffer.getRequestCount();
    int fittingCount = Math.max(1, costs.getStepCapacity(deadlineNanos - nowNanos));
    while (fittingCount > 0) {
      int partCount = Math.min(fittingCount, UNCHECKED_STEPS + 3 * fittingCount / 4);
      int endIndex = Math.min(requestCount, buffer.getAppliedCount() + partCount);
      if (!buffer.applyRequests(endIndex) || endIndex == requestCount) {
        return;
      }
      fittingCount = costs.getStepCapacity(deadlineNanos - clock.nanoTime());
    }
  }

  /** Returns how many steps both replication and the queue can take now. */
  private int getStepAllowance() {
    int freeCount = queue.getStepAllowance(maxRoundSteps, maxRoundSteps) - unqueuedStepCount;
    return Math.clamp(gate.getStepLimit() - book.getLastStep(), 0, Math.max(freeCount, 0));
  }

  /** Commits the last {@code stepCount} steps of the book, or rolls them back. */
  private boolean commit(long proposedCutoffNanos, int stepCount) {
    if (!seatWriter.tryCommit(
        proposedCutoffNanos, book.getLastStep(), stepCount, sweeper.getCursorHints())) {
      if (stepCount > 0) {
        buffer.rollBack();
      }
      checkOwnership();
      return false;
    }
    if (stepCount > 0) {
      if (book.isPending()) {
        queue.writeEvents(book.getEvents());
        heldStepCount = stepCount;
        heldWords = buffer.getWords();
      } else {
        unqueuedStepCount = stepCount;
      }
      book.commit();
    }
    return true;
  }

  private void queueCommittedSteps() {
    if (unqueuedStepCount > 0) {
      queue.writeEvents(book.getEvents());
      queue.writeSteps(buffer.getWords(), unqueuedStepCount);
      unqueuedStepCount = 0;
    }
  }

  /**
   * Makes time for a full round, by adopting a guard's decision or by shedding the oldest requests.
   */
  private void recoverFromStall(long nowNanos) {
    queueCommittedSteps();
    decision.reload();
    checkOwnership();
    if (isOwner && nowNanos - decision.getCutoffNanos() > timing.getRefreshAgeNanos()) {
      commit(nowNanos - timing.getIdleAgeNanos(), 0);
    }
  }

  private int continueLongOrder() {
    if (isOwner) {
      long nowNanos = clock.nanoTime();
      if (nowNanos - decision.getCutoffNanos() > timing.getStallAgeNanos()) {
        recoverFromStall(nowNanos);
      }
    }
    if (queue.getFreeEventCount(OrderBook.MAX_EVENTS_PER_CALL) < OrderBook.MAX_EVENTS_PER_CALL) {
      return 0;
    }
    boolean isComplete = book.resume();
    queue.writeEvents(book.getEvents());
    if (isComplete) {
      queue.writeSteps(heldWords, heldStepCount);
      heldStepCount = 0;
    }
    return 1;
  }

  private void runVenueRound(long[] stepWords) {
    queueCommittedSteps();
    buffer.applyVenueStep(stepWords);
    if (commit(Long.MIN_VALUE, 1)) {
      queueCommittedSteps();
      venueStep.set(null);
    }
  }

  private void checkOwnership() {
    isOwner &= seatWriter.isOwner();
  }
}

package dev.novara.sequencer.round;

import dev.novara.book.OrderBook;
import dev.novara.book.StepRecords;
import dev.novara.protocol.OrderType;
import dev.novara.protocol.StepBatch;
import dev.novara.protocol.lane.CommitTrace;
import dev.novara.protocol.lane.ControlBlock;
import dev.novara.protocol.lane.SheddingCause;
import dev.novara.protocol.runtime.Counters;
import dev.novara.sequencer.round.RoundCounters.BusyCause;
import java.util.concurrent.atomic.AtomicReference;
import org.agrona.concurrent.Agent;
import org.agrona.concurrent.NanoClock;
import org.jspecify.annotations.Nullable;

/**
 * Runs the active sequencer's rounds: sweep the lanes, admit what fits, match it, and commit with
 * one compare-and-set or roll back. Only {@link #requestVenueStep} may be called from a thread
 * other than the round thread. The admission rule is in {@code docs/architecture.md}.
 */
public final class RoundEngine implements Agent {
  private enum State {
    /** The engine uses neither the lanes nor the book. */
    INACTIVE,
    SERVING,
    /** The last committed step is unfinished. It ends even if the lanes are lost meanwhile. */
    LONG_ORDER
  }

  /** A round that plans to end at its deadline loses too often to one slow cache miss. */
  private static final int RESPONSE_RESERVE_NANOS = 150;

  /** For this many steps, another clock read costs more than it saves. */
  private static final int UNCHECKED_STEPS = 8;

  private static final int COUNTER_INTERVAL_NANOS = 200_000;

  private final OrderBook book;
  private final StepQueue queue;
  private final AdmissionGate gate;
  private final NanoClock clock;
  private final DecisionWriter decision;
  private final SeatWriter seatWriter;
  private final LaneSweeper sweeper;
  private final FirmGate firmGate;
  private final RoundBuffer buffer;
  private final RoundCounters counters;
  private final CacheWarmer warmer;
  private final RoundPlanner planner = new RoundPlanner();
  private final RoundTiming timing;
  private final int boundNanos;
  private final int maxRoundSteps;

  /** The words of the open request of {@link #requestVenueStep}. */
  private final AtomicReference<long @Nullable []> venueStep = new AtomicReference<>();

  private State state = State.INACTIVE;

  private long nextCounterNanos;

  /** The committed steps that wait in the book's records until their last, a long order, ends. */
  private int unqueuedStepCount;

  private int longOrderStartUnits;

  /** How many more steps certainly fit in the queue with their events. */
  private int queueRoom;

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
    maxRoundSteps = Math.min(OrderBook.MAX_STEPS_PER_ROUND, queue.getMaxRoundSteps());
    decision = new DecisionWriter(control, clock, counters, trace);
    seatWriter = new SeatWriter(control, seat, decision, clock);
    sweeper = new LaneSweeper(control, laneAddresses, seat, maxRoundSteps);
    firmGate = new FirmGate(book.getControls(), boundNanos);
    buffer = new RoundBuffer(control.getMemory(), book, firmGate, maxRoundSteps);
    warmer = new CacheWarmer(book, sweeper, firmGate);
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
    firmGate.revokePermits();
    sweeper.skipToTails();
    state = seatWriter.tryTakeLanes() ? State.SERVING : State.INACTIVE;
    return isActive();
  }

  /**
   * Returns whether the engine still uses the book or the queue. After {@link #deactivate} or a
   * takeover, call {@link #doWork} until it is false: a long order is completed first.
   */
  public boolean isActive() {
    return state != State.INACTIVE;
  }

  /** Admits no more requests. The guards answer from then on. */
  public void deactivate() {
    seatWriter.releaseLanes();
    checkOwnership();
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
    warmer.setCodeWarmUp(warmUp);
  }

  @Override
  public int doWork() {
    if (state == State.SERVING) {
      return serveLanes();
    }
    return state == State.LONG_ORDER ? continueLongOrder() : 0;
  }

  @Override
  public String roleName() {
    return "round";
  }

  private int serveLanes() {
    long startNanos = clock.nanoTime();
    long ageNanos = startNanos - decision.getCutoffNanos();
    if (ageNanos > timing.stallAgeNanos()) {
      recoverFromStall();
      return 1;
    }
    long[] stepWords = venueStep.get();
    if (stepWords != null && getStepAllowance() > 0) {
      runVenueRound(stepWords, startNanos);
      return 1;
    }
    sweeper.readTails();
    boolean hasRequests = sweeper.findOpenLanes(decision.getCutoffNanos());
    if (hasRequests) {
      runRound(startNanos, stepWords == null ? getStepAllowance() : 0, false);
      warmer.recordUse(startNanos);
    } else if (ageNanos > timing.refreshAgeNanos()
        && commit(startNanos - timing.idleAgeNanos(), 0)
        && warmer.warmIfDue(startNanos)) {
      runRound(startNanos, Math.min(getStepAllowance(), 1), true);
      warmer.endRehearsal();
    }

    if (startNanos >= nextCounterNanos) {
      nextCounterNanos = startNanos + COUNTER_INTERVAL_NANOS;
      counters.publishNext(sweeper, buffer.getAppliedCounts());
    }
    return hasRequests ? 1 : 0;
  }

  private void runRound(long startNanos, int allowance, boolean isRehearsal) {
    long cutoffNanos = decision.getCutoffNanos();
    long deadlineNanos = cutoffNanos + timing.commitAgeNanos() - RESPONSE_RESERVE_NANOS;
    int capacity =
        planner.getRequestCapacity(Math.min(deadlineNanos - startNanos, timing.roundNanos()));

    int demand = Math.min(sweeper.listRequests(allowance, capacity), allowance);
    int pendingCount = sweeper.getPendingCount();
    boolean isLengthened = demand > capacity;
    if (isLengthened) {
      capacity = planner.getRequestCapacity(deadlineNanos - startNanos);
    }
    boolean isGated = allowance < Math.min(capacity, maxRoundSteps);
    int selectedCount = sweeper.selectRequests(Math.min(capacity, allowance));
    buffer.loadRequests(
        sweeper,
        selectedCount,
        seatWriter.getEpoch(),
        cutoffNanos,
        startNanos,
        startNanos + planner.predictRoundNanos(selectedCount));
    long readNanos = clock.nanoTime();
    applyUntil(readNanos, deadlineNanos);
    int stepCount = buffer.getStepCount();

    if (isRehearsal) {
      buffer.clearResponses();
      book.rollback();
      return;
    }
    planner.recordDemand(isLengthened ? demand : 0);
    int shedCount = pendingCount - buffer.getDroppedCount() - stepCount;
    seatWriter.setHints(
        startNanos,
        shedCount == 0
            ? SheddingCause.NONE
            : isGated ? SheddingCause.FINALITY : SheddingCause.OVERLOAD);
    long commitNanos = Math.min(deadlineNanos, readNanos + planner.predictApplyNanos(stepCount));
    long previousCommitNanos = decision.getCommitNanos();
    boolean isWon =
        commit(timing.chooseCutoff(startNanos, commitNanos, planner.getDemandNanos()), stepCount);

    if (isWon && decision.getAgeNanos() > Math.min(boundNanos, counters.getMaxResponseNanos())) {
      buffer.recordLatencies(decision.getCommitNanos(), boundNanos, counters);
    }
    counters.recordRound(isWon, stepCount);
    counters.addBusy(isGated ? BusyCause.FINALITY : BusyCause.OVERLOAD, shedCount);
    if (planner.isSample()) {
      planner.recordRound(
          startNanos - previousCommitNanos,
          readNanos - startNanos,
          decision.getCommitNanos() - readNanos,
          stepCount,
          buffer.hasRequests());
    }
  }

  /** Applies the loaded requests that fit, and reads the clock again if they might not all. */
  private void applyUntil(long nowNanos, long deadlineNanos) {
    int fittingCount = Math.max(1, planner.getStepCapacity(deadlineNanos - nowNanos));
    while (fittingCount > 0) {
      buffer.applyRequests(Math.min(fittingCount, UNCHECKED_STEPS + 3 * fittingCount / 4));
      if (!buffer.hasRequests() || book.isPending()) {
        return;
      }
      fittingCount = planner.getStepCapacity(deadlineNanos - clock.nanoTime());
    }
  }

  /** Returns how many steps both replication and the queue can take now. */
  private int getStepAllowance() {
    if (queueRoom < maxRoundSteps) {
      queueRoom = queue.getFreeStepCount(2 * maxRoundSteps);
    }
    return (int)
        Math.max(
            0,
            Math.min(gate.getStepLimit() - book.getLastStep(), Math.min(queueRoom, maxRoundSteps)));
  }

  /** Commits the last {@code stepCount} steps of the book, or rolls them back. */
  private boolean commit(long proposedCutoffNanos, int stepCount) {
    if (!seatWriter.tryCommit(proposedCutoffNanos, book.getLastStep(), stepCount)) {
      if (stepCount > 0) {
        buffer.clearResponses();
        book.rollback();
      }
      checkOwnership();
      return false;
    }
    if (stepCount > 0) {
      finishRound(stepCount);
    }
    return true;
  }

  private void finishRound(int stepCount) {
    book.commit();
    queue.writeEvents(book.getEvents());
    queueRoom -= stepCount;
    if (book.isPending()) {
      unqueuedStepCount = stepCount;
      longOrderStartUnits = book.getWorkUnits() - OrderBook.MAX_EVENTS_PER_CALL;
      state = State.LONG_ORDER;
    } else {
      queue.writeSteps(book.getFirstRecord(), stepCount);
    }
  }

  /** Makes time for a round, by adopting a guard's decision or by shedding the oldest requests. */
  private void recoverFromStall() {
    decision.reload();
    checkOwnership();
    long nowNanos = clock.nanoTime();
    if (seatWriter.isOwner() && nowNanos - decision.getCutoffNanos() > timing.refreshAgeNanos()) {
      seatWriter.tryCommit(nowNanos - timing.idleAgeNanos(), book.getLastStep(), 0);
      checkOwnership();
    }
  }

  private int continueLongOrder() {
    long nowNanos = clock.nanoTime();
    if (seatWriter.isOwner() && nowNanos - decision.getCutoffNanos() > timing.stallAgeNanos()) {
      recoverFromStall();
    }
    if (!queue.hasRoomForResume()) {
      return 0;
    }
    boolean isComplete = book.resume();
    queue.writeEvents(book.getEvents());
    if (isComplete) {
      long header =
          StepRecords.getHeader(
              book.getFirstRecord() + (unqueuedStepCount - 1L) * StepRecords.RECORD_BYTES);
      if (StepBatch.unpackType(header) <= OrderType.MASS_CANCEL) {
        firmGate.chargeLongOrder(
            StepBatch.unpackFirm(header), book.getWorkUnits() - longOrderStartUnits, nowNanos);
      }
      queue.writeSteps(book.getFirstRecord(), unqueuedStepCount);
      queueRoom = 0;
      state = State.SERVING;
      checkOwnership();
    }
    return 1;
  }

  private void runVenueRound(long[] words, long startNanos) {
    buffer.loadRequests(sweeper, 0, seatWriter.getEpoch(), 0, startNanos, startNanos);
    book.apply(words[0] | StepBatch.packTimestamp(startNanos), words[1], words[2], words[3]);
    if (commit(Long.MIN_VALUE, 1)) {
      firmGate.revokePermits();
      venueStep.set(null);
    }
  }

  private void checkOwnership() {
    if (state == State.SERVING && !seatWriter.isOwner()) {
      state = State.INACTIVE;
    }
  }
}

package dev.novara.sequencer.round;

import dev.novara.book.OrderBook;
import dev.novara.book.StepRecords;
import dev.novara.platform.process.Counters;
import dev.novara.protocol.OrderType;
import dev.novara.protocol.ResultCode;
import dev.novara.protocol.StepBatch;
import dev.novara.protocol.lane.CommitTrace;
import dev.novara.protocol.lane.ControlBlock;
import dev.novara.protocol.lane.SheddingCause;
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

  /** The window is chosen for at most this many open requests of each lane. */
  private static final int MAX_LANE_DEMAND = 8;

  private static final int COUNTER_INTERVAL_NANOS = 200_000;

  private final OrderBook book;
  private final StepQueue queue;
  private final AdmissionGate gate;
  private final TailAgeLimit ageLimit;
  private final NanoClock clock;
  private final DecisionWriter decision;
  private final SeatWriter seatWriter;
  private final LaneSweeper sweeper;
  private final FirmGate firmGate;
  private final RoundBuffer buffer;
  private final RoundCounters counters;
  private final ResponseSampler responseSampler = new ResponseSampler();
  private final CacheWarmer warmer;
  private final RoundPlanner planner;
  private final LaneClassifier classifier;
  private final RoundTiming timing;
  private final GuardWait guardWait;
  private final int boundNanos;
  private final int maxRoundSteps;

  /** The words of the open request of {@link #requestVenueStep}. */
  private final AtomicReference<long @Nullable []> venueStep = new AtomicReference<>();

  /** The index of the first word of that request that is not committed. */
  private int venueWordIndex;

  /** The firm whose cancel on disconnect is the book's last step, or -1. */
  private int disconnectedFirm = -1;

  private State state = State.INACTIVE;

  private boolean isWarmingVectors;
  private long nextCounterNanos;
  private long previousSweepNanos;

  /** When the previous duty cycle wrote its last response, or 0 if it had none. */
  private long respondedNanos;

  /** The committed steps that wait in the book's records until their last, a long order, ends. */
  private int unqueuedStepCount;

  private int longOrderStartUnits;

  /** How many more steps certainly fit in the queue with their events. */
  private int queueFreeCount;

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
    ageLimit = new TailAgeLimit(gate);
    this.clock = clock;
    this.counters = new RoundCounters(counters, laneAddresses.length);
    boundNanos = control.getSettings().boundNanos();
    timing = RoundTiming.forBound(boundNanos);
    maxRoundSteps = Math.min(OrderBook.MAX_STEPS_PER_ROUND, queue.getMaxRoundSteps());
    decision = new DecisionWriter(control, clock, counters, trace);
    seatWriter = new SeatWriter(control, seat, decision, clock);
    sweeper = new LaneSweeper(control, laneAddresses, seat);
    guardWait = new GuardWait(boundNanos);
    planner = new RoundPlanner(timing);
    classifier = new LaneClassifier(laneAddresses.length);
    firmGate = new FirmGate(book.getControls(), sweeper.getTables(), boundNanos);
    buffer = new RoundBuffer(control.getMemory(), book.getRecords(), firmGate);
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
    venueWordIndex = 0;
    venueStep.set(null);
    ageLimit.clearIntervals();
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
   *
   * @param words the {@link StepBatch} words of the step, or of several steps that no request of a
   *     lane may separate
   */
  public boolean requestVenueStep(long... words) {
    return venueStep.get() == null && venueStep.compareAndSet(null, words);
  }

  /** Takes the header of the book's last step, or 0 if it is unknown. */
  public void recordLastStep(long header) {
    boolean isCancel = StepBatch.unpackType(header) == OrderType.DISCONNECT_CANCEL;
    disconnectedFirm = isCancel ? StepBatch.unpackFirm(header) : -1;
  }

  /** Returns the firm whose registration the next step must end, or -1. */
  public int getDisconnectedFirm() {
    return disconnectedFirm;
  }

  /** Returns the gate, which another thread than the round thread writes. */
  public RegistrationGate getRegistrationGate() {
    return firmGate.getRegistrationGate();
  }

  /**
   * Names the lanes whose rejections are logged with their firm. Call it before the first round.
   */
  public void setNetworkLanes(long laneMask) {
    firmGate.setNetworkLanes(laneMask);
  }

  public PenaltyView getPenalties() {
    return firmGate.getPenalties();
  }

  /** Makes a warm-up's engine run the vector code before it is compiled. */
  void setWarmingVectors(boolean isWarming) {
    isWarmingVectors = isWarming;
    sweeper.setUsesVectors(isWarming);
  }

  /** Returns the count of BUSY requests. Each lane's part is renewed about every 10 ms. */
  public long getBusyCount() {
    return counters.getBusyCount();
  }

  public ResponseSampler getResponseSampler() {
    return responseSampler;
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
    if (respondedNanos != 0) {
      planner.recordFinish(startNanos - respondedNanos);
      respondedNanos = 0;
    }
    if (planner.isStalled(startNanos - decision.getCutoffNanos())) {
      recoverFromStall();
      if (state != State.SERVING) {
        return 1;
      }
      startNanos = clock.nanoTime();
      if (guardWait.isWaiting(startNanos)) {
        return 0;
      }
    }
    long[] stepWords = venueStep.get();
    if (stepWords != null && getStepAllowance(startNanos) > 0) {
      runVenueRound(stepWords, startNanos);
      return 1;
    }
    long ageNanos = startNanos - decision.getCutoffNanos();
    long periodNanos = startNanos - previousSweepNanos;
    boolean isQuietRound = planner.isQuietRound();
    if (isQuietRound) {
      sweeper.readTails(classifier.getQuietLanes());
    } else {
      sweeper.readTails();
      previousSweepNanos = startNanos;
    }
    // Here they run while the tails are still being loaded.
    book.prefetchMakers();
    int allowance = stepWords == null ? getStepAllowance(startNanos) : 0;
    boolean hasRequests =
        sweeper.findOpenLanes(
            decision.getCutoffNanos(), planner.getOpenFraction(ageNanos, periodNanos));
    boolean isRefreshDue = ageNanos > timing.refreshAgeNanos();
    // A dry run shares this call, so that it warms the same compiled code.
    if (hasRequests || (isRefreshDue && warmer.isDue(startNanos))) {
      runRound(startNanos, allowance, !hasRequests);
      warmer.recordRound(startNanos, !hasRequests);
    } else if (isRefreshDue) {
      int newAgeNanos =
          warmer.isMaintenanceDue(startNanos) ? timing.visibilityNanos() : timing.idleAgeNanos();
      commit(startNanos - newAgeNanos, startNanos, 0);
      warmer.warmCaches(startNanos);
    }

    if (isQuietRound) {
      planner.endQuietRound();
    } else if (periodNanos < boundNanos) {
      planner.recordDemand(
          hasRequests ? sweeper.getDemand(MAX_LANE_DEMAND) : 0, Math.min(periodNanos, ageNanos));
    }
    if (startNanos >= nextCounterNanos) {
      nextCounterNanos = startNanos + COUNTER_INTERVAL_NANOS;
      sweeper.setUsesVectors(isWarmingVectors || VectorSwitch.isOn());
      if (counters.publishNext(sweeper, buffer, classifier)) {
        classifier.endInterval(book.getLastStep());
        sweeper.setFloodingLanes(classifier.getFloodingLanes());
        planner.setLossless(classifier.getFloodingLanes() != 0);
      }
    }
    return hasRequests ? 1 : 0;
  }

  private void runRound(long startNanos, int allowance, boolean isDryRun) {
    long cutoffNanos = decision.getCutoffNanos();
    int capacity = planner.getListCapacity(startNanos - cutoffNanos);
    int maxCount = Math.min(capacity, allowance);
    long lanesAddress = isDryRun ? warmer.selectRequests(startNanos) : sweeper.getLanesAddress();
    int selectedCount =
        isDryRun ? Math.min(maxCount, CacheWarmer.REQUEST_COUNT) : sweeper.selectRequests(maxCount);
    int openCount = buffer.loadRequests(lanesAddress, selectedCount, cutoffNanos);
    // This read follows the sweep, so no step's time precedes its request, even after a preemption.
    long loadedNanos = clock.nanoTime();
    int stepCapacity = planner.getStepCapacity(loadedNanos - cutoffNanos);
    long commitNanos = loadedNanos + planner.predictApplyNanos(Math.min(openCount, stepCapacity));
    int stagedCount =
        buffer.admitRequests(stepCapacity, planner.getTakerCost(), loadedNanos, commitNanos);
    int stepCount = applyRequests(stagedCount, stepCapacity);
    long endNanos = clock.nanoTime();

    int shedCount = sweeper.getLimitedCount() + buffer.getOpenCount() - stepCount;
    boolean isGated = allowance < Math.min(capacity, maxRoundSteps);
    BusyCause cause = isGated ? BusyCause.FINALITY : BusyCause.OVERLOAD;
    if (isDryRun) {
      queue.warmWrites(book.getRecords(), stepCount, book.getEvents());
      buffer.clearResponses();
      book.rollback();
      book.commit();
      planner.updateWindow();
    } else if (!planner.isQuietRound()) {
      seatWriter.setHints(startNanos, shedCount == 0 ? SheddingCause.NONE : cause.getHint());
    }
    boolean isQuietRound = planner.isQuietRound();
    planner.setMaintenance(book.isMaintenanceDue());
    long newCutoffNanos = planner.chooseCutoff(startNanos, endNanos);
    // The call is unconditional, so that it is compiled and cached before an overload.
    if (sweeper.hasNewRequests(newCutoffNanos > startNanos ? classifier.getQuietLanes() : 0)) {
      newCutoffNanos = planner.planQuietRound(startNanos, endNanos);
    }
    boolean isWon = commit(newCutoffNanos, endNanos, isDryRun ? 0 : stepCount);

    if (isWon && decision.getAgeNanos() > Math.min(boundNanos, counters.getMaxResponseNanos())) {
      buffer.recordLatencies(decision.getCommitNanos(), boundNanos, counters);
    }
    int sampleIndex = responseSampler.selectResponse(isWon && !isDryRun ? stepCount : 0, endNanos);
    if (sampleIndex >= 0) {
      responseSampler.addSample(
          buffer.readLatency(sampleIndex, decision.getCommitNanos()), endNanos);
    }
    if (!isDryRun) {
      counters.recordRound(isWon, stepCount);
      counters.addBusy(cause, shedCount);
    }
    if (isQuietRound) {
      planner.recordQuietRound(decision.getCommitNanos() - startNanos);
    } else if (!isDryRun) {
      planner.recordCosts(
          loadedNanos - startNanos,
          decision.getCommitNanos() - loadedNanos,
          stepCount,
          buffer.getTakerCount(),
          isWon);
      respondedNanos = endNanos;
    }
    // These have many stores, which would wait behind those of the notification and of the queue.
    if (isWon && !isDryRun && stepCount > 0) {
      book.commit();
    }
    buffer.endRound();
  }

  /** Applies and answers a prefix of the staged requests, and returns its length. */
  private int applyRequests(int stagedCount, int capacity) {
    long firstStep = book.getLastStep() + 1;
    int count = book.applyRound(stagedCount, capacity);
    buffer.writeResponses(count, seatWriter.getEpoch(), firstStep);
    return count;
  }

  /** Returns how many steps both replication and the queue can take now. */
  private int getStepAllowance(long nowNanos) {
    if (ageLimit.isExceeded(nowNanos)) {
      return 0;
    }
    if (queueFreeCount < maxRoundSteps) {
      queueFreeCount = queue.getFreeStepCount(2 * maxRoundSteps);
    }
    return (int)
        Math.max(
            0,
            Math.min(
                gate.getStepLimit() - book.getLastStep(), Math.min(queueFreeCount, maxRoundSteps)));
  }

  /**
   * Commits and queues the last {@code stepCount} steps, or rolls them back. If it returns true for
   * any step, the caller must call {@link OrderBook#commit}.
   */
  private boolean commit(long proposedCutoffNanos, long pastNanos, int stepCount) {
    if (!seatWriter.tryCommit(proposedCutoffNanos, pastNanos, book.getLastStep(), stepCount)) {
      if (stepCount > 0) {
        buffer.clearResponses();
        book.rollback();
      }
      checkOwnership();
      return false;
    }
    if (stepCount > 0) {
      queueSteps(stepCount);
    }
    return true;
  }

  private void queueSteps(int stepCount) {
    queue.writeEvents(book.getEvents());
    queueFreeCount -= stepCount;
    ageLimit.recordCommit(book.getLastStep(), decision.getCommitNanos());
    if (book.isPending()) {
      unqueuedStepCount = stepCount;
      longOrderStartUnits = book.getWorkUnits() - OrderBook.MAX_EVENTS_PER_CALL;
      state = State.LONG_ORDER;
    } else {
      queue.writeSteps(book.getRecords(), stepCount);
    }
  }

  /** Makes time for a round, by adopting a guard's decision or by shedding the oldest requests. */
  private void recoverFromStall() {
    long knownWord = decision.getWord();
    decision.reload();
    checkOwnership();
    if (decision.getWord() != knownWord) {
      guardWait.recordGuardDecision();
    }
    long nowNanos = clock.nanoTime();
    long ageNanos = nowNanos - decision.getCutoffNanos();
    if (seatWriter.isOwner() && planner.isStalled(ageNanos) && !guardWait.isWaiting(nowNanos)) {
      long cutoffNanos =
          guardWait.tryStartWait(ageNanos, nowNanos)
              ? guardWait.getRefusingCutoff(nowNanos)
              : nowNanos - planner.getWindowNanos();
      if (!seatWriter.tryCommit(cutoffNanos, nowNanos, book.getLastStep(), 0)) {
        guardWait.recordGuardDecision();
      }
      checkOwnership();
    }
  }

  private int continueLongOrder() {
    long nowNanos = clock.nanoTime();
    if (seatWriter.isOwner() && planner.isStalled(nowNanos - decision.getCutoffNanos())) {
      recoverFromStall();
    }
    if (!queue.hasCapacityForResume()) {
      return 0;
    }
    boolean isComplete = book.resume();
    queue.writeEvents(book.getEvents());
    if (isComplete) {
      long record = book.getRecords().getRecord(unqueuedStepCount - 1);
      long header = StepRecords.getHeader(record);
      if (StepBatch.unpackType(header) <= OrderType.MASS_CANCEL
          && StepRecords.getResultCode(record) == ResultCode.PENDING) {
        firmGate.chargeLongOrder(
            StepBatch.unpackFirm(header), book.getWorkUnits() - longOrderStartUnits, nowNanos);
      }
      queue.writeSteps(book.getRecords(), unqueuedStepCount);
      queueFreeCount = 0;
      state = State.SERVING;
      checkOwnership();
    }
    return 1;
  }

  private void runVenueRound(long[] words, long startNanos) {
    int index = venueWordIndex;
    long header = words[index] | StepBatch.packTimestamp(startNanos);
    long record = book.getRecords().getRecord(0);
    StepRecords.setInput(record, header, words[index + 1], words[index + 2], words[index + 3]);
    if (book.applyRound(1, 1) == 1 && commit(Long.MIN_VALUE, startNanos, 1)) {
      book.commit();
      firmGate.revokePermits();
      recordLastStep(header);
      venueWordIndex = (index + StepBatch.WORDS_PER_STEP) % words.length;
      if (venueWordIndex == 0) {
        venueStep.set(null);
      }
    }
  }

  private void checkOwnership() {
    if (state == State.SERVING && !seatWriter.isOwner()) {
      state = State.INACTIVE;
    }
  }
}

package dev.novara.book;

import dev.novara.protocol.EventBatch;
import dev.novara.protocol.Limits;
import dev.novara.protocol.OrderFlags;
import dev.novara.protocol.ResultCode;
import dev.novara.protocol.ResultDetail;
import dev.novara.protocol.StepBatch;
import dev.novara.protocol.VenueSettings;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.ThreadLocalRandom;

/**
 * A price-time order book with undo. One thread uses it at a time, and none after {@link #close}.
 *
 * <p>Every result depends only on the logical state and the input: not on round boundaries,
 * rollbacks or a restore from a snapshot. The rules are in {@code docs/matching.md}. Applying,
 * resuming, committing and rolling back do bounded work and allocate nothing.
 */
public final class OrderBook implements AutoCloseable {
  /** The most steps between two commits. */
  public static final int MAX_STEPS_PER_ROUND = 1024;

  /** The most events that one step or one call of {@link #resume} adds. */
  public static final int MAX_EVENTS_PER_CALL = Matcher.WORK_BUDGET + 1;

  /** Above this many pages, the leaves of the price tree no longer stay in the cache. */
  private static final int WIDE_PAGE_COUNT = 128;

  /** Steps between commits in {@link #applyAll}. Short rounds reuse records while still cached. */
  private static final int BULK_ROUND_STEPS = 64;

  private static final StepListener NO_LISTENER = (index, resultCode, resultDetail) -> {};

  private final VenueSettings settings;
  private final VenueControls controls;
  private final BookState state;
  private final long base;
  private final StepRecords records;
  private final EventBatch events;
  private final Matcher matcher;
  private final StepRules rules;
  private final Prefetcher prefetcher;
  private final PassiveLimits passiveLimits;

  private long committedStep;

  // Counts of the current round's records.
  private int appliedCount;
  private int stagedCount;

  private boolean areTargetsFound;

  /** The record whose step the result getters describe. */
  private long resultRecord;

  /**
   * Allocates 120 to 140 bytes for each order of capacity. The hash seed is random so that a firm
   * cannot choose colliding ids. It affects only the memory layout.
   */
  public OrderBook(VenueSettings settings) {
    this(settings, ThreadLocalRandom.current().nextLong());
  }

  OrderBook(VenueSettings settings, long hashSeed) {
    this.settings = settings;
    controls = new VenueControls(settings);
    state = new BookState(settings.bookCapacity(), hashSeed);
    base = state.getBaseAddress();
    records = new StepRecords(base);
    events = new EventBatch(getMaxEventsPerRound(settings));
    matcher = new Matcher(base, events, controls);
    passiveLimits = new PassiveLimits(base, controls);
    rules = new StepRules(base, matcher, controls, passiveLimits);
    prefetcher =
        new Prefetcher(
            base, BucketTable.getBucketCount(OrderStore.getRecordCount(settings.bookCapacity())));
    reset();
    resultRecord = StepRecords.getRecord(base, 0);
  }

  /** An event removes an order that rested or that a step added, or else it is a step's last. */
  private static int getMaxEventsPerRound(VenueSettings settings) {
    return Math.min(
        MAX_STEPS_PER_ROUND * MAX_EVENTS_PER_CALL,
        settings.bookCapacity() + 2 * MAX_STEPS_PER_ROUND);
  }

  public VenueSettings getSettings() {
    return settings;
  }

  public VenueControls getControls() {
    return controls;
  }

  /**
   * Applies step {@code getLastStep() + 1} and returns its {@link ResultCode}. The arguments are
   * the four words of a {@link StepBatch} entry with a valid type, flags and firm. A round that may
   * be rolled back has at most one control step.
   *
   * <p>After PENDING the caller either rolls back, or commits and calls {@link #resume} until it
   * returns true.
   */
  public int apply(long header, long clientOrderId, long targetOrderId, long priceQuantity) {
    checkCapacity(1);
    long record = StepRecords.getRecord(base, appliedCount);
    StepRecords.setInput(record, header, clientOrderId, targetOrderId, priceQuantity);
    StepRecords.setTarget(record, BookMemory.NULL);
    stage(1);
    applyStaged();
    resultRecord = record;
    return StepRecords.getResultCode(record);
  }

  public StepRecords getRecords() {
    return records;
  }

  /**
   * Takes the inputs of the {@code count} records after the round's applied ones as its next steps,
   * finds their targets by id, and loads the memory that their results need. A commit or a rollback
   * discards those that are not applied, and leaves the inputs of all records as they are.
   */
  public void stage(int count) {
    stageRecords(count, true);
  }

  /** Stages the first records of a round. Their targets are looked up only if a handle is wrong. */
  public void stageWithHandles(int count) {
    if (appliedCount != 0) {
      throw new IllegalStateException(appliedCount + " steps are not committed or rolled back");
    }
    stageRecords(count, false);
  }

  /** Applies the staged steps until one is PENDING, and returns the round's step count. */
  public int applyStaged() {
    while (applyPassiveSteps(stagedCount) < stagedCount) {
      applyNextStep();
    }
    return appliedCount;
  }

  /**
   * Applies the staged steps below {@code endIndex} until one needs {@link #applyNextStep}, and
   * returns the round's step count. All such steps take about the same time.
   */
  public int applyPassiveSteps(int endIndex) {
    int count =
        Math.min(Math.min(endIndex, stagedCount) - appliedCount, passiveLimits.getMaxStepCount());
    if (count > 0) {
      long first = StepRecords.getRecord(base, appliedCount);
      long end = StepRecords.getRecord(base, appliedCount + count);
      appliedCount = StepRecords.getIndex(base, PassiveSteps.applySteps(base, first, end));
    }
    return appliedCount;
  }

  /** Applies the next staged step, of any type. If it is PENDING, the later ones are discarded. */
  public void applyNextStep() {
    Objects.checkIndex(appliedCount, stagedCount);
    long record = StepRecords.getRecord(base, appliedCount++);
    if (!areTargetsFound && Prefetcher.countMissingTarget(base, record) != 0) {
      areTargetsFound = true;
      prefetcher.findTargets(record, StepRecords.getRecord(base, stagedCount));
    }
    if (rules.applyStep(record, getLastStep()) == ResultCode.PENDING) {
      stagedCount = appliedCount;
    }
  }

  /** Returns the units of matching work of all steps so far, modulo 2^32. */
  public int getWorkUnits() {
    return matcher.getWorkUnits();
  }

  /** Returns the quantity that the last {@link #apply} traded, unless it was a DUPLICATE_ID. */
  public int getTradedQuantity() {
    return (int) getResultDetail();
  }

  /**
   * Returns the quantity that the last cancel, reduce or replace removed from its target. It is 0
   * for other steps, but undefined after DUPLICATE_ID.
   */
  public int getRemovedQuantity() {
    return (int) (getResultDetail() >>> 32);
  }

  /** Returns the target's price, directly after an {@link #apply} that removed from it, or 0. */
  public int getRemovedPrice() {
    // A branch would be mispredicted for every other step. The null record has the price 0.
    int acceptedSign = StepRecords.getResultCode(resultRecord) - ResultCode.DUPLICATE_ID;
    int removalMask = (acceptedSign & -getRemovedQuantity()) >> 31;
    return OrderStore.getPrice(base, StepRecords.getTarget(resultRecord) & removalMask);
  }

  /** Returns the target's side, if {@link #getRemovedPrice} is not 0. */
  public int getRemovedSide() {
    return OrderStore.getSide(base, StepRecords.getTarget(resultRecord));
  }

  /** Returns {@code traded | removed << 32}, or the firm's last applied id after DUPLICATE_ID. */
  public long getResultDetail() {
    return ResultDetail.removeHandle(
        StepRecords.getResultCode(resultRecord), StepRecords.getDetail(resultRecord));
  }

  /**
   * Returns the accumulated events. The batch has room for one round or one {@link #resume}, and
   * the caller resets its count after each.
   */
  public EventBatch getEvents() {
    return events;
  }

  /** Returns whether a long order is unfinished. */
  public boolean isPending() {
    return matcher.isPending();
  }

  /**
   * Continues the committed long order, and returns true once it has added the COMPLETE event. The
   * changes are committed at once, because the step that causes them already is.
   */
  public boolean resume() {
    if (appliedCount > 0) {
      throw new IllegalStateException("resume requires a commit of step " + getLastStep());
    }
    boolean isComplete = matcher.resume();
    commit();
    return isComplete;
  }

  /** Makes the steps since the last commit permanent. */
  public void commit() {
    prefetcher.prepareCommit();
    commitChanges();
  }

  /** Reverts the steps since the last commit, and removes their events. */
  public void rollback() {
    stagedCount = 0;
    if (appliedCount == 0) {
      return;
    }
    int eventCount = events.getCount();
    while (eventCount > 0 && events.getStep(eventCount - 1) > committedStep) {
      eventCount--;
    }
    events.setCount(eventCount);
    matcher.abort();
    controls.rollback();
    state.rollback(appliedCount);
    passiveLimits.refresh();
    appliedCount = 0;
  }

  /** Applies and commits every step, long orders included, and discards the events. */
  public void applyAll(StepBatch steps) {
    applyAll(steps, NO_LISTENER);
  }

  /** Applies and commits every step, long orders included. It leaves no events behind. */
  public void applyAll(StepBatch steps, StepListener listener) {
    events.setCount(0);
    for (int start = 0; start < steps.getCount(); ) {
      // The lookups have loaded the removed orders' buckets, so a pass for the rest does not pay.
      commitChanges();
      int count = Math.min(BULK_ROUND_STEPS, steps.getCount() - start);
      records.copyFromWords(steps.getWords(), start, count);
      stage(count);
      start += applyBulkRound(start, listener);
      if (isPending()) {
        completeLongOrder(start - 1, listener);
      }
    }
    commit();
  }

  public long getLastStep() {
    return committedStep + appliedCount;
  }

  public int getRestingOrderCount() {
    return OrderStore.getOrderCount(base);
  }

  /** Returns the firm's last applied client order id, or 0. */
  public long getLastOrderId(int firm) {
    return controls.hasFirm(firm) ? FirmTable.getLastId(FirmTable.getRecord(base, firm)) : 0;
  }

  /** Returns the handle of the firm's newest committed order, or 0 if it has none. */
  public int getNewestHandle(int firm) {
    return (int) OrderIndex.getLastOfFirm(base, firm);
  }

  /**
   * Returns the id of the order with {@code handle}. The result for another number is undefined.
   */
  public long getOrderId(int handle) {
    return OrderStore.getId(base, OrderStore.resolveHandle(base, handle));
  }

  /** Returns the best price of {@code side}, or 0 if it has no order. */
  public int getBestPrice(int side) {
    return OrderStore.getPrice(base, BookState.findBestOrder(base, side));
  }

  /** Returns the center of the price band, or 0 if no trade has followed its setting. */
  public int getBandReferencePrice() {
    return controls.getBand().getReferencePrice();
  }

  /** Returns the signed change of the reference price that the quotes require, or 0. */
  public int findBandMove() {
    return controls.getBand().findMove(getBestPrice(OrderFlags.BUY), getBestPrice(OrderFlags.SELL));
  }

  /** Returns the best {@code maxLevelCount} levels of {@code side}, best first. */
  public List<PriceLevel> getDepth(int side, int maxLevelCount) {
    return getDepth(side, 0, maxLevelCount);
  }

  /** Returns the next levels with a worse price than {@code afterPrice}, or the best if it is 0. */
  public List<PriceLevel> getDepth(int side, int afterPrice, int maxLevelCount) {
    return BookQueries.getDepth(base, side, afterPrice, maxLevelCount);
  }

  /** Returns the firm's resting orders by ascending id. */
  public List<RestingOrder> getOpenOrders(int firm) {
    return getOpenOrders(firm, 0, Integer.MAX_VALUE);
  }

  /**
   * Returns the firm's first {@code maxCount} resting orders with an id above {@code afterOrderId}.
   * If that order does not rest, the search starts at the firm's oldest order.
   */
  public List<RestingOrder> getOpenOrders(int firm, long afterOrderId, int maxCount) {
    return BookQueries.getOpenOrders(
        base, Objects.checkIndex(firm, Limits.MAX_FIRMS), afterOrderId, maxCount);
  }

  /** Returns a non-cryptographic hash of the last step, ids, controls and orders by priority. */
  public long computeStateHash() {
    return BookQueries.computeStateHash(base, controls, getLastStep()) ^ controls.computeHash();
  }

  /** Writes the state, which must have no unfinished long order. It leaves the stream open. */
  public void writeSnapshot(OutputStream output) throws IOException {
    if (isPending()) {
      throw new IllegalStateException(
          "cannot write a snapshot while step " + getLastStep() + " is pending");
    }
    BookSnapshot.write(base, settings, controls, getLastStep(), output);
  }

  /**
   * Replaces the state with that of the snapshot, and may read past its end. After a failure the
   * book is empty.
   */
  public void readSnapshot(InputStream input) throws IOException {
    reset();
    try {
      committedStep = BookSnapshot.read(state, settings, controls, input);
    } catch (IOException | RuntimeException exception) {
      reset();
      throw exception;
    }
    passiveLimits.invalidateAll();
    commit();
  }

  /** Returns the settings of the book that wrote a snapshot. It reads only the header. */
  public static VenueSettings readSnapshotSettings(InputStream input) throws IOException {
    return BookSnapshot.readSettings(input);
  }

  /** Empties the book and sets the last step to 0. */
  public void reset() {
    state.reset();
    controls.reset();
    matcher.abort();
    events.setCount(0);
    committedStep = 0;
    appliedCount = 0;
    passiveLimits.invalidateAll();
    commit();
  }

  @Override
  public void close() {
    state.close();
  }

  long getBaseAddress() {
    return base;
  }

  int getPageCount() {
    return state.getPageCount();
  }

  private void commitChanges() {
    state.commit();
    controls.commit();
    passiveLimits.refresh();
    committedStep += appliedCount;
    appliedCount = 0;
    stagedCount = 0;
  }

  private void stageRecords(int count, boolean findsTargets) {
    checkCapacity(count);
    stagedCount = appliedCount + count;
    long first = StepRecords.getRecord(base, appliedCount);
    long end = StepRecords.getRecord(base, stagedCount);
    areTargetsFound = findsTargets;
    if (findsTargets) {
      prefetcher.findTargets(first, end);
    } else {
      prefetcher.prepareTargets(first, end);
    }
    if (state.getPageCount() > WIDE_PAGE_COUNT) {
      prefetcher.prepareLeaves(first, end);
    }
  }

  private void checkCapacity(int stepCount) {
    if (isPending()) {
      throw new IllegalStateException(
          "cannot apply a step while step " + getLastStep() + " is pending");
    }
    if (stepCount < 0 || stepCount > MAX_STEPS_PER_ROUND - appliedCount) {
      throw new IllegalStateException("a round exceeds " + MAX_STEPS_PER_ROUND + " steps");
    }
  }

  /** Applies the staged steps, whose first has {@code firstIndex} in its batch. */
  private int applyBulkRound(int firstIndex, StepListener listener) {
    while (appliedCount < stagedCount) {
      int reportedCount = appliedCount;
      boolean hasNextStep = applyPassiveSteps(stagedCount) < stagedCount;
      reportSteps(firstIndex, reportedCount, listener);
      if (hasNextStep) {
        applyNextStep();
        reportSteps(firstIndex, appliedCount - 1, listener);
        events.setCount(0);
      }
    }
    return appliedCount;
  }

  private void reportSteps(int firstIndex, int reportedCount, StepListener listener) {
    if (listener == NO_LISTENER) {
      return;
    }
    int endCount = appliedCount;
    // The count is wound back, so that the listener finds its step in getLastStep.
    for (appliedCount = reportedCount; appliedCount < endCount; ) {
      int index = appliedCount++;
      resultRecord = StepRecords.getRecord(base, index);
      listener.onStep(
          firstIndex + index, StepRecords.getResultCode(resultRecord), getResultDetail());
    }
  }

  private void completeLongOrder(int index, StepListener listener) {
    commit();
    while (isPending()) {
      resume();
      listener.onResume(index);
      events.setCount(0);
    }
  }
}

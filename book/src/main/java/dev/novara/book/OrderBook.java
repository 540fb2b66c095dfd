package dev.novara.book;

import dev.novara.protocol.EventBatch;
import dev.novara.protocol.Limits;
import dev.novara.protocol.OrderFlags;
import dev.novara.protocol.ResultCode;
import dev.novara.protocol.StepBatch;
import dev.novara.protocol.VenueSettings;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.security.SecureRandom;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * A price-time order book with undo. One thread uses it at a time, and none after {@link #close}.
 *
 * <p>Every result depends only on the logical state and the input: not on batch boundaries,
 * rollbacks or a restore from a snapshot. The rules are in {@code docs/matching.md}. Applying,
 * resuming, committing and rolling back do bounded work and allocate nothing.
 */
public final class OrderBook implements AutoCloseable {
  /** The most steps in a batch. */
  public static final int MAX_STEPS_PER_ROUND = 1024;

  /** The most events that one step or one call of {@link #resume} adds. */
  public static final int MAX_EVENTS_PER_CALL = Matcher.WORK_BUDGET + 1;

  /** The steps of a batch in {@link #applyAll}. A longer one exceeds the first-level cache. */
  private static final int BULK_BATCH_STEPS = 256;

  /** Copying the memory for this many orders of capacity takes as long as encoding one order. */
  private static final int COPIED_ORDERS_PER_ENCODED_ORDER = 16;

  /** Encoding this many orders takes about a millisecond. */
  private static final int MAX_DIRECTLY_ENCODED_ORDERS = 10_000;

  private static final SecureRandom SEED_SOURCE = new SecureRandom();

  private final VenueSettings settings;
  private final VenueControls controls;
  private final Layout layout;
  private final BookMemory memory;
  private final long base;
  private final long hashSeed;
  private final StepRecords records;
  private final PricePages pages;
  private final OrderSearch search;
  private final Nursery nursery;
  private final RemovalLog removals;
  private final OrderLinker linker;
  private final LinkPolicy linkPolicy;
  private final Maintenance maintenance;
  private final OrderStore store;
  private final PassiveLimits passiveLimits;
  private final Matcher matcher;
  private final Batch batch;
  private final YoungMemoryWarmer warmer;
  private final BookSnapshot snapshot;
  private final EventBatch batchEvents;

  /** The events of the step that a {@link StepListener} is told of. */
  private final EventBatch stepEvents = new EventBatch(MAX_EVENTS_PER_CALL);

  private boolean isReportingSteps;

  /** Whether the last call of {@link #commit} had no step. */
  private boolean wasIdle;

  private long committedStep;
  private int appliedCount;

  /** The record whose step the result getters describe. */
  private long resultRecord;

  /**
   * Allocates 142 to 190 bytes off the heap for each order of capacity, and 2 MB. The hash seed is
   * random so that a firm cannot choose colliding ids. It affects only the memory layout.
   */
  public OrderBook(VenueSettings settings) {
    this(settings, SEED_SOURCE.nextLong());
  }

  OrderBook(VenueSettings settings, long hashSeed) {
    this(settings, hashSeed, LinkPolicy.Parameters.DEFAULT);
  }

  OrderBook(VenueSettings settings, long hashSeed, LinkPolicy.Parameters linkParameters) {
    this.settings = settings;
    this.hashSeed = hashSeed;
    int capacity = settings.bookCapacity();
    controls = new VenueControls(settings);
    layout = new Layout(capacity);
    memory = new BookMemory(layout.sizeBytes);
    base = memory.getBaseAddress();
    records = new StepRecords(base);
    batchEvents = new EventBatch(getMaxEventsPerRound(settings));
    pages = new PricePages(base, layout, capacity);
    var prefetcher = new Prefetcher(base);
    search = new OrderSearch(base);
    warmer = new YoungMemoryWarmer(base, search);
    nursery = new Nursery(base);
    removals = new RemovalLog(base);
    linker = new OrderLinker(base, nursery, removals, search, pages, prefetcher);
    linkPolicy = new LinkPolicy(base, nursery, linker, linkParameters);
    maintenance = new Maintenance(base, layout, nursery, removals, linker, pages, prefetcher);
    passiveLimits = new PassiveLimits(base, controls);
    store = new OrderStore(base, nursery, removals, passiveLimits);
    matcher =
        new Matcher(
            base, search, linker, removals, store, capacity, batchEvents, controls.getBand());
    var rules = new StepRules(base, search, linker, store, matcher, controls, passiveLimits);
    batch =
        new Batch(
            base, nursery, removals, store, linker, passiveLimits, rules, matcher, prefetcher);
    var loader = new OrderLoader(base, controls, search, store, pages, passiveLimits);
    snapshot = new BookSnapshot(base, settings, controls, store, loader);
    // This also touches every page, so that no step takes a page fault.
    memory.clear(Layout.OPERATIONS, layout.sizeBytes);
    reset();
    resultRecord = records.getRecord(0);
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
   * Commits the earlier steps, applies step {@code getLastStep() + 1} as a batch of one, and
   * returns its {@link ResultCode}. The arguments are the four words of a {@link StepBatch} entry.
   */
  public int apply(long header, long clientOrderId, long targetOrderId, long priceQuantity) {
    if (appliedCount > 0 && !isPending()) {
      commit();
    }
    checkBatch(1);
    resultRecord = records.getRecord(0);
    StepRecords.setInput(resultRecord, header, clientOrderId, targetOrderId, priceQuantity);
    applyBatch(1, Integer.MAX_VALUE);
    return StepRecords.getResultCode(resultRecord);
  }

  public StepRecords getRecords() {
    return records;
  }

  /**
   * Applies a prefix of the first {@code count} {@link #getRecords records}, and returns its
   * length, which is positive if {@code count} is. The prefix ends after a PENDING step and after
   * the trade that sets the price band, and a control step is alone in it. Its records must stay
   * unchanged until {@link #commit} or {@link #rollback}. After PENDING the caller either rolls
   * back, or commits and calls {@link #resume} until it returns true.
   *
   * @param workBudget ends the prefix before a step that is no passive order, cancel or replace,
   *     once such steps and their fills and cancellations have reached this count
   */
  public int applyBatch(int count, int workBudget) {
    return applyPrefix(count, workBudget, Long.MAX_VALUE);
  }

  /**
   * As {@link #applyBatch}, for steps whose responses have a deadline. Under load the book links
   * its newest orders late, and two kinds of step need them:
   *
   * <ul>
   *   <li>A mass cancel ends the prefix with its usual result code, and leaves its work to {@link
   *       #resume} even if that code is not PENDING.
   *   <li>The prefix, which can then be empty, ends before a {@code fok} with a far price or with
   *       self-trade prevention. The next commits link the orders in parts.
   * </ul>
   */
  public int applyRound(int count, int workBudget) {
    if (applyPrefix(count, workBudget, linkPolicy.getRoundBacklogBytes()) == 0 && count > 0) {
      // The caller has nothing to commit.
      commitSteps(0);
    }
    return appliedCount;
  }

  private int applyPrefix(int count, int workBudget, long maxBacklogBytes) {
    checkBatch(count);
    if (count > 0) {
      linker.setMaxBacklogBytes(maxBacklogBytes);
      appliedCount = batch.applySteps(count, workBudget, committedStep + 1);
    }
    return appliedCount;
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
    return getRemovedLevel(resultRecord) & Integer.MAX_VALUE;
  }

  /**
   * Returns {@code side << 31 | price} of the order from which the step in {@code record} removed
   * quantity, or 0. The step's batch must be uncommitted.
   */
  public int getRemovedLevel(long record) {
    // A branch would be mispredicted for every other step.
    int acceptedSign = StepRecords.getResultCode(record) - ResultCode.DUPLICATE_ID;
    int removalMask = (acceptedSign & -(int) (StepRecords.getDetail(record) >>> 32)) >> 31;
    long target = BatchPasses.getTarget(base, record) & removalMask;
    return (Orders.getSide(base, target) << 31 | Orders.getPrice(base, target)) & removalMask;
  }

  /** Returns {@code traded | removed << 32}, or the firm's last applied id after DUPLICATE_ID. */
  public long getResultDetail() {
    return StepRecords.getDetail(resultRecord);
  }

  /**
   * Returns the accumulated events. The batch has room for one batch of steps or one {@link
   * #resume}, and the caller resets its count after each.
   */
  public EventBatch getEvents() {
    return isReportingSteps ? stepEvents : batchEvents;
  }

  /** Returns whether a long order is unfinished. */
  public boolean isPending() {
    return matcher.isPending();
  }

  /**
   * Continues the committed long order, and returns true once it has ended, with a COMPLETE event
   * if its result was PENDING. The changes are committed at once, because the step that causes them
   * already is.
   */
  public boolean resume() {
    if (appliedCount > 0) {
      throw new IllegalStateException("resume requires a commit of step " + getLastStep());
    }
    boolean isComplete = matcher.resume();
    if (isComplete) {
      nursery.setStepOrder(nursery.getEndOrder());
    }
    commitSteps(1);
    return isComplete;
  }

  /** Makes the steps since the last commit permanent. Without any, it does maintenance ahead. */
  public void commit() {
    boolean isIdle = appliedCount == 0;
    commitSteps(appliedCount);
    // After a quiet spell, the next steps are a burst. See journal/race-after-idle.md. A steady
    // load has single pauses, and would then get its maintenance in lumps.
    if (isIdle && wasIdle) {
      maintenance.expectBurst();
    }
    wasIdle = isIdle;
  }

  /** {@code stepCount} paces the maintenance, for which a part of a long order counts as one. */
  private void commitSteps(int stepCount) {
    long orderBytes = nursery.getEndOrder() - nursery.getFirstOrder();
    nursery.commit();
    removals.commit();
    controls.commit();
    passiveLimits.commit();
    linkPolicy.linkOrders(stepCount, orderBytes, matcher.getWorkUnits());
    maintenance.maintainIfDue(stepCount, !isPending());
    committedStep += appliedCount;
    appliedCount = 0;
  }

  /** Returns whether a batch is applied whose commit includes about 1 us of maintenance. */
  public boolean isMaintenanceDue() {
    return appliedCount > 0 && maintenance.isDue(appliedCount);
  }

  /** Reverts the steps since the last commit, and removes their events. */
  public void rollback() {
    if (appliedCount == 0) {
      return;
    }
    int eventCount = batchEvents.getCount();
    while (eventCount > 0 && batchEvents.getStep(eventCount - 1) > committedStep) {
      eventCount--;
    }
    batchEvents.setCount(eventCount);
    matcher.abort();
    controls.rollback();
    batch.rollBack();
    passiveLimits.rollBack();
    maintenance.maintainIfDue(appliedCount, true);
    appliedCount = 0;
  }

  /** Applies and commits every step, long orders included, and discards the events. */
  public void applyAll(StepBatch steps) {
    applyInBatches(steps, null);
  }

  /** Applies and commits every step, long orders included. It leaves no events behind. */
  public void applyAll(StepBatch steps, StepListener listener) {
    applyInBatches(
        steps,
        new BatchListener() {
          @Override
          public void onBatch(int firstIndex, int stepCount) {
            reportSteps(firstIndex, listener);
          }

          @Override
          public void onResume(int index) {
            listener.onResume(index);
          }
        });
  }

  /** As {@link #applyAll(StepBatch, StepListener)}, without a call for each step. */
  public void applyInBatches(StepBatch steps, @Nullable BatchListener listener) {
    batchEvents.setCount(0);
    if (appliedCount > 0) {
      commit();
    }
    int maxCount = BULK_BATCH_STEPS;
    for (int start = 0; start < steps.getCount(); ) {
      int count = Math.min(maxCount, steps.getCount() - start);
      records.copyFromWords(steps.getWords(), start, count);
      int stepCount = applyBatch(count, Integer.MAX_VALUE);
      if (listener != null) {
        batch.prefetchTargetNodes();
        listener.onBatch(start, stepCount);
      }
      start += stepCount;
      batchEvents.setCount(0);
      commit();
      while (isPending()) {
        resume();
        if (listener != null) {
          listener.onResume(start - 1);
        }
        batchEvents.setCount(0);
      }
      // The steps after a long order are prepared again, so frequent ones need short batches.
      maxCount = Math.min(BULK_BATCH_STEPS, 2 * stepCount + 8);
    }
  }

  public long getLastStep() {
    return committedStep + appliedCount;
  }

  /**
   * Loads an old order that takers will soon reach, if there is one. That costs a caller almost
   * nothing while it waits for cache misses of its own. It changes no result.
   */
  public void prefetchMakers() {
    maintenance.loadNextMakers();
  }

  /** Loads a few of the lines that the next requests probably need. It changes nothing. */
  public void warmCaches() {
    warmer.loadNextLines(nursery.getCommittedPosition());
    warmer.loadBestOrders(committedStep);
  }

  public int getRestingOrderCount() {
    return store.getOrderCount();
  }

  /** Returns the firm's last applied client order id, or 0. */
  public long getLastOrderId(int firm) {
    return controls.hasFirm(firm) ? FirmTable.getLastId(base, FirmTable.getRecord(firm)) : 0;
  }

  /**
   * Returns the greatest id of the firm's resting orders, or 0 if it has none. After long batches
   * it ignores up to 16,384 of the book's newest orders, so that it takes constant time.
   */
  public long getNewestOrderId(int firm) {
    long order = search.findLastOfFirm(Objects.checkIndex(firm, Limits.MAX_FIRMS));
    return order == Layout.NULL ? 0 : search.getId(order);
  }

  /** Returns the best price of {@code side}, or 0 if it has no order. */
  public int getBestPrice(int side) {
    return search.getPrice(linker.findBestOrder(side));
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
    linkAllOrders();
    return BookQueries.getDepth(search, side, afterPrice, maxLevelCount);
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
    linkAllOrders();
    long afterOrder = findOrder(Objects.checkIndex(firm, Limits.MAX_FIRMS), afterOrderId);
    return BookQueries.getOpenOrders(search, firm, afterOrderId, afterOrder, maxCount);
  }

  /** Returns a non-cryptographic hash of the last step, ids, controls and orders by priority. */
  public long computeStateHash() {
    linkAllOrders();
    return BookQueries.computeStateHash(base, search, controls, getLastStep())
        ^ controls.computeHash();
  }

  /** Writes the state, which must have no unfinished long order. It leaves the stream open. */
  public void writeSnapshot(OutputStream output) throws IOException {
    new SnapshotEncoder(base, search, writeSnapshotHeader(output), output, null).writeAllParts();
  }

  /**
   * Starts to write the present state, as {@link #writeSnapshot} does. The book may change while
   * the result writes the rest. A deep book is copied for that, which takes about 80 bytes for each
   * order of capacity until the result is closed, and a twentieth of the time of encoding it.
   */
  public SnapshotEncoder beginSnapshot(OutputStream output) throws IOException {
    int[] firms = writeSnapshotHeader(output);
    int capacity = settings.bookCapacity();
    if (getRestingOrderCount()
        <= Math.max(MAX_DIRECTLY_ENCODED_ORDERS, capacity / COPIED_ORDERS_PER_ENCODED_ORDER)) {
      var encoder = new SnapshotEncoder(base, search, firms, output, null);
      encoder.writeAllParts();
      return encoder;
    }
    var copy = new BookMemory(layout.sizeBytes);
    copy.copyRange(memory, 0, pages.getTouchedEnd());
    copy.copyRange(memory, layout.pagesEnd, layout.sizeBytes);
    long copyBase = copy.getBaseAddress();
    OrderSearch copySearch = new OrderSearch(copyBase);
    return new SnapshotEncoder(copyBase, copySearch, firms, output, copy);
  }

  /**
   * Replaces the state with that of the snapshot, and may read past its end. After a failure the
   * book is empty.
   */
  public void readSnapshot(InputStream input) throws IOException {
    reset();
    try {
      committedStep = snapshot.read(input);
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
    memory.clear(0, Layout.OPERATIONS);
    // Pages and nodes are written before they are read.
    memory.clear(Layout.NURSERY, layout.firstDynamicPage);
    memory.clear(layout.pagesEnd, layout.firstNode);
    BookMemory.putLong(base, Layout.NODE_ORIGIN, layout.nodeOrigin);
    FirmTable.initialize(base, settings.firmCount());
    OrderTable.initialize(base, settings.bookCapacity());
    pages.initialize();
    Orders.chooseMultipliers(base, hashSeed);
    BatchDecoder.initializeTable(base);
    store.initialize();
    nursery.initialize();
    removals.clearEntries();
    linker.initialize();
    maintenance.initialize();
    linkPolicy.initialize();
    controls.reset();
    matcher.abort();
    batchEvents.setCount(0);
    committedStep = 0;
    appliedCount = 0;
    passiveLimits.initialize();
    commit();
  }

  @Override
  public void close() {
    memory.close();
  }

  OrderSearch getSearch() {
    return search;
  }

  /** Returns the firm's live order with {@code id}, or NULL. */
  long findOrder(int firm, long id) {
    long order = batch.findRecord(firm, id);
    return search.getQuantity(order) == 0 ? Layout.NULL : order;
  }

  OrderLinker getLinker() {
    return linker;
  }

  Maintenance getMaintenance() {
    return maintenance;
  }

  boolean isAwaitingScan() {
    return matcher.isAwaitingScan();
  }

  int getOccupiedLeafCount() {
    return BookMemory.getInt(base, Layout.OCCUPIED_LEAF_COUNT);
  }

  int getPageCount() {
    return pages.getUsedCount();
  }

  /** Prepares a traversal of all orders or totals. */
  private void linkAllOrders() {
    linker.linkAllOrders();
    removals.subtractTombstones();
  }

  private int[] writeSnapshotHeader(OutputStream output) throws IOException {
    if (isPending()) {
      throw new IllegalStateException(
          "cannot write a snapshot while step " + getLastStep() + " is pending");
    }
    linkAllOrders();
    return snapshot.writeHeader(getLastStep(), output);
  }

  private void checkBatch(int stepCount) {
    if (isPending()) {
      throw new IllegalStateException(
          "cannot apply a step while step " + getLastStep() + " is pending");
    }
    if (appliedCount != 0) {
      throw new IllegalStateException(appliedCount + " steps are not committed or rolled back");
    }
    if (stepCount < 0 || stepCount > MAX_STEPS_PER_ROUND) {
      throw new IllegalStateException(
          "a round has " + stepCount + " steps, but the maximum is " + MAX_STEPS_PER_ROUND);
    }
  }

  /** Reports the applied steps, whose first has {@code firstIndex} in the listener's batch. */
  private void reportSteps(int firstIndex, StepListener listener) {
    int stepCount = appliedCount;
    int eventIndex = 0;
    isReportingSteps = true;
    try {
      // The count is wound back, so that the listener finds its step in getLastStep.
      for (int index = 0; index < stepCount; index++) {
        appliedCount = index + 1;
        eventIndex = copyStepEvents(eventIndex);
        resultRecord = records.getRecord(index);
        listener.onStep(
            firstIndex + index, StepRecords.getResultCode(resultRecord), getResultDetail());
      }
    } finally {
      appliedCount = stepCount;
      isReportingSteps = false;
    }
  }

  /** Copies the last step's events, which start at {@code firstIndex}, and returns their end. */
  private int copyStepEvents(int firstIndex) {
    int endIndex = firstIndex;
    while (endIndex < batchEvents.getCount() && batchEvents.getStep(endIndex) == getLastStep()) {
      endIndex++;
    }
    stepEvents.setCount(endIndex - firstIndex);
    if (endIndex != firstIndex) {
      System.arraycopy(
          batchEvents.getWords(),
          firstIndex * EventBatch.WORDS_PER_EVENT,
          stepEvents.getWords(),
          0,
          (endIndex - firstIndex) * EventBatch.WORDS_PER_EVENT);
    }
    return endIndex;
  }
}

package dev.novara.gateway.cache;

import dev.novara.client.feed.FeedException;
import dev.novara.client.feed.HistoryDivergedException;
import dev.novara.gateway.log.FeedOutageDetector;
import dev.novara.gateway.log.FeedStallDetector;
import dev.novara.gateway.log.FinalLog;
import dev.novara.gateway.log.FinalStepReader;
import dev.novara.gateway.session.SessionStore;
import dev.novara.gateway.store.Commit;
import dev.novara.gateway.store.CommitCodec;
import dev.novara.gateway.store.Store;
import dev.novara.protocol.EpochHistory;
import dev.novara.protocol.Incarnations;
import dev.novara.protocol.NovaraException;
import java.lang.System.Logger.Level;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Predicate;
import java.util.function.ToLongFunction;
import org.agrona.concurrent.NanoClock;
import org.jspecify.annotations.Nullable;

/** Applies the final log to the caches of one thread's lanes. */
public final class CacheFollower implements AutoCloseable {
  private static final System.Logger LOGGER = System.getLogger(CacheFollower.class.getName());
  private static final long WRITE_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(500);
  private static final long RETRY_INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(1);

  /** How long the caches count as current after the feed was. */
  private static final long MAX_AGE_NANOS = TimeUnit.SECONDS.toNanos(1);

  public interface Listener {
    /**
     * Returns the commit of {@code firm} that this thread has encoded as {@code records}, or null.
     */
    @Nullable Commit findOwnCommit(int firm, List<byte[]> records);

    /** The cache of {@code firm} has applied {@code commit}, and nothing after it. */
    void onCommit(int firm, Commit commit);

    /** Every {@link FirmCache} has become invalid. */
    void onCachesCleared();
  }

  private final List<LaneCache> lanes;
  private final @Nullable LaneCache[] lanesByIndex;
  private final FinalLog log;
  private final NanoClock clock;
  private final boolean acceptsDataLoss;
  private final Listener listener;
  private final CommitCodec codec = new CommitCodec();
  private final FeedStallDetector stallDetector = new FeedStallDetector();
  private final FeedOutageDetector outageDetector = new FeedOutageDetector();
  private final CompletableFuture<Void> firstCatchUp = new CompletableFuture<>();

  /** By firm, the commit counts at the end of a catch-up that has accepted data loss. */
  private final Map<Integer, Long> acceptedCommitCounts = new HashMap<>();

  private @Nullable FinalStepReader reader;
  private @Nullable CompletableFuture<FinalLog.Start> startQuery;
  private @Nullable String failure;
  private boolean hasLostSteps;
  private boolean isLogWithoutRecords;
  private long retryNanos;
  private long writeNanos;
  private long currentNanos;
  private long finalStep;
  private EpochHistory epochs = EpochHistory.EMPTY;

  /**
   * If it {@code acceptsDataLoss}, a lane whose next step is in no archive starts empty, until
   * {@link #getFirstCatchUp}.
   */
  public CacheFollower(
      List<LaneCache> lanes,
      int laneCount,
      FinalLog log,
      NanoClock clock,
      boolean acceptsDataLoss,
      Listener listener) {
    this.lanes = lanes;
    this.log = log;
    this.clock = clock;
    this.acceptsDataLoss = acceptsDataLoss;
    this.listener = listener;
    lanesByIndex = new LaneCache[laneCount];
    lanes.forEach(lane -> lanesByIndex[lane.getLane()] = lane);
    retryNanos = clock.nanoTime();
    writeNanos = retryNanos;
    currentNanos = retryNanos - MAX_AGE_NANOS;
  }

  /** The result is valid from the first time that {@link #isCurrent} holds. */
  public FirmCache getFirm(int firm) {
    return getLane(firm).getFirm(firm);
  }

  /** Returns the last step that the cache of {@code firm} is known to have, or -1. */
  public long getCompleteStep(int firm) {
    LaneCache lane = getLane(firm);
    return Math.min(lane.getCompleteStep(), lane.getVerifiedStep());
  }

  /** Returns the last epoch that the feed has named, or 0. */
  public int getLastEpoch() {
    return epochs.getLastEpoch();
  }

  /** Returns the id that the last restore has given the log. A step must be final. */
  public long getIncarnation() {
    return epochs.getIncarnation(epochs.getLastEpoch());
  }

  /** Returns whether the log was ever restored from a backup. A step must be final. */
  public boolean isLogRestored() {
    return Incarnations.getGeneration(epochs.getLastEpoch()) > 0;
  }

  /** Returns whether the caches have had all final steps within the last second. */
  public boolean isCurrent() {
    return reader != null && clock.nanoTime() - currentNanos < MAX_AGE_NANOS;
  }

  /** Returns whether the caches have every FIX session through {@code step}, or none exists. */
  public boolean hasSessionsThrough(int firm, long step) {
    return getCompleteStep(firm) >= step || isLogWithoutRecords;
  }

  /**
   * Discards an incomplete import of {@code firm} that has not advanced since the operator accepted
   * data loss. Call it only after a fence, when no import holds the firm.
   */
  public void discardAcceptedImport(int firm) {
    FirmCache cache = getFirm(firm);
    Long commitCount = acceptedCommitCounts.remove(firm);
    if (commitCount != null
        && commitCount == cache.getCommitCount()
        && new Store(cache).loadCounter("is_importing", 0).getValue() != 0) {
      LOGGER.log(Level.WARNING, "discarding the incomplete import of firm " + firm);
      cache.discardState();
    }
  }

  /** Completes when the caches have had all final steps for the first time. */
  public CompletableFuture<Void> getFirstCatchUp() {
    return firstCatchUp;
  }

  /**
   * Returns whether the feed has an outage. Call it ten times a second.
   *
   * @param isNeeded whether the thread has firms, and a sequencer serves them
   */
  public boolean checkOutage(boolean isNeeded) {
    return outageDetector.checkOutage(
        isNeeded && !log.isCurrent() && !log.isInLongStep(),
        getMinStep(LaneCache::getCompleteStep) + (reader == null ? 0 : reader.getRecordCount()),
        clock.nanoTime());
  }

  /** Returns the count of lanes that get no steps because of a failure. */
  public int getFailedLaneCount() {
    return failure == null ? 0 : lanes.size();
  }

  /** Returns the count of lanes whose Logons wait until the caches have caught up. */
  public int getBehindLaneCount() {
    return failure != null || isCurrent() || isLogWithoutRecords ? 0 : lanes.size();
  }

  /**
   * Waits for up to {@code waitNanos}, applies what has arrived, and returns a work count.
   *
   * @param hasSessions if false, lanes without any FIX state are not followed
   * @param isAwaiting whether a bind or a commit waits for the log
   */
  public int poll(long waitNanos, boolean hasSessions, boolean isAwaiting) {
    if (reader == null) {
      trySubscribe(hasSessions);
    }
    try {
      int workCount = log.poll(waitNanos);
      if (reader != null) {
        applyEntries(reader);
        checkFeed(reader, isAwaiting);
      }
      return workCount;
    } catch (HistoryDivergedException exception) {
      LOGGER.log(Level.WARNING, "rebuilding the FIX cache: " + exception.getMessage());
      clearLanes(_ -> true);
    } catch (FeedException exception) {
      handleFeedFailure(exception);
    }
    return 1;
  }

  @Override
  public void close() {
    lanes.forEach(LaneCache::writeChanges);
    log.close();
  }

  private void trySubscribe(boolean hasSessions) {
    boolean isDue = clock.nanoTime() - retryNanos >= 0 || (hasSessions && failure == null);
    List<LaneCache> emptyLanes = lanes.stream().filter(lane -> !lane.hasPosition()).toList();
    if (emptyLanes.isEmpty() ? !isDue : !tryStartLanes(emptyLanes, hasSessions, isDue)) {
      return;
    }
    reader =
        new FinalStepReader(lanes.stream().flatMapToInt(LaneCache::listFixFirms)) {
          @Override
          public void onFinality(long step, EpochHistory history) {
            if (step > getCompleteStep()) {
              outageDetector.recordBacklog();
            }
            finalStep = step;
            epochs = history;
            lanes.forEach(lane -> lane.verifyFinality(step, history));
          }
        };
    log.subscribe(getMinStep(LaneCache::getCompleteStep) + 1, reader);
  }

  private boolean tryStartLanes(List<LaneCache> emptyLanes, boolean hasSessions, boolean isDue) {
    if (startQuery == null && isDue) {
      long laneMask = emptyLanes.stream().mapToLong(lane -> 1L << lane.getLane()).sum();
      startQuery =
          hasLostSteps
              ? log.findFinalStep().thenApply(step -> new FinalLog.Start(step + 1, true))
              : log.findStart(laneMask);
      var unused = startQuery.whenComplete((_, _) -> log.wakeUp());
    }
    CompletableFuture<FinalLog.Start> query = startQuery;
    if (query == null || !query.isDone()) {
      return false;
    }
    startQuery = null;
    retryNanos = clock.nanoTime() + RETRY_INTERVAL_NANOS;
    setFailure(query.isCompletedExceptionally() ? query.exceptionNow().getMessage() : null);
    if (query.isCompletedExceptionally()) {
      return false;
    }
    isLogWithoutRecords =
        !hasSessions && !query.resultNow().mayHaveRecords() && emptyLanes.size() == lanes.size();
    if (isLogWithoutRecords) {
      endFirstCatchUp();
      return false;
    }
    hasLostSteps = false;
    emptyLanes.forEach(lane -> lane.startAt(query.resultNow().firstStep()));
    return true;
  }

  private void applyEntries(FinalStepReader source) {
    long lastStep = Math.min(source.getCompleteStep(), getMinStep(LaneCache::getVerifiedStep));
    for (var entry = source.pollEntry(lastStep);
        entry != null;
        entry = source.pollEntry(lastStep)) {
      LaneCache lane = lanesByIndex[entry.firm() % lanesByIndex.length];
      if (lane == null || entry.step() <= lane.getCompleteStep()) {
        continue;
      }
      FirmCache firm = lane.getFirm(entry.firm());
      if (firm.findFailure() != null) {
        continue;
      }
      if (entry.finalStep() != null) {
        firm.addStep(entry.finalStep());
        continue;
      }
      int number = entry.firm();
      Commit commit = applyRecord(firm, entry);
      if (commit != null) {
        listener.onCommit(number, commit);
      }
    }
    if (lastStep < 0 && log.isCurrent()) {
      lanes.forEach(LaneCache::verifyCurrentHistory);
    }
    lanes.forEach(lane -> lane.advanceTo(lastStep));
    if (lastStep == source.getCompleteStep() && log.isCurrent()) {
      currentNanos = clock.nanoTime();
      setFailure(null);
      endFirstCatchUp();
    }
  }

  private void endFirstCatchUp() {
    if (!firstCatchUp.isDone()) {
      if (acceptsDataLoss) {
        lanes.forEach(LaneCache::flushChanges);
        lanes.stream()
            .flatMapToInt(LaneCache::listFixFirms)
            .forEach(firm -> acceptedCommitCounts.put(firm, getFirm(firm).getCommitCount()));
      }
      firstCatchUp.complete(null);
    }
  }

  /** Returns the commit that it completes. A record that is invalid fails only its firm. */
  private @Nullable Commit applyRecord(FirmCache firm, FinalStepReader.Entry entry) {
    try {
      Commit commit =
          firm.addRecord(
              entry.step(), entry.record(), records -> decodeCommit(entry.firm(), records));
      if (commit != null && SessionStore.hasLogon(commit)) {
        firm.recordLogon(clock.nanoTime());
      }
      return commit;
    } catch (NovaraException exception) {
      String reason =
          "its record of step " + entry.step() + " cannot be read: " + exception.getMessage();
      LOGGER.log(Level.ERROR, "firm " + entry.firm() + " gets no FIX session, because " + reason);
      firm.setFailure(reason);
      return null;
    }
  }

  private Commit decodeCommit(int firm, List<byte[]> records) {
    Commit commit = listener.findOwnCommit(firm, records);
    return commit == null ? codec.decodeCommit(records) : commit;
  }

  private void checkFeed(FinalStepReader source, boolean isAwaiting) {
    long nowNanos = clock.nanoTime();
    if (stallDetector.isStalled(
        isAwaiting && !log.isInLongStep(),
        finalStep > source.getCompleteStep(),
        source.getCompleteStep() + source.getRecordCount(),
        log.getRoundTripNanos(),
        nowNanos)) {
      log.leaveReplica();
      LOGGER.log(Level.INFO, "the FIX feed changes its replica, which withholds a commit");
    }
    if (nowNanos - writeNanos >= WRITE_INTERVAL_NANOS) {
      writeNanos = nowNanos;
      lanes.forEach(LaneCache::tryStartWrite);
      if (failure == null) {
        setFailure(log.findFailure());
      }
    }
  }

  private void handleFeedFailure(FeedException exception) {
    boolean areStepsLost = !exception.isKeyRevoked() && !exception.isOutage();
    if (areStepsLost && acceptsDataLoss && !firstCatchUp.isDone()) {
      LOGGER.log(Level.WARNING, "discarding FIX sessions: " + exception.getMessage());
      long lastStep = getMinStep(LaneCache::getCompleteStep);
      clearLanes(lane -> lane.getCompleteStep() == lastStep);
      hasLostSteps = true;
      return;
    }
    String remedy =
        areStepsLost
            ? "; restore an archive, copy a newer cache of any gateway, or start once with --accept-data-loss"
            : "";
    setFailure(exception.getMessage() + remedy);
    endSubscription();
  }

  private void clearLanes(Predicate<LaneCache> filter) {
    listener.onCachesCleared();
    lanes.stream().filter(filter).forEach(LaneCache::clear);
    endSubscription();
  }

  private void endSubscription() {
    log.close();
    reader = null;
    retryNanos = clock.nanoTime() + RETRY_INTERVAL_NANOS;
    currentNanos = clock.nanoTime() - MAX_AGE_NANOS;
  }

  private void setFailure(@Nullable String newFailure) {
    if (newFailure != null && !newFailure.equals(failure)) {
      LOGGER.log(Level.WARNING, "FIX sessions wait for the log: " + newFailure);
    }
    failure = newFailure;
  }

  private long getMinStep(ToLongFunction<LaneCache> stepFunction) {
    long step = Long.MAX_VALUE;
    for (LaneCache lane : lanes) {
      step = Math.min(step, stepFunction.applyAsLong(lane));
    }
    return step;
  }

  private LaneCache getLane(int firm) {
    return Objects.requireNonNull(lanesByIndex[firm % lanesByIndex.length]);
  }
}

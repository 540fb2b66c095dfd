package dev.novara.replica.feed;

import dev.novara.book.OrderBook;
import dev.novara.consensus.messages.ApplierReport;
import dev.novara.platform.process.Counters;
import dev.novara.protocol.EpochHistory;
import dev.novara.protocol.VenueSettings;
import dev.novara.protocol.block.LogPosition;
import dev.novara.replica.storage.ReplicaDirectory;
import dev.novara.replica.storage.log.LogDamageException;
import java.lang.System.Logger.Level;
import org.agrona.concurrent.Agent;
import org.agrona.concurrent.NanoClock;
import org.agrona.concurrent.status.AtomicCounter;

/**
 * Applies the final blocks to the replica's book, one per duty cycle, and publishes their records.
 * Without a subscriber it defers the records, and writes none that it would evict on catching up.
 * It starts from the newest intact snapshot. Voting never waits for it, nor does it wait for a
 * subscriber, but the sequencer admits less while it lags.
 */
public final class Applier implements Agent, SnapshotSource, ApplierReport, AutoCloseable {
  public static final String APPLIED_STEP_COUNTER = "applied_step";
  public static final String SNAPSHOT_STEP_COUNTER = "snapshot_step";

  private static final System.Logger LOGGER = System.getLogger(Applier.class.getName());

  private enum State {
    /** The book must be loaded from a snapshot. */
    RESTORING,
    /** A block was unreadable. The voter replaces it from a peer. */
    AWAITING_REPAIR,
    FOLLOWING
  }

  private final FeedSettings settings;
  private final VenueSettings venue;
  private final NanoClock clock;
  private final ReplicaDirectory directory;
  private final FeedRecordRing ring;
  private final DeferredBlockQueue deferredBlocks;
  private final BookFollower follower;
  private final SnapshotTaker snapshots;
  private final QueryQueue queries;
  private final MarketCounters market;
  private final SpeedMeter speedMeter = new SpeedMeter();
  private final AtomicCounter appliedStep;
  private final AtomicCounter snapshotStep;
  private volatile State state = State.RESTORING;
  private volatile long appliedBlockIndex;
  private volatile int appliedEpoch;
  private volatile boolean hasSubscribers;
  private volatile boolean hasGateway;
  private long retryNanos;
  private boolean hasLoggedFailure;

  public Applier(
      FeedSettings settings,
      VenueSettings venue,
      int replicaIndex,
      ReplicaDirectory directory,
      NanoClock clock,
      Counters counters) {
    this.settings = settings;
    this.venue = venue;
    this.clock = clock;
    this.directory = directory;
    ring = new FeedRecordRing(settings.liveRingCapacity());
    deferredBlocks = new DeferredBlockQueue(ring);
    follower = new BookFollower(venue, directory, ring);
    snapshots =
        new SnapshotTaker(settings, replicaIndex, directory, this::createScratchFollower, clock);
    queries = new QueryQueue(clock);
    long storedStep = directory.getLog().getFlushedPosition().lastStep();
    market = new MarketCounters(counters, storedStep, clock.nanoTime());
    appliedStep = counters.getCounter(APPLIED_STEP_COUNTER);
    snapshotStep = counters.getCounter(SNAPSHOT_STEP_COUNTER);
    retryNanos = clock.nanoTime();
  }

  @Override
  public int doWork() {
    try {
      if (state != State.RESTORING && isAppliedBlockAbandoned()) {
        suspend(State.RESTORING, "a forced election has given up steps that the book has applied");
      }
      if (state != State.FOLLOWING) {
        return clock.nanoTime() - retryNanos >= 0 ? resumeFollowing() : 0;
      }
      int workCount = applyBlock();
      market.publishDepth(follower.getBook(), clock.nanoTime());
      workCount += queries.runQuery(follower.getBlockLastStep());
      workCount += snapshots.doWork(follower);
      snapshotStep.setRelease(snapshots.getNewestPosition().lastStep());
      return workCount;
    } catch (LogDamageException exception) {
      suspend(
          state == State.RESTORING ? State.RESTORING : State.AWAITING_REPAIR,
          String.valueOf(exception.getMessage()));
      return 1;
    }
  }

  @Override
  public String roleName() {
    return "applier";
  }

  /** Returns the book, which only the applier's thread may use. */
  public OrderBook getBook() {
    return follower.getBook();
  }

  /** Returns the last applied step. Any thread may call it. */
  @Override
  public long getAppliedStep() {
    return appliedStep.get();
  }

  @Override
  public long getStepsPerSecond() {
    return speedMeter.getStepsPerSecond();
  }

  @Override
  public boolean hasGateway() {
    return hasGateway;
  }

  /** Any thread may call it. */
  void setHasGateway(boolean hasGateway) {
    if (this.hasGateway != hasGateway) {
      this.hasGateway = hasGateway;
    }
  }

  /** Asks for a snapshot of at least the blocks that are final now. Any thread may call it. */
  public void requestSnapshot() {
    snapshots.requestSnapshot();
  }

  @Override
  public void requestImmediateSnapshot() {
    snapshots.requestImmediateSnapshot();
  }

  /**
   * As {@link #requestSnapshot}. While the final log ends with a cancel on disconnect, the snapshot
   * ends at {@code blockIndex} instead.
   */
  void requestSnapshotThrough(long blockIndex) {
    snapshots.requestSnapshotThrough(blockIndex);
  }

  /** Frees the book and the ring. The feed server and the snapshot writer must have stopped. */
  @Override
  public void close() {
    follower.close();
    deferredBlocks.close();
    ring.close();
    snapshots.close();
  }

  /** Makes the applier write the deferred records, and defer no more. Any thread may call it. */
  public void setHasSubscribers(boolean hasSubscribers) {
    if (this.hasSubscribers != hasSubscribers) {
      this.hasSubscribers = hasSubscribers;
    }
  }

  /** Makes the next request replace a damaged snapshot. It blocks; any other thread may call it. */
  void verifyNewestSnapshot() {
    snapshots.verifyNewestSnapshot();
  }

  /** Returns a follower with a book of its own, which must not record. Any thread may call it. */
  BookFollower createScratchFollower() {
    return new BookFollower(venue, directory, ring);
  }

  /** Returns the agent that encodes and writes the copies of the book. */
  Agent getSnapshotWriteAgent() {
    return snapshots.getWriteAgent();
  }

  boolean isFollowing() {
    return state == State.FOLLOWING && !isAppliedBlockAbandoned();
  }

  /**
   * Damage can cut the log before the book's position. The book stays valid unless a later epoch
   * then starts at or before that block. Any thread may call it.
   */
  private boolean isAppliedBlockAbandoned() {
    // In this order, the epoch is at least that of the block.
    long blockIndex = appliedBlockIndex;
    int epoch = appliedEpoch;
    EpochHistory history = directory.getLog().getEpochHistory();
    return history.getLastEpoch() > epoch && history.getEpochOfBlock(blockIndex) > epoch;
  }

  private void publishPosition() {
    appliedEpoch = follower.getEpoch();
    appliedBlockIndex = follower.getBlockIndex();
    appliedStep.setRelease(follower.getBlockLastStep());
  }

  FeedRecordRing getRing() {
    return ring;
  }

  QueryQueue getQueries() {
    return queries;
  }

  @Override
  public LogPosition getSnapshotPosition() {
    return snapshots.getNewestPosition();
  }

  private int applyBlock() {
    boolean isSubscribed = hasSubscribers;
    if (isSubscribed && !deferredBlocks.isEmpty()) {
      deferredBlocks.recordOldestBlock();
      return 1;
    }
    long startNanos = clock.nanoTime();
    if (follower.readBlock()) {
      boolean isSmall = follower.getBlock().getStepCount() < settings.minDeferredSteps();
      if (deferredBlocks.isEmpty() && (isSubscribed || isSmall)) {
        follower.recordBlock();
      } else if (isFarBehind()) {
        follower.applyBlock(null);
        restartRecords();
      } else if (follower.hasClose()) {
        // Its events can lap every lane's ring, whose clients then subscribe.
        while (!deferredBlocks.isEmpty()) {
          deferredBlocks.recordOldestBlock();
        }
        follower.recordBlock();
      } else {
        deferredBlocks.applyBlock(follower);
      }
      market.countTrades(follower);
      if (isSmall) {
        // A small block takes more memory than its records, so under light load the queue drains.
        deferredBlocks.recordOldestBlock();
        deferredBlocks.recordOldestBlock();
      }
      publishPosition();
      speedMeter.recordBlock(follower.getBlock().getStepCount(), clock.nanoTime() - startNanos);
      hasLoggedFailure = false;
      return 1;
    }
    if (follower.isBeforeFirstBlock()) {
      // The voter installed a peer's snapshot.
      state = State.RESTORING;
    }
    return 0;
  }

  /** Returns whether the stored steps after the current block would evict its records. */
  private boolean isFarBehind() {
    long storedStep = directory.getLog().getFlushedPosition().lastStep();
    return storedStep - follower.getBlockLastStep() > ring.getCapacity();
  }

  private void restartRecords() {
    deferredBlocks.clear();
    ring.restart(follower.getBlockLastStep() + 1);
  }

  private int resumeFollowing() {
    if (state == State.AWAITING_REPAIR) {
      state = follower.seekNextBlock() ? State.FOLLOWING : State.RESTORING;
    } else if (!snapshots.tryCancelSnapshot()) {
      return 0;
    } else if (follower.restoreBook(Long.MAX_VALUE)) {
      snapshots.onRestore(follower.getPosition());
      restartRecords();
      publishPosition();
      state = State.FOLLOWING;
    } else {
      directory.checkSnapshotCoverage();
      suspend(State.RESTORING, "the log was pruned and no intact snapshot reaches its first block");
    }
    return 1;
  }

  private void suspend(State nextState, String reason) {
    if (!hasLoggedFailure) {
      LOGGER.log(Level.WARNING, "the book and the feed are unavailable: " + reason);
      hasLoggedFailure = true;
    }
    state = nextState;
    retryNanos = clock.nanoTime() + settings.heartbeatIntervalNanos();
  }
}

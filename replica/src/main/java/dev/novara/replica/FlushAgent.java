package dev.novara.replica;

import dev.novara.consensus.BackOffTimer;
import dev.novara.consensus.ConsensusSettings;
import dev.novara.consensus.EventLog;
import dev.novara.platform.process.Counters;
import dev.novara.platform.process.StageTimer;
import dev.novara.replica.storage.ReplicaDirectory;
import dev.novara.replica.storage.disk.DiskFullException;
import dev.novara.replica.storage.log.BlockLog;
import dev.novara.replica.storage.log.LogDamageException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicReference;
import org.agrona.concurrent.Agent;
import org.agrona.concurrent.NanoClock;
import org.agrona.concurrent.status.AtomicCounter;
import org.jspecify.annotations.Nullable;

/**
 * Makes all of the voter's writes durable: it flushes whatever has been appended as one group, and
 * runs one task at a time. While the disk is full it repeats the write at intervals.
 */
final class FlushAgent implements Agent {
  /** A change of the stored state, other than an append. */
  interface Task {
    /** Does a bounded part, and returns true when the change is durable. */
    boolean runPart();
  }

  /** Storing the log's end costs a flush, which can delay the next vote. */
  private static final long LOG_END_INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(1);

  private final ConsensusSettings settings;
  private final ReplicaDirectory directory;
  private final BlockLog log;
  private final NanoClock clock;
  private final Runnable progressListener;
  private final EventLog eventLog;
  private final BackOffTimer diskFullTimer = new BackOffTimer(0);
  private final AtomicCounter flushCount;
  private final AtomicCounter flushNanos;
  private final AtomicCounter maxFlushNanos;
  private final AtomicCounter logBytes;

  /** The earliest send time of the open repair request, or null. */
  private final AtomicReference<@Nullable Long> repairRequestNanos = new AtomicReference<>();

  private final StageTimer queueTimer;
  private final StageTimer flushTimer;
  private final StageTimer voteTimer;

  /** When the oldest block that no flush has begun with was appended, or 0. */
  private volatile long queuedNanos;

  private volatile long flushEndNanos;
  private volatile @Nullable Task task;
  private volatile long appendedBlockIndex;
  private volatile boolean isDamageReported;
  private volatile boolean isDiscarding;
  private volatile boolean isDiskFull;
  private long votedFlushEndNanos;
  private long writeNanos;
  private long nextLogEndNanos;
  private boolean isTailSealed = true;

  FlushAgent(
      ConsensusSettings settings,
      ReplicaDirectory directory,
      NanoClock clock,
      Runnable progressListener,
      Counters counters,
      EventLog eventLog) {
    this.settings = settings;
    this.directory = directory;
    this.clock = clock;
    this.progressListener = progressListener;
    this.eventLog = eventLog;
    log = directory.getLog();
    nextLogEndNanos = clock.nanoTime() + LOG_END_INTERVAL_NANOS;
    flushCount = counters.getCounter("flushes_total");
    flushNanos = counters.getCounter("flush_nanos_total");
    maxFlushNanos = counters.getCounter("flush_max_nanos");
    logBytes = counters.getCounter("log_bytes");
    queueTimer = new StageTimer(counters, "flush_queue", settings.finalityBoundNanos());
    flushTimer = new StageTimer(counters, "flush", settings.finalityBoundNanos());
    voteTimer = new StageTimer(counters, "vote", settings.finalityBoundNanos());
  }

  void setAppendedBlockIndex(long blockIndex) {
    appendedBlockIndex = blockIndex;
  }

  /** Call it before {@link #setAppendedBlockIndex} announces new blocks. */
  void onBlocksQueued() {
    if (queuedNanos == 0) {
      queuedNanos = clock.nanoTime();
    }
  }

  /** Records the time since the last flush, if it is new. For the voter's thread. */
  void onVotesSent() {
    long endNanos = flushEndNanos;
    if (endNanos != votedFlushEndNanos) {
      votedFlushEndNanos = endNanos;
      voteTimer.recordDuration(clock.nanoTime() - endNanos);
    }
  }

  void submitTask(Task newTask) {
    task = newTask;
  }

  /** The request expires one repair timeout after {@code sendNanos}, wherever it was delayed. */
  void requestRepair(long sendNanos) {
    repairRequestNanos.set(sendNanos);
  }

  boolean hasTask() {
    return task != null;
  }

  boolean isDiskFull() {
    return isDiskFull;
  }

  /** Returns whether damaged blocks were discarded. No task runs until it is acknowledged. */
  boolean isDamageReported() {
    return isDamageReported;
  }

  /** Returns whether the log may have lost damaged blocks that are not acknowledged yet. */
  boolean isDiscarding() {
    return isDiscarding;
  }

  /** Drops the waiting task, which was decided on the log before the damage. */
  void acknowledgeDamage() {
    task = null;
    isDiscarding = false;
    isDamageReported = false;
  }

  @Override
  public int doWork() {
    long nowNanos = clock.nanoTime();
    if (isDamageReported
        || (isDiskFull && nowNanos - writeNanos < settings.electionTimeoutNanos())) {
      return 0;
    }
    try {
      int workCount = flushLog(nowNanos) + runTask();
      if (directory.hasUnrecordedSegment() || nowNanos - nextLogEndNanos >= 0) {
        recordLogEnd();
      }
      if (isDiskFull) {
        isDiskFull = false;
        diskFullTimer.isDue(false, nowNanos);
        eventLog.log("the disk has space again; voting resumes");
      }
      return workCount;
    } catch (DiskFullException exception) {
      isDiskFull = true;
      writeNanos = nowNanos;
      if (diskFullTimer.isDue(true, nowNanos)) {
        eventLog.log("not voting until space is freed: %s", exception.getMessage());
      }
      return 0;
    }
  }

  /** On a slow disk the interval grows, so that this takes at most a twentieth of the time. */
  private void recordLogEnd() {
    long startNanos = clock.nanoTime();
    directory.recordLogEnd();
    nextLogEndNanos =
        startNanos
            + Math.clamp(
                20 * (clock.nanoTime() - startNanos),
                LOG_END_INTERVAL_NANOS,
                60 * LOG_END_INTERVAL_NANOS);
  }

  private int flushLog(long nowNanos) {
    if (log.isRollRequested()) {
      log.rollIfRequested();
      isTailSealed = false;
      progressListener.run();
    }
    if (appendedBlockIndex <= log.getFlushedBlockIndex() && !isDiskFull) {
      if ((!isTailSealed || log.hasUnrecordedFinality())
          && nowNanos - writeNanos > 2 * settings.electionTimeoutNanos()) {
        log.sealTail();
        writeNanos = nowNanos;
        isTailSealed = true;
      }
      return 0;
    }
    if (queuedNanos != 0) {
      queueTimer.recordDuration(nowNanos - queuedNanos);
      queuedNanos = 0;
    }
    log.flush();
    writeNanos = clock.nanoTime();
    flushEndNanos = writeNanos;
    progressListener.run();
    flushTimer.recordDuration(writeNanos - nowNanos);
    isTailSealed = false;
    flushCount.incrementRelease();
    flushNanos.getAndAddRelease(writeNanos - nowNanos);
    maxFlushNanos.proposeMaxRelease(writeNanos - nowNanos);
    logBytes.setRelease(log.getWrittenBytes());
    return 1;
  }

  private int runTask() {
    Task current = task;
    if (current == null) {
      return discardDamagedBlocks();
    }
    try {
      if (current.runPart()) {
        task = null;
        progressListener.run();
      }
      return 1;
    } catch (LogDamageException exception) {
      // The task needs the damaged block, so this replica cannot vote until it is repaired.
      directory.abandonLastDamagedBlock();
      return discardDamagedBlocks();
    }
  }

  private int discardDamagedBlocks() {
    Long requestNanos = repairRequestNanos.get();
    if (requestNanos != null) {
      repairRequestNanos.set(null);
      if (clock.nanoTime() - requestNanos < settings.getRepairTimeoutNanos()) {
        directory.permitRepair();
      }
    }
    isDiscarding = true;
    if (!directory.discardDamagedBlocks()) {
      isDiscarding = false;
      return 0;
    }
    eventLog.log(
        "the log is damaged after block %d; this replica is empty until peers have repaired it",
        log.getFlushedBlockIndex());
    isDamageReported = true;
    progressListener.run();
    return 1;
  }

  @Override
  public void onClose() {
    try {
      log.sealTail();
      directory.recordLogEnd();
    } catch (DiskFullException exception) {
      eventLog.log("stopping with unflushed blocks: %s", exception.getMessage());
    }
  }

  @Override
  public String roleName() {
    return "flush";
  }
}

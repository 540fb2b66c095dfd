package dev.novara.gateway.cache;

import dev.novara.client.HistoryVerifier;
import dev.novara.client.ResumePoint;
import dev.novara.gateway.store.Key;
import dev.novara.protocol.EpochHistory;
import dev.novara.protocol.Limits;
import java.util.Objects;
import java.util.concurrent.Executor;
import java.util.stream.IntStream;
import org.agrona.collections.Int2ObjectHashMap;
import org.jspecify.annotations.Nullable;

/**
 * The FIX state of one lane's firms after a final step. It is a function of the log, and each write
 * includes that step, so any older copy is valid too.
 */
public final class LaneCache {
  /** It is no firm. */
  private static final int LANE_OWNER = 0xFFFF;

  private static final Key POSITION_KEY = new Key(0, 0L);

  /** From this many changes on, they are written as soon as the last write has ended. */
  private static final int WRITE_CHANGE_COUNT = 4096;

  /** With this many, the thread waits for the disk. They take about 30 MB. */
  private static final int MAX_CHANGE_COUNT = 100_000;

  private final int lane;
  private final int laneCount;
  private final CacheTable table;
  private final WriteBuffer buffer;
  private final Int2ObjectHashMap<FirmCache> firms = new Int2ObjectHashMap<>();
  private @Nullable HistoryVerifier history;
  private long completeStep;
  private long writtenStep;

  /** Whether the table has no position yet. */
  private boolean isPositionNew;

  /** {@code writer} runs the writes of {@code table}. */
  public LaneCache(int lane, int laneCount, CacheTable table, Executor writer) {
    this.lane = lane;
    this.laneCount = laneCount;
    this.table = table;
    buffer = new WriteBuffer(table, writer);
    byte[] position = buffer.findBytes(LANE_OWNER, POSITION_KEY);
    if (position != null) {
      setPosition(ResumePoint.decode(position));
    }
  }

  public int getLane() {
    return lane;
  }

  public boolean hasPosition() {
    return history != null;
  }

  /** Returns the last step whose records and results it has. */
  public long getCompleteStep() {
    return completeStep;
  }

  /** Returns the last step that is known to continue the cached history, or -1. */
  public long getVerifiedStep() {
    return history == null ? -1 : history.getVerifiedStep();
  }

  /** Starts an empty cache at {@code firstStep}. */
  public void startAt(long firstStep) {
    clear();
    setPosition(ResumePoint.ofStep(firstStep));
    isPositionNew = true;
  }

  public void clear() {
    if (history != null) {
      buffer.deleteValue(LANE_OWNER, POSITION_KEY);
      buffer.startWrite();
    }
    buffer.deleteAll();
    firms.clear();
    history = null;
    completeStep = 0;
  }

  /**
   * Takes the feed's finality.
   *
   * @throws HistoryDivergedException if the venue has lost a cached step
   */
  public void verifyFinality(long finalStep, EpochHistory epochs) {
    Objects.requireNonNull(history).verifyFinality(finalStep, epochs);
  }

  /** As {@link HistoryVerifier#verifyCurrentHistory}. */
  void verifyCurrentHistory() {
    Objects.requireNonNull(history).verifyCurrentHistory();
  }

  public FirmCache getFirm(int firm) {
    FirmCache cache = firms.get(firm);
    if (cache == null) {
      cache = new FirmCache(firm, buffer);
      firms.put(firm, cache);
    }
    return cache;
  }

  /** Returns the firms that have FIX state. */
  public IntStream listFixFirms() {
    return IntStream.iterate(lane, firm -> firm < Limits.MAX_FIRMS, firm -> firm + laneCount)
        .filter(firm -> getFirm(firm).getCommitCount() > 0);
  }

  /** Records that its firms have all records and results through {@code step}. */
  public void advanceTo(long step) {
    completeStep = Math.max(completeStep, step);
    if (buffer.getChangeCount() > MAX_CHANGE_COUNT) {
      startWrite();
    } else if (buffer.getChangeCount() > WRITE_CHANGE_COUNT) {
      tryStartWrite();
    }
  }

  /** Call it only between {@link #advanceTo} and the next change of a firm. */
  public void tryStartWrite() {
    if (!buffer.isWriting()) {
      startWrite();
    }
  }

  /** Writes all changes, and waits for that. */
  public void writeChanges() {
    startWrite();
    buffer.waitForWrite();
  }

  /** Writes all changes, and waits until they survive a power loss. */
  void flushChanges() {
    writeChanges();
    table.flushWrites();
  }

  private void startWrite() {
    // Until it is verified, a new position has no history by which a later start could check it.
    if (history != null
        && (completeStep != writtenStep || (isPositionNew && history.getVerifiedStep() >= 0))) {
      isPositionNew = false;
      writtenStep = completeStep;
      buffer.putValue(LANE_OWNER, POSITION_KEY, history.getResumePoint(completeStep + 1).encode());
      buffer.startWrite();
    }
  }

  private void setPosition(ResumePoint point) {
    completeStep = point.getStep() - 1;
    writtenStep = completeStep;
    history = new HistoryVerifier(point, completeStep);
  }
}

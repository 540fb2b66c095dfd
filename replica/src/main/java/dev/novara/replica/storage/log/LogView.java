package dev.novara.replica.storage.log;

import java.util.Objects;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/** What the log's writer shares with its readers. No access waits for I/O. */
public final class LogView {
  /** The first block of {@code segment} that a reader could not read. */
  record Damage(Segment segment, long blockIndex) {}

  private final AtomicReference<LogState> state;
  private final AtomicReference<@Nullable Damage> damage = new AtomicReference<>();
  private final AtomicLong highestDamagedIndex = new AtomicLong();
  private final AtomicLong finalBlockIndex = new AtomicLong();

  public LogView(LogState initialState) {
    state = new AtomicReference<>(initialState);
  }

  LogState getState() {
    return Objects.requireNonNull(state.get());
  }

  /** Returns the previous state. */
  LogState updateState(UnaryOperator<LogState> update) {
    return state.getAndUpdate(update);
  }

  public AtomicLong getFinalBlockIndex() {
    return finalBlockIndex;
  }

  @Nullable Damage getDamage() {
    return damage.get();
  }

  /** Returns the highest block that a reader failed to read since the last repair, or 0. */
  long getHighestDamagedIndex() {
    return highestDamagedIndex.get();
  }

  /**
   * Keeps the report of the lowest block. {@code requestedIndex} is the block that the reader could
   * not reach because of it. The report is ignored if that block has left the segment meanwhile.
   */
  synchronized void reportDamage(Damage found, long requestedIndex) {
    LogState current = getState();
    int segmentIndex = current.findSegmentOfBlock(requestedIndex);
    if (segmentIndex >= 0
        && current.segments().get(segmentIndex).sequence() == found.segment.sequence()) {
      highestDamagedIndex.accumulateAndGet(requestedIndex, Math::max);
      damage.updateAndGet(old -> old == null || found.blockIndex < old.blockIndex ? found : old);
    }
  }

  /** Keeps only the report of the lowest block, if that is at most {@code lastBlockIndex}. */
  synchronized void clearDamageAfter(long lastBlockIndex) {
    Damage lowest = damage.get();
    if (lowest != null && lowest.blockIndex <= lastBlockIndex) {
      highestDamagedIndex.set(lowest.blockIndex);
    } else {
      clearDamage();
    }
  }

  synchronized void clearDamage() {
    damage.set(null);
    highestDamagedIndex.set(0);
  }
}

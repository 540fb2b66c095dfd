package dev.novara.replica.storage.log;

import java.util.Objects;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/** What the log's writer shares with its readers. No access waits for I/O or for a reader. */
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
   * not reach because of it.
   */
  void reportDamage(Damage found, long requestedIndex) {
    highestDamagedIndex.accumulateAndGet(requestedIndex, Math::max);
    damage.updateAndGet(old -> old == null || found.blockIndex < old.blockIndex ? found : old);
  }

  void replaceDamage(Damage found) {
    damage.set(found);
  }

  void clearDamage() {
    damage.set(null);
    highestDamagedIndex.set(0);
  }
}

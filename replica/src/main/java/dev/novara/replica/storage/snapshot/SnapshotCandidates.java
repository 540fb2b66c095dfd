package dev.novara.replica.storage.snapshot;

import dev.novara.protocol.MalformedDataException;
import dev.novara.protocol.NovaraException;
import dev.novara.replica.storage.StoredFile;
import dev.novara.replica.storage.disk.DiskFailureException;
import dev.novara.replica.storage.log.LogPrefix;
import java.io.IOException;
import java.util.Comparator;
import java.util.List;
import java.util.TreeSet;
import java.util.function.BiPredicate;
import java.util.function.Function;
import java.util.function.LongConsumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Snapshot files in order of preference. A damaged or deleted one is skipped.
 *
 * @param clusterId null accepts the snapshots of any cluster
 * @param damageListener gets the last block of each file that a read finds damaged
 */
public record SnapshotCandidates(
    List<StoredFile> files, @Nullable Long clusterId, LongConsumer damageListener) {
  public static SnapshotCandidates sortNewestFirst(
      List<StoredFile> files, @Nullable Long clusterId) {
    return new SnapshotCandidates(
        files.stream()
            .filter(StoredFile::isSnapshot)
            .sorted(Comparator.comparingLong(StoredFile::number).reversed())
            .toList(),
        clusterId,
        _ -> {});
  }

  public SnapshotCandidates withDamageListener(LongConsumer listener) {
    return new SnapshotCandidates(files, clusterId, listener);
  }

  public SnapshotCandidates reverseOrder() {
    return new SnapshotCandidates(files.reversed(), clusterId, damageListener);
  }

  /**
   * Opens the first intact snapshot that {@code isUsable} accepts. It reads the whole file, unless
   * that {@code isTrusted}.
   */
  @Nullable SnapshotFile openFirst(Predicate<LogPrefix> isUsable, Predicate<LogPrefix> isTrusted) {
    return findFirstResult(isUsable, isTrusted, snapshot -> snapshot);
  }

  /**
   * Returns the last steps of the snapshots that {@code filter} accepts, in ascending order. It
   * reads only their headers, and omits those that it cannot read.
   */
  public List<Long> listSteps(BiPredicate<StoredFile, LogPrefix> filter) {
    var steps = new TreeSet<Long>();
    for (StoredFile file : files) {
      try {
        LogPrefix prefix = file.readSnapshotPrefix();
        if (prefix != null && filter.test(file, prefix)) {
          steps.add(prefix.position().lastStep());
        }
      } catch (DiskFailureException _) {
        // A running replica deletes snapshots. A load reports the failure of one that it needs.
      }
    }
    return List.copyOf(steps);
  }

  /** Returns the prefix of the snapshot that {@link #openFirst} opens. */
  public @Nullable LogPrefix findFirstPrefix(Predicate<LogPrefix> isUsable) {
    return loadFirst(isUsable, null);
  }

  /**
   * Passes the snapshot that {@link #openFirst} opens to {@code reader}. If the bytes that it read
   * do not match the checksum, it gets the next one, or the result is null.
   */
  public @Nullable LogPrefix loadFirst(
      Predicate<LogPrefix> isUsable, SnapshotStore.@Nullable ContentReader reader) {
    return findFirstResult(
        isUsable,
        _ -> false,
        snapshot -> {
          try (snapshot) {
            if (reader != null) {
              snapshot.loadContent(reader);
            }
            return snapshot.getPrefix();
          } catch (IOException exception) {
            throw new NovaraException("cannot load a snapshot: " + exception, exception);
          }
        });
  }

  /** {@code action} owns its argument. */
  private <T> @Nullable T findFirstResult(
      Predicate<LogPrefix> isUsable,
      Predicate<LogPrefix> isTrusted,
      Function<SnapshotFile, T> action) {
    for (StoredFile file : files) {
      try {
        SnapshotFile snapshot = openIfUsable(file, isUsable, isTrusted);
        if (snapshot != null) {
          return action.apply(snapshot);
        }
      } catch (MalformedDataException exception) {
        System.getLogger(SnapshotStore.class.getName())
            .log(
                System.Logger.Level.WARNING,
                () -> "ignoring " + file.getLocation() + ": " + exception.getMessage());
        damageListener.accept(file.number());
      } catch (DiskFailureException exception) {
        // Another thread may have deleted the snapshot after it wrote a newer one.
        if (file.exists()) {
          throw exception;
        }
      }
    }
    return null;
  }

  private @Nullable SnapshotFile openIfUsable(
      StoredFile file, Predicate<LogPrefix> isUsable, Predicate<LogPrefix> isTrusted) {
    SnapshotFile snapshot = file.openSnapshot(clusterId);
    boolean isReturned = false;
    try {
      if (isUsable.test(snapshot.getPrefix())) {
        if (!isTrusted.test(snapshot.getPrefix())) {
          snapshot.verifyChecksum();
        }
        isReturned = true;
      }
      return isReturned ? snapshot : null;
    } finally {
      if (!isReturned) {
        snapshot.close();
      }
    }
  }
}

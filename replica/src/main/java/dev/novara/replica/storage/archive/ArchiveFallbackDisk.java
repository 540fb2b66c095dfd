package dev.novara.replica.storage.archive;

import dev.novara.replica.storage.StoredFile;
import dev.novara.replica.storage.disk.Disk;
import dev.novara.replica.storage.disk.DiskFailureException;
import dev.novara.replica.storage.disk.FileNames;
import dev.novara.replica.storage.disk.ForwardingDisk;
import dev.novara.replica.storage.log.LogPrefix;
import dev.novara.replica.storage.log.SegmentChain;
import dev.novara.replica.storage.log.SegmentReader;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/**
 * A replica's directory for a reader of its current segments and snapshots, which a prune may move
 * meanwhile.
 */
public final class ArchiveFallbackDisk extends ForwardingDisk {
  private final Map<String, LogPrefix> snapshotsByName = new HashMap<>();
  private final SegmentChain chain;

  public ArchiveFallbackDisk(Disk directory) {
    super(directory);
    for (StoredFile file : StoredFile.listFiles(directory)) {
      LogPrefix prefix = file.isSnapshot() ? tryReadPrefix(file) : null;
      if (prefix != null) {
        snapshotsByName.put(file.name(), prefix);
      }
    }
    chain = SegmentChain.read(directory);
  }

  public SegmentChain getChain() {
    return chain;
  }

  /** The chain of a running replica reaches only these snapshots, which were listed before it. */
  public List<LogPrefix> getSnapshotPrefixes() {
    return List.copyOf(snapshotsByName.values());
  }

  /** Includes the snapshots that have moved to the archive. */
  @Override
  public List<String> listFiles() {
    var names = new TreeSet<>(super.listFiles());
    for (String name : snapshotsByName.keySet()) {
      if (!names.contains(name) && findArchivedCopy(name) != null) {
        names.add(name);
      }
    }
    return List.copyOf(names);
  }

  @Override
  public File open(String name, Mode mode) {
    try {
      return super.open(name, mode);
    } catch (DiskFailureException exception) {
      StoredFile copy = super.listFiles().contains(name) ? null : findArchivedCopy(name);
      if (copy == null) {
        throw exception;
      }
      return copy.disk().open(copy.name(), Mode.READ);
    }
  }

  /** The reader may not need an unreadable snapshot. A removed one makes the listing obsolete. */
  private static @Nullable LogPrefix tryReadPrefix(StoredFile snapshot) {
    try {
      return snapshot.readSnapshotPrefix();
    } catch (DiskFailureException exception) {
      if (snapshot.exists()) {
        return null;
      }
      throw exception;
    }
  }

  private @Nullable StoredFile findArchivedCopy(String name) {
    return StoredFile.listArchivedFiles(this).stream()
        .filter(file -> FileNames.formatName(file.number(), file.suffix()).equals(name))
        .filter(file -> file.isSegment() ? isSegmentCopy(file) : isSnapshotCopy(file, name))
        .findFirst()
        .orElse(null);
  }

  /** Other replicas' segments have the same sequence numbers, but other salts. */
  private boolean isSegmentCopy(StoredFile file) {
    SegmentReader.Head head = file.readSegmentHead();
    return head != null && chain.segments().contains(head.segment());
  }

  /** A history that a restore replaced has the same block indexes. */
  private boolean isSnapshotCopy(StoredFile file, String name) {
    LogPrefix prefix = snapshotsByName.get(name);
    return prefix != null && prefix.equals(file.readSnapshotPrefix());
  }
}

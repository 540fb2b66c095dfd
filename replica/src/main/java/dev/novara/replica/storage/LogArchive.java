package dev.novara.replica.storage;

import dev.novara.protocol.EpochHistory;
import dev.novara.protocol.MalformedDataException;
import dev.novara.protocol.block.BlockHeader;
import dev.novara.protocol.block.LogPosition;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import org.agrona.CloseHelper;
import org.jspecify.annotations.Nullable;

/**
 * The pruned part of a running replica's log. The operator may move or delete its files, and it can
 * hold files of a history that a restore replaced. So what is read is checked against the log's
 * epoch history, and a defect never counts as damage of the replica. Any thread may call it.
 */
public final class LogArchive {
  private final Disk disk;
  private final BlockLog log;
  private final SnapshotStore snapshots;
  private final AtomicInteger startedMoveCount = new AtomicInteger();
  private final AtomicInteger endedMoveCount = new AtomicInteger();

  LogArchive(Disk disk, BlockLog log, SnapshotStore snapshots) {
    this.disk = disk;
    this.log = log;
    this.snapshots = snapshots;
  }

  /** As {@link SnapshotStore#loadNewestAtOrBefore}, among the archived snapshots too. */
  public @Nullable LogPrefix loadNewestAtOrBefore(long step, SnapshotStore.ContentReader reader) {
    Disk archive = disk.openArchive();
    var store =
        new SnapshotStore(
            archive == null ? disk : new ArchiveDisk(disk, archive, List.of(), 0),
            snapshots.getClusterId(),
            StorageSettings.DEFAULT);
    LogPrefix prefix = store.loadNewestAtOrBefore(step, reader);
    while (prefix != null && !isPrefixOfLog(prefix)) {
      prefix = store.loadNewestAtOrBefore(prefix.position().lastStep() - 1, reader);
    }
    return prefix;
  }

  public Reader newReader() {
    return new Reader();
  }

  /**
   * Archives the files up to the segment boundary {@code blockIndex}; returns the segment count.
   */
  int moveFiles(long blockIndex) {
    startedMoveCount.incrementAndGet();
    try {
      snapshots.archiveSnapshots(log.getFirstBlockIndex() - 1, blockIndex);
      return log.archiveSegments(blockIndex);
    } finally {
      endedMoveCount.incrementAndGet();
    }
  }

  private boolean isPrefixOfLog(LogPrefix prefix) {
    long blockIndex = prefix.position().blockIndex();
    return log.getEpochHistory()
            .findLastCommonBlock(log.getFinalBlockIndex(), prefix.history(), blockIndex)
        == blockIndex;
  }

  private boolean isBlockOfLog(BlockHeader block) {
    EpochHistory history = log.getEpochHistory();
    return history.getEpochOfBlock(block.getBlockIndex()) == block.getEpoch()
        && (!block.isEpochStart()
            || history
                .getPrefix(block.getBlockIndex())
                .entries()
                .getLast()
                .equals(block.getEpochEntry()));
  }

  /**
   * Reads archived blocks. It opens only the segments from the first block that it is asked for.
   */
  public final class Reader implements AutoCloseable {
    private @Nullable LogReader reader;

    /**
     * Returns a block before the log's first, or null while a prune may be moving it.
     *
     * @throws MalformedDataException if the archive has no intact copy
     */
    public @Nullable BlockHeader readBlock(long blockIndex) {
      int moveCount = endedMoveCount.get();
      BlockHeader block = reader == null ? null : readStoredBlock(reader, blockIndex);
      if (block == null) {
        close();
        reader = openSegments(blockIndex);
        block = reader == null ? null : readStoredBlock(reader, blockIndex);
      }
      if (block == null && startedMoveCount.get() == moveCount) {
        throw new MalformedDataException(
            "the archive of %s has no intact block %d".formatted(disk.getLocation(), blockIndex));
      }
      return block;
    }

    /** Closes the files. A later read opens them again. */
    @Override
    public void close() {
      CloseHelper.close(reader);
      reader = null;
    }

    private @Nullable BlockHeader readStoredBlock(LogReader source, long blockIndex) {
      try {
        BlockHeader block = source.seekBlock(blockIndex) ? source.readFlushedBlock() : null;
        return block != null && isBlockOfLog(block) ? block : null;
      } catch (LogDamageException _) {
        return null;
      }
    }

    private @Nullable LogReader openSegments(long blockIndex) {
      Disk archive = disk.openArchive();
      List<Segment> segments = log.getSegments();
      if (archive == null || segments.isEmpty()) {
        return null;
      }
      var files = new ArchiveDisk(disk, archive, segments, blockIndex);
      LogPosition end = segments.getFirst().base();
      return new LogReader(
          files, new LogView(new LogState(files.getSegments(), end, Long.MAX_VALUE)), null);
    }
  }
}

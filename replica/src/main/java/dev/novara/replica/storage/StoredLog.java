package dev.novara.replica.storage;

import dev.novara.protocol.MalformedDataException;
import dev.novara.protocol.NovaraException;
import dev.novara.protocol.VenueSettings;
import dev.novara.protocol.block.BlockDecoder;
import dev.novara.protocol.block.BlockHeader;
import dev.novara.protocol.block.LogPosition;
import dev.novara.replica.storage.RecoveryReport.Outcome;
import java.util.OptionalLong;

/** A read-only view of a directory's log that tolerates damage. It takes no lock. */
public final class StoredLog {
  /** Receives the readable blocks and the defects between them, in order. */
  public interface Visitor {
    /** Returns false to stop. Throwing {@link MalformedDataException} reports a defect. */
    boolean onBlock(BlockHeader block);

    void onDefect(String description);
  }

  private final Disk disk;
  private final SegmentChain chain;

  public StoredLog(Disk disk) {
    this.disk = disk;
    chain = SegmentChain.read(disk);
  }

  /** Visits the blocks after {@code blockIndex}, or all blocks if the next one was archived. */
  public void visitBlocks(long blockIndex, Visitor visitor) {
    if (chain.report().outcome() == Outcome.DAMAGED) {
      visitor.onDefect(chain.report().description());
    }
    try (LogReader reader = newReader()) {
      reader.seekBlock(Math.max(blockIndex, getBase().blockIndex()) + 1);
      for (boolean hasMore = true; hasMore; ) {
        try {
          BlockHeader block = reader.readFlushedBlock();
          hasMore = block != null && visitor.onBlock(block);
        } catch (LogDamageException exception) {
          visitor.onDefect(String.valueOf(exception.getMessage()));
          reader.skipDamage();
        } catch (MalformedDataException exception) {
          visitor.onDefect(
              "block "
                  + (reader.getNextBlockIndex() - 1)
                  + " is invalid: "
                  + exception.getMessage());
        }
      }
    }
  }

  /** Returns the end of the blocks before the first stored one. */
  public LogPosition getBase() {
    return chain.segments().isEmpty() ? LogPosition.START : chain.segments().getFirst().base();
  }

  /** Returns the last step of the last readable block. */
  public long findLastStep() {
    if (chain.segments().isEmpty()) {
      return 0;
    }
    Segment segment = chain.segments().getLast();
    try (var reader = new SegmentReader(disk, null)) {
      reader.openSegment(segment);
      GroupHeader group = reader.seekGroup(_ -> true);
      long lastStep = group == null ? segment.base().lastStep() : group.firstStep() - 1;
      for (BlockHeader block = reader.readBlock(); block != null; block = reader.readBlock()) {
        lastStep = block.getLastStep();
      }
      return lastStep;
    }
  }

  /** Returns false for a log of format version 1, which does not store what is final. */
  public boolean recordsFinality() {
    return !chain.segments().isEmpty() && !isVersion1(chain.segments().getLast());
  }

  /** Returns the last step that the replica had stored as final. */
  public long findFinalStep() {
    return findLastStepOfBlock(findFinalBlockIndex());
  }

  long findLastStepOfBlock(long blockIndex) {
    if (blockIndex <= getBase().blockIndex()) {
      return getBase().lastStep();
    }
    try (LogReader reader = newReader()) {
      reader.seekBlock(blockIndex);
      BlockHeader block = reader.readFlushedBlock();
      return block == null ? findLastStep() : block.getLastStep();
    }
  }

  /** Returns the settings in the metadata, or else those of the first block. */
  public VenueSettings readVenueSettings() {
    ReplicaMetadata.StoredCopies stored = ReplicaMetadata.readCopies(disk);
    if (stored != null) {
      return stored.newest().identity().venue();
    }
    try (LogReader reader = newReader()) {
      BlockHeader block = reader.readFlushedBlock();
      if (block == null || !block.isEpochStart()) {
        throw new NovaraException(disk.getLocation() + " has no valid metadata");
      }
      return BlockDecoder.decodeVenueSettings(block);
    }
  }

  /** Returns the snapshots, for reading only. */
  public SnapshotStore openSnapshots() {
    ReplicaMetadata.StoredCopies stored = ReplicaMetadata.readCopies(disk);
    return new SnapshotStore(
        disk,
        stored == null ? null : stored.newest().identity().clusterId(),
        StorageSettings.DEFAULT);
  }

  /** Returns the first step whose result a snapshot and the stored blocks give, if there is one. */
  public OptionalLong findFirstReplayableStep() {
    if (getBase().blockIndex() == 0) {
      return OptionalLong.of(1);
    }
    try (SnapshotFile snapshot = openSnapshots().openOldestFrom(getBase().blockIndex())) {
      return snapshot == null
          ? OptionalLong.empty()
          : OptionalLong.of(snapshot.getPrefix().position().lastStep() + 1);
    }
  }

  // A segment's record counts only up to its successor's base: later blocks were truncated.
  long findFinalBlockIndex() {
    long blockIndex = 0;
    long limit = Long.MAX_VALUE;
    try (var reader = new SegmentReader(disk, null)) {
      for (Segment segment : chain.segments().reversed()) {
        if (blockIndex >= limit) {
          break;
        }
        reader.openSegment(segment);
        GroupHeader group = reader.seekGroup(_ -> true);
        blockIndex =
            Math.max(blockIndex, group == null ? 0 : Math.min(limit, group.getFinalBlockIndex()));
        limit = segment.base().blockIndex();
      }
    }
    return blockIndex;
  }

  private boolean isVersion1(Segment segment) {
    try (Disk.File file = disk.open(segment.getFileName(), Disk.Mode.READ);
        var buffer = new PageBuffer(disk, Disk.PAGE_BYTES)) {
      buffer.read(file, 0, Disk.PAGE_BYTES);
      return RecordFrame.getVersion(buffer.getBytes(), 0) == RecordFrame.OLDEST_VERSION;
    }
  }

  SegmentChain getChain() {
    return chain;
  }

  LogReader newReader() {
    var view = new LogView(new LogState(chain.segments(), LogState.UNKNOWN_END, Long.MAX_VALUE));
    view.getFinalBlockIndex().set(Long.MAX_VALUE);
    return new LogReader(disk, view, null);
  }
}

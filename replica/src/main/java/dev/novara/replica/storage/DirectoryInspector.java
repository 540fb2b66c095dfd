package dev.novara.replica.storage;

import dev.novara.protocol.EpochHistory;
import dev.novara.protocol.MalformedDataException;
import dev.novara.protocol.StepBatch;
import dev.novara.protocol.block.BlockDecoder;
import dev.novara.protocol.block.BlockHeader;
import dev.novara.protocol.block.BlockValidator;
import dev.novara.protocol.block.ChainCursor;
import dev.novara.replica.storage.RecoveryReport.Outcome;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Builds one {@link DirectoryInspection}. */
final class DirectoryInspector implements StoredLog.Visitor {
  private final Disk disk;
  private final BlockValidator validator = new BlockValidator();
  private final BlockDecoder decoder = new BlockDecoder();
  private final StepBatch steps = new StepBatch(BlockHeader.MAX_STEPS);
  private final ChainCursor cursor = new ChainCursor();
  private final List<EpochHistory.Entry> epochs = new ArrayList<>();
  private final List<String> defects = new ArrayList<>();
  private final List<String> notes = new ArrayList<>();
  private long blockCount;
  private long stepCount;
  private long blockBytes;

  DirectoryInspector(Disk disk) {
    this.disk = disk;
  }

  DirectoryInspection inspect() {
    ReplicaMetadata.StoredCopies stored = ReplicaMetadata.readCopies(disk);
    var storedLog = new StoredLog(disk);
    List<Segment> segments = storedLog.getChain().segments();
    inspectEnds(storedLog.getChain());
    long baseBlockIndex = cursor.getBlockIndex();
    storedLog.visitBlocks(0, this);
    List<DirectoryInspection.Snapshot> snapshots =
        inspectSnapshots(stored == null ? null : stored.newest().identity().clusterId());
    if (baseBlockIndex > 0
        && snapshots.stream().noneMatch(snapshot -> snapshot.blockIndex() >= baseBlockIndex)) {
      defects.add(
          "the log starts after block "
              + baseBlockIndex
              + ", and no intact snapshot covers that block");
    }
    if (stored != null && stored.newest().hasLog() && segments.isEmpty()) {
      defects.add("there is no valid log segment");
    }
    var log =
        new DirectoryInspection.Log(
            baseBlockIndex + 1,
            cursor.getBlockIndex(),
            cursor.getLastStep(),
            cursor.getPosition().hash().toString(),
            blockCount,
            stepCount,
            blockBytes);
    return new DirectoryInspection(
        inspectMetadata(stored),
        log,
        epochs,
        segments.stream().map(this::describeSegment).toList(),
        snapshots,
        defects,
        notes);
  }

  @Override
  public boolean onBlock(BlockHeader block) {
    // The reader has already reported a gap in the block indexes.
    boolean isLinked =
        cursor.isFollowedBy(block) || block.getBlockIndex() != cursor.getBlockIndex() + 1;
    cursor.advanceTo(block);
    if (!isLinked || !validator.isHashValid(block)) {
      throw new MalformedDataException(
          isLinked ? "its hash does not match" : "it does not follow the previous block");
    }
    decoder.decodeTimedSteps(block, steps);
    if (block.isEpochStart()) {
      epochs.add(block.getEpochEntry());
    }
    blockCount++;
    stepCount += block.getStepCount();
    blockBytes += block.getLength();
    return true;
  }

  @Override
  public void onDefect(String description) {
    defects.add(description);
  }

  private DirectoryInspection.@Nullable Metadata inspectMetadata(
      ReplicaMetadata.@Nullable StoredCopies stored) {
    if (stored == null) {
      defects.addFirst("the metadata is missing or has no valid copy");
      return null;
    }
    if (!stored.isRedundant()) {
      notes.add("the metadata has one valid copy; the next start restores the second");
    }
    MetadataRecord newest = stored.newest();
    ReplicaIdentity identity = newest.identity();
    return new DirectoryInspection.Metadata(
        HexFormat.of().toHexDigits(identity.clusterId()),
        identity.replicaIndex(),
        identity.venue(),
        newest.promisedEpoch(),
        newest.isEmpty());
  }

  /** Reads where the log starts, and whether it ends in a torn write. */
  private void inspectEnds(SegmentChain chain) {
    RecoveryReport report = chain.report();
    if (!chain.segments().isEmpty()) {
      try (var reader = new SegmentReader(disk, null)) {
        SegmentReader.Head first = reader.readHead(chain.segments().getFirst().sequence());
        SegmentReader.Head last = reader.readHead(chain.segments().getLast().sequence());
        if (first != null && last != null) {
          cursor.setPosition(first.prefix().position());
          epochs.addAll(first.prefix().history().entries());
          RecoveryReport tail = SegmentScan.scanLastSegment(reader, last).report();
          report = report.combine(tail.outcome(), tail.description());
        }
      }
    }
    if (report.outcome() == Outcome.TORN_TAIL) {
      notes.add(report.description() + "; the next start discards it");
    }
  }

  private List<DirectoryInspection.Snapshot> inspectSnapshots(@Nullable Long clusterId) {
    var snapshots = new ArrayList<DirectoryInspection.Snapshot>();
    for (long blockIndex : FileNames.listNumbers(disk, FileNames.SNAPSHOT_SUFFIX)) {
      String name = SnapshotStore.formatName(blockIndex);
      try (var snapshot =
          new SnapshotFile(disk, disk.open(name, Disk.Mode.READ), clusterId, blockIndex)) {
        snapshot.verifyChecksum();
        snapshots.add(
            new DirectoryInspection.Snapshot(
                name,
                blockIndex,
                snapshot.getPrefix().position().lastStep(),
                snapshot.getSizeBytes()));
      } catch (MalformedDataException exception) {
        defects.add(name + ": " + exception.getMessage());
      } catch (DiskFailureException exception) {
        // A running replica deletes old snapshots.
        if (disk.listFiles().contains(name)) {
          defects.add(String.valueOf(exception.getMessage()));
        }
      }
    }
    return snapshots;
  }

  private DirectoryInspection.SegmentFile describeSegment(Segment segment) {
    try (Disk.File file = disk.open(segment.getFileName(), Disk.Mode.READ)) {
      return new DirectoryInspection.SegmentFile(
          segment.getFileName(),
          segment.base().blockIndex() + 1,
          segment.base().lastStep() + 1,
          file.getSize());
    }
  }
}

package dev.novara.replica.storage;

import dev.novara.protocol.EpochHistory;
import dev.novara.protocol.MalformedDataException;
import dev.novara.protocol.StepBatch;
import dev.novara.protocol.block.BlockDecoder;
import dev.novara.protocol.block.BlockHeader;
import dev.novara.protocol.block.BlockValidator;
import dev.novara.protocol.block.ChainCursor;
import dev.novara.replica.storage.RecoveryReport.Outcome;
import dev.novara.replica.storage.archive.ArchivedRange;
import dev.novara.replica.storage.archive.BackupVerifier;
import dev.novara.replica.storage.archive.ReplicaBackup;
import dev.novara.replica.storage.disk.Disk;
import dev.novara.replica.storage.disk.DiskFailureException;
import dev.novara.replica.storage.disk.FileNames;
import dev.novara.replica.storage.disk.FileSystemDisk;
import dev.novara.replica.storage.log.Segment;
import dev.novara.replica.storage.log.SegmentChain;
import dev.novara.replica.storage.log.SegmentReader;
import dev.novara.replica.storage.log.SegmentScan;
import dev.novara.replica.storage.snapshot.SnapshotCandidates;
import dev.novara.replica.storage.snapshot.SnapshotFile;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Builds one {@link DirectoryInspection}. */
public final class DirectoryInspector implements StoredLog.Visitor {
  public static final String INTERRUPTION_DEFECT = "a backup or restore into it was interrupted";

  private final Disk disk;
  private final BlockValidator validator = new BlockValidator();
  private final BlockDecoder decoder = new BlockDecoder();
  private final StepBatch steps = new StepBatch(BlockHeader.MAX_STEPS);
  private final ChainCursor cursor = new ChainCursor();
  private final List<EpochHistory.Entry> epochs = new ArrayList<>();
  private final List<String> defects = new ArrayList<>();
  private final List<String> notes = new ArrayList<>();
  private long firstBlockIndex;
  private long blockCount;
  private long stepCount;
  private long blockBytes;

  private DirectoryInspector(Disk disk) {
    this.disk = disk;
  }

  /** Verifies what a backup or a restore copies. */
  public static DirectoryInspection inspectLog(Disk disk) {
    return new DirectoryInspector(disk).inspectDirectory();
  }

  static DirectoryInspection inspectWithArchive(Disk disk, boolean isArchiveCopy) {
    var archive = new DirectoryInspector(disk);
    boolean hasMetadata = ReplicaMetadata.readCopies(disk) != null;
    if (!hasMetadata && (isArchiveCopy || isArchive(disk))) {
      return archive.inspectArchiveCopy();
    }
    var directory = new DirectoryInspector(disk);
    if (ReplicaBackup.isInterrupted(disk)) {
      directory.defects.add(INTERRUPTION_DEFECT);
    }
    DirectoryInspection inspection = directory.inspectDirectory();
    if (hasMetadata && disk.openArchive() != null) {
      archive.inspectArchive(StoredLog.openWithArchive(disk), false);
      inspection.defects().addAll(archive.defects);
      inspection.notes().addAll(archive.notes);
    }
    if (hasMetadata) {
      inspection.defects().addAll(listRangeDefects(disk));
    }
    return inspection;
  }

  private static List<String> listRangeDefects(Disk directory) {
    Disk archive = directory.openArchive();
    if (archive == null) {
      return List.of();
    }
    // A prune adds its range after its files.
    List<ArchivedRange> ranges = ArchivedRange.listRanges(archive);
    return ArchivedRange.listDefects(ranges, StoredFile.listFiles(archive));
  }

  private static boolean isArchive(Disk disk) {
    return disk.getLocation().endsWith("/" + FileSystemDisk.ARCHIVE_NAME)
        || StoredFile.listFiles(disk).stream().anyMatch(file -> file.digest() != null);
  }

  private DirectoryInspection inspectDirectory() {
    ReplicaMetadata.StoredCopies stored = ReplicaMetadata.readCopies(disk);
    // The log of a running replica reaches only the snapshots that were listed before it.
    List<Long> earlierSnapshots = FileNames.listNumbers(disk, FileNames.SNAPSHOT_SUFFIX);
    var storedLog = new StoredLog(disk);
    List<Segment> segments = storedLog.getChain().segments();
    inspectEnds(storedLog.getChain());
    long baseBlockIndex = cursor.getBlockIndex();
    storedLog.visitBlocks(0, this);
    String endDefect = BackupVerifier.findDefect(disk, segments, cursor.getBlockIndex());
    if (endDefect != null) {
      defects.add(endDefect);
    }
    List<DirectoryInspection.Snapshot> snapshots =
        inspectSnapshots(
            storedLog.openSnapshots().listCandidates().reverseOrder(), StoredFile::name);
    if (baseBlockIndex > 0
        && snapshots.stream().noneMatch(snapshot -> snapshot.blockIndex() >= baseBlockIndex)) {
      defects.add(
          "the log starts after block "
              + baseBlockIndex
              + ", and no intact snapshot covers that block");
    }
    if (stored != null
        && earlierSnapshots.stream().anyMatch(index -> index > cursor.getBlockIndex())) {
      String finding =
          "its log ends at block " + cursor.getBlockIndex() + ", before its newest snapshot";
      if (stored.newest().isEmpty()) {
        notes.add(finding + "; its peers supply the rest, and a restore starts at that snapshot");
      } else {
        defects.add(finding);
      }
    }
    return new DirectoryInspection(
        inspectMetadata(stored),
        describeLog(baseBlockIndex + 1),
        epochs,
        segments.stream().map(this::describeSegment).toList(),
        snapshots,
        defects,
        notes);
  }

  private DirectoryInspection inspectArchiveCopy() {
    StoredLog storedLog = StoredLog.openWithArchive(disk);
    List<DirectoryInspection.Snapshot> snapshots = inspectArchive(storedLog, true);
    storedLog.visitBlocks(0, this);
    defects.addAll(storedLog.listRangeDefects(0));
    String lossDefect = storedLog.findLossDefect();
    if (lossDefect != null && !defects.contains(lossDefect)) {
      defects.add(lossDefect);
    }
    notes.addFirst("the directory is an archive, and has no metadata");
    return new DirectoryInspection(
        null, describeLog(firstBlockIndex), epochs, List.of(), snapshots, defects, notes);
  }

  /** A damaged segment that the replica had discarded is no defect if others hold its blocks. */
  private List<DirectoryInspection.Snapshot> inspectArchive(StoredLog storedLog, boolean isCopy) {
    storedLog.visitArchivedBlocks(0, this, lastStep -> reportGap(lastStep, isCopy));
    List<StoredFile> files = storedLog.listArchivedFiles();
    for (StoredFile file : files) {
      if (file.isSegment() && file.hasWrongDigest()) {
        defects.add(file.describeWrongDigest());
      }
    }
    return inspectSnapshots(
        SnapshotCandidates.sortNewestFirst(files, null).reverseOrder(), StoredFile::getLocation);
  }

  /** The oldest files may be deleted, and a replica can skip steps by a peer's snapshot. */
  private void reportGap(long lastStep, boolean isCopy) {
    String finding =
        "steps %d to %d are not in the archive".formatted(cursor.getLastStep() + 1, lastStep);
    if (isCopy && stepCount > 0) {
      defects.add(
          finding
              + "; add their files from the archive of a replica that has them, after a prune if none has");
    } else {
      notes.add(finding);
    }
  }

  private DirectoryInspection.Log describeLog(long firstIndex) {
    return new DirectoryInspection.Log(
        firstIndex,
        cursor.getBlockIndex(),
        cursor.getLastStep(),
        cursor.getPosition().hash().toString(),
        blockCount,
        stepCount,
        blockBytes);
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
    if (blockCount++ == 0) {
      firstBlockIndex = block.getBlockIndex();
    }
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
      defects.addFirst(
          "the metadata is missing or has no valid copy; for a copy of an archive, pass --archive");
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

  private List<DirectoryInspection.Snapshot> inspectSnapshots(
      SnapshotCandidates candidates, Function<StoredFile, String> nameFormatter) {
    var snapshots = new ArrayList<DirectoryInspection.Snapshot>();
    for (StoredFile file : candidates.files()) {
      try (SnapshotFile snapshot = file.openSnapshot(candidates.clusterId())) {
        snapshot.verifyChecksum();
        snapshots.add(
            new DirectoryInspection.Snapshot(
                file.name(),
                file.number(),
                snapshot.getPrefix().position().lastStep(),
                snapshot.getSizeBytes()));
      } catch (MalformedDataException exception) {
        defects.add(nameFormatter.apply(file) + ": " + exception.getMessage());
      } catch (DiskFailureException exception) {
        // A running replica deletes old snapshots.
        if (file.exists()) {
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

package dev.novara.replica.storage.archive;

import dev.novara.protocol.MalformedDataException;
import dev.novara.replica.storage.StoredFile;
import dev.novara.replica.storage.disk.Disk;
import dev.novara.replica.storage.disk.DiskFullException;
import dev.novara.replica.storage.disk.FileNames;
import dev.novara.replica.storage.disk.PageBuffer;
import dev.novara.replica.storage.log.BlockLog;
import dev.novara.replica.storage.snapshot.SnapshotFile;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.agrona.CloseHelper;
import org.jspecify.annotations.Nullable;

/** Verifies copies of a peer's files, and adds them to the archive. One thread uses an instance. */
public final class ArchiveImporter implements AutoCloseable {
  private static final String TEMPORARY_NAME = "fetched" + FileNames.TEMPORARY_SUFFIX;
  private static final int MAX_FILES_PER_RANGE = 128;

  private final Disk disk;
  private final BlockLog log;
  private final long clusterId;
  private final LogArchive archive;
  private final PageBuffer buffer;
  private final List<String> unlistedNames = new ArrayList<>();
  private long lastUnlistedStep;
  private Disk.@Nullable File file;
  private long position;

  ArchiveImporter(Disk disk, BlockLog log, long clusterId, LogArchive archive) {
    this.disk = disk;
    this.log = log;
    this.clusterId = clusterId;
    this.archive = archive;
    buffer = new PageBuffer(disk, 0);
  }

  /** Returns the size of the current file. */
  public long getPosition() {
    return position;
  }

  /** Discards an incomplete file, and begins the next. */
  public void beginFile() {
    discardFile();
    if (!disk.hasSpareSpace()) {
      throw new DiskFullException(disk.getLocation());
    }
    file = disk.open(TEMPORARY_NAME, Disk.Mode.CREATE);
    position = 0;
  }

  /** {@code bytes} are whole pages. */
  public void appendBytes(byte[] bytes) {
    buffer.ensureCapacity(PageBuffer.alignToPage(bytes.length));
    buffer.getBytes().putBytes(0, bytes);
    position += buffer.write(Objects.requireNonNull(file), position, bytes.length);
    // One long flush would delay that of the log.
    file.flush();
  }

  /** Adds the file unless it is damaged or of another history. The blocks do not depend on it. */
  public void addSnapshot(long blockIndex) {
    StoredFile copy = closeFile(blockIndex, FileNames.SNAPSHOT_SUFFIX);
    try (SnapshotFile snapshot = copy.openSnapshot(clusterId)) {
      snapshot.verifyChecksum();
      if (!ArchiveReader.isPrefixOf(snapshot.getPrefix(), log.getEpochHistory(), blockIndex)) {
        return;
      }
    } catch (MalformedDataException _) {
      return;
    }
    unlistedNames.add(addFile(copy));
  }

  /**
   * Adds the file if it has block {@code blockIndex} of the log's history, and returns the last of
   * the blocks that follow it without a gap. Otherwise it returns 0.
   */
  public long addSegment(long sequence, long blockIndex) {
    StoredFile copy = closeFile(sequence, FileNames.SEGMENT_SUFFIX);
    ArchiveReader.Span span;
    try (var reader = new ArchiveReader(() -> List.of(copy), log::getEpochHistory)) {
      span = reader.findSpan(blockIndex, blockIndex);
    }
    if (span == null) {
      return 0;
    }
    String name = addFile(copy);
    if (span.isIntact()) {
      unlistedNames.add(name);
      lastUnlistedStep = span.lastStep();
    }
    if (unlistedNames.size() >= MAX_FILES_PER_RANGE) {
      writeRange();
    }
    return span.lastBlockIndex();
  }

  /** Lists the files that were added since the last call in an {@link ArchivedRange}. */
  public void writeRange() {
    if (!unlistedNames.isEmpty()) {
      archive.addRange(
          StoredFile.parseFirstStep(unlistedNames.getFirst()), lastUnlistedStep, unlistedNames);
      unlistedNames.clear();
    }
  }

  @Override
  public void close() {
    buffer.close();
    discardFile();
  }

  private StoredFile closeFile(long number, String suffix) {
    Objects.requireNonNull(file).close();
    file = null;
    return new StoredFile(disk, TEMPORARY_NAME, number, suffix, null);
  }

  private String addFile(StoredFile copy) {
    String name = copy.computeArchivedName();
    disk.addToArchive(TEMPORARY_NAME, name);
    return name;
  }

  private void discardFile() {
    CloseHelper.close(file);
    file = null;
    disk.delete(TEMPORARY_NAME);
  }
}

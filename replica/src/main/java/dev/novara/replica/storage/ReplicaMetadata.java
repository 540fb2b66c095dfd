package dev.novara.replica.storage;

import static dev.novara.replica.storage.disk.Disk.PAGE_BYTES;

import dev.novara.consensus.log.LogEnd;
import dev.novara.protocol.Limits;
import dev.novara.replica.storage.disk.Disk;
import dev.novara.replica.storage.disk.DiskFailureException;
import dev.novara.replica.storage.disk.DiskFullException;
import dev.novara.replica.storage.disk.FileNames;
import dev.novara.replica.storage.disk.PageBuffer;
import dev.novara.replica.storage.log.LogBounds;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * The replica's identity, promise, empty flag and log bounds. The file has two slots of two pages,
 * with a gap before, between and after them. An update writes two copies into the older slot and
 * flushes once. A torn write leaves the other slot intact, and a flipped bit the other copy. Any
 * thread may call any method.
 */
public final class ReplicaMetadata {
  private static final int SLOT_BYTES = 2 * PAGE_BYTES;
  private static final int MIN_FILE_BYTES = 2 * SLOT_BYTES + Disk.WRITE_GAP_BYTES;
  private static final int MAX_FILE_BYTES =
      2 * SLOT_BYTES + 3 * (Limits.MAX_WRITE_UNIT_BYTES - PAGE_BYTES);

  /** The newest valid copy, its slot, and whether a second copy equals it. */
  public record StoredCopies(MetadataRecord newest, int slotIndex, boolean isRedundant) {}

  private final Disk.File file;
  private final PageBuffer buffer;
  private final int marginBytes;
  private final int slotStrideBytes;
  private volatile MetadataRecord current;
  private long lastRevision;
  private int nextSlotIndex;
  private @Nullable DiskFailureException failure;

  ReplicaMetadata(Disk disk, StoredCopies stored, int gapBytes) {
    buffer = new PageBuffer(disk, SLOT_BYTES);
    // Margins keep other files out of the slots' units.
    marginBytes = gapBytes;
    slotStrideBytes = SLOT_BYTES + Math.max(Disk.WRITE_GAP_BYTES, gapBytes);
    int fileBytes = 2 * marginBytes + slotStrideBytes + SLOT_BYTES;
    // An earlier release, or a start with another write unit, left another gap.
    if (readFileSize(disk) != fileBytes) {
      stored = createFile(disk, stored.newest, fileBytes, marginBytes);
    }
    file = disk.open(FileNames.METADATA, Disk.Mode.WRITE);
    current = stored.newest;
    lastRevision = stored.newest.revision();
    nextSlotIndex = 1 - stored.slotIndex;
  }

  /** Returns null if the file is absent or has no valid copy. */
  public static @Nullable StoredCopies readCopies(Disk disk) {
    if (!disk.listFiles().contains(FileNames.METADATA)) {
      return null;
    }
    try (var buffer = new PageBuffer(disk, 0);
        Disk.File file = disk.open(FileNames.METADATA, Disk.Mode.READ)) {
      int fileBytes =
          PageBuffer.alignToPage(Math.clamp(file.getSize(), MIN_FILE_BYTES, MAX_FILE_BYTES));
      buffer.read(file, 0, fileBytes);
      return decodeCopies(buffer, fileBytes);
    }
  }

  private static @Nullable StoredCopies decodeCopies(PageBuffer buffer, int fileBytes) {
    StoredCopies stored = null;
    for (int offset = 0; offset < fileBytes; offset += PAGE_BYTES) {
      MetadataRecord copy = MetadataRecord.decode(buffer.getBytes(), offset);
      if (copy != null && (stored == null || copy.revision() >= stored.newest.revision())) {
        stored =
            new StoredCopies(
                copy, offset < fileBytes / 2 ? 0 : 1, stored != null && copy.equals(stored.newest));
      }
    }
    return stored;
  }

  /** Creates the file atomically. */
  static StoredCopies createFile(Disk disk, ReplicaIdentity identity, boolean isEmpty) {
    return createFile(disk, new MetadataRecord(1, identity, 0, 0, isEmpty, false));
  }

  public static StoredCopies createFile(Disk disk, MetadataRecord initial) {
    return createFile(disk, initial, MIN_FILE_BYTES, 0);
  }

  private static StoredCopies createFile(
      Disk disk, MetadataRecord initial, int fileBytes, int marginBytes) {
    var buffer = new PageBuffer(disk, fileBytes);
    encodeSlot(initial, buffer);
    if (marginBytes > 0) {
      buffer.getBytes().putBytes(marginBytes, buffer.getBytes(), 0, SLOT_BYTES);
      buffer.getBytes().setMemory(0, SLOT_BYTES, (byte) 0);
    }
    String temporaryName = FileNames.METADATA + FileNames.TEMPORARY_SUFFIX;
    disk.delete(temporaryName);
    try (Disk.File file = disk.open(temporaryName, Disk.Mode.CREATE)) {
      buffer.write(file, 0, fileBytes);
      file.flush();
    }
    disk.rename(temporaryName, FileNames.METADATA);
    disk.syncDirectory();
    return new StoredCopies(initial, 0, true);
  }

  /** Returns 0 before the first promise. */
  public int getPromisedEpoch() {
    return current.promisedEpoch();
  }

  /** Returns the {@link dev.novara.protocol.RestoreIds restore id} of the promised generation. */
  public long getRestoreId() {
    return current.restoreId();
  }

  /** Returns whether the replica lost state and has not caught up since. */
  public boolean isEmpty() {
    return current.isEmpty();
  }

  /** Durable on return. May be repeated after a {@link DiskFullException}. */
  public synchronized void storePromise(int epoch, long restoreId) {
    if (epoch < current.promisedEpoch()) {
      throw new IllegalArgumentException(
          "epoch " + epoch + " is below the promised epoch " + current.promisedEpoch());
    }
    storeCopies(
        epoch,
        restoreId,
        current.isEmpty(),
        current.hasLog(),
        current.bounds(),
        current.formerEnd());
  }

  /**
   * Erases the former end. Durable on return. May be repeated after a {@link DiskFullException}.
   */
  public synchronized void storeEmptyFlag(boolean isEmpty) {
    storeState(isEmpty, LogEnd.UNKNOWN);
  }

  /** Sets the empty flag before damage cuts a log that ends at {@code logEnd}. */
  synchronized void storeDamage(LogEnd logEnd) {
    storeState(true, current.isEmpty() ? current.formerEnd().selectHigher(logEnd) : logEnd);
  }

  /** Replaces an invalid copy. */
  synchronized void rewriteCopies() {
    storeState(current.isEmpty(), current.formerEnd());
  }

  private void storeState(boolean isEmpty, LogEnd formerEnd) {
    storeCopies(
        current.promisedEpoch(),
        current.restoreId(),
        isEmpty,
        current.hasLog(),
        current.bounds(),
        formerEnd);
  }

  /** As {@link dev.novara.consensus.voter.VoterStorage#getFormerEnd}. */
  public LogEnd getFormerEnd() {
    return current.formerEnd();
  }

  public LogBounds getBounds() {
    return current.bounds();
  }

  /** Also sets the log flag. It writes nothing if {@code update} changes nothing. */
  synchronized void updateBounds(UnaryOperator<LogBounds> update) {
    LogBounds bounds = update.apply(current.bounds());
    if (!bounds.equals(current.bounds()) || !current.hasLog()) {
      storeCopies(
          current.promisedEpoch(),
          current.restoreId(),
          current.isEmpty(),
          true,
          bounds,
          current.formerEnd());
    }
  }

  /** Makes durable what a killed process wrote and did not flush. */
  void flushFile() {
    file.flush();
  }

  void closeFile() {
    file.close();
  }

  private static long readFileSize(Disk disk) {
    try (Disk.File file = disk.open(FileNames.METADATA, Disk.Mode.READ)) {
      return file.getSize();
    }
  }

  private static void encodeSlot(MetadataRecord value, PageBuffer buffer) {
    value.encode(buffer.getBytes());
    buffer.getBytes().putBytes(PAGE_BYTES, buffer.getBytes(), 0, MetadataRecord.MAX_BYTES);
  }

  private void storeCopies(
      int epoch,
      long restoreId,
      boolean isEmpty,
      boolean hasLog,
      LogBounds bounds,
      LogEnd formerEnd) {
    if (failure != null) {
      throw failure;
    }
    var updated =
        new MetadataRecord(
            ++lastRevision,
            current.identity(),
            epoch,
            restoreId,
            isEmpty,
            hasLog,
            bounds,
            formerEnd);
    encodeSlot(updated, buffer);
    try {
      buffer.write(file, marginBytes + (long) nextSlotIndex * slotStrideBytes, SLOT_BYTES);
      file.flush();
    } catch (DiskFailureException exception) {
      failure = exception;
      throw exception;
    }
    nextSlotIndex = 1 - nextSlotIndex;
    current = updated;
  }
}

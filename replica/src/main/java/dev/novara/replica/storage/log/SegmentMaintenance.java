package dev.novara.replica.storage.log;

import dev.novara.replica.storage.ReplicaDirectory;
import dev.novara.replica.storage.StorageSettings;
import dev.novara.replica.storage.StoredFile;
import dev.novara.replica.storage.archive.ArchiveFailureException;
import dev.novara.replica.storage.disk.Disk;
import dev.novara.replica.storage.disk.DiskFailureException;
import dev.novara.replica.storage.disk.DiskFullException;
import dev.novara.replica.storage.disk.FileNames;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.AtomicReference;
import java.util.concurrent.locks.ReentrantLock;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import org.agrona.concurrent.Agent;
import org.agrona.concurrent.NanoClock;
import org.jspecify.annotations.Nullable;

/**
 * Keeps file creation, compaction and removal off the flush path. The next segment file is empty,
 * or during a burst one of the {@link ZeroedFilePool}.
 */
public final class SegmentMaintenance implements Agent {
  /** An open and durably linked file for a new segment, with {@code zeroedBytes} durable zeros. */
  public record Spare(long sequence, Disk.File file, long zeroedBytes) {}

  private record CleanupTask(long sequence, Consumer<String> fileAction) {}

  private static final long INTERVAL_NANOS = 10_000_000;
  private static final long DISK_FULL_INTERVAL_NANOS = 1_000_000_000;
  private static final long ARCHIVE_FAILURE_INTERVAL_NANOS = 60_000_000_000L;

  /** Bounds the delay of a prune: about a gigabyte of sparse segments. */
  private static final int MAX_SYNCHRONOUS_PARTS = 1000;

  private final Disk disk;
  private final NanoClock clock;
  private final LogView view;
  private final SegmentCompactor compactor;
  private final AtomicLong lastSequence;
  private final AtomicReference<@Nullable Spare> spare = new AtomicReference<>();
  private final Queue<CleanupTask> cleanupTasks = new ConcurrentLinkedQueue<>();

  /** Is held during access to the archive, which can block indefinitely. */
  private final ReentrantLock cleanupLock = new ReentrantLock();

  /** Guards the compactor. Its holder neither accesses the archive nor takes cleanupLock. */
  private final ReentrantLock compactionLock = new ReentrantLock();

  private final Map<Long, String> archivedNames = new ConcurrentHashMap<>();
  private @Nullable ZeroedFilePool pool;

  /** The sequence of the spare whose file is being replaced by one of the pool, or 0. */
  private long replacedSequence;

  private long nextWorkNanos;
  private long nextArchivalNanos;
  private boolean isCleanupDetached;

  SegmentMaintenance(
      Disk disk, NanoClock clock, LogView view, long lastSequence, SegmentCompactor compactor) {
    this.view = view;
    this.disk = disk;
    this.compactor = compactor;
    this.clock = clock;
    this.lastSequence = new AtomicLong(lastSequence);

    nextWorkNanos = clock.nanoTime();
    nextArchivalNanos = nextWorkNanos;
  }

  @Override
  public int doWork() {
    long nowNanos = clock.nanoTime();
    if (nowNanos - nextWorkNanos < 0) {
      return 0;
    }
    nextWorkNanos = nowNanos + INTERVAL_NANOS;

    try {
      if (pool != null) {
        pool.update(view.getState().flushed().lastStep(), nowNanos);
      }
      boolean hasCleanedUp = !isCleanupDetached && tryDueCleanupTask(nowNanos);
      return hasCleanedUp
              || prepareSpare()
              || tryCompactPart()
              || (pool != null && pool.writeChunk())
          ? 1
          : 0;
    } catch (DiskFullException exception) {
      // The log reports a full disk when it needs the space itself.
      nextWorkNanos = nowNanos + DISK_FULL_INTERVAL_NANOS;
      return 0;
    }
  }

  /** See {@link ReplicaDirectory#enableZeroedFiles}. */
  public void enableZeroedFiles(
      StorageSettings settings, LongSupplier freeBytesSupplier, long burstStepCount) {
    // A segment exceeds its size by up to one group, and then needs its reserve.
    int fileBytes = settings.segmentBytes() + 3 * settings.maxGroupBytes();
    pool =
        new ZeroedFilePool(
            disk,
            freeBytesSupplier,
            burstStepCount,
            fileBytes,
            settings.maxGroupBytes(),
            view.getState().flushed().lastStep(),
            clock.nanoTime());
  }

  /** See {@link ReplicaDirectory#detachCleanupAgent}. */
  public Agent detachCleanupAgent() {
    isCleanupDetached = true;
    return new CleanupAgent();
  }

  /** The archive can be another file system, so even a full one must not stop the other work. */
  private boolean tryDueCleanupTask(long nowNanos) {
    try {
      return nowNanos - nextArchivalNanos >= 0 && tryCleanupTask();
    } catch (ArchiveFailureException | DiskFullException exception) {
      System.getLogger(SegmentMaintenance.class.getName())
          .log(System.Logger.Level.WARNING, exception.getMessage() + "; it stays in the directory");
      nextArchivalNanos = nowNanos + ARCHIVE_FAILURE_INTERVAL_NANOS;
      return false;
    }
  }

  @Override
  public String roleName() {
    return "log-maintenance";
  }

  /**
   * Returns the prepared file, or null if there is none that is newer than the active one. Never
   * waits.
   */
  @Nullable Spare takeSpare(long activeSequence) {
    Spare taken = spare.getAndSet(null);
    if (taken != null && taken.sequence <= activeSequence) {
      taken.file.close();
      scheduleDeletion(taken.sequence);
      return null;
    }
    return taken;
  }

  /** Returns whether the prepared file has written zeros. Never waits. */
  boolean hasZeroedSpare() {
    Spare current = spare.get();
    return current != null && current.zeroedBytes > 0;
  }

  public Spare createSpare() {
    return createSpare(lastSequence.incrementAndGet());
  }

  /** Returns a file above a range of unused sequences; see {@link Segment}. */
  Spare createSpareAfterReserve() {
    takeSpare(Long.MAX_VALUE);
    long count = Segment.RESERVED_SEQUENCE_COUNT;
    return createSpare(lastSequence.updateAndGet(last -> (last / count + 2) * count));
  }

  /** Returns whether a segment file with a sequence in the range is still to be removed. */
  boolean hasCleanupTask(long firstSequence, long lastSequence) {
    return cleanupTasks.stream()
        .anyMatch(task -> task.sequence >= firstSequence && task.sequence <= lastSequence);
  }

  private Spare createSpare(long sequence) {
    Disk.File file = null;
    try {
      file = disk.open(FileNames.formatSegmentName(sequence), Disk.Mode.CREATE);
      disk.syncDirectory();
      return new Spare(sequence, file, 0);
    } catch (DiskFullException exception) {
      if (file != null) {
        file.close();
        disk.delete(FileNames.formatSegmentName(sequence));
      }
      // A gap before the spare would look like a lost last segment.
      lastSequence.compareAndSet(sequence, sequence - 1);
      throw exception;
    }
  }

  void scheduleDeletion(long sequence) {
    scheduleFileTask(sequence, disk::delete);
  }

  void scheduleArchival(long sequence) {
    String archivedName = archivedNames.remove(sequence);
    scheduleFileTask(sequence, name -> moveToArchive(name, archivedName));
  }

  /** The operator may have removed the earlier copy {@code archivedName}. */
  private void moveToArchive(String name, @Nullable String archivedName) {
    if (archivedName != null && isInArchive(archivedName)) {
      disk.delete(name);
    } else if (disk.hasFile(name)) {
      disk.archive(name);
    }
  }

  private boolean isInArchive(String archivedName) {
    try {
      Disk archive = disk.openArchive();
      return archive != null && archive.hasFile(archivedName);
    } catch (DiskFailureException exception) {
      throw new ArchiveFailureException(String.valueOf(exception.getMessage()), exception);
    }
  }

  /**
   * Adds a closed segment to the archive in the calling thread, so that {@link #scheduleArchival}
   * only has to delete it. Returns its name there.
   */
  public String addToArchive(long sequence) {
    String name = FileNames.formatSegmentName(sequence);
    cleanupLock.lock();
    try {
      // A compaction would replace the content that the name identifies.
      pinSegment(sequence);
      String archivedName = StoredFile.computeArchivedName(disk, name);
      disk.addToArchive(name, archivedName);
      archivedNames.put(sequence, archivedName);
      return archivedName;
    } finally {
      compactor.setPinnedSequence(0);
      cleanupLock.unlock();
    }
  }

  private void pinSegment(long sequence) {
    compactor.setPinnedSequence(sequence);
    awaitCompactionPart();
  }

  /** Later parts skip each segment that is pinned or has left the log by now. */
  @SuppressWarnings("LockNotBeforeTry") // No statement runs under the lock.
  private void awaitCompactionPart() {
    compactionLock.lock();
    compactionLock.unlock();
  }

  /** Runs all scheduled tasks in the calling thread. */
  public void completeCleanup() {
    cleanupLock.lock();
    try {
      while (!cleanupTasks.isEmpty()) {
        tryCleanupTask();
      }
    } finally {
      cleanupLock.unlock();
    }
  }

  /** Compacts the waiting segments in the calling thread, as far as the disk has space. */
  public void completeCompaction() {
    compactionLock.lock();
    try {
      int partCount = 0;
      while (partCount < MAX_SYNCHRONOUS_PARTS && compactor.compactPart()) {
        partCount++;
      }
    } catch (DiskFullException exception) {
      // Archiving is how an operator frees space, so it proceeds with the padded files.
    } finally {
      compactionLock.unlock();
    }
  }

  /** Removes the blocks of the last truncation from their file. No other thread may run yet. */
  public void eraseTruncatedBlocks() {
    compactor.compactLastClosedSegment();
  }

  void closeFiles() {
    compactor.close();
    if (pool != null) {
      pool.closeFile();
    }
    Spare taken = spare.getAndSet(null);
    if (taken != null) {
      taken.file.close();
    }
  }

  // Tasks become durable in order. One that fails is repeated, so its file may be gone already.
  private void scheduleFileTask(long sequence, Consumer<String> task) {
    cleanupTasks.add(new CleanupTask(sequence, task));
  }

  private boolean tryCleanupTask() {
    if (!cleanupLock.tryLock()) {
      return false;
    }
    try {
      CleanupTask task = cleanupTasks.peek();
      if (task != null) {
        awaitCompactionPart();
        task.fileAction.accept(FileNames.formatSegmentName(task.sequence));
        disk.syncDirectory();
        cleanupTasks.remove();
      }
      return task != null;
    } finally {
      cleanupLock.unlock();
    }
  }

  private boolean tryCompactPart() {
    if (!compactionLock.tryLock()) {
      return false;
    }
    try {
      return compactor.compactPart();
    } finally {
      compactionLock.unlock();
    }
  }

  private boolean prepareSpare() {
    Spare current = spare.get();
    if (current == null) {
      spare.set(replacedSequence == 0 ? createSpare() : openReplacedSpare());
      return true;
    }
    if (pool == null
        || !pool.isFileDue()
        || current.zeroedBytes > 0
        || !spare.compareAndSet(current, null)) {
      return false;
    }
    current.file.close();
    replacedSequence = current.sequence;
    pool.moveFileTo(FileNames.formatSegmentName(replacedSequence));
    spare.set(openReplacedSpare());
    return true;
  }

  /** After a full disk, the name can have either the empty or the zeroed file. */
  private Spare openReplacedSpare() {
    disk.syncDirectory();
    Disk.File file = disk.open(FileNames.formatSegmentName(replacedSequence), Disk.Mode.WRITE);
    var opened = new Spare(replacedSequence, file, file.getSize());
    replacedSequence = 0;
    return opened;
  }

  private final class CleanupAgent implements Agent {
    private long nextTaskNanos = clock.nanoTime();

    @Override
    public int doWork() {
      long nowNanos = clock.nanoTime();
      if (nowNanos - nextTaskNanos < 0) {
        return 0;
      }
      nextTaskNanos = nowNanos + INTERVAL_NANOS;
      return tryDueCleanupTask(nowNanos) ? 1 : 0;
    }

    @Override
    public String roleName() {
      return "log-cleanup";
    }
  }
}

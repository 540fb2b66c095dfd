package dev.novara.replica.storage.log;

import dev.novara.replica.storage.disk.Disk;
import dev.novara.replica.storage.disk.DiskFullException;
import dev.novara.replica.storage.disk.FileNames;
import dev.novara.replica.storage.disk.PageBuffer;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Files of written zeros for the segments of a burst. A flush into such a file allocates no space,
 * and so stores no metadata. They are written only under a light load, and a start deletes them.
 * One thread uses an instance. See journal/disk-writes.md.
 */
final class ZeroedFilePool {
  /** With the default sizes, they hold 2.5 s at 40M steps/s. */
  static final int FILE_COUNT = 6;

  /** The pool is filled only above this many times its size of free space, and kept above half. */
  static final int FREE_SPACE_FACTOR = 8;

  static final long INTERVAL_NANOS = 10_000_000;

  /** The pool is filled again once no burst has been seen for this long. */
  static final long QUIET_NANOS = 1_000_000_000;

  /**
   * Zeros delay concurrent flushes, so a log that grows gets this fraction of a chunk at a time.
   */
  private static final int LOADED_CHUNK_DIVISOR = 4;

  private final Disk disk;
  private final LongSupplier freeBytesSupplier;
  private final long burstStepCount;
  private final int fileBytes;
  private final int chunkBytes;
  private final PageBuffer zeros;
  private Disk.@Nullable File incompleteFile;
  private long position;
  private int completeCount;
  private long sampledStep;
  private long sampleNanos;
  private long fillNanos;
  private long spaceCheckNanos;
  private boolean hasFreeSpace;
  private boolean isInBurst;
  private boolean isIdle;
  private boolean isDisabled;

  ZeroedFilePool(
      Disk disk,
      LongSupplier freeBytesSupplier,
      long burstStepCount,
      int fileBytes,
      int chunkBytes,
      long lastStep,
      long nowNanos) {
    this.disk = disk;
    this.freeBytesSupplier = freeBytesSupplier;
    this.burstStepCount = burstStepCount;
    this.fileBytes = fileBytes;
    this.chunkBytes = chunkBytes;
    zeros = new PageBuffer(disk, chunkBytes);
    zeros.getBytes().setMemory(0, chunkBytes, (byte) 0);
    sampledStep = lastStep;
    sampleNanos = nowNanos;
    fillNanos = nowNanos;
    spaceCheckNanos = nowNanos;
  }

  /** Measures the load since the last call, and deletes the files if the space is needed. */
  void update(long lastStep, long nowNanos) {
    double intervalCount = Math.max(1, (double) (nowNanos - sampleNanos) / INTERVAL_NANOS);
    isInBurst = (double) (lastStep - sampledStep) >= burstStepCount * intervalCount;
    isIdle = lastStep == sampledStep;
    sampledStep = lastStep;
    sampleNanos = nowNanos;
    if (isInBurst) {
      fillNanos = nowNanos + QUIET_NANOS;
    }
    if (nowNanos - spaceCheckNanos >= 0) {
      spaceCheckNanos = nowNanos + QUIET_NANOS;
      long requiredBytes = (long) FREE_SPACE_FACTOR * FILE_COUNT * fileBytes;
      long freeBytes = freeBytesSupplier.getAsLong();
      hasFreeSpace = freeBytes >= requiredBytes;
      if (freeBytes < requiredBytes / 2) {
        deleteFiles();
      }
    }
  }

  /** Returns whether the next segment should get a file of the pool. */
  boolean isFileDue() {
    return isInBurst && completeCount > 0;
  }

  /** Replaces {@code targetName} atomically, if it exists. The caller syncs the directory. */
  void moveFileTo(String targetName) {
    disk.rename(formatName(completeCount - 1), targetName);
    completeCount--;
  }

  /** Returns false if nothing is to be written now. */
  boolean writeChunk() {
    if (completeCount == FILE_COUNT || !hasFreeSpace || isDisabled || sampleNanos - fillNanos < 0) {
      return false;
    }
    try {
      appendZeros(isIdle ? chunkBytes : chunkBytes / LOADED_CHUNK_DIVISOR);
    } catch (DiskFullException _) {
      // A quota is not part of the free space. Each attempt could stop the votes for a moment.
      isDisabled = true;
      deleteFiles();
    }
    return true;
  }

  void closeFile() {
    if (incompleteFile != null) {
      incompleteFile.close();
      incompleteFile = null;
    }
  }

  private void appendZeros(int maxBytes) {
    String name = formatName(FILE_COUNT);
    if (incompleteFile == null) {
      incompleteFile = disk.open(name, Disk.Mode.CREATE);
      position = 0;
    }
    position +=
        zeros.write(incompleteFile, position, (int) Math.min(maxBytes, fileBytes - position));
    // Otherwise a segment's flush, or the last one of this file, would wait for many chunks.
    incompleteFile.flush();
    if (position == fileBytes) {
      closeFile();
      disk.rename(name, formatName(completeCount));
      completeCount++;
    }
  }

  private void deleteFiles() {
    closeFile();
    completeCount = 0;
    for (int index = 0; index <= FILE_COUNT; index++) {
      disk.delete(formatName(index));
    }
  }

  /** The index {@link #FILE_COUNT} is that of the incomplete file. */
  private static String formatName(int index) {
    return "zeros" + index + FileNames.TEMPORARY_SUFFIX;
  }
}

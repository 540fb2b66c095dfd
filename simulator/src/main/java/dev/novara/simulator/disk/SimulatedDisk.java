package dev.novara.simulator.disk;

import dev.novara.protocol.NovaraException;
import dev.novara.replica.storage.disk.Disk;
import dev.novara.replica.storage.disk.DiskFailureException;
import dev.novara.replica.storage.disk.DiskFullException;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.SortedMap;
import java.util.SplittableRandom;
import java.util.TreeMap;
import org.agrona.concurrent.UnsafeBuffer;
import org.jspecify.annotations.Nullable;

/**
 * A seeded in-memory disk with the weakest behavior that {@link Disk} allows. On a power loss, each
 * unflushed page is lost, kept, torn or garbled, and each unsynced directory operation is lost or
 * kept independently.
 */
public final class SimulatedDisk implements Disk {
  /** Ends the simulated process. The harness catches it and then crashes the disk's user. */
  public static final class CrashError extends Error {
    private static final long serialVersionUID = 1;

    CrashError() {
      super("simulated crash", null, false, false);
    }
  }

  /** A copy of the durable state. */
  public static final class Image {
    private final SortedMap<String, SimulatedFile> files;
    private final boolean hasFlippedBit;

    private Image(SortedMap<String, SimulatedFile> files, boolean hasFlippedBit) {
      this.files = files;
      this.hasFlippedBit = hasFlippedBit;
    }
  }

  /** Removes {@code removedName} and links {@code addedName} atomically. Either may be empty. */
  private record DirectoryOperation(String removedName, String addedName, SimulatedFile file) {
    void applyTo(SortedMap<String, SimulatedFile> directory) {
      directory.remove(removedName, file);
      if (!addedName.isEmpty()) {
        directory.put(addedName, file);
      }
    }
  }

  private final SplittableRandom random;
  private final List<DirectoryOperation> unsyncedOperations = new ArrayList<>();
  private SortedMap<String, SimulatedFile> files = new TreeMap<>();
  private SortedMap<String, SimulatedFile> durableFiles = new TreeMap<>();
  private @Nullable SimulatedDisk archive;
  private long operationCount;
  private long crashOperation = Long.MAX_VALUE;
  private long fullOperation = Long.MAX_VALUE;
  private boolean isFlushFailing;
  private boolean isLocked;
  private boolean hasFlippedBit;
  private int processGeneration;

  public SimulatedDisk(long seed) {
    random = new SplittableRandom(seed);
  }

  /** Ends the owning process: releases the lock and invalidates open files. Keeps all writes. */
  public synchronized void crashProcess() {
    processGeneration++;
    isLocked = false;
    crashOperation = Long.MAX_VALUE;
  }

  /** Crashes the process and loses a random part of the unflushed state. */
  public synchronized void losePower() {
    crashProcess();
    for (DirectoryOperation operation : unsyncedOperations) {
      if (random.nextBoolean()) {
        operation.applyTo(durableFiles);
      }
    }
    durableFiles.values().forEach(file -> file.losePower(random));
    replaceFiles(durableFiles);
  }

  /** Crashes the process and deletes every file. */
  public synchronized void wipe() {
    archive = null;
    restoreImage(new Image(new TreeMap<>(), false));
  }

  public synchronized Image copyImage() {
    return new Image(copyDurableContent(durableFiles), hasFlippedBit);
  }

  /** Crashes the process and rolls the disk back to {@code image}. */
  public synchronized void restoreImage(Image image) {
    crashProcess();
    replaceFiles(copyDurableContent(image.files));
    // The archive is not rolled back, and can have a copy of a damaged file.
    hasFlippedBit = image.hasFlippedBit || (hasFlippedBit && archive != null);
  }

  /**
   * Lets {@code count} more modifying operations succeed. All later ones throw {@link CrashError},
   * until {@link #crashProcess} or {@link #losePower}.
   */
  public synchronized void crashAfter(long count) {
    crashOperation = operationCount + count;
  }

  /** While the disk is full, creations, renames, writes, flushes and directory syncs fail. */
  public synchronized void setFull(boolean isFull) {
    fullOperation = isFull ? 0 : Long.MAX_VALUE;
  }

  /** Makes the disk full after {@code count} more modifying operations. */
  public synchronized void fillAfter(long count) {
    fullOperation = operationCount + count;
  }

  /** Makes the next flush fail with an I/O error, after which its pages may be lost. */
  public synchronized void failNextFlush() {
    isFlushFailing = true;
  }

  /** Returns the count of modifying operations so far. */
  public synchronized long getOperationCount() {
    return operationCount;
  }

  public synchronized List<String> listArchivedFiles() {
    return archive == null ? List.of() : archive.listFiles();
  }

  public synchronized void flipBit(String name, long bitIndex) {
    getFile(name).flipBit(bitIndex);
    hasFlippedBit = true;
  }

  /** Returns whether a bit was flipped since the last wipe, here or in the restored image. */
  public synchronized boolean hasFlippedBit() {
    return hasFlippedBit;
  }

  /** Flips one bit of a random non-empty file, and returns its name, or "" if there is none. */
  public synchronized String flipRandomBit() {
    List<String> names =
        files.keySet().stream().filter(name -> getFile(name).getSize() > 0).toList();
    if (names.isEmpty()) {
      return "";
    }
    String name = names.get(random.nextInt(names.size()));
    flipBit(name, getFile(name).chooseBit(random));
    return name;
  }

  @Override
  public String getLocation() {
    return "simulated-disk";
  }

  @Override
  public ByteBuffer allocateBuffer(int capacityBytes) {
    return ByteBuffer.allocate(capacityBytes);
  }

  /** Overwrites the buffer, so that a use after its release fails a checksum. */
  @Override
  public void releaseBuffer(ByteBuffer buffer) {
    new UnsafeBuffer(buffer).setMemory(0, buffer.capacity(), (byte) -1);
  }

  @Override
  public synchronized Lock acquireLock() {
    if (isLocked) {
      throw new NovaraException("replica directory " + getLocation() + " is in use");
    }
    isLocked = true;
    int generation = processGeneration;
    return () -> releaseLock(generation);
  }

  @Override
  public synchronized List<String> listFiles() {
    return List.copyOf(files.keySet());
  }

  @Override
  public synchronized File open(String name, Mode mode) {
    if (mode == Mode.CREATE) {
      beginOperation();
      checkSpace();
      if (files.containsKey(name)) {
        throw createFailure("file " + name + " exists");
      }
      apply(new DirectoryOperation("", name, new SimulatedFile()));
    }
    return new OpenFile(getFile(name), mode != Mode.READ);
  }

  @Override
  public synchronized void rename(String sourceName, String targetName) {
    beginOperation();
    checkSpace();
    apply(new DirectoryOperation(sourceName, targetName, getFile(sourceName)));
  }

  @Override
  public synchronized void delete(String name) {
    beginOperation();
    if (files.containsKey(name)) {
      apply(new DirectoryOperation(name, "", getFile(name)));
    }
  }

  @Override
  public synchronized void addToArchive(String name, String archivedName) {
    beginOperation();
    checkSpace();
    SimulatedFile file = getFile(name);
    if (archive == null) {
      archive = new SimulatedDisk(0);
    }
    archive.addCopy(archivedName, file);
  }

  @Override
  public synchronized @Nullable SimulatedDisk openArchive() {
    return archive;
  }

  @Override
  public synchronized void syncDirectory() {
    beginOperation();
    checkSpace();
    replaceFiles(files);
  }

  private synchronized void addCopy(String name, SimulatedFile file) {
    files.put(name, file.copyDurableContent());
  }

  private synchronized void releaseLock(int generation) {
    isLocked &= generation != processGeneration;
  }

  private void replaceFiles(SortedMap<String, SimulatedFile> replacement) {
    files = new TreeMap<>(replacement);
    durableFiles = new TreeMap<>(replacement);
    unsyncedOperations.clear();
  }

  private static SortedMap<String, SimulatedFile> copyDurableContent(
      SortedMap<String, SimulatedFile> source) {
    var copy = new TreeMap<String, SimulatedFile>();
    source.forEach((name, file) -> copy.put(name, file.copyDurableContent()));
    return copy;
  }

  private void apply(DirectoryOperation operation) {
    operation.applyTo(files);
    unsyncedOperations.add(operation);
  }

  private SimulatedFile getFile(String name) {
    SimulatedFile file = files.get(name);
    if (file == null) {
      throw createFailure("file " + name + " does not exist");
    }
    return file;
  }

  private void beginOperation() {
    if (operationCount >= crashOperation) {
      throw new CrashError();
    }
    operationCount++;
  }

  private boolean isFull() {
    return operationCount > fullOperation;
  }

  private void checkSpace() {
    if (isFull()) {
      throw new DiskFullException(getLocation());
    }
  }

  private static DiskFailureException createFailure(String message) {
    return new DiskFailureException(message, new IOException(message));
  }

  private final class OpenFile implements File {
    private final SimulatedFile file;
    private final boolean isWritable;
    private final int generation = processGeneration;
    private boolean isClosed;

    OpenFile(SimulatedFile file, boolean isWritable) {
      this.file = file;
      this.isWritable = isWritable;
    }

    @Override
    public long getSize() {
      synchronized (SimulatedDisk.this) {
        return file.getSize();
      }
    }

    @Override
    public void read(ByteBuffer buffer, long position) {
      synchronized (SimulatedDisk.this) {
        checkTransfer(buffer, position);
        file.read(buffer, position);
      }
    }

    @Override
    public void write(ByteBuffer buffer, long position) {
      synchronized (SimulatedDisk.this) {
        checkTransfer(buffer, position);
        beginModification();
        int pageCount = buffer.remaining() / PAGE_BYTES;
        file.write(buffer, position, isFull() ? random.nextInt(pageCount + 1) : pageCount);
        checkSpace();
      }
    }

    @Override
    public void flush() {
      synchronized (SimulatedDisk.this) {
        beginModification();
        if (isFlushFailing || (isFull() && file.isDirty())) {
          // As in Linux, a later flush succeeds without writing the pages that failed.
          file.losePower(random);
          checkSpace();
          isFlushFailing = false;
          throw createFailure("cannot flush a file of " + getLocation() + ": Input/output error");
        }
        file.flush();
      }
    }

    @Override
    public void close() {
      isClosed = true;
    }

    private void beginModification() {
      if (generation != processGeneration) {
        throw new CrashError();
      }
      if (!isWritable || isClosed) {
        throw new IllegalStateException("the file is read-only or closed");
      }
      beginOperation();
    }

    private void checkTransfer(ByteBuffer buffer, long position) {
      if (isClosed
          || position < 0
          || (position | buffer.position() | buffer.limit()) % PAGE_BYTES != 0) {
        throw new IllegalStateException(
            "the file is closed, or " + buffer + " at position " + position + " is unaligned");
      }
    }
  }
}

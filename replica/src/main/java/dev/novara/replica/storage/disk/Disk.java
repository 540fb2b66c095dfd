package dev.novara.replica.storage.disk;

import dev.novara.protocol.Limits;
import dev.novara.replica.storage.StoredFile;
import dev.novara.replica.storage.archive.ArchiveFailureException;
import java.nio.ByteBuffer;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * One replica's directory: a flat set of named files. Any thread may call it. A creation, rename or
 * deletion is durable only after {@link #syncDirectory}. An operation that fails for lack of space
 * throws {@link DiskFullException}; any other failure throws {@link DiskFailureException}.
 */
public interface Disk {
  /** File positions, transfer lengths and buffer positions are multiples of this. */
  int PAGE_BYTES = 4096;

  /**
   * An interrupted write can invalidate the whole write unit of the device that it falls in. After
   * a gap of written zeros that is one page shorter than the unit, that unit holds no flushed data,
   * however the file is aligned. This is the gap of the smallest unit.
   */
  int WRITE_GAP_BYTES = Limits.MIN_WRITE_UNIT_BYTES - PAGE_BYTES;

  /** How {@link #open} treats a file. */
  enum Mode {
    READ,
    /** Opens an existing file for reading and writing. */
    WRITE,
    /** Creates a file that must not exist, for reading and writing. */
    CREATE
  }

  /** Returns the directory's path, for messages. */
  String getLocation();

  /** Returns a zeroed buffer that is aligned for transfers. */
  ByteBuffer allocateBuffer(int capacityBytes);

  /** Takes back a buffer of {@link #allocateBuffer}, which the caller must not use again. */
  void releaseBuffer(ByteBuffer buffer);

  /**
   * Creates the directory durably if it is absent, and locks it until the lock is closed. What is
   * read afterwards is durable, or becomes so by a flush.
   */
  Lock acquireLock();

  /** Returns the file names in ascending order. The lock and archived files are not listed. */
  List<String> listFiles();

  /** Returns whether {@link #listFiles} has {@code name}. A large directory need not be listed. */
  default boolean hasFile(String name) {
    return listFiles().contains(name);
  }

  File open(String name, Mode mode);

  /** Replaces {@code targetName} atomically. */
  void rename(String sourceName, String targetName);

  void delete(String name);

  /** Moves a file to the archive subdirectory, under a name that identifies its content. */
  default void archive(String name) {
    addToArchive(name, StoredFile.computeArchivedName(this, name));
    delete(name);
  }

  /**
   * Durably adds a file, which must not change any more, to the archive subdirectory, and keeps the
   * original.
   *
   * @throws ArchiveFailureException in place of a {@link DiskFailureException}
   */
  void addToArchive(String name, String archivedName);

  /**
   * Returns the archive subdirectory, or null if it is known not to exist.
   *
   * @throws DiskFailureException if it is inaccessible, or its file system is not mounted
   */
  @Nullable Disk openArchive();

  void syncDirectory();

  /** Returns whether enough space is free for files that the log does not need. */
  default boolean hasSpareSpace() {
    return true;
  }

  /** An open file. One thread at a time uses an instance. */
  interface File extends AutoCloseable {
    long getSize();

    /** Fills {@code buffer} up to its limit or the end of the file, and advances its position. */
    void read(ByteBuffer buffer, long position);

    /** Writes all remaining bytes of {@code buffer}. A failure may leave any part written. */
    void write(ByteBuffer buffer, long position);

    /** Makes the content and the size durable, as fdatasync does. */
    void flush();

    @Override
    void close();
  }

  /** Exclusive ownership of the directory. */
  interface Lock extends AutoCloseable {
    @Override
    void close();
  }
}

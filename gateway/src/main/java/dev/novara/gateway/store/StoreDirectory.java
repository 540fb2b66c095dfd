package dev.novara.gateway.store;

import com.sleepycat.je.DbInternal;
import com.sleepycat.je.Environment;
import com.sleepycat.je.log.FileManager;
import dev.novara.platform.file.PageCache;
import dev.novara.protocol.runtime.AtomicFiles;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;

/** Makes the store's files durable where Berkeley DB does not: it flushes only its own writes. */
final class StoreDirectory {
  private final Path directory;

  /** The entries of the log files up to this number are durable. */
  private long flushedFileNumber = -1;

  StoreDirectory(Path directory) {
    this.directory = directory;
  }

  /** Returns the log files by ascending number. */
  static List<Path> listLogFiles(Path directory) throws IOException {
    try (Stream<Path> files = Files.list(directory)) {
      return files.filter(path -> path.toString().endsWith(".jdb")).sorted().toList();
    }
  }

  /** Makes recovery read what the disk has, also after a kill, a copy or a failed flush. */
  void prepareRecovery() throws IOException {
    for (Path file : listLogFiles(directory)) {
      AtomicFiles.flushPath(file);
      PageCache.evictFile(file);
    }
    // This process, or one that was killed, can have created an entry in each of these. Neither has
    // created a mount point, and the file system above one may support no fsync.
    Object device = getDevice(directory);
    for (Path parent = directory.toRealPath().getParent();
        parent != null
            && getDevice(parent).equals(device)
            && Files.isWritable(parent)
            && Files.isReadable(parent);
        parent = parent.getParent()) {
      AtomicFiles.flushPath(parent);
    }
  }

  /** Flushes the directory if {@code environment} has started a log file since the last call. */
  void flushNewEntries(Environment environment) {
    long fileNumber =
        DbInternal.getNonNullEnvImpl(environment).getFileManager().getCurrentFileNum();
    if (fileNumber == flushedFileNumber) {
      return;
    }
    // A background thread takes a number before it creates the file.
    boolean isCreated = Files.exists(directory.resolve(FileManager.getFileName(fileNumber)));
    try {
      AtomicFiles.flushPath(directory);
    } catch (IOException exception) {
      throw new UncheckedIOException("cannot flush " + directory, exception);
    }
    if (isCreated) {
      flushedFileNumber = fileNumber;
    }
  }

  private static Object getDevice(Path path) throws IOException {
    return Files.getAttribute(path, "unix:dev");
  }
}

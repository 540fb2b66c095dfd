package dev.novara.replica.storage.disk;

import static java.nio.file.StandardOpenOption.CREATE_NEW;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;

import dev.novara.platform.file.PageCache;
import dev.novara.protocol.IoErrors;
import dev.novara.protocol.NovaraException;
import dev.novara.protocol.runtime.Libc;
import dev.novara.protocol.runtime.PrivateDirectories;
import dev.novara.protocol.runtime.ProcessLock;
import dev.novara.replica.storage.StoredFile;
import dev.novara.replica.storage.archive.ArchiveFailureException;
import java.io.Closeable;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.AccessMode;
import java.nio.file.FileAlreadyExistsException;
import java.nio.file.FileSystemException;
import java.nio.file.Files;
import java.nio.file.LinkOption;
import java.nio.file.NoSuchFileException;
import java.nio.file.OpenOption;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.attribute.BasicFileAttributes;
import java.nio.file.attribute.FileAttribute;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** A directory of the local file system. It uses direct I/O where the file system supports it. */
public final class FileSystemDisk implements Disk {
  /** The subdirectory that receives archived files. */
  public static final String ARCHIVE_NAME = "archive";

  /** The lock file, which stays after the lock is released. */
  public static final String LOCK_NAME = "lock";

  /** An empty subdirectory that becomes the archive, because a full disk can create none. */
  private static final int ENOSPC = 28;

  private static final int EDQUOT = 122;
  private static final String SPARE_ARCHIVE_NAME = "archive.spare";

  /** An empty file in an archive on another mount. The bare mount point lacks it. */
  private static final String MOUNTED_MARKER_NAME = ".mounted";

  /** An empty file in the directory, which shows that its archive has had the mounted marker. */
  private static final String EXTERNAL_MARKER_NAME = "archive.external";

  private static final Set<String> UNLISTED_NAMES =
      Set.of(
          LOCK_NAME, ARCHIVE_NAME, SPARE_ARCHIVE_NAME, MOUNTED_MARKER_NAME, EXTERNAL_MARKER_NAME);
  private static final long MAX_LOG_RESERVE_BYTES = 1 << 30;
  private static final OpenOption DIRECT = loadDirectOption();

  private final Path directory;
  private final boolean isDirectPreferred;
  private final FileAttribute<?> filePermissions;
  private final BufferPool bufferPool = new BufferPool();

  /** Does not access the file system. */
  public FileSystemDisk(Path directory) {
    this(directory, true);
  }

  FileSystemDisk(Path directory, boolean isDirectPreferred) {
    this(directory, isDirectPreferred, "rw-rw-rw-");
  }

  /** The umask applies to {@code fileMode}. */
  private FileSystemDisk(Path directory, boolean isDirectPreferred, String fileMode) {
    this.directory = directory.toAbsolutePath();
    this.isDirectPreferred = isDirectPreferred;
    filePermissions =
        PosixFilePermissions.asFileAttribute(PosixFilePermissions.fromString(fileMode));
  }

  /** Its new files are closed to other users, whom an existing {@code directory} may admit. */
  public static FileSystemDisk openBackupTarget(Path directory) {
    return new FileSystemDisk(directory, true, "rw-rw----");
  }

  @Override
  public String getLocation() {
    return directory.toString();
  }

  @Override
  public ByteBuffer allocateBuffer(int capacityBytes) {
    return bufferPool.acquireBuffer(capacityBytes);
  }

  @Override
  public void releaseBuffer(ByteBuffer buffer) {
    bufferPool.releaseBuffer(buffer);
  }

  @Override
  public Lock acquireLock() {
    Lock lock = lockDirectory();
    try {
      syncParentIfPossible();
      listFiles().stream()
          .map(directory::resolve)
          .filter(Files::isRegularFile)
          .forEach(PageCache::evictFile);
      return lock;
    } catch (RuntimeException exception) {
      lock.close();
      throw exception;
    }
  }

  /** Returns whether another process holds the lock. It needs only read access. */
  public boolean isLocked() {
    Path path = directory.resolve(LOCK_NAME);
    try (FileChannel channel = FileChannel.open(path, READ)) {
      return channel.tryLock(0, Long.MAX_VALUE, true) == null;
    } catch (NoSuchFileException _) {
      return false;
    } catch (IOException exception) {
      throw translateException("test", path, exception);
    }
  }

  /** The directory's entry may not be durable if an operator or a killed process created it. */
  private void syncParentIfPossible() {
    try {
      syncDirectory(directory.resolve(".."));
    } catch (IOException exception) {
      // The replica needs no access to the parent, which may also be on a read-only file system.
    }
  }

  private Lock lockDirectory() {
    try {
      createDirectoryDurably(directory);
      PrivateDirectories.createConfidentialDirectory(directory);
    } catch (IOException exception) {
      throw translateException("create", directory, exception);
    }
    try {
      return ProcessLock.acquire(directory.resolve(LOCK_NAME), "replica directory " + directory)
          ::close;
    } catch (NovaraException exception) {
      throw exception.getCause() instanceof IOException cause
          ? translateException("lock", directory, cause)
          : exception;
    }
  }

  @Override
  public List<String> listFiles() {
    try (Stream<Path> paths = Files.list(directory)) {
      return paths
          .map(path -> path.getFileName().toString())
          .filter(name -> !UNLISTED_NAMES.contains(name))
          .sorted()
          .toList();
    } catch (IOException exception) {
      throw translateException("list", directory, exception);
    } catch (UncheckedIOException exception) {
      // The stream wraps a failure to read or close the directory.
      throw translateException("list", directory, Objects.requireNonNull(exception.getCause()));
    }
  }

  @Override
  public boolean hasFile(String name) {
    Path path = directory.resolve(name);
    try {
      Files.readAttributes(path, BasicFileAttributes.class, LinkOption.NOFOLLOW_LINKS);
      return !UNLISTED_NAMES.contains(name);
    } catch (NoSuchFileException _) {
      return false;
    } catch (IOException exception) {
      throw translateException("access", path, exception);
    }
  }

  @Override
  public File open(String name, Mode mode) {
    Path path = directory.resolve(name);
    try {
      if (mode == Mode.CREATE) {
        // A separate step, because open(2) creates the file even when it then refuses O_DIRECT.
        FileChannel.open(path, Set.of(CREATE_NEW, WRITE), filePermissions).close();
      }
      return new ChannelFile(path, openChannel(path, mode != Mode.READ), mode);
    } catch (IOException exception) {
      throw translateException("open", path, exception);
    }
  }

  @Override
  public void rename(String sourceName, String targetName) {
    try {
      Files.move(
          directory.resolve(sourceName),
          directory.resolve(targetName),
          StandardCopyOption.ATOMIC_MOVE);
    } catch (IOException exception) {
      throw translateException("rename", directory.resolve(sourceName), exception);
    }
  }

  @Override
  public void delete(String name) {
    try {
      Files.deleteIfExists(directory.resolve(name));
    } catch (IOException exception) {
      throw translateException("delete", directory.resolve(name), exception);
    }
  }

  /**
   * Lets the first archival succeed on a full disk. The name of the archive stays free, for an
   * operator's link or copy.
   */
  public void createSpareArchive() {
    try {
      if (isArchiveAbsent()) {
        createDirectoryDurably(directory.resolve(SPARE_ARCHIVE_NAME));
      }
    } catch (IOException _) {
      // The replica needs no archive to run, and the first archival reports its own failure.
    }
  }

  private boolean isArchiveAbsent() {
    return Files.notExists(directory.resolve(ARCHIVE_NAME), LinkOption.NOFOLLOW_LINKS);
  }

  @Override
  public void addToArchive(String name, String archivedName) {
    Path archive = directory.resolve(ARCHIVE_NAME);
    try {
      // Several replicas can share the archive, and have equal names and even equal files.
      Object inode = Files.getAttribute(directory.resolve(name), "unix:ino");
      Path temporary = archive.resolve(archivedName + "." + inode + FileNames.TEMPORARY_SUFFIX);
      if (openArchive() == null) {
        createArchive(archive);
      }
      PrivateDirectories.removeOthersPermissions(archive);
      Files.deleteIfExists(temporary);
      try {
        if (!tryLinkFile(directory.resolve(name), temporary)) {
          copyFile(directory.resolve(name), temporary);
          createMarker(archive, MOUNTED_MARKER_NAME);
          createMarker(directory, EXTERNAL_MARKER_NAME);
        }
        Files.move(temporary, archive.resolve(archivedName), StandardCopyOption.ATOMIC_MOVE);
      } finally {
        // Also after a success: rename(2) does nothing if both names link the same file.
        Files.deleteIfExists(temporary);
      }
      syncDirectory(archive);
    } catch (DiskFailureException exception) {
      throw new ArchiveFailureException(String.valueOf(exception.getMessage()), exception);
    } catch (IOException exception) {
      NovaraException failure = translateException("add " + name + " to", archive, exception);
      throw failure instanceof DiskFullException
          ? failure
          : new ArchiveFailureException(String.valueOf(failure.getMessage()), exception);
    }
  }

  /**
   * Creates the markers of an archive on another mount, which releases before 0.6.0 did not. It
   * does nothing unless the archive has a file.
   */
  public void markExternalArchive() throws IOException {
    Path archive = directory.resolve(ARCHIVE_NAME);
    List<StoredFile> files =
        Files.exists(directory.resolve(EXTERNAL_MARKER_NAME))
            ? List.of()
            : StoredFile.listArchivedFiles(this);
    if (files.isEmpty()) {
      return;
    }
    Path link = directory.resolve(ARCHIVE_NAME + FileNames.TEMPORARY_SUFFIX);
    if (tryLinkFile(archive.resolve(files.getFirst().name()), link)) {
      Files.deleteIfExists(link);
    } else if (Files.exists(archive.resolve(files.getFirst().name()))) {
      createMarker(archive, MOUNTED_MARKER_NAME);
      createMarker(directory, EXTERNAL_MARKER_NAME);
    }
  }

  private void createArchive(Path archive) throws IOException {
    if (Files.deleteIfExists(directory.resolve(EXTERNAL_MARKER_NAME))) {
      syncDirectory(directory);
    }
    Path spare = directory.resolve(SPARE_ARCHIVE_NAME);
    if (Files.isDirectory(spare)) {
      Files.move(spare, archive, StandardCopyOption.ATOMIC_MOVE);
      syncDirectory(directory);
    }
    createDirectoryDurably(archive);
  }

  /** Returns false if {@code target} is on another mount, or on one without hard links. */
  private static boolean tryLinkFile(Path source, Path target) throws IOException {
    try {
      Files.createLink(target, source);
      return true;
    } catch (FileSystemException _) {
      return false;
    }
  }

  private static void copyFile(Path source, Path target) throws IOException {
    Files.copy(source, target);
    try (FileChannel channel = FileChannel.open(target, READ)) {
      channel.force(true);
    }
    if (Files.mismatch(source, target) >= 0) {
      throw new IOException("the copy differs from the original");
    }
  }

  private static void createMarker(Path parent, String name) throws IOException {
    try {
      Files.createFile(parent.resolve(name));
    } catch (FileAlreadyExistsException _) {
      // Its creator may have crashed before the sync.
    }
    syncDirectory(parent);
  }

  @Override
  public @Nullable Disk openArchive() {
    if (isArchiveAbsent()) {
      return null;
    }
    Path path = directory.resolve(ARCHIVE_NAME);
    var archive = new FileSystemDisk(path, isDirectPreferred);
    try {
      path.getFileSystem().provider().checkAccess(path, AccessMode.READ);
      if (!Files.notExists(directory.resolve(EXTERNAL_MARKER_NAME))
          && !Files.exists(path.resolve(MOUNTED_MARKER_NAME))
          && StoredFile.listFiles(archive).isEmpty()) {
        throw new IOException(
            "it has neither archived files nor the file %s; mount its file system, or create that file if the archive is meant to be empty"
                .formatted(MOUNTED_MARKER_NAME));
      }
    } catch (IOException exception) {
      throw translateException("access", path, exception);
    }
    return archive;
  }

  @Override
  public boolean hasSpareSpace() {
    java.io.File file = directory.toFile();
    return file.getUsableSpace() > Math.min(MAX_LOG_RESERVE_BYTES, file.getTotalSpace() / 8);
  }

  @Override
  public void syncDirectory() {
    try {
      syncDirectory(directory);
    } catch (IOException exception) {
      throw translateException("sync", directory, exception);
    }
  }

  // A static reference raises a javac warning that cannot be suppressed.
  private static OpenOption loadDirectOption() {
    try {
      return (OpenOption)
          Class.forName("com.sun.nio.file.ExtendedOpenOption").getField("DIRECT").get(null);
    } catch (ReflectiveOperationException exception) {
      throw new LinkageError("ExtendedOpenOption.DIRECT is missing", exception);
    }
  }

  private static void syncDirectory(Path path) throws IOException {
    try (FileChannel channel = FileChannel.open(path, READ)) {
      channel.force(true);
    }
  }

  private static void createDirectoryDurably(Path path) throws IOException {
    Path parent = path.getParent();
    if (parent != null && !Files.isDirectory(path)) {
      createDirectoryDurably(parent);
      PrivateDirectories.createDirectories(path);
      syncDirectory(parent);
    }
  }

  private FileChannel openChannel(Path path, boolean isWritable) throws IOException {
    var access = isWritable ? WRITE : READ;
    try {
      // The JDK demands that direct transfers are aligned to the file system's block size.
      if (isDirectPreferred && PAGE_BYTES % Files.getFileStore(path).getBlockSize() == 0) {
        return FileChannel.open(path, READ, access, DIRECT);
      }
    } catch (IOException | UnsupportedOperationException exception) {
      // The file system refuses O_DIRECT. Any other cause fails the buffered open too.
    }
    return FileChannel.open(path, READ, access);
  }

  // The JDK reports errno only as strerror text, which depends on the C library and the locale.
  private static NovaraException translateException(
      String operation, Path path, IOException exception) {
    String message = String.valueOf(exception.getMessage());
    if (message.contains(Libc.describeError(ENOSPC))
        || message.contains(Libc.describeError(EDQUOT))) {
      return new DiskFullException(path.toString());
    }
    return new DiskFailureException(
        IoErrors.formatMessage("cannot " + operation + " " + path, exception), exception);
  }

  /** With {@link Mode#READ}, a failure loses no data, and Linux still releases the descriptor. */
  static void closeChannel(Path path, Closeable channel, Mode mode) {
    try {
      channel.close();
    } catch (IOException exception) {
      NovaraException failure = translateException("close", path, exception);
      if (mode != Mode.READ) {
        throw failure;
      }
      System.getLogger(FileSystemDisk.class.getName())
          .log(System.Logger.Level.WARNING, String.valueOf(failure.getMessage()));
    }
  }

  private record ChannelFile(Path path, FileChannel channel, Mode mode) implements File {
    @Override
    public long getSize() {
      try {
        return channel.size();
      } catch (IOException exception) {
        throw translateException("read the size of", path, exception);
      }
    }

    @Override
    public void read(ByteBuffer buffer, long position) {
      try {
        long origin = position - buffer.position();
        // A read that ends inside a page reached the end of the file, and direct I/O cannot go on.
        boolean hasMore = true;
        while (hasMore && buffer.hasRemaining()) {
          hasMore =
              channel.read(buffer, origin + buffer.position()) > 0
                  && buffer.position() % PAGE_BYTES == 0;
        }
      } catch (IOException exception) {
        throw translateException("read", path, exception);
      }
    }

    @Override
    public void write(ByteBuffer buffer, long position) {
      try {
        long origin = position - buffer.position();
        while (buffer.hasRemaining()) {
          channel.write(buffer, origin + buffer.position());
        }
      } catch (IOException exception) {
        throw translateException("write", path, exception);
      }
    }

    @Override
    public void flush() {
      try {
        channel.force(false);
      } catch (IOException exception) {
        throw translateException("flush", path, exception);
      }
    }

    @Override
    public void close() {
      closeChannel(path, channel, mode);
    }
  }
}

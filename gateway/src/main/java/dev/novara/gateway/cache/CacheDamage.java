package dev.novara.gateway.cache;

import com.sleepycat.je.EnvironmentFailureException;
import com.sleepycat.je.dbi.EnvironmentFailureReason;
import dev.novara.protocol.runtime.AtomicFiles;
import java.io.EOFException;
import java.io.FileNotFoundException;
import java.io.IOException;
import java.lang.System.Logger.Level;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Set;

/**
 * Tells damaged files from a failure of the host, and sets them aside. A cache can have the only
 * copy of the sessions, so nothing here deletes a file of one.
 */
final class CacheDamage {
  private static final System.Logger LOGGER = System.getLogger(CacheDamage.class.getName());

  /** Berkeley DB also gives these reasons to the I/O errors that it wraps. */
  private static final Set<EnvironmentFailureReason> DAMAGE_REASONS =
      Set.of(
          EnvironmentFailureReason.BTREE_CORRUPTION,
          EnvironmentFailureReason.FOUND_COMMITTED_TXN,
          EnvironmentFailureReason.LOG_CHECKSUM,
          EnvironmentFailureReason.LOG_FILE_NOT_FOUND,
          EnvironmentFailureReason.LOG_INTEGRITY);

  private final Path directory;

  /** It has the description of damage whose files are not all set aside. */
  private final Path markerFile;

  CacheDamage(Path directory) {
    this.directory = directory;
    markerFile = directory.resolve("damage.txt");
  }

  /** Returns whether {@code failure} shows wrong or missing bytes, and no error of the host. */
  static boolean isDamage(Throwable failure) {
    boolean hasDamageReason = false;
    for (Throwable cause = failure; cause != null; cause = cause.getCause()) {
      if (cause instanceof EnvironmentFailureException exception) {
        hasDamageReason |= DAMAGE_REASONS.contains(exception.getReason());
      } else if (cause instanceof VirtualMachineError
          || (cause instanceof IOException exception && !isMissingData(exception))) {
        return false;
      }
    }
    return hasDamageReason;
  }

  /** Records {@code failure} if it is damage, because a start reads only some of the files. */
  void recordFailure(EnvironmentFailureException failure) {
    try {
      if (isDamage(failure)) {
        Files.writeString(markerFile, failure.getMessage() + "\n");
      }
    } catch (IOException exception) {
      failure.addSuppressed(exception);
    }
  }

  /** Moves the files to a new subdirectory, and returns true, if damage is recorded. */
  boolean tryMoveFiles() throws IOException {
    if (!Files.exists(markerFile)) {
      return false;
    }
    Path target = directory.resolve("damaged");
    for (int number = 2; Files.exists(target); number++) {
      target = directory.resolve("damaged." + number);
    }
    LOGGER.log(
        Level.WARNING,
        "moving the cache to " + target + ": " + Files.readString(markerFile).strip());
    Files.createDirectory(target);
    try (var files = Files.newDirectoryStream(directory, "*.jdb")) {
      for (Path file : files) {
        Files.move(file, target.resolve(file.getFileName()));
      }
    }
    AtomicFiles.renameDurably(markerFile, target.resolve(markerFile.getFileName()));
    return true;
  }

  /** The JDK has one exception for every failed open. Its message is "PATH (CAUSE)". */
  private static boolean isMissingData(IOException exception) {
    return exception instanceof EOFException
        || (exception instanceof FileNotFoundException
            && Files.notExists(
                Path.of(
                    String.valueOf(exception.getMessage()).replaceFirst(" \\([^()]*\\)$", ""))));
  }
}

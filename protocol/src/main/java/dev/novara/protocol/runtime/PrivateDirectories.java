package dev.novara.protocol.runtime;

import static java.nio.file.LinkOption.NOFOLLOW_LINKS;

import com.sun.security.auth.module.UnixSystem;
import dev.novara.protocol.NovaraException;
import java.io.IOException;
import java.nio.file.FileSystemException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermission;
import java.nio.file.attribute.PosixFilePermissions;

/** Creates directories that only their owner can access, and refuses those of other users. */
public final class PrivateDirectories {
  private static final long ROOT_USER_ID = 0;
  private static final int OTHERS_MODE_MASK = 0b111;

  private PrivateDirectories() {}

  /**
   * Creates {@code directory} and its missing parents. Existing ones keep their permissions.
   *
   * @throws NovaraException if another user could replace the directory's files
   */
  public static void createDirectories(Path directory) throws IOException {
    Files.createDirectories(
        directory,
        PosixFilePermissions.asFileAttribute(PosixFilePermissions.fromString("rwx------")));
    checkOwnership(directory);
  }

  /** As {@link #createDirectories}, and then {@link #removeOthersPermissions}. */
  public static void createConfidentialDirectory(Path directory) throws IOException {
    createDirectories(directory);
    removeOthersPermissions(directory);
  }

  /**
   * Does {@code chmod o-rwx} on the file or directory that {@code path} resolves to. The group's
   * permissions, the set-group-ID bit and the access control list stay.
   *
   * @throws IOException if the mode cannot be changed, or {@code path} is a directory that all
   *     users share, such as {@code /tmp}
   */
  public static void removeOthersPermissions(Path path) throws IOException {
    int mode = (int) Files.getAttribute(path, "unix:mode");
    if ((mode & OTHERS_MODE_MASK) == 0) {
      return;
    }
    String message = "every user has access to %s; run 'chmod o-rwx' on it".formatted(path);
    if (Files.isDirectory(path) && isWritableByAll(path)) {
      throw new IOException(message + ", or use a subdirectory");
    }
    try {
      Files.setAttribute(path, "unix:mode", mode & ~OTHERS_MODE_MASK);
    } catch (FileSystemException exception) {
      throw new IOException(message + " (" + exception.getMessage() + ")", exception);
    }
  }

  /**
   * Refuses a process of root if another user owns {@code directory}. That user could not open the
   * private directories that the process would create.
   */
  public static void checkRootIsOwner(Path directory) throws IOException {
    checkRootIsOwner(directory, new UnixSystem().getUid());
  }

  static void checkRootIsOwner(Path directory, long userId) throws IOException {
    if (userId == ROOT_USER_ID && (int) Files.getAttribute(directory, "unix:uid") != ROOT_USER_ID) {
      throw new NovaraException(
          "%s belongs to the user %s, who could not use the files that root creates; run the command as that user"
              .formatted(directory, Files.getOwner(directory).getName()));
    }
  }

  /**
   * Checks the owner and mode of {@code directory}, and the owner of each element of its path that
   * any user could have created first, as in {@code /dev/shm}.
   *
   * @throws NovaraException if another user could replace the directory's files
   */
  public static void checkOwnership(Path directory) throws IOException {
    checkOwnership(directory, new UnixSystem().getUid());
  }

  static void checkOwnership(Path directory, long userId) throws IOException {
    checkOwner(directory, directory.toRealPath(), userId);
    if (isWritableByAll(directory)) {
      throw new NovaraException(
          "cannot use %s: every user may write to it; run 'chmod o-w' on it, or use a subdirectory"
              .formatted(directory));
    }
    for (Path path = directory.toAbsolutePath(), parent = path.getParent();
        parent != null;
        path = parent, parent = path.getParent()) {
      if (isWritableByAll(parent)) {
        checkOwner(directory, path, userId);
      }
    }
  }

  private static void checkOwner(Path directory, Path path, long userId) throws IOException {
    long ownerId =
        Integer.toUnsignedLong((int) Files.getAttribute(path, "unix:uid", NOFOLLOW_LINKS));
    if (ownerId != userId && ownerId != ROOT_USER_ID) {
      throw new NovaraException(
          "cannot use %s: %s belongs to the user %s, but this process has the user id %d"
              .formatted(directory, path, Files.getOwner(path, NOFOLLOW_LINKS).getName(), userId));
    }
  }

  private static boolean isWritableByAll(Path directory) throws IOException {
    return Files.getPosixFilePermissions(directory).contains(PosixFilePermission.OTHERS_WRITE);
  }
}

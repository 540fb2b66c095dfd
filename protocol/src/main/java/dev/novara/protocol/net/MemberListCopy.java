package dev.novara.protocol.net;

import dev.novara.protocol.NovaraException;
import dev.novara.protocol.runtime.AtomicFiles;
import java.io.IOException;
import java.lang.System.Logger.Level;
import java.nio.file.Files;
import java.nio.file.Path;

/**
 * A replica's second copy of the member list, beside its log. The replica has promised to keep each
 * list that it has confirmed, also if its key directory is overwritten by an older one.
 */
public final class MemberListCopy {
  private static final System.Logger LOGGER = System.getLogger(MemberListCopy.class.getName());

  private final Path keyDirectory;
  private final Path replicaDirectory;

  public MemberListCopy(Path keyDirectory, Path replicaDirectory) {
    this.keyDirectory = keyDirectory;
    this.replicaDirectory = replicaDirectory;
  }

  /** Stores the copy in the key directory if it is newer. Call it before the keys are loaded. */
  public void restoreList() {
    KeyDirectory keys = KeyDirectory.open(keyDirectory);
    MemberList stored = keys.readMembers();
    MemberList copy = readCopy();
    if (stored.isSameOrLater(copy) || !keys.isSignedByOperator(copy)) {
      return;
    }
    if (!copy.supersedes(stored)) {
      throw new NovaraException(
          "%s lacks changes of %s, which this replica has confirmed; delete the first file, which the next start then restores"
              .formatted(keyDirectory.resolve(MemberFile.NAME), getPath()));
    }
    MemberFile.storeList(keyDirectory, copy);
    LOGGER.log(
        Level.WARNING,
        "%s was outdated, and is restored from %s"
            .formatted(keyDirectory.resolve(MemberFile.NAME), getPath()));
  }

  /** Writes the present list and each later one, on threads that a hung disk may block. */
  public void followList(Credentials credentials) {
    Runnable task = () -> MemberTasks.startTask(() -> writeCopy(credentials));
    credentials.getKeyRing().setAdoptionHandler(task);
    task.run();
  }

  /** The key directory has the list, so a full disk must not block a change of members. */
  private synchronized void writeCopy(Credentials credentials) {
    MemberList list = credentials.getMembers();
    try {
      if (list.getVersion() != 0 && !list.equals(readCopy())) {
        AtomicFiles.replaceDurably(getPath(), file -> Files.write(file, list.getEncoding()));
      }
    } catch (IOException exception) {
      LOGGER.log(Level.WARNING, "cannot write " + getPath() + ": " + exception.getMessage());
    }
  }

  /** A damaged copy counts as none, and is then written again. */
  private MemberList readCopy() {
    try {
      return MemberFile.readList(replicaDirectory);
    } catch (NovaraException _) {
      return MemberList.EMPTY;
    }
  }

  private Path getPath() {
    return replicaDirectory.resolve(MemberFile.NAME);
  }
}

package dev.novara.platform.grant;

import static dev.novara.platform.file.AccessControlLists.NONE;
import static dev.novara.platform.file.AccessControlLists.READ;
import static dev.novara.platform.file.AccessControlLists.READ_WRITE;
import static dev.novara.platform.file.AccessControlLists.SEARCH;

import dev.novara.platform.file.AccessControlLists;
import dev.novara.protocol.IoErrors;
import dev.novara.protocol.Limits;
import dev.novara.protocol.NovaraException;
import dev.novara.protocol.lane.EventFiles;
import dev.novara.protocol.lane.LaneDirectory;
import dev.novara.protocol.lane.LaneFileReplacement;
import dev.novara.protocol.net.KeyDirectory;
import dev.novara.protocol.net.Principal;
import dev.novara.protocol.runtime.PrivateDirectories;
import dev.novara.protocol.runtime.ProcessLock;
import java.io.IOException;
import java.lang.System.Logger.Level;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermission;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BiConsumer;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.agrona.CloseHelper;

/** Gives the user of each {@link LaneGrant} of this host access to that lane's files and key. */
public final class LaneGrants {
  private static final long RETRY_INTERVAL_NANOS = 2_000_000_000;
  private static final System.Logger LOGGER = System.getLogger(LaneGrants.class.getName());

  /** The total for all lanes. The start then continues, and so do the threads of its grants. */
  private static final Duration START_TIMEOUT = Duration.ofSeconds(10);

  private interface LockStrategy {
    ProcessLock acquireLock(Path path, String resourceName);
  }

  private final Path keyDirectory;
  private final List<Path> laneDirectories;

  /** {@code laneDirectories} are those of this host. They need not exist yet. */
  public LaneGrants(Path keyDirectory, List<Path> laneDirectories) {
    this.keyDirectory = keyDirectory;
    this.laneDirectories = laneDirectories;
  }

  /** Returns the stored grants. One that cannot be read is logged, and leaves its lane closed. */
  public static List<LaneGrant> readGrants(Path keyDirectory, int laneCount) {
    List<LaneGrant> grants = new ArrayList<>();
    for (int lane = 0; lane < laneCount; lane++) {
      try {
        Optional.ofNullable(LaneGrant.read(keyDirectory, lane)).ifPresent(grants::add);
      } catch (NovaraException exception) {
        logFailure(lane, exception);
      }
    }
    return grants;
  }

  /**
   * Removes the access of each stored grant whose user no longer has its id. It opens nothing,
   * because only the log shows whether a stored grant has ended.
   */
  public static void closeInvalidGrants(Path keyDirectory, Path laneDirectory, int laneCount) {
    runForEachGrant(
        readGrants(keyDirectory, laneCount),
        START_TIMEOUT,
        (grant, firstAttempt) -> {
          OptionalInt userId = AccessControlLists.findUserId(grant.userName());
          if (!userId.equals(OptionalInt.of(grant.userId()))) {
            tryRestoreGrant(keyDirectory, laneDirectory, grant, userId);
          }
          firstAttempt.countDown();
        });
  }

  /**
   * Applies {@code grants}, which the log has confirmed, to a prepared lane directory. A grant that
   * fails is logged and leaves its lane closed, so that it cannot stop the venue. That of an
   * unknown user is applied once the name is known, because an outage of the name service looks
   * like a deleted user. One that a paused process delays is applied once that process continues or
   * ends.
   */
  public static void restoreGrants(Path keyDirectory, Path laneDirectory, List<LaneGrant> grants) {
    restoreGrants(keyDirectory, laneDirectory, grants, AccessControlLists::findUserId);
  }

  static void restoreGrants(
      Path keyDirectory,
      Path laneDirectory,
      List<LaneGrant> grants,
      Function<String, OptionalInt> userIdFinder) {
    restoreGrants(keyDirectory, laneDirectory, grants, userIdFinder, START_TIMEOUT);
  }

  static void restoreGrants(
      Path keyDirectory,
      Path laneDirectory,
      List<LaneGrant> grants,
      Function<String, OptionalInt> userIdFinder,
      Duration timeout) {
    runForEachGrant(
        grants,
        timeout,
        (grant, firstAttempt) -> {
          OptionalInt userId = userIdFinder.apply(grant.userName());
          tryRestoreGrant(keyDirectory, laneDirectory, grant, userId);
          firstAttempt.countDown();
          if (userId.isEmpty()) {
            retryGrant(keyDirectory, laneDirectory, grant, userIdFinder);
          }
        });
  }

  /** Starts a thread for each grant, and waits until {@code task} releases its latch. */
  private static void runForEachGrant(
      List<LaneGrant> grants, Duration timeout, BiConsumer<LaneGrant, CountDownLatch> task) {
    long deadlineNanos = System.nanoTime() + timeout.toNanos();
    for (LaneGrant grant : grants) {
      var firstAttempt = new CountDownLatch(1);
      Thread.ofPlatform()
          .name("grant-restorer")
          .daemon()
          .start(() -> task.accept(grant, firstAttempt));
      try {
        if (!firstAttempt.await(deadlineNanos - System.nanoTime(), TimeUnit.NANOSECONDS)) {
          LOGGER.log(
              Level.WARNING,
              "the grant of lane "
                  + grant.lane()
                  + " waits for another process's lock or the name service");
        }
      } catch (InterruptedException _) {
        Thread.currentThread().interrupt();
      }
    }
  }

  private static void tryRestoreGrant(
      Path keyDirectory, Path laneDirectory, LaneGrant grant, OptionalInt userId) {
    try {
      restoreIfCurrent(keyDirectory, laneDirectory, grant, userId);
    } catch (IOException | NovaraException exception) {
      logFailure(grant.lane(), exception);
    }
  }

  private static void retryGrant(
      Path keyDirectory,
      Path laneDirectory,
      LaneGrant grant,
      Function<String, OptionalInt> userIdFinder) {
    OptionalInt userId = OptionalInt.empty();
    while (userId.isEmpty() && grant.hasFile(keyDirectory)) {
      LockSupport.parkNanos(RETRY_INTERVAL_NANOS);
      userId = userIdFinder.apply(grant.userName());
    }
    try {
      if (restoreIfCurrent(keyDirectory, laneDirectory, grant, userId)) {
        LOGGER.log(Level.INFO, "lane " + grant.lane() + " is open to " + grant.userName());
      }
    } catch (IOException | NovaraException exception) {
      logFailure(grant.lane(), exception);
    }
  }

  private static void logFailure(int lane, Exception cause) {
    LOGGER.log(Level.ERROR, "cannot restore the grant of lane " + lane + ": " + cause.getMessage());
  }

  /** Returns false if {@code grant} has ended or changed since it was read. */
  private static boolean restoreIfCurrent(
      Path keyDirectory, Path laneDirectory, LaneGrant grant, OptionalInt userId)
      throws IOException {
    try (var _ = lockGrant(laneDirectory, grant, LaneGrants::acquireStartLock)) {
      boolean isCurrent = grant.equals(LaneGrant.read(keyDirectory, grant.lane()));
      if (isCurrent) {
        checkNotRevoked(keyDirectory, grant);
        restoreGrant(keyDirectory, laneDirectory, grant, userId);
      }
      return isCurrent;
    }
  }

  private static void checkNotRevoked(Path keyDirectory, LaneGrant grant) {
    if (grant.isRevoked(keyDirectory)) {
      throw new NovaraException(
          "%s gets no access to new files of lane %d, because %s records both a grant and a revocation; run 'novara lane revoke', or repeat 'novara lane grant'"
              .formatted(grant.userName(), grant.lane(), keyDirectory));
    }
  }

  /** Unlike a command, a start cannot be asked to repeat its change. */
  private static ProcessLock acquireStartLock(Path path, String unusedResourceName) {
    return ProcessLock.waitForLockWithoutTimeout(path);
  }

  /** Excludes a start from a revocation. The key directory can be read-only for a start. */
  private static ProcessLock lockGrant(
      Path laneDirectory, LaneGrant grant, LockStrategy lockStrategy) {
    return lockStrategy.acquireLock(
        LaneDirectory.getLanePath(laneDirectory, grant.lane(), "grant-lock"),
        "the grant of lane " + grant.lane());
  }

  /** {@code userId} is the one that the grant's user has now. */
  private static void restoreGrant(
      Path keyDirectory, Path laneDirectory, LaneGrant grant, OptionalInt userId)
      throws IOException {
    if (userId.equals(OptionalInt.of(grant.userId()))) {
      setLaneAccess(laneDirectory, grant, READ_WRITE, true, LaneGrants::acquireStartLock);
      setKeyAccess(keyDirectory, grant, READ);
      // A copy for another host has no lists, because a user id can mean another user there.
      setDirectoryAccess(keyDirectory, grant, true, LaneGrants::acquireStartLock);
      return;
    }
    String problem =
        "%s does not have the user id %s on this host; %srun 'novara lane revoke', and grant the lane again"
            .formatted(
                grant.userName(),
                Integer.toUnsignedString(grant.userId()),
                userId.isEmpty() ? "unless the name service is down, " : "");
    try {
      setLaneFileAccess(laneDirectory, grant, NONE);
      setKeyAccess(keyDirectory, grant, NONE);
    } catch (IOException exception) {
      throw IoErrors.createException(problem + ". That id's access cannot be removed", exception);
    }
    throw new NovaraException(problem);
  }

  /** Compares the names too, because a new user can get the id of a deleted one. */
  public void checkNoOtherUser(LaneGrant grant) {
    LaneGrant previous = LaneGrant.read(keyDirectory, grant.lane());
    if (previous != null
        && (previous.userId() != grant.userId() || !previous.userName().equals(grant.userName()))) {
      throw previous.createConflictException();
    }
    for (int userId : listUserIds(grant.lane())) {
      if (userId != grant.userId()) {
        throw new NovaraException(
            "user id %s can open the files of lane %d, although %s has no such grant; run 'novara lane revoke' first"
                .formatted(Integer.toUnsignedString(userId), grant.lane(), keyDirectory));
      }
    }
  }

  /**
   * Returns the users that can open the lane's files on this host, whether or not the key directory
   * has their grants: it can have been replaced by a copy.
   */
  public List<Integer> listUserIds(int lane) {
    List<Integer> userIds = new ArrayList<>();
    for (Path directory : laneDirectories) {
      for (String extension : List.of("requests", "events")) {
        Path path = LaneDirectory.getLanePath(directory, lane, extension);
        try {
          userIds.addAll(Files.exists(path) ? AccessControlLists.listUserIds(path) : List.of());
        } catch (IOException exception) {
          throw IoErrors.createException("cannot read the permissions of " + path, exception);
        }
      }
    }
    return userIds.stream().distinct().toList();
  }

  /** Opens a new key file to the user of {@code grant}, unless the grant has ended meanwhile. */
  public void reapplyGrant(LaneGrant grant) {
    try (var _ = lockAllGrants()) {
      if (grant.equals(LaneGrant.read(keyDirectory, grant.lane()))) {
        checkNotRevoked(keyDirectory, grant);
        setAccess(grant, true, true);
      }
    } catch (IOException exception) {
      throw IoErrors.createException("cannot grant lane " + grant.lane(), exception);
    }
  }

  /** Stores and applies {@code grant}, which may replace one of the same user. */
  public void addGrant(LaneGrant grant) {
    try (var _ = lockAllGrants()) {
      checkNoOtherUser(grant);
      // Stored first, so that no access exists that a revocation would not find.
      grant.write(keyDirectory);
      setAccess(grant, true, true);
    } catch (IOException exception) {
      throw IoErrors.createException("cannot grant lane " + grant.lane(), exception);
    }
  }

  /** Ends {@code grant}, and replaces the files that its user's processes may have open. */
  public void removeGrant(LaneGrant grant) {
    List<ProcessLock> locks = new ArrayList<>();
    try {
      locks.add(lockAllGrants());
      boolean hasOtherLane =
          IntStream.range(0, Limits.MAX_LANES)
              .filter(lane -> lane != grant.lane())
              .mapToObj(lane -> LaneGrant.read(keyDirectory, lane))
              .filter(Objects::nonNull)
              .anyMatch(other -> other.userId() == grant.userId());
      checkControlFiles(grant);
      List<Path> directories = listPreparedDirectories();
      removeAccess(grant, directories, hasOtherLane, locks);
      if (grant.hasFile(keyDirectory)) {
        grant.markEnded(keyDirectory);
      }
      // A start that has prepared its directory meanwhile can have read the grant before its end.
      List<Path> newDirectories =
          listPreparedDirectories().stream().filter(path -> !directories.contains(path)).toList();
      if (!newDirectories.isEmpty()) {
        removeAccess(grant, newDirectories, hasOtherLane, locks);
      }
    } catch (IOException exception) {
      throw IoErrors.createException("cannot revoke lane " + grant.lane(), exception);
    } finally {
      CloseHelper.closeAll(locks);
    }
  }

  /**
   * Removes a grant whose end the log has recorded, and whose key is revoked. The lane's files come
   * first, because the key directory can be read-only.
   */
  public void discardGrant(LaneGrant grant) {
    if (listUserIds(grant.lane()).contains(grant.userId())) {
      for (Path directory : listPreparedDirectories()) {
        try (var _ = lockGrant(directory, grant, ProcessLock::waitForLock)) {
          LaneFileReplacement.replaceFiles(directory, grant.lane());
        } catch (IOException exception) {
          throw IoErrors.createException("cannot close lane " + grant.lane(), exception);
        }
      }
    }
    removeGrant(grant);
    grant.deleteEnded(keyDirectory);
  }

  /** Excludes other commands, also for other lanes: a user's grants share list entries. */
  private ProcessLock lockAllGrants() throws IOException {
    PrivateDirectories.checkOwnership(keyDirectory);
    return ProcessLock.waitForLock(keyDirectory.resolve(".grants.lock"), "the list of lane grants");
  }

  /** Adds the grant's lock in each of {@code directories} to {@code locks}. */
  private void removeAccess(
      LaneGrant grant, List<Path> directories, boolean hasOtherLane, List<ProcessLock> locks)
      throws IOException {
    for (Path directory : directories) {
      // A sequencer could not open the new files of another user.
      PrivateDirectories.checkOwnership(directory);
      locks.add(lockGrant(directory, grant, ProcessLock::waitForLock));
      LaneFileReplacement.createMissingFiles(directory, grant.lane());
    }
    setAccess(grant, false, hasOtherLane);
    for (Path directory : directories) {
      LaneFileReplacement.replaceFiles(directory, grant.lane());
    }
  }

  /** A user gets access only after the directory's preparation, which ends with that file. */
  private void checkControlFiles(LaneGrant grant) throws IOException {
    for (Path directory : laneDirectories) {
      Path controlPath = LaneDirectory.getControlPath(directory);
      Path requestsPath = LaneDirectory.getLanePath(directory, grant.lane(), "requests");
      if (Files.exists(requestsPath)
          && AccessControlLists.hasUserPermissions(requestsPath, grant.userId(), READ_WRITE)
          && Files.notExists(controlPath)) {
        throw new NovaraException(
            "cannot revoke lane %d, because %s was deleted; stop this host's sequencers and guards, delete that directory, start them, and repeat"
                .formatted(grant.lane(), controlPath));
      }
    }
  }

  private List<Path> listPreparedDirectories() {
    return laneDirectories.stream()
        .filter(directory -> Files.exists(LaneDirectory.getControlPath(directory)))
        .toList();
  }

  private static void setKeyAccess(Path keyDirectory, LaneGrant grant, int permissions)
      throws IOException {
    Path keyFile = KeyDirectory.open(keyDirectory).getKeyPath(Principal.ofLane(grant.lane()));
    // A sequencer's key directory can be read-only.
    if (Files.exists(keyFile)
        && !AccessControlLists.hasUserPermissions(keyFile, grant.userId(), permissions)) {
      AccessControlLists.setUserPermissions(keyFile, grant.userId(), permissions);
    }
  }

  private void setAccess(LaneGrant grant, boolean hasLane, boolean hasAnyLane) throws IOException {
    setKeyAccess(keyDirectory, grant, hasLane ? READ : NONE);
    setDirectoryAccess(keyDirectory, grant, hasAnyLane, ProcessLock::waitForLock);
    for (Path directory : listPreparedDirectories()) {
      setLaneAccess(
          directory, grant, hasLane ? READ_WRITE : NONE, hasAnyLane, ProcessLock::waitForLock);
    }
  }

  private static void setLaneFileAccess(Path directory, LaneGrant grant, int permissions)
      throws IOException {
    // The user cannot create files in the directory, so the lock file must exist.
    Path lockPath = LaneDirectory.getLanePath(directory, grant.lane(), "lock");
    if (Files.notExists(lockPath)) {
      CloseHelper.close(ProcessLock.tryAcquire(lockPath));
    }
    for (String extension : List.of("requests", "events", "lock")) {
      Path path = LaneDirectory.getLanePath(directory, grant.lane(), extension);
      AccessControlLists.setUserPermissions(path, grant.userId(), permissions);
    }
  }

  private static void setLaneAccess(
      Path directory,
      LaneGrant grant,
      int lanePermissions,
      boolean hasAnyLane,
      LockStrategy lockStrategy)
      throws IOException {
    setLaneFileAccess(directory, grant, lanePermissions);
    for (Path path :
        List.of(EventFiles.getFinalityPath(directory), LaneDirectory.getControlPath(directory))) {
      setSharedAccess(path, directory, grant, hasAnyLane ? READ : NONE, lockStrategy);
    }
    setDirectoryAccess(directory, grant, hasAnyLane, lockStrategy);
  }

  /** Includes the parent, which is private too if the same process created it. */
  private static void setDirectoryAccess(
      Path directory, LaneGrant grant, boolean isSearchable, LockStrategy lockStrategy)
      throws IOException {
    for (Path path : List.of(directory, directory.resolve(".."))) {
      if (!Files.getPosixFilePermissions(path).contains(PosixFilePermission.OTHERS_EXECUTE)) {
        Path lockDirectory = Files.isWritable(path) ? path : directory;
        setSharedAccess(path, lockDirectory, grant, isSearchable ? SEARCH : NONE, lockStrategy);
      }
    }
  }

  /**
   * Changes a list that has entries of several grants. The lock of a directory's list is in that
   * directory, because key and lane directories can have a common parent.
   */
  private static void setSharedAccess(
      Path path, Path lockDirectory, LaneGrant grant, int permissions, LockStrategy lockStrategy)
      throws IOException {
    if (AccessControlLists.hasUserPermissions(path, grant.userId(), permissions)) {
      return;
    }
    Path lockPath = lockDirectory.toRealPath().resolve(".access.lock");
    try (var _ = lockStrategy.acquireLock(lockPath, "the access control list of " + path)) {
      AccessControlLists.setUserPermissions(path, grant.userId(), permissions);
    }
  }
}

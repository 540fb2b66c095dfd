package dev.novara.platform.grant;

import static dev.novara.platform.file.AccessControlLists.getUserPermissions;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.novara.platform.file.AccessControlLists;
import dev.novara.protocol.ExpectedToFail;
import dev.novara.protocol.NovaraException;
import dev.novara.protocol.VenueSettings;
import dev.novara.protocol.lane.EventFiles;
import dev.novara.protocol.lane.LaneDirectory;
import dev.novara.protocol.lane.LaneFileReplacement;
import dev.novara.protocol.lane.LaneSettings;
import dev.novara.protocol.net.KeyDirectory;
import dev.novara.protocol.runtime.ProcessLock;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.attribute.PosixFilePermissions;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.OptionalInt;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class LaneFileReplacementTest {
  private final LaneGrant grant =
      new LaneGrant(1, "nobody", AccessControlLists.findUserId("nobody").orElseThrow(), List.of(1));

  @TempDir private Path root;
  private Path directory;
  private LaneGrants grants;
  private LaneFileReplacement replacement;

  @BeforeEach
  void grantLane() {
    directory = root.resolve("lanes");
    LaneDirectory.prepare(
        directory, new LaneSettings(new VenueSettings(2, 2, 100), 1, 5_000, 10_000_000));
    KeyDirectory.create(root.resolve("keys"), 1, 2);
    grants = new LaneGrants(root.resolve("keys"), List.of(directory));
    grants.addGrant(grant);
    replacement = new LaneFileReplacement(directory, 1);
  }

  @Test
  void needsNoFreeSpace() throws IOException {
    grants.removeGrant(grant);

    assertThat(replacement.consumeReplacement()).isTrue();
    assertThat(replacement.consumeReplacement()).isFalse();
    Process stat =
        new ProcessBuilder(
                "stat", "-c", "%b", "lane-1.requests", "lane-1.events", "lane-1.replaced")
            .directory(directory.toFile())
            .start();
    assertThat(new String(stat.getInputStream().readAllBytes(), StandardCharsets.UTF_8).lines())
        .as("allocated blocks")
        .containsExactly("0", "0", "0");
  }

  @Test
  void revocationInvalidatesTheOldRingOfASequencerThatIsDown() {
    try (EventFiles oldFiles = EventFiles.openLane(directory, 1)) {
      assertThat(oldFiles.getRing(1, 0).isRetained(0)).isTrue();

      grants.removeGrant(grant);

      assertThat(oldFiles.getRing(1, 0).isRetained(0)).isFalse();
    }
    try (EventFiles newFiles = EventFiles.openLane(directory, 1)) {
      assertThat(newFiles.getRing(1, 0).isRetained(0)).isTrue();
    }
  }

  @Test
  void repeatedRevocationInvalidatesTheRingThatAnInterruptedOneReplaced() throws IOException {
    try (EventFiles oldFiles = EventFiles.openLane(directory, 1)) {
      // This ends the first attempt after it has replaced the event file.
      Path counterPath = Files.createDirectory(directory.resolve("lane-1.replaced"));
      assertThatThrownBy(() -> grants.removeGrant(grant)).isInstanceOf(NovaraException.class);
      Files.delete(counterPath);

      grants.removeGrant(grant);

      assertThat(oldFiles.getRing(1, 0).isRetained(0)).isFalse();
    }
    assertThat(directory.resolve("lane-1.old-events")).doesNotExist();
  }

  @Test
  void revocationThatWasInterruptedBeforeItReplacedTheEventFileInvalidatesNoRing()
      throws IOException {
    Files.createLink(directory.resolve("lane-1.old-events"), directory.resolve("lane-1.events"));
    try (EventFiles files = EventFiles.openLane(directory, 1)) {
      replacement.invalidateOldRing(files.getFirstIntactOffset(0));
      assertThat(files.getRing(1, 0).isRetained(0)).isTrue();

      grants.removeGrant(grant);

      assertThat(files.getRing(1, 0).isRetained(0)).isFalse();
    }
  }

  @Test
  void keyDirectoryThatIsCopiedOverAnOlderCopyRestoresNoRevokedGrant() throws IOException {
    Path copy = Files.createDirectory(root.resolve("copy"));
    copyKeyFiles(copy);
    grants.removeGrant(grant);
    copyKeyFiles(copy);

    LaneGrants.restoreGrants(copy, directory, LaneGrants.readGrants(copy, 2));
    assertThatThrownBy(() -> new LaneGrants(copy, List.of(directory)).reapplyGrant(grant))
        .hasMessageContaining("both a grant and a revocation");

    assertThat(getUserPermissions(directory.resolve("lane-1.requests"), grant.userId())).isZero();
    assertThat(getUserPermissions(copy.resolve("lane1.key"), grant.userId())).isZero();
  }

  @Test
  void copiedRevocationKeepsAnotherHostsRecordOfItsGrant() throws IOException {
    Path otherKeys = Files.createDirectory(root.resolve("other"));
    copyKeyFiles(otherKeys);
    grants.removeGrant(grant);

    copyKeyFiles(otherKeys);

    assertThat(LaneGrant.read(otherKeys, 1)).isEqualTo(grant);
  }

  @Test
  void grantThatIsCopiedOverAnOlderRevocationIsRestored() throws IOException {
    Path copy = Files.createDirectory(root.resolve("copy"));
    grants.removeGrant(grant);
    copyKeyFiles(copy);
    grant.write(root.resolve("keys"));
    copyKeyFiles(copy);

    LaneGrants.restoreGrants(copy, directory, LaneGrants.readGrants(copy, 2));

    assertThat(getUserPermissions(directory.resolve("lane-1.requests"), grant.userId()))
        .isEqualTo(AccessControlLists.READ_WRITE);
  }

  private void copyKeyFiles(Path target) throws IOException {
    try (var files = Files.list(root.resolve("keys"))) {
      for (Path file : files.toList()) {
        Files.copy(file, target.resolve(file.getFileName()), StandardCopyOption.REPLACE_EXISTING);
      }
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"lane-1.requests", "lane-1.events"})
  void revocationReplacesADeletedFile(String fileName) throws IOException {
    Path path = directory.resolve(fileName);
    long sizeBytes = Files.size(path);
    Files.delete(path);

    grants.removeGrant(grant);

    assertThat(path).hasSize(sizeBytes);
    assertThat(replacement.consumeReplacement()).isTrue();
    assertThat(LaneGrant.read(root.resolve("keys"), 1)).isNull();
  }

  @Test
  void revocationIsRefusedIfTheControlFileWasDeleted() throws IOException {
    Files.delete(LaneDirectory.getControlPath(directory));

    assertThatThrownBy(() -> grants.removeGrant(grant)).hasMessageContaining("was deleted");
    assertThat(LaneGrant.read(root.resolve("keys"), 1)).isNotNull();
  }

  @Test
  void revocationCreatesANewPrivateLockFile() throws IOException {
    Path lockPath = directory.resolve("lane-1.lock");
    Path oldLockPath = Files.createLink(root.resolve("old.lock"), lockPath);

    grants.removeGrant(grant);

    assertThat(lockPath).exists();
    assertThat(Files.isSameFile(lockPath, oldLockPath)).isFalse();
    assertThat(getUserPermissions(lockPath, grant.userId())).isZero();
  }

  @Test
  void anotherUserWithTheIdOfTheGrantIsRefused() {
    assertThatThrownBy(
            () -> grants.addGrant(new LaneGrant(1, "successor", grant.userId(), List.of(1))))
        .hasMessageContaining("granted to nobody");
  }

  @Test
  void grantIsNotRestoredForAnIdThatItsUserNoLongerHas() throws IOException {
    Path keys = root.resolve("keys");
    grants.addGrant(new LaneGrant(0, "nobody", 54_321, List.of(0)));
    Path newDirectory = root.resolve("new-lanes");
    LaneDirectory.prepare(
        newDirectory, new LaneSettings(new VenueSettings(2, 2, 100), 1, 5_000, 10_000_000));

    LaneGrants.restoreGrants(keys, newDirectory, LaneGrants.readGrants(keys, 2));

    assertThat(getUserPermissions(newDirectory.resolve("lane-0.requests"), 54_321)).isZero();
    assertThat(getUserPermissions(keys.resolve("lane0.key"), 54_321)).isZero();
    assertThat(getUserPermissions(newDirectory.resolve("lane-1.requests"), grant.userId()))
        .isPositive();
  }

  @Test
  void startClosesTheLaneOfAnUnknownUserAndRestoresTheKeyOfAKnownOne() throws IOException {
    Path keys = root.resolve("keys");
    grants.addGrant(new LaneGrant(0, "no-such-user", 54_321, List.of(0)));
    AccessControlLists.setUserPermissions(
        keys.resolve("lane1.key"), grant.userId(), AccessControlLists.NONE);

    LaneGrants.restoreGrants(keys, directory, LaneGrants.readGrants(keys, 2));

    assertThat(getUserPermissions(directory.resolve("lane-0.requests"), 54_321)).isZero();
    assertThat(getUserPermissions(keys.resolve("lane0.key"), 54_321)).isZero();
    assertThat(getUserPermissions(keys.resolve("lane1.key"), grant.userId())).isPositive();
  }

  @Test
  void startOpensAKeyDirectoryThatWasCopiedWithoutItsLists() throws Exception {
    Path keys = copyKeyDirectory("--preserve=timestamps");
    assertThat(AccessControlLists.listUserIds(keys.resolve("lane1.key"))).isEmpty();

    LaneGrants.restoreGrants(keys, directory, LaneGrants.readGrants(keys, 2));

    assertThat(getUserPermissions(keys, grant.userId())).isEqualTo(AccessControlLists.SEARCH);
    assertThat(getUserPermissions(keys.resolve("lane1.key"), grant.userId())).isPositive();
  }

  @Test
  @ExpectedToFail(
      value = "the lists of the key directory name user ids",
      failure = "user ids that can read the copy")
  void copyOfAKeyDirectoryWithItsListsOpensNoKeyBeforeAStart() throws Exception {
    assertThat(AccessControlLists.listUserIds(copyKeyDirectory("--archive").resolve("lane1.key")))
        .as("user ids that can read the copy")
        .isEmpty();
  }

  @Test
  void laneOpensWhenAnOutageOfTheNameServiceEnds() throws Exception {
    restoreGrantsDuringOutage(() -> {});

    assertThat(getUserPermissions(directory.resolve("lane-1.requests"), grant.userId()))
        .isPositive();
    assertThat(getUserPermissions(root.resolve("keys/lane1.key"), grant.userId())).isPositive();
  }

  @Test
  void grantThatEndsDuringALookupOfItsUserStaysEnded() throws Exception {
    restoreGrantsDuringOutage(() -> grants.removeGrant(grant));

    assertThat(getUserPermissions(directory.resolve("lane-1.requests"), grant.userId())).isZero();
    assertThat(getUserPermissions(root.resolve("keys/lane1.key"), grant.userId())).isZero();
  }

  @Test
  void grantThatEndsDuringTheFirstLookupOfAStartStaysEnded() throws IOException {
    LaneGrants.restoreGrants(
        root.resolve("keys"),
        directory,
        LaneGrants.readGrants(root.resolve("keys"), 2),
        _ -> {
          grants.removeGrant(grant);
          return OptionalInt.of(grant.userId());
        });

    assertUserHasNoAccess(directory);
  }

  @Test
  void startWaitsForARevocationThatHasOnlyRemovedTheAccess() throws Exception {
    Path keys = root.resolve("keys");
    Thread start;
    try (var _ = acquireGrantLock()) {
      setUserAccess(AccessControlLists.NONE);
      start =
          runUntilBlocked(
              () -> LaneGrants.restoreGrants(keys, directory, LaneGrants.readGrants(keys, 2)));
      grant.markEnded(keys);
    }
    start.join();

    assertUserHasNoAccess(directory);
  }

  @Test
  void revocationWaitsForAStartThatHasReadTheGrant() throws Exception {
    Thread revocation;
    try (var _ = acquireGrantLock()) {
      revocation = runUntilBlocked(() -> grants.removeGrant(grant));
      setUserAccess(AccessControlLists.READ_WRITE);
    }
    revocation.join();

    assertUserHasNoAccess(directory);
  }

  @Test
  void revocationCoversADirectoryThatAStartCreatesMeanwhile() throws Exception {
    Path keys = root.resolve("keys");
    Path newDirectory = root.resolve("new-lanes");
    var hostGrants = new LaneGrants(keys, List.of(directory, newDirectory));
    Thread revocation;
    try (var _ = acquireGrantLock()) {
      revocation = runUntilBlocked(() -> hostGrants.removeGrant(grant));
      LaneDirectory.prepare(
          newDirectory, new LaneSettings(new VenueSettings(2, 2, 100), 1, 5_000, 10_000_000));
      replacement = new LaneFileReplacement(newDirectory, 1);
      LaneGrants.restoreGrants(keys, newDirectory, LaneGrants.readGrants(keys, 2));
    }
    revocation.join();

    assertUserHasNoAccess(newDirectory);
    assertThat(replacement.consumeReplacement()).isTrue();
  }

  @Test
  void keyReplacementThatReadTheGrantBeforeItsEndDoesNotRestoreIt() throws IOException {
    grants.removeGrant(grant);

    grants.reapplyGrant(grant);

    assertThat(LaneGrant.read(root.resolve("keys"), 1)).isNull();
    assertUserHasNoAccess(directory);
  }

  @Test
  void commandsWaitForARevocationThatHasNotEndedTheGrant() throws Exception {
    var otherGrant = new LaneGrant(0, grant.userName(), grant.userId(), List.of(0));
    List<Thread> commands;
    try (var _ = acquireGrantLock()) {
      commands =
          List.of(
              runUntilBlocked(() -> grants.removeGrant(grant)),
              runUntilBlocked(() -> grants.reapplyGrant(grant)),
              runUntilBlocked(() -> grants.addGrant(otherGrant)));
    }
    for (Thread command : commands) {
      command.join();
    }

    assertUserHasNoAccess(directory);
    assertThat(getUserPermissions(directory.resolve("control"), grant.userId()))
        .as("the access that the user's other lane needs")
        .isPositive();
  }

  @ParameterizedTest
  @ValueSource(strings = {"lanes/control", "lanes/finality", "lanes", "."})
  void pausedEditOfASharedListUndoesNoStartGrantOrRevocation(String name) throws Exception {
    Path path = root.resolve(name);
    AccessControlLists.setUserPermissions(path, grant.userId(), AccessControlLists.NONE);

    runDuringEdit(
        path,
        () ->
            LaneGrants.restoreGrants(
                root.resolve("keys"), directory, LaneGrants.readGrants(root.resolve("keys"), 2)));
    assertThat(getUserPermissions(path, grant.userId())).as("after the start").isPositive();

    runDuringEdit(path, () -> grants.removeGrant(grant));
    assertThat(getUserPermissions(path, grant.userId())).as("after the revocation").isZero();

    runDuringEdit(path, () -> grants.addGrant(grant));
    assertThat(getUserPermissions(path, grant.userId())).as("after the grant").isPositive();
  }

  @ParameterizedTest
  @ValueSource(strings = {"lanes/control", "keys/lane1.key"})
  void repeatedGrantRepairsAMaskThatChmodHasCleared(String name) throws IOException {
    Path path = root.resolve(name);
    Files.setPosixFilePermissions(path, PosixFilePermissions.fromString("rw-------"));

    grants.addGrant(grant);

    assertThat(PosixFilePermissions.toString(Files.getPosixFilePermissions(path)))
        .as("the mode, whose group bits are the mask")
        .isEqualTo("rw-r-----");
  }

  @ParameterizedTest
  @ValueSource(strings = {"lane-1.grant-lock", ".access.lock"})
  void startPassesAPausedLockHolderAndOpensTheLaneAfterItsEnd(String lockName) throws Exception {
    Path control = directory.resolve("control");
    AccessControlLists.setUserPermissions(control, grant.userId(), AccessControlLists.NONE);
    var grantThread = new CompletableFuture<Thread>();
    try (var _ = ProcessLock.acquire(directory.resolve(lockName), "the lock")) {
      LaneGrants.restoreGrants(
          root.resolve("keys"),
          directory,
          LaneGrants.readGrants(root.resolve("keys"), 2),
          _ -> {
            grantThread.complete(Thread.currentThread());
            return OptionalInt.of(grant.userId());
          },
          Duration.ZERO);
      waitUntilLockIsContended(grantThread.get());
      assertThat(getUserPermissions(control, grant.userId())).isZero();
    }
    grantThread.get().join();

    assertThat(getUserPermissions(control, grant.userId())).isPositive();
    assertThat(Files.getPosixFilePermissions(directory.resolve(lockName)))
        .as("the mode of the lock, which no lane's user may open")
        .isEqualTo(PosixFilePermissions.fromString("rw-------"));
  }

  /** Runs {@code action} between another process's read and write of the list of {@code path}. */
  private void runDuringEdit(Path path, Runnable action) throws Exception {
    Path lockPath =
        Files.isDirectory(path) ? path.resolve(".access.lock") : directory.resolve(".access.lock");
    Thread thread;
    try (var _ = ProcessLock.acquire(lockPath, "the list")) {
      int permissions = getUserPermissions(path, grant.userId());
      thread = Thread.ofPlatform().start(action);
      waitUntilLockIsContended(thread);
      AccessControlLists.setUserPermissions(path, grant.userId(), permissions);
    }
    thread.join();
  }

  /** Also returns if {@code thread} has ended. It may delegate the wait to another thread. */
  private static void waitUntilLockIsContended(Thread thread) {
    while (thread.isAlive() && !isAnyThreadWaitingForLock()) {
      Thread.onSpinWait();
    }
  }

  private static boolean isAnyThreadWaitingForLock() {
    return Thread.getAllStackTraces().values().stream()
        .map(Arrays::toString)
        .anyMatch(stack -> stack.contains("parkNanos") && stack.contains("ProcessLock.waitFor"));
  }

  private ProcessLock acquireGrantLock() {
    return ProcessLock.acquire(directory.resolve("lane-1.grant-lock"), "the grant");
  }

  /** Returns the thread of {@code action} once it waits for a lock, or has ended. */
  private static Thread runUntilBlocked(Runnable action) {
    Thread thread = Thread.ofPlatform().start(action);
    while (thread.isAlive() && thread.getState() != Thread.State.TIMED_WAITING) {
      Thread.onSpinWait();
    }
    return thread;
  }

  private List<Path> listGrantedFiles(Path laneDirectory) {
    return List.of(laneDirectory.resolve("lane-1.requests"), root.resolve("keys/lane1.key"));
  }

  private void setUserAccess(int permissions) throws IOException {
    for (Path path : listGrantedFiles(directory)) {
      AccessControlLists.setUserPermissions(path, grant.userId(), permissions);
    }
  }

  private void assertUserHasNoAccess(Path laneDirectory) throws IOException {
    for (Path path : listGrantedFiles(laneDirectory)) {
      assertThat(getUserPermissions(path, grant.userId())).as("access to %s", path).isZero();
    }
  }

  /** The first two lookups fail. Returns when the thread of the third has ended. */
  private void restoreGrantsDuringOutage(Runnable lastLookupAction) throws Exception {
    var lookupCount = new AtomicInteger();
    var retryThread = new CompletableFuture<Thread>();
    LaneGrants.restoreGrants(
        root.resolve("keys"),
        directory,
        LaneGrants.readGrants(root.resolve("keys"), 2),
        _ -> {
          if (lookupCount.incrementAndGet() <= 2) {
            return OptionalInt.empty();
          }
          lastLookupAction.run();
          retryThread.complete(Thread.currentThread());
          return OptionalInt.of(grant.userId());
        });
    retryThread.get(1, TimeUnit.MINUTES).join();
  }

  @Test
  void changesNothingInADirectoryThatOtherUsersControl() throws IOException {
    Files.setPosixFilePermissions(directory, PosixFilePermissions.fromString("rwxrwxrwx"));

    assertThatThrownBy(() -> grants.removeGrant(grant)).hasMessageContaining("cannot use");

    assertThat(replacement.consumeReplacement()).isFalse();
    assertThat(LaneGrant.read(root.resolve("keys"), 1)).isEqualTo(grant);
  }

  private Path copyKeyDirectory(String option) throws IOException, InterruptedException {
    var command = new ProcessBuilder("cp", "-r", option, "keys", "copy").directory(root.toFile());
    assertThat(command.start().waitFor()).isZero();
    return root.resolve("copy");
  }
}

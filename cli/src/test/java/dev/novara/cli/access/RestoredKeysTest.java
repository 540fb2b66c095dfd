package dev.novara.cli.access;

import static dev.novara.cli.CommandResult.runNovara;
import static java.nio.file.StandardCopyOption.REPLACE_EXISTING;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import dev.novara.cli.CommandResult;
import dev.novara.cli.FeedAccess;
import dev.novara.cli.HostFiles;
import dev.novara.cli.StoredCluster;
import dev.novara.cli.control.ControlOptions;
import dev.novara.cluster.config.Member;
import dev.novara.cluster.config.Role;
import dev.novara.cluster.launch.LocalCluster;
import dev.novara.platform.file.AccessControlLists;
import dev.novara.platform.grant.LaneGrant;
import dev.novara.protocol.ControlKind;
import dev.novara.protocol.ControlStep;
import dev.novara.protocol.ExpectedToFail;
import dev.novara.protocol.net.KeyDirectory;
import dev.novara.protocol.net.Principal;
import java.io.IOException;
import java.net.ServerSocket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.HashSet;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Stream;
import org.agrona.IoUtil;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import picocli.CommandLine;

/** Revokes keys that a history issued which a restore has lost, on real processes. */
class RestoredKeysTest {
  @TempDir private Path directory;
  private Path configFile;
  private Instant restoreTime;

  @Test
  void revokesKeysOfWhichNoRecordIsLeft() throws IOException {
    configFile = StoredCluster.VERSION_2.unpackFiles(directory);
    Path keys = directory.resolve("data/keys");
    Path oldPublicFile = Files.copy(keys.resolve("public.keys"), directory.resolve("old.keys"));
    restoreBackup();
    try (var _ = LocalCluster.start(configFile, directory)) {
      runCommand("set-limits --max-quantity 900 --max-notional 900000 --max-resting-orders 900")
          .assertSuccess();
      runCommand("key revoke --firm 0").assertSuccess();
      runCommand("key replace --firm 2").assertSuccess();
      runCommand("key replace --firm 3").assertSuccess();
    }
    for (String name : new String[] {"firm2.key", "firm3.key"}) {
      Files.move(keys.resolve(name), directory.resolve(name));
    }
    Path lostPublicFile = Files.move(keys.resolve("public.keys"), directory.resolve("lost.keys"));
    Files.copy(oldPublicFile, keys.resolve("public.keys"));
    // The second restore has the same generation as the history that issued the keys.
    restoreBackup();

    try (var _ = LocalCluster.start(configFile, directory)) {
      runCommand("key confirm").assertSuccess();
      runCommand("key revoke --firm 2").assertSuccess();
      runCommand("key replace --firm 3").assertSuccess();
      Path newKey = Files.move(keys.resolve("firm3.key"), directory.resolve("new.key"));
      for (int firm = 2; firm <= 3; firm++) {
        String name = "firm" + firm + ".key";
        Files.move(directory.resolve(name), keys.resolve(name));
        runCommand("book --key-of-firm " + firm).assertUserError("revoked");
      }
      Files.move(newKey, keys.resolve("firm3.key"), REPLACE_EXISTING);
      runCommand("book --key-of-firm 3").assertSuccess();

      runCommand("book --key-of-firm 0").assertSuccess();
      runCommand("key confirm " + lostPublicFile).assertSuccess();
      await()
          .atMost(Duration.ofMinutes(1))
          .pollInSameThread()
          .untilAsserted(() -> runCommand("book --key-of-firm 0").assertUserError("revoked"));
    }
  }

  @Test
  void secondRestoreThatAdoptsTheFirstOnesEpochNeedsItsOwnConfirmation() throws IOException {
    configFile = StoredCluster.VERSION_2.unpackFiles(directory);
    adoptEpochOfFirstRestore();

    assertKeyIsUnconfirmed();
  }

  @Test
  void returnedConfirmationOfAnAdoptedEpochIsRefused() throws IOException {
    unpackUpgradedBackup();
    Path confirmedFile = adoptEpochOfFirstRestore();
    Files.copy(confirmedFile, directory.resolve("data/keys/public.keys"), REPLACE_EXISTING);

    assertKeyIsUnconfirmed();
  }

  @Test
  @ExpectedToFail(
      value = "the files equal those of a cluster that was restored once and lost power",
      failure = "the firm's exit code")
  void returnedDisksAndConfirmationOfAnEarlierRestoreAreRefused() throws IOException {
    unpackUpgradedBackup();
    restoreBackup();
    try (var cluster = LocalCluster.start(configFile, directory)) {
      runCommand("halt").assertSuccess();
      runCommand("key confirm").assertSuccess();
      cluster.stopInOrder();
    }
    Path publicFile = directory.resolve("data/keys/public.keys");
    Path confirmedFile = Files.copy(publicFile, directory.resolve("first.keys"));
    restoreAndReturnDirectories(5);
    Files.copy(confirmedFile, publicFile, REPLACE_EXISTING);

    try (var _ = LocalCluster.start(configFile, directory)) {
      // A final step establishes the epoch, so the replicas have decided about the confirmation.
      runCommand("resume").assertSuccess();
      assertThat(runCommand("book --key-of-firm 0").exitCode())
          .as("the firm's exit code")
          .isNotZero();
    }
  }

  @Test
  void confirmationSurvivesARestartOnceTheIncarnationHasAStep() throws IOException {
    unpackUpgradedBackup();
    restoreBackup();
    // The first epoch has no step, so it differs from the confirmed one.
    try (var cluster = LocalCluster.start(configFile, directory)) {
      cluster.stopInOrder();
    }
    try (var cluster = LocalCluster.start(configFile, directory)) {
      runCommand("halt").assertSuccess();
      runCommand("key confirm").assertSuccess();
      cluster.stopInOrder();
    }
    assertKeyIsAccepted();
  }

  @Test
  void confirmationBeforeAnyOtherStepSurvivesAnElection() throws IOException {
    unpackUpgradedBackup();
    restoreBackup();
    try (var cluster = LocalCluster.start(configFile, directory)) {
      runCommand("key confirm").assertSuccess();
      cluster.stopInOrder();
    }
    assertKeyIsAccepted();
  }

  /** The first epoch after a restore of the stored backup has a step, which upgrades the log. */
  private void unpackUpgradedBackup() throws IOException {
    configFile = StoredCluster.VERSION_2.unpackFiles(directory);
    Path backup = directory.resolve("backup");
    IoUtil.delete(backup.toFile(), false);
    try (var cluster = LocalCluster.start(configFile, directory)) {
      runCommand("halt").assertSuccess();
      runCommand("resume").assertSuccess();
      runCommand("backup " + directory.resolve("data/replica0") + " -o " + backup).assertSuccess();
      cluster.stopInOrder();
    }
  }

  private void assertKeyIsAccepted() {
    try (var cluster = LocalCluster.start(configFile, directory)) {
      await()
          .atMost(Duration.ofMinutes(1))
          .pollInSameThread()
          .untilAsserted(() -> runCommand("book --key-of-firm 0").assertSuccess());
      cluster.stopInOrder();
    }
  }

  /**
   * Restores twice, and puts back directories that have only the first restore's epoch start. They
   * are four, so that every election adopts it. Returns a copy of that restore's public file.
   */
  private Path adoptEpochOfFirstRestore() throws IOException {
    restoreBackup();
    try (var cluster = LocalCluster.start(configFile, directory)) {
      // Unlike the command, this logs no step, as `key confirm` of release 0.5.0 did not.
      Duration timeout = Duration.ofMinutes(1);
      FeedAccess access = FeedAccess.load(cluster.getConfig(), Principal.OPERATOR, timeout);
      access.keys().confirmRevocations(IncarnationQuery.findHistory(access, timeout), List.of());
      cluster.stopInOrder();
    }
    Path confirmedFile =
        Files.copy(directory.resolve("data/keys/public.keys"), directory.resolve("first.keys"));
    restoreAndReturnDirectories(4);
    return confirmedFile;
  }

  private void restoreAndReturnDirectories(int replicaCount) throws IOException {
    for (int index = 0; index < replicaCount; index++) {
      Files.move(directory.resolve("data/replica" + index), directory.resolve("first" + index));
    }
    restoreBackup();
    for (int index = 0; index < replicaCount; index++) {
      IoUtil.delete(directory.resolve("data/replica" + index).toFile(), false);
      Files.move(directory.resolve("first" + index), directory.resolve("data/replica" + index));
    }
  }

  private void assertKeyIsUnconfirmed() {
    try (var _ = LocalCluster.start(configFile, directory)) {
      runCommand("book --key-of-firm 0").assertUserError("novara key confirm");
    }
  }

  @Test
  void keyOfAFirmThatARestoreHasLostCanBeRevoked() throws IOException {
    configFile = StoredCluster.VERSION_2.unpackFiles(directory);
    Path keys = directory.resolve("data/keys");
    KeyDirectory.open(keys).issueKeys(List.of(Principal.ofFirm(8)), 0);
    restoreBackup();
    try (var _ = LocalCluster.start(configFile, directory)) {
      runCommand("key confirm").assertSuccess();
      Path operatorHost = copyKeyDirectory();

      runNovara("key", "revoke", "--firm=8", "-c", operatorHost).assertUserError("copy that file");
      runCommand("book --key-of-firm 8").assertSuccess();
      Files.copy(
          directory.resolve("other-keys/public.keys"),
          keys.resolve("public.keys"),
          REPLACE_EXISTING);
      runNovara("key", "revoke", "--firm=8", "-c", operatorHost).assertSuccess();

      runCommand("book --key-of-firm 8").assertUserError("revoked");
      runNovara("firm", "add", "--firm=8", "-c", operatorHost).assertSuccess();
      runNovara("book", "--key-of-firm=8", "-c", operatorHost).assertSuccess();
      runCommand("book --key-of-firm 8").assertUserError("revoked");
    }
  }

  /** A replica that is down has only the log to learn the revocation from. */
  @Test
  void firmAddLogsARevocationThatTheReplicasHaveOnlyFromThePublicFile() throws IOException {
    configFile = StoredCluster.VERSION_2.unpackFiles(directory);
    KeyDirectory.open(directory.resolve("data/keys")).issueKeys(List.of(Principal.ofFirm(8)), 0);
    restoreBackup();
    Path oldKeyHost;
    try (var cluster = LocalCluster.start(configFile, directory)) {
      runCommand("key confirm").assertSuccess();
      oldKeyHost = copyKeyDirectory();
      runCommand("key revoke --firm 8").assertSuccess();
      runCommand("firm add --firm 8").assertSuccess();
      cluster.stopInOrder();
    }

    try (var _ = LocalCluster.start(oldKeyHost, directory)) {
      runNovara("book", "--key-of-firm=8", "-c", oldKeyHost).assertUserError("revoked");
      runCommand("book --key-of-firm 8").assertSuccess();
    }
  }

  @Test
  void firmThatIsAddedAgainGetsNoKeyOfTheLostHistory() throws IOException {
    configFile = StoredCluster.VERSION_2.unpackFiles(directory);
    Path keyFile = directory.resolve("data/keys/firm8.key");
    try (var _ = LocalCluster.start(configFile, directory)) {
      runCommand("firm add --firm 8").assertSuccess();
    }
    Path lostKey = Files.move(keyFile, directory.resolve("lost.key"));
    restoreBackup();

    try (var _ = LocalCluster.start(configFile, directory)) {
      runCommand("key confirm").assertSuccess();
      runCommand("firm add --firm 8").assertSuccess();
      Path newKey = Files.move(keyFile, directory.resolve("new.key"));
      Files.move(lostKey, keyFile);
      runCommand("book --key-of-firm 8").assertUserError("revoked");
      Files.move(newKey, keyFile, REPLACE_EXISTING);
      runCommand("book --key-of-firm 8").assertSuccess();
    }
  }

  @Test
  void firmAddOnTwoHostsAtOnceWritesOneKey() throws IOException {
    configFile = StoredCluster.VERSION_2.unpackFiles(directory);
    restoreBackup();
    try (var _ = LocalCluster.start(configFile, directory)) {
      runCommand("key confirm").assertSuccess();
      List<Path> hosts = List.of(configFile, copyKeyDirectory());
      List<KeyIssuer> issuers =
          hosts.stream().map(file -> createIssuer(file, Principal.ofFirm(8))).toList();

      // Both commands find that the firm does not exist.
      issuers.forEach(KeyIssuer::skipLostKeys);
      parseOptions(configFile).submitControl(ControlStep.create(ControlKind.ADD_FIRM, 8));
      issuers.forEach(KeyIssuer::publishCurrentKey);

      hosts.forEach(file -> runNovara("book", "--key-of-firm=8", "-c", file).assertSuccess());
    }
  }

  @Test
  void firmAddWritesNoKeyThatAnUnfinishedOneWillRevoke() throws IOException {
    configFile = StoredCluster.VERSION_2.unpackFiles(directory);
    restoreBackup();
    try (var _ = LocalCluster.start(configFile, directory)) {
      runCommand("key confirm").assertSuccess();
      Path otherHost = copyKeyDirectory();
      // The other host's command has added the firm, but has not logged its key step yet.
      createIssuer(otherHost, Principal.ofFirm(8)).skipLostKeys();
      parseOptions(otherHost).submitControl(ControlStep.create(ControlKind.ADD_FIRM, 8));

      runCommand("firm add --firm 8").assertUserError("firm 8 exists");

      List<Path> hosts = List.of(otherHost, configFile);
      hosts.forEach(file -> runNovara("firm", "add", "--firm=8", "-c", file).assertSuccess());
      hosts.forEach(file -> runNovara("book", "--key-of-firm=8", "-c", file).assertSuccess());
    }
  }

  private Path copyKeyDirectory() throws IOException {
    return HostFiles.copyKeyDirectory(configFile, directory, "other");
  }

  private static KeyIssuer createIssuer(Path hostFile, Principal holder) {
    return new KeyIssuer(parseOptions(hostFile), holder);
  }

  private static ControlOptions parseOptions(Path hostFile) {
    return CommandLine.populateCommand(new ControlOptions(), "-c", hostFile.toString());
  }

  @Test
  void laneRevokeOnTwoHostsAtOnceWritesOneKey() throws IOException {
    configFile = StoredCluster.VERSION_2.unpackFiles(directory);
    restoreBackup();
    // The history then has an earlier restore too.
    try (var cluster = LocalCluster.start(configFile, directory)) {
      runCommand("halt").assertSuccess();
      cluster.stopInOrder();
    }
    IoUtil.delete(directory.resolve("backup").toFile(), false);
    runCommand(
            "backup %s -o %s"
                .formatted(directory.resolve("data/replica0"), directory.resolve("backup")))
        .assertSuccess();
    restoreBackup();
    try (var _ = LocalCluster.start(configFile, directory)) {
      assertHostsChooseOneKeyStep();
    }
  }

  /** Both read the current key step before either revokes it. */
  private void assertHostsChooseOneKeyStep() {
    long restoreMicros = ChronoUnit.MICROS.between(Instant.EPOCH, restoreTime);
    KeyDirectory keys = KeyDirectory.open(directory.resolve("data/keys"));
    var keySteps = new HashSet<Long>();
    for (int host = 0; host < 2; host++) {
      createIssuer(configFile, Principal.ofLane(0)).replaceGrantedKey(0);
      keySteps.add(keys.findKeyFileStep(Principal.ofLane(0)).orElseThrow());
    }
    assertThat(keySteps).singleElement().matches(keyStep -> keyStep > restoreMicros);
  }

  @Test
  void laneRevokeOnTwoHostsAtOnceWritesOneKeyWithoutTheArchives() throws IOException {
    restoreAndDeleteArchives();
    try (var _ = LocalCluster.start(configFile, directory)) {
      assertHostsChooseOneKeyStep();
    }
  }

  @Test
  void searchForTheOldestStepDoesNotRetryAStoppedReplica() throws IOException {
    restoreAndDeleteArchives();
    try (var cluster = LocalCluster.start(configFile, directory);
        var feedPort = new ServerSocket()) {
      cluster.kill(new Member(Role.REPLICA, 2));
      feedPort.setReuseAddress(true);
      feedPort.bind(cluster.getConfig().getFeedAddresses().get(2));
      var connectionCount = new AtomicInteger();
      Thread.ofPlatform().daemon().start(() -> countConnections(feedPort, connectionCount));

      createIssuer(configFile, Principal.ofFirm(8)).skipLostKeys();

      // Each query connects once. A subscription connects in each round of the replicas.
      assertThat(connectionCount).hasValueBetween(1, 15);
      assertThat(
              KeyDirectory.open(directory.resolve("data/keys"))
                  .findLastKeyStep(Principal.ofFirm(8)))
          .isGreaterThan(ChronoUnit.MICROS.between(Instant.EPOCH, restoreTime));
    }
  }

  @Test
  void unfinishedReplayIsNotAMissingStepAndDelaysNoRevocation() throws Exception {
    restoreAndPrune();
    try (var _ = LocalCluster.start(configFile, directory)) {
      runCommand("key confirm").assertSuccess();
      blockArchiveReads();
      ControlOptions options =
          CommandLine.populateCommand(
              new ControlOptions(), "-c", configFile.toString(), "--timeout=15");

      assertThatThrownBy(new KeyIssuer(options, Principal.ofLane(0))::replaceGrantedKey)
          .hasMessageContainingAll("still replay", "--timeout");

      runCommand("book --lane 0").assertUserError("revoked");
    }
  }

  /** Replaces each archived segment with a named pipe, whose opening blocks. */
  private void blockArchiveReads() throws IOException, InterruptedException {
    try (Stream<Path> paths = Files.walk(directory.resolve("data"))) {
      for (Path path :
          paths.filter(file -> file.toString().matches(".*/archive/.*\\.segment")).toList()) {
        Files.delete(path);
        assertThat(new ProcessBuilder("mkfifo", path.toString()).start().waitFor()).isZero();
      }
    }
  }

  private static void countConnections(ServerSocket server, AtomicInteger connectionCount) {
    try {
      while (true) {
        server.accept().close();
        connectionCount.incrementAndGet();
      }
    } catch (IOException _) {
      // The test has closed the socket.
    }
  }

  @Test
  void repeatedLaneRevokeLogsTheRevocationThatARestoreHasLost() throws IOException {
    configFile = StoredCluster.VERSION_2.unpackFiles(directory);
    Path revokingHost = copyKeyDirectory();
    Path revokingKeys = directory.resolve("other-keys");
    Files.writeString(
        revokingKeys.resolve("lane0.ended-grant"),
        "version=1\nuser=nobody\nuser_id=65534\nfirms=0\n");
    try (var _ = LocalCluster.start(configFile, directory)) {
      // The command ends before the sequencers have the lane's new files.
      createIssuer(revokingHost, Principal.ofLane(0)).replaceGrantedKey();
      requireNonNull(LaneGrant.readEnded(revokingKeys, 0)).markKeyReplaced(revokingKeys);
    }
    restoreBackup();

    try (var _ = LocalCluster.start(configFile, directory)) {
      runCommand("key confirm").assertSuccess();
      await()
          .atMost(Duration.ofMinutes(1))
          .pollInSameThread()
          .untilAsserted(() -> runCommand("book --lane 0").assertSuccess());

      runNovara("lane", "revoke", "--lane=0", "-c", revokingHost).assertSuccess();

      runCommand("book --lane 0").assertUserError("revoked");
      runNovara("book", "--lane=0", "-c", revokingHost).assertSuccess();
    }
  }

  @Test
  void keyReplaceFailsIfTheNameOfTheGrantsUserIsUnknown() throws IOException {
    configFile = StoredCluster.VERSION_2.unpackFiles(directory);
    Path oldKeyHost = copyKeyDirectory();
    Path keys = directory.resolve("data/keys");
    try (var _ = LocalCluster.start(configFile, directory)) {
      Files.writeString(
          keys.resolve("lane0.grant"), "version=1\nuser=no-such-user\nuser_id=54321\nfirms=0\n");

      runCommand("key replace --lane 0").assertUserError("no-such-user cannot read", "lane grant");

      assertThat(AccessControlLists.getUserPermissions(keys.resolve("lane0.key"), 54_321)).isZero();
      runNovara("book", "--lane=0", "-c", oldKeyHost).assertUserError("revoked");
      runCommand("book --lane 0").assertSuccess();
    }
  }

  private void restoreAndPrune() throws IOException {
    configFile = StoredCluster.VERSION_2.unpackFiles(directory);
    restoreBackup();
    try (var cluster = LocalCluster.start(configFile, directory)) {
      List.of("halt", "snapshot", "prune").forEach(line -> runCommand(line).assertSuccess());
      cluster.stopInOrder();
    }
  }

  private void restoreAndDeleteArchives() throws IOException {
    restoreAndPrune();
    for (int index = 0; index < 5; index++) {
      IoUtil.delete(directory.resolve("data/replica" + index + "/archive").toFile(), false);
    }
  }

  private void restoreBackup() {
    for (int index = 0; index < 5; index++) {
      IoUtil.delete(directory.resolve("data/replica" + index).toFile(), false);
    }
    restoreTime = Instant.now();
    runNovara("restore", directory.resolve("backup"), "-c", configFile).assertSuccess();
  }

  private CommandResult runCommand(String commandLine) {
    return runNovara(
        Stream.concat(Stream.of(commandLine.split(" ", -1)), Stream.of("-c", configFile))
            .toArray());
  }
}

package dev.novara.cli.access;

import static dev.novara.cli.CommandResult.runNovara;
import static dev.novara.platform.file.AccessControlLists.READ;
import static dev.novara.platform.file.AccessControlLists.READ_WRITE;
import static java.lang.foreign.ValueLayout.JAVA_BYTE;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import dev.novara.cli.CommandResult;
import dev.novara.cli.FeedAccess;
import dev.novara.cli.HostFiles;
import dev.novara.cli.control.ControlOptions;
import dev.novara.client.feed.FeedQueries;
import dev.novara.cluster.config.Member;
import dev.novara.cluster.config.Members;
import dev.novara.cluster.config.Role;
import dev.novara.cluster.launch.CpuLayout;
import dev.novara.cluster.launch.FreePorts;
import dev.novara.cluster.launch.JvmRole;
import dev.novara.cluster.launch.LocalCluster;
import dev.novara.cluster.launch.LocalClusterOptions;
import dev.novara.platform.file.AccessControlLists;
import dev.novara.protocol.ClusterConfig;
import dev.novara.protocol.VenueSettings;
import dev.novara.protocol.net.KeyDirectory;
import dev.novara.protocol.net.Principal;
import dev.novara.protocol.runtime.MappedFile;
import dev.novara.protocol.runtime.ProcessLock;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.agrona.IoUtil;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import picocli.CommandLine;

/** Lane 0 has the firms 0 and 2, and lane 1 the firms 1 and 3. */
class IsolationCommandsTest {
  private static final int USER_ID = AccessControlLists.findUserId("nobody").orElseThrow();

  private static LocalCluster cluster;
  private static ClusterConfig config;

  @BeforeAll
  static void startCluster() {
    cluster =
        LocalCluster.start(
            new LocalClusterOptions(new VenueSettings(2, 4, 1_000), CpuLayout.createSleeping()));
    config = cluster.getConfig();
  }

  @AfterAll
  static void stopCluster() {
    cluster.close();
  }

  @Test
  void addedFirmGetsAKeyThatCanBeReplacedAndRevoked() {
    Principal firm = Principal.ofFirm(6);
    runCommand("firm", "add", "--firm=6").assertSuccess();
    FeedAccess firstKey = loadKey(firm);
    queryOrders(firstKey, 6);

    assertThat(runCommand("key", "replace", "--firm=6").assertSuccess()).contains("firm6.key");
    FeedAccess secondKey = loadKey(firm);
    queryOrders(secondKey, 6);
    assertKeyIsRevoked(firstKey, 6);

    runCommand("key", "revoke", "--firm=6").assertSuccess();
    assertKeyIsRevoked(secondKey, 6);
    queryOrders(loadKey(Principal.ofFirm(2)), 2);

    // It must not name the revoked file as the firm's key.
    runCommand("firm", "add", "--firm=6").assertSuccess();
    queryOrders(loadKey(firm), 6);
  }

  @Test
  void laneIsGrantedOnlyWholeSurvivesARebootAndIsRevoked() throws IOException {
    Path laneDirectory = config.sequencers().getFirst().laneDirectory();
    runCommand("firm", "add", "--firm=5").assertSuccess();
    runCommand("lane", "grant", "--lane=1", "--user=nobody", "--firms=1,3")
        .assertUserError("also carries the firms [5]");
    assertThat(getPermissions(laneDirectory)).isEmpty();

    runCommand("lane", "grant", "--lane=1", "--user=nobody", "--firms=1,3,5").assertSuccess();
    Map<String, Integer> expectedPermissions =
        Map.of(
            "control", READ,
            "finality", READ,
            "lane-1.requests", READ_WRITE,
            "lane-1.events", READ_WRITE,
            "lane-1.lock", READ_WRITE);
    assertThat(getPermissions(laneDirectory)).isEqualTo(expectedPermissions);
    assertThat(getPermissions(config.keyDirectory())).isEqualTo(Map.of("lane1.key", READ));
    runCommand("lane", "grant", "--lane=1", "--user=root", "--firms=1,3,5")
        .assertUserError("granted to nobody");
    runCommand("firm", "add", "--firm=7").assertUserError("lane 1", "nobody could act as it");

    rebootSequencerHost(laneDirectory);
    await()
        .atMost(Duration.ofMinutes(2))
        .until(
            () ->
                AccessControlLists.getUserPermissions(laneDirectory, USER_ID)
                    == AccessControlLists.SEARCH);
    assertThat(getPermissions(laneDirectory)).isEqualTo(expectedPermissions);

    FeedAccess grantedKey = loadKey(Principal.ofLane(1));
    runCommand("lane", "revoke", "--lane=1").assertSuccess();
    assertThat(getPermissions(laneDirectory)).isEmpty();
    assertThat(getPermissions(config.keyDirectory())).isEmpty();
    assertKeyIsRevoked(grantedKey, 1);
    queryOrders(loadKey(Principal.ofLane(1)), 1);
  }

  @Test
  void laneRevokeAndGrantLeaveTheCurrentKeyOnEveryHost() throws IOException {
    Principal lane = Principal.ofLane(0);
    List<Path> hosts = List.of(copyKeyDirectory("second"), cluster.getConfigFile());
    hosts.forEach(IsolationCommandsTest::grantLaneZero);
    Path oldHost = copyKeyDirectory("backup");
    // The host that ends the grant first never has the key that the user has read.
    runCommand("key", "replace", "--lane=0").assertSuccess();
    FeedAccess grantedKey = loadKey(lane);

    hosts.forEach(file -> runNovara("lane", "revoke", "--lane=0", "-c", file).assertSuccess());

    assertKeyIsRevoked(grantedKey, 0);
    hosts.forEach(file -> runNovara("book", "--lane=0", "-c", file).assertSuccess());

    // A copy from before the revocation must not spare the key of a later grant.
    grantLaneZero(cluster.getConfigFile());
    FeedAccess nextGrantedKey = loadKey(lane);
    assertThat(runNovara("lane", "revoke", "--lane=0", "-c", oldHost).assertSuccess())
        .contains("repeat 'novara lane grant' there");
    assertKeyIsRevoked(nextGrantedKey, 0);

    Files.delete(config.keyDirectory().resolve("lane0.key"));
    grantLaneZero(cluster.getConfigFile());
    queryOrders(loadKey(lane), 0);
    runCommand("lane", "revoke", "--lane=0").assertSuccess();
  }

  @Test
  void laneRevokeSparesTheKeyOfAnotherHostsNewUser() throws IOException {
    Path otherHost = copyKeyDirectory("in-turn");
    List.of(otherHost, cluster.getConfigFile()).forEach(IsolationCommandsTest::grantLaneZero);
    runCommand("lane", "revoke", "--lane=0").assertSuccess();
    runCommand("lane", "grant", "--lane=0", "--user=root", "--firms=0,2,6").assertSuccess();
    try {
      runNovara("lane", "revoke", "--lane=0", "-c", otherHost).assertSuccess();

      runCommand("book", "--lane=0").assertSuccess();
    } finally {
      runCommand("lane", "revoke", "--lane=0").assertSuccess();
    }
  }

  @Test
  void formerUserGetsNeitherTheLaneNorTheKeyOfTheNextUser() throws IOException {
    Path otherHost = copyKeyDirectory("shared-key");
    List.of(otherHost, cluster.getConfigFile()).forEach(IsolationCommandsTest::grantLaneZero);
    runCommand("lane", "revoke", "--lane=0").assertSuccess();
    runCommand("lane", "grant", "--lane=0", "--user=root", "--firms=0,2,6").assertSuccess();
    try {
      runNovara("lane", "grant", "--lane=0", "--user=nobody", "--firms=0,2,6", "-c", otherHost)
          .assertUserError("novara lane revoke");
      runNovara("book", "--lane=0", "-c", otherHost).assertUserError("revoked");

      // The outdated grant file gets the current key, so its revocation must not spare that key.
      Files.copy(
          config.keyDirectory().resolve("lane0.key"),
          cluster.getDirectory().resolve("shared-key-keys/lane0.key"),
          StandardCopyOption.REPLACE_EXISTING);
      FeedAccess sharedKey = loadKey(Principal.ofLane(0));
      runNovara("lane", "revoke", "--lane=0", "-c", otherHost).assertSuccess();
      assertKeyIsRevoked(sharedKey, 0);
    } finally {
      runCommand("lane", "revoke", "--lane=0").assertSuccess();
    }
  }

  @Test
  void keyDirectoryWithoutTheGrantFileRefusesASecondUserAndRevokesTheFirst() throws IOException {
    Path oldCopy = copyKeyDirectory("before-grant");
    grantLaneZero(cluster.getConfigFile());
    FeedAccess grantedKey = loadKey(Principal.ofLane(0));
    Files.delete(config.keyDirectory().resolve("lane0.grant"));

    runNovara("lane", "grant", "--lane=0", "--user=root", "--firms=0,2,6", "-c", oldCopy)
        .assertUserError("novara lane revoke");
    runCommand("lane", "revoke", "--lane=0").assertSuccess();

    assertThat(getPermissions(config.sequencers().getFirst().laneDirectory())).isEmpty();
    assertKeyIsRevoked(grantedKey, 0);
    runCommand("lane", "revoke", "--lane=0").assertUserError("not granted");
  }

  @Test
  void laneRevokeOnTwoHostsAtOnceLeavesBothTheCurrentKey() throws IOException {
    List<Path> hosts = List.of(copyKeyDirectory("parallel"), cluster.getConfigFile());
    hosts.forEach(IsolationCommandsTest::grantLaneZero);
    List<CompletableFuture<Void>> commands =
        hosts.stream()
            .map(IsolationCommandsTest::createLaneKeyIssuer)
            .map(
                issuer ->
                    CompletableFuture.runAsync(
                        issuer::replaceGrantedKey, task -> Thread.ofPlatform().start(task)))
            .toList();

    commands.forEach(CompletableFuture::join);

    hosts.forEach(file -> runNovara("book", "--lane=0", "-c", file).assertSuccess());
    runCommand("lane", "revoke", "--lane=0").assertSuccess();
  }

  @Test
  void laneRevokeThatDidNotReplaceTheKeyBlocksAGrantUntilItIsRepeated() throws IOException {
    grantLaneZero(cluster.getConfigFile());
    FeedAccess grantedKey = loadKey(Principal.ofLane(0));
    // The command ends after its local part, as it gets no answer from a replica.
    Path cutOffFile = cluster.getDirectory().resolve("cut-off.toml");
    Iterator<Integer> ports = FreePorts.findPorts(LocalClusterOptions.PORT_COUNT).iterator();
    Files.writeString(
        cutOffFile,
        Pattern.compile("port = \\d+")
            .matcher(Files.readString(cluster.getConfigFile()))
            .replaceAll(_ -> "port = " + ports.next()));
    runNovara("lane", "revoke", "--lane=0", "--timeout=1", "-c", cutOffFile)
        .assertUserError("key was not replaced");

    runCommand("lane", "grant", "--lane=0", "--user=root", "--firms=0,2,6")
        .assertUserError("lane revoke");
    runCommand("firm", "add", "--firm=10").assertUserError("lane revoke");
    runCommand("lane", "revoke", "--lane=0").assertSuccess();

    assertKeyIsRevoked(grantedKey, 0);
    assertThat(getPermissions(config.keyDirectory())).doesNotContainKey("lane0.key");
    runCommand("lane", "revoke", "--lane=0").assertUserError("not granted");
  }

  /** A start has opened a new lane directory, and the command was killed before it closed that. */
  @Test
  void repeatedLaneRevokeRemovesAccessThatOutlivedTheGrant() throws IOException {
    grantLaneZero(cluster.getConfigFile());
    Path keys = config.keyDirectory();
    Files.move(keys.resolve("lane0.grant"), keys.resolve("lane0.ended-grant"));

    runCommand("lane", "revoke", "--lane=0").assertSuccess();

    assertThat(getPermissions(config.sequencers().getFirst().laneDirectory())).isEmpty();
  }

  /** The key directory of a host that has run the command was copied over this host's. */
  @Test
  void laneRevokeRemovesAccessThatAnotherHostsFilesRecordAsRevoked() throws IOException {
    grantLaneZero(cluster.getConfigFile());
    Path keys = config.keyDirectory();
    Files.write(
        keys.resolve("lane0.revoked-grant"), Files.readAllBytes(keys.resolve("lane0.grant")));
    runCommand("firm", "add", "--firm=0").assertUserError("both a grant and a revocation");

    runCommand("lane", "revoke", "--lane=0").assertSuccess();

    assertThat(getPermissions(config.sequencers().getFirst().laneDirectory())).isEmpty();
    runCommand("lane", "revoke", "--lane=0").assertUserError("not granted");
  }

  @Test
  void keyReplaceOpensNothingToAnIdThatTheGrantsUserNoLongerHas() throws IOException {
    Path file = copyKeyDirectory("other-ids");
    Path keys = cluster.getDirectory().resolve("other-ids-keys");
    Files.writeString(
        keys.resolve("lane0.grant"), "version=1\nuser=nobody\nuser_id=54321\nfirms=0,2,6\n");

    runNovara("key", "replace", "--lane=0", "-c", file).assertSuccess();

    assertThat(AccessControlLists.getUserPermissions(keys.resolve("lane0.key"), 54_321)).isZero();
  }

  @Test
  void keyThatAnotherUserCanReadInAReadOnlyDirectoryIsRevoked() throws IOException {
    runCommand("key", "replace", "--lane=0").assertSuccess();
    FeedAccess exposedKey = loadKey(Principal.ofLane(0));
    Path file = copyKeyDirectory("read-only");
    Path keys = cluster.getDirectory().resolve("read-only-keys");
    Files.writeString(
        keys.resolve("lane0.grant"),
        "version=1\nuser=no-such-user\nuser_id=" + USER_ID + "\nfirms=0,2,6\n");
    AccessControlLists.setUserPermissions(keys.resolve("lane0.key"), USER_ID, READ);
    List<String> command =
        new ArrayList<>(
            List.of(
                "unshare",
                "--mount",
                "sh",
                "-c",
                "mount --bind -o ro \"$0\" \"$0\" && exec \"$@\"",
                keys.toString()));
    assumeTrue(
        CommandResult.runProcess(new ProcessBuilder(command)).exitCode() == 0,
        "this user cannot create a mount namespace");
    command.addAll(
        JvmRole.SEQUENCER.createCommand(
            List.of(), List.of("sequencer", "--index=1", "-c", file.toString())));
    var member = new Member(Role.SEQUENCER, 1);
    cluster.kill(member);
    Process sequencer =
        new ProcessBuilder(command)
            .redirectErrorStream(true)
            .redirectOutput(cluster.getDirectory().resolve("read-only.log").toFile())
            .start();
    try {
      assertKeyIsRevoked(exposedKey, 0);
    } finally {
      sequencer.destroyForcibly().onExit().join();
      cluster.restart(member);
      cluster.waitUntilReady();
    }
  }

  @Test
  void refusedGrantIssuesNoKey() {
    grantLaneZero(cluster.getConfigFile());
    runCommand("key", "revoke", "--lane=0").assertSuccess();

    runCommand("lane", "grant", "--lane=0", "--user=root", "--firms=0,2,6")
        .assertUserError("granted to nobody");

    try {
      assertKeyIsRevoked(loadKey(Principal.ofLane(0)), 0);
    } finally {
      runCommand("lane", "revoke", "--lane=0").assertSuccess();
    }
  }

  @Test
  void laneRevokeThatAPausedStandbyDelaysBlocksAGrantUntilItIsRepeated() {
    grantLaneZero(cluster.getConfigFile());
    FeedAccess grantedKey = loadKey(Principal.ofLane(0));
    cluster.waitUntilReady();
    var standby = new Member(Role.SEQUENCER, 1 - cluster.findActiveSequencer().orElseThrow());
    cluster.pause(standby);
    try {
      runCommand("lane", "revoke", "--lane=0", "--timeout=1")
          .assertUserError("still uses the old files");
      runCommand("lane", "grant", "--lane=0", "--user=nobody", "--firms=0,2,6")
          .assertUserError("lane revoke");
    } finally {
      cluster.resume(standby);
    }

    runCommand("lane", "revoke", "--lane=0").assertSuccess();
    assertKeyIsRevoked(grantedKey, 0);
  }

  @Test
  void laneRevokeThatAPausedStandbyDelaysReplacesTheKeyAtOnceAndOnlyOnce() throws IOException {
    Path otherHost = copyKeyDirectory("paused");
    List.of(otherHost, cluster.getConfigFile()).forEach(IsolationCommandsTest::grantLaneZero);
    FeedAccess grantedKey = loadKey(Principal.ofLane(0));
    cluster.waitUntilReady();
    var standby = new Member(Role.SEQUENCER, 1 - cluster.findActiveSequencer().orElseThrow());
    cluster.pause(standby);
    try {
      runCommand("lane", "revoke", "--lane=0", "--timeout=3")
          .assertUserError("still uses the old files");
      assertKeyIsRevoked(grantedKey, 0);
    } finally {
      cluster.resume(standby);
      runNovara("lane", "revoke", "--lane=0", "-c", otherHost).assertSuccess();
      runCommand("lane", "revoke", "--lane=0").assertSuccess();
    }

    runNovara("book", "--lane=0", "-c", otherHost).assertSuccess();
    runCommand("book", "--lane=0").assertSuccess();
  }

  @Test
  void pausedFirmAddExcludesAGrantOfItsLaneButNoKeyCommandOrOtherFirmAdd() {
    try (var _ = LaneCommand.lockLane(config, 0, ProcessLock::waitForSharedLock)) {
      runCommand("lane", "grant", "--lane=0", "--user=nobody", "--firms=0,2,6")
          .assertUserError("the grant of lane 0 is in use");
      runCommand("firm", "add", "--firm=2").assertSuccess();
      runCommand("key", "replace", "--lane=0").assertSuccess();
    }
  }

  @Test
  void pausedLaneCommandExcludesAFirmAddAndARevocationOfItsLane() {
    try (var _ = LaneCommand.lockLane(config, 0, ProcessLock::waitForLock)) {
      var revocation =
          CompletableFuture.supplyAsync(
              () -> runCommand("lane", "revoke", "--lane=0"),
              task -> Thread.ofPlatform().start(task));
      runCommand("firm", "add", "--firm=2").assertUserError("the grant of lane 0 is in use");
      revocation.join().assertUserError("the grant of lane 0 is in use");
    }
  }

  private static KeyIssuer createLaneKeyIssuer(Path configFile) {
    return new KeyIssuer(
        CommandLine.populateCommand(new ControlOptions(), "-c", configFile.toString()),
        Principal.ofLane(0));
  }

  @Test
  void attachedProcessOfARevokedLaneSendsAndReadsNothing() throws IOException {
    Path laneDirectory = config.sequencers().getFirst().laneDirectory();
    grantLaneZero(cluster.getConfigFile());
    try (MappedFile requests = MappedFile.open(laneDirectory.resolve("lane-0.requests"), true);
        MappedFile events = MappedFile.open(laneDirectory.resolve("lane-0.events"), true)) {
      runCommand("lane", "revoke", "--lane=0").assertSuccess();
      byte[] oldRequests = requests.getSegment().toArray(JAVA_BYTE);
      byte[] oldEvents = events.getSegment().toArray(JAVA_BYTE);

      for (String side : List.of("buy", "sell")) {
        runCommand("order", "--firm=2", "--side", side, "--price=100", "--quantity=1")
            .assertSuccess();
      }

      assertThat(Arrays.mismatch(requests.getSegment().toArray(JAVA_BYTE), oldRequests))
          .isEqualTo(-1);
      assertThat(Arrays.mismatch(events.getSegment().toArray(JAVA_BYTE), oldEvents)).isEqualTo(-1);
    }

    // The new files are watched for damage.
    Files.write(laneDirectory.resolve("lane-0.events"), new byte[0]);
    await()
        .atMost(Duration.ofMinutes(1))
        .until(() -> Files.size(laneDirectory.resolve("lane-0.events")) > 0);
  }

  @Test
  void oldKeyDirectoryReplacesAKeyThatAHostWithAFastClockIssued() throws IOException {
    Principal firm = Principal.ofFirm(3);
    Path oldHost = copyKeyDirectory("old");
    KeyDirectory.open(config.keyDirectory()).recordRevocation(firm, Long.MAX_VALUE / 2);
    runCommand("key", "replace", "--firm=3").assertSuccess();

    runNovara("key", "replace", "--firm=3", "-c", oldHost).assertSuccess();

    runCommand("book", "--key-of-firm=3").assertUserError("revoked");
    runNovara("book", "--key-of-firm=3", "-c", oldHost).assertSuccess();
  }

  @Test
  void emptyKeyFileIsWrittenAgainAndBlocksNoRevocation() throws IOException {
    Path keyFile = config.keyDirectory().resolve("firm1.key");
    Files.write(keyFile, new byte[0]);
    runCommand("key", "replace", "--firm=1").assertSuccess();
    Files.write(keyFile, new byte[0]);

    runCommand("firm", "add", "--firm=1").assertSuccess();

    queryOrders(loadKey(Principal.ofFirm(1)), 1);
  }

  private static void grantLaneZero(Path configFile) {
    runNovara("lane", "grant", "--lane=0", "--user=nobody", "--firms=0,2,6", "-c", configFile)
        .assertSuccess();
  }

  private static Path copyKeyDirectory(String hostName) throws IOException {
    return HostFiles.copyKeyDirectory(cluster.getConfigFile(), cluster.getDirectory(), hostName);
  }

  /** The check only compares the documentation address with this host's, and contacts nothing. */
  @Test
  void firmIsNotAddedFromAHostThatCannotKnowTheGrants() throws IOException {
    Path file = cluster.getDirectory().resolve("other-host.toml");
    Files.writeString(
        file,
        Files.readString(cluster.getConfigFile())
            .replaceAll("(\\[\\[(sequencer|guard)]]\\s+host = )\\S+", "$1\"192.0.2.1\""));
    runNovara("firm", "add", "--firm=8", "--config", file).assertUserError("on a sequencer host");
  }

  private static void rebootSequencerHost(Path laneDirectory) {
    List<Member> members =
        Members.listAll(config).stream().filter(member -> member.role() != Role.REPLICA).toList();
    members.forEach(cluster::kill);
    IoUtil.delete(laneDirectory.toFile(), false);
    members.forEach(cluster::restart);
    await().atMost(Duration.ofMinutes(2)).until(() -> cluster.findActiveSequencer().isPresent());
  }

  /** Returns the user's permissions by file name, for the files to which it has any. */
  private static Map<String, Integer> getPermissions(Path directory) throws IOException {
    Map<String, Integer> permissions = new HashMap<>();
    try (Stream<Path> files = Files.list(directory)) {
      for (Path file : files.toList()) {
        permissions.put(
            file.getFileName().toString(), AccessControlLists.getUserPermissions(file, USER_ID));
      }
    }
    permissions.values().removeIf(value -> value == AccessControlLists.NONE);
    return permissions;
  }

  private static void assertKeyIsRevoked(FeedAccess access, int firm) {
    // A replica that has not applied the revocation still accepts the key.
    await()
        .atMost(Duration.ofMinutes(1))
        .untilAsserted(
            () ->
                assertThatThrownBy(() -> queryOrders(access, firm))
                    .hasMessageContaining("key was revoked"));
  }

  private static void queryOrders(FeedAccess access, int firm) {
    try (FeedQueries queries = access.openQueries()) {
      assertThat(queries.getOpenOrders(firm, 0, queries.getFinalStep()).orders()).isEmpty();
    }
  }

  private static FeedAccess loadKey(Principal holder) {
    return FeedAccess.load(config, holder, Duration.ofMinutes(1));
  }

  private static CommandResult runCommand(Object... arguments) {
    return runNovara(
        Stream.concat(Stream.of(arguments), Stream.of("--config", cluster.getConfigFile()))
            .toArray());
  }
}

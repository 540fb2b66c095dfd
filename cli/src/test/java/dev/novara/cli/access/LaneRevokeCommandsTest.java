package dev.novara.cli.access;

import static dev.novara.cli.CommandResult.runNovara;
import static java.lang.foreign.ValueLayout.JAVA_BYTE;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import dev.novara.cli.FeedAccess;
import dev.novara.cli.control.ControlOptions;
import dev.novara.cluster.config.Member;
import dev.novara.cluster.config.Role;
import dev.novara.cluster.launch.FreePorts;
import dev.novara.cluster.launch.LocalClusterOptions;
import dev.novara.protocol.net.Principal;
import dev.novara.protocol.runtime.MappedFile;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Arrays;
import java.util.Iterator;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.regex.Pattern;
import org.junit.jupiter.api.Test;
import picocli.CommandLine;

class LaneRevokeCommandsTest extends AccessCluster {
  @Test
  void laneRevokeAndGrantLeaveTheCurrentKeyOnEveryHost() throws IOException {
    Principal lane = Principal.ofLane(0);
    List<Path> hosts = List.of(copyKeyDirectory("second"), cluster.getConfigFile());
    hosts.forEach(AccessCluster::grantLaneZero);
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
    List.of(otherHost, cluster.getConfigFile()).forEach(AccessCluster::grantLaneZero);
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
  void laneRevokeOnTwoHostsAtOnceLeavesBothTheCurrentKey() throws IOException {
    List<Path> hosts = List.of(copyKeyDirectory("parallel"), cluster.getConfigFile());
    hosts.forEach(AccessCluster::grantLaneZero);
    List<CompletableFuture<Void>> commands =
        hosts.stream()
            .map(LaneRevokeCommandsTest::createLaneKeyIssuer)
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
    List.of(otherHost, cluster.getConfigFile()).forEach(AccessCluster::grantLaneZero);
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

  private static KeyIssuer createLaneKeyIssuer(Path configFile) {
    return new KeyIssuer(
        CommandLine.populateCommand(new ControlOptions(), "-c", configFile.toString()),
        Principal.ofLane(0));
  }
}

package dev.novara.cli.access;

import static dev.novara.cli.CommandResult.runNovara;
import static dev.novara.platform.file.AccessControlLists.READ;
import static dev.novara.platform.file.AccessControlLists.READ_WRITE;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import dev.novara.cli.FeedAccess;
import dev.novara.cluster.config.Member;
import dev.novara.cluster.config.Members;
import dev.novara.cluster.config.Role;
import dev.novara.platform.file.AccessControlLists;
import dev.novara.protocol.net.Principal;
import dev.novara.protocol.runtime.ProcessLock;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.agrona.IoUtil;
import org.junit.jupiter.api.Test;

class LaneGrantCommandsTest extends AccessCluster {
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
  void formerUserGetsNeitherTheLaneNorTheKeyOfTheNextUser() throws IOException {
    Path otherHost = copyKeyDirectory("shared-key");
    List.of(otherHost, cluster.getConfigFile()).forEach(AccessCluster::grantLaneZero);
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

  private static void rebootSequencerHost(Path laneDirectory) {
    List<Member> members =
        Members.listAll(config).stream().filter(member -> member.role() != Role.REPLICA).toList();
    members.forEach(cluster::kill);
    IoUtil.delete(laneDirectory.toFile(), false);
    members.forEach(cluster::restart);
    await().atMost(Duration.ofMinutes(2)).until(() -> cluster.findActiveSequencer().isPresent());
  }
}

package dev.novara.cli.access;

import static dev.novara.cli.CommandResult.runNovara;
import static dev.novara.platform.file.AccessControlLists.READ;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import dev.novara.cli.CommandResult;
import dev.novara.cli.FeedAccess;
import dev.novara.cluster.config.Member;
import dev.novara.cluster.config.Role;
import dev.novara.cluster.launch.JvmRole;
import dev.novara.platform.file.AccessControlLists;
import dev.novara.protocol.net.KeyDirectory;
import dev.novara.protocol.net.Principal;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class KeyCommandsTest extends AccessCluster {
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
}

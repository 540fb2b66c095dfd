package dev.novara.cli.servers;

import static dev.novara.cli.CommandResult.runNovara;
import static org.assertj.core.api.Assertions.assertThat;

import dev.novara.cli.client.ClusterLoad;
import dev.novara.cluster.config.Member;
import dev.novara.cluster.config.Members;
import dev.novara.cluster.config.Role;
import dev.novara.cluster.launch.JvmRole;
import dev.novara.cluster.launch.LocalCluster;
import dev.novara.cluster.launch.ServerCommands;
import dev.novara.protocol.ClusterConfig;
import dev.novara.protocol.ProtocolVersions;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import javax.tools.ToolProvider;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Upgrades a cluster under load, to a build that supports one more protocol version. */
class RollingUpgradeTest {
  private static final Duration TIMEOUT = Duration.ofMinutes(2);
  private static final int OLD_VERSION = ProtocolVersions.SUPPORTED.max();
  private static final int NEW_VERSION = OLD_VERSION + 1;

  private final Set<Member> upgradedMembers = new HashSet<>();

  @TempDir private Path newClasses;

  @Test
  void processesCanGoBackUntilTheNewVersionStarts() throws Exception {
    compileNewBuild();
    var options = ClusterLoad.createClusterOptions().setServerCommands(this::createCommand);
    var replica = new Member(Role.REPLICA, 4);
    try (var cluster = LocalCluster.start(options);
        var load = new ClusterLoad(cluster)) {
      Path file = cluster.getConfigFile();
      for (Role role : List.of(Role.REPLICA, Role.SEQUENCER)) {
        for (Member member : Members.listByRole(cluster.getConfig(), role)) {
          upgradedMembers.add(member);
          restartMember(cluster, member, load);
        }
      }
      upgradedMembers.remove(replica);
      restartMember(cluster, replica, load);
      runNovara("upgrade", "finish", "--timeout=120", "-c", file)
          .assertUserError("replica4 supports versions up to " + OLD_VERSION);

      upgradedMembers.add(replica);
      restartMember(cluster, replica, load);
      assertThat(runNovara("upgrade", "finish", "--timeout=120", "-c", file).assertSuccess())
          .contains("version " + NEW_VERSION + " from step");
      assertThat(runNovara("upgrade", "status", "--timeout=120", "-c", file).assertSuccess())
          .startsWith("The cluster uses protocol version " + NEW_VERSION);
      assertOldBuildStops(cluster, new Member(Role.REPLICA, 3), load);
      runNovara("snapshot", "-c", file).assertSuccess();
      assertOldBuildStops(cluster, replica, load);
      load.assertNothingIsRevoked();
    }
  }

  private void assertOldBuildStops(LocalCluster cluster, Member member, ClusterLoad load)
      throws Exception {
    upgradedMembers.remove(member);
    cluster.getProcess(member).terminate(TIMEOUT);
    cluster.restart(member);
    assertThat(cluster.getProcess(member).getProcess().waitFor(TIMEOUT)).isTrue();
    assertThat(cluster.getProcess(member).describeExit())
        .contains("has started protocol version " + NEW_VERSION);
    upgradedMembers.add(member);
    restartMember(cluster, member, load);
  }

  private static void restartMember(LocalCluster cluster, Member member, ClusterLoad load) {
    cluster.getProcess(member).terminate(TIMEOUT);
    cluster.restart(member);
    cluster.waitUntilReady();
    load.waitForProgress();
  }

  private void compileNewBuild() throws IOException {
    String source =
        Files.readString(
            JvmRole.getInstallationDirectory()
                .resolve("protocol/src/main/java/dev/novara/protocol/ProtocolVersions.java"));
    Path file =
        Files.writeString(
            newClasses.resolve("ProtocolVersions.java"),
            source.replace("(FIRST, " + OLD_VERSION + ")", "(FIRST, " + NEW_VERSION + ")"));
    assertThat(
            ToolProvider.getSystemJavaCompiler()
                .run(null, null, null, "-proc:none", "-d", newClasses.toString(), file.toString()))
        .isZero();
  }

  private List<String> createCommand(ClusterConfig config, Member member, List<String> options) {
    List<String> command =
        new ArrayList<>(ServerCommands.PRODUCTION.createCommand(config, member, options));
    if (upgradedMembers.contains(member)) {
      int index = command.indexOf("-cp") + 1;
      command.set(index, newClasses + ":" + command.get(index));
    }
    return command;
  }
}

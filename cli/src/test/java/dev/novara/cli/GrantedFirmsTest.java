package dev.novara.cli;

import static dev.novara.cli.CommandResult.runNovara;
import static org.assertj.core.api.Assertions.assertThat;

import dev.novara.cluster.config.Member;
import dev.novara.cluster.config.Members;
import dev.novara.cluster.config.Role;
import dev.novara.cluster.launch.CpuLayout;
import dev.novara.cluster.launch.LocalCluster;
import dev.novara.cluster.launch.LocalClusterOptions;
import dev.novara.protocol.VenueSettings;
import dev.novara.protocol.net.KeyDirectory;
import dev.novara.protocol.net.Principal;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;

/** A granted lane must have only the firms that its grant names. Each test has its own lane. */
class GrantedFirmsTest {
  private static LocalCluster cluster;

  @BeforeAll
  static void startCluster() {
    cluster =
        LocalCluster.start(
            new LocalClusterOptions(new VenueSettings(2, 2, 1_000), CpuLayout.createSleeping()));
  }

  @AfterAll
  static void stopCluster() {
    cluster.close();
  }

  @Test
  void firmAddWithoutAResultBlocksAGrantThatOmitsItsFirm() {
    Path configFile = cluster.getConfigFile();
    Path keyDirectory = cluster.getConfig().keyDirectory();
    // With the firm's key file, the command needs no query before it submits its step.
    KeyDirectory.open(keyDirectory).issueKeys(List.of(Principal.ofFirm(3)), 0);
    List<Member> sequencers =
        Members.listAll(cluster.getConfig()).stream()
            .filter(member -> member.role() == Role.SEQUENCER)
            .toList();
    // The command cannot distinguish this lost request from a delayed one.
    sequencers.forEach(cluster::kill);
    try {
      runNovara("firm", "add", "--firm=3", "--timeout=1", "-c", configFile)
          .assertUserError("is not final");
    } finally {
      sequencers.forEach(cluster::restart);
    }
    runNovara("resume", "-c", configFile).assertSuccess();

    grantLane(1, "1").assertUserError("novara firm add --firm 3");

    grantLane(1, "1,3").assertSuccess();
    runNovara("firm", "add", "--firm=3", "-c", configFile).assertSuccess();
    assertThat(keyDirectory.resolve("firm3.pending")).doesNotExist();
  }

  @Test
  void firmAddRefusesALaneThatIsGrantedOnlyOnAnotherHost() throws IOException {
    Path otherHost =
        HostFiles.copyKeyDirectory(cluster.getConfigFile(), cluster.getDirectory(), "other");
    CommandResult grant = grantLane(0, "0");
    if (grant.exitCode() != 0) {
      throw new IllegalStateException(grant.errorOutput());
    }

    runNovara("firm", "add", "--firm=2", "-c", otherHost).assertUserError("lane 0");
  }

  private static CommandResult grantLane(int lane, String firms) {
    return runNovara(
        "lane",
        "grant",
        "--lane=" + lane,
        "--user=nobody",
        "--firms=" + firms,
        "-c",
        cluster.getConfigFile());
  }
}

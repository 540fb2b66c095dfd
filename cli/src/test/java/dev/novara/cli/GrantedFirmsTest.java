package dev.novara.cli;

import static dev.novara.cli.CommandResult.runNovara;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import dev.novara.client.feed.FeedQueries;
import dev.novara.cluster.command.ControlSender;
import dev.novara.cluster.config.Member;
import dev.novara.cluster.config.Members;
import dev.novara.cluster.config.Role;
import dev.novara.cluster.launch.CpuLayout;
import dev.novara.cluster.launch.LocalCluster;
import dev.novara.cluster.launch.LocalClusterOptions;
import dev.novara.platform.grant.LaneGrant;
import dev.novara.platform.grant.LaneGrants;
import dev.novara.platform.process.Counters;
import dev.novara.protocol.ControlKind;
import dev.novara.protocol.ControlStep;
import dev.novara.protocol.ResultCode;
import dev.novara.protocol.VenueSettings;
import dev.novara.protocol.net.Principal;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.agrona.IoUtil;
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
  void delayedFirmAddIsRejectedAfterAGrantThatOmitsItsFirm() {
    Path configFile = cluster.getConfigFile();
    grantLane(1, "1").assertSuccess();

    // This is the step of a command that checked the lane before the grant, and timed out.
    try (var sender = new ControlSender(cluster.getConfig(), 60)) {
      assertThat(sender.sendControl(ControlStep.create(ControlKind.ADD_FIRM, 3)).resultCode())
          .isEqualTo(ResultCode.INVALID_QUANTITY);
    }
    runNovara("firm", "resume", "--firm=3", "-c", configFile).assertUserError("does not exist");

    grantLane(1, "1,3").assertSuccess();
    runNovara("firm", "add", "--firm=3", "-c", configFile).assertSuccess();
  }

  @Test
  void startClosesAGrantThatAnOldCopyOfTheKeyDirectoryRevives() throws IOException {
    var options =
        new LocalClusterOptions(new VenueSettings(1, 1, 1_000), CpuLayout.createSleeping());
    try (var venue = LocalCluster.start(options)) {
      Path file = venue.getConfigFile();
      Path keyDirectory = venue.getConfig().keyDirectory();
      runNovara("lane", "grant", "--lane=0", "--user=nobody", "--firms=0", "-c", file)
          .assertSuccess();
      HostFiles.copyKeyDirectory(file, venue.getDirectory(), "backup");
      runNovara("lane", "revoke", "--lane=0", "-c", file).assertSuccess();
      var sequencer = new Member(Role.SEQUENCER, 1);
      venue.kill(sequencer);
      Files.move(keyDirectory, venue.getDirectory().resolve("replaced-keys"));
      Files.move(venue.getDirectory().resolve("backup-keys"), keyDirectory);

      venue.restart(sequencer);

      await().atMost(Duration.ofMinutes(2)).until(() -> !LaneGrant.isStored(keyDirectory, 0));
      assertThat(
              new LaneGrants(keyDirectory, venue.getConfig().getLaneDirectories()).listUserIds(0))
          .isEmpty();
      try (FeedQueries queries =
          FeedAccess.load(venue.getConfig(), Principal.OPERATOR, Duration.ofMinutes(1))
              .openQueries()) {
        assertThat(queries.getLaneOwners().getFirst().isGranted()).isFalse();
      }
    }
  }

  @Test
  void startOpensAStoredGrantOnlyAfterTheReplicasConfirmIt() throws IOException {
    var options =
        new LocalClusterOptions(new VenueSettings(2, 2, 1_000), CpuLayout.createSleeping());
    try (var venue = LocalCluster.start(options)) {
      Path file = venue.getConfigFile();
      Path keyDirectory = venue.getConfig().keyDirectory();
      for (int lane = 0; lane < 2; lane++) {
        runNovara("lane", "grant", "--lane=" + lane, "--user=nobody", "--firms=" + lane, "-c", file)
            .assertSuccess();
      }
      HostFiles.copyKeyDirectory(file, venue.getDirectory(), "backup");
      runNovara("lane", "revoke", "--lane=0", "-c", file).assertSuccess();
      List<Member> members = Members.listAll(venue.getConfig());
      members.forEach(venue::kill);
      IoUtil.delete(venue.getConfig().getLaneDirectories().getFirst().toFile(), false);
      Files.move(keyDirectory, venue.getDirectory().resolve("replaced-keys"));
      Files.move(venue.getDirectory().resolve("backup-keys"), keyDirectory);
      Files.delete(keyDirectory.resolve("operator.key"));
      var grants = new LaneGrants(keyDirectory, venue.getConfig().getLaneDirectories());

      members.stream().filter(member -> member.role() != Role.REPLICA).forEach(venue::restart);
      await()
          .atMost(Duration.ofMinutes(2))
          .until(
              () ->
                  venue
                      .readCounters(new Member(Role.SEQUENCER, 0))
                      .filter(counters -> counters.getValue(Counters.READY) == 1)
                      .isPresent());
      assertThat(grants.listUserIds(0)).isEmpty();

      members.stream().filter(member -> member.role() == Role.REPLICA).forEach(venue::restart);
      await()
          .atMost(Duration.ofMinutes(2))
          .until(() -> !LaneGrant.isStored(keyDirectory, 0) && !grants.listUserIds(1).isEmpty());
      assertThat(grants.listUserIds(0)).isEmpty();
    }
  }

  @Test
  void laneRevokeFailsUntilTheSequencersOfDeletedFilesRestart() {
    var options =
        new LocalClusterOptions(new VenueSettings(1, 1, 1_000), CpuLayout.createSleeping());
    try (var venue = LocalCluster.start(options)) {
      Path file = venue.getConfigFile();
      runNovara("lane", "grant", "--lane=0", "--user=nobody", "--firms=0", "-c", file)
          .assertSuccess();
      IoUtil.delete(venue.getConfig().sequencers().getFirst().laneDirectory().toFile(), false);
      IoUtil.delete(venue.getConfig().countersDirectory().toFile(), false);

      runNovara("lane", "revoke", "--lane=0", "-c", file)
          .assertUserError("still uses the old files");

      List<Member> members =
          Members.listAll(venue.getConfig()).stream()
              .filter(member -> member.role() != Role.REPLICA)
              .toList();
      members.forEach(venue::kill);
      members.forEach(venue::restart);
      runNovara("lane", "revoke", "--lane=0", "-c", file).assertSuccess();
    }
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

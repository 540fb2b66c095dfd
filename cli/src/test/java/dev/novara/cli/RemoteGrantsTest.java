package dev.novara.cli;

import static dev.novara.cli.CommandResult.runNovara;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.novara.client.feed.FeedQueries;
import dev.novara.cluster.launch.CpuLayout;
import dev.novara.cluster.launch.LocalCluster;
import dev.novara.cluster.launch.LocalClusterOptions;
import dev.novara.protocol.LaneOwner;
import dev.novara.protocol.VenueSettings;
import dev.novara.protocol.feed.FeedError;
import dev.novara.protocol.net.Principal;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;

/** Commands on two sequencer hosts that share no file. Each test has its own lane. */
class RemoteGrantsTest {
  /** The commands only compare this documentation address with the local ones. */
  private static final String REMOTE_HOST = "192.0.2.1";

  private static LocalCluster cluster;
  private static Path firstHost;
  private static Path secondHost;

  @BeforeAll
  static void startCluster() throws IOException {
    cluster =
        LocalCluster.start(
            new LocalClusterOptions(new VenueSettings(5, 5, 1_000), CpuLayout.createSleeping()));
    firstHost = createHostFiles("first", 1);
    secondHost = createHostFiles("second", 0);
  }

  @AfterAll
  static void stopCluster() {
    cluster.close();
  }

  @Test
  void firmOfALaneThatOneHostHasGrantedIsAddedOnlyIfTheGrantNamesIt() {
    runCommand(firstHost, "lane grant --lane=0 --user=nobody --firms=0").assertSuccess();

    runCommand(secondHost, "firm add --firm=5").assertUserError("granted on " + REMOTE_HOST);
    runCommand(secondHost, "firm add --firm=5 --checked-hosts=" + REMOTE_HOST)
        .assertUserError("granted on " + REMOTE_HOST);
    runCommand(firstHost, "firm add --firm=5").assertUserError("nobody could act as it");
    runCommand(firstHost, "firm resume --firm=5").assertUserError("does not exist");

    runCommand(firstHost, "lane grant --lane=0 --user=nobody --firms=0,5").assertSuccess();
    runCommand(firstHost, "firm add --firm=5").assertSuccess();
  }

  @Test
  void firmOfAnUngrantedLaneIsAddedOnOneHostAndSeenByAGrantOnTheOther() {
    runCommand(firstHost, "firm add --firm=6").assertSuccess();

    runCommand(secondHost, "lane grant --lane=1 --user=nobody --firms=1")
        .assertUserError("also carries the firms [6]");
    assertThat(runCommand(secondHost, "firm add --firm=6").assertSuccess()).contains("firm6.key");
  }

  @Test
  void laneChangesItsUserOnlyAfterEveryHostHasRevokedIt() {
    runCommand(firstHost, "lane grant --lane=2 --user=nobody --firms=2").assertSuccess();
    runCommand(secondHost, "lane grant --lane=2 --user=nobody --firms=2").assertSuccess();

    assertThat(runCommand(firstHost, "lane revoke --lane=2").assertSuccess())
        .contains("still granted on " + REMOTE_HOST);
    runCommand(firstHost, "lane grant --lane=2 --user=root --firms=2")
        .assertUserError("granted to another user on " + REMOTE_HOST);

    runCommand(secondHost, "lane revoke --lane=2").assertSuccess();
    runCommand(firstHost, "lane grant --lane=2 --user=root --firms=2").assertSuccess();
    runCommand(firstHost, "book --lane=2").assertSuccess();
  }

  @Test
  void grantOfALostHostIsRevokedWithItsKey() {
    runCommand(secondHost, "lane grant --lane=3 --user=nobody --firms=3").assertSuccess();
    runCommand(firstHost, "lane revoke --lane=3").assertUserError("but on " + REMOTE_HOST);

    runCommand(firstHost, "lane revoke --lane=3 --lost-host=" + REMOTE_HOST).assertSuccess();

    runCommand(secondHost, "book --lane=3").assertUserError("revoked");
    runCommand(firstHost, "firm add --firm=8").assertSuccess();
  }

  @Test
  void laneKeySeesOnlyTheHostsOfAGrantAndAFirmKeyNothing() {
    runCommand(firstHost, "lane grant --lane=4 --user=nobody --firms=4").assertSuccess();

    assertThat(queryOwners(Principal.OPERATOR).get(4))
        .isEqualTo(new LaneOwner(LaneOwner.hashName("nobody"), 1));
    assertThat(queryOwners(Principal.ofLane(1)).get(4)).isEqualTo(new LaneOwner(0, 1));
    assertThatThrownBy(() -> queryOwners(Principal.ofFirm(1)))
        .hasMessageContaining(FeedError.FORBIDDEN.getDescription());
  }

  private static List<LaneOwner> queryOwners(Principal holder) {
    try (FeedQueries queries =
        FeedAccess.load(cluster.getConfig(), holder, Duration.ofMinutes(1)).openQueries()) {
      return queries.getLaneOwners();
    }
  }

  /** Returns a cluster file with one remote sequencer, and with an unshared lane directory. */
  private static Path createHostFiles(String name, int remoteIndex) throws IOException {
    Path file = HostFiles.copyKeyDirectory(cluster.getConfigFile(), cluster.getDirectory(), name);
    String sequencerHost = "\\[\\[sequencer]]\\s+host = ";
    return Files.writeString(
        file,
        Files.readString(file)
            .replaceFirst(
                "(?s)((?:%s.*?){%d}%s)\\S+".formatted(sequencerHost, remoteIndex, sequencerHost),
                "$1\"" + REMOTE_HOST + "\"")
            .replaceFirst("(\\[\\[guard]]\\s+host = )\\S+", "$1\"" + REMOTE_HOST + "\"")
            .replaceAll("(lane_directory = \".*)\"", "$1-" + name + "\""));
  }

  private static CommandResult runCommand(Path hostFile, String commandLine) {
    return runNovara(
        Stream.concat(Stream.of(commandLine.split(" ", -1)), Stream.of("-c", hostFile)).toArray());
  }
}

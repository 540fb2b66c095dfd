package dev.novara.cli.records;

import static dev.novara.cli.CommandResult.runNovara;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.novara.cli.CommandResult;
import dev.novara.client.feed.FeedQueries.StatusResult;
import dev.novara.cluster.config.Member;
import dev.novara.cluster.config.Role;
import dev.novara.cluster.launch.CpuLayout;
import dev.novara.cluster.launch.LocalCluster;
import dev.novara.cluster.launch.LocalClusterOptions;
import dev.novara.protocol.ExpectedToFail;
import dev.novara.protocol.VenueSettings;
import dev.novara.protocol.feed.ReplicaState;
import dev.novara.protocol.feed.ReplicaStatus;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class FeedCommandsTest {
  private Path configFile;

  @Test
  void commandsShowTheFinalStateOfARealCluster(@TempDir Path directory) throws IOException {
    Path certificate = directory.resolve("certificate");
    var options =
        new LocalClusterOptions(new VenueSettings(2, 4, 1_000), CpuLayout.createSleeping());
    try (LocalCluster cluster = LocalCluster.start(options.setSnapshotIntervalSteps(1))) {
      configFile = cluster.getConfigFile();
      runCommand("order", "--firm=0", "--side=sell", "--price=100", "--quantity=5").assertSuccess();
      runCommand("order", "--firm=1", "--side=buy", "--price=101", "--quantity=7").assertSuccess();

      assertThat(runCommand("tail", "--lane=1", "--to=3").assertSuccess().lines().skip(1))
          .map(FeedCommandsTest::removeEpochAndTime)
          .containsExactly(
              "1,EPOCH,,,,,,,,,,,,,",
              "2,EPOCH,limit,,,sell,100,5,,resting,,,,,",
              "3,EPOCH,limit,1,1,buy,101,7,,resting,5,,,,",
              "3,EPOCH,trade,1,1,sell,100,5,,,,,,,");
      assertThat(runCommand("tail", "--key-of-firm=3", "--to=3").assertSuccess().lines().skip(1))
          .map(FeedCommandsTest::removeEpochAndTime)
          .containsExactly(
              "1,EPOCH,,,,,,,,,,,,,",
              "2,EPOCH,limit,,,sell,100,5,,resting,,,,,",
              "3,EPOCH,limit,,,buy,101,2,,resting,,,,,",
              "3,EPOCH,trade,,,sell,100,5,,,,,,,");
      runCommand("orders", "--firm=1", "--key-of-firm=3").assertUserError("covers other firms");
      assertThat(runCommand("book", "--json").assertSuccess())
          .contains("\"bids\":[{\"price\":101,\"quantity\":2}],\"asks\":[]");
      assertThat(runCommand("orders", "--firm=1", "--lane=1").assertSuccess())
          .contains("last applied id 1")
          .containsPattern("1 buy +101 +2");
      runCommand("order", "--side=buy", "--price=1", "--quantity=1", "--id=" + Long.MAX_VALUE)
          .assertSuccess();
      assertThat(runCommand("orders", "--firm=0", "--json").assertSuccess())
          .contains(
              "\"last_applied_id\":\"9223372036854775807\"",
              "\"client_order_id\":\"9223372036854775807\"");
      runCommand("order", "--type=mass_cancel").assertUserError("maximum client order id");
      runCommand(
              "certificate", "--timeout-ms=60000", "--step=3", "--lane=1", "--output", certificate)
          .assertSuccess();
      assertThat(
              runCommand(
                      "certificate",
                      "--timeout-ms=60000",
                      "--step=3",
                      "--key-of-firm=0",
                      "--maker-firm=0",
                      "--maker-order-id=1",
                      "-o",
                      directory.resolve("fill.cert"))
                  .assertSuccess())
          .contains(
              "time     ", "fill     maker_firm=0 maker_order_id=1 side=sell price=100 quantity=5");
      assertThat(runCommand("trades", "--key-of-firm=0", "--firm=0").assertSuccess())
          .hasLineCount(2)
          .containsPattern("Z,100,5,buy,,,0,1,[0-9]+-1-[0-9a-z]{10,},,,,\n$");
      runCommand("trades", "--key-of-firm=0", "--firm=1").assertUserError("does not cover firm 1");
      runCommand("trades", "--to=1000").assertUserError("step 1000", "the final step is");
      for (String command : List.of("tail", "book", "controls", "status")) {
        List<String> shell = new ArrayList<>(List.of("sh", "-c", "exec \"$@\" >/dev/full", "sh"));
        shell.addAll(CommandResult.createCommand(command, "--config", configFile));
        CommandResult.runProcess(new ProcessBuilder(shell))
            .assertUserError("cannot write to standard output");
      }
      List<String> pipeline = new ArrayList<>(List.of("sh", "-c", "\"$@\" | true", "sh"));
      pipeline.addAll(CommandResult.createCommand("tail", "--config", configFile));
      assertThat(CommandResult.runProcess(new ProcessBuilder(pipeline)).errorOutput()).isEmpty();
      // A timed snapshot can close a segment, so the counts vary.
      assertThat(runCommand("prune").assertSuccess())
          .containsPattern("(replica\\d: archived segments: \\d+\n){5}");
      List.of(0, 1, 2).forEach(index -> cluster.kill(new Member(Role.REPLICA, index)));
      runCommand("prune").assertUserError("synced replicas report a snapshot, but 3 are required");
      Files.copy(
          cluster.getConfig().keyDirectory().resolve("public.keys"),
          directory.resolve("public.keys"));
    }

    assertThat(runNovara("verify", certificate, "--keys", directory).assertSuccess())
        .contains("step 3 of epoch", "firm=1 client_order_id=1 type=limit side=buy price=101");
    byte[] altered = Files.readAllBytes(certificate);
    altered[96]++;
    CommandResult result =
        runNovara("verify", Files.write(certificate, altered), "--keys", directory);
    assertThat(result.exitCode()).isEqualTo(1);
    assertThat(result.errorOutput()).contains("does not match");
  }

  @Test
  @ExpectedToFail(
      value = "the replicas sign a request, and not its result",
      failure = "could not find: ..halted")
  void certificateShowsThatItsOrderWasRejected(@TempDir Path directory) {
    var options = new LocalClusterOptions(new VenueSettings(1, 1, 100), CpuLayout.createSleeping());
    try (LocalCluster cluster = LocalCluster.start(options)) {
      configFile = cluster.getConfigFile();
      runCommand("halt").assertSuccess();
      runCommand("order", "--side=buy", "--price=1", "--quantity=1");

      assertThat(
              runCommand(
                      "certificate",
                      "--timeout-ms=60000",
                      "--step=3",
                      "-o",
                      directory.resolve("cert"))
                  .output())
          .contains("type=limit", "halted");
    }
  }

  @Test
  void pruneStopsAtTheThirdNewestSnapshotOfSyncedReplicas() {
    var absent = new StatusResult(4, null, "refused");
    StatusResult unsynced = createResult(ReplicaState.RESTARTED, 90);
    StatusResult newest = createResult(ReplicaState.SYNCED, 70);
    StatusResult second = createResult(ReplicaState.SYNCED, 50);
    StatusResult third = createResult(ReplicaState.SYNCED, 30);
    assertThat(PruneCommand.findQuorumSnapshot(List.of(second, absent, third, unsynced, newest)))
        .isEqualTo(third.status());
    assertThatThrownBy(
            () ->
                PruneCommand.findQuorumSnapshot(
                    List.of(
                        second, absent, createResult(ReplicaState.SYNCED, 0), unsynced, newest)))
        .hasMessageContaining("2 synced replicas report a snapshot, but 3 are required");
  }

  private static StatusResult createResult(ReplicaState state, long snapshotBlockIndex) {
    return new StatusResult(
        0, new ReplicaStatus(state, true, false, 1, 0, 0, 0, 1, 0, 0, snapshotBlockIndex), "");
  }

  private static String removeEpochAndTime(String row) {
    return row.replaceFirst(",\\d+,", ",EPOCH,")
        .replaceFirst(",[-0-9]{10}T[:0-9]{8}\\.\\d{6}Z$", "");
  }

  private CommandResult runCommand(Object... arguments) {
    return runNovara(
        Stream.concat(Stream.of(arguments), Stream.of("--config", configFile)).toArray());
  }
}

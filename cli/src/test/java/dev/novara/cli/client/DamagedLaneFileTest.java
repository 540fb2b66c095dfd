package dev.novara.cli.client;

import static dev.novara.cli.client.TwoLaneCluster.TIMEOUT;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import dev.novara.cli.CommandResult;
import dev.novara.cluster.config.Member;
import dev.novara.cluster.launch.ChildProcess;
import dev.novara.sequencer.lanefile.LaneFileMappings;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

/** The user of lane 1 damages its files, while lane 0 trades with its resting order. */
final class DamagedLaneFileTest {
  private static final int SIGBUS_EXIT_CODE = 128 + 7;

  private final TwoLaneCluster venue = new TwoLaneCluster();

  @AfterEach
  void stopCluster() {
    venue.close();
  }

  @Test
  void otherLanesKeepTradingAndANewClientCanUseTheLane() throws IOException {
    for (String extension : List.of("requests", "events", "requests")) {
      Files.write(venue.getDamagedPath(extension), new byte[0]);
      venue.assertLane0Trades();
    }
    venue.waitUntilDetachedCountIs(0);
    venue.assertLane1Trades();

    venue.assertEveryProcessIsAlive();
    assertThat(venue.sumCounters(LaneFileMappings.RESTORES, "lane", 1)).isGreaterThanOrEqualTo(3);
    assertThat(venue.sumCounters(LaneFileMappings.RESTORES, "lane", 0)).isZero();
  }

  @Test
  void repeatedTruncationDetachesTheLaneUntilItStops() throws IOException {
    Path stateFile = venue.cluster.getDirectory().resolve("maker-state");
    new ClusterClient(venue.cluster.getConfig(), 0, 1, stateFile).close();
    Process truncator =
        new ProcessBuilder(
                "bash",
                "-c",
                "while [[ -e $0 ]]; do : >\"$0\"; : >\"$1\"; done",
                venue.getDamagedPath("requests").toString(),
                venue.getDamagedPath("events").toString())
            .start();
    try {
      venue.waitUntilDetachedCountIs(2);
      venue.assertLane0Trades();
      long restoreCount = venue.sumCounters(LaneFileMappings.RESTORES, "lane", 1);
      for (int trade = 0; trade < 50; trade++) {
        venue.assertLane0Trades();
      }
      assertThat(venue.sumCounters(LaneFileMappings.RESTORES, "lane", 1)).isEqualTo(restoreCount);
      assertThatThrownBy(() -> venue.openClient(1)).hasMessageStartingWith("lane 1 is detached");
      assertThat(CommandResult.runNovara("status", "-c", venue.cluster.getConfigFile()).output())
          .contains("sequencer0 has detached lane 1")
          .doesNotContain("detached lane 0");
    } finally {
      truncator.destroyForcibly().onExit().join();
    }

    venue.waitUntilDetachedCountIs(0);
    venue.assertLane0Trades();
    try (var maker = new ClusterClient(venue.cluster.getConfig(), 0, 1, stateFile)) {
      maker.pollUntil(() -> maker.client.getDeliveredEventStep() >= maker.client.getFinalStep());
      maker.pollUntilSettled();
      assertThat(maker.finalFilledQuantity).isEqualTo(52);
    }
    venue.assertLane1Trades();
    venue.assertEveryProcessIsAlive();
  }

  @Test
  void anyOtherBusErrorEndsTheSequencerAndARestartRepairsShortAndLongFiles() throws IOException {
    Member faulting = venue.sequencers.getFirst();
    Files.write(venue.cluster.getConfig().getCountersPath(faulting.getName()), new byte[0]);
    ChildProcess signaled = venue.cluster.getProcess(venue.sequencers.getLast());
    CommandResult.runProcess(
            new ProcessBuilder("bash", "-c", "kill -BUS " + signaled.getProcess().pid()))
        .assertSuccess();
    for (ChildProcess process : List.of(venue.cluster.getProcess(faulting), signaled)) {
      await().atMost(TIMEOUT).until(() -> !process.isAlive());
      assertThat(process.getProcess().exitValue()).isEqualTo(SIGBUS_EXIT_CODE);
      assertThat(process.describeExit()).contains("SIGBUS, and no lane file is damaged");
    }

    Path requests = venue.getDamagedPath("requests");
    Path events = venue.getDamagedPath("events");
    long requestBytes = Files.size(requests);
    long eventBytes = Files.size(events);
    Files.write(requests, new byte[0]);
    Files.write(events, new byte[(int) eventBytes + 1]);
    Files.delete(venue.cluster.getConfig().getCountersPath(faulting.getName()));
    venue.restartSequencers();

    assertThat(requests).hasSize(requestBytes);
    assertThat(events).hasSize(eventBytes);
    venue.assertLane1Trades();
  }
}

package dev.novara.simulator;

import static dev.novara.simulator.Profile.MILLISECOND;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import dev.novara.protocol.ExpectedToFail;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

/**
 * Cases of docs/guarantees.md's fault model. Each test has one assertion, and any other failure is
 * a Violation.
 */
final class KnownIssuesTest {
  private static final long HOUR_NANOS = 3_600_000_000_000L;

  @Test
  @ExpectedToFail(value = "no process can answer", failure = "maximum response times")
  void responseIsOnTimeWhileTheHostStopsAllResponders() {
    try (var scenario = new Scenario(1, Scenario.ONE_HOST)) {
      List<Service> responders = new ArrayList<>(scenario.cluster.sequencers);
      responders.addAll(scenario.cluster.guards);
      for (int count = 0; count < 20; count++) {
        responders.forEach(responder -> responder.setPaused(true));
        scenario.runMillis(2);
        responders.forEach(responder -> responder.setPaused(false));
        scenario.runMillis(5);
      }
      scenario.checkPromises();

      assertThat(scenario.streamHistories().map(ClientHistory::getMaxResponseNanos))
          .as("maximum response times")
          .allMatch(nanos -> nanos <= Scenario.MAX_OBSERVED_RESPONSE_NANOS);
    }
  }

  @Test
  @ExpectedToFail(value = "no quorum flushes", failure = "delayed notices")
  void finalityIsOnTimeWhileThreeDisksStall() {
    try (var scenario = new Scenario(1, Scenario.ONE_HOST)) {
      scenario.getReplicas(0, 1, 2).forEach(each -> each.setExtraFlushNanos(15 * MILLISECOND));
      scenario.runMillis(40);
      scenario.cluster.replicas.forEach(replica -> replica.setExtraFlushNanos(0));
      scenario.checkPromises();

      assertThat(scenario.streamHistories().mapToInt(ClientHistory::getDelayedCount).sum())
          .as("delayed notices")
          .isZero();
    }
  }

  @Test
  @ExpectedToFail(value = "a successor ignores the deposed tail", failure = "revoked results")
  void stallOfTheActiveSequencerRevokesNothing() {
    try (var scenario = new Scenario(1, Scenario.ONE_HOST)) {
      for (int count = 0; count < 20; count++) {
        SequencerService active = scenario.getActive();
        active.setPaused(true);
        scenario.runMillis(20);
        active.setPaused(false);
        scenario.waitForFinalResults();
      }
      scenario.checkPromises();

      assertThat(scenario.countRevokedResults()).as("revoked results").isZero();
    }
  }

  @Test
  @ExpectedToFail(
      value = "the majority's clock is trusted",
      failure = "difference was 3(599|600)\\d{6}L")
  void stepTimesAreRightAfterAStartOnAWrongClockOfAllHosts() {
    try (var scenario = new Scenario(1, Scenario.ONE_HOST)) {
      scenario.cluster.sequencers.forEach(Service::disable);
      scenario.cluster.hosts.forEach(host -> host.advanceUtcClock(HOUR_NANOS));
      scenario.cluster.sequencers.forEach(Service::enable);
      scenario.waitForFinalResults();
      scenario.waitForFinalResults();
      scenario.cluster.hosts.forEach(host -> host.advanceUtcClock(-HOUR_NANOS));
      scenario.checkPromises();

      assertLastStepHasTheHostsTime(scenario);
    }
  }

  @Test
  @ExpectedToFail(
      value = "a jump is taken for an error",
      failure = "difference was 3(599|600)\\d{6}L")
  void stepTimesFollowARealJumpOfAllClocks() {
    try (var scenario = new Scenario(1, Scenario.ONE_HOST)) {
      scenario.cluster.hosts.forEach(host -> host.advanceUtcClock(HOUR_NANOS));
      scenario.checkPromises();

      assertLastStepHasTheHostsTime(scenario);
    }
  }

  private static void assertLastStepHasTheHostsTime(Scenario scenario) {
    assertThat(scenario.cluster.finalLog.getBlocks().getLast().getLastTimeMicros())
        .isCloseTo(scenario.getReplica(4).getHost().getUtcMicros(), within(1_000_000L));
  }
}

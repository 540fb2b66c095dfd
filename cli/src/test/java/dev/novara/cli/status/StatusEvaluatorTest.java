package dev.novara.cli.status;

import static org.assertj.core.api.Assertions.assertThat;

import dev.novara.cli.status.ClusterStatus.Health;
import dev.novara.client.feed.FeedQueries.StatusResult;
import dev.novara.cluster.config.Member;
import dev.novara.cluster.config.Role;
import dev.novara.cluster.launch.CounterNames;
import dev.novara.consensus.codec.SequencerState;
import dev.novara.consensus.codec.Stall;
import dev.novara.consensus.session.ClusterObserver.ReplicaFault;
import dev.novara.consensus.session.ClusterObserver.Report;
import dev.novara.consensus.session.ClusterObserver.View;
import dev.novara.protocol.feed.ReplicaState;
import dev.novara.protocol.feed.ReplicaStatus;
import dev.novara.protocol.ingress.GatewayFault;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The states that a cluster on one host cannot easily be brought into. */
class StatusEvaluatorTest {
  private final Map<Member, ProcessObservation> processes = new LinkedHashMap<>();
  private final List<StatusResult> results = new ArrayList<>();

  @BeforeEach
  void createRemoteReplicas() {
    for (int index = 0; index < 5; index++) {
      putProcess(Role.REPLICA, index, ProcessState.REMOTE, Map.of());
      results.add(createResult(index, ReplicaState.SYNCED, 7, 1_000));
    }
  }

  @Test
  void reportsLagTailAndBusyCounts() {
    putProcess(
        Role.SEQUENCER,
        0,
        ProcessState.RUNNING,
        Map.of(
            "active",
            1L,
            "epoch",
            7L,
            "synced_replicas",
            5L,
            "last_step",
            1_040L,
            "final_step",
            1_010L,
            "busy_total{cause=\"overload\"}",
            25L,
            "lane_busy_total{lane=\"3\"}",
            25L,
            "requests_total{lane=\"3\"}",
            1_065L));
    results.set(2, createResult(2, ReplicaState.RESTARTED, 7, 400));

    ClusterStatus status = evaluateStatus();

    assertThat(status.health()).isEqualTo(Health.DEGRADED);
    assertThat(status.replicas().get(2).positions().lagSteps()).isEqualTo(600);
    assertThat(StatusText.format(status))
        .contains(
            "DEGRADED: leader sequencer0, epoch 7, final step 1,010, unfinalized steps 30",
            "replica2 is restarted and has not caught up",
            "by cause: overload 25",
            "lane 3: 25 of 1,065");
  }

  @Test
  void aSupersededSequencerIsNotTheLeader() {
    putProcess(Role.SEQUENCER, 0, ProcessState.STOPPED, Map.of());
    putProcess(Role.SEQUENCER, 1, ProcessState.RUNNING, Map.of("active", 1L, "epoch", 6L));
    assertThat(evaluateStatus().health()).isEqualTo(Health.UNAVAILABLE);

    putProcess(Role.SEQUENCER, 0, ProcessState.REMOTE, Map.of());
    assertThat(evaluateStatus().leader()).isEqualTo("sequencer0");
    assertThat(evaluateStatus().epoch()).isEqualTo(7);
  }

  @Test
  void emptyAndUnreachableReplicasAreNoQuorum() {
    putProcess(
        Role.SEQUENCER,
        0,
        ProcessState.RUNNING,
        Map.of("active", 1L, "epoch", 7L, "synced_replicas", 5L));
    results.set(0, createResult(0, ReplicaState.EMPTY, 7, 0));
    results.set(1, new StatusResult(1, null, "replica1: connection refused"));
    assertThat(evaluateStatus().health()).isEqualTo(Health.DEGRADED);

    results.set(2, createResult(2, ReplicaState.EMPTY, 7, 0));
    ClusterStatus status = evaluateStatus();
    assertThat(status.health()).isEqualTo(Health.UNAVAILABLE);
    assertThat(status.problems()).contains("replica1: connection refused");
    assertThat(status.replicas())
        .extracting(ClusterStatus.Replica::state)
        .containsExactly("empty", "unreachable", "empty", "synced", "synced");
  }

  @ParameterizedTest
  @CsvSource({
    "5, REMOTE, REMOTE, 0, true",
    "3, REMOTE, RUNNING, 3, true",
    "3, REMOTE, RUNNING, 2, false",
    "5, REMOTE, STOPPED, 0, false",
    "3, PAUSED, REMOTE, 0, false",
    "2, REMOTE, REMOTE, 0, false"
  })
  void anOutageIsUnconfirmedIfOnlyTimeoutsIndicateIt(
      int timeoutCount,
      ProcessState replicaState,
      ProcessState sequencerState,
      long syncedCount,
      boolean expectedResult) {
    putProcess(
        Role.SEQUENCER,
        0,
        sequencerState,
        Map.of("active", 1L, "epoch", 7L, "synced_replicas", syncedCount));
    for (int index = 0; index < timeoutCount; index++) {
      putProcess(Role.REPLICA, index, replicaState, Map.of());
      results.set(index, new StatusResult(index, null, "no response within the timeout"));
    }

    assertThat(StatusReader.isOutageUnconfirmed(evaluateStatus())).isEqualTo(expectedResult);
  }

  @Test
  void syncedReplicasThatCannotVoteAreNoQuorum() {
    putProcess(
        Role.SEQUENCER,
        0,
        ProcessState.RUNNING,
        Map.of("active", 1L, "epoch", 7L, "synced_replicas", 2L));

    ClusterStatus status = evaluateStatus();

    assertThat(status.health()).isEqualTo(Health.UNAVAILABLE);
    assertThat(status.problems()).anyMatch(problem -> problem.contains("only 2 of 5 synced"));
  }

  private void putProcess(Role role, int index, ProcessState state, Map<String, Long> counters) {
    var member = new Member(role, index);
    processes.put(member, new ProcessObservation(member, "host", state, counters));
  }

  private static StatusResult createResult(int index, ReplicaState state, int epoch, long step) {
    return new StatusResult(
        index, new ReplicaStatus(state, true, false, epoch, step, step, step, 1, 1, 0, 0), "");
  }

  @Test
  void threeFullDisksAreNamedFromAnotherHost() {
    putProcess(Role.SEQUENCER, 0, ProcessState.REMOTE, Map.of());
    var faults =
        Map.of(0, ReplicaFault.DISK_FULL, 2, ReplicaFault.DISK_FULL, 3, ReplicaFault.DISK_FULL);

    ClusterStatus status =
        evaluateStatus(
            new View(5, faults, Map.of(0, createReport(SequencerState.ACTIVE, Stall.NONE, 1, 2))));

    assertThat(status.health()).isEqualTo(Health.UNAVAILABLE);
    assertThat(status.problems().getFirst())
        .isEqualTo(
            "no quorum: 2 replicas can vote, and 3 are needed; the disk is full on replica0, replica2, replica3");
    assertThat(status.replicas())
        .extracting(ClusterStatus.Replica::state)
        .containsExactly("disk-full", "synced", "disk-full", "disk-full", "synced");
  }

  @Test
  void remoteSequencersAreShownByTheirReports() {
    IntStream.range(0, 4)
        .forEach(index -> putProcess(Role.SEQUENCER, index, ProcessState.REMOTE, Map.of()));
    var reports =
        Map.of(
            0,
            createReport(SequencerState.READY, Stall.NONE, 1, 5),
            1,
            createReport(SequencerState.LAGGING, Stall.NONE, 1, 5),
            2,
            createReport(SequencerState.ACTIVE, Stall.NONE, 1, 5));

    ClusterStatus status = evaluateStatus(new View(5, Map.of(), reports));

    assertThat(status.sequencers())
        .extracting(ClusterStatus.Responder::state)
        .containsExactly("standby", "lagging", "active", "unreachable");
    assertThat(status.health()).isEqualTo(Health.DEGRADED);
    assertThat(status.unfinalizedSteps()).isEqualTo(4);
  }

  @ParameterizedTest
  @CsvSource({
    "FINALITY, no step has become final",
    "CUTOFF, the cutoff",
    "REQUESTS, every request"
  })
  void aVenueThatAppliesNothingIsUnavailable(Stall stall, String expectedCause) {
    putProcess(Role.SEQUENCER, 0, ProcessState.REMOTE, Map.of());

    ClusterStatus status =
        evaluateStatus(
            new View(5, Map.of(), Map.of(0, createReport(SequencerState.ACTIVE, stall, 1, 5))));

    assertThat(status.health()).isEqualTo(Health.UNAVAILABLE);
    assertThat(status.problems()).singleElement().asString().contains(expectedCause);
  }

  @ParameterizedTest
  @CsvSource({
    "0, 0, 0, false, UNAVAILABLE",
    "1, 0, 4, false, UNAVAILABLE",
    "1, 0, 0, false, DEGRADED",
    "1, 1, 4, false, DEGRADED",
    "0, 0, 4, true, DEGRADED",
    "1, 0, 4, true, DEGRADED"
  })
  void namesTheClientsThatNoSequencerServes(
      long leaderClients,
      long leaderSenders,
      long standbySenders,
      boolean hasNetworkSender,
      Health expectedHealth) {
    putProcess(Role.SEQUENCER, 0, ProcessState.REMOTE, Map.of());
    putProcess(Role.SEQUENCER, 1, ProcessState.REMOTE, Map.of());
    var leader =
        new Report(
            SequencerState.ACTIVE,
            Stall.NONE,
            7,
            9,
            9,
            9,
            1,
            leaderClients,
            leaderSenders,
            5,
            Map.of(),
            0,
            hasNetworkSender);
    var standby =
        new Report(
            SequencerState.READY,
            Stall.NONE,
            7,
            9,
            9,
            9,
            2,
            0b101,
            standbySenders,
            5,
            Map.of(),
            0,
            false);

    ClusterStatus status = evaluateStatus(new View(5, Map.of(), Map.of(0, leader, 1, standby)));

    assertThat(status.health()).isEqualTo(expectedHealth);
    assertThat(status.problems())
        .singleElement()
        .asString()
        .startsWith("no sequencer serves the clients on these lanes of sequencer1")
        .endsWith(": 0, 2");
  }

  @Test
  void replicaThatDoesNotFlushTheFinalStepsIsLagging() {
    results.set(3, createResult(3, ReplicaState.SYNCED, 7, 990));
    results.set(4, createResult(4, ReplicaState.SYNCED, 7, 6));
    var later = new ArrayList<>(results);
    later.set(3, createResult(3, ReplicaState.SYNCED, 7, 1_000));
    var answers = new ArrayDeque<List<StatusResult>>(List.of(results, later, later));
    assertThat(StatusReader.findLaggingReplicas(results, 1_000, answers::poll)).containsExactly(4);

    putProcess(Role.REPLICA, 4, ProcessState.LAGGING, Map.of());
    putProcess(Role.SEQUENCER, 0, ProcessState.REMOTE, Map.of());
    ClusterStatus status = evaluateStatus();

    assertThat(status.health()).isEqualTo(Health.DEGRADED);
    assertThat(status.problems()).singleElement().asString().startsWith("replica4 did not flush");
    assertThat(status.replicas().get(4).state()).isEqualTo("lagging");
  }

  @ParameterizedTest
  @CsvSource({"SYNCED, 1", "RESTARTED, 1", "RESTARTED, 0"})
  void replicaOfALostHistoryGivesNeitherTheHaltNorTheFinalStep(
      ReplicaState state, long conflictingCounter) {
    putProcess(Role.SEQUENCER, 0, ProcessState.REMOTE, Map.of());
    putProcess(
        Role.REPLICA,
        2,
        ProcessState.RUNNING,
        Map.of(CounterNames.CONFLICTING_LOG, conflictingCounter));
    results.set(
        2,
        new StatusResult(
            2, new ReplicaStatus(state, false, true, 9, 2_000, 2_000, 2_000, 1, 1, 0, 0), ""));

    assertThat(StatusText.format(evaluateStatus()))
        .startsWith("DEGRADED: leader sequencer0, epoch 7, final step 1,000")
        .doesNotContain("halted");
  }

  @ParameterizedTest
  @CsvSource({"false, DEGRADED, were deleted", "true, UNAVAILABLE, no sequencer is active"})
  void reportingSequencerIsStoppedOnlyIfItsCountersFileSaysSo(
      boolean hasCountersFile, Health expectedHealth, String expectedProblem) {
    putProcess(Role.SEQUENCER, 0, ProcessState.STOPPED, Map.of());
    putProcess(Role.GUARD, 0, ProcessState.STOPPED, Map.of());
    var view =
        new View(5, Map.of(), Map.of(0, createReport(SequencerState.ACTIVE, Stall.NONE, 1, 5)));

    ClusterStatus status =
        StatusEvaluator.evaluate(
            RelayedObservations.completeAll(
                List.copyOf(processes.values()), view, _ -> hasCountersFile),
            results);

    assertThat(status.health()).isEqualTo(expectedHealth);
    assertThat(status.problems().getFirst()).contains(expectedProblem);
    assertThat(status.guards().getFirst().state())
        .isEqualTo(hasCountersFile ? "stopped" : "unknown");
  }

  @Test
  void replicaWithDeferredDamageIsNamed() {
    putProcess(Role.SEQUENCER, 0, ProcessState.REMOTE, Map.of());
    Report report = createReport(SequencerState.ACTIVE, Stall.NONE, 1, 5);

    ClusterStatus status =
        evaluateStatus(new View(5, Map.of(3, ReplicaFault.DAMAGED_LOG), Map.of(0, report)));

    assertThat(status.health()).isEqualTo(Health.DEGRADED);
    assertThat(status.replicas().get(3).state()).isEqualTo("damaged");
    assertThat(status.problems()).singleElement().asString().startsWith("replica3 has damaged");
  }

  @ParameterizedTest
  @CsvSource({"0, DEGRADED", "1, HEALTHY"})
  void leaderOfNetworkLanesMustReachAGateway(long gatewayCount, Health expectedHealth) {
    putProcess(
        Role.SEQUENCER,
        0,
        ProcessState.RUNNING,
        Map.of(
            "active",
            1L,
            "epoch",
            7L,
            "synced_replicas",
            5L,
            "ingress_gateways{shard=\"0\"}",
            gatewayCount));

    assertThat(evaluateStatus().health()).isEqualTo(expectedHealth);
  }

  @Test
  void gatewayWithoutAFeedIsNamed() {
    putProcess(Role.SEQUENCER, 0, ProcessState.REMOTE, Map.of());
    putProcess(Role.GATEWAY, 0, ProcessState.RUNNING, Map.of("fix_lanes_without_feed", 2L));

    assertThat(evaluateStatus().problems()).singleElement().asString().contains("has no feed");
  }

  @Test
  void gatewayThatTheLeaderHasLostIsAProblem() {
    ClusterStatus status = evaluateRemoteGateways(Map.of(GatewayFault.NO_LINK, ~0b01L), ~0b11L);

    assertThat(status.health()).isEqualTo(Health.DEGRADED);
    assertThat(status.problems()).singleElement().asString().startsWith("gateway1 has no link");
    assertThat(status.gateways())
        .extracting(ClusterStatus.Responder::state)
        .containsExactly("remote", "unreachable");
  }

  @ParameterizedTest
  @CsvSource({
    "BLOCKED, gateway1 is paused",
    "NO_FEED, gateway1 has no feed",
    "BEHIND, gateway1 answers no Logon",
    "CERTIFICATE_EXPIRED, gateway1 has an expired certificate"
  })
  void faultOfAGatewayIsNamedFromAnotherHost(GatewayFault fault, String expectedProblem) {
    ClusterStatus status =
        evaluateRemoteGateways(Map.of(GatewayFault.NO_LINK, ~0b11L, fault, 0b10L), ~0b11L);

    assertThat(status.problems()).singleElement().asString().startsWith(expectedProblem);
  }

  @Test
  void sequencerThatReachesNoGatewayIsNamedFromAnotherHost() {
    assertThat(evaluateRemoteGateways(Map.of(GatewayFault.NO_LINK, ~0L), ~0L).problems())
        .filteredOn(problem -> problem.contains("reaches no gateway"))
        .singleElement()
        .asString()
        .startsWith("sequencer0");
    assertThat(evaluateRemoteGateways(Map.of(GatewayFault.NO_LINK, ~0b11L), ~0L).problems())
        .singleElement()
        .asString()
        .startsWith("sequencer1 reaches no gateway");
  }

  @Test
  void reportsWithoutGatewayMasksShowNoFault() {
    assertThat(evaluateRemoteGateways(Map.of(), 0).health()).isEqualTo(Health.HEALTHY);
  }

  /** The probe of a lost host gives REMOTE too. */
  private ClusterStatus evaluateRemoteGateways(
      Map<GatewayFault, Long> leaderMasks, long standbyUnlinkedMask) {
    for (int index = 0; index < 2; index++) {
      putProcess(Role.SEQUENCER, index, ProcessState.REMOTE, Map.of());
      putProcess(Role.GATEWAY, index, ProcessState.REMOTE, Map.of());
    }
    var leader =
        new Report(
            SequencerState.ACTIVE, Stall.NONE, 7, 9, 9, 9, 1, 0, 0, 5, leaderMasks, 0, false);
    var standby =
        new Report(
            SequencerState.READY,
            Stall.NONE,
            7,
            9,
            9,
            9,
            2,
            0,
            0,
            5,
            Map.of(GatewayFault.NO_LINK, standbyUnlinkedMask),
            0,
            false);
    var view = new View(5, Map.of(), Map.of(0, leader, 1, standby));
    return StatusEvaluator.evaluate(
        RelayedObservations.completeAll(List.copyOf(processes.values()), view, _ -> false),
        results);
  }

  @Test
  void standbyThatReachesNoQuorumIsAProblem() {
    putProcess(Role.SEQUENCER, 0, ProcessState.REMOTE, Map.of());
    putProcess(Role.SEQUENCER, 1, ProcessState.REMOTE, Map.of());
    Report leader = createReport(SequencerState.ACTIVE, Stall.NONE, 1, 5);
    Report standby = createReport(SequencerState.WAITING, Stall.NONE, 1, 2);

    assertThat(evaluateStatus(new View(5, Map.of(), Map.of(0, leader, 1, standby))).health())
        .isEqualTo(Health.DEGRADED);
  }

  @Test
  void replicaThatDoesNotApplyTheFinalStepsIsLagging() {
    var status =
        new ReplicaStatus(ReplicaState.SYNCED, true, false, 7, 1_000, 1_000, 6, 1, 1, 0, 0);
    assertThat(status.appliedStep()).isEqualTo(6);
    results.set(4, new StatusResult(4, status, ""));
    var answers = new ArrayDeque<List<StatusResult>>(List.of(results, results));

    assertThat(StatusReader.findLaggingReplicas(results, 1_000, answers::poll))
        .as("lagging replicas")
        .containsExactly(4);
  }

  @Test
  void unconfirmedKeysOfAnotherHostsReplicaAreAProblem() {
    putProcess(Role.SEQUENCER, 0, ProcessState.REMOTE, Map.of());
    var status =
        new ReplicaStatus(
            ReplicaState.SYNCED, true, false, 7, 1_000, 1_000, 1_000, 1, 1, 0, 0, true);
    results.set(4, new StatusResult(4, status, ""));

    assertThat(evaluateStatus().problems())
        .singleElement()
        .asString()
        .startsWith("replica4 refuses the keys");
  }

  private ClusterStatus evaluateStatus() {
    return StatusEvaluator.evaluate(List.copyOf(processes.values()), results);
  }

  private ClusterStatus evaluateStatus(View view) {
    processes.replaceAll((_, process) -> RelayedObservations.complete(process, view));
    return evaluateStatus();
  }

  private static Report createReport(
      SequencerState state, Stall stall, long clientLaneMask, int syncedCount) {
    return new Report(
        state,
        stall,
        7,
        1_000,
        1_004,
        1_000,
        0,
        clientLaneMask,
        0,
        syncedCount,
        Map.of(),
        0,
        false);
  }
}

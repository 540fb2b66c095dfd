package dev.novara.cli.status;

import static org.assertj.core.api.Assertions.assertThat;

import dev.novara.cli.config.Member;
import dev.novara.cli.config.Role;
import dev.novara.cli.status.ClusterStatus.Health;
import dev.novara.client.feed.FeedQueries.StatusResult;
import dev.novara.protocol.feed.ReplicaState;
import dev.novara.protocol.feed.ReplicaStatus;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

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

  private ClusterStatus evaluateStatus() {
    return StatusEvaluator.evaluate(List.copyOf(processes.values()), results);
  }

  private void putProcess(Role role, int index, ProcessState state, Map<String, Long> counters) {
    var member = new Member(role, index);
    processes.put(member, new ProcessObservation(member, "host", state, counters));
  }

  private static StatusResult createResult(int index, ReplicaState state, int epoch, long step) {
    return new StatusResult(
        index, new ReplicaStatus(state, true, epoch, step, step, step, 1, 1, 0, 0), "");
  }
}

package dev.novara.cli.status;

import static java.util.stream.Collectors.joining;

import dev.novara.cluster.launch.CounterNames;
import dev.novara.sequencer.round.Guard;
import dev.novara.sequencer.round.RoundCounters;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Formats a status for a terminal. */
public final class StatusText {
  private static final int MAX_LANE_COUNT = 8;
  private static final int TEXT_COLUMN_COUNT = 3;

  private final StringBuilder text = new StringBuilder();

  private StatusText() {}

  public static String format(ClusterStatus status) {
    var output = new StatusText();
    output.appendSummary(status);
    output.appendReplicas(status.replicas());
    output.appendSequencers(status.sequencers());
    output.appendProcesses(status.guards(), "GUARD", "COMMITS", Guard.COMMITS);
    if (!status.gateways().isEmpty()) {
      output.appendProcesses(
          status.gateways(), "GATEWAY", "SESSIONS", "fix_sessions", "binary_sessions");
    }
    output.appendLateCounts(status);
    status.sequencers().forEach(output::appendBusy);
    return output.text.toString().stripTrailing() + "\n";
  }

  private void appendSummary(ClusterStatus status) {
    text.append(
        "%s: leader %s, epoch %d, final step %s, unfinalized steps %s\n"
            .formatted(
                status.health(),
                status.leader() == null ? "none" : status.leader(),
                status.epoch(),
                formatCell(status.finalStep()),
                formatCell(status.unfinalizedSteps())));
    if (status.halted()) {
      text.append("  trading is halted; `novara resume` ends the halt\n");
    }
    status.problems().forEach(problem -> text.append("  ").append(problem).append('\n'));
  }

  private void appendReplicas(List<ClusterStatus.Replica> replicas) {
    List<List<String>> rows = new ArrayList<>();
    rows.add(
        createRow(
            "REPLICA", "HOST", "STATE", "EPOCH", "FLUSHED", "FINAL", "APPLIED", "SNAPSHOT", "LAG"));
    for (ClusterStatus.Replica replica : replicas) {
      ClusterStatus.Positions positions = replica.positions();
      rows.add(
          positions == null
              ? createRow(replica.name(), replica.host(), replica.state())
              : createRow(
                  replica.name(),
                  replica.host(),
                  replica.state(),
                  positions.epoch(),
                  positions.flushedStep(),
                  positions.finalStep(),
                  positions.appliedStep(),
                  positions.snapshotStep(),
                  positions.lagSteps()));
    }
    appendTable(rows);
  }

  private void appendSequencers(List<ClusterStatus.Responder> sequencers) {
    List<List<String>> rows = new ArrayList<>();
    rows.add(createRow("SEQUENCER", "HOST", "STATE", "LAST STEP", "LAG", "CLIENTS"));
    for (ClusterStatus.Responder sequencer : sequencers) {
      Map<String, Long> counters = sequencer.counters();
      rows.add(
          createRow(
              sequencer.name(),
              sequencer.host(),
              sequencer.state(),
              counters.get(CounterNames.LAST_STEP),
              counters.get(CounterNames.STANDBY_LAG),
              counters.get(CounterNames.CLIENT_LANES)));
    }
    appendTable(rows);
  }

  private void appendProcesses(
      List<ClusterStatus.Responder> processes,
      String nameTitle,
      String counterTitle,
      String... counterNames) {
    List<List<String>> rows = new ArrayList<>();
    rows.add(createRow(nameTitle, "HOST", "STATE", counterTitle));
    for (ClusterStatus.Responder process : processes) {
      rows.add(
          createRow(
              process.name(),
              process.host(),
              process.state(),
              Stream.of(counterNames)
                  .map(process.counters()::get)
                  .filter(Objects::nonNull)
                  .reduce(Long::sum)
                  .orElse(null)));
    }
    appendTable(rows);
  }

  private void appendLateCounts(ClusterStatus status) {
    text.append('\n');
    for (var responders : List.of(status.sequencers(), status.guards())) {
      for (ClusterStatus.Responder responder : responders) {
        appendLateCount(
            responder, "responses", RoundCounters.LATE_RESPONSES, RoundCounters.RESPONSE_MAX);
        appendLateCount(
            responder, "finality", CounterNames.LATE_FINALITY, CounterNames.FINALITY_MAX);
        appendLateCount(
            responder, "decisions", RoundCounters.LATE_DECISIONS, RoundCounters.DECISION_AGE_MAX);
      }
    }
  }

  /** Appends nothing unless the responder has measured a maximum. */
  private void appendLateCount(
      ClusterStatus.Responder responder, String label, String countName, String maxName) {
    Long maxNanos = responder.counters().get(maxName);
    if (maxNanos != null && maxNanos > 0) {
      text.append(
          String.format(
              Locale.ROOT,
              "%s %s: %s late, max %,.1f us\n",
              responder.name(),
              label,
              formatCell(responder.counters().get(countName)),
              maxNanos / 1e3));
    }
  }

  private void appendBusy(ClusterStatus.Responder sequencer) {
    long requestCount =
        sequencer.requestsByLane().values().stream().mapToLong(Long::longValue).sum();
    if (requestCount == 0) {
      return;
    }
    long busyCount = sequencer.busyByLane().values().stream().mapToLong(Long::longValue).sum();
    text.append(
        "\nBUSY at %s: %s of %s requests\n"
            .formatted(sequencer.name(), formatCell(busyCount), formatCell(requestCount)));
    if (busyCount == 0) {
      return;
    }
    text.append("  by cause: ")
        .append(
            sequencer.busyByCause().entrySet().stream()
                .map(entry -> entry.getKey() + " " + formatCell(entry.getValue()))
                .collect(joining("; ")))
        .append('\n');
    List<Map.Entry<String, Long>> lanes =
        sequencer.busyByLane().entrySet().stream()
            .filter(entry -> entry.getValue() > 0)
            .sorted(Map.Entry.<String, Long>comparingByValue().reversed())
            .toList();
    for (Map.Entry<String, Long> lane : lanes.subList(0, Math.min(MAX_LANE_COUNT, lanes.size()))) {
      text.append(
          "  lane %s: %s of %s\n"
              .formatted(
                  lane.getKey(),
                  formatCell(lane.getValue()),
                  formatCell(sequencer.requestsByLane().get(lane.getKey()))));
    }
    if (lanes.size() > MAX_LANE_COUNT) {
      text.append(
          "  and %d more lanes; --json lists all\n".formatted(lanes.size() - MAX_LANE_COUNT));
    }
  }

  /** The first row is the header. Text columns are aligned left, and numbers right. */
  private void appendTable(List<List<String>> rows) {
    int[] widths = new int[rows.getFirst().size()];
    for (List<String> row : rows) {
      for (int column = 0; column < row.size(); column++) {
        widths[column] = Math.max(widths[column], row.get(column).length());
      }
    }
    text.append('\n');
    for (List<String> row : rows) {
      var line = new StringBuilder();
      for (int column = 0; column < row.size(); column++) {
        String padding = " ".repeat(widths[column] - row.get(column).length());
        line.append(
                column < TEXT_COLUMN_COUNT ? row.get(column) + padding : padding + row.get(column))
            .append("  ");
      }
      text.append(line.toString().stripTrailing()).append('\n');
    }
  }

  private static List<String> createRow(@Nullable Object... cells) {
    return Arrays.stream(cells).map(StatusText::formatCell).toList();
  }

  private static String formatCell(@Nullable Object value) {
    return switch (value) {
      case null -> "-";
      case Long count -> String.format(Locale.ROOT, "%,d", count);
      default -> value.toString();
    };
  }
}

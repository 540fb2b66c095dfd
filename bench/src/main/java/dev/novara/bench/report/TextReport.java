package dev.novara.bench.report;

import dev.novara.bench.report.Report.FaultEntry;
import dev.novara.bench.report.Report.LateCluster;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** Formats a report for a terminal. */
public final class TextReport {
  private TextReport() {}

  public static String formatReport(Report report) {
    List<String> lines = new ArrayList<>();
    lines.add("Workload " + report.workload());
    lines.add("");
    lines.addAll(alignColumns(ReportTable.createRows(report)));
    lines.add("");
    lines.addAll(ReportTable.describeRun(report));
    for (FaultEntry fault : report.faults()) {
      lines.add(ReportTable.describeFault(fault));
    }
    if (!report.lateOtherClusters().isEmpty()) {
      lines.add("");
      lines.addAll(alignColumns(createClusterRows(report.lateOtherClusters())));
    }
    lines.add("");
    report.notes().forEach(note -> lines.add("Note: " + note));
    report.violations().forEach(violation -> lines.add("VIOLATION: " + violation));
    lines.add(ReportTable.describeHistory(report));
    lines.add(ReportTable.describeHeadline(report.totals()));
    return String.join("\n", lines) + "\n";
  }

  private static List<List<String>> createClusterRows(List<LateCluster> clusters) {
    List<List<String>> rows = new ArrayList<>();
    rows.add(
        List.of(
            "late_other at ms",
            "span",
            "count",
            "BUSY",
            "maximum",
            "lanes",
            "responders",
            "witness stalls"));
    for (LateCluster cluster : clusters) {
      rows.add(
          List.of(
              String.format(Locale.ROOT, "%.3f", cluster.startMs()),
              Units.formatNanos(cluster.durationUs() * 1e3),
              Units.formatCount(cluster.count()),
              Units.formatCount(cluster.busyCount()),
              Units.formatNanos((double) cluster.maxLatencyNs()),
              cluster.lanes().size() > 4
                  ? cluster.lanes().size() + " lanes"
                  : cluster.lanes().toString(),
              cluster.responders().toString(),
              cluster.witnessStallNs().stream()
                  .map(nanos -> Units.formatNanos((double) nanos))
                  .collect(Collectors.joining(", "))));
    }
    return rows;
  }

  /** Aligns the first column to the left, and the others to the right. */
  private static List<String> alignColumns(List<List<String>> rows) {
    String format =
        IntStream.range(0, rows.getFirst().size())
            .mapToObj(
                column ->
                    (column == 0 ? "%-" : "%")
                        + rows.stream()
                            .mapToInt(row -> row.get(column).length())
                            .max()
                            .orElseThrow()
                        + "s")
            .collect(Collectors.joining("  "));
    return rows.stream().map(row -> format.formatted(row.toArray())).toList();
  }
}

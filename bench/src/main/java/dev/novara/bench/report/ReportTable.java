package dev.novara.bench.report;

import static dev.novara.bench.report.Units.formatCount;
import static dev.novara.bench.report.Units.formatNanos;
import static dev.novara.bench.report.Units.formatRate;
import static dev.novara.bench.report.Units.formatShare;

import dev.novara.bench.report.Report.FaultEntry;
import dev.novara.bench.report.Report.ProcessMemory;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.function.Function;
import java.util.stream.IntStream;

/** The table and the sentences that the text and HTML reports share. */
final class ReportTable {
  private static final String ABSENT = "-";

  private record Row(String label, Function<Metrics, String> formatter) {}

  private static final List<Row> ROWS =
      List.of(
          new Row("duration", metrics -> formatNanos(metrics.durationMs() * 1e6)),
          new Row("offered", metrics -> formatRate(metrics.offeredPerS())),
          new Row("on-time goodput", metrics -> formatRate(metrics.goodputPerS())),
          new Row("BUSY or refused", metrics -> formatShare(metrics.busyShare())),
          new Row("  of cancels", metrics -> formatShare(metrics.cancelBusyShare())),
          new Row("  of orders", metrics -> formatShare(metrics.orderBusyShare())),
          new Row("  of quiet lanes", metrics -> formatShare(metrics.quietLaneBusyShare())),
          new Row("late responses", metrics -> formatCount(metrics.lateResponses())),
          new Row("  host freeze", metrics -> formatCount(metrics.lateHostFreeze())),
          new Row("  sender stall", metrics -> formatCount(metrics.lateSenderStall())),
          new Row("  other", metrics -> formatCount(metrics.lateOther())),
          new Row("response p50", metrics -> formatNanos((double) metrics.responseP50Ns())),
          new Row("response p99", metrics -> formatNanos((double) metrics.responseP99Ns())),
          new Row("response maximum", metrics -> formatNanos((double) metrics.responseMaxNs())),
          new Row("observed p50", metrics -> formatNanos((double) metrics.observedP50Ns())),
          new Row("observed p99", metrics -> formatNanos((double) metrics.observedP99Ns())),
          new Row("observed maximum", metrics -> formatNanos((double) metrics.observedMaxNs())),
          new Row("finality p50", metrics -> formatNanos(metrics.finalityP50Us() * 1e3)),
          new Row("finality p99", metrics -> formatNanos(metrics.finalityP99Us() * 1e3)),
          new Row("finality maximum", metrics -> formatNanos(metrics.finalityMaxUs() * 1e3)),
          new Row("late finality", metrics -> formatCount(metrics.lateFinality())),
          new Row("requests", metrics -> formatCount(metrics.offered())),
          new Row("  applied", metrics -> formatCount(metrics.applied())),
          new Row("    rejected", metrics -> formatShare(metrics.rejectedShare())),
          new Row("    revoked", metrics -> formatCount(metrics.revoked())),
          new Row("  BUSY", metrics -> formatCount(metrics.busy())),
          new Row("  refused", metrics -> formatCount(metrics.refused())),
          new Row("  unanswered", metrics -> formatCount(metrics.unanswered())),
          new Row(
              "bytes per step",
              metrics ->
                  Optional.ofNullable(metrics.bytesPerStep())
                      .map(Units::formatNumber)
                      .orElse(ABSENT)),
          new Row(
              "final depth",
              metrics ->
                  Optional.ofNullable(metrics.finalDepth()).map(Units::formatCount).orElse(ABSENT)),
          new Row("unfinalized maximum", metrics -> formatCount(metrics.maxUnfinalizedSteps())),
          new Row(
              "generator lag maximum", metrics -> formatNanos(metrics.generatorLagMaxUs() * 1e3)));

  private ReportTable() {}

  /** Returns a heading row and one row for each figure, with a column for each phase. */
  static List<List<String>> createRows(Report report) {
    List<Metrics> columns =
        new ArrayList<>(report.phases().size() > 1 ? report.phases() : List.of());
    List<String> headings = new ArrayList<>(List.of(""));
    IntStream.rangeClosed(1, columns.size()).forEach(number -> headings.add("phase " + number));
    headings.add("total");
    columns.add(report.totals());

    List<List<String>> rows = new ArrayList<>(List.of(headings));
    for (Row row : ROWS) {
      List<String> cells = new ArrayList<>(List.of(row.label()));
      columns.forEach(metrics -> cells.add(row.formatter().apply(metrics)));
      rows.add(cells);
    }
    return rows;
  }

  /** Goodput is never quoted without the BUSY share, the late count and the maximum. */
  static String describeHeadline(Metrics metrics) {
    return "On-time goodput %s of %s offered; %s BUSY; %s responses over %s; maximum %s."
        .formatted(
            formatRate(metrics.goodputPerS()),
            formatRate(metrics.offeredPerS()),
            formatShare(metrics.busyShare()),
            formatCount(metrics.lateResponses()),
            formatNanos((double) metrics.boundUs() * 1e3),
            formatNanos((double) metrics.responseMaxNs()));
  }

  static String describeHistory(Report report) {
    return report.historyOk()
        ? "History ok: one first response each, no BUSY or revoked request in the log, and every result equal to a replay."
        : "History FAILED.";
  }

  static List<String> describeRun(Report report) {
    Metrics totals = report.totals();
    List<String> lines = new ArrayList<>();
    lines.add(
        "Bounds: response %s, finality %s. Elections: %d. Longest flush: %s. Steal time: %s."
            .formatted(
                formatNanos((double) totals.boundUs() * 1e3),
                formatNanos((double) totals.finalityBoundUs() * 1e3),
                report.elections(),
                Optional.ofNullable(report.flushMaxUs())
                    .map(micros -> formatNanos(micros * 1e3))
                    .orElse("unknown"),
                formatShare(report.stealShare())));
    report.processes().stream()
        .filter(process -> process.residentStartBytes() > 0)
        .max(
            Comparator.comparingLong(
                process -> process.residentEndBytes() - process.residentStartBytes()))
        .ifPresent(process -> lines.add(describeMemory(process)));
    return lines;
  }

  static String describeFault(FaultEntry fault) {
    return "Fault %s hit %s from %s to %s%s."
        .formatted(
            fault.fault(),
            fault.process(),
            formatNanos(fault.startMs() * 1e6),
            formatNanos(fault.endMs() * 1e6),
            Optional.ofNullable(fault.failoverMs())
                .map(millis -> "; failover took " + formatNanos(millis * 1e6))
                .orElse(""));
  }

  private static String describeMemory(ProcessMemory process) {
    return "Largest growth of resident memory: %s, from %s to %s."
        .formatted(
            process.name(),
            Units.formatBytes(process.residentStartBytes()),
            Units.formatBytes(process.residentEndBytes()));
  }
}

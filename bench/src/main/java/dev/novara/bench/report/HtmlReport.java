package dev.novara.bench.report;

import dev.novara.bench.report.LineChart.Axis;
import dev.novara.bench.report.Report.Percentile;
import dev.novara.bench.report.Report.TimelinePoint;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.function.ToDoubleFunction;
import java.util.stream.DoubleStream;

/** Formats a report as one HTML page that needs no script and no other file. */
public final class HtmlReport {
  private final Report report;
  private final Metrics totals;
  private final double[] startMillis;
  private final StringBuilder page = new StringBuilder();

  private HtmlReport(Report report) {
    this.report = report;
    totals = report.totals();
    startMillis = selectValues(report.timeline(), TimelinePoint::startMs);
  }

  public static String formatReport(Report report) {
    return new HtmlReport(report).renderPage();
  }

  private String renderPage() {
    page.append("<!doctype html><html lang='en'><meta charset='utf-8'>")
        .append("<meta name='viewport' content='width=device-width'>");
    appendText("title", "", "Novara benchmark: " + report.workload());
    page.append("<style>").append(readStyleSheet()).append("</style>");
    appendText("h1", "", "Novara benchmark: " + report.workload());
    appendText("p", "headline", ReportTable.describeHeadline(totals));
    appendText("p", report.historyOk() ? "" : "alert", ReportTable.describeHistory(report));
    report.violations().forEach(violation -> appendText("p", "alert", violation));
    ReportTable.describeRun(report).forEach(line -> appendText("p", "", line));
    report.faults().forEach(fault -> appendText("p", "", ReportTable.describeFault(fault)));
    report.notes().forEach(note -> appendText("p", "note", "Note: " + note));
    appendRates();
    appendMaxima(
        "Maximum response time",
        selectValues(report.timeline(), point -> (double) point.responseMaxNs()),
        totals.boundUs());
    appendLateCounts();
    appendMaxima(
        "Maximum time to finality",
        selectValues(report.timeline(), point -> point.finalityMaxUs() * 1e3),
        totals.finalityBoundUs());
    appendDistribution();
    appendTable();
    return page.append("</html>\n").toString();
  }

  private void appendRates() {
    double[] offered = selectValues(report.timeline(), TimelinePoint::offeredPerS);
    page.append(
        createTimeChart(
                Axis.createLinear(Arrays.stream(offered).max().orElseThrow(), Units::formatRate))
            .addSeries("offered", startMillis, offered)
            .addSeries(
                "on-time goodput",
                startMillis,
                selectValues(report.timeline(), TimelinePoint::goodputPerS))
            .addSeries(
                "BUSY or refused",
                startMillis,
                selectValues(report.timeline(), TimelinePoint::busyPerS))
            .renderChart("Requests per second"));
  }

  private void appendMaxima(String title, double[] maximaNanos, long boundMicros) {
    double boundNanos = (double) boundMicros * 1e3;
    page.append(
        createTimeChart(
                Axis.createLogarithmic(
                    DoubleStream.concat(Arrays.stream(maximaNanos), DoubleStream.of(boundNanos)),
                    Units::formatNanos))
            .addBound(Units.formatNanos(boundNanos), boundNanos)
            .addSeries(describeInterval(), startMillis, maximaNanos)
            .renderChart(title));
  }

  private void appendLateCounts() {
    double[] counts = selectValues(report.timeline(), point -> (double) point.lateResponses());
    page.append(
        createTimeChart(
                Axis.createLinear(
                    Arrays.stream(counts).max().orElseThrow(),
                    count -> Units.formatCount((long) count)))
            .addSeries(describeInterval(), startMillis, counts)
            .renderChart("Late responses"));
  }

  /** The x axis counts the nines of the percentile. */
  private void appendDistribution() {
    List<Percentile> points = report.distribution();
    double[] nines = selectValues(points, point -> -Math.log10(1 - point.percentile() / 100));
    double[] responses = selectValues(points, point -> (double) point.responseNs());
    double[] observations = selectValues(points, point -> (double) point.observedNs());
    double[] finalities = selectValues(points, point -> (double) point.finalityNs());
    double boundNanos = (double) totals.boundUs() * 1e3;
    DoubleStream values =
        Arrays.stream(new double[][] {responses, observations, finalities, {boundNanos}})
            .flatMapToDouble(Arrays::stream);
    page.append(
        new LineChart(
                Axis.createLinear(nines[nines.length - 1], HtmlReport::formatPercentile),
                Axis.createLogarithmic(values, Units::formatNanos))
            .addBound(Units.formatNanos(boundNanos), boundNanos)
            .addSeries("response", nines, responses)
            .addSeries("observed by the client", nines, observations)
            .addSeries("finality", nines, finalities)
            .renderChart("Latency by percentile, up to the maximum"));
  }

  private void appendTable() {
    page.append("<h2>Figures</h2><div class='table'><table>");
    List<List<String>> rows = ReportTable.createRows(report);
    for (int index = 0; index < rows.size(); index++) {
      page.append("<tr>");
      for (String cell : rows.get(index)) {
        appendText(index == 0 ? "th" : "td", "", cell);
      }
      page.append("</tr>");
    }
    page.append("</table></div>");
  }

  private LineChart createTimeChart(Axis yAxis) {
    var chart =
        new LineChart(
            Axis.createLinear(
                totals.durationMs(), millis -> millis == 0 ? "0" : Units.formatNanos(millis * 1e6)),
            yAxis);
    report
        .faults()
        .forEach(fault -> chart.addMarker(fault.fault(), fault.startMs(), fault.endMs()));
    return chart;
  }

  private String describeInterval() {
    double intervalMillis = startMillis.length > 1 ? startMillis[1] : totals.durationMs();
    return "of the requests sent in each " + Units.formatNanos(intervalMillis * 1e6);
  }

  private void appendText(String tag, String className, String text) {
    String attribute = className.isEmpty() ? "" : " class='" + className + "'";
    page.append(
        "<%s%s>%s</%s>\n"
            .formatted(tag, attribute, text.replace("&", "&amp;").replace("<", "&lt;"), tag));
  }

  private static String formatPercentile(double nines) {
    int count = (int) nines;
    return count == 0
        ? "0%"
        : count == 1 ? "90%" : "99" + (count > 2 ? "." + "9".repeat(count - 2) : "") + "%";
  }

  private static <T> double[] selectValues(List<T> points, ToDoubleFunction<T> selector) {
    return points.stream().mapToDouble(selector).toArray();
  }

  private static String readStyleSheet() {
    try (InputStream input =
        Objects.requireNonNull(HtmlReport.class.getResourceAsStream("report.css"))) {
      return new String(input.readAllBytes(), StandardCharsets.UTF_8);
    } catch (IOException exception) {
      throw new UncheckedIOException(exception);
    }
  }
}

package dev.novara.gateway.status;

import static dev.novara.cli.CommandResult.runProcess;
import static java.util.stream.Collectors.joining;

import dev.novara.cli.status.CountersCollector;
import dev.novara.protocol.ClusterConfig;
import io.prometheus.metrics.model.snapshots.CounterSnapshot.CounterDataPointSnapshot;
import io.prometheus.metrics.model.snapshots.DataPointSnapshot;
import io.prometheus.metrics.model.snapshots.GaugeSnapshot.GaugeDataPointSnapshot;
import io.prometheus.metrics.model.snapshots.MetricSnapshot;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.regex.Pattern;

/**
 * Evaluates the shipped rules with promtool, as if the exporter's present state lasted for minutes.
 * It omits {@code novara_health}, which needs the operator's key on the exporter's host.
 */
final class CriticalAlerts {
  private static final Pattern ALERT_NAME = Pattern.compile("alertname=\"(\\w+)\"");

  private final CountersCollector collector;
  private final Path file;
  private Map<String, Double> lastValues;

  CriticalAlerts(ClusterConfig config, Path directory) {
    collector = new CountersCollector(() -> config, false);
    file = directory.resolve("alert-case.yml");
    lastValues = scrapeValues();
  }

  /** Returns the names of the firing alerts. Each counter keeps its rate since the last call. */
  List<String> listFiringAlerts() throws IOException {
    Map<String, Double> values = scrapeValues();
    var series = new StringBuilder();
    values.forEach(
        (name, value) -> {
          double increment =
              name.contains("_total{") ? value - lastValues.getOrDefault(name, 0.0) : 0;
          series.append(
              "      - {series: '%s', values: '%.0f+%.0fx30'}%n"
                  .formatted(name, value, Math.max(0, increment)));
        });
    lastValues = values;
    Path rules = Path.of(System.getProperty("novara.home"), "conf/prometheus");
    Files.writeString(
        file,
        """
        rule_files: [%s/alerts.yml, %1$s/gateway-alerts.yml]
        evaluation_interval: 5s
        tests:
          - interval: 5s
            input_series:
        %s    promql_expr_test:
              - {expr: 'ALERTS{alertstate="firing", severity="critical"}', eval_time: 2m, exp_samples: []}
        """
            .formatted(rules, series));
    var result = runProcess(new ProcessBuilder("promtool", "test", "rules", file.toString()));
    List<String> names =
        ALERT_NAME.matcher(result.errorOutput()).results().map(match -> match.group(1)).toList();
    if (names.isEmpty()) {
      result.assertSuccess();
    }
    return names;
  }

  private Map<String, Double> scrapeValues() {
    Map<String, Double> values = new HashMap<>();
    for (MetricSnapshot metric : collector.collect()) {
      String name = metric.getMetadata().getPrometheusName();
      for (DataPointSnapshot point : metric.getDataPoints()) {
        String labels =
            point.getLabels().stream()
                .map(label -> "%s=\"%s\"".formatted(label.getName(), label.getValue()))
                .collect(joining(",", "{", "}"));
        if (point instanceof GaugeDataPointSnapshot gauge) {
          values.put(name + labels, gauge.getValue());
        } else if (point instanceof CounterDataPointSnapshot counter) {
          values.put(name + "_total" + labels, counter.getValue());
        }
      }
    }
    return values;
  }
}

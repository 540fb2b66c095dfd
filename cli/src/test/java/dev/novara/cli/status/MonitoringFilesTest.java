package dev.novara.cli.status;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import dev.novara.cli.CommandResult;
import io.prometheus.metrics.model.snapshots.CounterSnapshot;
import io.prometheus.metrics.model.snapshots.HistogramSnapshot;
import io.prometheus.metrics.model.snapshots.MetricSnapshot;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.ResourceBundle;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class MonitoringFilesTest {
  @Test
  void eachFaultRaisesExactlyItsCriticalAlerts() {
    runAlertCases("alert-cases.yml").assertSuccess();
  }

  private static CommandResult runAlertCases(String fileName) {
    assumeTrue(
        CommandResult.runProcess(new ProcessBuilder("sh", "-c", "command -v promtool")).exitCode()
            == 0,
        "promtool is not installed");

    return CommandResult.runProcess(
        new ProcessBuilder("promtool", "test", "rules", "src/test/resources/" + fileName));
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "prometheus/alerts.yml",
        "prometheus/gateway-alerts.yml",
        "grafana/dashboard.json"
      })
  void fileNamesOnlyExistingMetrics(String fileName) throws IOException {
    List<String> metricNames =
        ResourceBundle.getBundle("dev.novara.cli.status.metric-help").keySet().stream()
            .map(counterName -> getServedName(new MetricFamily(counterName).createSnapshot()))
            .toList();
    String text = Files.readString(Path.of("../conf", fileName));

    assertThat(Pattern.compile("novara_\\w+").matcher(text).results().map(MatchResult::group))
        .isNotEmpty()
        .isSubsetOf(metricNames);
  }

  private static String getServedName(MetricSnapshot snapshot) {
    return snapshot.getMetadata().getPrometheusName()
        + switch (snapshot) {
          case CounterSnapshot _ -> "_total";
          case HistogramSnapshot _ -> "_bucket";
          default -> "";
        };
  }
}

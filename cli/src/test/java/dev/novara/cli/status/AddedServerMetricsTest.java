package dev.novara.cli.status;

import static dev.novara.cli.CommandResult.runNovara;
import static org.assertj.core.api.Assertions.assertThat;

import dev.novara.cluster.config.ClusterFile;
import dev.novara.cluster.launch.ClusterFormatter;
import dev.novara.platform.process.Counters;
import dev.novara.protocol.ClusterConfig;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class AddedServerMetricsTest {
  @Test
  void runningExporterServesAnAddedGateway(@TempDir Path directory) throws IOException {
    Path file = directory.resolve("cluster.toml");
    runNovara("init", "--sleep", "--lanes=2", "--firms=2", "--gateways=2", "-c", file)
        .assertSuccess();
    String text =
        Files.readString(file)
            .replaceFirst("counters_directory = .*", "counters_directory = \"counters\"");
    ClusterConfig config = ClusterFile.read(Files.writeString(file, text));
    ClusterFormatter.createKeys(config);
    int tableIndex = text.lastIndexOf("\n[[gateway]]");
    String withoutTable =
        text.substring(0, tableIndex)
            + text.substring(tableIndex)
                .replaceFirst("(?s)\\n\\[\\[gateway]].*?(?=\\n\\[|\\z)", "");
    var reloader = new ConfigReloader(Files.writeString(file, withoutTable));
    var collector = new CountersCollector(reloader::getConfig, false);
    assertThat(listProcesses(collector)).contains("gateway0").doesNotContain("gateway1");

    Files.writeString(file, text);
    Counters.create(config.getCountersPath("gateway1")).markReady();

    reloader.reloadConfig();
    assertThat(listProcesses(collector)).as("served afterwards").contains("gateway1");

    Files.writeString(file, "[[gateway");
    reloader.reloadConfig();
    assertThat(listProcesses(collector)).as("served with an invalid file").contains("gateway1");
  }

  private static List<String> listProcesses(CountersCollector collector) {
    return collector.collect().stream()
        .flatMap(metric -> metric.getDataPoints().stream())
        .map(point -> point.getLabels().get(MetricFamily.PROCESS_LABEL))
        .toList();
  }
}

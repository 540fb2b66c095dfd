package dev.novara.cli.status;

import static dev.novara.cli.CommandResult.runNovara;
import static org.assertj.core.api.Assertions.assertThat;

import dev.novara.cluster.config.ClusterFile;
import dev.novara.cluster.config.Member;
import dev.novara.cluster.config.Role;
import dev.novara.cluster.launch.ClusterFormatter;
import dev.novara.cluster.launch.CounterNames;
import dev.novara.platform.process.Counters;
import dev.novara.protocol.ClusterConfig;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class BlockedGatewayTest {
  /** This process plays the gateway. One without FIX lanes has no cycle counter. */
  @Test
  void gatewayWhoseCycleCounterStandsStillIsPaused(@TempDir Path directory) throws IOException {
    Path file = directory.resolve("cluster.toml");
    runNovara("init", "--sleep", "--lanes=2", "--firms=2", "--gateway-lanes=1", "-c", file)
        .assertSuccess();
    Files.writeString(
        file,
        Files.readString(file)
            .replaceFirst("counters_directory = .*", "counters_directory = \"counters\""));
    ClusterConfig config = ClusterFile.read(file);
    ClusterFormatter.createKeys(config);
    var gateway = new Member(Role.GATEWAY, 0);
    Counters counters = Counters.create(config.getCountersPath(gateway.getName()));
    counters.markReady();

    try (var reader = new StatusReader(config, Duration.ofMillis(1))) {
      assertThat(reader.observeProcess(gateway, 0).state()).isEqualTo(ProcessState.RUNNING);
      counters.getCounter(CounterNames.GATEWAY_CYCLES).setRelease(7);
      assertThat(reader.observeProcess(gateway, 0).state()).isEqualTo(ProcessState.PAUSED);
    }
  }
}

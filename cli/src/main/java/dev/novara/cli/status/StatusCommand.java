package dev.novara.cli.status;

import dev.novara.cluster.command.ConfigOption;
import dev.novara.cluster.command.JsonOutput;
import dev.novara.cluster.config.Members;
import dev.novara.protocol.ClusterConfig;
import dev.novara.protocol.Ranges;
import java.io.IOException;
import java.time.Duration;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Help.Ansi;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
    name = "status",
    description = "Shows the leader, each process's state and lag, BUSY counts and late answers.",
    exitCodeListHeading = "Exit codes:%n",
    exitCodeList = {
      "0:Healthy.",
      "1:Degraded: steps become final, but a process is down or catching up.",
      "2:The arguments, the cluster file or the keys are invalid.",
      "3:Unavailable: there is no active sequencer or no quorum, or the venue applies nothing."
    })
public final class StatusCommand implements Callable<Integer> {
  private static final Duration WATCH_INTERVAL = Duration.ofSeconds(1);
  private static final String CLEAR_SCREEN = "\033[H\033[2J";

  @Mixin private ConfigOption configOption = new ConfigOption();

  @Option(names = "--json", description = "Prints one JSON object on one line.")
  private boolean printsJson;

  @Option(names = "--watch", description = "Repeats every second, until Ctrl-C.")
  private boolean isWatching;

  @Option(
      names = "--timeout-ms",
      paramLabel = "N",
      description =
          "How long to wait for a process. Default: 1000, and then 8000 if late answers can explain an outage or hide a fault.")
  private @Nullable Integer timeoutMillis;

  @Override
  public Integer call() throws IOException, InterruptedException {
    if (timeoutMillis != null) {
      Ranges.checkMinimum("--timeout-ms", timeoutMillis, 1);
    }
    ClusterConfig config = configOption.readConfig();
    Members.leavePinnedCpus(config);
    try (var reader = new RepeatedStatusReader()) {
      while (true) {
        ClusterStatus status =
            timeoutMillis == null
                ? reader.readStatus(config)
                : reader.readStatus(config, Duration.ofMillis(timeoutMillis));
        printStatus(status);
        // The JVM ignores SIGPIPE, so a closed pipe shows only as an error flag.
        if (!isWatching || System.out.checkError()) {
          return status.health().getExitCode();
        }
        Thread.sleep(WATCH_INTERVAL);
      }
    }
  }

  private void printStatus(ClusterStatus status) throws IOException {
    if (printsJson) {
      JsonOutput.print(status);
    } else if (isWatching) {
      System.out.println((Ansi.AUTO.enabled() ? CLEAR_SCREEN : "") + StatusText.format(status));
    } else {
      System.out.print(StatusText.format(status));
    }
  }
}

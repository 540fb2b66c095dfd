package dev.novara.cli.control;

import dev.novara.cli.FeedNames;
import dev.novara.cluster.command.ConfigOption;
import dev.novara.cluster.command.ControlSender;
import dev.novara.consensus.session.ControlClient;
import dev.novara.protocol.ClusterConfig;
import dev.novara.protocol.ControlStep;
import dev.novara.protocol.NovaraException;
import dev.novara.protocol.Ranges;
import dev.novara.protocol.ResultCode;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** The options of a command that logs control steps, as a picocli mixin, and their submission. */
public final class ControlOptions {
  @Mixin private ConfigOption configOption = new ConfigOption();

  @Option(
      names = "--timeout",
      paramLabel = "SECONDS",
      description = "How long to wait until a step is final. Default: ${DEFAULT-VALUE}.")
  private int timeoutSeconds = 30;

  public ClusterConfig readConfig() {
    return configOption.readConfig();
  }

  public Path getConfigFile() {
    return configOption.getFile();
  }

  public Duration getTimeout() {
    Ranges.checkMinimum("--timeout", timeoutSeconds, 1);
    return Duration.ofSeconds(timeoutSeconds);
  }

  /** Blocks until {@code control} is final, and returns its step. */
  public long submitControl(ControlStep control) {
    return submitControls(List.of(control));
  }

  /** Blocks until {@code control} is final, and returns its result, which can be a rejection. */
  public ControlClient.Result sendControl(ControlStep control) {
    try (var sender = new ControlSender(readConfig(), (int) getTimeout().toSeconds())) {
      return sender.sendControl(control);
    }
  }

  /** Makes each of {@code controls} final in turn, and returns the last one's step. */
  public long submitControls(List<ControlStep> controls) {
    try (var sender = new ControlSender(readConfig(), (int) getTimeout().toSeconds())) {
      long step = 0;
      for (ControlStep control : controls) {
        step = getAcceptedStep(control, sender.sendControl(control));
      }
      return step;
    }
  }

  private static long getAcceptedStep(ControlStep control, ControlClient.Result result) {
    if (result.resultCode() == ResultCode.INVALID_FIRM) {
      throw new NovaraException(
          "firm " + control.firm() + " does not exist; `novara firm add` creates it");
    }
    if (result.resultCode() != ResultCode.ACCEPTED) {
      throw new NovaraException(
          control.formatAction()
              + " was rejected: "
              + FeedNames.getResultName(result.resultCode()));
    }
    return result.step();
  }
}

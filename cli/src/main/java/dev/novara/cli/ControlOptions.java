package dev.novara.cli;

import dev.novara.consensus.ClusterConfig;
import dev.novara.consensus.ConsensusSettings;
import dev.novara.consensus.ControlClient;
import dev.novara.protocol.ControlStep;
import dev.novara.protocol.NovaraException;
import dev.novara.protocol.Ranges;
import dev.novara.protocol.ResultCode;
import dev.novara.protocol.net.KeyDirectory;
import dev.novara.protocol.net.Network;
import dev.novara.protocol.net.Principal;
import dev.novara.protocol.net.TcpNetwork;
import dev.novara.protocol.net.TcpSettings;
import java.security.SecureRandom;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.agrona.concurrent.SystemNanoClock;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** The options of a command that logs control steps, as a picocli mixin, and their submission. */
final class ControlOptions {
  private static final long POLL_NANOS = TimeUnit.MILLISECONDS.toNanos(1);

  @Mixin private ConfigOption configOption = new ConfigOption();

  @Option(
      names = "--timeout",
      paramLabel = "SECONDS",
      description = "How long to wait until a step is final. Default: ${DEFAULT-VALUE}.")
  private int timeoutSeconds = 30;

  ClusterConfig readConfig() {
    return configOption.readConfig();
  }

  /** Blocks until {@code control} is final, and returns its step. */
  long submitControl(ControlStep control) {
    return submitControls(List.of(control));
  }

  /** Makes each of {@code controls} final in turn, and returns the last one's step. */
  long submitControls(List<ControlStep> controls) {
    Ranges.checkMinimum("--timeout", timeoutSeconds, 1);
    ClusterConfig config = readConfig();
    try (var network =
        new TcpNetwork(
            KeyDirectory.open(config.keyDirectory()).loadCredentials(Principal.OPERATOR),
            TcpSettings.REPLICATION)) {
      var client =
          new ControlClient(ConsensusSettings.from(config), network, SystemNanoClock.INSTANCE);
      long step = 0;
      for (ControlStep control : controls) {
        client.submit(new SecureRandom().nextLong(), control);
        step = waitForFinalStep(client, network, control);
      }
      return step;
    }
  }

  private long waitForFinalStep(ControlClient client, Network network, ControlStep control) {
    long deadlineNanos = System.nanoTime() + TimeUnit.SECONDS.toNanos(timeoutSeconds);
    ControlClient.Result result;
    while ((result = client.getResult()) == null) {
      if (System.nanoTime() - deadlineNanos > 0) {
        throw new NovaraException(
            "%s is not final after %d s: %s"
                .formatted(
                    control.formatAction(),
                    timeoutSeconds,
                    client.hasFoundSequencer()
                        ? "it may still be applied; check `novara status` and repeat the command"
                        : "no replica that accepts the operator's key has named a sequencer"));
      }
      network.poll(client, POLL_NANOS);
      client.doWork();
    }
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

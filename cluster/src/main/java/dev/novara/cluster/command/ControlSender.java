package dev.novara.cluster.command;

import dev.novara.consensus.ConsensusSettings;
import dev.novara.consensus.ControlClient;
import dev.novara.protocol.ClusterConfig;
import dev.novara.protocol.ControlStep;
import dev.novara.protocol.NovaraException;
import dev.novara.protocol.net.KeyDirectory;
import dev.novara.protocol.net.Network;
import dev.novara.protocol.net.Principal;
import dev.novara.protocol.net.TcpNetwork;
import dev.novara.protocol.net.TcpSettings;
import java.security.SecureRandom;
import java.util.concurrent.TimeUnit;
import org.agrona.concurrent.SystemNanoClock;

/** Makes control steps final on a running cluster, with the operator's key. */
public final class ControlSender implements AutoCloseable {
  private static final long POLL_NANOS = TimeUnit.MILLISECONDS.toNanos(1);

  private final Network network;
  private final ControlClient client;
  private final int timeoutSeconds;

  public ControlSender(ClusterConfig config, int timeoutSeconds) {
    this.timeoutSeconds = timeoutSeconds;
    network =
        new TcpNetwork(
            KeyDirectory.open(config.keyDirectory()).loadCredentials(Principal.OPERATOR),
            TcpSettings.REPLICATION);
    client = new ControlClient(ConsensusSettings.from(config), network, SystemNanoClock.INSTANCE);
  }

  /** Blocks until {@code control} is final. It may have been rejected. */
  public ControlClient.Result sendControl(ControlStep control) {
    client.submit(new SecureRandom().nextLong(), control);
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
    return result;
  }

  @Override
  public void close() {
    network.close();
  }
}

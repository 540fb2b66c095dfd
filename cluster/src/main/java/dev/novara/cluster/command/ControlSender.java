package dev.novara.cluster.command;

import dev.novara.consensus.ConsensusSettings;
import dev.novara.consensus.codec.SequencerState;
import dev.novara.consensus.messages.SequencerReport;
import dev.novara.consensus.proposer.Proposer;
import dev.novara.consensus.session.ClusterObserver;
import dev.novara.consensus.session.ControlClient;
import dev.novara.protocol.ClusterConfig;
import dev.novara.protocol.ControlStep;
import dev.novara.protocol.Limits;
import dev.novara.protocol.NovaraException;
import dev.novara.protocol.net.Credentials;
import dev.novara.protocol.net.KeyDirectory;
import dev.novara.protocol.net.Network;
import dev.novara.protocol.net.Principal;
import dev.novara.protocol.net.TcpNetwork;
import dev.novara.protocol.net.TcpSettings;
import java.security.SecureRandom;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import org.agrona.concurrent.SystemNanoClock;

/**
 * Sends control steps and handovers to a running cluster with the operator's key, and waits for
 * them.
 */
public final class ControlSender implements AutoCloseable {
  private static final long POLL_NANOS = TimeUnit.MILLISECONDS.toNanos(1);
  private static final long RESEND_NANOS = TimeUnit.MILLISECONDS.toNanos(50);
  private static final Duration REPORT_TIMEOUT = Duration.ofSeconds(2);

  /** The sequencers before and after a handover, which are one if no standby took over. */
  public record Handover(int oldIndex, int newIndex, int newEpoch) {}

  private final Network network;
  private final ControlClient client;
  private final int timeoutSeconds;
  private final ConsensusSettings settings;
  private final Credentials credentials;

  public ControlSender(ClusterConfig config, int timeoutSeconds) {
    this.timeoutSeconds = timeoutSeconds;
    settings = ConsensusSettings.from(config);
    credentials = KeyDirectory.open(config.keyDirectory()).loadCredentials(Principal.OPERATOR);
    network = new TcpNetwork(credentials, TcpSettings.REPLICATION);
    client = new ControlClient(settings, network, SystemNanoClock.INSTANCE);
  }

  /** Blocks until {@code control} is final. It may have been rejected. */
  public ControlClient.Result sendControl(ControlStep control) {
    client.submit(new SecureRandom().nextLong(), control);
    if (!pollUntil(() -> client.getResult() != null)) {
      throw new NovaraException(
          "%s is not final after %d s: %s"
              .formatted(
                  control.formatAction(),
                  timeoutSeconds,
                  client.hasFoundSequencer()
                      ? "it may still be applied; check `novara status` and repeat the command"
                      : "no replica that accepts the operator's key has named a sequencer"));
    }
    return Objects.requireNonNull(client.getResult());
  }

  /** Blocks until the start of a later epoch is final. */
  public Handover sendHandover() {
    int oldEpoch = waitForEpochAbove(0, "no sequencer is active");
    int oldIndex = findEpochOwner(oldEpoch);
    boolean hasStandby =
        readReports().stream().anyMatch(report -> report.getSequencerIndex() != oldIndex);
    long deadlineNanos =
        System.nanoTime() + TimeUnit.SECONDS.toNanos(hasStandby ? timeoutSeconds : 1);
    // The active sequencer ignores the request while no standby is ready.
    while (client.findServedEpochAbove(oldEpoch) == 0 && System.nanoTime() - deadlineNanos < 0) {
      client.requestHandover(oldEpoch, Proposer.ANY_STANDBY);
      long resendNanos = System.nanoTime() + RESEND_NANOS;
      pollUntil(
          () -> client.findServedEpochAbove(oldEpoch) != 0 || System.nanoTime() - resendNanos > 0);
    }
    if (client.findServedEpochAbove(oldEpoch) == 0
        && readReports().stream()
            .anyMatch(report -> report.isConnectedLeader() && report.getEpoch() == oldEpoch)) {
      return new Handover(oldIndex, oldIndex, oldEpoch);
    }
    int newEpoch = waitForEpochAbove(oldEpoch, "no sequencer took over from epoch " + oldEpoch);
    return new Handover(oldIndex, findEpochOwner(newEpoch), newEpoch);
  }

  private int findEpochOwner(int epoch) {
    return readReports().stream()
        .filter(report -> report.holdsEpoch() && report.getEpoch() == epoch)
        .mapToInt(SequencerReport::getSequencerIndex)
        .findFirst()
        .orElse(ConsensusSettings.getEpochOwner(epoch, settings.sequencerCount()));
  }

  /** Blocks until the sequencer {@code targetIndex} is pinned and serves, and returns its epoch. */
  public int sendPin(int targetIndex) {
    String name = Principal.ofSequencer(targetIndex).getName();
    long deadlineNanos = System.nanoTime() + TimeUnit.SECONDS.toNanos(timeoutSeconds);
    boolean isSent = false;
    do {
      int epoch = waitForEpochAbove(0, "no sequencer is active");
      for (SequencerReport report : readReports()) {
        boolean isActive = report.getState() == SequencerState.ACTIVE;
        if (report.getSequencerIndex() == targetIndex && isActive && report.isPinned()) {
          return report.getEpoch();
        }
        if (report.getSequencerIndex() == targetIndex && (isActive || report.canTakeOver())) {
          client.requestHandover(epoch, targetIndex);
          isSent = true;
        }
      }
      waitBeforeResend();
    } while (System.nanoTime() - deadlineNanos < 0);
    throw new NovaraException(
        isSent
            ? "%s does not lead after %d s, but takes over once it is ready and reaches the gateways; 'novara handover' ends that"
                .formatted(name, timeoutSeconds)
            : "%s was not ready to take over within %d s, so nothing has changed; see 'novara status'"
                .formatted(name, timeoutSeconds));
  }

  /** Ends the pin of the active sequencer, without a handover. It gives up at the timeout. */
  public void sendUnpin() {
    long deadlineNanos = System.nanoTime() + TimeUnit.SECONDS.toNanos(timeoutSeconds);
    while (readReports().stream().anyMatch(SequencerReport::isPinned)
        && System.nanoTime() - deadlineNanos < 0) {
      client.requestHandover(waitForEpochAbove(0, "no sequencer is active"), Proposer.UNPIN);
      waitBeforeResend();
    }
  }

  private void waitBeforeResend() {
    long resendNanos = System.nanoTime() + RESEND_NANOS;
    pollUntil(() -> System.nanoTime() - resendNanos > 0);
  }

  /**
   * Returns the report of each sequencer process that a replica has heard recently. They include
   * that of a served epoch.
   */
  public List<SequencerReport> readReports() {
    long deadlineNanos = System.nanoTime() + TimeUnit.SECONDS.toNanos(timeoutSeconds);
    do {
      pollUntil(() -> client.listPresentReplicas().size() >= Limits.QUORUM_SIZE);
      try (var reportNetwork = new TcpNetwork(credentials, TcpSettings.MONITOR)) {
        List<SequencerReport> reports =
            ClusterObserver.readReports(
                settings,
                reportNetwork,
                SystemNanoClock.INSTANCE,
                client.listPresentReplicas(),
                REPORT_TIMEOUT);
        if (reports != null
            && (client.findServedEpochAbove(0) == 0
                || reports.stream().anyMatch(SequencerReport::holdsEpoch))) {
          return reports;
        }
      }
      waitBeforeResend();
    } while (System.nanoTime() - deadlineNanos < 0);
    throw new NovaraException(
        "no replica has sent the sequencers' reports after " + timeoutSeconds + " s");
  }

  private int waitForEpochAbove(int epoch, String failure) {
    if (!pollUntil(() -> client.findServedEpochAbove(epoch) != 0)) {
      throw new NovaraException(failure + " after " + timeoutSeconds + " s");
    }
    return client.findServedEpochAbove(epoch);
  }

  /** Returns false on a timeout. */
  private boolean pollUntil(BooleanSupplier condition) {
    long deadlineNanos = System.nanoTime() + TimeUnit.SECONDS.toNanos(timeoutSeconds);
    while (!condition.getAsBoolean()) {
      if (System.nanoTime() - deadlineNanos > 0) {
        return false;
      }
      network.poll(client, POLL_NANOS);
      client.doWork();
    }
    return true;
  }

  @Override
  public void close() {
    network.close();
  }
}

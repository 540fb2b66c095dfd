package dev.novara.audit.fault;

import static dev.novara.audit.fault.RandomFaultInjector.log;

import dev.novara.audit.check.ClusterCheck;
import dev.novara.audit.check.Findings;
import dev.novara.audit.check.Promise;
import dev.novara.audit.check.RunHistory;
import dev.novara.audit.fix.FixFirm;
import dev.novara.audit.record.Venue;
import dev.novara.protocol.ControlKind;
import dev.novara.protocol.ControlStep;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import org.agrona.IoUtil;

/**
 * Runs the FIX firms, and does for their gateway what docs/fix.md asks of an operator. Without a
 * gateway it does nothing.
 */
final class GatewayScenario {
  /** The lead may return to the gateway's host by itself, and a gateway takes seconds to start. */
  private static final Duration MOVE_DELAY = Duration.ofSeconds(8);

  private final AuditCluster cluster;
  private final ClusterCheck check;
  private final RunHistory history;
  private final Findings findings;
  private long seed;
  private FixFirms firms;
  private long firstStep = 1;
  private long besideLeaderNanos;

  GatewayScenario(
      AuditCluster cluster, ClusterCheck check, RunHistory history, long seed, Findings findings) {
    this.cluster = cluster;
    this.check = check;
    this.history = history;
    this.seed = seed;
    this.findings = findings;
    firms = new FixFirms(cluster::getConfig, seed, findings);
  }

  FixFirms getFirms() {
    return firms;
  }

  void waitForTraffic() throws IOException, InterruptedException {
    besideLeaderNanos = System.nanoTime();
    firms.waitForTraffic(this::followLeader);
  }

  void waitForReports(FixFirm.Stage stage) throws IOException, InterruptedException {
    besideLeaderNanos = System.nanoTime();
    firms.waitForReports(stage, this::followLeader);
  }

  /** Adds the firms' records to the history. */
  void stopFirms() throws InterruptedException {
    history.addFixRecords(firms.stop(), firstStep);
  }

  /** The running gateway has reported steps that a restore has removed, so it must exit. */
  void startAfreshAfterRestore(RandomOperator operator) throws IOException, InterruptedException {
    if (!cluster.hasFixGateway()) {
      return;
    }
    ManagedProcess gateway = cluster.gateways.getFirst();
    if (!gateway.waitForFailure(RunCommand.RECOVERY_TIMEOUT, ".*has lost.*store.*")) {
      findings.addViolation(Promise.RESTORE, "the gateway did not refuse a store with lost steps");
    }
    gateway.stop(false);
    Path directory = cluster.getConfig().gateways().getFirst().directory();
    IoUtil.delete(directory.resolve("store").toFile(), false);
    gateway.restart();
    for (int firm : Venue.fromConfig(cluster.getConfig()).getFirms(cluster.getUncheckedLane())) {
      operator.sendControl(ControlStep.create(ControlKind.CANCEL_ALL, firm));
    }
    firstStep = check.getFinalStep() + 1;
    firms = new FixFirms(cluster::getConfig, ++seed, findings);
    firms.setStage(FixFirm.Stage.RANDOM);
    firms.start();
  }

  private void followLeader() throws IOException {
    cluster.restartExitedProcesses();
    int hostIndex = check.getHostIndex(check.findPromisedEpoch());
    if (hostIndex == cluster.getGatewayHostIndex()) {
      besideLeaderNanos = System.nanoTime();
    } else if (System.nanoTime() - besideLeaderNanos > MOVE_DELAY.toNanos()) {
      log("the gateway moves to host " + hostIndex);
      ManagedProcess gateway = cluster.gateways.getFirst();
      gateway.stop(true);
      cluster.moveGateway(hostIndex);
      gateway.restart();
      besideLeaderNanos = System.nanoTime();
    }
  }
}

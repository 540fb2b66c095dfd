package dev.novara.audit.fault;

import dev.novara.audit.check.ClusterCheck;
import dev.novara.audit.check.Findings;
import dev.novara.audit.check.RunHistory;
import dev.novara.audit.fix.FixFirm;
import dev.novara.audit.record.Venue;
import dev.novara.protocol.ControlKind;
import dev.novara.protocol.ControlStep;
import java.io.IOException;

/**
 * Runs the FIX firms, and does for their gateway what docs/fix.md asks of an operator. Without a
 * gateway it does nothing.
 */
final class GatewayScenario {
  private final AuditCluster cluster;
  private final ClusterCheck check;
  private final RunHistory history;
  private final Findings findings;
  private long seed;
  private FixFirms firms;
  private long firstStep = 1;

  GatewayScenario(
      AuditCluster cluster, ClusterCheck check, RunHistory history, long seed, Findings findings) {
    this.cluster = cluster;
    this.check = check;
    this.history = history;
    this.seed = seed;
    this.findings = findings;
    firms = new FixFirms(cluster.getConfig(), cluster.hasFixGateway(), seed, false, findings);
  }

  FixFirms getFirms() {
    return firms;
  }

  void waitForTraffic() throws IOException, InterruptedException {
    firms.waitForTraffic(cluster::restartExitedProcesses);
  }

  void waitForReports(FixFirm.Stage stage) throws IOException, InterruptedException {
    firms.waitForReports(stage, cluster::restartExitedProcesses);
  }

  /** Adds the firms' records to the history. */
  void stopFirms() throws InterruptedException {
    if (cluster.hasFixGateway()) {
      history.clientOutages.put(
          cluster.getUncheckedLane(),
          cluster.gateways.stream().flatMap(gateway -> gateway.getOutages().stream()).toList());
    }
    history.addFixRecords(firms.stop(), firstStep);
  }

  /** The restore has lost messages of the sessions, so the firms start again with a reset. */
  void startAfreshAfterRestore(RandomOperator operator) throws IOException, InterruptedException {
    if (!cluster.hasFixGateway()) {
      return;
    }
    for (int firm : Venue.fromConfig(cluster.getConfig()).getFirms(cluster.getUncheckedLane())) {
      operator.sendControl(ControlStep.create(ControlKind.CANCEL_ALL, firm));
    }
    firstStep = check.getFinalStep() + 1;
    firms = new FixFirms(cluster.getConfig(), true, ++seed, true, findings);
    firms.setStage(FixFirm.Stage.RANDOM);
    firms.start();
  }
}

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
  private long seed;
  private final FixFirms firms;
  private boolean areFirmsStopped;
  private long firstStep = 1;

  GatewayScenario(
      AuditCluster cluster, ClusterCheck check, RunHistory history, long seed, Findings findings) {
    this.cluster = cluster;
    this.check = check;
    this.history = history;
    this.seed = seed;
    cluster.gateways.forEach(gateway -> history.gatewayOutages.add(gateway.getOutages()));
    firms = new FixFirms(cluster.getConfig(), cluster.hasFixGateway(), seed, findings);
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
    if (!areFirmsStopped) {
      areFirmsStopped = true;
      history.addFixRecords(firms.stop(), firstStep);
    }
  }

  /** The restore has lost messages of the sessions, so the gateway must demand a reset. */
  void startAfreshAfterRestore(RandomOperator operator) throws IOException, InterruptedException {
    if (!cluster.hasFixGateway()) {
      return;
    }
    for (int firm : Venue.fromConfig(cluster.getConfig()).getFirms(cluster.getUncheckedLane())) {
      operator.sendControl(ControlStep.create(ControlKind.CANCEL_ALL, firm));
    }
    firstStep = check.getFinalStep() + 1;
    firms.startAfterRestore(++seed);
    areFirmsStopped = false;
  }
}

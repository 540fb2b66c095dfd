package dev.novara.audit.fault;

import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.novara.audit.check.ClusterCheck;
import dev.novara.audit.check.Findings;
import dev.novara.audit.check.RunHistory;
import dev.novara.audit.fix.BinaryTrader;
import dev.novara.audit.fix.DropCopyRecorder;
import dev.novara.audit.fix.FixFirm;
import dev.novara.audit.fix.FixRecord;
import dev.novara.audit.record.Venue;
import dev.novara.protocol.ControlKind;
import dev.novara.protocol.ControlStep;
import java.io.IOException;
import java.math.BigDecimal;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/**
 * Runs the FIX firms, and does for their gateway what docs/fix.md asks of an operator. Without a
 * gateway it does nothing.
 */
final class GatewayScenario {
  private static final BigDecimal FIRST_TICK_SIZE = new BigDecimal("0.01");

  private final AuditCluster cluster;
  private final ClusterCheck check;
  private final RunHistory history;
  private long seed;
  private final FixFirms firms;
  private final Map<Integer, DropCopyRecorder> dropCopiesByFirm = new TreeMap<>();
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
      for (FixFirm firm : firms.listFirms()) {
        List<BinaryTrader.Result> results = firm.getBinaryResults();
        if (results != null) {
          history.binaryResults.put(firm.getFirm(), results);
        }
      }
    }
  }

  /**
   * Gives the gateways another tick size until {@link #changeTickSize}. Call it before they start.
   */
  void setFirstTickSize() throws IOException {
    history.earlierTickSizes.add(FIRST_TICK_SIZE);
    writeTickSize(FIRST_TICK_SIZE);
  }

  /**
   * Starts the firms on an empty book. Each has one session with orders and one without, before the
   * gateways get the tick size of the cluster file.
   */
  void changeTickSize() throws IOException, InterruptedException {
    firms.setStage(FixFirm.Stage.IDLE);
    firms.start();
    waitForReports(FixFirm.Stage.IDLE);
    firms.setStage(FixFirm.Stage.SILENT);
    restartGateways();
    writeTickSize(cluster.getConfig().gateways().getFirst().tickSize());
    restartGateways();
  }

  void startDropCopies() throws IOException {
    for (FixFirm firm : firms.listFirms()) {
      var recorder = new DropCopyRecorder(firm.getFirm(), cluster.getConfig().gateways(), seed);
      dropCopiesByFirm.put(firm.getFirm(), recorder);
      recorder.start();
    }
  }

  /**
   * Call it after {@link #stopFirms}. The checker reports a fill that is missing at the timeout.
   */
  void stopDropCopies() throws InterruptedException {
    long deadlineNanos = System.nanoTime() + RunCommand.RECOVERY_TIMEOUT.toNanos();
    for (FixRecord record : history.listFixRecords()) {
      DropCopyRecorder recorder = dropCopiesByFirm.get(record.firm());
      if (recorder != null) {
        while (!recorder.hasFillsOf(record) && System.nanoTime() < deadlineNanos) {
          Thread.sleep(100);
        }
        history.dropCopies.add(recorder.stop());
      }
    }
  }

  private void writeTickSize(BigDecimal tickSize) throws IOException {
    for (ManagedProcess gateway : cluster.gateways) {
      cluster.editClusterFile(
          gateway,
          root ->
              root.required("gateway")
                  .forEach(table -> ((ObjectNode) table).put("tick_size", tickSize.doubleValue())));
    }
  }

  private void restartGateways() throws IOException, InterruptedException {
    ManagedProcess.killAll(cluster.gateways);
    cluster.gateways.forEach(ManagedProcess::restart);
    firms.waitForLogons(cluster::restartExitedProcesses);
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

package dev.novara.audit.fault;

import dev.novara.audit.check.Findings;
import dev.novara.audit.check.Promise;
import dev.novara.audit.fix.FixFirm;
import dev.novara.audit.fix.FixRecord;
import dev.novara.audit.record.Venue;
import dev.novara.protocol.ClusterConfig;
import java.net.InetSocketAddress;
import java.util.ArrayList;
import java.util.List;

/** The firms of a cluster's gateways, if it has any. */
final class FixFirms {
  private static final int REPORTS_BETWEEN_WAVES = 300;

  private final List<FixFirm> firms = new ArrayList<>();
  private final Findings findings;

  FixFirms(ClusterConfig config, long seed, Findings findings) {
    this.findings = findings;
    for (ClusterConfig.Gateway gateway : config.gateways()) {
      var address = new InetSocketAddress(gateway.host(), gateway.port());
      for (int firm : Venue.fromConfig(config).getFirms(gateway.lanes().getFirst())) {
        firms.add(new FixFirm(firm, address, gateway.directory(), seed));
      }
    }
  }

  void start() {
    firms.forEach(FixFirm::start);
  }

  void setStage(FixFirm.Stage stage) {
    firms.forEach(firm -> firm.setStage(stage));
  }

  /** A gateway starts more slowly than a wave lasts, so the next one waits for some trading. */
  void waitForTraffic() throws InterruptedException {
    long deadlineNanos = System.nanoTime() + RunCommand.RECOVERY_TIMEOUT.toNanos();
    int[] startCounts = firms.stream().mapToInt(FixFirm::getReportCount).toArray();
    for (int index = 0; index < startCounts.length; index++) {
      while (firms.get(index).getReportCount() < startCounts[index] + REPORTS_BETWEEN_WAVES) {
        if (System.nanoTime() > deadlineNanos) {
          findings.addViolation(Promise.RECOVERY, "a FIX firm got too few reports without faults");
          return;
        }
        Thread.sleep(100);
      }
    }
  }

  /** Enters {@code stage}, and waits until each firm has the reports of all earlier steps. */
  void waitForReports(FixFirm.Stage stage) {
    setStage(stage);
    if (!firms.stream().allMatch(firm -> firm.waitForProbe(RunCommand.RECOVERY_TIMEOUT))) {
      findings.addViolation(
          Promise.RECOVERY, "a FIX firm got no order accepted in the stage " + stage);
    }
  }

  List<FixRecord> stop() throws InterruptedException {
    List<FixRecord> records = new ArrayList<>();
    for (FixFirm firm : firms) {
      records.add(firm.stop());
    }
    return records;
  }
}

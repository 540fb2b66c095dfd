package dev.novara.audit.fault;

import dev.novara.audit.check.Findings;
import dev.novara.audit.check.Promise;
import dev.novara.audit.fix.FixFirm;
import dev.novara.audit.fix.FixRecord;
import dev.novara.audit.record.Venue;
import dev.novara.protocol.ClusterConfig;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Supplier;

/** The firms of the first lane of a cluster's first gateway, if it has one. */
final class FixFirms {
  private static final int REPORTS_BETWEEN_WAVES = 300;

  private final List<FixFirm> firms = new ArrayList<>();
  private final Findings findings;

  /** Each logon calls {@code configSupplier}, so the firms follow a gateway that has moved. */
  FixFirms(Supplier<ClusterConfig> configSupplier, long seed, Findings findings) {
    this.findings = findings;
    ClusterConfig config = configSupplier.get();
    if (!config.gateways().isEmpty()) {
      int lane = config.gateways().getFirst().lanes().getFirst();
      for (int firm : Venue.fromConfig(config).getFirms(lane)) {
        firms.add(new FixFirm(firm, () -> configSupplier.get().gateways().getFirst(), seed));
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

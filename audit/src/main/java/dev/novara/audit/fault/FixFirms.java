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

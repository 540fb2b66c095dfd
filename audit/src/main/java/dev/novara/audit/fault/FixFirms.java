package dev.novara.audit.fault;

import dev.novara.audit.check.Findings;
import dev.novara.audit.check.Promise;
import dev.novara.audit.fix.FixFirm;
import dev.novara.audit.fix.FixRecord;
import dev.novara.audit.record.Venue;
import dev.novara.protocol.ClusterConfig;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.function.ToIntFunction;

/** The firms of the first lane of a cluster's first gateway, if it has one. */
final class FixFirms {
  private static final int ORDERS_BETWEEN_WAVES = 60;

  private final List<FixFirm> firms = new ArrayList<>();
  private final Findings findings;

  /** Runs repeatedly while the firms wait for the gateway. */
  interface WaitAction {
    void run() throws IOException, InterruptedException;
  }

  /** It has no firm unless {@code isEnabled}. */
  FixFirms(ClusterConfig config, boolean isEnabled, long seed, Findings findings) {
    this.findings = findings;
    if (isEnabled) {
      int lane = config.gateways().getFirst().lanes().getFirst();
      for (int firm = lane; firm < config.venue().firmCount(); firm += config.venue().laneCount()) {
        firms.add(new FixFirm(firm, config.gateways(), seed));
      }
    }
  }

  /** Every second firm uses large ids. A bind would end a firm's cancel on disconnect. */
  void enableBinaryPeriods() {
    for (int index = 0; index < firms.size(); index++) {
      if (!Venue.hasCancelOnDisconnect(firms.get(index).getFirm())) {
        firms.get(index).enableBinaryPeriods(index % 2 == 1);
      }
    }
  }

  List<FixFirm> listFirms() {
    return List.copyOf(firms);
  }

  /** Waits until each firm has logged on once more. */
  void waitForLogons(WaitAction action) throws IOException, InterruptedException {
    waitForCounts(FixFirm::getLogonCount, 1, action, "no Logon confirmed without faults");
  }

  void start() {
    firms.forEach(FixFirm::start);
  }

  /** Starts the successors of the stopped firms. */
  void startAfterRestore(long seed) {
    firms.replaceAll(firm -> firm.createSuccessor(seed));
    setStage(FixFirm.Stage.RANDOM);
    start();
  }

  void setStage(FixFirm.Stage stage) {
    firms.forEach(firm -> firm.setStage(stage));
  }

  /** A gateway starts more slowly than a wave lasts, so the next one waits for some trading. */
  void waitForTraffic(WaitAction action) throws IOException, InterruptedException {
    waitForCounts(
        FixFirm::getAcceptedCount,
        ORDERS_BETWEEN_WAVES,
        action,
        "too few orders accepted without faults");
  }

  /** Enters {@code stage}, and waits until each firm has the reports of all earlier steps. */
  void waitForReports(FixFirm.Stage stage, WaitAction action)
      throws IOException, InterruptedException {
    setStage(stage);
    // The first probe may be of the previous stage.
    waitForCounts(FixFirm::getProbeCount, 2, action, "no order accepted in the stage " + stage);
  }

  private void waitForCounts(
      ToIntFunction<FixFirm> counter, int increase, WaitAction action, String failure)
      throws IOException, InterruptedException {
    long deadlineNanos = System.nanoTime() + RunCommand.RECOVERY_TIMEOUT.toNanos();
    int[] startCounts = firms.stream().mapToInt(counter).toArray();
    for (int index = 0; index < startCounts.length; index++) {
      while (counter.applyAsInt(firms.get(index)) < startCounts[index] + increase) {
        if (System.nanoTime() > deadlineNanos) {
          findings.addViolation(Promise.RECOVERY, "a FIX firm got " + failure);
          return;
        }
        action.run();
        Thread.sleep(100);
      }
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

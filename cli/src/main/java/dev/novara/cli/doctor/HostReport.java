package dev.novara.cli.doctor;

import dev.novara.cluster.launch.CpuLayout;
import dev.novara.platform.thread.CpuList;
import dev.novara.protocol.ClusterConfig;
import java.io.PrintStream;
import java.util.List;
import java.util.Locale;
import java.util.Map;

/**
 * What {@code doctor} found.
 *
 * @param boundUs the smallest bound that no measured freeze would have broken
 * @param coreLatencyNanos from the first probed CPU, by the other CPU
 */
public record HostReport(
    List<Integer> allowedCpus,
    StallProbe.Result stalls,
    long boundUs,
    Map<Integer, Long> coreLatencyNanos,
    FlushProbe.Result flush,
    CpuLayout localClusterLayout,
    CpuLayout sequencerHostLayout,
    List<HostSettings.Check> settings) {

  /** A request that is in flight during a freeze takes the freeze plus its usual time. */
  public static long computeBoundMicros(StallProbe.Summary freezes) {
    return Math.ceilDiv(freezes.maxNanos() + ClusterConfig.DEFAULT_BOUND_NANOS, 1_000);
  }

  public void print(PrintStream output) {
    output.printf("CPUs: %s%n%n", CpuList.format(allowedCpus));
    printStalls(output);
    printCoreLatency(output);
    printFlush(output);
    printLayout(
        output,
        "Layout of a sequencer host with remote replicas",
        sequencerHostLayout,
        CpuLayout.MIN_SEQUENCER_HOST_CPUS);
    printLayout(
        output,
        "Layout of a whole cluster on this host",
        localClusterLayout,
        CpuLayout.MIN_LOCAL_CLUSTER_CPUS);
    output.println("Settings of a production sequencer host");
    for (HostSettings.Check check : settings) {
      output.printf(
          "  %-6s %-19s %s%s%n",
          check.isOk() ? "ok" : "CHANGE",
          check.name(),
          check.actual(),
          check.isOk() ? "" : " -> " + check.remedy());
    }
  }

  private void printStalls(PrintStream output) {
    output.printf(
        "%-28s %10s %9s %10s%n",
        "Stalls over " + StallProbe.MIN_REPORTED_NANOS / 1_000 + " us",
        "per second",
        "time",
        "max (us)");
    for (int index = 0; index < stalls.cpus().size(); index++) {
      printSummary(output, "CPU " + stalls.cpus().get(index), stalls.stalls().get(index));
    }
    printSummary(output, "all at once (freezes)", stalls.freezes());
    output.printf(
        "%nSmallest bound that held throughout: %d us. A longer measurement may raise it.%n",
        boundUs);
    if (stalls.freezes().maxNanos() > 0) {
      output.printf(
          "This host cannot keep %d us as a maximum: requests in flight during a freeze are late.%n",
          ClusterConfig.DEFAULT_BOUND_NANOS / 1_000);
    }
    output.println();
  }

  private static void printSummary(PrintStream output, String label, StallProbe.Summary summary) {
    output.printf(
        Locale.ROOT,
        "  %-26s %10.1f %8.3f%% %10.1f%n",
        label,
        summary.countPerS(),
        100 * summary.timeShare(),
        summary.maxNanos() / 1e3);
  }

  private void printCoreLatency(PrintStream output) {
    List<Long> nanos = coreLatencyNanos.values().stream().sorted().toList();
    if (nanos.isEmpty()) {
      return;
    }
    List<Integer> nearCpus =
        coreLatencyNanos.entrySet().stream()
            .filter(entry -> entry.getValue() <= nanos.getFirst() * 3 / 2)
            .map(Map.Entry::getKey)
            .toList();
    output.printf(
        "Cache line latency from CPU %d, one way%n  min %d ns, median %d ns, max %d ns; nearest CPUs: %s%n%n",
        stalls.cpus().getFirst(),
        nanos.getFirst(),
        nanos.get(nanos.size() / 2),
        nanos.getLast(),
        CpuList.format(nearCpus));
  }

  private void printFlush(PrintStream output) {
    output.printf(
        Locale.ROOT,
        "Write of %d KiB and flush in %s (%s)%n  p50 %.2f ms, p99 %.2f ms, max %.2f ms%n",
        FlushProbe.WRITE_BYTES >> 10,
        flush.directory(),
        flush.fileSystem(),
        flush.p50Nanos() / 1e6,
        flush.p99Nanos() / 1e6,
        flush.maxNanos() / 1e6);
    if (flush.fileSystem().equals("tmpfs")) {
      output.println("  A tmpfs is not durable. Keep no replica directory on it.");
    } else if (2 * flush.maxNanos() > ClusterConfig.DEFAULT_FINALITY_BOUND_NANOS) {
      // A block can arrive just after a flush has begun, and then waits for that one and its own.
      output.printf(
          "  Two such flushes exceed the finality bound of %d ms.%n",
          ClusterConfig.DEFAULT_FINALITY_BOUND_NANOS / 1_000_000);
    }
    output.println();
  }

  private static void printLayout(
      PrintStream output, String title, CpuLayout layout, int minimumCpuCount) {
    output.println(title);
    if (!layout.isDedicated()) {
      output.printf(
          "  needs %d CPUs; here use idle_mode = \"sleep\" and bound_us = %d%n%n",
          minimumCpuCount, layout.getBoundNanos() / 1_000);
      return;
    }
    output.println("  background_cpus = " + layout.backgroundCpus());
    layout.sequencerCpus().forEach(cpus -> output.println("  [[sequencer]] cpus = " + cpus));
    layout.guardCpus().forEach(cpu -> output.println("  [[guard]] cpu = " + cpu));
    if (!layout.replicaCpus().isEmpty()) {
      output.println("  [[replica]] cpus = " + layout.replicaCpus());
    }
    output.printf("  lane clients: CPUs %s%n%n", CpuList.format(layout.spareCpus()));
  }
}

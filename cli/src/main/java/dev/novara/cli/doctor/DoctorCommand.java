package dev.novara.cli.doctor;

import dev.novara.cluster.command.JsonOutput;
import dev.novara.cluster.launch.CpuLayout;
import dev.novara.cluster.launch.InterruptCpus;
import dev.novara.cluster.launch.LocalClusterOptions;
import dev.novara.platform.thread.CpuList;
import dev.novara.platform.thread.HostCpus;
import dev.novara.platform.thread.RealTimePriority;
import dev.novara.protocol.Ranges;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

@Command(
    name = "doctor",
    description = {
      "Measures this host, and reports the bound that it can keep and the settings that it lacks.",
      "It changes nothing, but it spins on every CPU in turn: do not run it beside a serving cluster."
    })
public final class DoctorCommand implements Callable<Integer> {
  private static final HostSettings HOST_SETTINGS = new HostSettings(Path.of("/"));
  private static final int MAX_DURATION_MILLIS = 600_000;
  private static final Duration MAX_FLUSH_DURATION = Duration.ofSeconds(2);

  @Option(
      names = "--duration-ms",
      paramLabel = "N",
      description = "How long to measure stalls. Default: ${DEFAULT-VALUE}.")
  private int durationMillis = 5_000;

  @Option(
      names = "--directory",
      paramLabel = "DIRECTORY",
      description = "Where to measure flushes. Default: ${DEFAULT-VALUE}.")
  private Path directory = LocalClusterOptions.DEFAULT_PARENT_DIRECTORY;

  @Option(
      names = "--cpus",
      paramLabel = "LIST",
      description =
          "The CPUs to plan for, such as 0-7. Default: the allowed and the isolated ones.")
  private @Nullable String cpuList;

  @Option(names = "--json", description = "Prints one JSON object.")
  private boolean printsJson;

  @Override
  public Integer call() throws IOException {
    Ranges.checkRange("--duration-ms", durationMillis, 1, MAX_DURATION_MILLIS);
    Duration duration = Duration.ofMillis(durationMillis);
    List<Integer> allowedCpus =
        cpuList == null ? HostCpus.LOCAL.findPinnableCpus() : CpuList.parse(cpuList);
    CpuLayout hostLayout =
        CpuLayout.chooseForSequencerHost(allowedCpus).moveRespondersOff(InterruptCpus.findCpus());
    List<Integer> responderCpus = selectResponderCpus(hostLayout, allowedCpus);

    System.err.println("Measuring flushes in " + directory);
    var flush =
        FlushProbe.measure(directory, Collections.min(List.of(duration, MAX_FLUSH_DURATION)));
    System.err.println(
        "Measuring stalls on CPUs "
            + CpuList.format(responderCpus)
            + " for "
            + durationMillis
            + " ms");
    var stalls = StallProbe.measure(responderCpus, duration);
    System.err.println("Measuring cache line latency");
    var coreLatency = CoreLatencyProbe.measure(responderCpus.getFirst(), allowedCpus);

    List<Integer> pinnedCpus =
        new ArrayList<>(hostLayout.isDedicated() ? allowedCpus : responderCpus);
    pinnedCpus.removeAll(hostLayout.backgroundCpus());
    var report =
        new HostReport(
            allowedCpus,
            stalls,
            HostReport.computeBoundMicros(stalls.freezes()),
            coreLatency,
            flush,
            CpuLayout.chooseForLocalCluster(allowedCpus),
            hostLayout,
            Stream.concat(
                    HOST_SETTINGS.checkAll(pinnedCpus).stream(),
                    Stream.of(HostSettings.checkRealTime(RealTimePriority.isPermitted())))
                .toList());
    if (printsJson) {
      JsonOutput.print(report);
    } else {
      report.print(System.out);
    }
    return 0;
  }

  /** Returns the CPUs of the first round thread and the guards, or the last two on a small host. */
  private static List<Integer> selectResponderCpus(CpuLayout layout, List<Integer> allowedCpus) {
    if (!layout.isDedicated()) {
      return allowedCpus.subList(Math.max(0, allowedCpus.size() - 2), allowedCpus.size());
    }
    List<Integer> cpus = new ArrayList<>(layout.guardCpus());
    cpus.addFirst(layout.sequencerCpus().getFirst().getFirst());
    return cpus;
  }
}

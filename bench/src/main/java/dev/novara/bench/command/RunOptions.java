package dev.novara.bench.command;

import dev.novara.bench.report.WitnessStalls;
import dev.novara.protocol.Limits;
import dev.novara.protocol.NovaraException;
import dev.novara.protocol.Ranges;
import dev.novara.protocol.lane.LaneSettings;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The options of a benchmark run, as a picocli mixin. */
final class RunOptions {
  private static final int MAX_BOUND_MICROS = 1_000_000;
  private static final int MAX_WARM_UP_MILLIS = 10_000;
  private static final int MAX_GATEWAYS = 16;

  /** The gateway, the ingress threads and the TLS code of both ends start cold. */
  private static final int BINARY_WARM_UP_MILLIS = 4000;

  private static final int BASE_WARM_UP_MILLIS = 1150;

  /** Each process compiles the generator for itself, on CPUs that all of them share. */
  private static final int WARM_UP_MILLIS_PER_PROCESS = 175;

  @Option(
      names = {"-c", "--config"},
      paramLabel = "FILE",
      description =
          "Use this running cluster, whose lanes are on this host, instead of a fresh one.")
  @Nullable Path configFile;

  @Option(
      names = "--allow-trading",
      description =
          "With --config, trade even on a cluster that has traded or was not created for testing.")
  boolean isTradingAllowed;

  @Option(
      names = "--via",
      paramLabel = "lanes|binary|fix",
      description =
          "The interface that takes the load. With binary or fix, each firm has a session through a gateway. Default: lanes.")
  Via via = Via.LANES;

  @Option(
      names = "--gateways",
      paramLabel = "N",
      description = "With --via binary, the fresh cluster's gateways. Default: 1.")
  int gatewayCount = 1;

  @Option(
      names = "--ingress-threads",
      paramLabel = "N",
      description =
          "With --via binary, the fresh cluster's shards. Default: from the spare CPUs, up to 4.")
  @Nullable Integer ingressThreadCount;

  @Option(
      names = "--sequencer-hosts",
      paramLabel = "N",
      description =
          "With 2, the fresh cluster has two lane directories, as on two hosts. Default: 1.")
  int sequencerHostCount = 1;

  @Option(
      names = "--fault",
      paramLabel = "SPEC",
      description = "ACTION:TARGET@START_MS[+DURATION_MS], as in kill:sequencer@2000. Repeatable.")
  List<String> faults = new ArrayList<>();

  @Option(
      names = "--bound-us",
      paramLabel = "N",
      description = "The response bound. Default: 5, or that of the cluster file.")
  @Nullable Integer boundMicros;

  @Option(
      names = "--client-processes",
      paramLabel = "N",
      description = "Generator processes, up to one for each lane. Default: 2.")
  int clientProcessCount = 2;

  @Option(
      names = "--client-threads",
      paramLabel = "N",
      description = "Generator threads over all processes. Default: from the spare CPUs, up to 14.")
  @Nullable Integer clientThreadCount;

  @Option(
      names = "--witness-cpus",
      paramLabel = "CPU",
      split = ",",
      description = "The CPUs of the freeze witnesses. Default: up to four spare CPUs.")
  List<Integer> witnessCpus = new ArrayList<>();

  @Option(
      names = "--warm-up-ms",
      paramLabel = "N",
      description =
          "Untimed load before the first phase. Default: 1150, and 175 for each client process.")
  private @Nullable Integer warmUpMillis;

  @Option(
      names = "--interval-us",
      paramLabel = "N",
      description = "The resolution of the report's timeline. Default: about 500 intervals.")
  @Nullable Integer intervalMicros;

  @Option(
      names = "--late-clusters",
      paramLabel = "N",
      description = "List the N largest clusters of late_other responses.")
  int lateClusterCount;

  @Option(
      names = "--recording-mb",
      paramLabel = "N",
      description =
          "The most shared memory for the recording. A longer run is analyzed as it goes.")
  @Nullable Double recordingMegabytes;

  @Option(
      names = "--log-gb",
      paramLabel = "N",
      description =
          "Disk space for the five logs. A longer run prunes what it has checked. Default: half of the free space, up to 30.")
  @Nullable Double logGigabytes;

  @Option(
      names = "--freeze-forecast",
      negatable = true,
      description =
          "Refuse requests just before a predicted host freeze, or do not. Default: as in a new cluster.")
  @Nullable Boolean isFreezeForecastEnabled;

  @Option(
      names = "--directory",
      paramLabel = "DIR",
      description = "Where the fresh cluster's files go. Default: $TMPDIR, or else /var/tmp.")
  Path parentDirectory = Path.of(System.getenv().getOrDefault("TMPDIR", "/var/tmp"));

  @Option(
      names = "--keep-files",
      description = "Keep the fresh cluster's replica directories and process logs.")
  boolean isKeepingFiles;

  int getWarmUpMillis() {
    return warmUpMillis != null
        ? warmUpMillis
        : (via != Via.LANES ? BINARY_WARM_UP_MILLIS : BASE_WARM_UP_MILLIS)
            + WARM_UP_MILLIS_PER_PROCESS * clientProcessCount;
  }

  void checkOptions() {
    checkRange("--bound-us", boundMicros, LaneSettings.MIN_BOUND_NANOS / 1_000, MAX_BOUND_MICROS);
    checkRange("--client-processes", clientProcessCount, 1, Limits.MAX_LANES);
    checkRange("--client-threads", clientThreadCount, 1, Limits.MAX_LANES);
    checkRange("--warm-up-ms", warmUpMillis, 0, MAX_WARM_UP_MILLIS);
    checkRange("--interval-us", intervalMicros, 1, Integer.MAX_VALUE);
    checkRange("--late-clusters", lateClusterCount, 0, Integer.MAX_VALUE);
    checkRange("--gateways", gatewayCount, 1, MAX_GATEWAYS);
    checkRange("--ingress-threads", ingressThreadCount, 1, Limits.MAX_LANES);
    if ((via == Via.LANES || configFile != null)
        && (gatewayCount != 1 || ingressThreadCount != null)) {
      throw new NovaraException(
          "--gateways and --ingress-threads need --via binary or fix, and a fresh cluster");
    }
    checkRange("--sequencer-hosts", sequencerHostCount, 1, 2);
    if (configFile != null && sequencerHostCount != 1) {
      throw new NovaraException("--sequencer-hosts needs a fresh cluster");
    }
    checkPositive("--recording-mb", recordingMegabytes);
    checkPositive("--log-gb", logGigabytes);
    if (!witnessCpus.isEmpty()
        && (witnessCpus.size() < WitnessStalls.MIN_WITNESS_COUNT
            || witnessCpus.stream().distinct().count() < witnessCpus.size())) {
      throw new NovaraException(
          "--witness-cpus must name two or more different CPUs, but is " + witnessCpus);
    }
    if (configFile != null && isFreezeForecastEnabled != null) {
      throw new NovaraException(
          "--freeze-forecast needs a fresh cluster; with --config, set it in the cluster file");
    }
  }

  static void checkPositive(String option, @Nullable Double value) {
    if (value != null && !(value > 0)) {
      throw new NovaraException(option + " must be above 0, but is " + value);
    }
  }

  private static void checkRange(String option, @Nullable Integer value, int minimum, int maximum) {
    if (value != null) {
      Ranges.checkRange(option, value, minimum, maximum);
    }
  }
}

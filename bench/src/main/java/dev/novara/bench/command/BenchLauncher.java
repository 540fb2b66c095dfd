package dev.novara.bench.command;

import dev.novara.bench.fault.Fault;
import dev.novara.bench.fault.FaultServers;
import dev.novara.bench.load.RunPlan;
import dev.novara.bench.report.Report;
import dev.novara.bench.workload.Workload;
import dev.novara.cluster.config.ClusterFile;
import dev.novara.cluster.launch.CounterNames;
import dev.novara.cluster.launch.CpuLayout;
import dev.novara.cluster.launch.LocalCluster;
import dev.novara.cluster.launch.LocalClusterOptions;
import dev.novara.platform.thread.CpuAffinity;
import dev.novara.protocol.ClusterConfig;
import dev.novara.protocol.NovaraException;
import dev.novara.protocol.VenueSettings;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletionException;
import java.util.function.Consumer;
import java.util.stream.IntStream;

/** Plans a benchmark, refuses one that cannot run, and provides its cluster and its files. */
final class BenchLauncher {
  private static final int MAX_TIMELINE_INTERVALS = 100_000;
  private static final double FIX_WARM_UP_RATE = 20_000;

  private Workload workload;
  private final RunOptions options;
  private final Consumer<String> progress;
  private final List<Fault> faults;
  private final ResourcePlan resources;

  private BenchLauncher(Workload workload, RunOptions options, Consumer<String> progress)
      throws IOException {
    options.checkOptions();
    if (options.intervalMicros != null
        && workload.getDurationNanos() / 1_000 / options.intervalMicros > MAX_TIMELINE_INTERVALS) {
      throw new NovaraException(
          "--interval-us "
              + options.intervalMicros
              + " gives more than "
              + MAX_TIMELINE_INTERVALS
              + " intervals");
    }
    this.workload = workload;
    this.options = options;
    this.progress = progress;
    faults = options.faults.stream().map(Fault::parseFault).toList();
    if (options.via != Via.LANES) {
      NetworkPlan.checkRun(workload, faults);
    }
    resources = ResourcePlan.choosePlan(workload, options);
  }

  static Report runBenchmark(Workload workload, RunOptions options, Consumer<String> progress)
      throws IOException {
    var launcher = new BenchLauncher(workload, options, progress);
    List<Integer> allowedCpus = CpuAffinity.getAllowedCpus();
    try {
      return options.configFile == null
          ? launcher.runOnFreshCluster()
          : launcher.runOnRunningCluster(options.configFile);
    } catch (CompletionException exception) {
      throw exception.getCause() instanceof RuntimeException cause ? cause : exception;
    } finally {
      CpuAffinity.restrictProcess(allowedCpus);
    }
  }

  private Report runOnFreshCluster() throws IOException {
    int boundNanos = getBoundNanos(ClusterConfig.DEFAULT_BOUND_NANOS);
    CpuLayout layout = CpuLayout.chooseForLocalCluster();
    NetworkPlan network =
        options.via != Via.LANES
            ? NetworkPlan.choosePlan(layout.spareCpus(), workload.laneCount(), options)
            : null;
    CpuPlan cpus =
        chooseCpus(
            network == null ? layout.spareCpus() : network.remainingCpus(),
            layout.isDedicated() ? layout.backgroundCpus() : CpuAffinity.getAllowedCpus());
    RunPlan plan =
        createPlan(cpus, layout.guardCpus().size(), network == null ? 0 : options.gatewayCount);
    if (resources.isPruning()
        && faults.stream().anyMatch(fault -> fault.action().isDestructive())) {
      throw new NovaraException(
          "wipe, rollback and corrupt need a run whose logs fit the disk: shorten it, or raise --log-gb");
    }
    // Sleeping threads would answer every request BUSY under a bound of microseconds.
    boolean isBoundKept =
        layout.isDedicated() || (options.boundMicros != null && boundNanos >= 1_000_000);
    var clusterOptions =
        new LocalClusterOptions(workload.createVenueSettings(), layout)
            .setBoundNanos(isBoundKept ? boundNanos : layout.getBoundNanos())
            .setLimits(LimitCheck.createUnreachedLimits(workload))
            .setCommitTraceEnabled(true)
            .setLaneDirectoryCount(options.sequencerHostCount)
            .setServerCommands(FaultServers.selectCommands(faults))
            .setSnapshotIntervalSteps(resources.snapshotIntervalSteps())
            .setParentDirectory(options.parentDirectory)
            .setKeepingFiles(options.isKeepingFiles);
    if (network != null) {
      network.configureCluster(clusterOptions, workload.laneCount(), layout.backgroundCpus());
    }
    if (options.isFreezeForecastEnabled != null) {
      clusterOptions.setFreezeForecastEnabled(options.isFreezeForecastEnabled);
    }
    if (!layout.isDedicated()) {
      progress.accept(CpuLayout.describeSleepingMode());
    }
    progress.accept("starting a cluster of five replicas, two sequencers and two guards");
    try (var files = new RunFiles(plan, cpus, resources);
        LocalCluster cluster = LocalCluster.start(clusterOptions)) {
      if (options.isKeepingFiles) {
        progress.accept("its files stay in " + cluster.getDirectory());
      }
      ClusterConfig config = cluster.getConfig();
      Path laneDirectory = config.sequencers().getFirst().laneDirectory();
      long finalityBoundNanos =
          isBoundKept ? config.finalityBoundNanos() : ClusterConfig.DEFAULT_FINALITY_BOUND_NANOS;
      var target =
          new TargetCluster(
              cluster.getConfigFile(),
              config,
              laneDirectory,
              cluster,
              getReportBoundNanos(boundNanos, finalityBoundNanos),
              finalityBoundNanos);
      return executeRun(plan, cpus, files, target);
    }
  }

  private Report runOnRunningCluster(Path configFile) throws IOException {
    ClusterConfig config = ClusterFile.read(configFile);
    checkVenue(configFile, config.venue());
    if (options.via != Via.LANES) {
      NetworkPlan.checkCluster(config, options.via);
    } else if (config.getNetworkLaneMask() != 0) {
      int localLaneCount = config.listNetworkLanes().getFirst();
      if (localLaneCount == 0) {
        throw new NovaraException(
            "lane 0 belongs to a gateway, so the run needs --via binary or fix");
      }
      workload = workload.limitLanes(localLaneCount);
      progress.accept(
          "lane %d belongs to a gateway, so the firms of the lanes below it offer the whole load"
              .formatted(localLaneCount));
    }
    if (faults.stream().anyMatch(fault -> fault.target() != Fault.Target.CLIENT)) {
      throw new NovaraException(
          "with --config, a fault can only target a client: bench signals no process that it did not start");
    }
    var countersByName = ProcessProbe.readCounters(config);
    Set<String> localNames = countersByName.keySet();
    Path laneDirectory =
        IntStream.range(0, config.sequencers().size())
            .filter(index -> localNames.contains("sequencer" + index))
            .mapToObj(index -> config.sequencers().get(index).laneDirectory())
            .findFirst()
            .orElseThrow(
                () ->
                    new NovaraException(
                        "no sequencer of " + configFile + " is running on this host"));
    if (!options.isTradingAllowed) {
      LiveVenueCheck.checkCluster(configFile, config);
    }
    LimitCheck.checkCluster(config, workload);
    if (countersByName.values().stream()
        .noneMatch(counters -> counters.getValue(CounterNames.ACTIVE) == 1)) {
      progress.accept(
          "no sequencer on this host is active, so requests get BUSY: run 'novara handover' if"
              + " the leader is on another host");
    }
    List<Integer> spareCpus = CpuPlan.findSpareCpus(config, localNames);
    List<Integer> sharedCpus = CpuPlan.findUnpinnedCpus(config, localNames);
    sharedCpus.removeAll(spareCpus);
    CpuPlan cpus = chooseCpus(spareCpus, sharedCpus);
    RunPlan plan = createPlan(cpus, 0, 0);
    var target =
        new TargetCluster(
            configFile.toAbsolutePath(),
            config,
            laneDirectory,
            null,
            getReportBoundNanos(getBoundNanos(config.boundNanos()), config.finalityBoundNanos()),
            config.finalityBoundNanos());
    try (var files = new RunFiles(plan, cpus, resources)) {
      return executeRun(plan, cpus, files, target);
    }
  }

  private Report executeRun(RunPlan plan, CpuPlan cpus, RunFiles files, TargetCluster target) {
    var setup =
        new RunSetup(
            plan, options, resources, cpus, faults, files.waitForFiles(), target, progress);
    try (var run = new BenchRun(setup, files.getSupervisor())) {
      return run.executeRun();
    }
  }

  private CpuPlan chooseCpus(List<Integer> spareCpus, List<Integer> sharedCpus) {
    return CpuPlan.choosePlan(
        spareCpus, sharedCpus, options, ResourcePlan.isLong(workload) || resources.isPruning());
  }

  private RunPlan createPlan(CpuPlan cpus, int guardCount, int gatewayCount) {
    RunPlan plan =
        RunPlan.create(
            options.via != Via.LANES ? workload.splitByFirm() : workload,
            cpus.idleMode(),
            options.getWarmUpMillis(),
            cpus.generatorCpus(),
            options.clientProcessCount);
    faults.forEach(
        fault ->
            fault.checkFault(
                workload.getDurationNanos() / 1_000_000,
                guardCount,
                gatewayCount,
                plan.countProcesses()));
    // An overload would leave a FIX gateway with a backlog at the first phase.
    return options.via == Via.FIX ? plan.limitWarmUpRate(FIX_WARM_UP_RATE) : plan;
  }

  /** The response bound ends at the lane, so a round trip is late only after the finality bound. */
  private long getReportBoundNanos(int boundNanos, long finalityBoundNanos) {
    return options.via != Via.LANES ? finalityBoundNanos : boundNanos;
  }

  private int getBoundNanos(int defaultNanos) {
    return options.boundMicros == null ? defaultNanos : options.boundMicros * 1_000;
  }

  private void checkVenue(Path configFile, VenueSettings venue) {
    if (venue.laneCount() != workload.laneCount() || venue.firmCount() != workload.firmCount()) {
      throw new NovaraException(
          "the workload has %d lanes and %d firms, but %s has %d and %d"
              .formatted(
                  workload.laneCount(),
                  workload.firmCount(),
                  configFile,
                  venue.laneCount(),
                  venue.firmCount()));
    }
    if (venue.bookCapacity() <= workload.book().restingOrders()) {
      throw new NovaraException(
          "the workload has %d resting orders, but the book_capacity of %s is %d"
              .formatted(workload.book().restingOrders(), configFile, venue.bookCapacity()));
    }
  }
}

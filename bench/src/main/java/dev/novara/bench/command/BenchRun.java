package dev.novara.bench.command;

import dev.novara.bench.Deadlines;
import dev.novara.bench.fault.InjectedFault;
import dev.novara.bench.fault.ScriptedFaultInjector;
import dev.novara.bench.history.Violations;
import dev.novara.bench.load.RecordingRing;
import dev.novara.bench.load.RunControl;
import dev.novara.bench.load.RunControl.Stage;
import dev.novara.bench.report.LateClusters;
import dev.novara.bench.report.MetricsCalculator;
import dev.novara.bench.report.RecordingAnalysis;
import dev.novara.bench.report.Report;
import dev.novara.bench.report.RunMonitor;
import dev.novara.bench.report.RunStatistics;
import dev.novara.bench.report.Units;
import dev.novara.bench.workload.Workload;
import dev.novara.cluster.config.Members;
import dev.novara.cluster.launch.ChildProcess;
import dev.novara.cluster.launch.JvmRole;
import dev.novara.cluster.launch.LocalCluster;
import dev.novara.cluster.launch.ProcessSupervisor;
import dev.novara.platform.thread.CpuAffinity;
import dev.novara.protocol.NovaraException;
import dev.novara.protocol.lane.LaneDirectory;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.stream.IntStream;

/** Takes one benchmark through its stages: preload, warm-up, phases, drain, analysis. */
final class BenchRun implements AutoCloseable {
  private static final long SECOND_NANOS = 1_000_000_000;
  private static final long STAGE_TIMEOUT_NANOS = 60 * SECOND_NANOS;
  private static final long PRELOAD_TIMEOUT_NANOS_PER_ORDER = 30_000;
  private static final long DRAIN_TIMEOUT_NANOS = 30 * SECOND_NANOS;
  private static final long START_DELAY_NANOS = 20_000_000;
  private static final double EARLY_ANALYSIS_FRACTION = 0.8;
  private static final int DEFAULT_INTERVAL_COUNT = 500;

  private final RunSetup setup;
  private final Workload workload;
  private final ProcessSupervisor supervisor;
  private final List<Integer> allowedCpus = CpuAffinity.getAllowedCpus();
  private final RunControl control;
  private final List<RecordingRing> laneRings;
  private final List<RecordingRing> witnessRings;
  private final RunMonitor monitor;
  private final HistoryCheck historyCheck;
  private final Violations violations = new Violations();
  private final RecordingAnalysis analysis;
  private final RunObserver observer;
  private final List<GeneratorProcess> generators = new ArrayList<>();
  private final List<ChildProcess> witnesses = new ArrayList<>();

  BenchRun(RunSetup setup, ProcessSupervisor supervisor) {
    this.setup = setup;
    this.supervisor = supervisor;
    workload = setup.plan().workload();
    RunDirectory directory = setup.directory();
    control = RunControl.create(directory.getControlFile());
    laneRings =
        IntStream.range(0, workload.getActiveLaneCount())
            .parallel()
            .mapToObj(lane -> RecordingRing.openForReading(directory.getLaneRecording(lane)))
            .toList();
    witnessRings =
        IntStream.range(0, setup.cpus().witnessCpus().size())
            .mapToObj(index -> RecordingRing.openForReading(directory.getWitnessRecording(index)))
            .toList();
    monitor =
        new RunMonitor(
            setup.cluster().laneDirectory(),
            setup.cluster().config().commitTraceDirectory(),
            witnessRings,
            workload.phases());
    if (setup.cluster().processes() != null) {
      setup.cluster().config().getLaneDirectories().stream()
          .skip(1)
          .forEach(monitor::addFinalityRecords);
    }
    historyCheck = new HistoryCheck(setup, monitor.readFinalStep());
    analysis =
        new RecordingAnalysis(
            laneRings,
            createSettings(setup, monitor),
            monitor,
            historyCheck.getClientDigests(),
            violations);
    observer = new RunObserver(setup, generators, monitor, laneRings);
  }

  Report executeRun() {
    startProcesses();
    preloadBook();
    var injector =
        new ScriptedFaultInjector(
            setup.faults(),
            setup.cluster().processes(),
            generators::get,
            new HostListener(),
            setup.progress());
    injector.saveEarlierStates();
    // Collects now, so that no pause of this process delays a fault.
    System.gc();
    CpuAffinity.restrictProcess(setup.cpus().backgroundCpus());

    long warmUpStartNanos = System.nanoTime() + START_DELAY_NANOS;
    long startNanos = warmUpStartNanos + setup.plan().computeLeadTimeNanos();
    monitor.setStartNanos(startNanos);
    control.requestRun(warmUpStartNanos);
    List<InjectedFault> faults = runPhases(injector, startNanos);
    drainLanes();
    return analyzeRun(faults);
  }

  @Override
  public void close() {
    analysis.close();
    historyCheck.close();
    monitor.close();
    laneRings.forEach(RecordingRing::close);
    witnessRings.forEach(RecordingRing::close);
    control.close();
  }

  private void startProcesses() {
    boolean hasHistory = monitor.readFinalStep() > 0;
    for (int index = 0; index < setup.plan().countProcesses(); index++) {
      generators.add(new GeneratorProcess(setup, supervisor, index, hasHistory));
    }
    for (int index = 0; index < witnessRings.size(); index++) {
      List<String> arguments =
          List.of(
              "bench-witness",
              "--recording=" + setup.directory().getWitnessRecording(index),
              "--cpu=" + setup.cpus().witnessCpus().get(index));
      String name = "witness" + index;
      witnesses.add(
          supervisor.start(
              name,
              JvmRole.TOOL.createCommand(List.of(), arguments),
              setup.cpus().backgroundCpus(),
              GeneratorProcess.getLogFile(setup, name)));
    }
    monitor.startMonitor();
    if (!waitForStage(Stage.ATTACHED, STAGE_TIMEOUT_NANOS)) {
      throw new NovaraException(
          "the clients cannot connect: no sequencer serves " + setup.cluster().laneDirectory());
    }
  }

  private void preloadBook() {
    int orderCount = workload.book().restingOrders();
    setup
        .progress()
        .accept(
            "loading "
                + Units.formatCount(orderCount)
                + " resting orders from "
                + setup.plan().threads().size()
                + " generator threads");
    control.requestPreload();
    long timeoutNanos = STAGE_TIMEOUT_NANOS + orderCount * PRELOAD_TIMEOUT_NANOS_PER_ORDER;
    if (!waitForStage(Stage.LOADED, timeoutNanos)) {
      throw new NovaraException(
          "the resting orders were not loaded after "
              + timeoutNanos / SECOND_NANOS
              + " s: the final step is "
              + monitor.readFinalStep());
    }
  }

  private List<InjectedFault> runPhases(ScriptedFaultInjector injector, long startNanos) {
    long endNanos = startNanos + workload.getDurationNanos();
    List<CompletableFuture<InjectedFault>> faults = injector.startFaults(startNanos, endNanos);
    historyCheck.startPruningIfPlanned();
    if (ResourcePlan.isLong(workload)) {
      startAnalysisDuringRun();
    }
    setup.progress().accept("warming up");
    waitUntil(() -> System.nanoTime() >= startNanos - START_DELAY_NANOS, Long.MAX_VALUE);
    observer.observeStart();
    long intervalNanos = Math.max(SECOND_NANOS, workload.getDurationNanos() / 60);
    for (long fromNanos = startNanos; fromNanos < endNanos; fromNanos += intervalNanos) {
      long toNanos = Math.min(fromNanos + intervalNanos, endNanos);
      long fromStep = monitor.readFinalStep();
      waitUntil(() -> System.nanoTime() >= toNanos, Long.MAX_VALUE);
      double stepsPerSecond =
          (double) (monitor.readFinalStep() - fromStep) * 1e9 / (double) (toNanos - fromNanos);
      setup
          .progress()
          .accept(
              "%.1f of %.1f s: %s final"
                  .formatted(
                      (double) (toNanos - startNanos) / 1e9,
                      (double) (endNanos - startNanos) / 1e9,
                      Units.formatRate(stepsPerSecond)));
    }
    observer.observeEnd();
    waitUntil(() -> faults.stream().allMatch(CompletableFuture::isDone), Long.MAX_VALUE);
    return faults.stream().map(CompletableFuture::join).toList();
  }

  /** What is still open after the timeouts shows in the report as unanswered or as a violation. */
  private void drainLanes() {
    setup.progress().accept("draining");
    boolean isDrained = waitForStage(Stage.DRAINED, DRAIN_TIMEOUT_NANOS);
    long lastStep = monitor.readFinalStep();
    control.requestStop(lastStep);
    waitForStage(Stage.STOPPED, isDrained ? DRAIN_TIMEOUT_NANOS : 0);
    generators.forEach(GeneratorProcess::kill);
    witnesses.forEach(ChildProcess::kill);
    monitor.stopMonitor();
    historyCheck.waitForReplicas(lastStep);
    observer.observeDrain();
    LocalCluster cluster = setup.cluster().processes();
    if (cluster != null) {
      // The analysis needs the CPUs on which the cluster spins.
      Members.listAll(setup.cluster().config()).reversed().forEach(cluster::kill);
    }
  }

  private Report analyzeRun(List<InjectedFault> faults) {
    setup.progress().accept("measuring every response and checking the history");
    List<String> notes = new ArrayList<>(observer.listNotes());
    if (analysis.isStarted()) {
      notes.add(
          "the recording was analyzed during the run, which cost CPU time; nothing was sampled or dropped");
    }
    List<Integer> cpus =
        setup.cluster().processes() == null ? setup.cpus().listUsedCpus() : allowedCpus;
    CpuAffinity.restrictProcess(cpus);
    analysis.startAnalysis(Math.max(1, cpus.size() / 2), cpus);
    var audit =
        CompletableFuture.runAsync(
            () -> historyCheck.auditLogs(violations), Thread.ofPlatform().daemon()::start);
    RunStatistics statistics;
    try {
      statistics = analysis.finishAnalysis();
    } finally {
      audit.join();
    }
    historyCheck.compareDigests(violations);
    notes.addAll(historyCheck.getNotes());

    var calculator =
        new MetricsCalculator(
            statistics,
            workload.phases(),
            faults,
            historyCheck.getAudit()::findCheckpoint,
            monitor.getMaxUnfinalizedSteps());
    return new Report(
        workload.name(),
        calculator.computeTotals(),
        calculator.computePhases(),
        violations.getMessages().isEmpty(),
        violations.getMessages(),
        notes,
        observer.getElectionCount(),
        observer.getMaxFlushMicros(),
        observer.getStealShare(),
        calculator.listFaults(),
        observer.listMemory(),
        observer.getCounters(),
        LateClusters.findClusters(
            statistics, monitor.getStalls(), setup.options().lateClusterCount),
        calculator.computeDistribution(),
        calculator.computeTimeline());
  }

  private static RunStatistics.Settings createSettings(RunSetup setup, RunMonitor monitor) {
    Workload workload = setup.plan().workload();
    Integer intervalMicros = setup.options().intervalMicros;
    long intervalNanos =
        intervalMicros != null
            ? intervalMicros * 1_000L
            : Math.ceilDiv(workload.getDurationNanos() / 1_000_000, DEFAULT_INTERVAL_COUNT)
                * 1_000_000;
    return new RunStatistics.Settings(
        setup.cluster().config().venue().laneCount(),
        workload.phases().size(),
        monitor::getStartNanos,
        workload.getDurationNanos(),
        intervalNanos,
        setup.cluster().boundNanos(),
        setup.cluster().finalityBoundNanos());
  }

  private boolean waitForStage(Stage stage, long timeoutNanos) {
    return waitUntil(() -> control.haveLanesReached(laneRings.size(), stage), timeoutNanos);
  }

  /** While it waits, it fails if a child process has, and keeps the recordings from filling. */
  private boolean waitUntil(BooleanSupplier condition, long timeoutNanos) {
    return Deadlines.waitUntil(
        () -> {
          generators.forEach(GeneratorProcess::checkRunning);
          for (ChildProcess witness : witnesses) {
            if (!witness.isAlive()) {
              throw new NovaraException(witness.describeExit());
            }
          }
          // A long fault or drain must not outlast the decisions that the monitor retains.
          boolean isOverdue =
              System.nanoTime() - ResourcePlan.MAX_DEFERRED_ANALYSIS_NANOS - SECOND_NANOS
                  > monitor.getStartNanos();
          if (isOverdue
              || laneRings.stream()
                  .anyMatch(ring -> ring.getUsedFraction() > EARLY_ANALYSIS_FRACTION)) {
            startAnalysisDuringRun();
          }
          return condition.getAsBoolean();
        },
        timeoutNanos);
  }

  private final class HostListener implements ScriptedFaultInjector.HostListener {
    @Override
    public void onHostLost(Path laneDirectory) {
      listLaneClients(laneDirectory).forEach(GeneratorProcess::kill);
    }

    @Override
    public void onHostRestarted(Path laneDirectory) {
      Path controlFile = LaneDirectory.getControlPath(laneDirectory);
      if (!Deadlines.waitUntil(() -> Files.exists(controlFile), STAGE_TIMEOUT_NANOS)) {
        throw new NovaraException("no process has created " + laneDirectory + " again");
      }
      monitor.addFinalityRecords(laneDirectory);
      listLaneClients(laneDirectory).forEach(GeneratorProcess::restart);
    }

    private List<GeneratorProcess> listLaneClients(Path laneDirectory) {
      return setup.options().via == Via.LANES
              && laneDirectory.equals(setup.cluster().laneDirectory())
          ? generators
          : List.of();
    }
  }

  private void startAnalysisDuringRun() {
    List<Integer> cpus = setup.cpus().backgroundCpus();
    analysis.startAnalysis(Math.max(1, cpus.size() - 1), cpus);
  }
}

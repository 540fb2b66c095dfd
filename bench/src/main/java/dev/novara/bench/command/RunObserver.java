package dev.novara.bench.command;

import dev.novara.bench.load.RecordingRing;
import dev.novara.bench.report.Report.ProcessMemory;
import dev.novara.bench.report.RunMonitor;
import dev.novara.cluster.config.Members;
import dev.novara.cluster.launch.LocalCluster;
import dev.novara.platform.process.Counters;
import dev.novara.platform.thread.CpuAffinity;
import dev.novara.protocol.runtime.IdleMode;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Collects what the report says about the processes, and about the limits of the measurement. */
final class RunObserver {
  private static final String FLUSH_COUNTER = "flush_max_nanos";

  private final RunSetup setup;
  private final List<GeneratorProcess> generators;
  private final RunMonitor monitor;
  private final List<RecordingRing> laneRings;
  private final Map<String, Map<String, Long>> counters = new LinkedHashMap<>();
  private final List<Integer> allowedCpus = CpuAffinity.getAllowedCpus();
  private final List<String> exitDescriptions = new ArrayList<>();
  private Map<String, Long> startBytes = Map.of();
  private Map<String, Long> endBytes = Map.of();
  private CpuTimes startTimes = new CpuTimes(0, 0);
  private double stealShare;
  private long startLostCount;
  private int startEpochCount;
  private int electionCount;

  RunObserver(
      RunSetup setup,
      List<GeneratorProcess> generators,
      RunMonitor monitor,
      List<RecordingRing> laneRings) {
    this.setup = setup;
    this.generators = generators;
    this.monitor = monitor;
    this.laneRings = laneRings;
  }

  void observeStart() {
    startEpochCount = monitor.readEpochCount();
    startLostCount = monitor.getCommits().getLostCount();
    startBytes = readResidentBytes();
    startTimes = CpuTimes.readTimes(allowedCpus);
  }

  void observeEnd() {
    stealShare = CpuTimes.readTimes(allowedCpus).computeStealShareSince(startTimes);
    endBytes = readResidentBytes();
  }

  /** Call it while the cluster still runs. */
  void observeDrain() {
    electionCount = monitor.readEpochCount() - startEpochCount;
    ProcessProbe.readCounters(setup.cluster().config())
        .forEach((name, snapshot) -> counters.put(name, snapshot.values()));
    LocalCluster cluster = setup.cluster().processes();
    if (cluster != null) {
      Members.listAll(setup.cluster().config()).stream()
          .map(cluster::getProcess)
          .filter(process -> !process.isAlive())
          .forEach(
              process ->
                  exitDescriptions.add("a process failed by itself: " + process.describeExit()));
    }
  }

  double getStealShare() {
    return stealShare;
  }

  int getElectionCount() {
    return electionCount;
  }

  Map<String, Map<String, Long>> getCounters() {
    return counters;
  }

  @Nullable Double getMaxFlushMicros() {
    return counters.values().stream()
        .filter(values -> values.containsKey(FLUSH_COUNTER))
        .map(values -> (double) values.getOrDefault(FLUSH_COUNTER, 0L) / 1e3)
        .max(Double::compare)
        .orElse(null);
  }

  List<ProcessMemory> listMemory() {
    return startBytes.entrySet().stream()
        .map(
            entry ->
                new ProcessMemory(
                    entry.getKey(), entry.getValue(), endBytes.getOrDefault(entry.getKey(), 0L)))
        .toList();
  }

  List<String> listNotes() {
    List<String> notes = new ArrayList<>(exitDescriptions);
    if (setup.cluster().config().boundNanos() != setup.cluster().boundNanos()) {
      notes.add(
          "the venue admitted requests under a bound of %d us, and responses are measured against %d us"
              .formatted(
                  setup.cluster().config().boundNanos() / 1_000,
                  setup.cluster().boundNanos() / 1_000));
    }
    if (setup.plan().idleMode() == IdleMode.SLEEP) {
      notes.add(
          "there are too few CPUs for the generator to spin, so its threads slept between polls");
    }
    if (setup.plan().threads().stream().anyMatch(setup.plan()::isSharingCpu)) {
      notes.add(
          "%d generator threads took turns on %d CPUs, so their requests came in larger batches"
              .formatted(setup.plan().threads().size(), setup.cpus().generatorCpus().size()));
    }
    if (setup.cpus().witnessCpus().isEmpty() && setup.options().via == Via.LANES) {
      notes.add(
          "there are no CPUs for witnesses, so no late response is attributed to a host freeze");
    }
    if (!monitor.getCommits().hasTraces()) {
      notes.add(
          "the cluster writes no commit traces, so each response time is the client's observation");
    }
    long lostCount = monitor.getCommits().getLostCount() - startLostCount;
    if (lostCount > 0) {
      notes.add(
          lostCount
              + " decisions were overwritten before they were copied, so some response times are overstated");
    }
    long waitMillis =
        laneRings.stream().mapToLong(RecordingRing::getWriterWaitNanos).sum() / 1_000_000;
    if (waitMillis > 0) {
      notes.add(
          "generator threads waited "
              + waitMillis
              + " ms in all for recording space; raise --recording-mb");
    }
    return notes;
  }

  private Map<String, Long> readResidentBytes() {
    Map<String, Long> bytes = new LinkedHashMap<>();
    for (Map.Entry<String, Counters.Snapshot> entry :
        ProcessProbe.readCounters(setup.cluster().config()).entrySet()) {
      bytes.put(entry.getKey(), ProcessProbe.readResidentBytes(entry.getValue().processId()));
    }
    generators.forEach(
        generator ->
            bytes.put(
                generator.getName(), ProcessProbe.readResidentBytes(generator.getProcessId())));
    return bytes;
  }
}

package dev.novara.bench.report;

import dev.novara.bench.Deadlines;
import dev.novara.bench.load.RecordingRing;
import dev.novara.bench.workload.Workload.Phase;
import dev.novara.protocol.lane.CommitTrace;
import dev.novara.protocol.lane.DecisionReader;
import dev.novara.protocol.lane.DecisionWord;
import dev.novara.protocol.lane.EventFiles;
import dev.novara.protocol.lane.FinalityRecord;
import dev.novara.protocol.lane.LaneDirectory;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Watches a lane directory during a run, on a thread of its own. It copies the commit traces and
 * the witnesses' recordings before they wrap, and samples the count of unfinalized steps.
 */
public final class RunMonitor implements AutoCloseable {
  private static final long SAMPLE_INTERVAL_NANOS = 500_000;
  private static final long COPY_INTERVAL_NANOS = 10_000_000;

  /** How long a responder or witness may take to publish a time that it has read. */
  private static final long COPY_DELAY_NANOS = 20_000_000;

  private final @Nullable Path traceDirectory;
  private final LaneDirectory lanes;
  private final List<EventFiles> eventFiles = new CopyOnWriteArrayList<>();
  private final List<FinalityRecord> finalityRecords = new CopyOnWriteArrayList<>();
  private final CommitTimeline commits = new CommitTimeline(System.nanoTime());
  private final WitnessStalls stalls;
  private CompletableFuture<Void> thread = CompletableFuture.completedFuture(null);
  private final List<Phase> phases;
  private final long[] maxUnfinalizedSteps;
  private volatile long startNanos = Long.MAX_VALUE;
  private volatile long copiedNanos;
  private volatile boolean isStopping;

  public RunMonitor(
      Path laneDirectory,
      @Nullable Path traceDirectory,
      List<RecordingRing> witnessRings,
      List<Phase> phases) {
    this.phases = phases;
    maxUnfinalizedSteps = new long[phases.size()];
    this.traceDirectory = traceDirectory;
    lanes = LaneDirectory.openAsClient(laneDirectory);
    stalls = new WitnessStalls(witnessRings);
    addFinalityRecords(laneDirectory);
  }

  /**
   * Also reads the final step from another host's directory, or from one that was created again.
   */
  public void addFinalityRecords(Path laneDirectory) {
    EventFiles files = EventFiles.openLane(laneDirectory, 0);
    eventFiles.add(files);
    IntStream.range(0, files.getSettings().seatCount())
        .mapToObj(files::getFinalityRecord)
        .forEach(finalityRecords::add);
  }

  public void startMonitor() {
    findTraces();
    thread =
        CompletableFuture.runAsync(
            this::monitorRun, Thread.ofPlatform().daemon().name("monitor")::start);
  }

  /** Sets when the first phase starts. */
  public void setStartNanos(long startNanos) {
    this.startNanos = startNanos;
  }

  public long getStartNanos() {
    return startNanos;
  }

  /** Copies what is left, and waits for the thread to end. */
  public void stopMonitor() {
    isStopping = true;
    thread.join();
  }

  public long readFinalStep() {
    return finalityRecords.stream().mapToLong(FinalityRecord::getFinalStep).max().orElseThrow();
  }

  /** Returns the count of epochs whose start is final. */
  public int readEpochCount() {
    return finalityRecords.stream().mapToInt(FinalityRecord::getEpochCount).max().orElseThrow();
  }

  public CommitTimeline getCommits() {
    return commits;
  }

  public WitnessStalls getStalls() {
    return stalls;
  }

  /** Returns the largest sample of each phase. Call it after {@link #stopMonitor}. */
  public long[] getMaxUnfinalizedSteps() {
    return maxUnfinalizedSteps;
  }

  /** Returns the time up to which decisions and stalls have been copied. */
  long getCopiedNanos() {
    return copiedNanos;
  }

  @Override
  public void close() {
    isStopping = true;
    thread.handle((_, _) -> 0).join();
    commits.close();
    stalls.close();
    eventFiles.forEach(EventFiles::close);
    lanes.close();
  }

  private void monitorRun() {
    var decision = new DecisionReader(lanes.getControl());
    int phaseIndex = -1;
    long phaseEndOffset = 0;
    try {
      while (!isStopping) {
        long nowNanos = System.nanoTime();
        while (nowNanos - phaseEndOffset >= startNanos && phaseIndex < phases.size() - 1) {
          phaseEndOffset += phases.get(++phaseIndex).getDurationNanos();
        }
        decision.pollNotification();
        if (phaseIndex >= 0 && decision.getSeat() != DecisionWord.NO_SEAT) {
          long stepCount = decision.getCommittedStep() - readFinalStep();
          maxUnfinalizedSteps[phaseIndex] = Math.max(maxUnfinalizedSteps[phaseIndex], stepCount);
        }
        if (nowNanos - COPY_DELAY_NANOS >= copiedNanos + COPY_INTERVAL_NANOS) {
          copyRecords(nowNanos - COPY_DELAY_NANOS);
        }
        Deadlines.sleepUntil(nowNanos + SAMPLE_INTERVAL_NANOS);
      }
      copyRecords(System.nanoTime());
    } finally {
      copiedNanos = Long.MAX_VALUE;
    }
  }

  private void copyRecords(long horizonNanos) {
    findTraces();
    commits.copyDecisions(horizonNanos);
    stalls.copyStalls();
    copiedNanos = horizonNanos;
  }

  /** A responder that restarts creates a new trace. */
  private void findTraces() {
    if (traceDirectory != null) {
      try (DirectoryStream<Path> files =
          Files.newDirectoryStream(traceDirectory, "*" + CommitTrace.FILE_EXTENSION)) {
        files.forEach(commits::addTrace);
      } catch (IOException exception) {
        throw new UncheckedIOException(exception);
      }
    }
  }
}

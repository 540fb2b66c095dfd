package dev.novara.bench.command;

import static dev.novara.bench.report.Units.formatBytes;

import dev.novara.bench.load.RunPlan;
import dev.novara.bench.workload.Workload;
import dev.novara.protocol.ClusterConfig;
import dev.novara.protocol.Limits;
import dev.novara.protocol.NovaraException;
import dev.novara.protocol.runtime.MappedFile;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;

/**
 * How a run fits into this host's memory and disk. Creating it refuses a run that cannot fit.
 *
 * @param recordingBytes the most shared memory that the lanes' recordings may take
 * @param expectedStepCount an estimate from above
 * @param isPruning whether the logs are checked and pruned during the run
 */
record ResourcePlan(
    long recordingBytes, long expectedStepCount, boolean isPruning, long snapshotIntervalSteps) {
  static final Path SHARED_MEMORY_DIRECTORY = Path.of("/dev/shm");

  /** The commit timeline retains about twice this, so a longer run is analyzed as it goes. */
  static final long MAX_DEFERRED_ANALYSIS_NANOS = 10_000_000_000L;

  private static final long MAX_RECORDING_BYTES = 12_000_000_000L;
  private static final long FOLLOWED_RECORDING_BYTES = 2_000_000_000L;

  /** Keeps a lane that records a little over its estimate from starting the analysis early. */
  private static final double RECORDING_HEADROOM = 1.4;

  private static final long MIN_LANE_WORDS = 1 << 13;
  private static final long MAX_LOG_BYTES = 30_000_000_000L;
  private static final double MAX_STEPS_PER_SECOND = 40e6;
  private static final long LOG_BYTES_PER_STEP = 5;

  /** Each replica keeps a few segments that it has prepared or cannot prune yet. */
  private static final long FIXED_LOG_BYTES = Limits.REPLICA_COUNT * 200_000_000L;

  /** Pruning lags by up to two snapshot intervals; the rest is a margin for a slow check. */
  private static final int SNAPSHOT_INTERVALS_PER_BUDGET = 8;

  private static final long BOOK_BYTES_PER_ORDER = 110;

  /** Two sequencers, five replicas and the history check each hold a book. */
  private static final int LOCAL_BOOK_COUNT = 8;

  private static final long PROCESS_BYTES = 300_000_000;
  private static final int LOCAL_PROCESS_COUNT = 9;

  static ResourcePlan choosePlan(Workload workload, RunOptions options) throws IOException {
    boolean isFresh = options.configFile == null;
    long bookBytes = workload.createVenueSettings().bookCapacity() * BOOK_BYTES_PER_ORDER;
    long neededBytes =
        (isFresh ? LOCAL_BOOK_COUNT * bookBytes + LOCAL_PROCESS_COUNT * PROCESS_BYTES : bookBytes)
            + 2L * options.clientProcessCount * PROCESS_BYTES;
    long availableBytes = ProcessProbe.readAvailableBytes();
    checkSpace("memory", neededBytes, availableBytes);

    long sharedBytes = MappedFile.getAvailableBytes(SHARED_MEMORY_DIRECTORY);
    checkSpace(
        "space in " + SHARED_MEMORY_DIRECTORY,
        32 * MIN_LANE_WORDS * Long.BYTES * workload.getActiveLaneCount(),
        sharedBytes);
    long recordingBytes =
        Math.min(
            Math.min(sharedBytes, availableBytes - neededBytes) / 2,
            options.recordingMegabytes != null
                ? (long) (options.recordingMegabytes * 1e6)
                : isLong(workload) ? FOLLOWED_RECORDING_BYTES : MAX_RECORDING_BYTES);

    long stepCount =
        workload.book().restingOrders()
            + (long)
                workload.phases().stream()
                    .mapToDouble(
                        phase ->
                            Math.min(phase.getMeanRate(), MAX_STEPS_PER_SECOND)
                                * (double) phase.durationMillis()
                                / 1e3)
                    .sum();
    return isFresh
        ? planDisk(options, recordingBytes, stepCount)
        : new ResourcePlan(
            recordingBytes, stepCount, false, ClusterConfig.DEFAULT_SNAPSHOT_INTERVAL_STEPS);
  }

  static boolean isLong(Workload workload) {
    return workload.getDurationNanos() > MAX_DEFERRED_ANALYSIS_NANOS;
  }

  /** Returns the capacity of each lane's recording in words: all that it needs, if that fits. */
  long[] computeRecordingWords(RunPlan plan) {
    long[] estimates = plan.estimateRecordingWords();
    double scale =
        Math.min(
            RECORDING_HEADROOM,
            (double) recordingBytes
                / Long.BYTES
                / (double) Math.max(1, Arrays.stream(estimates).sum()));
    return Arrays.stream(estimates)
        .map(wordCount -> MIN_LANE_WORDS + (long) ((double) wordCount * scale))
        .toArray();
  }

  private static ResourcePlan planDisk(RunOptions options, long recordingBytes, long stepCount)
      throws IOException {
    if (!Files.isDirectory(options.parentDirectory)) {
      throw new NovaraException("--directory " + options.parentDirectory + " is not a directory");
    }
    long freeBytes = MappedFile.getAvailableBytes(options.parentDirectory);
    long budgetBytes =
        options.logGigabytes != null
            ? (long) (options.logGigabytes * 1e9)
            : Math.min(freeBytes / 2, MAX_LOG_BYTES);
    long stepBytes = Limits.REPLICA_COUNT * LOG_BYTES_PER_STEP;
    checkSpace(
        "space in " + options.parentDirectory,
        FIXED_LOG_BYTES + Math.min(stepCount * stepBytes, budgetBytes),
        freeBytes);
    boolean isPruning = stepCount * stepBytes > budgetBytes;
    long intervalSteps =
        isPruning
            ? Math.max(1, budgetBytes / stepBytes / SNAPSHOT_INTERVALS_PER_BUDGET)
            : Long.MAX_VALUE;
    return new ResourcePlan(
        recordingBytes,
        stepCount,
        isPruning,
        Math.min(intervalSteps, ClusterConfig.DEFAULT_SNAPSHOT_INTERVAL_STEPS));
  }

  private static void checkSpace(String resource, long neededBytes, long availableBytes) {
    if (neededBytes > availableBytes) {
      throw new NovaraException(
          "this run needs about "
              + formatBytes(neededBytes)
              + " of "
              + resource
              + ", but "
              + formatBytes(availableBytes)
              + " is available");
    }
  }
}

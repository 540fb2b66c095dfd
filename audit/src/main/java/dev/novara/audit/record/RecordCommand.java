package dev.novara.audit.record;

import dev.novara.cluster.config.ClusterFile;
import dev.novara.protocol.ClusterConfig;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.Callable;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.IntStream;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** Runs the recorders of some lanes on one thread. */
@Command(
    name = "record",
    mixinStandardHelpOptions = true,
    showDefaultValues = true,
    description = {
      "Offers load to a running cluster from its sequencer host, and records every callback.",
      "After a kill, the same command continues the record. It drains and exits after"
          + " --duration-s, or once the directory has a file named stop."
    })
public final class RecordCommand implements Callable<Integer> {
  public static final String STOP_FILE_NAME = "stop";
  public static final String DEFAULT_LOAD = "100:900,10000:1500,500000:100";

  /** The exit code of a recorder that halted on request. */
  public static final int CRASH_EXIT_CODE = 75;

  /** Over all lanes: about 15M requests. */
  private static final long SPINNING_PREALLOCATED_BYTES = 3L << 30;

  private static final long STOP_CHECK_PERIOD_NANOS = 100_000_000;

  @Option(
      names = {"-c", "--config"},
      paramLabel = "FILE",
      description = "The cluster file.")
  private Path config = Path.of("cluster.toml");

  @Option(names = "--directory", description = "Holds the records and the clients' state files.")
  private Path directory = Path.of("record");

  @Option(
      names = "--processes",
      paramLabel = "N",
      description = "How many recorders share the lanes.")
  private int processCount = 1;

  @Option(
      names = "--index",
      description = "This recorder takes the clients whose index equals it modulo --processes.")
  private int processIndex;

  @Option(
      names = "--skip-lane",
      paramLabel = "N",
      description = "A lane that this recorder leaves to another.")
  private int skippedLane = -1;

  @Option(names = "--seed", description = "Selects the requests.")
  private long seed = 1;

  @Option(
      names = "--load",
      paramLabel = "RATE:MILLIS,...",
      description = "A cycle of requests per second over all lanes.")
  private String load = DEFAULT_LOAD;

  @Option(names = "--duration-s", paramLabel = "N", description = "How long to offer load.")
  private long durationSeconds = 3_600;

  @Option(
      names = "--spin",
      description =
          "Never sleeps between polls. It needs a CPU of its own, and the records begin at 3 GiB.")
  private boolean isSpinning;

  @Option(names = "--c-client", description = "Uses the C library for most requests of lane 3.")
  private boolean hasCClient;

  /** Returns the file whose presence makes recorder {@code processIndex} halt in a callback. */
  public static Path getCrashFile(Path directory, int processIndex) {
    return directory.resolve("crash-" + processIndex);
  }

  /**
   * Returns the file whose length is the count of starts at which recorder {@code processIndex}
   * halts while its clients recover.
   */
  public static Path getRecoveryCrashFile(Path directory, int processIndex) {
    return directory.resolve("recovery-crash-" + processIndex);
  }

  public static Path getStateFile(Path directory, int lane) {
    return directory.resolve("lane-" + lane + ".state");
  }

  public static Path getCheckpointFile(Path directory, int lane) {
    return directory.resolve("lane-" + lane + ".checkpoint");
  }

  @Override
  public Integer call() throws IOException {
    ClusterConfig cluster = ClusterFile.read(config);
    var loadCycle = new LoadCycle(load);
    Files.createDirectories(directory);
    List<Recorder> recorders = new ArrayList<>();
    Venue venue = Venue.fromConfig(cluster);
    for (int lane :
        IntStream.range(0, venue.getClientCount())
            .filter(l -> l % processCount == processIndex && l != skippedLane)
            .toArray()) {
      if (venue.isRemoteClient(lane)) {
        recorders.add(new RemoteRecorder(cluster, directory, lane, seed, loadCycle));
      } else {
        long preallocatedBytes = isSpinning ? SPINNING_PREALLOCATED_BYTES : 0;
        var recorder =
            new LaneRecorder(cluster, directory, lane, seed, loadCycle, preallocatedBytes);
        boolean isCLane =
            hasCClient && Venue.hasResumePoint(lane) && !Venue.hasTradingSession(lane);
        recorders.add(isCLane ? new CLaneRecorder(recorder) : recorder);
      }
    }
    Path recoveryCrashFile = getRecoveryCrashFile(directory, processIndex);
    int crashCount = (int) recoveryCrashFile.toFile().length();
    if (crashCount > 0) {
      Files.write(recoveryCrashFile, new byte[crashCount - 1]);
      crashDuringRecovery(recorders);
    }
    Recorder[] lanes = recorders.toArray(Recorder[]::new);
    long endNanos = System.nanoTime() + TimeUnit.SECONDS.toNanos(durationSeconds);
    Path stopFile = directory.resolve(STOP_FILE_NAME);
    while (System.nanoTime() < endNanos && !Files.exists(stopFile)) {
      if (Files.exists(getCrashFile(directory, processIndex))) {
        recorders.forEach(Recorder::requestCrash);
      }
      offerLoad(lanes, System.nanoTime() + STOP_CHECK_PERIOD_NANOS);
    }
    while (!recorders.isEmpty()) {
      recorders.removeIf(Recorder::drain);
      LockSupport.parkNanos(200_000);
    }
    return 0;
  }

  /** Halts after up to 4,096 callbacks: between polls, after a close, or in a later callback. */
  private static void crashDuringRecovery(List<Recorder> recorders) {
    var random = new SplittableRandom();
    long callbackCount = random.nextInt(4) == 0 ? 0 : 1 << random.nextInt(13);
    long deadlineNanos = System.nanoTime() + TimeUnit.SECONDS.toNanos(2);
    while (callbackCount > 0
        && System.nanoTime() < deadlineNanos
        && recorders.stream().anyMatch(Recorder::isRecovering)) {
      callbackCount -= recorders.stream().mapToInt(Recorder::poll).sum();
      LockSupport.parkNanos(100_000);
    }
    if (random.nextInt(3) == 0) {
      recorders.forEach(Recorder::requestCrash);
      return;
    }
    if (random.nextBoolean()) {
      recorders.forEach(Recorder::closeClient);
    }
    Runtime.getRuntime().halt(CRASH_EXIT_CODE);
  }

  private void offerLoad(Recorder[] lanes, long endNanos) {
    while (System.nanoTime() < endNanos) {
      int workCount = 0;
      for (Recorder lane : lanes) {
        workCount += lane.offerLoad();
      }
      if (workCount == 0 && !isSpinning) {
        LockSupport.parkNanos(200_000);
      }
    }
  }
}

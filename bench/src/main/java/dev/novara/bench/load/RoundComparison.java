package dev.novara.bench.load;

import dev.novara.bench.report.MetricsCalculator;
import dev.novara.platform.thread.CpuAffinity;
import dev.novara.protocol.Limits;
import java.io.IOException;
import java.net.URL;
import java.net.URLClassLoader;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.function.BiFunction;
import java.util.function.LongFunction;
import java.util.stream.Stream;
import org.agrona.IoUtil;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/**
 * Lets the {@link RoundRig}s of several builds take short turns on the same threads, so that all
 * meet the same state of the host. The serving code needs no switch for that.
 */
@Command(name = "compare-rounds", mixinStandardHelpOptions = true, showDefaultValues = true)
public final class RoundComparison implements Callable<Integer> {
  private static final long LOAD_NANOS = 40_000_000;
  private static final long TURN_NANOS = LOAD_NANOS + 2 * RoundRig.MARGIN_NANOS;

  @Option(names = "--workload", description = "Its phases are ignored.")
  private Path workloadFile = Path.of("workloads/open.toml");

  @Option(names = "--rates", split = ",", description = "Requests per second.")
  private double[] rates = {40e6};

  @Option(names = "--turns", description = "Turns of 40 ms for each build and rate.")
  private int turnCount = 50;

  @Option(names = "--warm-up-turns", description = "For the resting orders, and for compilation.")
  private int warmUpTurnCount = 20;

  @Option(names = "--bound-us")
  private int boundMicros = 5;

  @Option(names = "--client-threads")
  private int generatorCount = 14;

  @Parameters(
      arity = "1..*",
      paramLabel = "DIRECTORY[,PROPERTY=VALUE]...",
      description = "A build's jars, and the system properties with which its classes start.")
  private List<String> variants = List.of();

  private final List<BiFunction<Integer, long[], long[]>> rigs = new ArrayList<>();

  public static void main(String[] arguments) {
    System.exit(new CommandLine(new RoundComparison()).execute(arguments));
  }

  @Override
  public Integer call() throws Exception {
    List<Integer> allowedCpus = CpuAffinity.getAllowedCpus();
    int threadCount = RoundRig.SERVER_THREAD_COUNT + generatorCount;
    if (allowedCpus.size() <= threadCount) {
      throw new IllegalArgumentException(threadCount + " threads need one more CPU than that");
    }
    int spareCount = allowedCpus.size() - threadCount;
    List<Integer> cpus = allowedCpus.subList(spareCount, allowedCpus.size());
    Path directory = Files.createTempDirectory(Path.of("/dev/shm"), "novara-rounds");
    try {
      for (String variant : variants) {
        rigs.add(
            loadRig(variant, cpus.subList(RoundRig.SERVER_THREAD_COUNT, threadCount), directory));
      }
    } finally {
      IoUtil.delete(directory.toFile(), false);
    }
    CpuAffinity.restrictProcess(allowedCpus.subList(0, spareCount));
    runTurns(cpus, 0, warmUpTurnCount);
    long[][] previousTotals = runTurns(cpus, rates[0], warmUpTurnCount);
    for (int index = 0; index < rigs.size(); index++) {
      String unused = takeReport(index, 1);
    }
    for (double rate : rates) {
      long[][] totals = runTurns(cpus, rate, turnCount);
      for (int index = 0; index < totals.length; index++) {
        printResult(variants.get(index), rate, totals[index], previousTotals[index]);
        System.out.print(takeReport(index, totals[index][3] - previousTotals[index][3]));
      }
      previousTotals = totals;
    }
    return 0;
  }

  @SuppressWarnings("unchecked")
  private BiFunction<Integer, long[], long[]> loadRig(
      String variant, List<Integer> generatorCpus, Path directory)
      throws IOException, ReflectiveOperationException {
    List<String> parts = List.of(variant.split(",", -1));
    List<String[]> properties = parts.stream().skip(1).map(part -> part.split("=", 2)).toList();
    properties.forEach(property -> System.setProperty(property[0], property[1]));
    List<URL> jars = new ArrayList<>();
    try (Stream<Path> files = Files.walk(Path.of(parts.getFirst()))) {
      for (Path file : files.filter(path -> path.toString().endsWith(".jar")).sorted().toList()) {
        jars.add(file.toUri().toURL());
      }
    }
    Object rig =
        new URLClassLoader(jars.toArray(URL[]::new), ClassLoader.getPlatformClassLoader())
            .loadClass(RoundRig.class.getName())
            .getConstructor(Path.class, int.class, List.class, Path.class)
            .newInstance(
                workloadFile,
                boundMicros * 1000,
                generatorCpus,
                Files.createTempDirectory(directory, "rig"));
    properties.forEach(property -> System.clearProperty(property[0]));
    return (BiFunction<Integer, long[], long[]>) rig;
  }

  /** The rig of an older build has no report. */
  private String takeReport(int rigIndex, long requestCount) {
    return rigs.get(rigIndex) instanceof LongFunction<?> reporter
        ? (String) reporter.apply(requestCount)
        : "";
  }

  /** Returns each rig's running totals after {@code count} more turns. */
  private long[][] runTurns(List<Integer> cpus, double rate, int count)
      throws InterruptedException {
    long[][] totals = new long[rigs.size()][RoundRig.TOTAL_COUNT + 2 * Limits.MAX_LANES];
    long firstNanos = System.nanoTime() + TURN_NANOS;
    List<Thread> threads = new ArrayList<>();
    for (int cpu : cpus) {
      Runnable task =
          () -> {
            CpuAffinity.pinCurrentThread(cpu);
            long[][] threadTotals = new long[rigs.size()][];
            for (int turn = 0; turn < count * rigs.size(); turn++) {
              long startNanos = firstNanos + turn * TURN_NANOS;
              long[] words = {startNanos, startNanos + LOAD_NANOS, (long) rate};
              int index = turn % rigs.size();
              threadTotals[index] = rigs.get(index).apply(cpus.indexOf(cpu), words);
            }
            addTotals(totals, threadTotals);
          };
      threads.add(Thread.ofPlatform().name("rig" + threads.size()).start(task));
    }
    for (Thread thread : threads) {
      thread.join();
    }
    return totals;
  }

  private static synchronized void addTotals(long[][] totals, long[][] threadTotals) {
    for (int index = 0; index < totals.length; index++) {
      long[] sums = totals[index];
      long[] addends = Arrays.copyOf(threadTotals[index], sums.length);
      Arrays.setAll(sums, column -> sums[column] + addends[column]);
    }
  }

  private void printResult(String variant, double rate, long[] totals, long[] previousTotals) {
    double[] counts = new double[totals.length];
    Arrays.setAll(counts, column -> (double) (totals[column] - previousTotals[column]));
    double seconds = turnCount * (LOAD_NANOS / 1e9);
    double quietCount = 0;
    double quietBusyCount = 0;
    for (int index = RoundRig.TOTAL_COUNT; index < counts.length; index += 2) {
      if (counts[index] < MetricsCalculator.QUIET_LANE_RATE * seconds) {
        quietCount += counts[index];
        quietBusyCount += counts[index + 1];
      }
    }
    System.out.printf(
        "offered=%,.0f/s enqueued=%,.0f/s applied=%.2fM/s busy=%.2f%% quiet=%.2f%%"
            + " steps=%.1f lost=%.2f%% %s%n",
        rate,
        counts[3] / seconds,
        counts[0] / seconds / 1e6,
        100 * (1 - counts[0] / counts[3]),
        100 * quietBusyCount / quietCount,
        counts[0] / counts[1],
        100 * counts[2] / counts[1],
        variant);
  }
}
